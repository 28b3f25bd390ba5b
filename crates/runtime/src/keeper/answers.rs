//! What a keeper tells the studio.

use std::collections::BTreeSet;

use patchswarm_trust::{Ledger, PatchId, Statement};
use serde::{Deserialize, Serialize};

/// All that an origin holds of a game.
#[derive(Clone, Debug)]
pub struct OriginReport {
    /// The one that it goes by first, and then any forks, and what its sources have last given.
    pub ledgers: Vec<Ledger>,
    /// The withdrawals that it keeps besides those in its own ledger. They are unchecked.
    pub withdrawals: Vec<(PatchId, Statement)>,
    /// Whether it confirms releases.
    pub is_sure: bool,
    /// The paths and URLs at which it reads the ledger. A caller that has no key of the game is told none.
    pub sources: Vec<String>,
    /// The names of the channels whose releases it serves. Those are not told to such a caller either.
    pub channels: Vec<String>,
    /// The releases that it has whole, and is serving.
    pub served: BTreeSet<PatchId>,
}

/// When an origin is to take a ledger that it is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Offer {
    /// At once.
    Now,
    /// An origin that follows a channel waits until its source has the ledger, so that uploading is what
    /// publishes a release. Any other takes it at once.
    OnceUploaded,
}

/// An origin's answer to a ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// `None` if the origin has synced the ledger, goes by it, and has seen it at its source.
    pub lack: Option<Lack>,
    /// Whether it confirms releases.
    pub is_sure: bool,
    /// Whether it has synced every withdrawal in the ledger. It may have, though it has not taken the ledger.
    pub has_the_withdrawals: bool,
    /// The names of the game's channels whose releases it serves.
    pub channels: Vec<String>,
    /// The game's releases that it has whole, and is serving.
    pub served: BTreeSet<PatchId>,
}

/// Why an origin's answer is no receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Lack {
    /// It has not taken the ledger.
    #[error("it has not taken the ledger")]
    NotHeld,
    /// It goes by the ledger, but a restart would lose that.
    #[error("it cannot save the ledger; see to its disk")]
    NotSaved,
    /// What it holds neither follows the ledger nor is followed by it.
    #[error("it holds a change that this ledger lacks; run the command again")]
    Forked,
    /// It may have lost changes with its disk.
    #[error("it has not read its source since it started, and nobody has run `patchswarm vouch`")]
    Unsure,
    /// It has synced the ledger, but none of these sources has it. A caller that has no key of the game is not told their names.
    #[error("its source does not have the ledger yet{}", listed(.0))]
    NotInSource(Vec<String>),
    /// It will take the ledger only from one of these sources, and none has it.
    #[error("it waits for its source to have the ledger{}", listed(.0))]
    NotUploaded(Vec<String>),
    /// It goes by the ledger, and its disk has neither finished the save nor failed.
    #[error("it is still saving the ledger; see to its disk")]
    StillSaving,
}

fn listed(sources: &[String]) -> String {
    if sources.is_empty() { String::new() } else { format!(": {}", sources.join(", ")) }
}

//! What a command hears from the origins before a change, and what they answer to it.

use std::collections::BTreeSet;
use std::fmt;

use patchswarm_trust::{Ledger, Origin, PatchId, Statement};

use super::{Copies, Delivery, Request};
use crate::Error;

/// A command's links to the origins. They are opened when first needed.
#[derive(Default)]
pub struct Origins {
    called: Vec<Origin>,
}

/// What the origins said before a change.
#[derive(Clone, Debug, Default)]
pub struct Heard {
    /// One for each address that was called. An origin that answered has [`Outcome::Receipt`] if it is
    /// sure of its ledger, and otherwise [`Outcome::Unsure`].
    pub reports: Vec<OriginOutcome>,
    /// The ledgers that origins hold.
    pub held: Vec<Ledger>,
    /// The forks that they know of, and their last reads of their sources.
    pub seen: Vec<Ledger>,
    /// Every withdrawal that they keep, unchecked.
    pub withdrawals: Vec<(PatchId, Statement)>,
}

/// The answer from one address.
#[derive(Clone, Debug)]
pub struct OriginOutcome {
    /// The key, and the address that was called.
    pub origin: Origin,
    /// What came back.
    pub outcome: Outcome,
    /// The releases that the origin has whole, and serves.
    pub served: BTreeSet<PatchId>,
    /// The file names of the channels that it follows.
    pub channels: Vec<String>,
}

/// Whether an origin has a change, or why not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The origin has synced the change, and its source has it too.
    Receipt,
    /// None of the sources with these names has the change yet.
    AwaitsSource(Vec<String>),
    /// The origin has not read a source, or been attested to, since its machine started.
    Unsure,
    /// The origin could not write the change to its disk.
    NotSaved,
    /// The origin holds a ledger that the change does not follow.
    Forked,
    /// The origin has not taken the change.
    NotHeld,
    /// The origin speaks another version of the protocol.
    OtherVersion,
    /// The origin serves another game.
    OtherGame,
    /// Nothing came back.
    NoAnswer,
}

impl Origins {
    /// Calls the origins of these copies and of the request, and asks what they hold.
    pub fn hear(&mut self, copies: &Copies, request: &Request) -> Result<Heard, Error> {
        let latest = copies.ledgers.iter().max_by_key(|it| it.change_count());
        let roster = Vec::from_iter(latest.iter().flat_map(|it| it.keys().running_origins()));
        self.add(&[&roster, &copies.origins, request.origins, request.peers].concat());
        Ok(Heard { reports: self.silence(), ..Heard::default() })
    }

    /// Offers a ledger to every origin that has been called, and to those of its roster.
    pub fn tell(&mut self, ledger: &Ledger, delivery: Delivery) -> Vec<OriginOutcome> {
        if delivery == Delivery::Skip {
            return Vec::new();
        }
        self.add(&Vec::from_iter(ledger.keys().running_origins()));
        self.silence()
    }

    fn add(&mut self, origins: &[Origin]) {
        for origin in origins {
            if !self.called.contains(origin) {
                self.called.push(origin.clone());
            }
        }
    }

    fn silence(&self) -> Vec<OriginOutcome> {
        self.called.iter().map(|it| OriginOutcome::of(it.clone(), Outcome::NoAnswer)).collect()
    }
}

impl Heard {
    /// Whether some origin is sure of its ledger.
    pub fn has_sure_origin(&self) -> bool {
        self.reports.iter().any(|it| it.outcome == Outcome::Receipt)
    }

    /// Whether an origin of this game has answered.
    pub fn has_answer(&self) -> bool {
        self.reports.iter().any(|it| it.outcome.is_an_answer())
    }
}

impl OriginOutcome {
    fn of(origin: Origin, outcome: Outcome) -> Self {
        Self { origin, outcome, served: BTreeSet::new(), channels: Vec::new() }
    }
}

impl Outcome {
    /// Whether an origin of this game has answered at all.
    pub fn is_an_answer(&self) -> bool {
        !matches!(self, Self::OtherVersion | Self::OtherGame | Self::NoAnswer)
    }
}

impl fmt::Display for Outcome {
    /// A phrase that follows the origin's address.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Receipt => "has the change",
            Self::AwaitsSource(sources) => {
                return write!(f, "does not find the change at {}", sources.join(" or "));
            }
            Self::Unsure => "has not read its source since it started",
            Self::NotSaved => "could not save the change",
            Self::Forked => "holds a ledger that has forked from this one",
            Self::NotHeld => "has not taken the change",
            Self::OtherVersion => "speaks another version of the protocol",
            Self::OtherGame => "serves another game",
            Self::NoAnswer => "does not answer",
        })
    }
}

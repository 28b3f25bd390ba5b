//! All that an install remembers besides its files: whose game it is, and what the player has chosen.
//!
//! The profile is replaced whole, and [kept in two copies](super::profile_file). It lies apart from the [record](super::record) of the
//! files, which can take tens of megabytes, so that losing either one lets no other publisher and no older release in.
//! Caches, whose loss costs only time, have files of their own.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use patchswarm_trust::{Digest, PatchId, PeerId, UnlockKey};
use serde::{Deserialize, Serialize};

use super::fetched::{Fetched, Open};
use super::state::Version;
use crate::Parts;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Profile {
    pub(super) pin: Pin,
    /// What the record of a pinned install last said. It stands in if the record is lost.
    pub(super) last: Option<Version>,
    /// The game's latest ledger and every stop, as `Memory::to_bytes` gives them.
    pub(super) memory: Option<Bytes>,
    /// Each key that has handed the game over, and the key to which.
    pub(super) handovers: Vec<(PeerId, PeerId)>,
    /// For the releases that the record names, and the last one to be admitted.
    pub(super) arrivals: Vec<Arrival>,
    /// The channels that the install followed before games had ledgers.
    pub(super) serials: Vec<SeenSerial>,
    /// The seed of a named cohort, which decides the install's place in a rollout. Without one, it has a lot of its own.
    pub(super) cohort_seed: Option<[u8; 16]>,
    pub(super) choice: Choice,
    pub(super) fetched: Reserved,
}

/// The game's id, or a key of its owner.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Pin {
    #[default]
    None,
    /// No release has been admitted under this pin yet, so it may be meant for another folder.
    Untried(PeerId),
    Held(PeerId),
    /// There was a pin in an earlier format, and both copies of it were damaged.
    Lost,
}

/// How a release came to the install.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Arrival {
    pub(super) release: PatchId,
    /// The last channel that named it. `None` if only its manifest was ever given.
    pub(super) channel: Option<String>,
    /// The Unix time, in milliseconds, by which it was out: that of its first admission here.
    pub(super) out_by_ms: Option<u64>,
    /// The Unix time at which it was unlocked, if it was sealed.
    pub(super) unlocked_ms: Option<u64>,
}

/// The latest state that was seen of a channel in an earlier format.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct SeenSerial {
    pub(super) channel: String,
    /// Tells it from other channels of its name.
    pub(super) id: [u8; 24],
    pub(super) owner: PeerId,
    pub(super) serial: u64,
}

/// The player's parts, and a sealed release's key. [`choice`](super::choice) has the rules.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Choice {
    /// The game's own.
    pub(super) parts: Parts,
    /// For the releases that the record names, and the last to be begun.
    pub(super) releases: BTreeMap<PatchId, Noted>,
    /// The oldest first.
    pub(super) pending: Vec<Pending>,
    /// All that runs have named. They are no slips, even for a release that lacks them.
    pub(super) names: BTreeSet<String>,
    /// The parts that the game has kept in the place of a chosen one that a release lacked.
    pub(super) stand_ins: BTreeSet<String>,
    /// The fetches' choices that a commit has ended since this was written.
    #[serde(skip)]
    pub(super) ended: Asked,
    /// The choice was in files that are damaged, so nothing is known.
    pub(super) is_lost: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Noted {
    /// So that a half updated game can be finished with no network.
    pub(super) key: Option<UnlockKey>,
    /// A path in each chosen part. The game is not ready while its record lacks one.
    pub(super) wanted: Vec<String>,
}

/// The parts with which an update was begun.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Pending {
    pub(super) release: PatchId,
    pub(super) place: Open,
    pub(super) parts: Parts,
    /// See [`Noted::wanted`].
    pub(super) wanted: Vec<String>,
    /// Whether that update named them. If not, they count only as long as the choice from which it took them.
    pub(super) is_named: bool,
    /// What the game was, or was bound to become, without it.
    pub(super) found: Option<Game>,
    /// The fetches' choices in whose place it stands.
    pub(super) outranks: Asked,
}

/// A release, and the print of the files that the game has of it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Game(pub(super) PatchId, pub(super) Digest);

/// The parts that were named for some fetches, each after its release.
pub(super) type Asked = Vec<(PatchId, Parts)>;

/// What has been fetched ahead. [`reserved`](super::reserved) has the rules.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Reserved {
    pub(super) all: Vec<Fetched>,
    /// If the list was in files that are damaged, when they were written. Any object may then be a pre-load's.
    pub(super) unknown_since_ms: Option<u64>,
    /// The sealed pre-load, once a run has met its withdrawal.
    pub(super) withdrawn_preload: Option<PatchId>,
}

impl Profile {
    pub(super) fn arrival_of(&self, release: PatchId) -> Option<&Arrival> {
        self.arrivals.iter().find(|it| it.release == release)
    }
}

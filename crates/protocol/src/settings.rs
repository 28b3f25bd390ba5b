//! What a node is started with.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_trust::{Identity, Manifest, PeerId, Register, Ticket};
use serde::{Deserialize, Serialize};

use crate::Memo;
use crate::statements_io::Place;
use crate::wire::Contact;

/// A peer's part in the launch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Named in the manifest. Issues tags, stamps and keys, and serves blocks.
    Origin,
    /// Starts with the patch and serves it.
    Seeder,
    /// Downloads the patch, and serves what it has.
    Player,
}

/// What the peer's copy of the patch holds at the start. None of it is trusted unchecked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stored {
    /// Nothing: a new download.
    Nothing,
    /// Nothing of the patch. But an earlier run's labels may hold blocks that have yet to convict their signers.
    OnlyLabels,
    /// Whatever an earlier run left. Each generation is hashed before it counts.
    Unknown,
    /// The whole patch, it is said. Each generation is hashed when it is first served.
    Everything,
}

/// The only generations that a player fetches, when the patch holds several payloads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selection {
    /// Players who give the same number want much the same, and are introduced to each other.
    pub payload: NonZero<u8>,
    /// Generations of the patch.
    pub generations: BTreeSet<u32>,
    /// The most of them that the disk can hold. [`crate::Input::Free`] makes room for more.
    pub held_max: Option<NonZero<u32>>,
    /// Further generations that are said to be on the disk. They are only served, and each is hashed when it first is.
    pub kept: BTreeSet<u32>,
}

/// A release for a running node to [hold](crate::Input::Hold), beside those that it has.
#[derive(Clone, Debug)]
pub struct Holding {
    /// It must be of the node's [swarm](Manifest::swarm).
    pub manifest: Arc<Manifest>,
    /// Whether it becomes the lead: the release that a player fetches and saves, and whose name the driver dials under.
    pub leads: bool,
    /// Needed if the node's own does not cover it.
    pub ticket: Option<Ticket>,
    /// By the release's own generations. A source fetches all of every release, and a player only its lead's.
    pub selection: Option<Selection>,
    /// What is on disk of the objects that it adds to those that are fetched.
    pub stored: Stored,
    /// See [`Settings::places`]. A release that is held already keeps its own.
    pub places: Vec<Place>,
}

/// What a launcher asks for. Paid sources give only what other players fall short of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Goal {
    // Either cuts the studio's share of a long tail to about a twentieth. They are off because most
    // players then wait longer. Set one where nobody watches the download. See journal/the-bill.md.
    /// The patch should be saved this long after the goal is set.
    pub deadline: Option<Duration>,
    /// Bits a second below which the download should not fall.
    pub least_rate: Option<u64>,
}

/// What must follow a download, and meet the same deadline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Afterwards {
    /// For the hashing that the save has left to do, and for work such as an install.
    pub time: Duration,
    /// Of further downloads, which get their share of the time.
    pub bytes: u64,
}

/// Everything that a node needs to start.
#[derive(Clone)]
pub struct Settings {
    /// The patch.
    pub manifest: Arc<Manifest>,
    /// Our key. For an origin, the one that the manifest lists.
    pub identity: Identity,
    /// Our part.
    pub role: Role,
    /// Needed by all but origins, unless the patch is open.
    pub ticket: Option<Ticket>,
    /// What a player fetches, unless that is the whole patch.
    pub selection: Option<Selection>,
    /// What is on disk.
    pub stored: Stored,
    /// The culprits of the proofs that earlier runs kept, each verified again by the driver.
    pub convicted: Vec<PeerId>,
    /// The same for those of [`crate::Output::KeepLateProof`], oldest first.
    pub convicted_late: Vec<PeerId>,
    /// All that earlier runs gave to [`crate::Output::Remember`], oldest first.
    pub memos: Vec<Memo>,
    /// Where the names of culprits are kept. Nodes that share one save memory, and behave the same.
    pub register: Register,
    /// Peers to try besides the origins: from an earlier run, or from the launcher.
    pub contacts: Vec<Contact>,
    /// So many at the end of those have answered no dial of ours, and no origin has named them.
    pub unproven_contacts: usize,
    /// Where statements may lie, besides on the mirrors that the publisher names.
    pub places: Vec<Place>,
    /// How long this download has already been waited for, in earlier runs and between them.
    pub waited: Duration,
    /// How long a player goes on serving once it has the patch.
    pub linger: Duration,
    /// The bytes that a full block costs in memory and on the wire: the manifest's block length,
    /// except in the simulator, where small blocks stand for large ones.
    pub block_cost: usize,
    /// Keys in each of an origin's chains; at most [`patchswarm_trust::CHAIN_LEN_MAX`].
    pub chain_len: u32,
    /// Seeds nonces, key chains and coefficients. Must be secret, and new at every start.
    pub seed: [u8; 32],
}

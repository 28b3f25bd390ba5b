//! What a process has under way about the publisher's statements.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_protocol::statements::{Answer, Place};
use patchswarm_scenario::Release;
use patchswarm_scenario::timeline::{Act, Ending};
use patchswarm_trust::{Digest, Keeper, Manifest, PatchId, PeerId};

use crate::time::{Agenda, Nanos};

pub(super) struct Statements {
    pub(super) agenda: Agenda<Due>,
    /// What waits for the machine to clear it.
    pub(super) question: Option<Act>,
    /// Set when the process is to end.
    pub(super) ending: Option<Ending>,
    pub(super) watch: Watch,
    /// An origin's, if the game has a ledger.
    pub(super) keeping: Option<Box<Keeping>>,
}

pub(super) struct Keeping {
    pub(super) keeper: Keeper,
    /// The keeper as it was last synced, and as the node knows it.
    pub(super) told: Keeper,
    pub(super) is_syncing: bool,
    /// The number of the ledger that the source gave last.
    pub(super) last_read: Option<u32>,
}

pub(super) enum Due {
    Synced(Manifest),
    /// The answer to a request for this release, of this time.
    Fetched(PatchId, Place, Box<Answer>, Nanos),
    /// The channel has given the ledger with this number, or was out of reach.
    ChannelRead(Option<u32>),
    /// The manifests that the channel names have come.
    Loaded,
    /// A server looks whether it should copy objects from the store.
    Copy,
    Unpacked,
    ReadSource,
    /// The source has given the ledger with this number.
    SourceRead(u32),
    KeeperSynced(Box<Keeper>),
}

/// What a process holds in a launch on a channel.
#[derive(Default)]
pub(super) struct Following {
    /// The number of its latest ledger.
    pub(super) ledger: u32,
    /// The lead is first.
    pub(super) held: Vec<Release>,
}

/// What has been seen of one process.
#[derive(Default)]
pub(super) struct Watch {
    pub(super) has_heard: bool,
    /// On a channel, the number of its node's latest ledger.
    pub(super) ledger: Option<u32>,
    /// When each of its seals was first sent.
    pub(super) seals: BTreeMap<Digest, Nanos>,
    /// Each beta that it has named an object of, and to whom.
    pub(super) shown: BTreeSet<(Release, PeerId)>,
}

impl Default for Statements {
    fn default() -> Self {
        Self {
            agenda: Agenda::new(),
            question: None,
            ending: None,
            watch: Watch::default(),
            keeping: None,
        }
    }
}

impl Statements {
    pub(super) fn next_at(&self) -> Nanos {
        self.agenda.next_at()
    }

    pub(super) fn forget_save(&mut self) {
        self.question.take_if(|act| *act == Act::Save);
    }
}

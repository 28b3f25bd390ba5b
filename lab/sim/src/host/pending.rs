//! What a process has under way about the publisher's statements.

use std::collections::BTreeMap;

use patchswarm_protocol::statements::{Answer, Place};
use patchswarm_scenario::timeline::{Act, Ending};
use patchswarm_trust::{Digest, Manifest};

use crate::time::{Agenda, Nanos};

pub(super) struct Statements {
    pub(super) agenda: Agenda<Due>,
    /// What waits for the machine to clear it.
    pub(super) question: Option<Act>,
    /// Set when the process is to end.
    pub(super) ending: Option<Ending>,
    pub(super) watch: Watch,
}

pub(super) enum Due {
    Synced(Manifest),
    /// The answer to a request of this time.
    Fetched(Place, Box<Answer>, Nanos),
    Unpacked,
}

/// What has been seen of one process.
#[derive(Default)]
pub(super) struct Watch {
    pub(super) has_heard: bool,
    /// When each of its seals was first sent.
    pub(super) seals: BTreeMap<Digest, Nanos>,
}

impl Default for Statements {
    fn default() -> Self {
        Self { agenda: Agenda::new(), question: None, ending: None, watch: Watch::default() }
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

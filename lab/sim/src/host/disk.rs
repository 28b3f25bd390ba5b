//! All that a peer keeps across restarts, in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use patchswarm_protocol::Memo;
use patchswarm_protocol::wire::Contact;
use patchswarm_scenario::Release;
use patchswarm_trust::{Digest, LogPages, Manifest, Memory, Register, Ticket};

use crate::proofs::KeptProofs;
use crate::time::Nanos;

/// A peer's state folder, and where its copy of the patch stands.
#[derive(Clone)]
pub(super) struct State {
    /// When the download was first started.
    pub(super) begun: Option<Nanos>,
    /// Whether the copy is at the output path.
    pub(super) saved: bool,
    /// Whether the game has been changed.
    pub(super) committed: bool,
    /// Whether the player has been told that its channel names another release.
    pub(super) is_superseded: bool,
    /// With the ledger and the withdrawal that it has kept, if it has kept any.
    pub(super) manifest: Option<Arc<Manifest>>,
    /// On a channel, the number of the ledger that it has kept instead.
    pub(super) ledger: u32,
    /// On a channel, the last release that it has saved.
    pub(super) installed: Option<Arc<Install>>,
    /// What an origin's keeper has synced.
    pub(super) memory: Option<Arc<Memory>>,
    pub(super) uploaded_bytes: u64,
    pub(super) proofs: KeptProofs,
    logs: LogPages,
    /// All but the logs.
    memos: Vec<Memo>,
    pub(super) contacts: Vec<Contact>,
    pub(super) unproven_contacts: usize,
    pub(super) ticket: Option<Ticket>,
}

/// A game on a player's disk.
pub(super) struct Install {
    pub(super) release: Release,
    /// The hash of the bytes that it has for each object.
    pub(super) parts: BTreeMap<u32, Digest>,
    pub(super) hash: [u8; 32],
}

impl State {
    pub(super) fn is_withdrawn(&self) -> bool {
        self.manifest.as_ref().is_some_and(|it| it.withdrawal().is_some())
    }

    pub(super) fn empty(register: &Register) -> Self {
        let (begun, saved, proofs, memos, contacts, unproven_contacts, ticket) = Default::default();
        let (committed, is_superseded, manifest, memory, uploaded_bytes) = Default::default();
        let logs = LogPages::new(register);
        Self {
            begun,
            saved,
            committed,
            is_superseded,
            manifest,
            ledger: 0,
            installed: None,
            memory,
            uploaded_bytes,
            proofs,
            logs,
            memos,
            contacts,
            unproven_contacts,
            ticket,
        }
    }

    /// The parts of a log are joined into pages, which peers share.
    pub(super) fn remember(&mut self, memo: Memo) {
        match memo {
            Memo::Log(part) | Memo::DatedLog(part) => self.logs.insert(&part),
            other => self.memos.push(other),
        }
    }

    pub(super) fn memos(&self) -> Vec<Memo> {
        self.logs.parts().map(Memo::from).chain(self.memos.iter().cloned()).collect()
    }
}

//! All that a peer keeps across restarts, in memory.

use std::collections::BTreeMap;

use patchswarm_protocol::Memo;
use patchswarm_protocol::wire::Contact;
use patchswarm_trust::{PeerId, Proof, Ticket};

use crate::time::Nanos;

/// A peer's state folder, and where its copy of the patch stands.
#[derive(Clone, Default)]
pub(super) struct State {
    /// When the download was first started.
    pub(super) begun: Option<Nanos>,
    /// Whether the copy is at the output path.
    pub(super) saved: bool,
    pub(super) proofs: BTreeMap<PeerId, Proof>,
    pub(super) memos: Vec<Memo>,
    pub(super) contacts: Vec<Contact>,
    pub(super) unproven_contacts: usize,
    pub(super) ticket: Option<Ticket>,
}

//! A block that is known to fail a check. Nothing less is judged for a neighbour or passed on.

use std::sync::Arc;

use bytes::Bytes;
use patchswarm_trust::{Grounds, Manifest, SignedHeader};

use crate::LinkId;
use crate::store::{Held, Source, Task};
use crate::wire::Suspect;

#[derive(Clone)]
pub(crate) struct FailedBlock {
    pub(crate) header: SignedHeader,
    pub(crate) payload: Bytes,
    pub(crate) grounds: Arc<Grounds>,
    /// This block as it left our own quarantine, or else another of its signer's that did.
    pub(crate) own: Option<Held>,
}

impl FailedBlock {
    /// Repeats the accuser's check. Every honest forwarder has done the same, so whoever sends a
    /// suspect that does not hold is at fault itself, whether or not it says that it only forwards.
    pub(crate) fn verify(manifest: &Manifest, suspect: Suspect) -> Option<Self> {
        let Suspect { signer, ticket, block, grounds, .. } = suspect;
        let header = block.verify(manifest, &signer).ok()?;
        let holds = ticket.makes_answerable(manifest, &signer)
            && grounds.condemn(manifest, &header, &block.payload);
        holds.then(|| Self {
            header: header.with_ticket(Arc::new(ticket)),
            payload: block.payload,
            grounds: Arc::new(grounds),
            own: None,
        })
    }

    /// `None` for an origin's block.
    pub(super) fn to_suspect(&self, hops_left: u8) -> Option<Suspect> {
        Some(Suspect {
            signer: self.header.signer(),
            ticket: self.header.ticket()?.clone(),
            block: self.header.to_block(self.payload.clone()),
            grounds: Grounds::clone(&self.grounds),
            hops_left,
        })
    }

    /// The job that turns it into a proof, for a holder of its generation.
    pub(crate) fn into_task(self, accuser: Option<LinkId>) -> Task {
        let Self { header, payload, grounds, .. } = self;
        Task::Judge { source: Source::Suspect(accuser, grounds), header, payload }
    }
}

//! Keeps what a node knows of culprits. Whatever waits for the disk is done off the loop.

use std::sync::Arc;

use patchswarm_protocol::{Input, Settings};
use patchswarm_trust::{Manifest, PeerId};

use super::chore::Chore;
use super::memos::Memos;
use super::proof_reads::ProofReads;
use super::proofs::Proofs;
use crate::Error;
use crate::state::Kept;

pub(super) struct Keeper {
    pub(super) proofs: Proofs,
    pub(super) late_proofs: Proofs,
    pub(super) proof_reads: ProofReads,
    pub(super) memos: Memos,
    /// The manifest under which the proofs are to be looked through next, for void ones.
    pub(super) to_review: Option<Arc<Manifest>>,
    /// Ends in that manifest, and the culprits of the void files of both kinds.
    review: Chore<(Arc<Manifest>, [Vec<PeerId>; 2])>,
}

impl Keeper {
    pub(super) fn new(Kept { evidence, floods, memos }: Kept, settings: &Settings) -> Self {
        Self {
            proof_reads: ProofReads::new(evidence.clone()),
            late_proofs: Proofs::late(evidence.late(), &settings.convicted_late),
            proofs: Proofs::new(evidence, floods, settings.role, &settings.convicted),
            memos: Memos::new(memos),
            to_review: None,
            review: Chore::default(),
        }
    }

    pub(super) fn tick(&mut self) {
        self.proofs.try_again();
        self.late_proofs.try_again();
        self.memos.tick();
    }

    /// Ends a turn.
    pub(super) async fn flush(&mut self) {
        self.proof_reads.flush();
        self.proofs.flush().await;
        self.late_proofs.flush().await;
        if let Some(manifest) = self.to_review.take_if(|_| self.review.is_idle()) {
            let both = [&self.proofs, &self.late_proofs].map(|it| it.evidence().clone());
            self.review
                .start(move || Ok((manifest.clone(), both.map(|it| it.void_under(&manifest)))));
        }
    }

    /// Waits for any chore to end, which may have news for the machine. Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<Option<Input>, Error> {
        tokio::select! {
            result = self.proofs.finished() => result?,
            result = self.late_proofs.finished() => result?,
            result = self.proof_reads.finished() => result?,
            result = self.memos.finished() => result?,
            result = self.review.finished() => {
                let (manifest, [kept, late]) = result?;
                let voided = &self.proofs.discard_void(kept, &manifest) | &self.late_proofs.discard_void(late, &manifest);
                return Ok(Some(Input::ProofsVoided(voided.into_iter().collect())));
            }
        }
        Ok(None)
    }

    pub(super) async fn finish(&mut self) -> Result<(), Error> {
        self.memos.finish().await?;
        self.proofs.finish().await?;
        self.late_proofs.finish().await
    }
}

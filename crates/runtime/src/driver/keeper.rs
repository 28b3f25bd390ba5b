//! Keeps what a node knows of culprits. Whatever waits for the disk is done off the loop.

use std::sync::Arc;

use patchswarm_protocol::{Input, Node, Role};
use patchswarm_trust::{Conviction, Manifest, PeerId};

use super::memos::Memos;
use super::proof_reads::ProofReads;
use super::proofs::Proofs;
use crate::shared_proofs::Sharer;
use crate::state::Kept;
use crate::{Error, Options};

pub(super) struct Keeper {
    pub(super) proofs: Proofs,
    pub(super) late_proofs: Proofs,
    pub(super) proof_reads: ProofReads,
    pub(super) memos: Memos,
    sharer: Option<Sharer>,
}

impl Keeper {
    pub(super) fn new(kept: Kept, role: Role, options: &Options) -> Self {
        let Kept { evidence, dated: [for_good, late], floods, memos } = kept;
        let game =
            options.manifest.terms().game.as_ref().filter(|_| options.manifest.has_game_swarm());
        Self {
            proof_reads: ProofReads::new(evidence.clone()),
            late_proofs: Proofs::late(evidence.late(), &late),
            proofs: Proofs::new(evidence, floods, role, &for_good),
            memos: Memos::new(memos),
            sharer: options
                .shared_proofs
                .as_ref()
                .zip(game)
                .map(|(it, game)| it.for_a_node_of(game.id())),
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
    }

    pub(super) fn keep(&mut self, conviction: Conviction, is_late: bool) {
        let conviction = Arc::new(conviction);
        self.sharer.iter().for_each(|it| it.post(conviction.clone()));
        if is_late { &mut self.late_proofs } else { &mut self.proofs }.keep(conviction);
    }

    /// The proofs that the process's other nodes have, and this `node` lacks.
    pub(super) fn take_shared(&mut self, node: &Node) -> Vec<Input> {
        let shared =
            self.sharer.iter_mut().flat_map(|it| it.take(|it| !node.has_expelled(&it.culprit())));
        shared.map(|it| Input::SharedProof(it.proof().clone().into())).collect()
    }

    /// Returns the culprits whose proofs are void under this manifest.
    pub(super) fn discard_void(&mut self, manifest: &Manifest) -> Vec<PeerId> {
        Vec::from_iter(
            &self.proofs.discard_void(manifest) | &self.late_proofs.discard_void(manifest),
        )
    }

    /// Waits for any chore to end. Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<(), Error> {
        tokio::select! {
            result = self.proofs.finished() => result,
            result = self.late_proofs.finished() => result,
            result = self.proof_reads.finished() => result,
            result = self.memos.finished() => result,
        }
    }

    pub(super) async fn finish(&mut self) -> Result<(), Error> {
        self.memos.finish().await?;
        self.proofs.finish().await?;
        self.late_proofs.finish().await
    }
}

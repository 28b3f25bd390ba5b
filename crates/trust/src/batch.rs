//! One signature for several blocks, each of which can still be verified, and proved bad, alone.
//!
//! The uploader signs the root of a small Merkle tree, and each block carries its own path to it.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};

use patchswarm_coding::Coefficients;
use serde::{Deserialize, Serialize};

use crate::domain::{Derive, Kind, Message};
use crate::manifest::Subject;
use crate::{Date, Digest, Identity, Manifest, PeerId, Signature, VerifyError};

/// Four blocks to a signature save three quarters of its cost. Each further level would save half
/// as much again, and add 0.2% to the smallest blocks.
const DEPTH_MAX: usize = 2;
pub(crate) const BATCH_MAX: usize = 1 << DEPTH_MAX;

/// A batch or two from each of a player's neighbours.
const REMEMBERED_MAX: usize = 64;

/// An uploader's signature on a batch, and the path from one of its blocks to what was signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchSignature {
    /// Over the patch and the batch's root, or else the game, the root and the date.
    pub of_root: Signature,
    /// The siblings, nearest the block first.
    pub path: Vec<Digest>,
    /// Present just in [a game's swarm](Manifest::has_game_swarm).
    pub date: Option<Date>,
}

/// The signatures that were verified last, so that the rest of a batch costs only hashes.
#[derive(Default)]
pub struct VerifiedBatches(Mutex<VecDeque<Digest>>);

/// What is signed for one block.
#[derive(Clone, Copy)]
pub(crate) struct Leaf(Digest);

impl Leaf {
    /// Leaves have a label of their own. An attacker can choose the coefficients that an honest
    /// peer signs, and if a leaf could pass for an inner node, it would choose a forged leaf's hash.
    pub(crate) fn new(subject: Subject, coefficients: &Coefficients, payload_hash: Digest) -> Self {
        let fields: [&[u8]; _] = [&coefficients.0, &payload_hash.0, &subject.bytes()];
        Self(Digest(Derive::BlockLeaf.hash(&fields)))
    }
}

impl BatchSignature {
    /// One for each of at most [`BATCH_MAX`] leaves.
    pub(crate) fn sign(
        manifest: &Manifest,
        identity: &Identity,
        date: Option<Date>,
        leaves: &[Leaf],
    ) -> Vec<Self> {
        let mut paths = vec![Vec::new(); leaves.len()];
        let of_root = identity.sign(&message(manifest, root(leaves, &mut paths), date));
        paths.into_iter().map(|path| Self { of_root, path, date }).collect()
    }

    pub(crate) fn verify(
        &self,
        manifest: &Manifest,
        signer: &PeerId,
        leaf: Leaf,
        known: &VerifiedBatches,
    ) -> Result<(), VerifyError> {
        if self.path.len() > DEPTH_MAX || self.date.is_some() != manifest.has_game_swarm() {
            return Err(VerifyError::Signature);
        }
        let root = self.path.iter().copied().fold(leaf.0, join);
        let batch = self.fingerprint(manifest, signer, root);
        let known = || known.0.lock().unwrap_or_else(PoisonError::into_inner);
        if !known().contains(&batch) {
            signer.verify(&message(manifest, root, self.date), &self.of_root)?;
            let mut known = known();
            known.truncate(REMEMBERED_MAX - 1);
            known.push_front(batch);
        }
        Ok(())
    }

    /// The signature's own bytes belong in it. A bad block that got in with a false signature on a known
    /// root could not be proved bad.
    fn fingerprint(&self, manifest: &Manifest, signer: &PeerId, root: Digest) -> Digest {
        let mut hasher = blake3::Hasher::new();
        hasher
            .update(&root.0)
            .update(&self.of_root.0)
            .update(&signer.0)
            .update(&manifest.swarm().0);
        if let Some(date) = self.date {
            hasher.update(&date.0.to_le_bytes());
        }
        Digest(hasher.finalize().into())
    }
}

/// Also extends each leaf's path up to that root.
fn root(leaves: &[Leaf], paths: &mut [Vec<Digest>]) -> Digest {
    if let [leaf] = leaves {
        return leaf.0;
    }
    let (left, right) = leaves.split_at(leaves.len() / 2);
    let (left_paths, right_paths) = paths.split_at_mut(left.len());
    let (left, right) = (root(left, left_paths), root(right, right_paths));
    left_paths.iter_mut().for_each(|path| path.push(right));
    right_paths.iter_mut().for_each(|path| path.push(left));
    join(left, right)
}

/// The smaller goes first, so a path need not say on which side each sibling lies.
fn join(a: Digest, b: Digest) -> Digest {
    Digest(Derive::BlockNode.hash(&[&a.min(b).0, &a.max(b).0]))
}

fn message(manifest: &Manifest, root: Digest, date: Option<Date>) -> Message {
    let kind = if manifest.has_game_swarm() { Kind::ObjectBlock } else { Kind::Block };
    Message::new(kind, manifest.scope_of_blocks()).field(root.0).date(date)
}

#[cfg(test)]
mod tests;

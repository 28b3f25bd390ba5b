//! An origin's word that a key was still secret when it saw a nonce. No clock is involved.

mod word;

use serde::{Deserialize, Serialize};

pub use self::word::{LedgerMark, ReleaseTag, ReleaseWord, Word};
use crate::domain::{Kind, Message};
use crate::{
    ChainId, Digest, Identity, MacKey, Manifest, NONCE_STEPS_MAX, NoncePath, Signature, VerifyError,
};

/// An origin's answer to a batch of nonces, as it travels.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The origin's current chain.
    pub chain: ChainId,
    /// This key and all later ones were still secret.
    pub index: u32,
    /// The root of the batch.
    pub root: Digest,
    /// The start of a span of Unix time, in milliseconds, that held the true time at some moment after
    /// the batch came.
    pub earliest_ms: u64,
    /// The end of that span, unless the origin [abstains](Self::abstains). Clocks are refused by it; freshness does not rest on it.
    pub latest_ms: u64,
    /// Whether the release may be installed.
    pub word: Word,
    /// How many entries the origin has of all logs of culprits together.
    pub logged: u32,
    /// By the chain's origin.
    pub signature: Signature,
}

/// Shows that whatever arrived before our nonce was drawn was made without certain keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fresh {
    chain: ChainId,
    index: u32,
}

impl Stamp {
    /// Signs that key `index` of `chain` is undisclosed now that `root` is known. The origin speaks
    /// for itself alone.
    pub fn issue(
        manifest: &Manifest,
        origin: &Identity,
        chain: ChainId,
        index: u32,
        root: Digest,
        earliest_ms: u64,
        latest_ms: u64,
    ) -> Self {
        let speaks_for = 1_u16.checked_shl(chain.origin.into()).unwrap_or(0);
        let (word, signature) = (Word { speaks_for, ..Word::default() }, Signature([0; 64]));
        Self { chain, index, root, earliest_ms, latest_ms, word, logged: 0, signature }
            .signed(manifest, origin)
    }

    /// The same stamp with this origin's signature.
    pub fn signed(self, manifest: &Manifest, origin: &Identity) -> Self {
        Self { signature: origin.sign(&self.message(manifest)), ..self }
    }

    /// Whether the origin could not tell the time, and states only a time that has passed.
    pub fn abstains(&self) -> bool {
        self.latest_ms == u64::MAX
    }

    /// Checks that the origin signed a root which was computed from `nonce`.
    ///
    /// The nonce must be random, and drawn after the last byte of the blocks that it seals.
    pub fn verify(
        &self,
        manifest: &Manifest,
        nonce: &Digest,
        path: &NoncePath,
    ) -> Result<Fresh, VerifyError> {
        let origin = manifest.origin_key(self.chain.origin)?;
        if self.earliest_ms > self.latest_ms {
            return Err(VerifyError::StampTimes);
        }
        if path.steps.len() > NONCE_STEPS_MAX || path.root_from(nonce) != self.root {
            return Err(VerifyError::NonceNotCovered);
        }
        origin.verify(&self.message(manifest), &self.signature)?;
        Ok(Fresh { chain: self.chain, index: self.index })
    }

    fn message(&self, manifest: &Manifest) -> Message {
        Message::new(Kind::Stamp, manifest.swarm())
            .key(self.chain, self.index)
            .field(self.root.0)
            .field(self.earliest_ms.to_le_bytes())
            .field(self.latest_ms.to_le_bytes())
            .field(self.logged.to_le_bytes())
            .field(postcard::to_stdvec(&self.word).expect("a word is plain data"))
    }
}

impl Fresh {
    /// The chain whose keys were secret. It is truly an origin's.
    pub fn chain(&self) -> ChainId {
        self.chain
    }

    /// The first key that was secret.
    pub fn index(&self) -> u32 {
        self.index
    }

    /// Whether `key` was secret, so that a pass under it may release the sealed blocks.
    pub fn covers(&self, key: &MacKey) -> bool {
        key.chain() == self.chain && key.index() >= self.index
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{ORIGINS, Patch, STRANGER, alterations, identity};
    use crate::{NonceBatch, NonceStep};

    const NONCE: Digest = Digest([9; 32]);

    fn stamp(patch: &Patch, signer: u8, root: Digest) -> Stamp {
        let chain = patch.chain(5, 0).id();
        Stamp::issue(&patch.manifest, &identity(signer), chain, 3, root, 1_000, 1_020)
    }

    #[test]
    fn a_stamp_covers_its_key_and_later_ones_of_its_chain() {
        let patch = Patch::typical();
        let batch = NonceBatch::new(&[Digest([1; 32]), NONCE]);
        let stamp = stamp(&patch, ORIGINS[0], batch.root());
        let fresh = stamp.verify(&patch.manifest, &NONCE, &batch.path(1)).unwrap();
        for index in 1..=5 {
            let key = |seed| patch.chain(5, seed).key(index).expand(&patch.manifest);
            assert_eq!(fresh.covers(&key(0)), index >= 3);
            assert!(!fresh.covers(&key(1)));
        }
    }

    #[test]
    fn an_old_stamp_does_not_answer_a_new_nonce() {
        let patch = Patch::typical();
        let old = NonceBatch::new(&[Digest([1; 32]), Digest([2; 32])]);
        let stamp = stamp(&patch, ORIGINS[0], old.root());
        let grafted = NoncePath { steps: vec![NonceStep::Left(old.root())] };
        for path in [NoncePath::default(), old.path(0), old.path(1), grafted] {
            assert_eq!(
                stamp.verify(&patch.manifest, &NONCE, &path),
                Err(VerifyError::NonceNotCovered)
            );
        }
    }

    #[test]
    fn a_stamp_cannot_be_altered_forged_or_moved_to_another_patch() {
        let patch = Patch::typical();
        let direct = NoncePath::default();
        let real = stamp(&patch, ORIGINS[0], NONCE);
        assert!(real.verify(&patch.manifest, &NONCE, &direct).is_ok());
        assert!(real.verify(&patch.twin().manifest, &NONCE, &direct).is_err());

        let forged = [ORIGINS[1], STRANGER].map(|signer| stamp(&patch, signer, NONCE));
        for stamp in alterations(&real).into_iter().chain(forged) {
            // Its own root for a nonce, so that only the signature protects the root.
            assert!(stamp.verify(&patch.manifest, &stamp.root, &direct).is_err(), "{stamp:?}");
        }
    }

    #[test]
    fn long_paths_and_inverted_times_are_refused_even_if_signed() {
        let patch = Patch::typical();
        for steps in [NONCE_STEPS_MAX, NONCE_STEPS_MAX + 1] {
            let path = NoncePath { steps: vec![NonceStep::Right(NONCE); steps] };
            let stamp = stamp(&patch, ORIGINS[0], path.root_from(&NONCE));
            assert_eq!(
                stamp.verify(&patch.manifest, &NONCE, &path).is_ok(),
                steps == NONCE_STEPS_MAX
            );
        }
        let chain = patch.chain(5, 0).id();
        let inverted = Stamp::issue(&patch.manifest, &identity(ORIGINS[0]), chain, 3, NONCE, 2, 1);
        let verdict = inverted.verify(&patch.manifest, &NONCE, &NoncePath::default());
        assert_eq!(verdict, Err(VerifyError::StampTimes));
    }
}

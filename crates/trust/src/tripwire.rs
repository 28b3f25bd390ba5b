//! Tripwires: short keys, disclosed within an interval, that can fail a block and never pass one.
//!
//! A forger who knows every key so far would otherwise go unnoticed for a whole interval. Each
//! tripwire is a hash of the key that ends its interval, so it shows nothing of that key or of any
//! other, whenever it is disclosed. It is no [`crate::MacKey`], so no stamp can cover it.

use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, Mac, Tag};
use serde::{Deserialize, Serialize};

use crate::domain::{Derive, Kind, Message};
use crate::manifest::Subject;
use crate::{ChainId, Identity, Key, KeyRelease, Manifest, Signature, VerifyError};

/// Tripwires ahead of each key. With the key, they cut an interval into quarters.
pub const TRIPWIRES: usize = 3;

/// Bytes in a tripwire's tag. A forgery gets by one with chance 2^-15, and then meets the next.
const TAG_LEN: usize = 2;

/// Bytes in a source block's tags under all the tripwires of one key.
pub(crate) const TAGS_LEN: usize = TRIPWIRES * TAG_LEN;

/// For each source block, its masked tags under a key's tripwires, end to end.
pub type TripwireTags = [[u8; TAGS_LEN]; GENERATION_BLOCKS];

/// A disclosed tripwire as it travels.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TripwireRelease {
    /// The chain of the key that it comes ahead of.
    pub chain: ChainId,
    /// That key's place in it.
    pub index: u32,
    /// Which of that key's tripwires it is, from 0.
    pub number: u8,
    /// The tripwire itself.
    pub secret: [u8; 32],
    /// By the chain's origin.
    pub signature: Signature,
}

/// A tripwire that its chain's origin signed.
#[derive(Debug)]
pub struct Tripwire {
    release: TripwireRelease,
    mac: Mac<TAG_LEN>,
}

impl Key {
    /// One of this key's tripwires, in the form that discloses it.
    pub fn tripwire(&self, manifest: &Manifest, origin: &Identity, number: u8) -> TripwireRelease {
        let (chain, index, signature) = (self.chain(), self.index(), Signature([0; 64]));
        let secret = secret(manifest, &self.release(), number);
        let unsigned = TripwireRelease { chain, index, number, secret, signature };
        TripwireRelease { signature: origin.sign(&unsigned.message(manifest)), ..unsigned }
    }
}

impl TripwireRelease {
    /// Orders the tripwires of one chain as they are disclosed.
    pub fn place(&self) -> (u32, u8) {
        (self.index, self.number)
    }

    /// Checks that the origin which it names signed it, for this patch.
    pub fn verify(&self, manifest: &Manifest) -> Result<Tripwire, VerifyError> {
        if usize::from(self.number) >= TRIPWIRES {
            return Err(VerifyError::FalseKey);
        }
        manifest.origin_key(self.chain.origin)?.verify(&self.message(manifest), &self.signature)?;
        Ok(Tripwire { release: self.clone(), mac: expand(manifest, &self.secret) })
    }

    fn message(&self, manifest: &Manifest) -> Message {
        let message = Message::new(Kind::Tripwire, manifest.swarm()).key(self.chain, self.index);
        message.field([self.number]).field(self.secret)
    }
}

impl Tripwire {
    /// The tripwire in the form that is forwarded.
    pub fn release(&self) -> &TripwireRelease {
        &self.release
    }

    /// The tag of a payload.
    ///
    /// # Panics
    /// If the payload has a length that no block of this patch could have.
    pub fn tag(&self, payload: &[u8]) -> [u8; TAG_LEN] {
        self.mac.tag(payload).0
    }

    /// The tag that a good block with these coefficients has.
    pub(crate) fn expected(
        &self,
        subject: Subject,
        masked: &TripwireTags,
        coefficients: &Coefficients,
    ) -> [u8; TAG_LEN] {
        let (masks, number) = (masks(&self.release.secret, subject), self.release.number);
        let tags: [_; GENERATION_BLOCKS] = std::array::from_fn(|source| {
            Tag(masked[source].as_chunks().0[usize::from(number)]) ^ Tag(masks[source])
        });
        Tag::combine(coefficients, &tags).0
    }
}

/// All the tripwires of one key, so that an origin tags under them in one pass.
pub(crate) struct Tripwires {
    pub(crate) mac: Mac<TAGS_LEN>,
    secrets: [[u8; 32]; TRIPWIRES],
}

impl Tripwires {
    pub(crate) fn of(manifest: &Manifest, key: &KeyRelease) -> Self {
        let secrets = std::array::from_fn(|number| secret(manifest, key, number as u8));
        Self { mac: Mac::join(&secrets.map(|secret| expand(manifest, &secret))), secrets }
    }

    pub(crate) fn mask(
        &self,
        subject: Subject,
        tags: [Tag<TAGS_LEN>; GENERATION_BLOCKS],
    ) -> TripwireTags {
        let masks = self.secrets.map(|secret| masks(&secret, subject));
        std::array::from_fn(|source| {
            std::array::from_fn(|at| tags[source].0[at] ^ masks[at / TAG_LEN][source][at % TAG_LEN])
        })
    }
}

fn secret(manifest: &Manifest, key: &KeyRelease, number: u8) -> [u8; 32] {
    let KeyRelease { chain, index, secret } = key;
    let (patch, index) = (manifest.swarm().0, index.to_le_bytes());
    Derive::Tripwire.hash(&[&patch, &[chain.origin], &chain.anchor, &index, secret, &[number]])
}

fn expand(manifest: &Manifest, secret: &[u8; 32]) -> Mac<TAG_LEN> {
    let (mut a, mut m) = (Derive::MacA.stream(&[secret]), Derive::MacM.stream(&[secret]));
    Mac::new(manifest.layout().block_len(), |out| a.fill(out), |out| m.fill(out))
}

fn masks(secret: &[u8; 32], subject: Subject) -> [[u8; TAG_LEN]; GENERATION_BLOCKS] {
    let mut masks = [[0; TAG_LEN]; GENERATION_BLOCKS];
    Derive::TripwireMasks.stream(&[secret, &subject.bytes()]).fill(masks.as_flattened_mut());
    masks
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::fixture::{ORIGINS, Patch, STRANGER, alterations, identity};

    #[test]
    fn only_what_the_chains_origin_signed_for_this_patch_is_a_tripwire() {
        let patch = Patch::typical();
        let (manifest, key) = (&patch.manifest, patch.chain(3, 0).key(2));
        let by = |signer, number| key.tripwire(manifest, &identity(signer), number);
        let real = by(ORIGINS[0], 1);
        assert!(real.verify(manifest).is_ok() && real.verify(&patch.twin().manifest).is_err());
        let others = [by(ORIGINS[1], 1), by(STRANGER, 1), by(ORIGINS[0], TRIPWIRES as u8)];
        for other in alterations(&real).into_iter().chain(others) {
            assert!(other.verify(manifest).is_err(), "{other:?}");
        }
    }

    #[test]
    fn no_tripwire_is_another_or_serves_as_a_key() {
        let patch = Patch::typical();
        let (manifest, chain, mut seen) = (&patch.manifest, patch.chain(3, 0), BTreeSet::new());
        for (index, number) in (1..=3).flat_map(|index| (0..3).map(move |it| (index, it))) {
            let secret = chain.key(index).tripwire(manifest, &identity(ORIGINS[0]), number).secret;
            assert!(seen.insert(secret));
            let as_key = |index| KeyRelease { chain: chain.id(), index, secret };
            assert!((1..=3).all(|index| as_key(index).verify(manifest, None).is_err()));
        }
    }
}

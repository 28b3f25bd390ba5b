//! One-way key chains: an origin uses the keys in the opposite order to the one it made them in.

use std::fmt;

use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::domain::Derive;
use crate::ids::random_bytes;
use crate::{ChainId, Manifest, PatchId, VerifyError};

/// Bounds the hashing that a false key can cause. At 5 s a key a chain lasts over five hours,
/// and then its origin draws another.
pub const CHAIN_LEN_MAX: u32 = 4096;

/// All the keys of a chain, disclosed or not. Only its origin has this, and never stores it.
pub struct Chain {
    patch: PatchId,
    id: ChainId,
    /// Key 1 comes first.
    secrets: Vec<[u8; 32]>,
}

/// A disclosed key as it travels. It needs no signature, since it hashes to its chain's anchor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRelease {
    /// The chain that it claims to be from.
    pub chain: ChainId,
    /// Its place there, from 1.
    pub index: u32,
    /// The key itself.
    pub secret: [u8; 32],
}

/// The true key at one place in one chain. See [`ChainId`] for whose chain that is.
#[derive(Clone, PartialEq, Eq)]
pub struct Key {
    patch: PatchId,
    chain: ChainId,
    index: u32,
    secret: [u8; 32],
}

impl Chain {
    /// Draws a chain of keys 1 to `len` for the origin at place `origin` in the manifest.
    ///
    /// # Panics
    /// Unless `len` is from 1 to [`CHAIN_LEN_MAX`].
    pub fn new(manifest: &Manifest, origin: u8, len: u32, rng: &mut impl CryptoRng) -> Self {
        assert!((1..=CHAIN_LEN_MAX).contains(&len), "a chain cannot have {len} keys");
        let patch = manifest.swarm();
        let mut secrets = Vec::with_capacity(len as usize);
        let mut secret = random_bytes(rng);
        for index in (1..=len).rev() {
            secrets.push(secret);
            secret = step(patch, origin, index, &secret);
        }
        secrets.reverse();
        Self { patch, id: ChainId { origin, anchor: anchor(secret) }, secrets }
    }

    /// The chain's public name.
    pub fn id(&self) -> ChainId {
        self.id
    }

    /// The index of the last key.
    #[expect(clippy::len_without_is_empty, reason = "a chain is never empty")]
    pub fn len(&self) -> u32 {
        self.secrets.len() as u32
    }

    /// The key at `index`. Disclosing it discloses all earlier ones.
    ///
    /// # Panics
    /// Unless `index` is from 1 to [`len`](Self::len).
    pub fn key(&self, index: u32) -> Key {
        assert!((1..=self.len()).contains(&index), "chain {} has no key {index}", self.id);
        Key { patch: self.patch, chain: self.id, index, secret: self.secrets[index as usize - 1] }
    }
}

impl KeyRelease {
    /// Hashes the key to its chain's anchor or, to save work, to or from a `known` key of the
    /// same chain.
    ///
    /// This does not show that the chain is an origin's: keep and forward a key only if a verified
    /// stamp or page has named its chain.
    pub fn verify(&self, manifest: &Manifest, known: Option<&Key>) -> Result<Key, VerifyError> {
        let Self { chain, index, secret } = *self;
        manifest.origin_key(chain.origin)?;
        if !(1..=CHAIN_LEN_MAX).contains(&index) {
            return Err(VerifyError::KeyIndex(index));
        }
        let key = Key { patch: manifest.swarm(), chain, index, secret };
        let is_true = match known.filter(|known| (known.patch, known.chain) == (key.patch, chain)) {
            Some(known) if known.index >= index => known.secret_at(index) == secret,
            Some(known) => key.secret_at(known.index) == known.secret,
            None => anchor(key.secret_at(0)) == chain.anchor,
        };
        is_true.then_some(key).ok_or(VerifyError::FalseKey)
    }
}

impl Key {
    /// The chain that it is from.
    pub fn chain(&self) -> ChainId {
        self.chain
    }

    /// Its place in the chain, from 1.
    pub fn index(&self) -> u32 {
        self.index
    }

    /// The key in the form that discloses it.
    pub fn release(&self) -> KeyRelease {
        KeyRelease { chain: self.chain, index: self.index, secret: self.secret }
    }

    /// The key at `index`, if that is from 1 up to and including this key's own.
    pub fn earlier(&self, index: u32) -> Option<Self> {
        (1..=self.index).contains(&index).then(|| Self {
            index,
            secret: self.secret_at(index),
            ..*self
        })
    }

    fn secret_at(&self, index: u32) -> [u8; 32] {
        (index + 1..=self.index)
            .rev()
            .fold(self.secret, |secret, at| step(self.patch, self.chain.origin, at, &secret))
    }
}

// Written by hand so that no log can disclose a key early.
impl fmt::Debug for Chain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Chain({}, {} keys)", self.id, self.len())
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key({}, {})", self.chain, self.index)
    }
}

/// From key `index` to the one before. Each step of each origin's chain is a different function,
/// so a key fits no other origin or patch, and one guess cannot be tried against many keys.
fn step(patch: PatchId, origin: u8, index: u32, secret: &[u8; 32]) -> [u8; 32] {
    Derive::ChainStep.hash(&[&patch.0, &[origin], &index.to_le_bytes(), secret])
}

fn anchor(key_zero: [u8; 32]) -> [u8; 16] {
    std::array::from_fn(|at| key_zero[at])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Patch, alterations};

    #[test]
    fn a_key_verifies_from_the_anchor_or_from_any_other_key() {
        let patch = Patch::typical();
        let (chain, unrelated) = (patch.chain(5, 0), patch.chain(5, 1));
        for index in 1..=5 {
            let known = (1..=5).map(|known| Some(chain.key(known)));
            for known in known.chain([None, Some(unrelated.key(3))]) {
                let key = chain.key(index).release().verify(&patch.manifest, known.as_ref());
                assert_eq!(key, Ok(chain.key(index)));
            }
        }
    }

    #[test]
    fn a_key_yields_earlier_keys_and_no_later_one() {
        let chain = Patch::typical().chain(5, 0);
        for index in 0..=5 {
            assert_eq!(
                chain.key(3).earlier(index),
                (1..=3).contains(&index).then(|| chain.key(index))
            );
        }
    }

    #[test]
    fn a_key_fits_no_other_place_origin_chain_or_patch() {
        let patch = Patch::typical();
        let (twin, chain) = (patch.twin(), patch.chain(9, 0));
        let release = chain.key(4).release();
        let moved =
            (1..=9).filter(|&index| index != 4).map(|index| KeyRelease { index, ..release });
        let false_keys: Vec<_> = moved.chain(alterations(&release)).collect();
        for known in [None, Some(chain.key(2)), Some(chain.key(4)), Some(chain.key(7))] {
            for false_key in &false_keys {
                assert!(
                    false_key.verify(&patch.manifest, known.as_ref()).is_err(),
                    "{false_key:?}"
                );
            }
            assert_eq!(release.verify(&twin.manifest, known.as_ref()), Err(VerifyError::FalseKey));
        }
    }

    #[test]
    fn indexes_and_origins_are_checked_before_any_hashing() {
        let patch = Patch::typical();
        let last = patch.chain(CHAIN_LEN_MAX, 0).key(CHAIN_LEN_MAX).release();
        assert!(last.verify(&patch.manifest, None).is_ok());
        for index in [0, CHAIN_LEN_MAX + 1, u32::MAX] {
            let verdict = KeyRelease { index, ..last }.verify(&patch.manifest, None);
            assert_eq!(verdict, Err(VerifyError::KeyIndex(index)));
        }
        let stray = KeyRelease { chain: ChainId { origin: 16, ..last.chain }, ..last };
        assert_eq!(stray.verify(&patch.manifest, None), Err(VerifyError::NoSuchOrigin(16)));
    }
}

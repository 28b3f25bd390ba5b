//! Ids of eight bytes, by which a page of a log lists a crowd of culprits.
//!
//! An id is the start of a key, by which it is looked up, and a hash of the key under the page's salt.
//! The origin draws that after it has chosen the page's keys, so no choice of key can aim at another's id.

use std::ops::RangeInclusive;

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::PeerId;

/// The most ids in a page. They take as much room as a page of keys.
pub const SHORT_IDS_MAX: usize = 512;

/// Starts the key of an id's hash, which the salt completes.
const HASH_LABEL: &[u8; 24] = b"patchswarm 1 culprit id\n";

type Salt = [u8; 8];
type Id = [u8; 8];
pub(crate) type Prefix = [u8; 2];

/// How a message names a culprit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CulpritId {
    /// By its key.
    Key(PeerId),
    /// By a page's salt and one of its ids, for a peer that knows no more of it.
    Short(Salt, Id),
}

/// Some keys' ids under one salt. Clones share their bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShortIds {
    /// Nobody knew it when the keys were made.
    pub salt: Salt,
    /// Eight bytes each, in rising order.
    pub ids: Bytes,
}

impl CulpritId {
    /// Whether it names this key.
    pub fn fits(&self, key: &PeerId) -> bool {
        match self {
            Self::Key(own) => own == key,
            Self::Short(salt, id) => prefix(id) == prefix(&key.0) && *id == id_of(key, salt),
        }
    }

    /// The key, if it is one.
    pub fn key(self) -> Option<PeerId> {
        if let Self::Key(key) = self { Some(key) } else { None }
    }

    pub(crate) fn prefix(&self) -> Prefix {
        match self {
            Self::Key(key) => prefix(&key.0),
            Self::Short(_, id) => prefix(id),
        }
    }
}

impl From<PeerId> for CulpritId {
    fn from(key: PeerId) -> Self {
        Self::Key(key)
    }
}

impl ShortIds {
    /// Takes no salt but a fresh one: under a known salt, a key could be made to share another's id.
    pub fn of(keys: &[PeerId], rng: &mut impl CryptoRng) -> Self {
        let mut salt = Salt::default();
        rng.fill_bytes(&mut salt);
        let mut ids: Vec<Id> = keys.iter().map(|key| id_of(key, &salt)).collect();
        ids.sort_unstable();
        ids.dedup();
        Self { salt, ids: ids.into_flattened().into() }
    }

    /// Whether they are whole ids in order, of which there are some and not too many.
    pub fn is_well_formed(&self) -> bool {
        let ids = self.as_slice();
        size_of_val(ids) == self.ids.len()
            && (1..=SHORT_IDS_MAX).contains(&ids.len())
            && ids.is_sorted_by(|a, b| a < b)
    }

    /// Each id, with the salt.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = CulpritId> {
        self.as_slice().iter().map(|&id| CulpritId::Short(self.salt, id))
    }

    /// This key's id, if it is one of them.
    pub fn find(&self, key: &PeerId) -> Option<CulpritId> {
        self.as_slice().binary_search_by_key(&prefix(&key.0), |id| prefix(id)).ok()?;
        Some(CulpritId::Short(self.salt, id_of(key, &self.salt))).filter(|it| self.contains(it))
    }

    /// Where in an ordered set of keys to look for them.
    pub fn ranges(&self) -> impl Iterator<Item = RangeInclusive<PeerId>> {
        let bound = |start: Prefix, rest: u8| {
            PeerId(std::array::from_fn(|at| start.get(at).copied().unwrap_or(rest)))
        };
        self.prefixes().map(move |start| bound(start, 0)..=bound(start, u8::MAX))
    }

    pub(crate) fn contains(&self, name: &CulpritId) -> bool {
        matches!(name, CulpritId::Short(salt, id)
            if *salt == self.salt && self.as_slice().binary_search(id).is_ok())
    }

    /// Each one once.
    pub(crate) fn prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.as_slice().chunk_by(|a, b| prefix(a) == prefix(b)).map(|alike| prefix(&alike[0]))
    }

    fn as_slice(&self) -> &[Id] {
        self.ids.as_chunks().0
    }
}

fn prefix(bytes: &[u8]) -> Prefix {
    [bytes[0], bytes[1]]
}

fn id_of(key: &PeerId, salt: &Salt) -> Id {
    let mut hash_key = [0; 32];
    hash_key[..HASH_LABEL.len()].copy_from_slice(HASH_LABEL);
    hash_key[HASH_LABEL.len()..].copy_from_slice(salt);
    let [a, b, c, d, e, f, ..] = *blake3::keyed_hash(&hash_key, &key.0).as_bytes();
    [key.0[0], key.0[1], a, b, c, d, e, f]
}

#[cfg(test)]
mod tests;

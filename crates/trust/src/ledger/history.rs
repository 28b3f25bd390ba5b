//! The changes that have led to a ledger.

use std::fmt;

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::error::LedgerError;
use super::reader::Reader;

/// Names one command's change. It is drawn before the change is made, so that a command can tell
/// from a ledger's history whether its swap has landed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChangeId(pub [u8; 16]);

impl ChangeId {
    /// Draws a new id.
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut bytes = [0; 16];
        rng.fill_bytes(&mut bytes);
        Self(bytes)
    }
}

impl fmt::Display for ChangeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for ChangeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ChangeId({self})")
    }
}

/// In ascending order. A game gathers tens of thousands, so they stay in the bytes of the file.
#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct History(Bytes);

impl History {
    pub(super) fn read(reader: &mut Reader) -> Result<Self, LedgerError> {
        let bytes = reader.bytes()?;
        match bytes.as_chunks() {
            (changes, []) if changes.is_sorted_by(|a, b| order(a) < order(b)) => Ok(Self(bytes)),
            _ => Err(LedgerError::Malformed),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.changes().len()
    }

    pub(super) fn byte_len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn contains(&self, change: &ChangeId) -> bool {
        self.changes().binary_search(&change.0).is_ok()
    }

    /// Adds a ledger's own `change`, and the `earlier` ones.
    pub(super) fn add(&mut self, earlier: &Self, change: ChangeId) {
        if self.is_empty() {
            self.clone_from(earlier);
        } else if !self.has_all_of(earlier) {
            let mut both = [self.changes(), earlier.changes()].concat();
            // This sort merges the two runs.
            both.sort_by_key(order);
            both.dedup();
            self.0 = both.into_flattened().into();
        }
        if let Err(place) = self.changes().binary_search(&change.0) {
            let (before, after) = self.changes().split_at(place);
            self.0 = [before, &[change.0], after].concat().into_flattened().into();
        }
    }

    fn has_all_of(&self, other: &Self) -> bool {
        let mut ours = self.changes().iter();
        other.changes().iter().all(|theirs| ours.any(|it| it == theirs))
    }

    fn changes(&self) -> &[[u8; 16]] {
        self.0.as_chunks().0
    }
}

fn order(change: &[u8; 16]) -> u128 {
    u128::from_be_bytes(*change)
}

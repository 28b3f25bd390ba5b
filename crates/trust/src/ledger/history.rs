//! The changes that have led to a ledger.

use std::fmt;

use rand::CryptoRng;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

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

/// In ascending order, as in the file. A game gathers tens of thousands, so they are read and written in one piece.
#[derive(Clone, Debug, Default)]
pub(super) struct History(Vec<[u8; 16]>);

impl History {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn contains(&self, change: &ChangeId) -> bool {
        self.0.binary_search(&change.0).is_ok()
    }

    /// Adds a ledger's own `change`, and the `earlier` ones.
    pub(super) fn add(&mut self, earlier: &Self, change: ChangeId) {
        self.0.reserve(earlier.len() + 1);
        self.0.extend_from_slice(&earlier.0);
        if self.len() > earlier.len() {
            // This sort merges the two runs.
            self.0.sort_by_key(order);
            self.0.dedup();
        }
        if let Err(place) = self.0.binary_search(&change.0) {
            self.0.insert(place, change.0);
        }
    }
}

fn order(change: &[u8; 16]) -> u128 {
    u128::from_be_bytes(*change)
}

impl Serialize for History {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_bytes(self.0.as_flattened())
    }
}

impl<'de> Deserialize<'de> for History {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        match <&[u8]>::deserialize(input)?.as_chunks() {
            (changes, []) if changes.is_sorted_by(|a, b| order(a) < order(b)) => {
                Ok(Self(changes.into()))
            }
            _ => Err(D::Error::custom("the changes are not whole, or not in order")),
        }
    }
}

//! A short name for a peer.

use std::cmp::Ordering;
use std::fmt;

use patchswarm_trust::PeerId;
use serde::{Deserialize, Serialize};

/// The first eight bytes of a peer's key: enough to tell a launch's peers apart, in a quarter of
/// the space. Proofs are matched to expulsions by the whole key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Name([u8; 8]);

impl Name {
    pub(crate) fn of(key: &[u8; 32]) -> Self {
        Self(std::array::from_fn(|at| key[at]))
    }
}

/// The order of the bytes, in one comparison.
impl Ord for Name {
    fn cmp(&self, other: &Self) -> Ordering {
        u64::from_be_bytes(self.0).cmp(&u64::from_be_bytes(other.0))
    }
}

impl PartialOrd for Name {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl From<PeerId> for Name {
    fn from(peer: PeerId) -> Self {
        Self::of(&peer.0)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", u64::from_be_bytes(self.0))
    }
}

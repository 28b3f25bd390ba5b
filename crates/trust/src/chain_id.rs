//! The name of a key chain.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A chain's name, and the commitment to its keys.
///
/// Anyone can make up a chain and put an origin's number on it. It is that origin's only if a
/// verified stamp or tag page names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChainId {
    /// The origin's place in the manifest.
    pub origin: u8,
    /// The start of the hash of key 1. Only a second preimage would hurt, so 128 bits are enough.
    pub anchor: [u8; 16],
}

impl fmt::Display for ChainId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.origin, hex::encode(self.anchor))
    }
}

//! A generation as a file of its own, which is named by its content.

use serde::{Deserialize, Serialize};

use crate::Digest;

/// Under what the large CDNs refuse, or decline to cache, by default.
pub const OBJECT_LEN_MAX: usize = 16 << 20;

/// One generation's bytes. Releases that list the same object share its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Object {
    /// In bytes.
    pub len: u32,
    /// The plain BLAKE3 hash, as `b3sum` prints it. For a generation of a patch that is one run of
    /// bytes, it is the value of its subtree in that patch's hash.
    pub hash: Digest,
}

impl Object {
    /// Hashes these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self { len: bytes.len().try_into().unwrap_or(u32::MAX), hash: Digest::of(bytes) }
    }

    /// Where it lies in a folder of objects: `HH/HASH`, where `HH` is how the hash begins.
    pub fn path(&self) -> String {
        format!("{:02x}/{}", self.hash.0[0], self.hash)
    }
}

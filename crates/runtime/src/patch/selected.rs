//! The part of a release that an update wants.

use std::io;
use std::num::NonZero;
use std::sync::{Arc, OnceLock};

use patchswarm_protocol::Selection;
use patchswarm_trust::Layout;

use super::storage::Storage;

/// The generations that a player fetches in place of the whole patch. Its owner may read each one
/// as soon as [`Report::Decoded`](crate::Report::Decoded) has named it.
///
/// The output is a folder, with each generation at its [`Object::path`](patchswarm_trust::Object::path).
#[derive(Clone)]
pub struct Selected {
    payload: NonZero<u8>,
    generations: Arc<[u32]>,
    file: Arc<OnceLock<Arc<dyn Storage>>>,
}

impl Selected {
    /// Players who give the same `payload` are introduced to each other.
    pub fn new(payload: NonZero<u8>, mut generations: Vec<u32>) -> Self {
        generations.sort_unstable();
        generations.dedup();
        Self { payload, generations: generations.into(), file: Arc::default() }
    }

    /// Reads within one generation, at an offset of the patch.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.get().ok_or(io::ErrorKind::NotFound)?.read(offset, buffer)
    }

    /// The bytes of all its generations.
    pub fn size(&self, layout: &Layout) -> u64 {
        self.generations.iter().map(|&generation| layout.file_len(generation) as u64).sum()
    }

    pub(crate) fn selection(&self) -> Selection {
        Selection { payload: self.payload, generations: self.generations.iter().copied().collect() }
    }

    pub(super) fn generations(&self) -> Arc<[u32]> {
        self.generations.clone()
    }

    pub(super) fn read_from(&self, objects: Arc<dyn Storage>) {
        self.file.get_or_init(|| objects);
    }
}

impl std::fmt::Debug for Selected {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Selected").field("payload", &self.payload).finish_non_exhaustive()
    }
}

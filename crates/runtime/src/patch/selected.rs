//! Some of a patch's generations, packed end to end in one file.
//!
//! A sparse file with each generation at its own offset would be simpler, but on Windows and on
//! exFAT a small update would then take as much disk as the whole release.

use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use patchswarm_protocol::Selection;
use patchswarm_protocol::store::Disk;
use patchswarm_trust::Layout;

use super::aside::Aside;
use super::storage::{Storage, Version};
use crate::Error;
use crate::files::Place;

/// The generations that a player fetches in place of the whole patch. Its owner may read each one
/// as soon as [`Report::Decoded`](crate::Report::Decoded) has named it.
///
/// The output holds the generations in rising order, with nothing between them.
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

    /// Reads the output at one of its own offsets, whatever its name is by now.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.get().ok_or(io::ErrorKind::NotFound)?.read(offset, buffer)
    }

    /// The length of the output.
    pub fn size(&self, layout: &Layout) -> u64 {
        self.generations.iter().map(|&generation| layout.file_len(generation) as u64).sum()
    }

    pub(crate) fn selection(&self) -> Selection {
        Selection { payload: self.payload, generations: self.generations.iter().copied().collect() }
    }

    pub(super) fn generations(&self) -> Arc<[u32]> {
        self.generations.clone()
    }

    /// Makes `file` look like the whole patch.
    pub(super) fn spread(&self, file: Arc<dyn Storage>, layout: &Layout) -> Arc<dyn Storage> {
        self.file.get_or_init(|| file.clone());
        let left_out = layout.size() - self.size(layout);
        Arc::new(Spread { file, generations: self.generations(), layout: layout.clone(), left_out })
    }
}

impl std::fmt::Debug for Selected {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Selected").field("payload", &self.payload).finish_non_exhaustive()
    }
}

/// The packed file, with the offsets and the length of the whole patch.
struct Spread {
    file: Arc<dyn Storage>,
    generations: Arc<[u32]>,
    layout: Layout,
    /// The bytes of the generations that were not selected.
    left_out: u64,
}

impl Spread {
    /// No job reads or writes across the end of a generation.
    fn packed(&self, offset: u64) -> Option<u64> {
        let stride = self.layout.offset(1);
        let place = self.generations.binary_search(&u32::try_from(offset / stride).ok()?).ok()?;
        Some(place as u64 * stride + offset % stride)
    }
}

impl Disk for Spread {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self.packed(offset) {
            Some(offset) => self.file.read(offset, buffer)?,
            None => buffer.fill(0),
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write(self.packed(offset).ok_or(io::ErrorKind::InvalidInput)?, bytes)
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        self.packed(offset).map_or(0, |offset| self.file.fetch(offset, len))
    }

    fn settle(&self, offset: u64, len: usize) {
        self.packed(offset).into_iter().for_each(|offset| self.file.settle(offset, len));
    }
}

impl Storage for Spread {
    fn name(&self) -> &Path {
        self.file.name()
    }

    fn allow_writes(&self, path: &Path) -> Result<(), Error> {
        self.file.allow_writes(path)
    }

    fn check_writable(
        &self,
        path: &Path,
        ranges: &[Range<u64>],
        is_rot: bool,
    ) -> Result<(), Error> {
        self.file.check_writable(path, ranges, is_rot)
    }

    /// What was selected lies in its owner's own folder, where nothing is a player's.
    fn copy_range(&self, _: u64, _: u64, _: &[u8], _: &Aside) -> Result<(), Error> {
        Ok(())
    }

    fn copy_tails(&self, _size: u64, _aside: &Aside) -> Result<(), Error> {
        Ok(())
    }

    fn forget_cached(&self, path: &Path) -> Result<(), Error> {
        self.file.forget_cached(path)
    }

    fn ensure_at(&self, path: &Path) -> Result<(), Error> {
        self.file.ensure_at(path)
    }

    fn rename(&self, from: &Place, to: &Place) -> Result<(), Error> {
        self.file.rename(from, to)
    }

    fn delete(&self, path: &Place) -> Result<(), Error> {
        self.file.delete(path)
    }

    fn empty(&self) -> Result<(), Error> {
        self.file.empty()
    }

    /// An empty file stays empty, since that is how a new download is known.
    fn version(&self) -> Result<Version, Error> {
        let mut version = self.file.version()?;
        version.len += if version.len > 0 { self.left_out } else { 0 };
        Ok(version)
    }

    fn reserve(&self, len: u64) -> Result<(), Error> {
        self.file.reserve(len - self.left_out)
    }

    fn trim(&self, len: u64) -> Result<(), Error> {
        self.file.trim(len - self.left_out)
    }

    fn finish_writing(&self, time: SystemTime) -> io::Result<()> {
        self.file.finish_writing(time)
    }

    fn hand_over(&self) -> Result<(), Error> {
        self.file.hand_over()
    }

    fn is_unsynced(&self) -> bool {
        self.file.is_unsynced()
    }

    fn sync(&self) -> Result<(), Error> {
        self.file.sync()
    }
}

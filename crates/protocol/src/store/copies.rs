//! Generations that are held in memory, in place of their bytes on disk.
//!
//! A saved patch is the player's own, and is never written again. So what rots there is fetched into
//! memory, and the jobs find it at its usual offset.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, PoisonError, RwLock};

use super::homes::Homes;
use super::{Disk, Store};

pub(super) struct Overlaid {
    pub(super) homes: Homes,
    /// By offset. No read or write reaches beyond its generation.
    copies: Arc<RwLock<BTreeMap<u64, Vec<u8>>>>,
}

impl Overlaid {
    pub(super) fn new(homes: Homes) -> Self {
        Self { homes, copies: Arc::default() }
    }

    /// The same copies over other homes.
    pub(super) fn over(&self, homes: Homes) -> Self {
        Self { homes, copies: self.copies.clone() }
    }

    pub(super) fn is_in_memory(&self, offset: u64) -> bool {
        let copies = self.copies.read().unwrap_or_else(PoisonError::into_inner);
        locate(&copies, offset).is_some()
    }
}

/// Where the copy that holds this offset starts, and how far into it that is.
fn locate(copies: &BTreeMap<u64, Vec<u8>>, offset: u64) -> Option<(u64, usize)> {
    let (&start, copy) = copies.range(..=offset).next_back()?;
    (offset - start < copy.len() as u64).then(|| (start, (offset - start) as usize))
}

impl Disk for Overlaid {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let copies = self.copies.read().unwrap_or_else(PoisonError::into_inner);
        let Some((start, at)) = locate(&copies, offset) else {
            drop(copies);
            return self.homes.read(offset, buffer);
        };
        buffer.copy_from_slice(&copies[&start][at..at + buffer.len()]);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut copies = self.copies.write().unwrap_or_else(PoisonError::into_inner);
        let Some((start, at)) = locate(&copies, offset) else {
            drop(copies);
            return self.homes.write(offset, bytes);
        };
        copies.entry(start).and_modify(|copy| copy[at..at + bytes.len()].copy_from_slice(bytes));
        Ok(())
    }

    fn try_in_place(&self, offset: u64, len: usize, attempt: &mut dyn FnMut(&[u8]) -> bool) {
        if !self.is_in_memory(offset) {
            self.homes.try_in_place(offset, len, attempt);
        }
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        if self.is_in_memory(offset) { 0 } else { self.homes.fetch(offset, len) }
    }

    fn settle(&self, offset: u64, len: usize) {
        if !self.is_in_memory(offset) {
            self.homes.settle(offset, len);
        }
    }
}

impl Store {
    /// From now on this generation is on the disk.
    pub(super) fn stop_carrying(&self, generation: u32) {
        let mut copies = self.disk.copies.write().unwrap_or_else(PoisonError::into_inner);
        copies.remove(&self.manifest.layout().offset(generation));
    }

    /// From now on this generation is in memory, and empty. Another may be `given_up` for it.
    pub(super) fn carry(&self, generation: u32, given_up: Option<u32>) {
        let layout = self.manifest.layout();
        let mut copies = self.disk.copies.write().unwrap_or_else(PoisonError::into_inner);
        given_up.map(|old| copies.remove(&layout.offset(old)));
        copies.insert(layout.offset(generation), vec![0; layout.padded_len(generation)]);
    }
}

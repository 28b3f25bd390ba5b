//! Copies aside whatever a repair is about to overwrite, unless this run wrote it or has copied it.
//!
//! Lengths and times suggest that damage is rot, but do not prove it: a modding tool may put the
//! time back, and anybody may edit a file while its repair is under way.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use patchswarm_protocol::store::Disk;
use patchswarm_trust::{Digest, Layout};

use super::aside::Aside;
use super::storage::{Storage, generation_at};
use crate::Error;
use crate::files::FileContext;

/// Slots that change during so many copies in a row are in somebody's use.
const COPIES_MAX: usize = 4;

pub(super) struct Careful {
    file: Arc<dyn Storage>,
    aside: Arc<Aside>,
    layout: Layout,
    is_on: AtomicBool,
    /// For each generation that has been written to, the hash of what each slot may lose.
    expendable: Mutex<BTreeMap<u32, Vec<Digest>>>,
}

impl Careful {
    /// Until it is [turned on](Self::turn_on), writes go straight through.
    pub(super) fn new(file: Arc<dyn Storage>, aside: Arc<Aside>, layout: Layout) -> Self {
        Self { file, aside, layout, is_on: false.into(), expendable: Mutex::default() }
    }

    pub(super) fn turn_on(&self) {
        self.is_on.store(true, Ordering::SeqCst);
    }

    /// To be called before the patch is given its shape, which cuts off whatever is too long.
    pub(super) fn keep_tails(&self) -> Result<(), Error> {
        if !self.is_on.load(Ordering::SeqCst) {
            return Ok(());
        }
        let expendable = self.expendable();
        // The last generation's slots reach a little past the end.
        let mut ours_until = self.layout.size();
        if let Some(last) = self.layout.generations().checked_sub(1)
            && let Some(known) = expendable.get(&last)
            && *known == self.read_slots(last, 0..known.len())?.1
        {
            ours_until = self.layout.offset(last) + self.layout.padded_len(last) as u64;
        }
        self.file.copy_tails(self.layout.size(), ours_until, &self.aside)
    }

    fn write_carefully(&self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        let generation = generation_at(self.layout, offset);
        let (start, slot_len) =
            (self.layout.offset(generation), self.layout.block_len_of(generation));
        let from = (offset - start) as usize;
        let slots = from / slot_len..(from + bytes.len()).div_ceil(slot_len);

        let mut expendable = self.expendable();
        let mut copies = 0..COPIES_MAX;
        // A copy waits for the disk, so the slots are read again after it.
        let mut held = loop {
            self.file.prepare_write(offset, bytes.len()).to("write", self.file.name())?;
            let (held, hashes) = self.read_slots(generation, slots.clone())?;
            if expendable.get(&generation).is_some_and(|known| known[slots.clone()] == hashes) {
                break held;
            }
            copies.next().ok_or_else(|| Error::Moved(self.file.name().into()))?;
            let all = 0..self.layout.padded_len(generation) / slot_len;
            let (old, hashes) = self.read_slots(generation, all)?;
            self.file.copy_range(self.layout.size(), start, &old, &self.aside)?;
            expendable.insert(generation, hashes);
        };
        self.file.write(offset, bytes).to("write", self.file.name())?;
        held[from % slot_len..][..bytes.len()].copy_from_slice(bytes);
        let known = expendable.entry(generation).or_default();
        known.splice(slots, held.chunks(slot_len).map(Digest::of));
        Ok(())
    }

    fn read_slots(
        &self,
        generation: u32,
        slots: Range<usize>,
    ) -> Result<(Vec<u8>, Vec<Digest>), Error> {
        let slot_len = self.layout.block_len_of(generation);
        let offset = self.layout.offset(generation) + (slots.start * slot_len) as u64;
        let mut bytes = vec![0; slots.len() * slot_len];
        self.file.read(offset, &mut bytes).to("read", self.file.name())?;
        let hashes = bytes.chunks(slot_len).map(Digest::of).collect();
        Ok((bytes, hashes))
    }

    fn expendable(&self) -> MutexGuard<'_, BTreeMap<u32, Vec<Digest>>> {
        self.expendable.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Disk for Careful {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self.is_on.load(Ordering::SeqCst) {
            true => self.write_carefully(offset, bytes).map_err(io::Error::other),
            false => self.file.write(offset, bytes),
        }
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        self.file.fetch(offset, len)
    }

    fn settle(&self, offset: u64, len: usize) {
        self.file.settle(offset, len);
    }
}

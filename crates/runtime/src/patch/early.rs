//! Hashes a download while its last bytes come, so that the save has little left to read.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use patchswarm_protocol::store::{Disk, Scratch};
use patchswarm_trust::Layout;

use super::Patch;
use super::scan::GiveUp;
use crate::{EarlyReads, Error};

impl Patch {
    /// Takes note of how many bytes are `missing`, and says how long the hashing will go on after the last.
    pub(crate) fn expect_the_end(&self, missing: u64) -> Duration {
        let wanted = self.selected.as_ref().map(|it| it.unapplied());
        self.early.with(|hashes, now| {
            if let Some(wanted) = wanted {
                let others =
                    (0..self.layout.generations()).filter(|it| wanted.binary_search(it).is_err());
                others.for_each(|generation| hashes.leave_out(generation as usize));
            }
            hashes.note_progress(now, missing);
            hashes.time_after_the_end(now)
        })
    }

    /// Returns once no generation is due. What cannot be read is left to the save, which says why.
    pub(crate) fn hash_early(&self, give_up: GiveUp) {
        let mut scratch = Scratch::default();
        self.early.read_due(give_up, |part| {
            let (generation, layout) = (part as u32, &self.layout);
            let (offset, len) = (layout.offset(generation), layout.file_len(generation));
            self.early.watch(|watch| self.file.watch(offset, len, watch));
            self.store.fetch(generation);
            self.store.is_intact(generation, &mut scratch).unwrap_or(false)
        });
    }

    /// Syncs, and finds the generations that do not match. `None` if it gave up.
    ///
    /// The caller has taken the patch's version, which shows any later write. An early hash counts only if
    /// the watch shows that there was no earlier one either. `unwritable` runs its argument while we have no handle
    /// for writing, unless the save is given up.
    pub(super) fn scan_the_rest(
        &self,
        give_up: GiveUp,
        unwritable: impl FnOnce(Box<dyn FnOnce() -> bool>) -> Result<bool, Error>,
    ) -> Result<Option<Vec<u32>>, Error> {
        let ((mut standing, watch), wanted) = (self.early.take(), self.wanted_generations());
        let hashed = Vec::from_iter(standing.parts());
        let Some(watch) = watch.filter(|_| !hashed.is_empty()) else {
            return self.scan(give_up, || self.file.sync());
        };
        let is_hashed = |&it: &u32| hashed.binary_search(&(it as usize)).is_ok();
        let (hashed, rest): (Vec<u32>, Vec<u32>) = wanted.iter().copied().partition(is_hashed);
        let Some(mut damaged) = self.scan_among(&rest, give_up, || self.file.sync())? else {
            return Ok(None);
        };
        let is_vouched_for = unwritable(Box::new(|| watch.vouches()))?;
        let mut doubted = if is_vouched_for { Vec::new() } else { hashed.clone() };
        // A busy machine may have taken far longer than was forecast, and each further read ages the rest.
        loop {
            let lapsed = standing.take_lapsed(Instant::now()).into_iter().map(|it| it as u32);
            doubted.extend(lapsed.filter(|it| is_vouched_for && hashed.binary_search(it).is_ok()));
            if doubted.is_empty() {
                break;
            }
            let Some(more) = self.scan_among(&std::mem::take(&mut doubted), give_up, || Ok(()))?
            else {
                return Ok(None);
            };
            damaged.extend(more);
        }
        damaged.sort_unstable();
        Ok(Some(damaged))
    }
}

/// Voids the early hash of each generation that we write to ourselves.
pub(super) struct Voiding {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) early: Arc<EarlyReads>,
    pub(super) layout: Layout,
}

impl Disk for Voiding {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(offset, buffer)
    }

    /// No job writes across the end of a generation.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let generation = self.layout.generation_at(offset) as usize;
        let void = || self.early.with(|hashes, _| hashes.unfinish(generation));
        void();
        let written = self.disk.write(offset, bytes);
        void();
        written
    }

    fn try_in_place(&self, offset: u64, len: usize, attempt: &mut dyn FnMut(&[u8]) -> bool) {
        self.disk.try_in_place(offset, len, attempt);
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        self.disk.fetch(offset, len)
    }

    fn settle(&self, offset: u64, len: usize) {
        self.disk.settle(offset, len);
    }
}

//! Which of an origin's pages lie in which slot of its page file. See journal/tag-pages-in-a-file.md.
//!
//! A slot has one generation's pages for a run of keys. It is read back once, shortly before they can be asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use patchswarm_trust::{Page, PageId};

use crate::freshness::authority::PAGE_REACH;
use crate::store::{SLOT_PAGES, Task};

/// Pages for so many keys after the next are in memory, which leaves the disk an interval or two to bring them.
const KEYS_NEAR: u64 = PAGE_REACH as u64 + 2;

/// Pages for fewer keys than this beyond those are not worth a write. So a small patch never has a file.
const FAR_MIN: usize = SLOT_PAGES + 2;

/// Slots that are with the workers. Past it the disk is behind, and new pages stay in memory.
const WRITES_MAX: usize = 4096;
const READS_MAX: usize = 512;

#[derive(Default)]
pub(super) struct Filed {
    /// By generation and first key.
    runs: BTreeMap<(u32, u64), Run>,
    /// Those that are on the disk, and with no worker: first key and generation.
    resting: BTreeSet<(u64, u32)>,
    /// The generation and first key of each slot that is being written, and of each that is being read.
    writing: BTreeMap<u32, (u32, u64)>,
    reading: BTreeMap<u32, (u32, u64)>,
    free: BTreeSet<u32>,
}

struct Run {
    slot: u32,
    len: u8,
    first: PageId,
}

/// A generation's page, and its key.
pub(super) type Keyed = (u64, Page);

impl Filed {
    pub(super) fn has(&self, generation: u32, key: u64) -> bool {
        let run = self.runs.range((generation, 0)..=(generation, key)).next_back();
        run.is_some_and(|(&(_, first), run)| key < first + u64::from(run.len))
    }

    /// Takes those of a generation's new `pages`, in the order of their keys, that are far beyond the `next` key.
    pub(super) fn write(&mut self, next: u64, pages: &mut Vec<Keyed>) -> Option<Task> {
        let near = pages.partition_point(|(key, _)| *key < next + KEYS_NEAR);
        if pages.len() - near < FAR_MIN || self.writing.len() >= WRITES_MAX {
            return None;
        }
        let (far, mut slots) = (pages.split_off(near), Vec::new());
        for part in far.chunk_by(|a, b| a.0 + 1 == b.0).flat_map(|it| it.chunks(SLOT_PAGES)) {
            let (key, first) = (part[0].0, part[0].1.id());
            let slot = self.free.pop_first().unwrap_or(self.runs.len() as u32);
            self.runs.insert((first.generation, key), Run { slot, len: part.len() as u8, first });
            self.writing.insert(slot, (first.generation, key));
            slots.push((slot, part.iter().map(|(_, page)| page.clone()).collect()));
        }
        Some(Task::WritePages(slots))
    }

    /// Returns the pages that the disk has `refused`.
    pub(super) fn written(&mut self, slot: u32, refused: Vec<Page>) -> Vec<Keyed> {
        let (generation, key) = self.writing.remove(&slot).expect("each job ends once");
        if refused.is_empty() {
            self.resting.insert((key, generation));
            return Vec::new();
        }
        self.release(generation, key).zip(refused).collect()
    }

    /// Reads the slots that the `next` key has come near.
    pub(super) fn read(&mut self, next: u64) -> Option<Task> {
        let mut slots = Vec::new();
        while self.reading.len() < READS_MAX
            && let Some(&(key, generation)) = self.resting.first()
            && key < next + KEYS_NEAR
        {
            self.resting.pop_first();
            let Run { slot, first, .. } = self.runs[&(generation, key)];
            self.reading.insert(slot, (generation, key));
            slots.push((slot, first));
        }
        (!slots.is_empty()).then_some(Task::ReadPages(slots))
    }

    /// Returns the slot's generation and keys, and frees it.
    pub(super) fn was_read(&mut self, slot: u32) -> (u32, Range<u64>) {
        let (generation, key) = self.reading.remove(&slot).expect("each job ends once");
        (generation, self.release(generation, key))
    }

    fn release(&mut self, generation: u32, key: u64) -> Range<u64> {
        let run = self.runs.remove(&(generation, key)).expect("a slot in use has a run");
        self.free.insert(run.slot);
        key..key + u64::from(run.len)
    }
}

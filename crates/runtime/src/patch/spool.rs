//! Where a repair gathers its blocks, so that none that is unverified lies over somebody's file.
//!
//! Each generation has a file in the state folder, by which a restart still convicts a polluter. It
//! begins with a byte for each slot that says whether the slot was written. The slots follow.
//! Reads see the written slots laid over the patch. Like the patch, the spool is not trusted: what
//! it loses counts as rot, and is fetched again.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockWriteGuard};
use std::time::Duration;

use patchswarm_coding::GENERATION_BLOCKS;
use patchswarm_protocol::store::Disk;
use patchswarm_trust::{Generation, Manifest};

use super::file::read_or_zeros;
use crate::files::{self, Place};
use crate::platform;

/// Followed by the patch's id and the generation.
const PREFIX: &str = "repair.";

/// A page, so that the slots begin on one.
const HEAD_LEN: u64 = 4096;

/// A node gathers 256 generations at a time, and does not say when it gives one up. Beyond this
/// many, the one that has gone longest without a block makes way.
pub(super) const UNFINISHED_MAX: usize = 288;

/// Room for so many generations is left on the disk, for proofs and for what a repair sets aside.
const SLACK_GENERATIONS: u64 = 8;

/// Blocks for which the disk has no room wait in memory, so that they are judged all the same.
const MEMORY_MAX: usize = 256 << 20;

/// A block that finds no room at all is lost. The pause makes the node ask for few meanwhile.
const PAUSE_WHEN_FULL: Duration = Duration::from_millis(100);

pub(super) struct Spool {
    patch: Arc<dyn Disk>,
    manifest: Manifest,
    folder: Place,
    /// For each generation. Locked before `index`.
    parts: Vec<RwLock<Option<Box<Part>>>>,
    /// The generations that have a part.
    index: Mutex<BTreeMap<u32, Entry>>,
    writes: AtomicU64,
    bytes_in_memory: AtomicUsize,
    has_warned: AtomicBool,
}

#[derive(Default)]
struct Part {
    file: Option<File>,
    slots: [Slot; GENERATION_BLOCKS],
}

#[derive(Default)]
enum Slot {
    #[default]
    Unwritten,
    OnDisk,
    InMemory(Vec<u8>),
}

#[derive(Clone, Copy, PartialEq)]
struct Entry {
    /// The number of the last write to it.
    write: u64,
    /// That write was the whole generation, and matched the manifest.
    is_finished: bool,
}

impl Spool {
    /// It is empty until it is [resumed](Self::resume), whatever an earlier run has left in `folder`.
    pub(super) fn new(patch: Arc<dyn Disk>, manifest: &Manifest, folder: Place) -> Self {
        let parts = (0..manifest.layout().generations()).map(|_| RwLock::default()).collect();
        let (index, writes, bytes_in_memory, has_warned) = Default::default();
        let manifest = manifest.clone();
        Self { patch, manifest, folder, parts, index, writes, bytes_in_memory, has_warned }
    }

    /// Takes on what an earlier run gathered, and deletes what it gathered for another patch. Says
    /// whether there is anything.
    pub(super) fn resume(&self) -> bool {
        for (generation, place) in self.files() {
            let Some((generation, part)) = generation.zip(Part::open(&place).ok()) else {
                place.remove_file().ok();
                continue;
            };
            let is_full = part.slots.iter().all(|slot| matches!(slot, Slot::OnDisk));
            *self.part(generation) = Some(Box::new(part));
            self.note_write(generation, is_full && self.verified(generation).is_some());
        }
        !self.index().is_empty()
    }

    /// Also deletes what earlier runs have left.
    pub(super) fn clear(&self) {
        let generations = Vec::from_iter(self.index().keys().copied());
        generations.into_iter().for_each(|generation| self.discard(generation));
        self.files().for_each(|(_, place)| _ = place.remove_file());
    }

    /// The generation that these bytes are the whole of, if they match the manifest.
    pub(super) fn as_generation(&self, offset: u64, bytes: &[u8]) -> Option<Generation> {
        let layout = self.manifest.layout();
        let generation = layout.generation_at(offset);
        let is_all =
            offset == layout.offset(generation) && bytes.len() == layout.file_len(generation);
        is_all.then(|| Generation::check(&self.manifest, generation, bytes.to_vec()))?
    }

    /// Fills the slot that begins at this offset in the patch.
    pub(super) fn keep_block(&self, offset: u64, block: &[u8]) {
        let layout = self.manifest.layout();
        let generation = layout.generation_at(offset);
        let slot = (offset - layout.offset(generation)) as usize / layout.block_len_of(generation);
        self.keep(generation, slot, block, false);
        let unfinished = self.entries(false);
        if unfinished.len() > UNFINISHED_MAX
            && let Some((oldest, entry)) = unfinished.into_iter().min_by_key(|it| it.1.write)
        {
            self.discard_if(oldest, |now| now == entry);
        }
    }

    /// Holds a generation until it is [handed on](Self::hand_on).
    pub(super) fn keep_generation(&self, generation: &Generation) {
        let mut padded = generation.bytes().to_vec();
        padded.resize(self.manifest.layout().padded_len(generation.index()), 0);
        self.keep(generation.index(), 0, &padded, true);
    }

    /// The generations that wait to be handed on.
    pub(super) fn finished(&self) -> Vec<u32> {
        self.entries(true).into_iter().map(|(generation, _)| generation).collect()
    }

    /// For when the node has everything, and so gathers nothing. It may have taken a generation for
    /// whole because blocks happened to make it so, as blocks of zeros do.
    pub(super) fn finish_all(&self) {
        self.index().values_mut().for_each(|entry| entry.is_finished = true);
    }

    /// Gives `take` a finished generation, if it still matches, and lets go of it unless that fails.
    pub(super) fn hand_on<E>(
        &self,
        generation: u32,
        take: impl FnOnce(&Generation) -> Result<(), E>,
    ) -> Result<(), E> {
        let Some(entry) = self.index().get(&generation).copied().filter(|it| it.is_finished) else {
            return Ok(());
        };
        self.verified(generation).as_ref().map_or(Ok(()), take)?;
        self.discard_if(generation, |now| now == entry);
        Ok(())
    }

    pub(super) fn discard(&self, generation: u32) {
        self.discard_if(generation, |_| true);
    }

    pub(super) fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        // With no lock held, since a failing disk can take seconds.
        self.read_slots(offset, buffer)
            .into_iter()
            .try_for_each(|gap| self.patch.read(offset + gap.start as u64, &mut buffer[gap]))
    }

    /// Returns the ranges of `buffer` that no slot has filled.
    fn read_slots(&self, offset: u64, buffer: &mut [u8]) -> Vec<Range<usize>> {
        let (layout, all) = (self.manifest.layout(), 0..buffer.len());
        let generation = layout.generation_at(offset);
        let part = self.parts.get(generation as usize);
        let part = part.map(|it| it.read().unwrap_or_else(PoisonError::into_inner));
        let Some(Some(part)) = part.as_deref() else { return vec![all] };
        let start = (offset - layout.offset(generation)) as usize;
        let (slot_len, mut done, mut gaps) = (layout.block_len_of(generation), 0, Vec::new());
        while done < all.end {
            let (slot, within) = ((start + done) / slot_len, (start + done) % slot_len);
            let range = done..all.end.min(done + slot_len - within);
            let (at, piece) = (HEAD_LEN + (start + done) as u64, &mut buffer[range.clone()]);
            done = range.end;
            match (part.slots.get(slot), &part.file) {
                (Some(Slot::InMemory(kept)), _) => {
                    piece.copy_from_slice(&kept[within..within + piece.len()]);
                }
                (Some(Slot::OnDisk), Some(file)) if read_or_zeros(file, at, piece).is_ok() => {}
                _ => gaps.push(range),
            }
        }
        gaps
    }

    fn verified(&self, generation: u32) -> Option<Generation> {
        let layout = self.manifest.layout();
        let mut bytes = vec![0; layout.file_len(generation)];
        self.read(layout.offset(generation), &mut bytes).ok()?;
        Generation::check(&self.manifest, generation, bytes)
    }

    /// `blocks` fill the slots from `first` on.
    fn keep(&self, generation: u32, first: usize, blocks: &[u8], is_finished: bool) {
        let slot_len = self.manifest.layout().block_len_of(generation);
        let mut held = self.part(generation);
        let part = held.get_or_insert_default();
        let written = self.write_to_disk(part, generation, first, blocks);
        let mut is_lost = false;
        for (slot, block) in part.slots[first..].iter_mut().zip(blocks.chunks(slot_len)) {
            self.release(slot);
            *slot = if written.is_ok() { Slot::OnDisk } else { self.in_memory(block) };
            is_lost |= matches!(slot, Slot::Unwritten);
        }
        self.note_write(generation, is_finished);
        drop(held);
        if let Err(error) = written
            && !self.has_warned.swap(true, Ordering::SeqCst)
        {
            tracing::warn!(%error, "the state folder takes no blocks, so the repair uses memory");
        }
        if is_lost {
            std::thread::sleep(PAUSE_WHEN_FULL);
        }
    }

    fn write_to_disk(
        &self,
        part: &mut Part,
        generation: u32,
        first: usize,
        blocks: &[u8],
    ) -> io::Result<()> {
        let layout = self.manifest.layout();
        let slack = SLACK_GENERATIONS * layout.padded_len_max() as u64;
        if fs4::available_space(&*self.folder).is_ok_and(|free| free < slack) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = match &mut part.file {
            Some(file) => file,
            none => none.insert(create(&self.place_of(generation))?),
        };
        let slot_len = layout.block_len_of(generation);
        platform::write_all_at(file, blocks, HEAD_LEN + (first * slot_len) as u64)?;
        let marks = &[1; GENERATION_BLOCKS][..blocks.len() / slot_len];
        platform::write_all_at(file, marks, first as u64)
    }

    fn in_memory(&self, block: &[u8]) -> Slot {
        let add = |bytes| Some(bytes + block.len()).filter(|&bytes| bytes <= MEMORY_MAX);
        let taken = self.bytes_in_memory.fetch_update(Ordering::SeqCst, Ordering::SeqCst, add);
        taken.map_or(Slot::Unwritten, |_| Slot::InMemory(block.to_vec()))
    }

    fn release(&self, slot: &mut Slot) {
        if let Slot::InMemory(block) = std::mem::take(slot) {
            self.bytes_in_memory.fetch_sub(block.len(), Ordering::SeqCst);
        }
    }

    fn discard_if(&self, generation: u32, is_meant: impl FnOnce(Entry) -> bool) {
        let (mut held, mut index) = (self.part(generation), self.index());
        if !index.get(&generation).copied().is_some_and(is_meant) {
            return;
        }
        index.remove(&generation);
        drop(index);
        if let Some(mut part) = held.take() {
            part.slots.iter_mut().for_each(|slot| self.release(slot));
        }
        self.place_of(generation).remove_file().ok();
    }

    fn note_write(&self, generation: u32, is_finished: bool) {
        let write = self.writes.fetch_add(1, Ordering::SeqCst);
        self.index().insert(generation, Entry { write, is_finished });
    }

    fn entries(&self, are_finished: bool) -> Vec<(u32, Entry)> {
        let index = self.index();
        let all = index.iter().map(|(&generation, &entry)| (generation, entry));
        all.filter(|(_, entry)| entry.is_finished == are_finished).collect()
    }

    /// Each spool file in the folder, and its generation if it is of this patch.
    fn files(&self) -> impl Iterator<Item = (Option<u32>, Place)> {
        let children = std::fs::read_dir(&*self.folder).into_iter().flatten();
        children.map_while(Result::ok).map(|child| child.file_name()).filter_map(|name| {
            let (patch, number) = name.to_str()?.strip_prefix(PREFIX)?.split_once('.')?;
            let is_id = patch.len() == 16 && patch.bytes().all(|it| it.is_ascii_hexdigit());
            let (number, place) = (number.parse().ok().filter(|_| is_id)?, self.folder.join(&name));
            let is_ours = (number as usize) < self.parts.len() && *place == *self.place_of(number);
            Some((is_ours.then_some(number), place))
        })
    }

    fn place_of(&self, generation: u32) -> Place {
        self.folder.join(format!("{PREFIX}{:.16}.{generation}", self.manifest.id()))
    }

    fn part(&self, generation: u32) -> RwLockWriteGuard<'_, Option<Box<Part>>> {
        self.parts[generation as usize].write().unwrap_or_else(PoisonError::into_inner)
    }

    fn index(&self) -> MutexGuard<'_, BTreeMap<u32, Entry>> {
        self.index.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Part {
    fn open(place: &Place) -> io::Result<Self> {
        let (file, mut marks) = (files::open_own(place)?, [0; GENERATION_BLOCKS]);
        files::persistently(|| read_or_zeros(&file, 0, &mut marks))?;
        let slots = marks.map(|mark| if mark == 0 { Slot::Unwritten } else { Slot::OnDisk });
        Ok(Self { file: Some(file), slots })
    }
}

/// The patch may be for fewer eyes than a new file is.
fn create(place: &Place) -> io::Result<File> {
    files::remove_if_present(place)?;
    place.open(files::Access::CreatePrivate)
}

//! Where a repair gathers its blocks, so that none that is unverified lies over somebody's file.
//!
//! Each generation has a file in the state folder, by which a restart still convicts a polluter. It
//! begins with a byte for each slot that says whether the slot was written. The slots follow.
//! Reads see the written slots laid over the patch. Like the patch, the spool is not trusted: what
//! it loses counts as rot, and is fetched again.
//!
//! The releases of one node share what they have [gathered](Gathered) of the objects that they have in common. So when
//! one is withdrawn or dropped, another goes on with its blocks.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockWriteGuard, Weak};
use std::time::Duration;

use patchswarm_coding::GENERATION_BLOCKS;
use patchswarm_protocol::store::Disk;
use patchswarm_trust::{Digest, Generation, Manifest};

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
    /// For each generation. Locked before the index.
    parts: Vec<(Digest, Arc<Room>)>,
    generations: HashMap<Digest, u32>,
    gathered: Arc<Gathered>,
    /// Which of the spools that share that it is.
    id: u64,
    has_warned: AtomicBool,
}

type Room = RwLock<Option<Box<Part>>>;

/// The parts of one or more spools, by the hashes of their objects.
#[derive(Default)]
pub(crate) struct Gathered {
    rooms: Mutex<HashMap<Digest, Weak<Room>>>,
    index: Mutex<Index>,
    /// Held while a generation is handed on, since two releases may write it to the same file.
    handing_on: Mutex<()>,
    /// Numbers the writes, and the spools.
    serials: AtomicU64,
    bytes_in_memory: AtomicUsize,
}

#[derive(Default)]
struct Index {
    /// The generations that have a part.
    entries: BTreeMap<Digest, Entry>,
    /// The spools that still hand on what they have finished. What the others have written is anybody's.
    working: BTreeSet<u64>,
}

#[derive(Default)]
struct Part {
    file: Option<(File, Place)>,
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
    /// The number of the last write to it, and the spool that made that.
    write: u64,
    writer: u64,
    /// That write was the whole generation, and matched the manifest.
    is_finished: bool,
}

impl Spool {
    /// It is empty until it is [resumed](Self::resume), whatever an earlier run has left in `folder`.
    pub(super) fn new(
        patch: Arc<dyn Disk>,
        manifest: &Manifest,
        folder: Place,
        shared: Option<Arc<Gathered>>,
    ) -> Self {
        let name = |generation: u32| match shared.as_ref().and(manifest.object(generation)) {
            Some(object) => object.hash,
            None => Digest::of(&generation.to_le_bytes()),
        };
        let names = Vec::from_iter((0..manifest.layout().generations()).map(name));
        let (generations, gathered) =
            (names.iter().copied().zip(0..).collect(), shared.unwrap_or_default());
        let parts = names.into_iter().map(|it| (it, gathered.room_for(it))).collect();
        let id = gathered.serials.fetch_add(1, Ordering::SeqCst);
        lock(&gathered.index).working.insert(id);
        let manifest = manifest.clone();
        Self { patch, manifest, folder, parts, generations, gathered, id, has_warned: false.into() }
    }

    /// Leaves what it has gathered to the other releases that list it.
    pub(super) fn step_aside(&self) {
        self.index().working.remove(&self.id);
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
            let mut room = self.part(generation);
            if let Some(other) = &*room {
                if other.file.as_ref().is_none_or(|it| *it.1 != *place) {
                    place.remove_file().ok();
                }
                continue;
            }
            *room = Some(Box::new(part));
            drop(room);
            self.note_write(generation, is_full && self.verified(generation).is_some());
        }
        self.index().entries.keys().any(|it| self.generations.contains_key(it))
    }

    /// Whether another spool has finished one of our generations, and nobody has handed that on yet.
    pub(super) fn waits_for_another(&self) -> bool {
        let is_anothers = |it: &Entry| it.is_finished && it.writer != self.id;
        self.index()
            .entries
            .iter()
            .any(|(name, it)| is_anothers(it) && self.generations.contains_key(name))
    }

    /// Also deletes what earlier runs have left.
    pub(super) fn clear(&self) {
        for (generation, _) in [true, false].map(|it| self.entries(it)).concat() {
            self.discard_if(generation, |it| it.writer == self.id);
        }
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
        for (name, entry) in &mut self.index().entries {
            entry.is_finished |= self.generations.contains_key(name);
        }
    }

    /// Gives `take` a finished generation, if it still matches, and lets go of it unless that fails.
    pub(super) fn hand_on<E>(
        &self,
        generation: u32,
        take: impl FnOnce(&Generation) -> Result<(), E>,
    ) -> Result<(), E> {
        let _alone = lock(&self.gathered.handing_on);
        let Some(entry) = self.entry(generation).filter(|it| it.is_finished) else {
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
        let part = part.map(|it| it.1.read().unwrap_or_else(PoisonError::into_inner));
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
                (Some(Slot::OnDisk), Some((file, _))) if read_or_zeros(file, at, piece).is_ok() => {
                }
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
        let (file, _) = match &mut part.file {
            Some(file) => file,
            none => none.insert((create(&self.place_of(generation))?, self.place_of(generation))),
        };
        let slot_len = layout.block_len_of(generation);
        platform::write_all_at(file, blocks, HEAD_LEN + (first * slot_len) as u64)?;
        let marks = &[1; GENERATION_BLOCKS][..blocks.len() / slot_len];
        platform::write_all_at(file, marks, first as u64)
    }

    fn in_memory(&self, block: &[u8]) -> Slot {
        let add = |bytes| Some(bytes + block.len()).filter(|&bytes| bytes <= MEMORY_MAX);
        let taken =
            self.gathered.bytes_in_memory.fetch_update(Ordering::SeqCst, Ordering::SeqCst, add);
        taken.map_or(Slot::Unwritten, |_| Slot::InMemory(block.to_vec()))
    }

    fn release(&self, slot: &mut Slot) {
        if let Slot::InMemory(block) = std::mem::take(slot) {
            self.gathered.bytes_in_memory.fetch_sub(block.len(), Ordering::SeqCst);
        }
    }

    fn discard_if(&self, generation: u32, is_meant: impl FnOnce(Entry) -> bool) {
        let (mut held, mut index, name) =
            (self.part(generation), self.index(), self.name(generation));
        if !index.entries.get(&name).copied().is_some_and(is_meant) {
            return;
        }
        index.entries.remove(&name);
        drop(index);
        if let Some(mut part) = held.take() {
            part.slots.iter_mut().for_each(|slot| self.release(slot));
            if let Some((file, place)) = part.file {
                drop(file);
                place.remove_file().ok();
            }
        }
    }

    fn note_write(&self, generation: u32, is_finished: bool) {
        let write = self.gathered.serials.fetch_add(1, Ordering::SeqCst);
        self.index()
            .entries
            .insert(self.name(generation), Entry { write, writer: self.id, is_finished });
    }

    fn entry(&self, generation: u32) -> Option<Entry> {
        self.index().entries.get(&self.name(generation)).copied()
    }

    /// Those that no other spool sees to, by their generations.
    fn entries(&self, are_finished: bool) -> Vec<(u32, Entry)> {
        let index = self.index();
        let is_ours = |it: &Entry| it.writer == self.id || !index.working.contains(&it.writer);
        let all =
            index.entries.iter().filter(|(_, it)| it.is_finished == are_finished && is_ours(it));
        let mut all =
            Vec::from_iter(all.filter_map(|(name, &it)| Some((*self.generations.get(name)?, it))));
        all.sort_unstable_by_key(|it| it.0);
        all
    }

    fn name(&self, generation: u32) -> Digest {
        self.parts[generation as usize].0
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
        self.parts[generation as usize].1.write().unwrap_or_else(PoisonError::into_inner)
    }

    fn index(&self) -> MutexGuard<'_, Index> {
        lock(&self.gathered.index)
    }
}

impl Drop for Spool {
    /// Forgets the parts that no other spool has a use for. Their files stay for the next run.
    fn drop(&mut self) {
        self.step_aside();
        let parts = std::mem::take(&mut self.parts);
        let mut rooms = lock(&self.gathered.rooms);
        for (name, room) in parts {
            let Some(room) = Arc::into_inner(room) else { continue };
            rooms.remove(&name);
            if let Some(mut part) = room.into_inner().unwrap_or_else(PoisonError::into_inner) {
                self.index().entries.remove(&name);
                part.slots.iter_mut().for_each(|slot| self.release(slot));
            }
        }
    }
}

impl Gathered {
    fn room_for(&self, name: Digest) -> Arc<Room> {
        let mut rooms = lock(&self.rooms);
        let room = rooms.get(&name).and_then(Weak::upgrade).unwrap_or_default();
        rooms.insert(name, Arc::downgrade(&room));
        room
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Part {
    fn open(place: &Place) -> io::Result<Self> {
        let (file, mut marks) = (files::open_own(place)?, [0; GENERATION_BLOCKS]);
        files::persistently(|| read_or_zeros(&file, 0, &mut marks))?;
        let slots = marks.map(|mark| if mark == 0 { Slot::Unwritten } else { Slot::OnDisk });
        Ok(Self { file: Some((file, place.clone())), slots })
    }
}

/// The patch may be for fewer eyes than a new file is.
fn create(place: &Place) -> io::Result<File> {
    files::remove_if_present(place)?;
    place.open(files::Access::CreatePrivate)
}

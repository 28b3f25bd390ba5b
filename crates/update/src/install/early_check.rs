//! Reads the new build while the last of its download comes, so that the scan before the commit has little left to read.
//!
//! The stamp of a file that stays shows any later write, as between any two scans. Our own writes move a staged file's
//! times, so that takes a watch. [`EarlyHashes`] says when to read, and which hashes are young enough.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_runtime::files::{self, Watch};
use patchswarm_runtime::{EarlyHashes, EarlyReads};

use super::disk::Disk;
use super::found::{self, Found, FoundFile, UNREAD};
use super::plan::Plan;
use super::reading;
use super::scan::{Checked, Scan};
use super::step::{Span, Step};
use crate::Error;
use crate::format::{Build, Entry};

/// Pieces are read in parts of at least this length, so that a game of small files has few.
const PART_LEN_MIN: u64 = 8 << 20;

pub(super) struct EarlyCheck<'a> {
    disk: &'a Disk,
    build: &'a Build,
    pub(super) reads: EarlyReads,
    parts: Vec<Vec<Piece>>,
    /// The part of each staged piece, by its file's path and its place there.
    staged_parts: HashMap<(&'a str, u64), usize>,
    /// The staged bytes that only the scan can hash, since nothing here would show others' writes to them.
    pub(super) unwatched_bytes: u64,
}

#[derive(Clone, Copy)]
struct Piece {
    entry: u32,
    place: u32,
    is_staged: bool,
}

/// How many writes each part still waits for.
pub(super) struct Unwritten(Vec<u32>);

impl<'a> EarlyCheck<'a> {
    /// For all that the next scan would read. `None` if that is too little to matter.
    pub(super) fn new(
        disk: &'a Disk,
        build: &'a Build,
        scan: &Scan,
        is_quick: bool,
    ) -> Option<Self> {
        let (mut parts, mut lens) = (Vec::<Vec<Piece>>::new(), Vec::<u64>::new());
        let (mut staged_parts, mut unwatched_bytes) = (HashMap::new(), 0);
        let can_watch = Watch::new().is_some();
        for (number, entry) in (0..).zip(build.entries()) {
            let is_staged = !scan.has(entry);
            let stays = scan.file(&entry.path).is_some_and(|it| it.pieces == entry.hashes());
            if is_staged && !can_watch {
                unwatched_bytes += entry.size();
                continue;
            } else if !is_staged && (is_quick || !stays) {
                continue;
            }
            for place in 0..entry.hashes().len() as u32 {
                let is_alike = parts.last().is_some_and(|it| it[0].is_staged == is_staged);
                if !is_alike || lens.last().is_some_and(|&len| len >= PART_LEN_MIN) {
                    parts.push(Vec::new());
                    lens.push(0);
                }
                let (part, bytes) = (parts.len() - 1, bytes_of(entry, place, build));
                parts[part].push(Piece { entry: number, place, is_staged });
                lens[part] += bytes.end - bytes.start;
                staged_parts.extend(is_staged.then_some(((&*entry.path, place.into()), part)));
            }
        }
        let is_worthwhile = lens.iter().sum::<u64>() >= disk.early_check_min;
        let reads = EarlyReads::new(lens);
        is_worthwhile.then_some(Self { disk, build, reads, parts, staged_parts, unwatched_bytes })
    }

    /// Before any of these `steps` runs. A part that none of them writes to can be read at once.
    pub(super) fn await_steps(&self, plan: &Plan, steps: &[&Step]) -> Unwritten {
        let mut writes = vec![0; self.parts.len()];
        steps.iter().flat_map(|step| self.parts_of(plan, step)).for_each(|part| writes[part] += 1);
        self.reads.with(|hashes, now| {
            (0..writes.len())
                .filter(|&it| writes[it] == 0)
                .for_each(|part| hashes.finish(part, now));
            // A rewrite lies between the download and the scan, and takes long.
            if !plan.in_place.is_empty() {
                hashes.only_time_the_disk();
            }
        });
        Unwritten(writes)
    }

    pub(super) fn note_end(&self, plan: &Plan, step: &Step, unwritten: &mut Unwritten) {
        for part in self.parts_of(plan, step) {
            unwritten.0[part] -= 1;
            if unwritten.0[part] == 0 {
                self.reads.with(|hashes, now| hashes.finish(part, now));
            }
        }
    }

    fn parts_of(&self, plan: &Plan, step: &Step) -> impl Iterator<Item = usize> {
        let piece_len = u64::from(self.build.piece_len());
        step.writes.iter().flat_map(move |write| {
            let Span { file, offset, len } = write.to;
            let path = &*plan.files[file as usize].path;
            let places = offset / piece_len..(offset + u64::from(len)).div_ceil(piece_len);
            places.filter_map(move |place| self.staged_parts.get(&(path, place)).copied())
        })
    }

    /// Returns once no part is due. Whatever is wrong with one is left to the scan.
    pub(super) fn read_due(&self, give_up: &dyn Fn() -> bool) {
        let mut buffer = Vec::new();
        self.reads.read_due(give_up, |part| {
            self.parts[part].iter().all(|&piece| self.is_right(piece, &mut buffer) == Some(true))
        });
    }

    fn is_right(&self, piece: Piece, buffer: &mut Vec<u8>) -> Option<bool> {
        let (entry, path) = (self.entry_of(piece), self.path_of(piece));
        let file = reading::open_at(&self.disk.place(&path)).ok()??;
        if piece.is_staged {
            self.reads.watch(|watch| watch.add(&file, &path));
        }
        let bytes = bytes_of(entry, piece.place, self.build);
        files::forget_cached_range(&path, &file, bytes.clone()).ok()?;
        Some(found::hash_piece(&file, bytes, buffer).ok()? == entry.hashes()[piece.place as usize])
    }

    /// The time for reading so many bytes, and for the hashing that will follow the last step. `None` until the disk has been timed.
    pub(super) fn times(&self, bytes: u64) -> Option<(Duration, Duration)> {
        self.reads.with(|hashes: &mut EarlyHashes, now| {
            let reading = Duration::from_secs_f64(hashes.seconds_for(bytes));
            hashes.is_timed().then(|| (reading, hashes.time_after_the_end(now)))
        })
    }

    /// Once nothing more is done to the staged files. `scan` is the one that the plan was made from.
    pub(super) fn finish(self, scan: &Scan) -> Result<Checked, Error> {
        found::settle_staged(self.disk)?;
        let waits_ended = scan.pace.waits_ended();
        let (standing, watch) = self.reads.take();
        let (mut installed, mut staged) = (BTreeMap::new(), BTreeMap::new());
        for &piece in standing.parts().flat_map(|part| &self.parts[part]) {
            let entry = self.entry_of(piece);
            let files = if piece.is_staged { &mut staged } else { &mut installed };
            if !files.contains_key(&entry.path) {
                let found = match piece.is_staged {
                    true => found::look(&self.path_of(piece))?,
                    false => scan.installed.get(&entry.path).cloned(),
                };
                let Some(Found::File(file)) = found.filter(|it| it.is_shaped_like(entry)) else {
                    continue;
                };
                let mut file = Arc::unwrap_or_clone(file);
                (file.pieces, file.is_presumed) = (vec![UNREAD; entry.hashes().len()], false);
                files.insert(entry.path.clone(), file);
            }
            let (file, place) = (files.get_mut(&entry.path), piece.place as usize);
            file.into_iter()
                .for_each(|it: &mut FoundFile| it.pieces[place] = entry.hashes()[place]);
        }
        // After the look at their stamps, which show any later write.
        if !watch.is_some_and(Watch::vouches) {
            staged.clear();
        }
        Ok(Checked { installed, staged, waits_ended, standing })
    }

    fn entry_of(&self, piece: Piece) -> &'a Entry {
        &self.build.entries()[piece.entry as usize]
    }

    fn path_of(&self, piece: Piece) -> PathBuf {
        let path = &self.entry_of(piece).path;
        if piece.is_staged { self.disk.staged(path) } else { self.disk.listed(path) }
    }
}

fn bytes_of(entry: &Entry, place: u32, build: &Build) -> Range<u64> {
    let len = u64::from(build.piece_len());
    let start = u64::from(place) * len;
    start..entry.size().min(start + len)
}

//! Rewrites files in place, for which there is no room or no reason to make a copy.
//!
//! It begins only once every step has been tried and the download is synced. The journal then holds
//! all that it needs, so it can be finished without the manifest and without the network, even if
//! the release has been withdrawn. Meanwhile the files lie in the stage, and their paths are absent.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;

use patchswarm_runtime::files::FileContext;
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::download::Download;
use super::found::{self, Found, Trusted};
use super::pace::{Meter, Pace, Phase};
use super::plan::Plan;
use super::reading::{self, Patience};
use super::scan::Scan;
use super::schedule::{Batch, Block, Schedule, blocks};
use super::step::{Buffers, FILE_LEN_MAX, Files, PlanFile, Span};
use super::{mapping, taking};
use crate::Error;
use crate::format::{Build, SegmentKey, is_listable};

/// Written once, before anything is overwritten.
const JOURNAL: &str = "rewrite/journal";
/// The objects that the journal's generations lie in. It is written first.
const OBJECTS: &str = "rewrite/objects";
/// The keys of its encrypted segments, by their offsets, if it has any. Likewise.
const KEYS: &str = "rewrite/keys";
/// The number of the last batch whose blocks are in the stash. All before it are done.
const POSITION: &str = "rewrite/position";
const STASH: &str = "rewrite/stash";
const FOLDER: &str = "rewrite";

#[derive(Serialize, Deserialize)]
pub(super) struct Rewrite {
    files: Vec<PlanFile>,
    /// The files that are rewritten, and their new lengths.
    targets: BTreeMap<u32, u64>,
    /// What the scan found at their paths, in pieces of `piece_len`.
    scanned: BTreeMap<String, Found>,
    piece_len: u32,
    download: Download,
    schedule: Schedule,
}

/// The old bytes of the files, wherever they are by now.
struct OldBytes<'a> {
    files: Files<'a>,
    stash: &'a File,
    slots: BTreeMap<Block, u32>,
    block_len: u32,
    patience: Patience,
}

impl Rewrite {
    pub(super) fn new(
        Plan { mut files, in_place, .. }: Plan,
        schedule: Schedule,
        (build, scan): (&Build, &Scan),
        download: Download,
    ) -> Self {
        let (mut targets, mut scanned) = (BTreeMap::new(), BTreeMap::new());
        for number in in_place {
            let file = &mut files[number as usize];
            let len = build.find(&file.path).map_or(0, |entry| entry.size());
            (file.is_staged, file.len) = (true, file.len.max(len));
            targets.insert(number, len);
            scanned.insert(file.path.clone(), scan.installed[&file.path].clone());
        }
        Self { files, targets, scanned, piece_len: build.piece_len(), download, schedule }
    }

    /// One that an earlier run began.
    pub(super) fn unfinished(disk: &Disk) -> Result<Option<Self>, Error> {
        let mut rewrite = disk.recall_vital(JOURNAL)?.filter(Self::is_harmless);
        if let Some(Self { download, schedule, .. }) = &mut rewrite {
            download.objects = disk.recall_vital(OBJECTS)?.unwrap_or_default();
            let keys: BTreeMap<u64, SegmentKey> = disk.recall_vital(KEYS)?.unwrap_or_default();
            let steps = schedule.batches.iter_mut().flat_map(|it| &mut it.steps);
            for body in steps.filter_map(|it| it.body.as_mut()) {
                body.key = keys.get(&body.bytes.start).copied();
            }
        }
        // That run may have died just after it deleted the journal, which must not come back.
        if rewrite.is_none() && reading::is_folder(&disk.own(FOLDER))? {
            disk.sync(&disk.own(FOLDER))?;
        }
        Ok(rewrite)
    }

    /// Whether it names only paths that a build could list, and writes only to the stage. Its
    /// checksum has no key, and the install may have come from anyone.
    fn is_harmless(&self) -> bool {
        let is_target = |(&number, &len): (&u32, &u64)| {
            let file = self.files.get(number as usize).filter(|file| file.is_staged);
            let old = file.and_then(|file| self.scanned.get(&file.path)?.as_file());
            let pieces = |len: u64| len.div_ceil(self.piece_len.into());
            len <= FILE_LEN_MAX && old.is_some_and(|old| pieces(old.len) == old.pieces.len() as u64)
        };
        let mut writes = self.schedule.steps().flat_map(|step| &step.writes);
        self.piece_len > 0
            && self.files.iter().all(|file| is_listable(&file.path) && file.len <= FILE_LEN_MAX)
            && self.targets.iter().all(is_target)
            && writes.all(|write| self.targets.contains_key(&write.to.file))
            && self.schedule.is_bounded(self.files.len())
            && self.download.is_bounded()
    }

    /// The listed paths of the files.
    pub(super) fn paths(&self) -> impl Iterator<Item = &str> {
        self.targets.keys().map(|&file| self.files[file as usize].path.as_str())
    }

    /// The listed paths of the other files of the game that it reads.
    pub(super) fn sources(&self) -> BTreeSet<&str> {
        let reads = self.schedule.steps().flat_map(|step| &step.reads);
        let files = reads.map(|span| &self.files[span.file as usize]);
        files.filter(|file| !file.is_staged).map(|file| file.path.as_str()).collect()
    }

    /// The hashes of the pieces that it neither writes to nor cuts off.
    pub(super) fn unwritten_pieces(&self) -> Trusted {
        let (step, mut kept) = (u64::from(self.piece_len), Trusted::new());
        for (path, &len) in self.paths().zip(self.targets.values()) {
            let Some(old) = self.scanned[path].as_file() else { continue };
            kept.insert(path.into(), old.pieces[..(len.min(old.len) / step) as usize].into());
        }
        let writes = self.schedule.steps().flat_map(|step| &step.writes);
        for (file, place) in writes.flat_map(|write| blocks(write.to, self.piece_len)) {
            let pieces = kept.get_mut(&self.files[file as usize].path);
            if let Some(piece) = pieces.and_then(|it| it.get_mut(place as usize)) {
                *piece = found::UNREAD;
            }
        }
        kept
    }

    /// Whether each file is still the one that the plan was made for.
    pub(super) fn may_begin(&self, disk: &Disk) -> Result<bool, Error> {
        self.paths().try_fold(true, |so_far, path| Ok(so_far && self.is_unchanged(disk, path)?))
    }

    /// Whether nothing has been overwritten, and the game has each of the files: it never left, or
    /// the player has put it back.
    pub(super) fn has_spared_the_game(&self, disk: &Disk) -> Result<bool, Error> {
        if reading::is_present(&disk.own(POSITION))? {
            return Ok(false);
        }
        for path in self.paths() {
            let (is_staged, old) =
                (reading::is_present(&disk.staged(path))?, self.scanned.get(path));
            if !reading::is_present(&disk.listed(path))?
                || (is_staged && !found::is_unchanged(disk, (path, old), self.piece_len, false)?)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For one that [has spared the game](Self::has_spared_the_game). A staged file may be a second
    /// name of the game's own.
    pub(super) fn give_up(&self, disk: &Disk) -> Result<(), Error> {
        self.paths().try_for_each(|path| disk.remove(&disk.staged(path)))?;
        disk.sync_all(&[disk.stage()].into())?;
        Self::abandon(disk)
    }

    /// Whatever it has in the stage stays there, as the makings of the new files.
    pub(super) fn abandon(disk: &Disk) -> Result<(), Error> {
        mapping::put_back_last_byte(disk)?;
        drop_journal(disk)
    }

    /// A run may have died before it wrote the journal, or after it deleted that.
    pub(super) fn clear_away(disk: &Disk) -> Result<(), Error> {
        let is_left = reading::is_present(&disk.own(FOLDER))?;
        if is_left && Self::unfinished(disk)?.is_none() { drop_journal(disk) } else { Ok(()) }
    }

    pub(super) fn begin(&self, disk: &Disk) -> Result<(), Error> {
        disk.remove_own(&disk.own(FOLDER))?;
        disk.make_own_folder(&disk.own(FOLDER))?;
        // From here on, a staged file by one of these names is the file itself.
        self.paths().try_for_each(|path| disk.remove(&disk.staged(path)))?;
        // The rest of the update too must outlast a power cut, now that there is no way back.
        let staged = self.files.iter().filter(|it| it.is_staged).map(|it| disk.staged(&it.path));
        disk.sync_all(&staged.chain([disk.stage()]).collect())?;
        disk.keep(OBJECTS, &self.download.objects)?;
        let bodies = self.schedule.steps().flat_map(|it| &it.body);
        let keys = BTreeMap::from_iter(bodies.filter_map(|it| Some((it.bytes.start, it.key?))));
        if !keys.is_empty() {
            disk.keep(KEYS, &keys)?;
        }
        disk.keep(JOURNAL, self)
    }

    /// A step that comes out wrong, since something has rotted, is left out. The next scan finds
    /// its pieces missing. Returns false if it was given up before it overwrote anything.
    pub(super) fn finish(
        &self,
        disk: &Disk,
        trusted: &Trusted,
        pace: &Pace,
    ) -> Result<bool, Error> {
        let stashed: Option<usize> = disk.recall_vital(POSITION)?;
        // The run that wrote the position may have died before it synced the name.
        disk.sync_way_to(&disk.own(FOLDER))?;
        // Somebody may have cleaned it away, and no run could then get past the journal.
        if !reading::is_present(&disk.stage())? {
            disk.make_own_folder(&disk.stage())?;
            disk.sync_way_to(&disk.stage())?;
        }
        let Schedule { block_len, ref batches, .. } = self.schedule;
        let steps = batches.iter().skip(stashed.unwrap_or(0)).flat_map(|batch| &batch.steps);
        let meter = pace.start(Phase::Rewriting, steps.map(|step| step.written_bytes()).sum());
        if stashed.is_none() && !self.take_files(disk, trusted, pace)? {
            return Ok(false);
        }
        let path = disk.own(STASH);
        let stash = disk.open(&path, self.schedule.stash_len())?;
        let mut old = OldBytes {
            files: Files::new(disk, &self.files),
            stash: &stash,
            slots: BTreeMap::new(),
            block_len,
            patience: Patience::default(),
        };
        for (number, batch) in batches.iter().enumerate() {
            if Some(number) > stashed {
                let mut bytes = vec![0; block_len as usize];
                for &((file, place), slot) in &batch.stash {
                    let offset = place * u64::from(block_len);
                    old.read_file(Span { file, offset, len: block_len }, &mut bytes)?;
                    disk.write((&stash, &path), u64::from(slot) * u64::from(block_len), &bytes)?;
                }
                disk.sync(&path)?;
                disk.keep(POSITION, &number)?;
            }
            old.slots.extend(batch.stash.iter().copied());
            if Some(number) >= stashed {
                self.run(batch, &mut old, disk, &meter)?;
            }
        }
        // The last batch may read what trimming cuts off, so it must never run again.
        disk.keep(POSITION, &batches.len())?;
        for (&file, &len) in &self.targets {
            disk.open(&old.files.path(file), len)?;
            disk.sync(&old.files.path(file))?;
        }
        drop(old);
        drop(stash);
        drop_journal(disk).map(|()| true)
    }

    /// Moves the files to the stage, and gives them and the stash their room. If a file is no longer
    /// the one that the plan was made for, is in use, or cannot grow, the rewrite is given up.
    fn take_files(&self, disk: &Disk, trusted: &Trusted, pace: &Pace) -> Result<bool, Error> {
        let old = |path| Some((path, self.scanned.get(path)?.as_file()?));
        let paks: Vec<_> = self.paths().filter_map(old).collect();
        let take_all = || {
            mapping::put_back_last_byte(disk)?;
            if !taking::take(disk, (&paks, trusted), self.piece_len, pace)? {
                return Ok(false);
            }
            for file in self.targets.keys().map(|&file| &self.files[file as usize]) {
                disk.open(&disk.staged(&file.path), file.len)?;
            }
            disk.open(&disk.own(STASH), self.schedule.stash_len()).map(|_| true)
        };
        let taken = take_all();
        if taken.as_ref().map_or_else(is_refusal, |is_taken| !is_taken) {
            // Nothing has been overwritten, so the next scan starts afresh.
            mapping::put_back_last_byte(disk)?;
            paks.iter().try_for_each(|(path, old)| taking::put_back(disk, path, old))?;
            drop_journal(disk)?;
        }
        taken
    }

    fn is_unchanged(&self, disk: &Disk, path: &str) -> Result<bool, Error> {
        found::is_unchanged(disk, (path, self.scanned.get(path)), self.piece_len, true)
    }

    fn run(
        &self,
        batch: &Batch,
        old: &mut OldBytes,
        disk: &Disk,
        meter: &Meter,
    ) -> Result<(), Error> {
        let (mut written, mut buffers) = (BTreeSet::new(), Buffers::default());
        for step in &batch.steps {
            self.download.read_saved(disk, step, &mut buffers.body, &mut old.patience)?;
            if let Some(made) = step.make(&mut buffers, |span, buffer| old.read(span, buffer))? {
                step.writes.iter().try_for_each(|write| old.files.write(write, made))?;
                written.extend(step.writes.iter().map(|write| old.files.path(write.to.file)));
            }
            meter.add(step.written_bytes())?;
        }
        disk.sync_all(&written)
    }
}

/// Whether the paks are put back after this error, if none has been written to.
pub(super) fn is_refusal(error: &Error) -> bool {
    matches!(
        error,
        Error::FileInUse { .. } | Error::Runtime(patchswarm_runtime::Error::DiskFull { .. })
    )
}

fn drop_journal(disk: &Disk) -> Result<(), Error> {
    disk.forget(JOURNAL)?;
    disk.remove_own(&disk.own(FOLDER))
}

impl OldBytes<'_> {
    fn read_file(&mut self, span: Span, buffer: &mut [u8]) -> Result<(), Error> {
        self.patience.insist(|| self.files.read(span, buffer))
    }

    fn read(&mut self, span: Span, mut buffer: &mut [u8]) -> Result<(), Error> {
        let (step, mut offset) = (u64::from(self.block_len), span.offset);
        for block in blocks(span, self.block_len) {
            let len = buffer.len().min((step - offset % step) as usize);
            let part = buffer.split_off_mut(..len).expect("no longer than the buffer");
            match self.slots.get(&block) {
                Some(&slot) => {
                    let at = u64::from(slot) * step + offset % step;
                    (self.patience.insist(|| reading::read_at(self.stash, at, part)))
                        .to("read the stash of", &self.files.path(span.file))?
                }
                None => self.read_file(Span { offset, len: len as u32, ..span }, part)?,
            }
            offset += len as u64;
        }
        Ok(())
    }
}

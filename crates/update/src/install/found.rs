//! What is at one path, and whether that is still so.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use patchswarm_runtime::files::{self, FileContext, Marks, if_present};
use patchswarm_trust::Digest;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::disk::Disk;
use super::pace::{Meter, Pace, Phase};
use super::reading::{self, read_at};
use crate::format::{Entry, Kind};
use crate::{Error, platform};

/// Enough to be ahead of any disk.
const THREADS_MAX: u64 = 6;

/// Less than this is hashed sooner than a thread is started.
const BYTES_PER_THREAD_MIN: u64 = 1 << 20;

/// A millisecond's work.
const LOOKS_PER_BATCH: usize = 512;

/// Hashed at a time. It stays in the processor's cache.
const BUFFER_LEN: usize = 128 << 10;

/// A file's times move in steps, of up to 2 s on some file systems, so a write can hide in the step
/// of the one before. A file that was changed this lately is hashed again to see if it has changed.
const TIME_STEP: Duration = Duration::from_secs(2);

/// A piece on a bad sector is a wrong piece like any other, and gets a hash that nothing has.
/// So does one that is still to be read.
pub(super) const UNREAD: Digest = Digest([0; 32]);

/// For some paks, the hashes that a quick update does not check. It reads any that are
/// [unread](UNREAD), or lie past the end.
pub(super) type Trusted = BTreeMap<String, Vec<Digest>>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Found {
    Folder,
    /// Shared between a scan and a rewrite, which may each list 250,000.
    File(Arc<FoundFile>),
    Link(String),
    /// A device, a pipe or a socket.
    Other,
}

/// A file's length, its modification time, and its identity followed by its change time.
type Stamp = (u64, Option<Duration>, [u64; 3]);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FoundFile {
    pub(super) len: u64,
    pub(super) executable: Option<bool>,
    /// Whether writing to it is allowed, and would change nothing under another name or a
    /// program that we cannot see.
    pub(super) is_rewritable: bool,
    /// Whether it has a hard link elsewhere. A rewrite's journal has no use for that.
    #[serde(skip)]
    has_other_names: bool,
    pub(super) pieces: Vec<Digest>,
    /// Whether `pieces` come from the record, and not from the file.
    #[serde(skip)]
    pub(super) is_presumed: bool,
    stamp: Stamp,
    /// Whether the file was old enough that any later write must change its stamp.
    is_settled: bool,
}

impl Found {
    pub(super) fn is(&self, entry: &Entry) -> bool {
        match (self, &entry.kind) {
            (Self::Folder, Kind::Folder) => true,
            (Self::File(file), Kind::File { len, pieces, .. }) => {
                file.len == *len && file.pieces == *pieces
            }
            (Self::Link(found), Kind::Link { target }) => found == target,
            _ => false,
        }
    }

    /// Whether its mode is the entry's, where it has one.
    pub(super) fn has_mode_of(&self, entry: &Entry) -> bool {
        match (self, &entry.kind) {
            (Self::File(file), Kind::File { executable, .. }) => {
                file.executable != Some(!executable)
            }
            _ => true,
        }
    }

    /// Then a change of its mode would show under those names too.
    pub(super) fn has_other_names(&self) -> bool {
        self.as_file().is_some_and(|file| file.has_other_names)
    }

    /// Like [`is`](Self::is), as far as can be told without hashing.
    pub(super) fn is_shaped_like(&self, entry: &Entry) -> bool {
        match (self, &entry.kind) {
            (Self::File(file), Kind::File { len, .. }) => file.len == *len,
            _ => self.is(entry),
        }
    }

    pub(super) fn is_folder(&self) -> bool {
        matches!(self, Self::Folder)
    }

    pub(super) fn as_file(&self) -> Option<&FoundFile> {
        if let Self::File(file) = self { Some(file) } else { None }
    }
}

impl FoundFile {
    pub(super) fn has_unreadable_piece(&self) -> bool {
        self.pieces.contains(&UNREAD)
    }

    /// How many of its pieces are the entry's, in the same place.
    pub(super) fn pieces_agreeing(&self, entry: &Entry) -> usize {
        entry.hashes().iter().zip(&self.pieces).filter(|(a, b)| a == b).count()
    }

    /// When it was last written to, before it was hashed.
    pub(super) fn time(&self) -> Option<Duration> {
        self.stamp.1
    }

    /// Differs for a copy, and after any write, if the file [has fine times](Self::has_fine_times).
    pub(super) fn fingerprint(&self) -> u128 {
        xxh3_128(self.stamp.2.map(u64::to_le_bytes).as_flattened())
    }

    /// FAT counts in steps of 10 ms, and has no true change time or identity. False on Windows too.
    pub(super) fn has_fine_times(&self) -> bool {
        !self.stamp.2[2].is_multiple_of(10_000_000)
    }

    /// Whether the file at `path` is this one, and its stamp shows that nothing has been written.
    pub(super) fn is_untouched_at(&self, path: &Path) -> Result<bool, Error> {
        Ok(self.is_settled
            && matches!(look(path)?, Some(Found::File(now)) if now.stamp == self.stamp))
    }

    /// Takes over the hashes of an earlier look, if nothing can have been written since. Says whether.
    pub(super) fn inherit(&mut self, then: &Self) -> bool {
        self.stamp == then.stamp && self.inherit_after_a_move(then)
    }

    /// The same, for a caller that knows why the change time has moved.
    pub(super) fn inherit_after_a_move(&mut self, then: &Self) -> bool {
        let is_same = then.is_settled && self.is_unwritten_since(then);
        if is_same {
            (self.pieces, self.is_presumed) = (then.pieces.clone(), then.is_presumed);
        }
        is_same
    }

    /// The number and the bytes of each piece that has no hash yet.
    fn unread(&self, piece_len: u32) -> impl Iterator<Item = (usize, Range<u64>)> {
        let starts = (0..self.len).step_by(piece_len as usize).enumerate();
        (starts.filter(|(place, _)| self.pieces.get(*place).is_none_or(|it| *it == UNREAD)))
            .map(move |(place, start)| (place, start..self.len.min(start + u64::from(piece_len))))
    }

    pub(super) fn unread_bytes(&self, piece_len: u32) -> u64 {
        self.unread(piece_len).map(|(_, bytes)| bytes.end - bytes.start).sum()
    }

    fn new(metadata: &Metadata, Marks { changed, names, .. }: Marks) -> Self {
        let mark = [platform::identity(metadata), changed.0 as u64, changed.1 as u64];
        let modified = metadata.modified().ok();
        Self {
            len: metadata.len(),
            executable: files::is_executable(metadata),
            is_rewritable: !metadata.permissions().readonly()
                && names == 1
                && platform::has_owners_rights(metadata),
            has_other_names: names > 1,
            pieces: Vec::new(),
            is_presumed: false,
            stamp: (metadata.len(), time_of(metadata), mark),
            is_settled: modified.is_some_and(|at| at.elapsed().is_ok_and(|age| age > TIME_STEP)),
        }
    }

    /// Whether this is the same file, with the same length and modification time. The change time
    /// is left out, since it also moves whenever a hard link elsewhere comes or goes.
    fn is_unwritten_since(&self, earlier: &Self) -> bool {
        let written = |&(len, modified, [identity, ..]): &Stamp| (len, modified, identity);
        written(&self.stamp) == written(&earlier.stamp)
    }
}

/// A file's modification time.
pub(super) fn time_of(metadata: &Metadata) -> Option<Duration> {
    let since_1970 = metadata.modified().ok()?.duration_since(UNIX_EPOCH);
    Some(since_1970.unwrap_or_else(|before| before.duration()))
}

/// The time of the file at the entry's path, if that has its length.
pub(super) fn time_now(disk: &Disk, entry: &Entry) -> Result<Option<Duration>, Error> {
    let Kind::File { len, .. } = entry.kind else { return Ok(None) };
    let file = seen_by_the_game(disk, &entry.path)?.filter(|it| it.is_file() && it.len() == len);
    Ok(file.and_then(|file| time_of(&file)))
}

/// The game follows links, though a scan does not.
pub(super) fn seen_by_the_game(disk: &Disk, path: &str) -> Result<Option<Metadata>, Error> {
    let path = disk.listed(path);
    match path.metadata() {
        Err(error) if platform::is_loop(&error) => Ok(None),
        found => Ok(if_present(found).to("read", &path)?),
    }
}

/// Whether `path` holds `entry` of a build with pieces of this length.
pub(super) fn holds(
    path: &Path,
    entry: &Entry,
    piece_len: u32,
    pace: &Pace,
) -> Result<bool, Error> {
    Ok(hashed(path, entry.size(), piece_len, pace)?.is_some_and(|found| found.is(entry)))
}

/// Whether `path` holds one of these entries, each with its build's piece length.
pub(super) fn holds_any(path: &Path, versions: &[(&Entry, u32)]) -> Result<bool, Error> {
    let shapes: BTreeSet<_> =
        versions.iter().map(|(it, piece_len)| (it.size(), *piece_len)).collect();
    for (len, piece_len) in shapes {
        let found = hashed(path, len, piece_len, &Pace::unwatched())?;
        if found.is_some_and(|found| versions.iter().any(|(entry, _)| found.is(entry))) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// What is at `path`, unless that is a file of another length.
fn hashed(path: &Path, len: u64, piece_len: u32, pace: &Pace) -> Result<Option<Found>, Error> {
    let mut found = look(path)?;
    match &mut found {
        Some(Found::File(file)) if file.len != len => return Ok(None),
        Some(Found::File(file)) => hash_files(
            vec![(path.into(), Arc::make_mut(file))],
            piece_len,
            &pace.start(Phase::Checking, len),
        )?,
        _ => {}
    }
    Ok(found)
}

/// Whether a listed path still holds what a scan found there, or still nothing. The player may
/// change it just after, so nothing is deleted or overwritten on this answer alone.
///
/// A file whose stamp may hide a write is hashed again. If it is `to_be_rewritten`, it must also
/// still be writable and have no other name.
pub(super) fn is_unchanged(
    disk: &Disk,
    (path, then): (&str, Option<&Found>),
    piece_len: u32,
    to_be_rewritten: bool,
) -> Result<bool, Error> {
    let look_again = || if disk.reaches(path)? { look(&disk.listed(path)) } else { Ok(None) };
    Ok(match (look_again()?, then) {
        (Some(Found::File(now)), _) if to_be_rewritten && !now.is_rewritable => false,
        // Hashing takes a while, and the file may have changed behind it.
        (Some(Found::File(now)), Some(Found::File(then))) => {
            then.is_settled && now.stamp == then.stamp
                || is_as_hashed(&disk.listed(path), then, piece_len)?
                    && matches!(look_again()?, Some(Found::File(last)) if last.is_unwritten_since(&now))
        }
        (Some(Found::Link(now)), Some(Found::Link(then))) => now == *then,
        (None, None)
        | (Some(Found::Folder), Some(Found::Folder))
        | (Some(Found::Other), Some(Found::Other)) => true,
        _ => false,
    })
}

/// Whether `path` holds the file that was hashed there. A program can put a modification time
/// back, so the change time counts too.
pub(super) fn is_as_hashed(path: &Path, then: &FoundFile, piece_len: u32) -> Result<bool, Error> {
    if then.is_untouched_at(path)? {
        return Ok(true);
    }
    let now = hashed(path, then.len, piece_len, &Pace::unwatched())?;
    Ok(now.as_ref().and_then(Found::as_file).is_some_and(|now| now.pieces == then.pieces))
}

/// Makes what we have only just staged look older, so that any later write shows. Where that fails,
/// the file is hashed again instead.
pub(super) fn settle_staged(disk: &Disk) -> Result<(), Error> {
    if !reading::is_folder(&disk.stage())? {
        return Ok(());
    }
    for path in reading::children(&disk.stage())? {
        if matches!(look(&path)?, Some(Found::File(file)) if !file.is_settled) {
            let opened = disk.place(&path).open_at_once(files::Access::Write);
            opened.and_then(|file| settle(&file)).ok();
        }
    }
    Ok(())
}

pub(super) fn settle(file: &File) -> io::Result<()> {
    file.set_modified(SystemTime::now() - 2 * TIME_STEP)
}

/// Hashes nothing.
pub(super) fn look(path: &Path) -> Result<Option<Found>, Error> {
    let Some(metadata) = reading::metadata(path)? else { return Ok(None) };
    Ok(Some(match metadata.file_type() {
        kind if kind.is_symlink() => Found::Link(platform::link_target(path).to("read", path)?),
        kind if kind.is_dir() => Found::Folder,
        kind if kind.is_file() => {
            let marks = files::marks_at(path, &metadata).to("read", path)?;
            Found::File(FoundFile::new(&metadata, marks).into())
        }
        _ => Found::Other,
    }))
}

/// Reads the pieces that have no hash yet.
pub(super) fn hash_files(
    mut files: Vec<(PathBuf, &mut FoundFile)>,
    piece_len: u32,
    meter: &Meter,
) -> Result<(), Error> {
    let mut pieces = Vec::new();
    for (number, (_, file)) in files.iter().enumerate() {
        pieces.extend(file.unread(piece_len).map(|(place, bytes)| (number, place, bytes)));
    }
    let total: u64 = pieces.iter().map(|(.., bytes)| bytes.end - bytes.start).sum();
    let hashes = on_threads(&pieces, total / BYTES_PER_THREAD_MIN, |(file, _, bytes), buffer| {
        let path = &files[*file].0;
        let hash_of = |file| hash_piece(&file, bytes.clone(), buffer);
        let hashed = reading::open(path).and_then(|file| file.map_or(Ok(UNREAD), hash_of));
        let hash = hashed.to("read", path)?;
        meter.add(bytes.end - bytes.start).map(|()| hash)
    })?;
    for (_, file) in &mut files {
        let pieces = file.len.div_ceil(piece_len.into()) as usize;
        // Most files have one piece, and growing would make room for four.
        file.pieces.reserve_exact(pieces.saturating_sub(file.pieces.len()));
        file.pieces.resize(pieces, UNREAD);
    }
    for ((file, place, _), hash) in pieces.into_iter().zip(hashes) {
        files[file].1.pieces[place] = hash;
    }
    Ok(())
}

/// For work of about one look at the disk for each item.
pub(super) fn look_at_each<T: Sync, R: Send + Sync>(
    items: &[T],
    look: impl Fn(&T) -> Result<R, Error> + Sync,
) -> Result<impl Iterator<Item = R>, Error> {
    let batches = Vec::from_iter(items.chunks(LOOKS_PER_BATCH));
    let of_batch = |batch: &&[T], _: &mut _| batch.iter().map(&look).collect::<Result<Vec<_>, _>>();
    Ok(on_threads(&batches, batches.len() as u64, of_batch)?.into_iter().flatten())
}

/// Keeps the items' order. Each thread lends `work` a buffer.
fn on_threads<T: Sync, R: Send + Sync>(
    items: &[T],
    threads: u64,
    work: impl Fn(&T, &mut Vec<u8>) -> Result<R, Error> + Sync,
) -> Result<Vec<R>, Error> {
    let (next, done) = (AtomicUsize::new(0), Vec::from_iter(items.iter().map(|_| OnceLock::new())));
    let run = || {
        let mut buffer = Vec::new();
        let places = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        (places.take_while(|&at| at < items.len()))
            .try_for_each(|at| work(&items[at], &mut buffer).map(|it| _ = done[at].set(it)))
    };
    thread::scope(|scope| {
        // If the system refuses a thread, the others do its share.
        let spawn = |_| thread::Builder::new().spawn_scoped(scope, run).ok();
        let helpers: Vec<_> = (1..threads.min(THREADS_MAX)).filter_map(spawn).collect();
        let join = |helper: thread::ScopedJoinHandle<_>| helper.join().expect("reading panicked");
        helpers.into_iter().map(join).fold(run(), Result::and)
    })?;
    Ok(done.into_iter().filter_map(OnceLock::into_inner).collect())
}

pub(super) fn hash_piece(
    file: &File,
    range: Range<u64>,
    buffer: &mut Vec<u8>,
) -> io::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    for start in range.clone().step_by(BUFFER_LEN) {
        let part = reading::zeroed(buffer, BUFFER_LEN.min((range.end - start) as usize));
        if !read_at(file, start, part)? {
            return Ok(UNREAD);
        }
        hasher.update(part);
    }
    Ok(Digest(hasher.finalize().into()))
}

//! What is at one path, and whether that is still so.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use patchswarm_runtime::files::{self, FileContext, Marks};
use patchswarm_trust::Digest;
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::pace::{Meter, Pace, Phase};
use super::reading::{self, read_at};
use crate::format::{Entry, Kind};
use crate::{Error, platform};

/// Enough to be ahead of any disk.
const THREADS_MAX: u64 = 6;

/// Less than this is hashed sooner than a thread is started.
const BYTES_PER_THREAD_MIN: u64 = 1 << 20;

/// Hashed at a time. It stays in the processor's cache.
pub(super) const BUFFER_LEN: usize = 128 << 10;

/// A file's times move in steps, of up to 2 s on some file systems, so a write can hide in the step
/// of the one before. A file that was changed this lately is hashed again to see if it has changed.
const TIME_STEP: Duration = Duration::from_secs(2);

/// A piece on a bad sector is a wrong piece like any other, and gets a hash that nothing has.
/// So does one that is still to be read.
pub(super) const UNREAD: Digest = Digest([0; 32]);

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Found {
    Folder,
    /// Shared between a survey and a rewrite, which may each list 250,000.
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

    pub(super) fn as_file(&self) -> Option<&FoundFile> {
        if let Self::File(file) = self { Some(file) } else { None }
    }
}

impl FoundFile {
    pub(super) fn has_unreadable_piece(&self) -> bool {
        self.pieces.contains(&UNREAD)
    }

    /// When it was last written to, before it was hashed.
    pub(super) fn time(&self) -> Option<Duration> {
        self.stamp.1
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
pub(super) fn hashed(
    path: &Path,
    len: u64,
    piece_len: u32,
    pace: &Pace,
) -> Result<Option<Found>, Error> {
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

/// Whether a listed path still holds what a survey found there, or still nothing. The player may
/// change it just after, so nothing is deleted or overwritten on this answer alone.
///
/// A file whose stamp cannot vouch for it is hashed again. If it is `to_be_rewritten`, it must also
/// still be writable and have no other name.
pub(super) fn is_unchanged(
    disk: &Disk,
    (path, then): (&str, Option<&Found>),
    piece_len: u32,
    to_be_rewritten: bool,
) -> Result<bool, Error> {
    let look_again = || if disk.reaches(path)? { look(&disk.listed(path)) } else { Ok(None) };
    Ok(match (look_again()?, then) {
        (Some(Found::File(mut now)), Some(Found::File(then))) => {
            if now.len != then.len || (to_be_rewritten && !now.is_rewritable) {
                return Ok(false);
            }
            if then.is_settled && now.stamp == then.stamp {
                return Ok(true);
            }
            let pace = Pace::unwatched();
            let meter = pace.start(Phase::Checking, now.len);
            hash_files(vec![(disk.listed(path), Arc::make_mut(&mut now))], piece_len, &meter)?;
            // Hashing takes a while, and the file may have changed behind it.
            now.pieces == then.pieces
                && matches!(look_again()?, Some(Found::File(last)) if last.is_unwritten_since(&now))
        }
        (Some(Found::Link(now)), Some(Found::Link(then))) => now == *then,
        (None, None)
        | (Some(Found::Folder), Some(Found::Folder))
        | (Some(Found::Other), Some(Found::Other)) => true,
        _ => false,
    })
}

/// Whether `path` holds the new file that was hashed there. A program can put a modification time
/// back, so the change time counts too.
pub(super) fn is_as_hashed(path: &Path, then: &FoundFile, piece_len: u32) -> Result<bool, Error> {
    let Some(Found::File(now)) = look(path)? else { return Ok(false) };
    if then.is_settled && now.stamp == then.stamp {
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
    let jobs: Vec<_> = (files.iter().enumerate())
        .flat_map(|(number, (_, file))| {
            file.unread(piece_len)
                .map(move |(place, bytes)| (number, place, bytes, OnceLock::new()))
        })
        .collect();
    let total: u64 = files.iter().map(|(_, file)| file.unread_bytes(piece_len)).sum();
    let next = AtomicUsize::new(0);
    let work = || -> Result<(), Error> {
        let mut buffer = vec![0; BUFFER_LEN];
        while let Some((file, _, bytes, hash)) = jobs.get(next.fetch_add(1, Ordering::Relaxed)) {
            let path = &files[*file].0;
            let hash_of = |file| hash_piece(&file, bytes.clone(), &mut buffer);
            let hashed = reading::open(path).and_then(|file| file.map_or(Ok(UNREAD), hash_of));
            hash.set(hashed.to("read", path)?).ok();
            meter.add(bytes.end - bytes.start)?;
        }
        Ok(())
    };
    let threads = THREADS_MAX.min(total / BYTES_PER_THREAD_MIN);
    thread::scope(|scope| {
        // If the system refuses a thread, the others do its share.
        let spawn = |_| thread::Builder::new().spawn_scoped(scope, work).ok();
        let helpers: Vec<_> = (1..threads).filter_map(spawn).collect();
        let join = |helper: thread::ScopedJoinHandle<_>| helper.join().expect("hashing panicked");
        helpers.into_iter().map(join).fold(work(), Result::and)
    })?;
    for (_, file) in &mut files {
        let pieces = file.len.div_ceil(piece_len.into()) as usize;
        // Most files have one piece, and growing would make room for four.
        file.pieces.reserve_exact(pieces.saturating_sub(file.pieces.len()));
        file.pieces.resize(pieces, UNREAD);
    }
    for (file, place, _, hash) in jobs {
        files[file].1.pieces[place] = hash.into_inner().unwrap_or(UNREAD);
    }
    Ok(())
}

pub(super) fn hash_piece(file: &File, range: Range<u64>, buffer: &mut [u8]) -> io::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    for start in range.clone().step_by(BUFFER_LEN) {
        let part = &mut buffer[..BUFFER_LEN.min((range.end - start) as usize)];
        part.fill(0);
        if !read_at(file, start, part)? {
            return Ok(UNREAD);
        }
        hasher.update(part);
    }
    Ok(Digest(hasher.finalize().into()))
}

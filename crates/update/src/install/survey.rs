//! Finds out what is on the disk, by hashing it. Only paths that some build lists are looked at.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_trust::Digest;
use serde::{Deserialize, Serialize};

use super::disk::{Disk, read_at};
use super::pace::{Pace, Phase};
use crate::format::{Build, Entry, Kind};
use crate::{Error, platform};

/// Enough to be ahead of any disk.
const THREADS_MAX: u64 = 6;

/// Less than this is hashed sooner than a thread is started.
const BYTES_PER_THREAD_MIN: u64 = 1 << 20;

/// Hashed at a time. It stays in the processor's cache.
const BUFFER_LEN: usize = 128 << 10;

/// A file's times move in steps, of up to 2 s on some file systems, so a write can hide in the step
/// of the one before. A file that was changed this lately is hashed again in the next survey.
const TIME_STEP: Duration = Duration::from_secs(2);

/// What is at each listed path, and in the stage for it. A path with nothing has no entry.
#[derive(Default)]
pub(super) struct Survey {
    pub(super) installed: BTreeMap<String, Found>,
    pub(super) staged: BTreeMap<String, Found>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Found {
    Folder,
    File(FoundFile),
    Link(String),
    /// A device, a pipe or a socket.
    Other,
}

/// A file's length, its modification time, and the platform's mark, which begins with its identity.
type Stamp = (u64, Option<Duration>, [u64; 3]);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FoundFile {
    pub(super) len: u64,
    pub(super) executable: Option<bool>,
    /// Whether writing to it is allowed, and would change nothing under another name.
    pub(super) is_rewritable: bool,
    pub(super) pieces: Vec<Digest>,
    stamp: Stamp,
    /// Whether the file was old enough that any later write must change its stamp.
    is_settled: bool,
}

impl Survey {
    /// Looks at every path of `new` and of `others`. A file that has not been touched since the
    /// `earlier` survey is not read again.
    pub(super) fn take(
        disk: &Disk,
        (new, others): (&Build, &[&Build]),
        mut earlier: Self,
        pace: &Pace,
    ) -> Result<Self, Error> {
        let mut paths: Vec<&str> =
            others.iter().chain([&new]).flat_map(|it| it.entries()).map(|it| &*it.path).collect();
        paths.sort_unstable();
        paths.dedup();
        let mut survey = Self::default();
        for path in paths {
            // A link that has taken a folder's place is never followed.
            let is_reached = path.rsplit_once('/').is_none_or(|(parent, _)| {
                matches!(survey.installed.get(parent), Some(Found::Folder))
            });
            if is_reached && let Some(found) = look(&disk.listed(path))? {
                survey
                    .installed
                    .insert(path.into(), found.or_known(earlier.installed.remove(path)));
            }
        }
        for entry in new.entries().iter().filter(|_| disk.stage().exists()) {
            survey
                .staged
                .extend(look(&disk.staged(&entry.path))?.map(|it| (entry.path.clone(), it)));
        }

        let installed = survey.installed.iter_mut().map(|(path, it)| (disk.listed(path), it));
        let staged = survey.staged.iter_mut().map(|(path, it)| (disk.staged(path), it));
        let unhashed = installed.chain(staged).filter_map(|(path, found)| match found {
            Found::File(file) if file.pieces.is_empty() => Some((path, file)),
            _ => None,
        });
        hash_files(unhashed.collect(), new.piece_len(), pace)?;
        Ok(survey)
    }

    pub(super) fn file(&self, path: &str) -> Option<&FoundFile> {
        self.installed.get(path)?.as_file()
    }

    pub(super) fn staged_file(&self, path: &str) -> Option<&FoundFile> {
        self.staged.get(path)?.as_file()
    }

    /// Whether the install has this entry, leaving aside whether a file may be run.
    pub(super) fn has(&self, entry: &Entry) -> bool {
        self.installed.get(&entry.path).is_some_and(|found| found.is(entry))
    }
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

    fn as_file(&self) -> Option<&FoundFile> {
        if let Self::File(file) = self { Some(file) } else { None }
    }

    fn or_known(self, earlier: Option<Self>) -> Self {
        match (self.as_file(), earlier.as_ref().and_then(Self::as_file)) {
            (Some(now), Some(then)) if then.is_settled && now.stamp == then.stamp => {
                Self::File(FoundFile { pieces: then.pieces.clone(), ..now.clone() })
            }
            _ => self,
        }
    }
}

impl FoundFile {
    fn new(metadata: &Metadata) -> Self {
        let modified = metadata.modified().ok();
        let time =
            modified.map(|at| at.duration_since(UNIX_EPOCH).unwrap_or_else(|it| it.duration()));
        Self {
            len: metadata.len(),
            executable: files::is_executable(metadata),
            is_rewritable: !metadata.permissions().readonly()
                && !platform::has_hard_links(metadata),
            pieces: Vec::new(),
            stamp: (metadata.len(), time, platform::change_mark(metadata)),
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

/// Whether `path` holds `entry` of a build with pieces of this length.
pub(super) fn holds(
    path: &Path,
    entry: &Entry,
    piece_len: u32,
    pace: &Pace,
) -> Result<bool, Error> {
    let Some(mut found) = look(path)? else { return Ok(false) };
    if let Found::File(file) = &mut found
        && file.len == entry.size()
    {
        hash_files(vec![(path.into(), file)], piece_len, pace)?;
    }
    Ok(found.is(entry))
}

/// Whether a listed path still holds what a survey found there, or still nothing. The player may
/// change it at any time, so this is asked just before it is replaced, removed or rewritten.
///
/// A file whose stamp cannot vouch for it is hashed again. If it is `to_be_rewritten`, it must also
/// still be writable and have no other name.
pub(super) fn is_unchanged(
    disk: &Disk,
    (path, then): (&str, Option<&Found>),
    piece_len: u32,
    to_be_rewritten: bool,
) -> Result<bool, Error> {
    let look_again = || if disk.reaches(path) { look(&disk.listed(path)) } else { Ok(None) };
    Ok(match (look_again()?, then) {
        (Some(Found::File(mut now)), Some(Found::File(then))) => {
            if now.len != then.len || (to_be_rewritten && !now.is_rewritable) {
                return Ok(false);
            }
            if then.is_settled && now.stamp == then.stamp {
                return Ok(true);
            }
            hash_files(vec![(disk.listed(path), &mut now)], piece_len, &Pace::unwatched())?;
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

fn look(path: &Path) -> Result<Option<Found>, Error> {
    let metadata = match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.to("read", path)?,
    };
    Ok(Some(match metadata.file_type() {
        kind if kind.is_symlink() => Found::Link(platform::link_target(path).to("read", path)?),
        kind if kind.is_dir() => Found::Folder,
        kind if kind.is_file() => Found::File(FoundFile::new(&metadata)),
        _ => Found::Other,
    }))
}

fn hash_files(
    files: Vec<(PathBuf, &mut FoundFile)>,
    piece_len: u32,
    pace: &Pace,
) -> Result<(), Error> {
    let step = u64::from(piece_len);
    let jobs: Vec<_> = (files.iter())
        .flat_map(|(path, file)| {
            let starts = (0..file.len.div_ceil(step)).map(move |place| place * step);
            starts.map(move |start| (path, start, step.min(file.len - start), OnceLock::new()))
        })
        .collect();
    let total = files.iter().map(|(_, file)| file.len).sum();
    let meter = pace.start(Phase::Checking, total);
    let next = AtomicUsize::new(0);
    let work = || -> Result<(), Error> {
        let mut buffer = vec![0; BUFFER_LEN];
        while let Some((path, start, len, hash)) = jobs.get(next.fetch_add(1, Ordering::Relaxed)) {
            let file = File::open(path).to("read", path)?;
            hash.get_or_init(|| hash_piece(&file, *start..start + len, &mut buffer));
            meter.add(*len)?;
        }
        Ok(())
    };
    let threads = THREADS_MAX.min(total / BYTES_PER_THREAD_MIN);
    thread::scope(|scope| {
        let helpers: Vec<_> = (1..threads).map(|_| scope.spawn(work)).collect();
        let join = |helper: thread::ScopedJoinHandle<_>| helper.join().expect("hashing panicked");
        helpers.into_iter().map(join).fold(work(), Result::and)
    })?;
    let hashes: Vec<_> = jobs.into_iter().filter_map(|(.., hash)| hash.into_inner()).collect();
    let mut hashes = hashes.into_iter();
    for (_, file) in files {
        file.pieces = hashes.by_ref().take(file.len.div_ceil(step) as usize).collect();
    }
    Ok(())
}

/// A piece on a bad sector is a wrong piece like any other, and gets a hash that nothing has.
fn hash_piece(file: &File, range: std::ops::Range<u64>, buffer: &mut [u8]) -> Digest {
    let mut hasher = blake3::Hasher::new();
    for start in range.clone().step_by(BUFFER_LEN) {
        let part = &mut buffer[..BUFFER_LEN.min((range.end - start) as usize)];
        part.fill(0);
        if read_at(file, start, part).is_err() {
            return Digest([0; 32]);
        }
        hasher.update(part);
    }
    Digest(hasher.finalize().into())
}

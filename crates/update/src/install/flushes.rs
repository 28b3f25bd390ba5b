//! Syncs the game's files, and notes which versions of them have been synced.
//!
//! Windows flushes only what is open for writing, so there the note lists each file. One that a running game holds, and
//! that is not in it, may be nowhere but in the system's cache. Elsewhere the note has one fingerprint of all the
//! files. A quick update does not sync again what the note shows to be synced.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, Access, FileContext};
use patchswarm_trust::Digest;

use super::disk::Disk;
use super::found::{Found, FoundFile};
use super::reading::{check_readable, metadata};
use super::scan::{Presume, Scan};
use crate::format::{Build, Entry, Kind};
use crate::{Error, platform};

pub(super) const NOTE: &str = "flushed";

/// Fewer files are simply synced again.
const FINGERPRINTED_MIN: usize = 1000;

/// Of some files in any order, and how many of them have fine times.
#[derive(Clone, Copy, Default)]
pub(super) struct Fingerprint(u128, usize);

pub(super) struct Flushes<'a> {
    disk: &'a Disk,
    earlier: BTreeSet<Digest>,
    now: BTreeSet<Digest>,
}

impl Fingerprint {
    pub(super) fn of(file: &FoundFile) -> Self {
        Self(file.fingerprint(), file.has_fine_times().into())
    }

    pub(super) fn and(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0), self.1 + other.1)
    }

    /// Whether an update has synced these very files, and no others.
    pub(super) fn is_noted(self, disk: &Disk) -> Result<bool, Error> {
        Ok(self.1 >= FINGERPRINTED_MIN && disk.recall(NOTE)? == Some(self.as_a_note()))
    }

    fn as_a_note(self) -> BTreeSet<Digest> {
        [Digest::of(&self.0.to_le_bytes())].into()
    }
}

/// Notes the files that the next quick update will presume, once all are synced. A failure costs only time.
pub(super) fn note_synced(build: &Build, scan: &Scan, placed: &BTreeMap<&str, Found>) {
    let paths = build.leaves().filter(|it| it.size() > 0 && !scan.kept.contains(&it.path));
    let files = paths
        .filter_map(|it| placed.get(&*it.path).or_else(|| scan.installed.get(&it.path))?.as_file());
    let print = files.map(Fingerprint::of).fold(Fingerprint::default(), Fingerprint::and);
    if print.1 >= FINGERPRINTED_MIN && matches!(print.is_noted(scan.disk), Ok(false)) {
        scan.disk.keep(NOTE, &print.as_a_note()).ok();
    }
}

/// Whoever wrote the files that stay, and whatever the record says, they may have been copied here a moment ago.
/// Fails if a file is in use, and we have not flushed it as it is.
pub(super) fn sync_staying<'a>(build: &Build, scan: &Scan<'a>) -> Result<Flushes<'a>, Error> {
    let (disk, presumed) = (scan.disk, scan.presumed().map(Fingerprint::of));
    let are_synced = scan.presume == Presume::All
        && presumed.fold(Fingerprint::default(), Fingerprint::and).is_noted(disk)?;
    let due = scan
        .installed
        .iter()
        .filter(|it| !are_synced || it.1.as_file().is_none_or(|it| !it.is_presumed));
    // The game syncs what it writes itself, and may be replacing that right now.
    let is_due = |it: &&Entry| {
        scan.installed[&it.path].is(it)
            && scan.has(it)
            && !is_closed_folder_of_the_player(it, build, scan)
    };
    let paths = due
        .filter_map(|(path, _)| build.find(path))
        .filter(is_due)
        .map(|it| disk.listed(&it.path))
        .collect();

    let earlier: BTreeSet<_> = disk.recall(NOTE)?.unwrap_or_default();
    // What is noted of the files that are left to the game stays.
    let now =
        if cfg!(unix) || !scan.in_play.is_empty() { earlier.clone() } else { BTreeSet::new() };
    let mut flushes = Flushes { disk, earlier, now };
    if cfg!(unix) {
        return disk.sync_all(&paths).map(|()| flushes);
    }
    for path in &paths {
        match metadata(path)? {
            Some(found) if found.is_file() => {
                flushes.flush(path, scan.presume == Presume::All).to("sync", path)?
            }
            Some(_) => disk.sync(path)?,
            None => {}
        }
    }
    Ok(flushes)
}

/// Whether it is a folder that may not be read, and in which the release has only kept files.
fn is_closed_folder_of_the_player(entry: &Entry, build: &Build, scan: &Scan) -> bool {
    entry.kind == Kind::Folder
        && build
            .inside(&entry.path)
            .iter()
            .all(|it| it.kind == Kind::Folder || scan.kept.contains(&it.path))
        && matches!(check_readable(&scan.disk.listed(&entry.path)), Err(Error::Unreadable(_)))
}

impl Flushes<'_> {
    /// What was `placed` since is on the disk, but its move has made it another version.
    /// Whatever fails here costs only a refusal beside a running game.
    pub(super) fn keep(mut self, placed: impl IntoIterator<Item = PathBuf>) {
        for path in placed.into_iter().filter(|_| cfg!(windows)) {
            self.disk.place(&path).open_at_once(Access::Sync).and_then(|it| self.note(&it)).ok();
        }
        if self.now != self.earlier
            && let Err(error) = self.disk.keep(NOTE, &self.now)
        {
            tracing::warn!(%error, "the next update may need the game to be closed");
        }
    }

    fn flush(&mut self, path: &Path, is_quick: bool) -> io::Result<()> {
        let version = || files::version_of(&platform::open_to_look(path)?);
        let place = self.disk.place(path);
        // But for a quick update, the note is only for when there is no other way.
        let opened = match version()?.filter(|it| self.earlier.contains(it)) {
            Some(flushed) if is_quick => {
                self.now.insert(flushed);
                return Ok(());
            }
            Some(_) => place.open_at_once(Access::Sync),
            None => Ok(place.open(Access::Sync)?),
        };
        match opened {
            Err(error) if files::is_held(&error) || error.kind() == ErrorKind::PermissionDenied => {
                // Trying may have lifted a read-only mark, which counts as a change.
                self.now.extend(version()?);
                Ok(())
            }
            opened => self.note(&opened?),
        }
    }

    /// The version is taken first, so that it stands for no write that the flush has missed.
    fn note(&mut self, file: &File) -> io::Result<()> {
        let version = files::version_of(file)?;
        file.sync_all()?;
        self.now.extend(version);
        Ok(())
    }
}

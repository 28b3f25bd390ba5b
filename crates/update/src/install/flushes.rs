//! Syncs the game's files, on a system where a running game can prevent that.
//!
//! Windows flushes only what is open for writing. So a note lists the versions of files that we
//! have flushed. A file that is held, and is not in it, may be nowhere but in the system's cache.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, Access, FileContext};
use patchswarm_trust::Digest;

use super::disk::Disk;
use super::reading::metadata;
use crate::{Error, platform};

const NOTE: &str = "flushed";

pub(super) struct Flushes<'a> {
    disk: &'a Disk,
    earlier: BTreeSet<Digest>,
    now: BTreeSet<Digest>,
}

impl<'a> Flushes<'a> {
    /// Syncs these listed paths. Fails if a file is in use, and we have not flushed it as it is.
    /// If they `are_only_some` of the game's, what is noted of the others stays.
    pub(super) fn sync(
        disk: &'a Disk,
        paths: &BTreeSet<PathBuf>,
        are_only_some: bool,
    ) -> Result<Self, Error> {
        let earlier: BTreeSet<_> = disk.recall(NOTE)?.unwrap_or_default();
        let now = if are_only_some { earlier.clone() } else { BTreeSet::new() };
        let mut flushes = Self { disk, earlier, now };
        if cfg!(unix) {
            return disk.sync_all(paths).map(|()| flushes);
        }
        for path in paths {
            match metadata(path)? {
                Some(found) if found.is_file() => flushes.flush(path).to("sync", path)?,
                Some(_) => disk.sync(path)?,
                None => {}
            }
        }
        Ok(flushes)
    }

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

    fn flush(&mut self, path: &Path) -> io::Result<()> {
        let version = || files::version_of(&platform::open_to_look(path)?);
        let place = self.disk.place(path);
        // The note is only for when there is no other way.
        let opened = match version()?.is_some_and(|it| self.earlier.contains(&it)) {
            true => place.open_at_once(Access::Sync),
            false => Ok(place.open(Access::Sync)?),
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

    /// The version is taken first, so that it vouches for no write that the flush has missed.
    fn note(&mut self, file: &File) -> io::Result<()> {
        let version = files::version_of(file)?;
        file.sync_all()?;
        self.now.extend(version);
        Ok(())
    }
}

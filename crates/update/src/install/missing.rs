//! A game that is on record as ready, and of which an update has found files to be gone.
//!
//! The record cannot say so, since "not ready" there means that the release must be finished even if it is
//! withdrawn. The note is an empty file, for which even a full disk usually has room.

use super::Job;
use super::disk::Disk;
use super::reading::is_present;
use super::record::Record;
use super::survey::Survey;
use crate::Error;
use crate::format::{Build, Kind};

const NAME: &str = "missing";

/// The player may have put the files back since.
pub(super) fn is_still_so(disk: &Disk, record: &Record) -> Result<bool, Error> {
    Ok(is_present(&disk.own(NAME))? && files(record).any(|path| is_gone(disk, path)))
}

pub(super) fn forget(disk: &Disk) -> Result<(), Error> {
    if is_present(&disk.own(NAME))? { disk.forget(NAME) } else { Ok(()) }
}

fn files(record: &Record) -> impl Iterator<Item = &str> {
    let entries = record.builds.iter().flat_map(|build| build.entries());
    entries.filter(|entry| matches!(entry.kind, Kind::File { .. })).map(|entry| &*entry.path)
}

/// The game follows links, though a survey does not.
fn is_gone(disk: &Disk, path: &str) -> bool {
    matches!(disk.listed(path).try_exists(), Ok(false))
}

impl Job<'_> {
    /// A player may well have deleted a film, and go on playing while another release comes. So
    /// only a repair minds a single file.
    pub(super) fn note_missing(&self, survey: &Survey) -> Result<(), Error> {
        let Some(record) = self.record.as_ref().filter(|it| it.installed.ready) else {
            return Ok(());
        };
        let (disk, unfound) = (self.disk, files(record).filter(|it| survey.file(it).is_none()));
        let gone = unfound.filter(|path| is_gone(disk, path)).count();
        // The player may have gone back to another version by hand, and can play that.
        let is_whole = |it: &&Build| it.size() > 0 && it.entries().iter().all(|it| survey.has(it));
        if gone == 0 || self.known_builds().iter().any(is_whole) {
            return forget(disk);
        }
        let is_repair = record.installed.release == self.release.manifest().id();
        let note = || disk.open(&disk.own(NAME), 0).and_then(|_| disk.sync(&disk.own("")));
        if (is_repair || gone == files(record).count())
            && let Err(error) = note()
        {
            tracing::warn!(%error, "files of the game are missing, but it is on record as ready");
        }
        Ok(())
    }
}

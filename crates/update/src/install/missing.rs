//! A game that is on record as ready, and of which an update has found files to be gone.
//!
//! The record cannot say so, since "not ready" there means that the release must be finished even if it is
//! withdrawn. The note is an empty file, for which even a full disk usually has room.

use super::Job;
use super::disk::Disk;
use super::reading::is_present;
use super::survey::Survey;
use crate::Error;
use crate::format::Kind;

const NAME: &str = "missing";

pub(super) fn is_noted(disk: &Disk) -> Result<bool, Error> {
    is_present(&disk.own(NAME))
}

pub(super) fn forget(disk: &Disk) -> Result<(), Error> {
    if is_noted(disk)? { disk.forget(NAME) } else { Ok(()) }
}

impl Job<'_> {
    /// A player may well have deleted a film, and go on playing while another release comes. So
    /// only a repair minds a single file.
    pub(super) fn note_missing(&self, survey: &Survey) -> Result<(), Error> {
        let Some(record) = self.record.as_ref().filter(|it| it.installed.ready) else {
            return Ok(());
        };
        let (disk, entries) = (self.disk, record.builds.iter().flat_map(|it| it.entries()));
        let files = entries.filter(|entry| matches!(entry.kind, Kind::File { .. }));
        // The game follows links, though the survey does not.
        let is_gone = |path: &str| {
            !survey.installed.contains_key(path)
                && matches!(disk.listed(path).try_exists(), Ok(false))
        };
        let gone = files.clone().filter(|entry| is_gone(&entry.path)).count();
        if gone == 0 {
            return forget(disk);
        }
        let is_repair = record.installed.release == self.release.manifest().id();
        let note = || disk.open(&disk.own(NAME), 0).and_then(|_| disk.sync(&disk.own("")));
        if (is_repair || gone == files.count())
            && let Err(error) = note()
        {
            tracing::warn!(%error, "files of the game are missing, but it is on record as ready");
        }
        Ok(())
    }
}

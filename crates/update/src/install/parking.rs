//! Keeps staged files that stand in for a fetched release's objects, while other releases use the stage.
//!
//! A short disk deletes each object once it is applied, and the stage is then all that is left of the download.
//! A note says whose that is. While that release is [reserved](super::reserved), any other first moves the
//! stage to a folder of its name.

use std::path::{Path, PathBuf};

use patchswarm_trust::PatchId;

use super::context::Install;
use super::disk::{Disk, PARKED};
use super::notes::unless_full;
use super::profile::Reserved;
use super::reading::{children, is_folder, is_present};
use super::record::Record;
use crate::{Error, Release};

const NOTE: &str = "staged-for";

impl Disk {
    /// The release whose download the stage stands in for.
    pub(super) fn stages_owner(&self) -> Result<Option<PatchId>, Error> {
        self.recall(NOTE)
    }

    pub(super) fn note_stages_owner(&self, release: PatchId) -> Result<(), Error> {
        // If the disk is full, the caller is about to make room.
        if self.stages_owner()? == Some(release) {
            Ok(())
        } else {
            unless_full(self.keep(NOTE, &release))
        }
    }

    /// For when the stage stands in for objects that are not kept.
    pub(super) fn sync_stage_for(&self, release: PatchId) -> Result<(), Error> {
        let staged = children(&self.stage())?;
        if !staged.is_empty() {
            self.note_stages_owner(release)?;
        }
        self.sync_all(&staged.into_iter().chain([self.stage(), self.own("")]).collect())
    }

    /// Whether staged files stand in for some of this release's objects.
    pub(super) fn has_a_stage_for(&self, release: PatchId) -> Result<bool, Error> {
        Ok(self.stages_owner()? == Some(release) || is_folder(&self.parked(release))?)
    }

    /// For a reader, which must not move anything. It sees the stage that an update would [take](take_the_stage).
    pub(super) fn with_the_stage_of(mut self, release: &Release) -> Result<Self, Error> {
        let id = release.manifest().id();
        let is_anothers = match self.stages_owner()?.filter(|&it| it != id) {
            Some(owner) => {
                Reserved::read(&self)?.keeps_despite(release, owner)
                    && Record::read_commit(&self)?.is_none_or(|it| it.extended().is_some())
            }
            None => false,
        };
        if is_anothers || is_folder(&self.parked(id))? {
            self.stage = self.parked(id);
        }
        Ok(self)
    }

    /// Deletes all staged files but those that are reserved for another release than this one.
    pub(super) fn clear_stages(&self, ended: Option<PatchId>) -> Result<(), Error> {
        self.park_unless_for(ended)?;
        self.remove_own(&self.stage())?;
        is_present(&self.own(NOTE))?.then(|| self.forget(NOTE)).transpose()?;
        self.no_longer_reserved()?.iter().try_for_each(|it| self.remove_own(it))
    }

    fn parked(&self, release: PatchId) -> PathBuf {
        self.own(PARKED).join(release.to_string())
    }

    fn park_unless_for(&self, release: Option<PatchId>) -> Result<(), Error> {
        let Some(owner) = self.stages_owner()?.filter(|&it| Some(it) != release) else {
            return Ok(());
        };
        if Reserved::read(self)?.keeps(|it| it == owner) {
            self.move_files(&self.stage(), &self.parked(owner))?;
            self.forget(NOTE)?;
        }
        Ok(())
    }

    fn no_longer_reserved(&self) -> Result<Vec<PathBuf>, Error> {
        let mut folders = children(&self.own(PARKED))?;
        if !folders.is_empty() {
            let reserved = Reserved::read(self)?;
            folders.retain(|folder| !reserved.keeps(|it| self.parked(it) == *folder));
        }
        Ok(folders)
    }

    /// In place of those with the same names. It can be done again if it is cut short.
    fn move_files(&self, from: &Path, to: &Path) -> Result<(), Error> {
        if !is_folder(from)? {
            return Ok(());
        }
        self.make_own_folder(to)?;
        self.sync_way_to(to)?;
        for file in children(from)? {
            let moved = to.join(file.file_name().unwrap_or_default());
            self.remove_own(&moved)?;
            self.rename(&file, &moved)?;
        }
        self.sync(to)?;
        self.remove_own(from)
    }
}

/// Gives the stage what was kept for this release, and what is no longer kept for any, as after a fix of it.
pub(super) fn take_the_stage(install: &Install) -> Result<(), Error> {
    let (disk, id) = (install.disk, install.id());
    // The stage of a half updated game may hold that game's own paks.
    if install.record.state.half_done().is_some() {
        return Ok(());
    }
    disk.park_unless_for(Some(id))?;
    let (owner, own) = (disk.stages_owner()?, disk.parked(id));
    let kept = match is_folder(&own)? {
        true => Some(own),
        false if owner == Some(id) => None,
        false => disk.no_longer_reserved()?.pop(),
    };
    if kept.is_some() || owner.is_some() {
        disk.note_stages_owner(id)?;
    }
    kept.map(|it| disk.move_files(&it, &disk.stage())).transpose()?;
    disk.no_longer_reserved()?.iter().try_for_each(|it| disk.remove_own(it))
}

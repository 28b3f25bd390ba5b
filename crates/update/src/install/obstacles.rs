//! Finds out what would stop a commit halfway, before anything is fetched or changed.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::FileContext;

use super::Job;
use super::changes::{Changes, Fate};
use super::disk::{SET_ASIDE, UNJUDGED};
use super::found::Found;
use super::reading::{children, is_folder, is_present, metadata};
use super::survey::Survey;
use crate::format::Kind;
use crate::{Error, platform};

/// A file or a link that is made only to see whether the disk can. No staged file has this name.
pub(super) const TRIAL: &str = "stage/trial";

/// Kept while the install is on a disk that has no modes, such as exFAT. It names the kind of file
/// system, so that it lapses when the install is copied to another.
const MODELESS: &str = "modeless";

impl Job<'_> {
    pub(super) fn check_way(&self, changes: &Changes, survey: &Survey) -> Result<(), Error> {
        let disk = self.disk;
        for entry in &changes.placed {
            let is_obstacle = match (survey.installed.get(&entry.path), &entry.kind) {
                (Some(Found::Folder), _) => !self.will_be_empty(&entry.path, changes, survey)?,
                // The player has moved a folder to another disk, perhaps with saves in it.
                (Some(Found::Link(_)), Kind::Folder) => {
                    changes.cleared[&*entry.path] != Fate::Delete
                }
                _ => false,
            };
            if is_obstacle {
                return Err(Error::InTheWay(disk.listed(&entry.path)));
            }
        }
        self.check_folders(changes)?;
        for path in changes.vacated.iter().map(|path| disk.listed(path)) {
            if !platform::can_move(&path).to("read", &path)? {
                return Err(Error::Immovable(path));
            }
        }
        match changes.placed.iter().find(|entry| matches!(entry.kind, Kind::Link { .. })) {
            Some(link) if !self.can_link()? => Err(Error::NoLinks(disk.listed(&link.path))),
            _ => Ok(()),
        }
    }

    /// Each folder in which a name changes must take the change, and then a sync.
    fn check_folders(&self, changes: &Changes) -> Result<(), Error> {
        let disk = self.disk;
        let parent = |path| disk.listed(path).parent().map(Path::to_path_buf);
        let ours = [disk.own(SET_ASIDE), disk.own(UNJUDGED), disk.stage()];
        let ours = ours.into_iter().filter(|_| !changes.is_empty());
        let leaving = changes.vacated.iter().chain(changes.cleared.keys());
        let left: BTreeSet<_> = leaving.copied().filter_map(parent).chain(ours.clone()).collect();
        check_readable(disk.root())?;
        for folder in changes.paths().filter_map(parent).chain(ours).collect::<BTreeSet<_>>() {
            if !is_folder(&folder)? {
                continue;
            }
            check_readable(&folder)?;
            if !platform::can_write_in(&folder).to("read", &folder)?
                || (left.contains(&folder) && !platform::can_change(&folder).to("read", &folder)?)
            {
                return Err(Error::ReadOnly(folder));
            }
            let (own, place) = (disk.place(&disk.own("")), disk.place(&folder));
            if !platform::are_on_one_mount(&own, &place).to("read", &folder)? {
                return Err(Error::OtherDisk(folder));
            }
        }
        Ok(())
    }

    /// To be asked once the disk is known to have modes.
    pub(super) fn check_markable(&self, changes: &Changes) -> Result<(), Error> {
        for path in changes.marked.iter().map(|(path, _)| self.disk.listed(path)) {
            if metadata(&path)?.is_some_and(|found| !platform::has_owners_rights(&found))
                || !platform::can_change(&path).to("read", &path)?
            {
                return Err(Error::ReadOnly(path));
            }
        }
        Ok(())
    }

    /// A game that is running must not have its files changed under it.
    pub(super) fn check_unused(&self, changes: &Changes) -> Result<(), Error> {
        self.check_paths_unused(changes.vacated.iter().copied())
    }

    pub(super) fn check_paths_unused<'p>(
        &self,
        paths: impl Iterator<Item = &'p str>,
    ) -> Result<(), Error> {
        let paths = paths.map(|path| self.disk.listed(path)).collect();
        match (self.disk.find_users)(&paths)?.pop_first() {
            Some((path, user)) => Err(Error::FileInUse { path, user }),
            None => Ok(()),
        }
    }

    /// Tries whether this disk can mark one file as a program and another not. The answer is kept
    /// for `verify`, which writes nothing.
    pub(super) fn learn_modes(&self) -> Result<bool, Error> {
        if cfg!(windows) {
            return Ok(false);
        }
        let (disk, trial) = (self.disk, self.clear_trial()?);
        disk.open(&trial, 0)?;
        let has_modes = disk.set_executable(&trial, true)? && disk.set_executable(&trial, false)?;
        disk.remove(&trial)?;
        if has_modes && is_present(&disk.own(MODELESS))? {
            disk.forget(MODELESS)?;
        } else if !has_modes && self.recall_modes()? {
            disk.keep(MODELESS, &self.file_system_kind()?)?;
        }
        Ok(has_modes)
    }

    /// What [`learn_modes`](Self::learn_modes) last found.
    pub(super) fn recall_modes(&self) -> Result<bool, Error> {
        Ok(self.disk.recall(MODELESS)? != Some(self.file_system_kind()?))
    }

    fn file_system_kind(&self) -> Result<u64, Error> {
        Ok(platform::file_system_kind(self.disk.root()).to("read", self.disk.root())?)
    }

    fn can_link(&self) -> Result<bool, Error> {
        let trial = self.clear_trial()?;
        match self.disk.make_link(&trial, "nowhere", false) {
            Err(error) if error.is_unsupported() => {}
            made => _ = made?,
        }
        let is_made = is_present(&trial)?;
        self.disk.remove(&trial)?;
        Ok(is_made)
    }

    fn clear_trial(&self) -> Result<PathBuf, Error> {
        let trial = self.disk.own(TRIAL);
        self.disk.make_own_folder(&self.disk.stage())?;
        self.disk.remove(&trial)?;
        Ok(trial)
    }

    /// The names are counted and not compared, since the disk may spell them otherwise.
    fn will_be_empty(
        &self,
        folder: &str,
        changes: &Changes,
        survey: &Survey,
    ) -> Result<bool, Error> {
        let inside = format!("{folder}/");
        let after = changes.cleared.range(inside.as_str()..).map(|(path, _)| *path);
        let cleared: Vec<_> = after.take_while(|path| path.starts_with(&inside)).collect();
        let is_folder = |path: &&str| matches!(survey.installed.get(*path), Some(Found::Folder));
        let mut held = 0;
        for folder in cleared.iter().copied().filter(is_folder).chain([folder]) {
            held += children(&self.disk.listed(folder))?.len();
        }
        Ok(held <= cleared.len())
    }
}

/// A folder that may only be entered can be changed, but not opened to be synced.
fn check_readable(folder: &Path) -> Result<(), Error> {
    match folder.read_dir() {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            Err(Error::Unreadable(folder.into()))
        }
        opened => Ok(opened.map(drop).to("read", folder)?),
    }
}

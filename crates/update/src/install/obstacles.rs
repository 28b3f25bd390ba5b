//! Finds out what would stop a commit halfway, before anything is fetched or changed.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::FileContext;
use patchswarm_trust::folded;

use super::Job;
use super::changes::{Changes, Fate};
use super::disk::Disk;
use super::disk::{SET_ASIDE, UNJUDGED};
use super::found::Found;
use super::litter::is_litter;
use super::reading::{children, is_folder, is_present, metadata, open};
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
            // The player has moved a folder to another disk, perhaps with saves in it.
            if let Some(Found::Link(_)) = survey.installed.get(&entry.path)
                && entry.kind == Kind::Folder
                && changes.cleared[&*entry.path] != Fate::Delete
            {
                return Err(Error::InTheWay(disk.listed(&entry.path)));
            }
        }
        for folder in self.folders_in_the_way(changes, survey)? {
            if let Some(theirs) = self.first_that_stays(&folder, changes, survey)? {
                return Err(Error::InTheWay(theirs));
            }
        }
        self.check_folders(changes)?;
        for path in changes.vacated.iter().copied().chain(changes.litter.iter().map(|it| &**it)) {
            check_movable(&disk.listed(path))?;
            // It is hashed once it has been moved, and the search for its users does not open it.
            if survey.installed.get(path).is_some_and(Found::has_other_names) {
                open(&disk.listed(path)).to("read", &disk.listed(path))?;
            }
        }
        self.check_respelling(changes)?;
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
            if is_folder(&folder)? {
                self.check_folder(&folder, left.contains(&folder))?;
            }
        }
        Ok(())
    }

    /// For a folder that gains a name, or that `is_left` by one.
    pub(super) fn check_folder(&self, folder: &Path, is_left: bool) -> Result<(), Error> {
        check_readable(folder)?;
        if !platform::can_write_in(folder).to("read", folder)?
            || (is_left && !platform::can_change(folder).to("read", folder)?)
        {
            return Err(Error::ReadOnly(folder.into()));
        }
        let (own, place) = (self.disk.place(&self.disk.own("")), self.disk.place(folder));
        match platform::are_on_one_mount(&own, &place).to("read", folder)? {
            true => Ok(()),
            false => Err(Error::OtherDisk(folder.into())),
        }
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
        self.check_paths_unused(changes.vacated.iter().copied())?;
        // There a program can keep a folder from being synced, as a dropped one is once its files have left.
        let mut dropped = BTreeSet::new();
        for path in changes.cleared.keys().filter(|_| cfg!(windows)) {
            let is_there = self.disk.reaches(&format!("{path}/"))?;
            dropped.extend(is_there.then(|| self.disk.listed(path)));
        }
        if dropped.is_empty() { Ok(()) } else { self.disk.sync_all(&dropped) }
    }

    pub(super) fn check_paths_unused<'p>(
        &self,
        paths: impl Iterator<Item = &'p str>,
    ) -> Result<(), Error> {
        let paths = paths.map(|path| self.disk.listed(path)).collect();
        match self.disk.users(&paths, self.pace)?.pop_first() {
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
        } else if !has_modes && recall_modes(disk)? {
            disk.keep(MODELESS, &file_system_kind(disk)?)?;
        }
        Ok(has_modes)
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

    /// The folders that have a path where the new build has a file or a link.
    fn folders_in_the_way(&self, changes: &Changes, survey: &Survey) -> Result<Vec<String>, Error> {
        let mut folders = Vec::new();
        for entry in changes.placed.iter().filter(|entry| entry.kind != Kind::Folder) {
            if let Some(Found::Folder) = survey.installed.get(&entry.path) {
                folders.push(entry.path.clone());
            }
            // It comes into the way when a folder above it takes the new spelling.
            let is_free = !survey.installed.contains_key(&entry.path);
            for path in changes.old_spellings_of(&entry.path).into_iter().filter(|_| is_free) {
                if is_folder(&self.disk.listed(&path))? && self.disk.reaches(&path)? {
                    folders.push(path);
                }
            }
        }
        Ok(folders)
    }

    /// What lies in a folder and in its dropped subfolders, and is not cleared. The disk may spell
    /// a name otherwise, so the names are counted, and the least alike are taken for the surplus.
    fn uncleared(
        &self,
        folder: &str,
        changes: &Changes,
        survey: &Survey,
    ) -> Result<Vec<(String, PathBuf)>, Error> {
        let inside = format!("{folder}/");
        let after = changes.cleared.range(inside.as_str()..).map(|(path, _)| *path);
        let cleared: BTreeSet<_> = after.take_while(|path| path.starts_with(&inside)).collect();
        let is_folder = |path: &&str| matches!(survey.installed.get(*path), Some(Found::Folder));
        let mut held = Vec::new();
        for folder in cleared.iter().copied().filter(is_folder).chain([folder]) {
            for child in children(&self.disk.listed(folder))? {
                let name = child.file_name().unwrap_or_default().display();
                held.push((format!("{folder}/{name}"), child));
            }
        }
        let surplus = held.len().saturating_sub(cleared.len());
        let cleared_folded: BTreeSet<_> = cleared.iter().map(|path| folded(path)).collect();
        held.sort_by_cached_key(|(path, _)| {
            (cleared.contains(&**path), cleared_folded.contains(&folded(path)), path.clone())
        });
        held.truncate(surplus);
        Ok(held)
    }

    pub(super) fn add_litter(&self, changes: &mut Changes, survey: &Survey) -> Result<(), Error> {
        for folder in self.folders_in_the_way(changes, survey)? {
            for (path, file) in self.uncleared(&folder, changes, survey)? {
                if file.file_name().is_some_and(is_litter) && !is_folder(&file)? {
                    changes.litter.insert(path);
                }
            }
        }
        Ok(())
    }

    fn first_that_stays(
        &self,
        folder: &str,
        changes: &Changes,
        survey: &Survey,
    ) -> Result<Option<PathBuf>, Error> {
        let mut uncleared = self.uncleared(folder, changes, survey)?.into_iter();
        Ok(uncleared.find(|(path, _)| !changes.litter.contains(path)).map(|(_, file)| file))
    }
}

pub(super) fn check_movable(path: &Path) -> Result<(), Error> {
    let can_move =
        platform::can_move(path).to("read", path)? && !platform::is_stuck(path).to("read", path)?;
    if can_move { Ok(()) } else { Err(Error::Immovable(path.into())) }
}

/// A folder that may only be entered can be changed, but not opened to be synced.
pub(super) fn check_readable(folder: &Path) -> Result<(), Error> {
    match folder.read_dir() {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            Err(Error::Unreadable(folder.into()))
        }
        opened => Ok(opened.map(drop).to("read", folder)?),
    }
}

/// What [`Job::learn_modes`] last found.
pub(super) fn recall_modes(disk: &Disk) -> Result<bool, Error> {
    Ok(disk.recall(MODELESS)? != Some(file_system_kind(disk)?))
}

fn file_system_kind(disk: &Disk) -> Result<u64, Error> {
    Ok(platform::file_system_kind(disk.root()).to("read", disk.root())?)
}

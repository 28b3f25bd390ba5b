//! Nothing is deleted or replaced at a listed path, where the player may write at any moment.
//!
//! It is moved to `set-aside/unjudged`, and hashed there once nobody has it open. Only what then
//! proves to be the game's is deleted. The rest goes to a numbered folder, and the player is told.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use patchswarm_runtime::files::FileContext;
use patchswarm_trust::folded;

use super::Job;
use super::disk::{Disk, SET_ASIDE, UNJUDGED};
use super::found;
use super::pace::{Pace, Report};
use super::reading::{children, is_folder, is_present};
use crate::Error;
use crate::format::Entry;
use crate::platform::{self, Users};

/// A scanner that has opened a file on seeing it move is given this long to let go.
const WAITS: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_millis(400), Duration::from_millis(1500)];

impl Disk {
    /// Frees a listed path. Returns false if a folder on the way is one no longer.
    pub(super) fn take_out(&self, path: &str) -> Result<bool, Error> {
        if !self.reaches(path)? {
            return Ok(false);
        }
        let (listed, unjudged) = (self.listed(path), self.unjudged(path));
        if is_present(&listed)? {
            let folder = unjudged.parent().unwrap_or(self.root());
            if !is_folder(folder)? {
                self.make_own_folder(folder)?;
            }
            self.rename(&listed, &unjudged)?;
        }
        Ok(true)
    }

    /// An earlier run may have died just after it moved a file aside. The new name must be safe
    /// before any sync of the game's folders makes the old one go.
    pub(super) fn sync_aside(&self) -> Result<(), Error> {
        let top = self.own(SET_ASIDE);
        if !is_present(&top)? {
            return Ok(());
        }
        self.sync_all(&walk(&top)?.0.into_iter().collect())?;
        self.sync_way_to(&self.own(""))
    }

    /// Those of these files that are in use for longer than a moment.
    pub(super) fn lasting_users(
        &self,
        paths: &BTreeSet<PathBuf>,
        pace: &Pace,
    ) -> Result<Users, Error> {
        let mut users = self.users(paths, pace)?;
        for wait in WAITS {
            if users.is_empty() {
                break;
            }
            thread::sleep(wait);
            users = (self.find_users)(&users.into_keys().collect())?;
        }
        Ok(users)
    }
}

impl Job<'_> {
    /// Empties `set-aside/unjudged`, of what this run or an earlier one took out.
    pub(super) fn judge_taken(&mut self) -> Result<(), Error> {
        let (disk, top) = (self.disk, self.disk.own(UNJUDGED));
        if !is_present(&top)? {
            return Ok(());
        }
        let (folders, files) = walk(&top)?;
        self.note_taking(files.iter().map(|(path, _)| path), &folders)?;
        // Whoever has a file open may yet write to it. Nobody else will, now that it has moved.
        let users =
            disk.lasting_users(&files.iter().map(|(_, file)| file.clone()).collect(), self.pace)?;
        let versions = self.versions_at(files.iter().map(|(path, _)| path));
        let mut kept = Vec::new();
        for (path, file) in files {
            let may_be_open =
                users.contains_key(&file) || platform::hides_its_users(&file).to("read", &file)?;
            if may_be_open || !found::holds_any(&file, &versions[&folded(&path)])? {
                kept.push((path, file));
                continue;
            }
            match disk.remove(&file) {
                // Windows deletes no file that is mapped.
                Err(Error::Runtime(patchswarm_runtime::Error::HeldOpen { .. })) => {
                    kept.push((path, file));
                }
                removed => removed?,
            }
        }
        self.set_aside(kept)?;
        folders.iter().rev().try_for_each(|folder| disk.remove_if_empty(folder))?;
        disk.remove_if_empty(&disk.own(SET_ASIDE))?;
        // The next record may no longer know these files, so a power cut must not bring them back.
        disk.sync_all(&folders.into_iter().chain([disk.own(SET_ASIDE), disk.own("")]).collect())
    }

    /// Moves files to a new numbered folder, under their listed paths, and tells the player.
    pub(super) fn set_aside(&self, files: Vec<(String, PathBuf)>) -> Result<(), Error> {
        if files.is_empty() {
            return Ok(());
        }
        let (disk, number) = (self.disk, self.unused_aside()?);
        let mut filled = BTreeSet::new();
        for (path, file) in files {
            // Only a listed path is sure to be Unicode, so the rest keep their own last name.
            let mut to = disk.own(&format!("{SET_ASIDE}/{number}/{path}"));
            to.set_file_name(file.file_name().unwrap_or_default());
            let folder = to.parent().unwrap_or(disk.root());
            if filled.insert(folder.to_path_buf()) {
                disk.make_own_folder(folder)?;
                disk.sync_way_to(folder)?;
            }
            disk.rename(&file, &to)?;
            (self.pace.tell)(Report::SetAside { path, to });
        }
        // Before the old names are used again, or a power cut could leave these files with none.
        disk.sync_all(&filled)
    }

    pub(super) fn unused_aside(&self) -> Result<u64, Error> {
        let mut number = 1_u64;
        while is_present(&self.disk.own(&format!("{SET_ASIDE}/{number}")))? {
            number += 1;
        }
        Ok(number)
    }

    /// For each path, folded, what the known builds have there in any spelling, and their piece lengths.
    fn versions_at<'p>(
        &self,
        paths: impl Iterator<Item = &'p String>,
    ) -> BTreeMap<String, Vec<(&Entry, u32)>> {
        let mut versions: BTreeMap<_, _> = paths.map(|path| (folded(path), Vec::new())).collect();
        for build in self.known_builds() {
            for entry in build.entries() {
                let known = versions.get_mut(&folded(&entry.path));
                known.into_iter().for_each(|known| known.push((&**entry, build.piece_len())));
            }
        }
        versions
    }
}

type Walked = (Vec<PathBuf>, Vec<(String, PathBuf)>);

/// The folders from `top` down, each after its parent, and all else with its path from there.
pub(super) fn walk(top: &Path) -> Result<Walked, Error> {
    let (mut folders, mut files) = (Vec::new(), Vec::new());
    let mut unread = vec![(String::new(), top.to_path_buf())];
    while let Some((prefix, folder)) = unread.pop() {
        for child in children(&folder)? {
            let path = format!("{prefix}{}", child.file_name().unwrap_or_default().display());
            match is_folder(&child)? {
                true => unread.push((path + "/", child)),
                false => files.push((path, child)),
            }
        }
        folders.push(folder);
    }
    files.sort();
    Ok((folders, files))
}

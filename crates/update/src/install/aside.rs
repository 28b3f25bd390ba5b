//! Nothing is deleted or replaced at a listed path, where the player may write at any moment.
//!
//! It is moved to `set-aside/unjudged`, and hashed there once nobody has it open. Only what then
//! proves to be the game's is deleted. The rest goes to a numbered folder, and the player is told.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use patchswarm_runtime::files::FileContext;
use patchswarm_trust::folded;

use super::context::Install;
use super::disk::{Disk, SET_ASIDE, UNJUDGED};
use super::found;
use super::pace::{Pace, Report};
use super::reading::{is_folder, is_present, walk};
use super::scan::Scan;
use crate::Error;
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

    /// Moves files to a new numbered folder, under their listed paths, and tells the player.
    pub(super) fn set_aside(
        &self,
        files: Vec<(String, PathBuf)>,
        pace: &Pace,
    ) -> Result<(), Error> {
        if files.is_empty() {
            return Ok(());
        }
        let (number, mut filled) = (self.unused_aside()?, BTreeSet::new());
        for (path, file) in files {
            // Only a listed path is sure to be Unicode, so the rest keep their own last name.
            let mut to = self.own(&format!("{SET_ASIDE}/{number}/{path}"));
            to.set_file_name(file.file_name().unwrap_or_default());
            let folder = to.parent().unwrap_or(self.root());
            if filled.insert(folder.to_path_buf()) {
                self.make_own_folder(folder)?;
                self.sync_way_to(folder)?;
            }
            self.rename(&file, &to)?;
            (pace.tell)(Report::SetAside { path, to });
        }
        // Before the old names are used again, or a power cut could leave these files with none.
        self.sync_all(&filled)
    }

    pub(super) fn unused_aside(&self) -> Result<u64, Error> {
        let mut number = 1_u64;
        while is_present(&self.own(&format!("{SET_ASIDE}/{number}")))? {
            number += 1;
        }
        Ok(number)
    }
}

/// Deletes a folder that is empty, and takes out anything else. Returns false if a folder on the way is one no longer.
pub(super) fn clear_path(scan: &Scan, path: &str) -> Result<bool, Error> {
    match scan.has_folder(path) && scan.disk.reaches(path)? {
        true => scan.disk.remove_if_empty(&scan.disk.listed(path)).map(|()| true),
        false => scan.disk.take_out(path),
    }
}

/// Empties `set-aside/unjudged`, of what this run or an earlier one took out.
pub(super) fn judge_taken(install: &mut Install) -> Result<(), Error> {
    let (disk, top) = (install.disk, install.disk.own(UNJUDGED));
    if !is_present(&top)? {
        return Ok(());
    }
    let (folders, files) = walk(&top)?;
    // These files are the only sign of who has emptied their paths.
    let is_news = install.record.state.intent().is_some()
        && !install.record.state.commit().is_some_and(|it| it.only_adds());
    for (path, _) in files.iter().filter(|_| is_news) {
        if !disk.reaches(path)? || !is_present(&disk.listed(path))? {
            // Their new names must be safe before the old ones are gone.
            disk.sync_all(&folders.iter().cloned().collect())?;
            disk.sync_way_to(&disk.own(SET_ASIDE))?;
            install.note_change_at(path)?;
            break;
        }
    }
    // Whoever has a file open may yet write to it. Nobody else will, now that it has moved.
    let users = disk.lasting_users(&files.iter().map(|it| it.1.clone()).collect(), install.pace)?;
    // What the known builds have at each path, in any spelling.
    let mut versions = BTreeMap::from_iter(files.iter().map(|it| (folded(&it.0), Vec::new())));
    for build in install.known_builds() {
        for entry in build.entries() {
            versions
                .entry(folded(&entry.path))
                .and_modify(|it| it.push((&**entry, build.piece_len())));
        }
    }
    let mut kept = Vec::new();
    for (path, file) in files {
        let may_be_open =
            users.contains_key(&file) || platform::hides_its_users(&file).to("read", &file)?;
        let is_ours = !may_be_open && found::holds_any(&file, &versions[&folded(&path)])?;
        match is_ours.then(|| disk.remove(&file)) {
            // Windows deletes no file that is mapped.
            None | Some(Err(Error::Runtime(patchswarm_runtime::Error::HeldOpen { .. }))) => {
                kept.push((path, file))
            }
            Some(removed) => removed?,
        }
    }
    disk.set_aside(kept, install.pace)?;
    folders.iter().rev().try_for_each(|folder| disk.remove_if_empty(folder))?;
    disk.remove_if_empty(&disk.own(SET_ASIDE))?;
    // The next record may no longer know these files, so a power cut must not bring them back.
    disk.sync_all(&folders.into_iter().chain([disk.own(SET_ASIDE), disk.own("")]).collect())
}

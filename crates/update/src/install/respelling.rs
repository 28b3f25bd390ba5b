//! A folder or a kept file that the new version only spells differently, on a disk that tells `Data` from `data`.
//!
//! It is renamed with whatever the player has in it, so that the game finds its saves, as it does on
//! a disk to which both names are one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use patchswarm_trust::folded;

use super::Job;
use super::aside::walk;
use super::changes::Changes;
use super::found::Found;
use super::obstacles::{check_movable, check_readable};
use super::pace::Report;
use super::reading::{children, is_folder, is_present, metadata};
use super::survey::Survey;
use crate::Error;
use crate::format::{Build, Entry, Kind};

impl Changes<'_> {
    /// Where whatever lies that will come to this path along with a folder above it.
    pub(super) fn old_spellings_of(&self, path: &str) -> BTreeSet<String> {
        let mut spellings = BTreeSet::new();
        for (folder, rest) in path.match_indices('/').map(|(at, _)| path.split_at(at)) {
            let renamed = self.respelled.get(folder).into_iter().flatten().map(String::as_str);
            let merged = self.merged.iter().filter(|it| *it.1 == folder).map(|it| *it.0);
            spellings.extend(renamed.chain(merged).map(|old| format!("{old}{rest}")));
        }
        spellings
    }
}

impl Job<'_> {
    /// Fails if one of the renames would, and so leave the game half updated.
    pub(super) fn check_respelling(&self, changes: &Changes) -> Result<(), Error> {
        let disk = self.disk;
        for (new, spellings) in &changes.respelled {
            // An earlier run may have renamed its parent.
            let parent = &new[..new.rfind('/').map_or(0, |at| at + 1)];
            let names = spellings.iter().filter_map(|old| old.rsplit('/').next());
            let moved = names.map(|name| format!("{parent}{name}"));
            for old in BTreeSet::from_iter(moved.chain(spellings.iter().cloned())) {
                let (path, name) = (disk.listed(&old), old.rsplit('/').next());
                // With the same name, it only comes along with its parent.
                if name != new.rsplit('/').next() && disk.reaches(&old)? && is_present(&path)? {
                    check_movable(&path)?;
                    self.check_folder(path.parent().unwrap_or(disk.root()), true)?;
                    check_all_readable(&path)?;
                }
            }
        }
        for (old, new) in &changes.merged {
            check_movable(&disk.listed(old))?;
            check_all_readable(&disk.listed(old))?;
            self.check_merge(&disk.listed(old), &disk.listed(new))?;
        }
        Ok(())
    }

    /// See [`merge`](Self::merge).
    fn check_merge(&self, old: &Path, new: &Path) -> Result<(), Error> {
        let held = children(old)?;
        check_readable(new)?;
        if !held.is_empty() {
            self.check_folder(old, true)?;
            self.check_folder(new, false)?;
        }
        for child in held {
            let to = new.join(child.file_name().unwrap_or_default());
            check_movable(&child)?;
            match (is_folder(&child)?, is_folder(&to)?) {
                (true, true) => self.check_merge(&child, &to)?,
                // A folder that gets another parent is written to.
                (true, false) => self.check_folder(&child, false)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// For each folder and kept file that is to be made, the paths under which earlier builds had it.
    pub(super) fn respelled<'e>(
        placed: &[&'e Entry],
        earlier: &[&Build],
        survey: &Survey,
    ) -> BTreeMap<&'e str, BTreeSet<String>> {
        let is_new = |it: &&&Entry| {
            (it.kind == Kind::Folder || survey.kept.contains(&it.path))
                && !survey.installed.contains_key(&it.path)
        };
        let name = |it: &Entry| (folded(&it.path), it.kind == Kind::Folder);
        let new: BTreeMap<_, _> =
            placed.iter().filter(is_new).map(|it| (name(it), &*it.path)).collect();
        let mut respelled = BTreeMap::<_, BTreeSet<_>>::new();
        let entries = earlier.iter().flat_map(|build| build.entries());
        for old in entries.filter(|_| !new.is_empty()) {
            if let Some(&path) = new.get(&name(old)).filter(|path| **path != old.path) {
                respelled.entry(path).or_default().insert(old.path.clone());
            }
        }
        respelled
    }

    /// Finds the folders that are there under both spellings.
    pub(super) fn add_merged<'s>(&self, changes: &mut Changes<'s>, survey: &'s Survey) {
        let folders = survey.installed.iter().filter(|(_, it)| matches!(it, Found::Folder));
        let (new, old): (Vec<_>, Vec<_>) =
            folders.map(|(path, _)| &**path).partition(|it| !changes.cleared.contains_key(it));
        let is_listed =
            |it: &&str| !old.is_empty() && self.release.index().build.find(it).is_some();
        let new = BTreeMap::from_iter(new.into_iter().filter(is_listed).map(|it| (folded(it), it)));
        changes.merged = old.iter().filter_map(|&it| Some((it, *new.get(&folded(it))?))).collect();
    }

    /// Moves what is left in the old folders to the new ones. What finds its name taken stays, and the player is told.
    pub(super) fn merge_folders(&mut self, changes: &Changes) -> Result<(), Error> {
        // Backwards, so that a folder comes after what it holds.
        for (old, new) in changes.merged.iter().rev() {
            if self.disk.reaches(&format!("{old}/"))? && self.disk.reaches(&format!("{new}/"))? {
                self.leave_folder(&self.disk.listed(old))?;
                self.merge(old, &self.disk.listed(old), &self.disk.listed(new))?;
            }
        }
        Ok(())
    }

    fn merge(&self, path: &str, old: &Path, new: &Path) -> Result<(), Error> {
        for child in children(old)? {
            let name = child.file_name().unwrap_or_default();
            let (path, to) = (format!("{path}/{}", name.display()), new.join(name));
            if is_folder(&child)? && is_folder(&to)? {
                self.merge(&path, &child, &to)?;
            } else if !self.disk.try_rename(&child, &to)? {
                (self.pace.tell)(Report::Left { path });
            }
        }
        // The new names must be safe before the old ones are gone.
        self.disk.sync(new)?;
        self.disk.sync(old)?;
        self.disk.remove_if_empty(old)
    }

    /// Afterwards no survey finds the old paths, so the game's files must be out of them for good.
    fn leave_folder(&mut self, old: &Path) -> Result<(), Error> {
        self.disk.sync_aside()?;
        self.disk.sync_all(&walk(old)?.0.into_iter().collect())?;
        self.note_begun()
    }

    /// Where a folder, or else a file, lies under an old name, once its parent has the new spelling.
    fn under_old_name(
        &self,
        path: &str,
        spellings: &BTreeSet<String>,
        is_a_folder: bool,
    ) -> Result<Option<PathBuf>, Error> {
        for name in spellings.iter().filter_map(|old| old.rsplit('/').next()) {
            let old = self.disk.listed(path).with_file_name(name);
            if metadata(&old)?.is_some_and(|it| it.is_dir() == is_a_folder) {
                return Ok(Some(old));
            }
        }
        Ok(None)
    }

    /// Places the player's own file if that has an old name, and else the staged one. Whatever has the
    /// name by now stays.
    pub(super) fn place_kept(&mut self, path: &str, changes: &Changes) -> Result<bool, Error> {
        let (disk, new) = (self.disk, self.disk.listed(path));
        if !is_present(&new)? {
            let spellings = changes.respelled.get(path);
            let own =
                spellings.map(|it| self.under_old_name(path, it, false)).transpose()?.flatten();
            if own.is_some() {
                self.note_begun()?;
            }
            disk.try_rename(&own.unwrap_or_else(|| disk.staged(path)), &new)?;
        }
        Ok(!is_folder(&new)?)
    }

    /// Makes a folder, of the old one if that is still there. Returns false if the name is taken.
    pub(super) fn respell(
        &mut self,
        path: &str,
        spellings: &BTreeSet<String>,
    ) -> Result<bool, Error> {
        let (disk, new) = (self.disk, self.disk.listed(path));
        // It has come along with its parent.
        if is_folder(&new)? {
            return Ok(true);
        }
        let Some(old) = self.under_old_name(path, spellings, true)? else {
            // A folder that the build leaves empty may be the player's own link to anywhere.
            let link = self.under_old_name(path, spellings, false)?.filter(|it| it.is_dir());
            return match link.filter(|_| self.is_left_empty(path)) {
                Some(link) => self.note_begun().and_then(|()| disk.try_rename(&link, &new)),
                None => disk.make_folder(&new),
            };
        };
        self.leave_folder(&old)?;
        disk.try_rename(&old, &new)
    }
}

/// If this is a folder, it and all below it are synced before they are left.
fn check_all_readable(path: &Path) -> Result<(), Error> {
    let mut unread = vec![path.to_path_buf()];
    while let Some(path) = unread.pop() {
        if is_folder(&path)? {
            check_readable(&path)?;
            unread.extend(children(&path)?);
        }
    }
    Ok(())
}

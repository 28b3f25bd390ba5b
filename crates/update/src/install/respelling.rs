//! A folder that the new version only spells differently, on a disk that tells `Data` from `data`.
//!
//! It is renamed with whatever the player has in it, so that the game finds its saves, as it does on
//! a disk to which both names are one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use patchswarm_trust::folded;

use super::Job;
use super::aside::walk;
use super::reading::is_folder;
use super::survey::Survey;
use crate::Error;
use crate::format::{Build, Entry, Kind};

impl Job<'_> {
    /// For each folder that is to be made, the paths under which earlier builds had it.
    pub(super) fn respelled<'e>(
        placed: &[&'e Entry],
        earlier: &[&Build],
        survey: &Survey,
    ) -> BTreeMap<&'e str, BTreeSet<String>> {
        let is_new =
            |it: &&&Entry| it.kind == Kind::Folder && !survey.installed.contains_key(&it.path);
        let new: BTreeMap<_, _> =
            placed.iter().filter(is_new).map(|it| (folded(&it.path), &*it.path)).collect();
        let mut respelled = BTreeMap::<_, BTreeSet<_>>::new();
        let entries = earlier.iter().flat_map(|build| build.entries());
        for old in entries.filter(|it| it.kind == Kind::Folder && !new.is_empty()) {
            if let Some(&path) = new.get(&folded(&old.path)).filter(|path| **path != old.path) {
                respelled.entry(path).or_default().insert(old.path.clone());
            }
        }
        respelled
    }

    /// Where the folder lies under an old name, once its parent has the new spelling.
    fn old_folder(
        &self,
        path: &str,
        spellings: &BTreeSet<String>,
    ) -> Result<Option<PathBuf>, Error> {
        for name in spellings.iter().filter_map(|old| old.rsplit('/').next()) {
            let old = self.disk.listed(path).with_file_name(name);
            if is_folder(&old)? {
                return Ok(Some(old));
            }
        }
        Ok(None)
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
        let Some(old) = self.old_folder(path, spellings)? else { return disk.make_folder(&new) };
        // Afterwards no survey finds the old paths, so the game's files must be out of them for good.
        disk.sync_aside()?;
        disk.sync_all(&walk(&old)?.0.into_iter().collect())?;
        self.note_begun()?;
        disk.try_rename(&old, &new)
    }
}

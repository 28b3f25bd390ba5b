//! What must change at the install's own paths. Only a path that a build lists is ever touched.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use patchswarm_runtime::files::{FileContext, if_present};
use patchswarm_trust::folded;

use super::context::Install;
use super::disk::folders_above;
use super::found::Found;
use super::modes;
use super::ownership::{Fate, Ownership, Verdict, is_junk};
use super::reading::{children, is_folder};
use super::scan::Scan;
use crate::Error;
use crate::format::{Build, Entry, Kind};

#[derive(Default)]
pub(super) struct Changes {
    /// What must go first. Folders go only if they are empty by then.
    pub(super) cleared: BTreeMap<String, Fate>,
    /// The new build's entries that are wrong or missing, in its order.
    pub(super) placed: Vec<Arc<Entry>>,
    /// Files that are right, but for whether they may be run.
    pub(super) marked: Vec<(String, bool)>,
    /// All that is there and cannot stay. That leaves out the folders that are only dropped.
    pub(super) vacated: BTreeSet<String>,
    /// What a file manager has left in the folders that cannot stay. It is set aside.
    pub(super) junk: BTreeSet<String>,
    /// Files that stay at a dropped path, though they may be an old version's. The player is told.
    pub(super) left: Vec<String>,
    /// The placed files that the player had made executable, and that stay so.
    pub(super) runnable: BTreeSet<String>,
    /// The placed folders and kept files that earlier builds spelled otherwise, with those spellings.
    pub(super) respelled: BTreeMap<String, BTreeSet<String>>,
    /// The dropped folders that are there under the new build's spelling too, with that spelling.
    pub(super) merged: BTreeMap<String, String>,
}

impl Changes {
    pub(super) fn find(install: &Install, scan: &Scan) -> Result<Self, Error> {
        let (build, owners, mut changes) =
            (install.build(), Ownership::new(install, scan), Self::default());
        let runnable = modes::made_runnable(install, scan);
        for entry in build.entries().iter().filter(|it| !scan.is_the_players(it)) {
            let (path, found) = (&entry.path, scan.installed.get(&entry.path));
            let is_runnable = !runnable.is_empty() && runnable.contains(&folded(path));
            if scan.has(entry) {
                if let Kind::File { executable, .. } = entry.kind
                    && found.is_some_and(|it| !it.has_mode_of(entry))
                    && (executable || !is_runnable)
                {
                    changes.marked.push((path.clone(), executable));
                }
                continue;
            }
            let fate = found.map(|_| owners.fate(path)).transpose()?;
            if fate == Some(Fate::SetAside) && is_moved_away(entry, build, scan)? {
                continue;
            }
            changes.placed.push(entry.clone());
            changes.runnable.extend(is_runnable.then(|| path.clone()));
            changes.vacated.extend(found.map(|_| path.clone()));
            match (fate, found, &entry.kind) {
                // An old file makes way only as the new one is placed.
                (Some(Fate::Delete), Some(Found::File(_)), Kind::File { .. }) | (None, ..) => {}
                (Some(fate), ..) => _ = changes.cleared.insert(path.clone(), fate),
            }
        }
        changes.add_respelled(&owners.known, scan);
        changes.add_dropped(build, &owners, scan)?;
        changes.add_merged(build, scan);
        for (path, file) in changes.strangers(scan)? {
            if file.file_name().is_some_and(is_junk) && !is_folder(&file)? {
                changes.junk.insert(path);
            }
        }
        Ok(changes)
    }

    /// For each folder and kept file that is to be made, finds the paths under which earlier builds had it.
    fn add_respelled(&mut self, known: &[&Build], scan: &Scan) {
        let name = |it: &Entry| (folded(&it.path), it.kind == Kind::Folder);
        let new =
            self.placed.iter().filter(|it| it.kind == Kind::Folder || scan.kept.contains(&it.path));
        let new = new.filter(|it| !scan.installed.contains_key(&it.path));
        let new = BTreeMap::from_iter(new.map(|it| (name(it), &it.path)));
        for old in known.iter().filter(|_| !new.is_empty()).flat_map(|build| build.entries()) {
            if let Some(&path) = new.get(&name(old)).filter(|path| ***path != old.path) {
                self.respelled.entry(path.clone()).or_default().insert(old.path.clone());
            }
        }
    }

    /// What is at the paths that the new build does not list.
    fn add_dropped(&mut self, build: &Build, owners: &Ownership, scan: &Scan) -> Result<(), Error> {
        // A kept file follows its new spelling.
        let following = self.respelled.iter().filter(|(path, _)| scan.kept.contains(*path));
        let (following, mut find) =
            (BTreeSet::from_iter(following.flat_map(|it| it.1)), build.finder());
        for (path, found) in scan.installed.iter().filter(|(path, _)| find(path).is_none()) {
            if !found.is_folder() && following.contains(path) {
                continue;
            }
            let is_in_the_way = folders_above(path).any(|folder| self.vacated.contains(folder));
            match owners.judge_dropped(path, found, is_in_the_way)? {
                Verdict::Stays => {}
                Verdict::Left => self.left.push(path.clone()),
                Verdict::Goes(fate) => {
                    self.cleared.insert(path.clone(), fate);
                    self.vacated
                        .extend((!found.is_folder() || is_in_the_way).then(|| path.clone()));
                }
            }
        }
        // A dropped folder that no record lists goes with the files that were in it.
        let emptied = self
            .cleared
            .keys()
            .flat_map(|it| folders_above(it))
            .filter(|it| build.find(it).is_none());
        for folder in BTreeSet::from_iter(emptied.map(String::from)) {
            self.cleared.entry(folder).or_insert(Fate::Delete);
        }
        Ok(())
    }

    /// Finds the folders that are there under both spellings.
    fn add_merged(&mut self, build: &Build, scan: &Scan) {
        let (old, new): (Vec<_>, Vec<_>) =
            scan.folders().partition(|it| self.cleared.contains_key(*it));
        let new = new.into_iter().filter(|it| !old.is_empty() && build.find(it).is_some());
        let new = BTreeMap::from_iter(new.map(|it| (folded(it), it)));
        let twin = |old: &&str| Some((old.to_string(), new.get(&folded(old))?.to_string()));
        self.merged = old.iter().filter_map(twin).collect();
    }

    /// What is not cleared, though it lies now in a folder where the new build has a file or a link.
    pub(super) fn strangers(&self, scan: &Scan) -> Result<Vec<(String, PathBuf)>, Error> {
        let mut strangers = Vec::new();
        for path in self.placed.iter().filter(|it| it.kind != Kind::Folder).map(|it| &it.path) {
            if scan.has_folder(path) {
                strangers.extend(self.uncleared(path, scan)?);
            }
            // A folder comes into the way when one above it takes the new spelling.
            for old in
                self.old_spellings_of(path).iter().filter(|_| !scan.installed.contains_key(path))
            {
                if is_folder(&scan.disk.listed(old))? && scan.disk.reaches(old)? {
                    strangers.extend(self.uncleared(old, scan)?);
                }
            }
        }
        Ok(strangers)
    }

    /// What lies in a folder and in its dropped subfolders, and is not cleared. The disk may spell
    /// a name otherwise, so the names are counted, and the least alike are taken for the surplus.
    fn uncleared(&self, folder: &str, scan: &Scan) -> Result<Vec<(String, PathBuf)>, Error> {
        let inside = format!("{folder}/");
        let after = self.cleared.range(inside.clone()..).map(|(path, _)| path.as_str());
        let cleared: BTreeSet<_> = after.take_while(|path| path.starts_with(&inside)).collect();
        let mut held = Vec::new();
        for folder in cleared.iter().copied().filter(|it| scan.has_folder(it)).chain([folder]) {
            for child in children(&scan.disk.listed(folder))? {
                let name = child.file_name().unwrap_or_default().display();
                held.push((format!("{folder}/{name}"), child));
            }
        }
        let cleared_folded: BTreeSet<_> = cleared.iter().map(|path| folded(path)).collect();
        held.sort_by_cached_key(|(path, _)| {
            (cleared.contains(&**path), cleared_folded.contains(&folded(path)), path.clone())
        });
        held.truncate(held.len().saturating_sub(cleared.len()));
        Ok(held)
    }

    /// Where whatever lies that will come to this path along with a folder above it.
    fn old_spellings_of(&self, path: &str) -> BTreeSet<String> {
        let mut spellings = BTreeSet::new();
        for folder in folders_above(path) {
            let merged = self.merged.iter().filter(|it| it.1 == folder).map(|it| it.0);
            let old = self.respelled.get(folder).into_iter().flatten().chain(merged);
            spellings.extend(old.map(|old| format!("{old}{}", &path[folder.len()..])));
        }
        spellings
    }

    /// The paths that are made, replaced or removed.
    pub(super) fn paths(&self) -> impl Iterator<Item = &str> {
        self.cleared.keys().chain(self.placed.iter().map(|entry| &entry.path)).map(String::as_str)
    }

    pub(super) fn paths_and_modes(&self) -> impl Iterator<Item = &str> {
        self.paths().chain(self.marked.iter().map(|it| it.0.as_str()))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.paths_and_modes().next().is_none()
    }
}

/// A folder that the build leaves empty, such as one for saves, may be the player's own link to anywhere.
fn is_moved_away(entry: &Entry, build: &Build, scan: &Scan) -> Result<bool, Error> {
    let path = scan.disk.listed(&entry.path);
    Ok(entry.kind == Kind::Folder
        && matches!(scan.installed.get(&entry.path), Some(Found::Link(_)))
        && build.inside(&entry.path).is_empty()
        && if_present(path.metadata()).to("read", &path)?.is_some_and(|it| it.is_dir()))
}

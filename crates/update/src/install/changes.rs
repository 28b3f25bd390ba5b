//! What must change at the install's own paths.
//!
//! Only a path that a build lists is ever touched. A file there is deleted or replaced only if it is
//! exactly some version of the game's. Any other is set aside.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_runtime::files::{FileContext, if_present};

use super::Job;
use super::found::{self, Found};
use super::reading;
use super::survey::Survey;
use crate::Error;
use crate::format::{Build, Entry, Kind};

#[derive(Default)]
pub(super) struct Changes<'a> {
    /// What must go first. Folders go only if they are empty by then.
    pub(super) cleared: BTreeMap<&'a str, Fate>,
    /// The new build's entries that are wrong or missing, in its order.
    pub(super) placed: Vec<&'a Entry>,
    /// Files that are right, but for whether they may be run.
    pub(super) marked: Vec<(&'a str, bool)>,
    /// All that is there and cannot stay. That leaves out the folders that are only dropped.
    pub(super) vacated: BTreeSet<&'a str>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    /// Unless it has changed by then.
    Delete,
    SetAside,
}

impl<'a> Job<'a> {
    pub(super) fn changes<'s>(&self, survey: &'s Survey) -> Result<Changes<'s>, Error>
    where
        'a: 's,
    {
        let build = &self.release.index().build;
        let mut changes = Changes::default();
        for entry in build.entries() {
            match (&entry.kind, survey.installed.get(&entry.path)) {
                (Kind::File { executable, .. }, Some(Found::File(file))) if survey.has(entry) => {
                    let is_wrong = file.executable == Some(!executable);
                    changes.marked.extend(is_wrong.then_some((&*entry.path, *executable)));
                }
                _ if survey.has(entry) => {}
                (Kind::Folder, Some(Found::Link(_))) if self.is_moved_away(entry, survey)? => {}
                _ => changes.placed.push(entry),
            }
        }
        for entry in &changes.placed {
            let Some(found) = survey.installed.get(&entry.path) else { continue };
            changes.vacated.insert(&entry.path);
            match (self.fate(&entry.path, survey)?, found, &entry.kind) {
                // It makes way only as the new one is placed.
                (Fate::Delete, Found::File(_), Kind::File { .. }) => {}
                (fate, ..) => _ = changes.cleared.insert(&entry.path, fate),
            }
        }

        let earlier = self.earlier_builds(survey);
        for (path, found) in survey.installed.iter().filter(|(path, _)| build.find(path).is_none())
        {
            let mut versions = earlier.iter().filter_map(|build| survey.entry_at(path, build));
            let was_installed = versions.any(|entry| {
                matches!(
                    (&entry.kind, found),
                    (Kind::Folder, Found::Folder)
                        | (Kind::File { .. } | Kind::Link { .. }, Found::File(_) | Found::Link(_))
                )
            }) || (matches!(found, Found::Link(_))
                && self.leads_only_to_the_game(path, &earlier)?);
            let (fate, is_folder) = (self.fate(path, survey)?, matches!(found, Found::Folder));
            let mut way = path.match_indices('/').map(|(at, _)| &path[..at]);
            let is_in_the_way = way.any(|folder| changes.vacated.contains(folder));
            // With no record the version is a guess, and a wrong one must not make an obstacle.
            let lists_it =
                |build: &&Build| survey.entry_at(path, build).is_some_and(|it| found.is(it));
            let is_any_versions =
                || self.record.is_none() && self.known_builds().iter().any(lists_it);
            if was_installed
                || self.strays.iter().any(|build| lists_it(&build))
                || (fate == Fate::Delete && !is_folder)
                || (is_in_the_way && is_any_versions())
            {
                changes.cleared.insert(path, fate);
                if !is_folder || is_in_the_way {
                    changes.vacated.insert(path);
                }
            }
        }
        Ok(changes)
    }

    /// The builds that may be installed: those on record, or else the one that the files are most like.
    pub(super) fn earlier_builds(&self, survey: &Survey) -> Vec<&Build> {
        if let Some(record) = &self.record {
            return record.builds.iter().collect();
        }
        // Anybody may have made a folder, so those only break a tie, or count if they are all there is.
        let likeness = |build: &Build| {
            let present = build.entries().iter().filter(|entry| survey.has(entry));
            let folders = present.clone().filter(|entry| entry.kind == Kind::Folder).count();
            let files = present.count() - folders;
            (files > 0 || folders == build.entries().len()).then_some((files, folders))
        };
        let versions = self.known_builds().into_iter().filter(|it| !self.strays.contains(it));
        let builds = versions.filter_map(|it| Some((likeness(it)?, it)));
        builds.max_by_key(|(likeness, _)| *likeness).into_iter().map(|(_, build)| build).collect()
    }

    /// Of a path at which the survey found something.
    fn fate(&self, path: &str, survey: &Survey) -> Result<Fate, Error> {
        let (found, piece_len) = (&survey.installed[path], self.release.index().build.piece_len());
        for build in self.known_builds() {
            let Some(entry) = survey.entry_at(path, build) else { continue };
            let is_it = found.is(entry)
                || (build.piece_len() != piece_len
                    && found::holds(&self.disk.listed(path), entry, build.piece_len(), self.pace)?);
            if is_it {
                return Ok(Fate::Delete);
            }
        }
        Ok(if matches!(found, Found::Folder) { Fate::Delete } else { Fate::SetAside })
    }

    /// Whether the link that has a dropped folder's place leads to files of the game, and to no saves.
    fn leads_only_to_the_game(&self, link: &str, earlier: &[&Build]) -> Result<bool, Error> {
        let (mut unread, mut has_files) = (vec![link.to_string()], false);
        while let Some(path) = unread.pop() {
            let Some(entry) = earlier.iter().find_map(|build| build.find(&path)) else {
                return Ok(false);
            };
            let listed = self.disk.listed(&path);
            has_files |= entry.kind != Kind::Folder;
            // The other disk may be out of reach, and the game then sees nothing of it either.
            if entry.kind == Kind::Folder {
                let Ok(children) = reading::children(&listed) else { return Ok(false) };
                let names = children.iter().filter_map(|child| child.file_name());
                unread.extend(names.map(|name| format!("{path}/{}", name.display())));
            }
        }
        Ok(has_files)
    }

    /// A folder that the build leaves empty, such as one for saves, may be the player's own link
    /// to anywhere.
    fn is_moved_away(&self, folder: &Entry, survey: &Survey) -> Result<bool, Error> {
        let (entries, path) =
            (self.release.index().build.entries(), self.disk.listed(&folder.path));
        let inside = format!("{}/", folder.path);
        let next = entries.get(entries.partition_point(|other| other.path < inside));
        Ok(next.is_none_or(|next| !next.path.starts_with(&inside))
            && self.fate(&folder.path, survey)? == Fate::SetAside
            && if_present(path.metadata()).to("read", &path)?.is_some_and(|it| it.is_dir()))
    }
}

impl Changes<'_> {
    /// Those that are made, replaced or removed.
    pub(super) fn paths(&self) -> impl Iterator<Item = &str> {
        self.cleared.keys().copied().chain(self.placed.iter().map(|entry| &*entry.path))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.cleared.is_empty() && self.placed.is_empty() && self.marked.is_empty()
    }
}

//! What must change at the install's own paths.
//!
//! Only a path that a build lists is ever touched. A file there is deleted or replaced only if it is
//! exactly some version of the game's. Any other is set aside. An old build may have been a played
//! copy, so at a dropped path the install's own record has the first word, and nothing is deleted
//! there unless a record or a release shows that it is the game's.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use patchswarm_runtime::files::{FileContext, if_present};
use patchswarm_trust::folded;

use super::Job;
use super::found::Found;
use super::litter::is_litter;
use super::reading;
use super::state::{Start, State};
use super::survey::Survey;
use super::written::WrittenByTheGame;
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
    /// What a file manager has left in the folders that cannot stay. It is set aside.
    pub(super) litter: BTreeSet<String>,
    /// Files that stay at a dropped path, though they may be an old version's. The player is told.
    pub(super) left: Vec<&'a str>,
    /// The placed files that the player had made executable, and that stay so.
    pub(super) runnable: BTreeSet<&'a str>,
    /// The placed folders and kept files that earlier builds spelled otherwise, with those spellings.
    pub(super) respelled: BTreeMap<&'a str, BTreeSet<String>>,
    /// The dropped folders that are there under the new build's spelling too, with that spelling.
    pub(super) merged: BTreeMap<&'a str, &'a str>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    /// Unless it has changed by then.
    Delete,
    SetAside,
}

/// How far the record can say which files here are the game's.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trust {
    /// The files agree with it.
    Full,
    /// Some differ. That may be a mod, or another version that came by other means.
    Doubted,
    NoRecord,
}

impl<'a> Job<'a> {
    pub(super) fn changes<'s>(&self, survey: &'s Survey) -> Result<Changes<'s>, Error>
    where
        'a: 's,
    {
        let build = &self.release.index().build;
        let (mut changes, earlier) = (Changes::default(), self.earlier_builds(survey));
        let runnable = self.made_runnable(survey);
        let is_runnable = |it: &Entry| !runnable.is_empty() && runnable.contains(&folded(&it.path));
        for entry in build.entries() {
            match (&entry.kind, survey.installed.get(&entry.path)) {
                _ if survey.is_the_players(entry) => {}
                (Kind::File { executable, .. }, Some(Found::File(file))) if survey.has(entry) => {
                    let is_kept = !executable && is_runnable(entry);
                    let is_wrong = file.executable == Some(!executable) && !is_kept;
                    changes.marked.extend(is_wrong.then_some((&*entry.path, *executable)));
                }
                _ if survey.has(entry) => {}
                (Kind::Folder, Some(Found::Link(_))) if self.is_moved_away(entry, survey)? => {}
                _ => changes.placed.push(entry),
            }
        }
        changes.respelled = Self::respelled(&changes.placed, &self.known_builds(), survey);
        for entry in &changes.placed {
            changes.runnable.extend(is_runnable(entry).then_some(&*entry.path));
            let Some(found) = survey.installed.get(&entry.path) else { continue };
            changes.vacated.insert(&entry.path);
            match (self.fate(&entry.path, survey)?, found, &entry.kind) {
                // It makes way only as the new one is placed.
                (Fate::Delete, Found::File(_), Kind::File { .. }) => {}
                (fate, ..) => _ = changes.cleared.insert(&entry.path, fate),
            }
        }
        self.add_dropped(&mut changes, &earlier, survey)?;
        self.add_merged(&mut changes, survey);
        self.add_litter(&mut changes, survey)?;
        Ok(changes)
    }

    /// What is at the paths that the new build does not list.
    fn add_dropped<'s>(
        &self,
        changes: &mut Changes<'s>,
        earlier: &[&Build],
        survey: &'s Survey,
    ) -> Result<(), Error> {
        let (build, leftovers) = (&self.release.index().build, &self.record.leftovers);
        let linked: Vec<_> = earlier.iter().copied().chain(leftovers).collect();
        let (mut trust, written) = (None, WrittenByTheGame::of(self.release));
        // A game that is like no version which the release describes may be an older one, whose dropped files have
        // forms that nobody remembers. Beside any other, only the nearest version's paths are the game's.
        let is_unknown_version =
            earlier.is_empty() && build.entries().iter().any(|it| survey.file(&it.path).is_some());
        let following = changes.respelled.iter().filter(|(path, _)| survey.kept.contains(**path));
        let following = BTreeSet::from_iter(following.flat_map(|(_, old)| old.clone()));
        let kept =
            LazyCell::new(|| HashSet::<_>::from_iter(build.entries().iter().map(|it| it.hashes())));
        for (path, found) in survey.installed.iter().filter(|(path, _)| build.find(path).is_none())
        {
            if !matches!(found, Found::Folder) && following.contains(path) {
                continue;
            }
            let mut versions = earlier.iter().filter_map(|build| survey.entry_at(path, build));
            let was_installed = versions.any(|entry| {
                matches!(
                    (&entry.kind, found),
                    (Kind::Folder, Found::Folder)
                        | (Kind::File { .. } | Kind::Link { .. }, Found::File(_) | Found::Link(_))
                )
            }) || (matches!(found, Found::Link(_))
                && self.leads_only_to_the_game(path, &linked)?);
            let (mut fate, is_folder) = (self.fate(path, survey)?, matches!(found, Found::Folder));
            let mut way = path.match_indices('/').map(|(at, _)| &path[..at]);
            let is_in_the_way = way.any(|folder| changes.vacated.contains(folder));
            let is_exact = fate == Fate::Delete && !is_folder;
            let is_copied_back = || self.was_released(path, survey) && !written.may_be(path, found);
            if is_exact && !linked.iter().any(|build| survey.entry_at(path, build).is_some()) {
                match *trust.insert(trust.map_or_else(|| self.trust(survey), Ok)?) {
                    Trust::Full if !is_in_the_way && !was_installed && !is_copied_back() => {
                        continue;
                    }
                    Trust::Full | Trust::Doubted => fate = Fate::SetAside,
                    Trust::NoRecord => {}
                }
            }
            // With no record the version is a guess, and a wrong one must not make an obstacle.
            let lists_it =
                |build: &&Build| survey.entry_at(path, build).is_some_and(|it| found.is(it));
            let is_unrecorded = matches!(self.record.state, State::Unrecorded(_));
            let is_any_versions = || is_unrecorded && self.known_builds().iter().any(lists_it);
            let mut goes = was_installed
                && (is_exact || is_in_the_way || !self.may_be_a_save(path, earlier, survey))
                || leftovers.iter().any(|build| lists_it(&build))
                || is_exact
                || (is_in_the_way && is_any_versions());
            if !goes && !is_folder && self.was_a_leaf(path, survey) {
                match *trust.insert(trust.map_or_else(|| self.trust(survey), Ok)?) {
                    Trust::Full => {}
                    Trust::NoRecord if is_unknown_version && self.was_released(path, survey) => {
                        goes = true
                    }
                    Trust::NoRecord | Trust::Doubted => changes.left.push(path),
                }
            }
            let is_moved =
                || found.as_file().is_some_and(|it| it.len > 0 && kept.contains(&it.pieces[..]));
            if is_exact && !self.was_released(path, survey) && !is_moved() {
                fate = Fate::SetAside;
            }
            if goes {
                changes.cleared.insert(path, fate);
                if !is_folder || is_in_the_way {
                    changes.vacated.insert(path);
                }
            }
        }
        changes.add_emptied_folders(build);
        Ok(())
    }

    /// Whether only an old build with no record had this path, and with other bytes in every piece. That build
    /// may have been a played copy.
    fn may_be_a_save(&self, path: &str, earlier: &[&Build], survey: &Survey) -> bool {
        let Some(file) = survey.file(path) else { return false };
        let mut forms = earlier.iter().filter_map(|build| survey.entry_at(path, build));
        !self.was_released(path, survey)
            && !forms.any(|form| form.hashes().iter().zip(&file.pieces).any(|(a, b)| a == b))
    }

    /// Whether any known build has a file or a link where this path was found.
    fn was_a_leaf(&self, path: &str, survey: &Survey) -> bool {
        let mut entries =
            self.known_builds().into_iter().filter_map(|it| survey.entry_at(path, it));
        entries.any(|entry| entry.kind != Kind::Folder)
    }

    /// Whether the record or a release shows that the game had a file or a link at this dropped path.
    fn was_released(&self, path: &str, survey: &Survey) -> bool {
        let (state, index) = (&self.record.state, self.release.index());
        let guesses = match state.commit().map(|commit| &commit.from) {
            Some(Start::Like(builds)) => builds.len(),
            _ => 0,
        };
        let recorded = state.builds().into_iter().skip(guesses).chain(&self.record.leftovers);
        let entry = |build| survey.entry_at(path, build);
        recorded
            .chain([&self.release.whole().build])
            .filter_map(entry)
            .any(|it| it.kind != Kind::Folder)
            || index.dropped.iter().filter_map(entry).any(|it| index.once_had(&it.path))
    }

    fn trust(&self, survey: &Survey) -> Result<Trust, Error> {
        let state = &self.record.state;
        let held = match (state, state.commit().map(|commit| &commit.from)) {
            (State::Holds(held), _) | (_, Some(Start::Held(held))) => held,
            _ => return Ok(Trust::NoRecord),
        };
        let builds = state.builds();
        'files: for entry in held.build.entries().iter().filter(|it| it.kind != Kind::Folder) {
            let path = survey.spelled(&entry.path);
            // A commit that was cut short may have taken it away, or put a later version there.
            if state.commit().is_some() && !survey.installed.contains_key(path)
                || survey.is_the_players(entry)
            {
                continue;
            }
            for build in &builds {
                if let Some(version) = survey.entry_at(path, build)
                    && survey.holds(version, build, self.disk, self.pace)?
                {
                    continue 'files;
                }
            }
            return Ok(Trust::Doubted);
        }
        Ok(Trust::Full)
    }

    /// The builds that may be installed: those on record, or else the one that the files are most like.
    pub(super) fn earlier_builds(&self, survey: &Survey) -> Vec<&Build> {
        if !matches!(self.record.state, State::Unrecorded(_)) {
            return self.record.state.builds();
        }
        // Anybody may have made a folder, so those only break a tie, or count if they are all there is.
        let likeness = |build: &Build| {
            let present = build.entries().iter().filter(|entry| survey.has(entry));
            let folders = present.clone().filter(|entry| entry.kind == Kind::Folder).count();
            let files = present.clone().count() - folders;
            // Builds may differ only in modes. A player may have added a bit, but hardly removed one.
            let lacks_its_bit = |entry: &&Arc<Entry>| {
                matches!(entry.kind, Kind::File { executable: true, .. })
                    && survey.file(&entry.path).is_some_and(|it| it.executable == Some(false))
            };
            let likeness = (files, folders, Reverse(present.filter(lacks_its_bit).count()));
            (files > 0 || folders == build.entries().len()).then_some(likeness)
        };
        let builds = self.versions().into_iter().filter_map(|it| Some((likeness(it)?, it)));
        builds.max_by_key(|(likeness, _)| *likeness).into_iter().map(|(_, build)| build).collect()
    }

    /// Whether a known build has just what the survey found at this path.
    pub(super) fn is_known(&self, path: &str, survey: &Survey) -> Result<bool, Error> {
        for build in self.known_builds() {
            if let Some(entry) = survey.entry_at(path, build)
                && survey.holds(entry, build, self.disk, self.pace)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Of a path at which the survey found something.
    fn fate(&self, path: &str, survey: &Survey) -> Result<Fate, Error> {
        if self.is_known(path, survey)? {
            return Ok(Fate::Delete);
        }
        let found = &survey.installed[path];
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
                let names = names.filter(|name| !is_litter(name));
                unread.extend(names.map(|name| format!("{path}/{}", name.display())));
            }
        }
        Ok(has_files)
    }

    pub(super) fn is_left_empty(&self, folder: &str) -> bool {
        let (entries, inside) = (self.release.index().build.entries(), format!("{folder}/"));
        let next = entries.get(entries.partition_point(|other| other.path < inside));
        next.is_none_or(|next| !next.path.starts_with(&inside))
    }

    /// A folder that the build leaves empty, such as one for saves, may be the player's own link
    /// to anywhere.
    fn is_moved_away(&self, folder: &Entry, survey: &Survey) -> Result<bool, Error> {
        let path = self.disk.listed(&folder.path);
        Ok(self.is_left_empty(&folder.path)
            && self.fate(&folder.path, survey)? == Fate::SetAside
            && if_present(path.metadata()).to("read", &path)?.is_some_and(|it| it.is_dir()))
    }
}

impl Changes<'_> {
    /// A dropped folder that no record lists goes with the files that were in it.
    fn add_emptied_folders(&mut self, build: &Build) {
        let left =
            self.cleared.keys().flat_map(|path| path.match_indices('/').map(|(at, _)| &path[..at]));
        for folder in left.filter(|it| build.find(it).is_none()).collect::<BTreeSet<_>>() {
            self.cleared.entry(folder).or_insert(Fate::Delete);
        }
    }

    /// Those that are made, replaced or removed.
    pub(super) fn paths(&self) -> impl Iterator<Item = &str> {
        self.cleared.keys().copied().chain(self.placed.iter().map(|entry| &*entry.path))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.cleared.is_empty() && self.placed.is_empty() && self.marked.is_empty()
    }
}

//! Tells what an update that was cut short has done to the game.
//!
//! The state says "committing" before the first change, so it may say so of a game that is untouched.
//! Such a game can be played, and a withdrawal must still keep the release out. So it must if the
//! player has put an earlier version back.
//!
//! The player may have done anything since. So only the paths that the update was to change count,
//! and there only what the update would have left: something of the release, or an old file that
//! has reached the updater's folder.

use std::collections::BTreeSet;
use std::path::PathBuf;

use patchswarm_trust::folded;

use super::Job;
use super::changes::{Changes, Fate};
use super::disk::SET_ASIDE;
use super::finding::Finding;
use super::found::{Found, FoundFile};
use super::last_look::Leave;
use super::reading::{is_folder, is_present};
use super::room::agreeing;
use super::state::{Commit, Intent, Planned, Progress, Start, State, Target, Was};
use super::survey::Survey;
use super::web_place::WebPlace;
use crate::Error;
use crate::format::{Build, Entry, is_listable};

impl Job<'_> {
    /// To be called before the first change to the game. The state then lists both the old paths and
    /// the new, so that whichever release comes next can clear up after this one. `paks` are rewritten first.
    pub(super) fn announce(
        &mut self,
        _: Leave,
        changes: &Changes,
        paks: &BTreeSet<&str>,
        survey: &Survey,
    ) -> Result<(), Error> {
        let mut commit = match self.record.state.commit().filter(|_| self.is_committing()) {
            Some(commit) => commit.clone(),
            None => {
                let build = self.release.index().build.clone();
                let to = Target { version: self.version(), build, manifest: None };
                let like = self.earlier_builds(survey).into_iter().cloned().collect();
                self.record.state.clone().announce(to, self.intent(changes, survey)?, like)
            }
        };
        // The folder has changed since, and the intent would hide what this plan does to it.
        if commit.only_adds() && changes.paths().any(|path| survey.installed.contains_key(path)) {
            commit.progress = Progress::Begun;
        }
        if let Progress::Announced(Intent { paths, .. }) = &mut commit.progress {
            let planned = paths.iter_mut().filter(|planned| paks.contains(&*planned.path));
            planned.for_each(|planned| planned.was = Was::Pak);
        }
        let place = self.fetched_from.clone().or(commit.to.manifest.take().map(|(it, _)| it));
        commit.to.manifest =
            Some((place.unwrap_or(WebPlace::NOWHERE), self.release.manifest().to_bytes()));
        self.note_if_emptying(changes, paks, survey)?;
        commit.runnable.extend(changes.runnable.iter().map(|path| folded(path)));
        commit.runnable.extend(self.marked_by_the_player_first(survey));
        self.set_state(State::Committing(Box::new(commit)))
    }

    fn intent(&self, changes: &Changes, survey: &Survey) -> Result<Intent, Error> {
        let planned = |path: &str| {
            let was = match survey.installed.get(path) {
                None => Was::Nothing,
                Some(Found::Folder) => Was::Folder,
                _ if changes.cleared.get(path) == Some(&Fate::SetAside) => Was::Theirs,
                _ => Was::Other,
            };
            let nearness = nearness(path, &self.release.index().build, survey);
            Planned { path: path.into(), was, nearness }
        };
        let marked = changes.marked.iter().map(|&(path, _)| path);
        Ok(Intent {
            last: self.record.state.version().cloned(),
            aside: self.unused_aside()?,
            paths: changes.paths().chain(marked).map(planned).collect(),
        })
    }

    /// To be called before files that were taken out of these paths are cleared away, since they are
    /// the only sign of who took them. They lie in `folders`.
    pub(super) fn note_taking<'p>(
        &mut self,
        paths: impl Iterator<Item = &'p String>,
        folders: &[PathBuf],
    ) -> Result<(), Error> {
        let disk = self.disk;
        let state = &self.record.state;
        let is_news = state.intent().is_some() && !state.commit().is_some_and(Commit::only_adds);
        for path in paths.take_while(|_| is_news) {
            if !disk.reaches(path)? || !is_present(&disk.listed(path))? {
                // Their new names must be safe before the old ones are gone.
                disk.sync_all(&folders.iter().cloned().collect())?;
                disk.sync_way_to(&disk.own(SET_ASIDE))?;
                return self.note_change_at(path);
            }
        }
        Ok(())
    }

    /// The change is synced first, or a power cut could undo it and leave it on record.
    fn note_change_at(&mut self, path: &str) -> Result<(), Error> {
        let way = path.match_indices('/').map(|(at, _)| &path[..at]);
        for folder in way.chain([""]) {
            if self.disk.reaches(folder)? && is_folder(&self.disk.listed(folder))? {
                self.disk.sync(&self.disk.listed(folder))?;
            }
        }
        match self.note_begun() {
            // Deleting the old files is what frees the disk. Whatever was placed still tells.
            Err(error) if error.is_disk_full() => Ok(()),
            noted => noted,
        }
    }

    pub(super) fn note_begun(&mut self) -> Result<(), Error> {
        match self.record.state.commit().filter(|it| it.progress != Progress::Begun) {
            Some(commit) => {
                let begun = Commit { progress: Progress::Begun, ..commit.clone() };
                self.set_state(State::Committing(Box::new(begun)))
            }
            None => Ok(()),
        }
    }

    /// Of the release that is on record as committing, for which the `survey` was taken.
    pub(super) fn judge(&mut self, survey: &Survey) -> Result<Finding, Error> {
        let Some(commit) = self.record.state.commit() else { return Ok(Finding::Untouched) };
        if let Progress::Announced(intent) = &commit.progress {
            let Some(path) = self.first_sign(commit, intent, survey)?.map(String::from) else {
                let mut files = intent.paths.iter().filter_map(|it| survey.file(&it.path));
                // Another release's run clears those away itself, and need not call the game ready with them.
                let has_strays = (self.only_finishes || !self.is_committing())
                    && !strays(commit, intent, survey).is_empty();
                let is_in_doubt = has_strays || files.any(FoundFile::has_unreadable_piece);
                return Ok(if is_in_doubt { Finding::InDoubt } else { Finding::Untouched });
            };
            if commit.only_adds() {
                let held = match &commit.from {
                    Start::Held(held) => Some(&held.build),
                    Start::Like(_) => None,
                };
                let before = self.whole_build(survey)?.or(held);
                return Ok(before.cloned().map_or(Finding::InDoubt, Finding::Whole));
            }
            self.note_change_at(&path)?;
        }
        if self.is_deleted(survey)? {
            return Ok(Finding::InDoubt);
        }
        Ok(self.whole_build(survey)?.cloned().map_or(Finding::Mixed, Finding::Whole))
    }

    /// Whether [`judge`](Self::judge) would find a mix. This writes nothing.
    pub(super) fn is_mixed(&self, survey: &Survey) -> Result<bool, Error> {
        let state = &self.record.state;
        let Some(commit) = state.commit().filter(|it| !it.only_adds()) else { return Ok(false) };
        let sign = state.intent().map(|it| self.first_sign(commit, it, survey)).transpose()?;
        Ok((sign != Some(None) || self.has_taken_any(survey)?)
            && !self.is_deleted(survey)?
            && self.whole_build(survey)?.is_none())
    }

    /// Whether the next run will [note](Self::note_taking) that a path has lost its file.
    fn has_taken_any(&self, survey: &Survey) -> Result<bool, Error> {
        let planned = self.record.state.intent().into_iter().flat_map(|it| &it.paths);
        let mut empty = planned.map(|it| &it.path).filter(|it| !survey.installed.contains_key(*it));
        empty.try_fold(false, |any, path| {
            Ok(any || is_listable(path) && is_present(&self.disk.unjudged(path))?)
        })
    }

    /// A path that the update has changed.
    fn first_sign<'i>(
        &self,
        commit: &Commit,
        intent: &'i Intent,
        survey: &Survey,
    ) -> Result<Option<&'i str>, Error> {
        // The note may have come from anyone.
        for planned in intent.paths.iter().filter(|it| is_listable(&it.path)) {
            let aside = self.disk.own(&format!("{SET_ASIDE}/{}/{}", intent.aside, planned.path));
            let is_aside = planned.was == Was::Theirs && is_present(&aside)?;
            if is_our_work(planned, is_aside, commit, survey) {
                return Ok(Some(&planned.path));
            }
        }
        Ok(None)
    }

    /// Another version than the one that is being committed, if all its files are here.
    fn whole_build(&self, survey: &Survey) -> Result<Option<&Build>, Error> {
        let Some(commit) = self.record.state.commit() else { return Ok(None) };
        // What is left of the game may happen to be an older version that had fewer files.
        let is_a_remnant = |build: &Build| {
            let has_all = |it: &Build| build.entries().iter().all(|e| it.find(&e.path) == Some(e));
            commit.earlier().any(has_all)
        };
        let older = self.release.index().payloads.iter().map(|payload| &payload.from);
        for build in commit.earlier().chain(older.filter(|it| !is_a_remnant(it))) {
            let is_another = build.size() > 0 && *build != commit.to.build;
            if is_another && survey.has_all(build, self.disk, self.pace)? {
                return Ok(Some(build));
            }
        }
        Ok(None)
    }
}

/// The empty files and folders of an untouched game that the update may have made.
pub(super) fn strays<'i>(commit: &Commit, intent: &'i Intent, survey: &Survey) -> Vec<&'i str> {
    let added = intent.paths.iter().filter(|it| it.was == Was::Nothing).map(|it| &*it.path);
    let is_ours = |it: &Entry| survey.has(it) && !survey.is_the_players(it);
    added.filter(|path| commit.to.build.find(path).is_some_and(is_ours)).collect()
}

fn is_our_work(planned: &Planned, is_aside: bool, commit: &Commit, survey: &Survey) -> bool {
    let (Planned { path, was, .. }, new) = (planned, &commit.to.build);
    let Some(found) = survey.installed.get(path) else {
        return is_aside || (*was == Was::Pak && survey.staged.contains_key(path));
    };
    // The player or the old game may well have made one, and it does that game no harm.
    let is_empty = matches!(found, Found::Folder) || found.as_file().is_some_and(|it| it.len == 0);
    if *was == Was::Nothing && is_empty {
        return false;
    }
    let is_new = new.find(path).is_some_and(|new| found.is(new));
    let mut old = commit.earlier().filter_map(|build| survey.entry_at(path, build));
    nearness(path, new, survey) > planned.nearness
        && !old.any(|old| found.is(old) && found.has_mode_of(old))
        && (*was != Was::Theirs || is_aside || is_new)
}

/// How many of the release's pieces are in place, one more if all is, and one more for its mode.
/// Whatever an update puts at a path is nearer to the release, and a player's edit is not.
fn nearness(path: &str, new: &Build, survey: &Survey) -> usize {
    let Some((new, found)) = new.find(path).zip(survey.installed.get(path)) else { return 0 };
    let whole = if found.is(new) { 1 + usize::from(found.has_mode_of(new)) } else { 0 };
    whole + found.as_file().map_or(0, |file| agreeing(new, file))
}

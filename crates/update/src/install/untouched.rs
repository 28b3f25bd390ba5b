//! Takes back the record of an update that ended before its first change to the game.
//!
//! The record must say "begun" before that change, so it may say so of a game that is untouched. Such
//! a game can be played, and a withdrawal must still keep the release out.
//!
//! The player may have done anything since. So only the paths that the update was to change count,
//! and there only what the update would have left: something of the release, or an old file that
//! has reached the updater's folder.

use std::path::PathBuf;
use std::sync::Arc;

use patchswarm_trust::PatchId;
use serde::{Deserialize, Serialize};

use super::Job;
use super::changes::{Changes, Fate};
use super::disk::SET_ASIDE;
use super::download::Supply;
use super::found::{Found, FoundFile};
use super::reading::{is_folder, is_present};
use super::record::{self, Installed, Record};
use super::rewrite::Rewrite;
use super::room::agreeing;
use super::survey::Survey;
use crate::Error;
use crate::format::{Build, Entry, is_listable};

pub(super) const NAME: &str = "before";
/// It stands in for a note that has rotted, and means nothing once that is gone.
pub(super) const COPY: &str = "before.copy";

/// Kept until the game is known to have changed, or not to have.
#[derive(Serialize, Deserialize)]
struct Before {
    release: PatchId,
    /// The one that says "begun" has replaced this.
    record: Option<record::Kept>,
    /// What that record said, or else the pin.
    installed: Option<Installed>,
    /// Where the player's own files were to go.
    shelf: u64,
    paths: Vec<Planned>,
}

/// A path that the update was to change.
#[derive(Serialize, Deserialize)]
struct Planned {
    path: String,
    was: Was,
    nearness: usize,
    /// What the installed version has there.
    old: Vec<Arc<Entry>>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Was {
    Nothing,
    Folder,
    /// It was to be rewritten in place, in the stage.
    Pak,
    /// It was to be set aside.
    Theirs,
    Other,
}

#[derive(Clone, Copy, PartialEq)]
enum Judged {
    Changed,
    /// The disk cannot tell, as when a file cannot be read. All stays as it is, for a later run to judge.
    InDoubt,
    TakenBack,
    /// The same, and a folder was made again, so the survey is no longer true.
    Remade,
}

impl Job<'_> {
    /// To be called before the record says that this release has begun.
    pub(super) fn keep_what_was_before(
        &self,
        changes: &Changes,
        paks: &[&str],
        survey: &Survey,
    ) -> Result<(), Error> {
        if self.is_in_doubt
            && let Some(mut before) = self.recall_before()?
        {
            let paths = before.paths.iter_mut().filter(|it| paks.contains(&&*it.path));
            paths.for_each(|planned| planned.was = Was::Pak);
            return self.keep_before(&before);
        }
        if self.has_begun() {
            return Ok(());
        }
        let (earlier, new) = (self.earlier_builds(survey), &self.release.index().build);
        let planned = |path: &str| {
            let was = match survey.installed.get(path) {
                None => Was::Nothing,
                Some(Found::Folder) => Was::Folder,
                _ if paks.contains(&path) => Was::Pak,
                _ if changes.cleared.get(path) == Some(&Fate::SetAside) => Was::Theirs,
                _ => Was::Other,
            };
            let old = earlier.iter().filter_map(|build| survey.entry_at(path, build));
            let old = old.map(|entry| Arc::new(entry.clone())).collect();
            Planned { path: path.into(), was, nearness: nearness(path, new, survey), old }
        };
        let marked = changes.marked.iter().map(|&(path, _)| path);
        let before = Before {
            release: self.release.manifest().id(),
            record: self.record.as_ref().map(Record::to_kept),
            installed: self.last_installed(),
            shelf: self.unused_shelf()?,
            paths: changes.paths().chain(marked).map(planned).collect(),
        };
        self.keep_before(&before)
    }

    /// To be called before files that were taken out of these paths are cleared away, since they are
    /// the only sign of who took them. They lie in `folders`.
    pub(super) fn note_taking<'p>(
        &self,
        paths: impl Iterator<Item = &'p String>,
        folders: &[PathBuf],
    ) -> Result<(), Error> {
        let disk = self.disk;
        if !is_present(&disk.own(NAME))? {
            return Ok(());
        }
        for path in paths {
            if !disk.reaches(path)? || !is_present(&disk.listed(path))? {
                // Their new names must be safe before the old ones are gone.
                disk.sync_all(&folders.iter().cloned().collect())?;
                disk.sync_way_to(&disk.own(SET_ASIDE))?;
                return self.note_change_at(path);
            }
        }
        Ok(())
    }

    /// The change is synced first, or a power cut could undo it and leave the note forgotten.
    fn note_change_at(&self, path: &str) -> Result<(), Error> {
        let way = path.match_indices('/').map(|(at, _)| &path[..at]);
        for folder in way.chain([""]) {
            if self.disk.reaches(folder)? && is_folder(&self.disk.listed(folder))? {
                self.disk.sync(&self.disk.listed(folder))?;
            }
        }
        self.forget_before()
    }

    fn keep_before(&self, before: &Before) -> Result<(), Error> {
        [COPY, NAME].iter().try_for_each(|name| self.disk.keep(name, before))
    }

    fn forget_before(&self) -> Result<(), Error> {
        self.disk.forget(NAME)?;
        self.disk.remove(&self.disk.own(COPY))
    }

    /// The note of the release that is on record as begun.
    fn recall_before(&self) -> Result<Option<Before>, Error> {
        let begun = self.record.as_ref().map(|it| &it.installed).filter(|it| !it.ready);
        let Some(begun) = begun else { return Ok(None) };
        let disk = self.disk;
        let before = match disk.recall_vital(NAME)? {
            None if is_present(&disk.own(NAME))? && disk.may_have_been(NAME, COPY)? => {
                disk.recall_vital(COPY)?
            }
            before => before,
        };
        Ok(before.filter(|before: &Before| {
            before.release == begun.release
                && before.paths.iter().all(|planned| is_listable(&planned.path))
        }))
    }

    /// Says whether the `survey` may no longer be true, because a folder was made again.
    pub(super) fn take_back_if_untouched(&mut self, survey: &Survey) -> Result<bool, Error> {
        self.is_in_doubt = false;
        let before = if self.has_begun() { self.recall_before()? } else { None };
        let Some(before) = before else { return Ok(false) };
        let judged = self.judge(before, &self.release.index().build, survey)?;
        self.is_in_doubt = judged == Judged::InDoubt;
        self.pace.heed_withdrawals(!self.must_finish());
        Ok(judged == Judged::Remade)
    }

    /// The same, if it is another release that is on record as begun. Says whether that has left no
    /// sign in the game, and this one may replace what was there before it.
    pub(super) fn take_back_another(&mut self) -> Result<bool, Error> {
        let is_in_reach = |it: &Before| !it.installed.as_ref().is_some_and(|it| self.is_older(it));
        if self.has_begun() || !self.recall_before()?.is_some_and(|it| is_in_reach(&it)) {
            return Ok(false);
        }
        if let Some(rewrite) = Rewrite::unfinished(self.disk)?
            && !(rewrite.is_undone(self.disk)? && rewrite.give_up(self.disk)?)
        {
            return Ok(false);
        }
        self.judge_taken()?;
        let begun = self.record.as_ref().and_then(|record| record.builds.last().cloned());
        let Some((before, begun)) = self.recall_before()?.zip(begun) else { return Ok(false) };
        let survey = Survey::take(self.disk, (&begun, &self.known_builds()), self.pace)?;
        let judged = self.judge(before, &begun, &survey)?;
        self.is_in_doubt = judged == Judged::InDoubt;
        Ok(judged != Judged::Changed)
    }

    /// `new` is the build of the release that is on record as begun.
    fn judge(&mut self, before: Before, new: &Build, survey: &Survey) -> Result<Judged, Error> {
        for planned in &before.paths {
            if self.is_our_work(planned, before.shelf, new, survey)? {
                return self.note_change_at(&planned.path).map(|()| Judged::Changed);
            }
        }
        let mut files = before.paths.iter().filter_map(|it| survey.file(&it.path));
        let added = before.paths.iter().filter(|it| it.was == Was::Nothing).map(|it| &*it.path);
        let strays: Vec<_> =
            added.filter(|it| new.find(it).is_some_and(|it| survey.has(it))).collect();
        // Another release's run clears those away itself, and need not call the game ready with them.
        if files.any(FoundFile::has_unreadable_piece) || !(strays.is_empty() || self.has_begun()) {
            return Ok(Judged::InDoubt);
        }
        // A power cut may have lost a file that we were moving, or the player has deleted it. Either
        // way nothing of the release is here, and yet the old game is not whole.
        let is_missing =
            |it: &&Planned| it.was != Was::Nothing && !survey.installed.contains_key(&it.path);
        let missing: Vec<_> = before.paths.iter().filter(is_missing).collect();
        let mut is_whole = missing.iter().all(|planned| planned.was == Was::Folder);
        let judged =
            if is_whole && !missing.is_empty() { Judged::Remade } else { Judged::TakenBack };
        for folder in missing {
            is_whole = is_whole
                && self.disk.reaches(&folder.path)?
                && self.disk.make_folder(&self.disk.listed(&folder.path))?;
        }
        // A killed run may have put a file back, and not synced that.
        let folders = survey.installed.iter().filter(|(_, it)| matches!(it, Found::Folder));
        let planned = before.paths.iter().filter(|it| it.was == Was::Folder).map(|it| &it.path);
        let folders = folders.map(|(path, _)| path).chain(planned).map(String::as_str).chain([""]);
        self.disk.sync_all(&folders.map(|path| self.disk.listed(path)).collect())?;
        self.keep_strays(&strays, new)?;
        let mut record = before.record.and_then(Record::from_kept);
        record.iter_mut().for_each(|old| old.installed.ready &= is_whole);
        self.take_back_pin(before.installed)?;
        self.set_record(record)?;
        self.forget_before().map(|()| judged)
    }

    fn is_our_work(
        &self,
        planned: &Planned,
        shelf: u64,
        new: &Build,
        survey: &Survey,
    ) -> Result<bool, Error> {
        let Planned { path, was, old, .. } = planned;
        let is_shelved = *was == Was::Theirs
            && is_present(&self.disk.own(&format!("{SET_ASIDE}/{shelf}/{path}")))?;
        let Some(found) = survey.installed.get(path) else {
            return Ok(is_shelved || (*was == Was::Pak && survey.staged.contains_key(path)));
        };
        // The player or the old game may well have made one, and it does that game no harm.
        let is_empty = matches!(found, Found::Folder | Found::File(FoundFile { len: 0, .. }));
        if *was == Was::Nothing && is_empty {
            return Ok(false);
        }
        let is_new = new.find(path).is_some_and(|new| found.is(new));
        Ok(nearness(path, new, survey) > planned.nearness
            && !old.iter().any(|old| found.is(old) && found.has_mode_of(old))
            && (*was != Was::Theirs || is_shelved || is_new))
    }

    /// A journal too is written before anything changes. Another release's is then given up unasked,
    /// since this run cannot learn whether that one is withdrawn.
    pub(super) fn finish_or_give_up(
        &self,
        rewrite: &Rewrite,
        supply: &mut dyn Supply,
    ) -> Result<(), Error> {
        // No update leaves a journal beside such a record. The player has put a backup over the game.
        if self.record.as_ref().is_some_and(|record| record.installed.ready) {
            return Rewrite::abandon(self.disk);
        }
        if rewrite.is_undone(self.disk)? {
            let is_unwanted = !self.has_begun()
                || self.wishes.only_to_finish
                || match supply.clearance() {
                    Err(error) if error.code() == patchswarm_runtime::Code::Withdrawn => true,
                    cleared => cleared.map(|_| false)?,
                };
            if is_unwanted && rewrite.give_up(self.disk)? {
                return Ok(());
            }
        }
        self.check_paths_unused(rewrite.paths())?;
        rewrite.finish(self.disk, self.pace).map(drop)
    }
}

/// How many of the release's pieces are in place, one more if all is, and one more for its mode.
/// Whatever an update puts at a path is nearer to the release, and a player's edit is not.
fn nearness(path: &str, new: &Build, survey: &Survey) -> usize {
    let Some((new, found)) = new.find(path).zip(survey.installed.get(path)) else { return 0 };
    let whole = if found.is(new) { 1 + usize::from(found.has_mode_of(new)) } else { 0 };
    whole + found.as_file().map_or(0, |file| agreeing(new, file))
}

//! Tells a half updated game that the player has deleted from one that the update itself has emptied.
//!
//! Only a mix is finished without a yes, and a deleted game is none. But a rewrite takes its paks out of the
//! folder, and a small game may have nothing else. Where the disk cannot tell who emptied the folder, the update is
//! finished, unless its release is known to be withdrawn.

use std::collections::BTreeSet;

use patchswarm_trust::PatchId;

use super::Job;
use super::changes::Changes;
use super::download::Supply;
use super::found::Found;
use super::notes::Note;
use super::rewrite::Rewrite;
use super::survey::Survey;
use crate::Error;
use crate::format::{Build, Kind};

/// Names the last release whose commit could leave the folder with no file of the game.
pub(super) const NOTE: &str = "emptying";

impl Job<'_> {
    /// Before the first change. `paks` are rewritten in place.
    pub(super) fn note_if_emptying(
        &self,
        changes: &Changes,
        paks: &BTreeSet<&str>,
        survey: &Survey,
    ) -> Result<(), Error> {
        let entries = self.release.index().build.entries().iter();
        let mut leaves =
            entries.filter(|it| it.kind != Kind::Folder && !survey.kept.contains(&it.path));
        let is_swapped = |path: &str| {
            survey.file(path).is_some()
                && !paks.contains(path)
                && !changes.cleared.contains_key(path)
        };
        // Those are away one at a time.
        let swapped = changes.placed.iter().filter(|it| is_swapped(&it.path)).count();
        match swapped > 1 || leaves.any(|it| survey.has(it)) || is_bare(survey) {
            true => Ok(()),
            false => self.disk.keep(NOTE, &self.release.manifest().id()),
        }
    }

    /// For the start of a run. An empty folder counts as deleted from now on if its release has been withdrawn,
    /// unless the update has taken every old file itself.
    pub(super) fn doubt_emptying(&self, supply: &dyn Supply) -> Result<(), Error> {
        let Some(commit) = self.record.state.commit().filter(|_| self.is_committing()) else {
            return Ok(());
        };
        if matches!(self.disk.read_note::<PatchId>(NOTE)?, Note::Absent)
            || supply.withdrawal()?.is_none()
        {
            return Ok(());
        }
        let (survey, rewrite) = (self.survey()?, Rewrite::unfinished(self.disk)?);
        let old = commit.earlier().flat_map(Build::leaves).map(|it| it.path.as_str());
        let old = BTreeSet::from_iter(old.filter(|it| !survey.kept.contains(*it)));
        let paks = BTreeSet::from_iter(rewrite.iter().flat_map(Rewrite::paths));
        let is_taken = |path: &&str| survey.staged.contains_key(*path);
        // The first change is on record, so a lone old file was the update's to take.
        let has_taken_all = old.len() == 1 || old.is_subset(&paks) && old.iter().all(is_taken);
        if is_bare(&survey) && !has_taken_all { self.disk.forget(NOTE) } else { Ok(()) }
    }

    /// For a game that is on record as committing.
    pub(super) fn is_deleted(&self, survey: &Survey) -> Result<bool, Error> {
        let begun = self.record.state.version().map(|it| it.release);
        Ok(is_bare(survey)
            && match self.disk.read_note::<PatchId>(NOTE)? {
                Note::Present(release) if Some(release) != begun => true,
                Note::Absent => true,
                Note::Present(_) | Note::Unknown => self.has_placed_any(survey),
            })
    }

    /// Whether one of the commit's files has left the stage. The update had then begun to fill the folder again.
    fn has_placed_any(&self, survey: &Survey) -> bool {
        let entries = self.record.state.commit().into_iter().flat_map(|it| it.to.build.entries());
        let mut files = entries.filter(|it| it.size() > 0 && !survey.kept.contains(&it.path));
        files.any(|it| !survey.staged.contains_key(&it.path))
    }
}

/// Whether only folders and the player's own files were found.
fn is_bare(survey: &Survey) -> bool {
    let mut found = survey.installed.iter();
    found.all(|(path, it)| matches!(it, Found::Folder) || survey.kept.contains(path))
}

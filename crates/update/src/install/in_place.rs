//! Begins a [rewrite](super::rewrite), once the rest of the update is sure to need nothing more.

use std::collections::BTreeSet;

use super::changes::Changes;
use super::rewrite::{self, Rewrite};
use super::survey::Survey;
use super::{Job, found};
use crate::Error;

impl Job<'_> {
    pub(super) fn is_rest_staged(
        &self,
        rewrite: &Rewrite,
        changes: &Changes,
    ) -> Result<bool, Error> {
        let (paks, pace) = (BTreeSet::from_iter(rewrite.paths()), self.pace.untold());
        let piece_len = self.release.index().build.piece_len();
        for entry in changes.placed.iter().filter(|it| it.size() > 0 && !paks.contains(&*it.path)) {
            if !found::holds(&self.disk.staged(&entry.path), entry, piece_len, &pace)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The files that stay, and those that the rewrite reads.
    pub(super) fn is_rest_unchanged(
        &self,
        rewrite: &Rewrite,
        survey: &Survey,
    ) -> Result<bool, Error> {
        let staying = self.release.index().build.entries().iter().filter(|it| survey.has(it));
        for path in staying.map(|entry| &*entry.path).chain(rewrite.sources()) {
            if !self.is_unchanged(path, survey)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn rewrite(
        &mut self,
        rewrite: &Rewrite,
        changes: &Changes,
        survey: &Survey,
    ) -> Result<(), Error> {
        let (disk, before, installed) = (self.disk, self.record.clone(), self.last_installed());
        self.mark_unready(changes, &Vec::from_iter(rewrite.paths()), survey)?;
        rewrite.begin(disk)?;
        let finished = rewrite.finish(disk, self.pace);
        let is_refused = finished.as_ref().is_err_and(rewrite::is_refusal);
        // Otherwise the journal still needs whatever lies unjudged.
        let is_refused = is_refused && Rewrite::unfinished(disk)?.is_none();
        if finished.is_ok() || is_refused {
            self.judge_taken()?;
        }
        // The paks are back in their places, so the game is as playable as it was.
        if (is_refused || matches!(finished, Ok(false))) && rewrite.is_undone(disk)? {
            self.take_back_pin(installed)?;
            self.set_record(before)?;
        }
        finished.map(drop)
    }
}

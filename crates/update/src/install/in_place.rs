//! Begins a [rewrite](super::rewrite), once the rest of the update is sure to need nothing more.

use std::collections::BTreeSet;

use super::changes::Changes;
use super::download::Supply;
use super::finding::Finding;
use super::rewrite::{self, Rewrite};
use super::survey::Survey;
use super::{Job, found};
use crate::Error;

impl Job<'_> {
    /// Returns false if it was only a pause that kept it from beginning. `bytes` is the room that it takes.
    pub(super) fn rewrite(
        &mut self,
        (rewrite, bytes): (&Rewrite, u64),
        (survey, finding): (&Survey, &Finding),
        supply: &mut dyn Supply,
    ) -> Result<bool, Error> {
        let disk = self.disk;
        // Asked early too, so that the game stays playable while the next plan is made.
        if !rewrite.may_begin(disk)? {
            return Ok(true);
        }
        // Once a pak is out from under its name, a game that is running would stop the commit.
        self.sync_staying(survey)?.keep([]);
        let changes = self.changes(survey)?;
        if !changes.marked.is_empty() && self.learn_modes()? {
            self.check_markable(&changes)?;
        }
        let is_staged = self.is_rest_staged(rewrite, &changes)?;
        let leave = self.take_a_last_look((&changes, survey, finding), supply)?;
        // There is no way back, so the stage and the download must have been seen since.
        if survey.is_stale(self.pace) {
            return Ok(false);
        }
        // The game may have been played meanwhile, and no second download can be counted on.
        if !is_staged || !self.is_rest_unchanged(rewrite, survey)? {
            return Ok(true);
        }
        self.check_room_left(bytes)?;
        self.announce(leave, &changes, &rewrite.paths().collect(), survey)?;
        rewrite.begin(disk)?;
        match rewrite.finish(disk, self.pace) {
            Ok(_) => self.judge_taken().map(|()| true),
            // The paks are back in their places, so the game is as playable as it was.
            Err(error) if rewrite::is_refusal(&error) => self.turn_back().and(Err(error)),
            Err(error) => Err(error),
        }
    }

    fn is_rest_staged(&self, rewrite: &Rewrite, changes: &Changes) -> Result<bool, Error> {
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
    fn is_rest_unchanged(&self, rewrite: &Rewrite, survey: &Survey) -> Result<bool, Error> {
        let staying = self.release.index().build.entries().iter().filter(|it| survey.has(it));
        for path in staying.map(|entry| &*entry.path).chain(rewrite.sources()) {
            if !self.is_unchanged(path, survey)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

//! Begins a [rewrite](super::rewrite), once the rest of the update is sure to need nothing more.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::download::Supply;
use super::finding::Finding;
use super::found::Found;
use super::known::Presume;
use super::rewrite::{self, Rewrite};
use super::survey::Survey;
use super::{Job, Outcome, found};
use crate::Error;

impl Job<'_> {
    /// `bytes` is the room that it takes.
    pub(super) fn rewrite(
        &mut self,
        (rewrite, bytes): (&Rewrite, u64),
        (survey, finding, presume): (&Survey, &Finding, Presume),
        supply: &mut dyn Supply,
    ) -> Result<Outcome, Error> {
        let disk = self.disk;
        // Asked early too, so that the game stays playable while the next plan is made.
        if !rewrite.may_begin(disk)? {
            return Ok(Outcome::Setback);
        }
        // Once a pak is out from under its name, a game that is running would stop the commit.
        self.sync_staying(survey)?.keep([]);
        let changes = self.changes(survey)?;
        if !changes.marked.is_empty() && self.learn_modes()? {
            self.check_markable(&changes)?;
        }
        found::settle_staged(disk)?;
        let checked = self.survey_after(Some(survey), presume)?;
        let paks = BTreeSet::from_iter(rewrite.paths());
        let mut rest = changes.placed.clone();
        rest.retain(|entry| !paks.contains(&*entry.path));
        let mut staying = self.release.index().build.entries().iter().filter(|it| survey.has(it));
        let is_rest_right = checked.has_staged(&rest) && staying.all(|it| checked.has(it));
        let leave = self.take_a_last_look((&changes, survey, finding), supply)?;
        // There is no way back, so the stage and the download must have been seen since.
        if survey.is_stale(self.pace) {
            return Ok(Outcome::Paused);
        }
        // The game may have been played meanwhile, and no second download can be counted on.
        if !is_rest_right || !self.is_rest_unchanged(rewrite, survey)? {
            return Ok(Outcome::Setback);
        }
        self.check_room_left(bytes)?;
        self.announce(leave, &changes, &paks, survey)?;
        rewrite.begin(disk)?;
        let mut checked = checked.into_recent();
        if presume == Presume::All {
            checked.rewritten = rewrite.unwritten_pieces();
        }
        let (finished, mut untouched) = disk.guards.during(
            || rewrite.finish(disk, &checked.rewritten, self.pace),
            |pak, path| found::settle(pak).ok().and_then(|()| found::look(path).ok()?),
        );
        if !untouched.is_empty() {
            for (path, unwritten) in rewrite.unwritten_pieces() {
                if let Some(Found::File(mut pak)) = untouched.remove(&disk.staged(&path)) {
                    Arc::make_mut(&mut pak).pieces = unwritten;
                    checked.staged.insert(path, Found::File(pak));
                }
            }
        }
        match finished {
            Ok(true) => self.judge_taken().map(|()| Outcome::Made(checked.into(), None)),
            Ok(false) => self.judge_taken().map(|()| Outcome::Setback),
            // The paks are back in their places, so the game is as playable as it was.
            Err(error) if rewrite::is_refusal(&error) => self.turn_back().and(Err(error)),
            Err(error) => Err(error),
        }
    }

    /// The files that stay, and those that the rewrite reads.
    fn is_rest_unchanged(&self, rewrite: &Rewrite, survey: &Survey) -> Result<bool, Error> {
        let staying = self.release.index().build.entries().iter().filter(|it| survey.has(it));
        // Nothing is known of those that are left to the game.
        let staying = staying.filter(|it| !survey.in_play.contains(survey.spelled(&it.path)));
        for path in staying.map(|entry| &*entry.path).chain(rewrite.sources()) {
            if !self.is_unchanged(path, survey)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

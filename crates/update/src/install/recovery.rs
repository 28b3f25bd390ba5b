//! Clears up after a run that was cut short, before this one looks at the game.

use patchswarm_runtime::files::{self, FileContext};

use super::download::Supply;
use super::finding::Finding;
use super::reading::is_present;
use super::rewrite::Rewrite;
use super::state::{Progress, State};
use super::taking::Trusted;
use super::{Job, found, migrate};
use crate::Error;
use crate::format::Kind;

impl Job<'_> {
    pub(super) fn recover(&mut self, supply: &mut dyn Supply) -> Result<(), Error> {
        if !matches!(self.record.state, State::Unrecorded(_))
            && let Err(error) = self.record.mend(self.disk)
        {
            tracing::warn!(%error, "the record of what is installed is kept only once");
        }
        // Another release's is given up unasked, since this run cannot learn whether that is withdrawn.
        if !self.is_committing() {
            self.give_up_rewrite()?;
        }
        if let Some(rewrite) = Rewrite::unfinished(self.disk)? {
            self.finish_rewrite(&rewrite, supply)?;
        }
        migrate::unpack_download(self.disk, self.release.manifest())?;
        self.judge_taken()?;
        if !self.is_committing() {
            if self.record.state.intent().is_some() {
                self.turn_back_if_untouched()?;
            }
            self.put_back_staged()?;
        } else if self.has_only_added_to_a_game() && !self.has_a_prompt_yes(supply)? {
            self.turn_back()?;
        }
        self.take_the_stage()
    }

    fn has_only_added_to_a_game(&self) -> bool {
        self.record
            .state
            .half_done()
            .is_some_and(|it| it.only_adds() && it.earlier().next().is_some())
    }

    /// Without one, a game that could be played must not stay on record as half updated while the update waits.
    fn has_a_prompt_yes(&self, supply: &mut dyn Supply) -> Result<bool, Error> {
        match self.pace.wait_for(|| supply.prompt_clearance()) {
            Err(Error::ChannelExpired | Error::Runtime(patchswarm_runtime::Error::Unconfirmed)) => {
                Ok(false)
            }
            cleared => cleared.map(|_| true),
        }
    }

    pub(super) fn has_rewrite(&self) -> Result<bool, Error> {
        Ok(Rewrite::unfinished(self.disk)?.is_some())
    }

    /// Unless it has taken a pak from the game.
    pub(super) fn give_up_rewrite(&self) -> Result<(), Error> {
        match Rewrite::unfinished(self.disk)? {
            // No update leaves a journal beside such a record. The player has put a backup over the game.
            Some(_) if matches!(self.record.state, State::Holds(_)) => Rewrite::abandon(self.disk),
            Some(rewrite) if rewrite.has_spared_the_game(self.disk)? => rewrite.give_up(self.disk),
            _ => Ok(()),
        }
    }

    /// A journal too is written before anything changes, so its first change may be still to come.
    fn finish_rewrite(&mut self, rewrite: &Rewrite, supply: &mut dyn Supply) -> Result<(), Error> {
        if rewrite.has_spared_the_game(self.disk)? {
            let finding = match self.record.state.intent() {
                Some(_) => Finding::Untouched,
                None => self.judge(&self.survey()?)?,
            };
            if !matches!(finding, Finding::Mixed) && !self.has_a_prompt_yes(supply)? {
                return rewrite.give_up(self.disk);
            }
        }
        self.check_paths_unused(rewrite.paths())?;
        rewrite.finish(self.disk, &Trusted::new(), self.pace).map(drop)
    }

    /// If another release has left the game mixed, its finished files are put where it meant them
    /// to be. One of them may be the only copy of a pak, from which this release has a delta.
    fn put_back_staged(&self) -> Result<(), Error> {
        let begun = self.record.state.commit().filter(|it| it.progress == Progress::Begun);
        let Some(commit) = begun.filter(|_| !self.is_committing()) else { return Ok(()) };
        let (disk, build) = (self.disk, &commit.to.build);
        for entry in build.entries().iter().filter(|it| matches!(it.kind, Kind::File { .. })) {
            let (staged, listed) = (disk.staged(&entry.path), disk.listed(&entry.path));
            if !is_present(&staged)? || !disk.reaches(&entry.path)? || is_present(&listed)? {
                continue;
            }
            disk.sync(&staged)?;
            files::forget_cached(&staged).to("read", &staged)?;
            if found::holds(&staged, entry, build.piece_len(), self.pace)?
                && disk.try_rename(&staged, &listed)?
            {
                disk.sync(listed.parent().unwrap_or(disk.root()))?;
            }
        }
        Ok(())
    }
}

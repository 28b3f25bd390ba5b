//! Which releases may replace what an install holds.
//!
//! Without a pin anyone can sign anything, so the other rules catch only mistakes: the wrong
//! folder, a failed build, an add-on, or a manifest from a cache that is behind.

use super::profile::Profile;
use super::state::Version;
use super::survey::Survey;
use super::{Job, Wishes};
use crate::Error;

impl Job<'_> {
    /// Refuses the release, or else keeps the pin, the ledger, the channel and the choice of parts.
    pub(super) fn admit(&mut self, wishes: &Wishes) -> Result<(), Error> {
        self.read_pin(wishes.is_pinned)?;
        if !self.is_committing() {
            let is_its_game = self.check_game(wishes);
            if is_its_game.is_err() && wishes.is_pinned {
                self.correct_stray_pin()?;
            }
            is_its_game?;
            // The later one may never have reached the game, or the player may have gone back by hand.
            if let Some(commit) = self.record.state.commit()
                && self.steps_back(&commit.to.version, wishes)?
            {
                self.turn_back()?;
            }
            self.check_order(wishes)?;
        }
        self.keep_profile(wishes)?;
        self.keep_choice(wishes.parts.as_ref())
    }

    /// Also rewrites a copy that is damaged, and migrates the notes of an earlier program.
    fn keep_profile(&mut self, wishes: &Wishes) -> Result<(), Error> {
        let before = Profile::read(self.disk)?;
        let mut after = before.clone();
        after.note_arrival(self.disk, self.release, &self.record.state)?;
        self.keep_pin(wishes.is_pinned, &mut after);
        let id = self.release.manifest().id();
        let can_wait = self.record.state.version().is_some_and(|it| it.release == id)
            && (after.pin, &after.handovers) == (before.pin, &before.handovers);
        match after.replace(&before, self.disk) {
            // A full disk must not fail a game that is up to date, or half updated.
            Err(error) if error.is_disk_full() && can_wait => Ok(()),
            written => written,
        }
    }

    /// Refuses the same games and steps back, and writes nothing.
    pub(super) fn would_admit(&self, wishes: &Wishes) -> Result<(), Error> {
        if self.is_committing() {
            return Ok(());
        }
        let replace = wishes.replace || self.is_where_the_mix_began();
        self.check_game(&Wishes { replace, ..wishes.clone() })?;
        self.check_order(wishes)
    }

    fn check_game(&self, wishes: &Wishes) -> Result<(), Error> {
        let offered = &self.release.index().product;
        match self.record.state.version().filter(|it| it.product != *offered) {
            Some(Version { product, .. }) => {
                Err(Error::OtherProduct { installed: product.clone(), offered: offered.clone() })
            }
            None => self.check_kin(&self.record.state.builds(), wishes),
        }
    }

    fn check_order(&self, wishes: &Wishes) -> Result<(), Error> {
        // A rewrite that could not be given up has reached the game.
        let state = &self.record.state;
        let Some(version) = (if self.has_rewrite()? { state.version() } else { state.reached() })
        else {
            return Ok(());
        };
        let (installed, offered) = (version.name.clone(), self.release.index().version.clone());
        match self.release.manifest().followed() {
            _ if !self.steps_back(version, wishes)? => Ok(()),
            Some(_) => Err(Error::OtherChannel { installed, offered }),
            None => Err(Error::Older { installed, offered }),
        }
    }

    /// Whether this is a step back from that version, which the caller has not allowed.
    fn steps_back(&self, installed: &Version, wishes: &Wishes) -> Result<bool, Error> {
        let manifest = self.release.manifest();
        // Naming another key starts afresh: that publisher may count otherwise.
        let starts_afresh = wishes.is_pinned && !manifest.matches_pin(installed.publisher);
        let only_fetches = !self.applies && manifest.followed().is_some();
        let is_excused = wishes.allow_older
            || starts_afresh
            || only_fetches
            || installed.release == manifest.id();
        Ok(!is_excused && self.is_behind(installed)?)
    }

    /// Whether a game of no known version has a file of which this manifest knows no such form, so that it may
    /// be a later one. A channel names the release that is meant, whatever is here.
    pub(super) fn may_be_later(&self, survey: &Survey, wishes: &Wishes) -> Result<bool, Error> {
        let index = self.release.index();
        if wishes.allow_older
            || self.record.state.version().is_some()
            || self.release.manifest().followed().is_some()
        {
            return Ok(false);
        }
        for file in index.build.ends().filter(|it| !index.kept.contains(&it.path)) {
            if survey.file(&file.path).is_some() && !self.is_known(&file.path, survey)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

//! Which releases may replace what an install holds.
//!
//! Without a pin anyone can sign anything, so the other rules catch only mistakes: the wrong
//! folder, a failed build, an add-on, or a manifest from a cache that is behind.

use super::channels::Seen;
use super::state::{State, Version};
use super::times::seen_by_the_game;
use super::{Job, Wishes};
use crate::Error;
use crate::format::Build;

impl Job<'_> {
    /// Refuses the release, or else keeps the pin, the channel and the choice of parts.
    pub(super) fn admit(&mut self, wishes: &Wishes) -> Result<(), Error> {
        self.read_pin(wishes.is_pinned)?;
        if !self.is_committing() {
            let recorded = self.record.state.builds();
            let is_its_game = self.check_product().and_then(|()| self.check_kin(&recorded, wishes));
            if is_its_game.is_err() && wishes.is_pinned {
                self.correct_stray_pin()?;
            }
            is_its_game?;
            self.check_arrival(wishes)?;
            self.check_not_older(wishes)?;
        }
        if let Some(channel) = self.release.manifest().channel() {
            Seen::note(self.disk, channel)?;
        }
        self.keep_arrival()?;
        self.keep_pin(wishes.is_pinned)?;
        self.keep_choice(wishes.parts.as_ref())
    }

    pub(super) fn check_product(&self) -> Result<(), Error> {
        let offered = &self.release.index().product;
        match self.record.state.version().filter(|it| it.product != *offered) {
            Some(Version { product, .. }) => {
                Err(Error::OtherProduct { installed: product.clone(), offered: offered.clone() })
            }
            None => Ok(()),
        }
    }

    /// Refuses a release that would take away most of the files of these builds that are here. A part that the
    /// player drops does not count, and a sealed release is judged once it is open.
    pub(super) fn check_kin(&self, builds: &[&Build], wishes: &Wishes) -> Result<(), Error> {
        let (index, mut is_refused) = (self.release.whole(), false);
        let is_judged = !wishes.replace && !self.release.is_sealed();
        for build in builds.iter().filter(|it| is_judged && it.size() > 0) {
            let mut here = Vec::new();
            // Asked first of the whole build, which needs no look at the disk.
            if index.follows(build.entries().iter().map(|entry| &**entry)) {
                return Ok(());
            }
            for entry in build.entries().iter().filter(|entry| entry.size() > 0) {
                here.extend(seen_by_the_game(self.disk, &entry.path)?.map(|_| &**entry));
            }
            is_refused |= !index.follows(here);
        }
        let (install, offered) = (self.disk.root().into(), index.version.clone());
        match index.build.size() {
            _ if !is_refused => Ok(()),
            0 => Err(Error::EmptyRelease { install, offered }),
            _ => Err(Error::OtherGame { install, offered }),
        }
    }

    fn check_not_older(&mut self, wishes: &Wishes) -> Result<(), Error> {
        let offered = Version::of(self.release, false);
        let may_go_back = wishes.allow_older || self.channel_may_go_back()?;
        let newer = |version: Option<&Version>| {
            // Naming another key starts afresh: that publisher may count otherwise.
            let is_in_line = |it: &&Version| it.publisher == offered.publisher || !wishes.is_pinned;
            let newer = version.filter(is_in_line).filter(|it| it.number > offered.number);
            newer.filter(|_| !may_go_back).map(|it| it.name.clone())
        };
        // The newer one may never have reached the game, or the player may have gone back by hand.
        if matches!(self.record.state, State::Committing(_))
            && newer(self.record.state.version()).is_some()
        {
            self.turn_back()?;
        }
        // A rewrite that could not be given up has reached it.
        let state = &self.record.state;
        match newer(if self.has_rewrite()? { state.version() } else { state.reached() }) {
            Some(installed) => Err(Error::Older { installed, offered: offered.name }),
            None => Ok(()),
        }
    }
}

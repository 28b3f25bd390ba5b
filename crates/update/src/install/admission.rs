//! Which releases may replace what an install holds.
//!
//! Without a pin anyone can sign anything, so the other rules catch only mistakes: the wrong
//! folder, a failed build, an add-on, or a manifest from a cache that is behind.

use std::cmp::Ordering;

use super::channels::Seen;
use super::choice::Choice;
use super::order::{Facts, StepBack};
use super::state::Version;
use super::survey::Survey;
use super::{Job, Wishes};
use crate::{Error, Report};

impl Job<'_> {
    /// Refuses the release, or else keeps the pin, the channel and the choice of parts.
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
                && self
                    .step_back(&commit.to.version, wishes, || wishes.latest.is_confirmed())?
                    .is_some()
            {
                self.turn_back()?;
            }
            self.check_order(wishes)?;
        }
        Seen::note_beside(self.disk, self.release.manifest().via(), &self.record.state)?;
        let before = super::Profile::read(self.disk)?;
        let mut p = before.clone();
        self.keep_pin(wishes.is_pinned, &mut p);
        p.replace(&before, self.disk)?;
        self.keep_choice(wishes.parts.as_ref())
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
        let tell = &self.pace.tell;
        let tell = |report| tell(Report::Peer(Box::new(report)));
        let is_latest = || wishes.latest.is_confirmed_in_time(&tell);
        match self.step_back(version, wishes, is_latest)? {
            Some(StepBack::LowerNumber) => Err(Error::Older { installed, offered }),
            Some(StepBack::OtherChannel) => Err(Error::OtherChannel { installed, offered }),
            None => Ok(()),
        }
    }

    /// A step back from that version, unless the caller allows it.
    fn step_back(
        &self,
        installed: &Version,
        wishes: &Wishes,
        is_latest: impl FnOnce() -> Result<bool, Error>,
    ) -> Result<Option<StepBack>, Error> {
        let (manifest, index) = (self.release.manifest(), self.release.whole());
        let channel = manifest.channel();
        // Naming another key starts afresh: that publisher may count otherwise.
        let starts_afresh = wishes.is_pinned && !manifest.is_from(installed.publisher);
        let only_fetches = !self.applies && channel.is_some();
        if wishes.allow_older || starts_afresh || only_fetches || installed.release == manifest.id()
        {
            return Ok(None);
        }
        let seen = Seen::read(self.disk)?;
        match self.order_by_unlock(installed, &seen)? {
            Some(Ordering::Greater) => return Ok(None),
            Some(Ordering::Less) if channel.is_none() => return Ok(Some(StepBack::LowerNumber)),
            _ => {}
        }
        let (own, others): (Vec<_>, Vec<_>) = seen
            .homes_of(installed.release)
            .partition(|it| manifest.via().is_some_and(|via| it.is_of(via)));
        let mut other_homes = Vec::from_iter(others.into_iter().map(|it| it.channel));
        // A key that has been handed over speaks for no other channel.
        other_homes
            .retain(|it| !manifest.is_from(it.publisher()) || it.publisher() == manifest.signer());
        let builds = self.record.state.builds();
        let facts = Facts {
            installed: installed.release,
            installed_number: installed.number,
            is_home: !own.is_empty()
                || other_homes.is_empty()
                    && manifest.via().is_some_and(|it| seen.may_have_brought(it, installed)),
            other_homes: &other_homes,
            was_preloaded_past_it: manifest.via().is_some_and(|it| seen.latest_of(it).is_some())
                && Choice::read(self.disk)?.was_sealed(installed.release),
            offered_number: index.number,
            channel,
            is_a_successor: self.release.key().is_some()
                || builds.iter().any(|it| index.has_a_delta_from(it)),
            updates_an_ancestor: self.descends_from(installed, index.builds().skip(1))?,
            web_confirms: manifest.terms().web_confirms,
        };
        facts.step_back(|| self.is_listed_as_withdrawn(installed.release), is_latest)
    }

    /// Whether a withdrawal lies beside that release's manifest, where the channel has it.
    pub(super) fn is_listed_as_withdrawn(&self, release: patchswarm_trust::PatchId) -> bool {
        self.release
            .listed_beside(release, &self.pace.controls)
            .is_some_and(|it| it.withdrawal().is_some())
    }

    /// Whether a game of no known version has a file of which this manifest knows no such form, so that it may
    /// be a later one. A channel names the release that is meant, whatever is here.
    pub(super) fn may_be_later(&self, survey: &Survey, wishes: &Wishes) -> Result<bool, Error> {
        let index = self.release.index();
        if wishes.allow_older
            || self.record.state.version().is_some()
            || self.release.manifest().channel().is_some()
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

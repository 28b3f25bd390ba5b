//! The player's parts, and a sealed release's key.
//!
//! A choice of parts is kept under its own release until that release commits, and only then becomes the game's. An
//! update's is [`Pending`] here, and a fetch's lies with [its objects](Reserved). The record says when one has committed,
//! so no crash can leave the game with the choice of a release that it lacks.

use std::collections::BTreeSet;

use patchswarm_runtime::Controls;
use patchswarm_trust::{Manifest, PatchId};

use super::disk::Disk;
use super::pace::Pace;
use super::profile::{Choice, Game, Pending, Profile, Reserved};
use super::record::Record;
use super::state::{Held, Version};
use crate::format::{Build, Prints};
use crate::{Error, Parts, Release};

impl Game {
    pub(super) fn of(version: &Version, build: &Build) -> Self {
        Self(version.release, Prints::of(build).contents)
    }
}

impl Pending {
    /// A later release may be a hotfix of the old game, which must lose none of its `installed` parts by it.
    fn counts_for(&self, release: &Release, installed: &Parts) -> bool {
        let is_for_the_game = self.found.is_some_and(|it| it.0 == self.release);
        let keeps_all = || release.numbers(&self.parts).is_superset(&release.numbers(installed));
        self.is_named
            && (self.release == release.manifest().id()
                || self.place.has_a_delta_to(release)
                || self.place.is_resumed_by(release) && (is_for_the_game || keeps_all()))
    }
}

impl Choice {
    pub(crate) fn read(disk: &Disk) -> Result<Self, Error> {
        let mut choice = Self::as_written(disk)?;
        if !choice.pending.is_empty()
            && let Some(record) = Record::read(disk)?
            && let Some(held) = record.state.playable()
        {
            choice.adopt_for(&held.version, &held.build);
        }
        Ok(choice)
    }

    pub(super) fn as_written(disk: &Disk) -> Result<Self, Error> {
        let lost = Self { is_lost: true, ..Self::default() };
        Ok(Profile::read_if_sound(disk)?.map_or(lost, |it| it.choice))
    }

    pub(super) fn write(mut self, disk: &Disk) -> Result<(), Error> {
        Profile::change(disk, |profile| {
            profile.fetched.forget_choices(&std::mem::take(&mut self.ended));
            profile.choice = Self { is_lost: false, ..self };
        })
    }

    /// For a game that has become this.
    pub(super) fn adopt_for(&mut self, version: &Version, build: &Build) {
        let game = Game::of(version, build);
        self.adopt(|it| it.release == game.0 && it.found != Some(game));
    }

    /// The last choice that has committed becomes the game's, and ends those before it.
    pub(super) fn adopt(&mut self, has_committed: impl Fn(&Pending) -> bool) {
        let count = self.pending.iter().rposition(has_committed).map_or(0, |place| place + 1);
        let Some(last) = self.pending.drain(..count).next_back() else { return };
        self.releases.entry(last.release).and_modify(|it| it.wanted = last.wanted);
        self.ended.extend(last.outranks);
        self.stand_ins.retain(|it| !last.parts.names().contains(it));
        self.parts = last.parts;
    }

    /// For an update that has succeeded, perhaps with no change to the game.
    pub(super) fn confirm(disk: &Disk, release: PatchId) -> Result<(), Error> {
        Self::change_pending(disk, |choice| choice.adopt(|it| it.release == release))
    }

    pub(super) fn cancel(disk: &Disk) -> Result<(), Error> {
        Self::change_pending(disk, |choice| choice.pending.clear())
    }

    /// For an update that lacks room for the parts that it has `asked` for, or has taken from a fetch.
    pub(super) fn refuse(
        disk: &Disk,
        release: &Release,
        asked: Option<&Parts>,
    ) -> Result<(), Error> {
        let is_refused = |it: &Pending, installed: &Parts| match it.is_named {
            true => it.counts_for(release, installed) && Some(&it.parts) == asked,
            false => it.release == release.manifest().id(),
        };
        Self::change_pending(disk, |choice| {
            choice.pending.retain(|it| !is_refused(it, &choice.parts));
            // An update that has waited for a key has noted them as a fetch's.
            choice.ended.extend(asked.map(|it| (release.manifest().id(), it.clone())));
        })
    }

    /// A fetch's choice for that release stays for its fix, unless an update has named other parts since.
    pub(super) fn withdraw(disk: &Disk, release: PatchId) -> Result<(), Error> {
        Self::change_pending(disk, |choice| {
            for it in choice.pending.extract_if(.., |it| it.release == release) {
                let is_overruled =
                    |fetch: &(_, _)| it.is_named && fetch.0 == release && fetch.1 != it.parts;
                choice.ended.extend(it.outranks.into_iter().filter(is_overruled));
            }
        })
    }

    /// For a fetch that names its parts, after all pending updates have named theirs.
    pub(super) fn yield_to(disk: &Disk, fetch: &(PatchId, Parts)) -> Result<(), Error> {
        Self::change_pending(disk, |choice| {
            choice.pending.iter_mut().for_each(|it| it.outranks.retain(|it| it != fetch));
        })
    }

    fn change_pending(disk: &Disk, change: impl FnOnce(&mut Self)) -> Result<(), Error> {
        if Self::as_written(disk)?.pending.is_empty() {
            return Ok(());
        }
        let mut choice = Self::read(disk)?;
        change(&mut choice);
        choice.write(disk)
    }

    /// Opens the release, if its key is out or has been used here.
    pub(crate) fn open(&self, manifest: &Manifest) -> Result<Release, Error> {
        let key = self.releases.get(&manifest.id()).and_then(|it| it.key);
        Release::maybe_sealed(manifest.clone(), key)
    }

    /// The parts that are `asked` for, or else those that were fetched for this release, or else the remembered ones.
    pub(crate) fn parts(
        &self,
        disk: Option<&Disk>,
        release: &Release,
        asked: Option<&Parts>,
        controls: &Controls,
    ) -> Result<BTreeSet<u8>, Error> {
        let mut reserved = Reserved::default();
        if let Some(disk) = disk.filter(|_| asked.is_none()) {
            reserved = Reserved::read(disk)?.seen_from(disk, release, &self.parts, controls)?;
        }
        self.numbers(disk, release, asked.or(self.fetched_for(release, &reserved)))
    }

    /// The same, for the install's own choice.
    pub(super) fn parts_for(
        disk: &Disk,
        release: &Release,
        asked: &Option<Parts>,
        pace: &Pace,
    ) -> Result<BTreeSet<u8>, Error> {
        Self::read(disk)?.parts(Some(disk), release, asked.as_ref(), &pace.controls)
    }

    /// What a fetch has named for this release, unless an update has named other parts since.
    pub(super) fn fetched_for<'r>(
        &self,
        release: &Release,
        reserved: &'r Reserved,
    ) -> Option<&'r Parts> {
        let later = self.pending.iter().filter(|it| it.counts_for(release, &self.parts));
        let mut outranked = later.flat_map(|it| &it.outranks).chain(&self.ended);
        let (id, parts) = reserved.last_choice_for(release, &self.parts)?;
        let has_all = parts.names().iter().all(|name| release.number(name).is_some());
        (has_all && !outranked.any(|it| it.0 == id && it.1 == *parts)).then_some(parts)
    }

    /// The parts that are `asked` for, or else the remembered ones. A remembered name may be missing, as
    /// after a rollback. But if all are, only a step back may take every part from the game,
    /// since refusing that would leave a bad release installed.
    pub(super) fn numbers(
        &self,
        disk: Option<&Disk>,
        release: &Release,
        asked: Option<&Parts>,
    ) -> Result<BTreeSet<u8>, Error> {
        let has_parts = !release.numbers(&Parts::All).is_empty();
        if let Some(disk) = disk.filter(|_| self.is_lost && has_parts && asked.is_none()) {
            return Err(Error::ChoiceDamaged(disk.root().into()));
        }
        let remembered = self.remembered_for(disk, release)?;
        let chosen = asked.unwrap_or(remembered);
        let numbers = release.numbers(chosen);
        let loses_all =
            numbers.is_empty() && has_parts && self.would_be_stripped_by(disk, release)?;
        let is_known =
            |name: &String| self.names.contains(name) || self.parts.names().contains(name);
        let mut missing = chosen.names().iter().filter(|name| release.number(name).is_none());
        if let Some(name) = missing.find(|name| loses_all || !is_known(name)) {
            let (version, parts) = (release.whole().version.clone(), release.whole().parts.clone());
            return Err(Error::NoSuchPart { version, name: name.clone(), parts });
        }
        Ok(&numbers | &self.renamed(disk, release, chosen)?)
    }

    /// For a release that has none of the chosen parts. A game whose own release has none either loses nothing.
    fn would_be_stripped_by(&self, disk: Option<&Disk>, release: &Release) -> Result<bool, Error> {
        Ok(installed(disk)?.is_none_or(|installed| {
            installed.number <= release.index().number
                && installed.release != release.manifest().id()
                && self.releases.get(&installed.release).is_some_and(|it| !it.wanted.is_empty())
        }))
    }

    /// A release that lacks a `chosen` part may have it under another name. So the game then keeps all others that
    /// the player has not dropped.
    pub(super) fn renamed(
        &self,
        disk: Option<&Disk>,
        release: &Release,
        chosen: &Parts,
    ) -> Result<BTreeSet<u8>, Error> {
        if chosen.names().iter().all(|name| release.number(name).is_some()) {
            return Ok(BTreeSet::new());
        }
        let mut kept =
            BTreeSet::from_iter(self.stand_ins.iter().filter_map(|it| release.number(it)));
        if let Some(record) = disk.map(Record::read).transpose()?.flatten() {
            kept.extend(record.state.builds().iter().flat_map(|it| release.whole().parts_in(it)));
        }
        Ok(&(&kept - &release.numbers(&self.parts)) - &release.numbers(chosen))
    }

    /// A stopped update's, or else the game's.
    fn last_named_for(&self, release: &Release) -> &Parts {
        self.pending
            .iter()
            .rfind(|it| it.counts_for(release, &self.parts))
            .map_or(&self.parts, |it| &it.parts)
    }

    /// The same. But until a game is installed, a choice says nothing of a release which has none of its parts.
    pub(super) fn remembered_for(
        &self,
        disk: Option<&Disk>,
        release: &Release,
    ) -> Result<&Parts, Error> {
        let parts = self.last_named_for(release);
        let is_foreign = !parts.names().is_empty() && release.numbers(parts).is_empty();
        Ok(if is_foreign && installed(disk)?.is_none() { &Parts::All } else { parts })
    }

    /// The parts that a sealed release has under other names than the chosen ones, if it lacks one of those.
    pub(super) fn may_be_renamed(&self, release: &Release, asked: Option<&Parts>) -> BTreeSet<u8> {
        let names = asked.unwrap_or(self.last_named_for(release)).names();
        match names.iter().all(|it| release.number(it).is_some()) {
            true => BTreeSet::new(),
            false => &release.numbers(&Parts::All) - &release.numbers(&self.parts),
        }
    }

    pub(super) fn was_sealed(&self, release: PatchId) -> bool {
        self.releases.get(&release).is_some_and(|it| it.key.is_some())
    }

    pub(super) fn has_parts_to_come(&self, held: &Held) -> bool {
        let id = held.version.release;
        let pending = self.pending.iter().rfind(|it| it.release == id).map(|it| &it.wanted);
        let wanted = pending.or(self.releases.get(&id).map(|it| &it.wanted));
        self.is_lost || wanted.into_iter().flatten().any(|path| held.build.find(path).is_none())
    }
}

fn installed(disk: Option<&Disk>) -> Result<Option<Version>, Error> {
    Ok(disk.map(Record::read_version).transpose()?.flatten())
}

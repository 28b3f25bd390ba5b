//! What has been fetched ahead, sealed or not, under the release that it belongs to.
//!
//! Its objects lie in the download's folder, and outlast updates to other releases, since the old game goes on
//! getting its checks and hotfixes until the day. Its choice of parts counts only for that release.

use std::collections::HashSet;
use std::time::Duration;

use patchswarm_runtime::{Controls, unix_ms};
use patchswarm_trust::{Manifest, Object, PatchId};

use super::disk::Disk;
use super::fetched::{Fetched, signed_ms};
use super::profile::{Asked, Profile, Reserved};
use super::record::Record;
use crate::{Error, Parts, Release};

/// The release may never go live, and its objects must not take the disk for good.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

impl Reserved {
    pub(super) fn read(disk: &Disk) -> Result<Self, Error> {
        let unknown = Self { unknown_since_ms: Some(u64::MAX), ..Self::default() };
        Ok(Profile::read_if_sound(disk)?.map_or(unknown, |it| it.fetched))
    }

    /// `None` if that is unknown.
    pub(super) fn objects(&self) -> Option<impl Iterator<Item = Object>> {
        self.unknown_since_ms
            .is_none()
            .then(|| self.all.iter().flat_map(|it| it.objects.iter().copied()))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.objects().is_some_and(|mut it| it.next().is_none())
    }

    /// Whether anything may be reserved for such a release.
    pub(super) fn keeps(&self, is_it: impl Fn(PatchId) -> bool) -> bool {
        self.unknown_since_ms.is_some()
            || self.all.iter().any(|it| !it.objects.is_empty() && it.release.is_some_and(&is_it))
    }

    /// The same for the `owner` of staged files, once an update to this release has [made way](Self::make_way_for).
    pub(super) fn keeps_despite(&self, release: &Release, owner: PatchId) -> bool {
        let is_taken_over = |it: &Fetched| it.release == Some(owner) && it.is_followed_by(release);
        self.keeps(|it| it == owner) && !self.all.iter().any(is_taken_over)
    }

    /// The parts that were named for fetching this release, or one that it mends or replaces.
    /// A release that has merely come next in the channel may be a hotfix of the old game, so it takes no choice that
    /// lacks one of the `installed` parts.
    pub(super) fn last_choice_for(
        &self,
        release: &Release,
        installed: &Parts,
    ) -> Option<(PatchId, &Parts)> {
        let last = self.all.iter().rfind(|it| it.leads_to(release))?;
        let counts = |asked: &&Parts| {
            !last.is_merely_succeeded_by(release)
                || release.numbers(asked).is_superset(&release.numbers(installed))
        };
        last.release.zip(last.asked.as_ref().filter(counts))
    }

    pub(super) fn choices(&self) -> impl Iterator<Item = &Parts> {
        self.all.iter().filter_map(|it| it.asked.as_ref())
    }

    /// The choices that count for this release, and any other that `is_outranked`. That is also told whether it was made before the last such one.
    pub(super) fn choices_ended_by(
        &self,
        release: &Release,
        is_outranked: impl Fn(&Parts, bool) -> bool,
    ) -> Asked {
        let last = self.all.iter().rposition(|it| it.leads_to(release));
        let ended = |(place, it): (usize, &Fetched)| {
            let ends =
                |parts: &Parts| is_outranked(parts, Some(place) < last) || it.leads_to(release);
            it.release.zip(it.asked.clone().filter(ends))
        };
        self.all.iter().enumerate().filter_map(ended).collect()
    }

    pub(super) fn forget_choices(&mut self, ended: &Asked) {
        for (id, parts) in ended {
            self.all.retain_mut(|it| {
                let ended = it.asked.take_if(|asked| it.release == Some(*id) && asked == parts);
                ended.is_none() || !it.objects.is_empty()
            });
        }
    }

    /// Reserves its objects. If the release is sealed, that ends what was fetched for any other sealed one. Its own
    /// fetch of other objects, and that of a release which it has succeeded in its channel, stay
    /// [for now](Self::settle), if each `is_finished`.
    pub(super) fn add(
        disk: &Disk,
        (release, installed): (&Release, Option<PatchId>),
        is_finished: impl Fn(&[Object]) -> bool,
        fetched: Fetched,
    ) -> Result<(), Error> {
        let (manifest, objects) = (release.manifest(), fetched.objects.clone());
        Self::change(disk, |reserved| {
            // The order is that of the choices, so a fetch that repeats one keeps its place.
            let last = reserved.all.iter().rposition(|it| it.leads_to(release));
            let place = last.filter(|&it| reserved.all[it].asked == fetched.asked);
            let later = reserved.all.split_off(place.map_or(reserved.all.len(), |it| it + 1));
            let stays_for_now = |it: &Fetched| !objects.is_empty() && is_finished(&it.objects);
            let stays = |it: &Fetched| match it.is_of(manifest) {
                true => it.objects != objects && stays_for_now(it),
                false => {
                    !it.is_replaced_by(release)
                        && (!it.yields_to(release, installed) || stays_for_now(it))
                }
            };
            reserved.all.retain(stays);
            if !objects.is_empty() || fetched.asked.is_some() {
                reserved.all.push(fetched);
                reserved.unknown_since_ms = None;
            }
            reserved.all.extend(later.into_iter().filter(stays));
        })
    }

    /// For a fetch that is done, and so takes the place of those.
    pub(super) fn settle(
        disk: &Disk,
        (release, installed): (&Release, Option<PatchId>),
    ) -> Result<(), Error> {
        let manifest = release.manifest();
        Self::change(disk, |reserved| {
            reserved.all.retain(|it| it.is_of(manifest) || !it.yields_to(release, installed));
            let last = reserved.all.iter().rposition(|it| it.is_of(manifest)).unwrap_or(0);
            reserved.all.extract_if(..last, |it| it.is_of(manifest)).for_each(drop);
        })
    }

    /// The objects that a finished pre-load of this release would leave unreserved, unless it needs them.
    pub(super) fn replaced_by(&self, release: &Release) -> HashSet<Object> {
        self.only_for(|it| it.is_replaced_by(release))
    }

    /// The objects that are kept only until this release is [fetched](Self::settle), for those before it.
    pub(super) fn yielding_to(
        &self,
        (release, installed): (&Release, Option<PatchId>),
    ) -> HashSet<Object> {
        self.only_for(|it| !it.is_of(release.manifest()) && it.yields_to(release, installed))
    }

    pub(super) fn last_fetch_of(&self, manifest: &Manifest) -> Option<&Fetched> {
        self.all.iter().rfind(|it| it.is_of(manifest))
    }

    pub(super) fn only_for_the_last_fetch_of(&self, manifest: &Manifest) -> HashSet<Object> {
        let last = self.last_fetch_of(manifest);
        self.only_for(|it| last == Some(it))
    }

    fn only_for(&self, ends: impl Fn(&Fetched) -> bool) -> HashSet<Object> {
        let (ending, staying): (Vec<_>, Vec<_>) = self.all.iter().partition(|it| ends(it));
        let objects = |all: Vec<&Fetched>| {
            HashSet::from_iter(all.iter().flat_map(|it| it.objects.iter().copied()))
        };
        &objects(ending) - &objects(staying)
    }

    /// With what the channels say of the pre-loads that this release takes over. `installed` is the game's own choice.
    pub(super) fn seen_from(
        mut self,
        disk: &Disk,
        release: &Release,
        installed: &Parts,
        controls: &Controls,
    ) -> Result<Self, Error> {
        let unclear = Vec::from_iter(self.all.iter_mut().filter(|it| it.is_unclear_to(release)));
        let holds_it = |it: Record| {
            it.state.playable().is_some_and(|it| it.version.release == release.manifest().id())
        };
        if !unclear.is_empty() && !Record::read(disk)?.is_some_and(holds_it) {
            unclear.into_iter().for_each(|it| it.learn_from(release, installed, controls));
        }
        Ok(self)
    }

    /// For a release that is about to be installed with the parts of its index. It takes over the staged files of one
    /// that it follows, if that `is_staged`.
    pub(super) fn make_way_for(
        disk: &Disk,
        release: &Release,
        is_staged: impl Fn(PatchId) -> bool,
    ) -> Result<(), Error> {
        Self::change(disk, |reserved| {
            for it in &mut reserved.all {
                if it.is_of(release.manifest()) {
                    it.awaited = &it.awaited - &release.whole().parts_in(&release.index().build);
                } else if it.release.is_some_and(&is_staged) && it.is_followed_by(release) {
                    it.objects.clear();
                }
            }
        })
    }

    /// For a short disk. Of what was fetched for a release that this one follows, only what this one lists stays
    /// reserved. Says whether that is less.
    pub(super) fn narrow_to(disk: &Disk, release: &Release) -> Result<bool, Error> {
        let (listed, mut is_less) = (HashSet::<_>::from_iter(release.manifest().objects()), false);
        Self::change(disk, |reserved| {
            for it in reserved.all.iter_mut().filter(|it| it.is_followed_by(release)) {
                is_less |= it.objects.extract_if(.., |it| !listed.contains(it)).count() > 0;
            }
        })?;
        Ok(is_less)
    }

    /// For a release that is installed. What was fetched for one that it follows becomes an ordinary download.
    pub(super) fn end_what_is_followed_by(disk: &Disk, release: &Release) -> Result<(), Error> {
        Self::change(disk, |reserved| reserved.all.retain(|it| !it.is_followed_by(release)))
    }

    /// A sealed pre-load stays until the disk is short, since the fix that replaces it needs most of it.
    pub(super) fn note_withdrawal(disk: &Disk, release: PatchId) -> Result<(), Error> {
        let is_preloaded = |it: &Fetched| it.open().is_none() && it.release == Some(release);
        match Self::read(disk)?.all.iter().any(is_preloaded) {
            true => Self::change(disk, |it| it.withdrawn_preload = Some(release)),
            false => Self::end(disk, |it| it == release).map(drop),
        }
    }

    /// What was fetched for a withdrawn release becomes an ordinary download. Says whether any did.
    pub(super) fn end_withdrawn(
        disk: &Disk,
        is_withdrawn: impl Fn(PatchId) -> bool,
    ) -> Result<bool, Error> {
        let noted = Self::read(disk)?.withdrawn_preload;
        Self::end(disk, |it| noted == Some(it) || is_withdrawn(it))
    }

    /// Keeps only their choice of parts.
    fn end(disk: &Disk, is_withdrawn: impl Fn(PatchId) -> bool) -> Result<bool, Error> {
        let mut has_ended = false;
        Self::change(disk, |reserved| {
            for it in &mut reserved.all {
                if !it.objects.is_empty() && it.release.is_some_and(&is_withdrawn) {
                    it.objects.clear();
                    has_ended = true;
                }
            }
        })?;
        Ok(has_ended)
    }

    /// For an update that has ended, or [has been cancelled](super::clear_cancelled).
    pub(super) fn end_with(
        disk: &Disk,
        manifest: &Manifest,
        is_cancelled: bool,
    ) -> Result<(), Error> {
        // This computer's clock may be wrong by years, either way.
        let now_ms = unix_ms().min(signed_ms(manifest).unwrap_or(u64::MAX));
        let is_old = |since_ms| Duration::from_millis(now_ms.saturating_sub(since_ms)) > KEPT_FOR;
        let is_done = |it: &Fetched| !is_cancelled && it.is_of(manifest) && it.awaited.is_empty();
        Self::change(disk, |reserved| {
            // An earlier fetch of the release is a finished one.
            if is_cancelled
                && let Some(last) = reserved.all.iter().rposition(|it| it.is_of(manifest))
            {
                reserved.all.remove(last);
            }
            reserved.all.retain(|it| !is_done(it) && !is_old(it.since_ms));
            reserved.unknown_since_ms.take_if(|it| is_old(*it));
        })
    }

    pub(super) fn change(disk: &Disk, change: impl FnOnce(&mut Self)) -> Result<(), Error> {
        Profile::change(disk, |profile| change(&mut profile.fetched))
    }
}

//! What has been fetched ahead, sealed or not, under the release that it belongs to.
//!
//! Its objects lie in the download's folder, and outlast updates to other releases, since the old game goes on
//! getting its checks and hotfixes until the day. Its choice of parts counts only for that release.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use patchswarm_runtime::{Controls, unix_ms};
use patchswarm_trust::{Digest, Manifest, Object, PatchId};
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::found::time_of;
use super::notes::Note;
use super::reading::{is_present, metadata};
use crate::format::Prints;
use crate::{Error, Parts, Release};

const COPIES: [&str; 2] = ["fetched", "fetched.copy"];
const FORMAT: u8 = 2;

/// It has no [`Known::Sealed`], and is otherwise the same.
const EARLIER_FORMAT: u8 = 1;

/// Earlier programs noted one sealed pre-load here: its time and its objects, but not its release.
const NAMELESS: &str = "preload";

/// Names the sealed pre-load, once a run has met its withdrawal.
const WITHDRAWN_PRELOAD: &str = "withdrawn-preload";

/// The release may never go live, and its objects must not take the disk for good.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

/// The parts that were named for each fetch.
pub(super) type Asked = BTreeMap<PatchId, Parts>;

#[derive(Clone, Default, PartialEq)]
pub(super) struct Reserved {
    all: Vec<Fetched>,
    /// If both copies are damaged, when they were written. Any object may then be a pre-load's.
    unknown_since_ms: Option<u64>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Fetched {
    /// `None` if it is from the [`NAMELESS`] note.
    release: Option<PatchId>,
    /// The Unix time at which it was last asked for.
    since_ms: u64,
    objects: Vec<Object>,
    /// Objects that its release was the first to have. Only a release that builds on it lists them.
    new_objects: Vec<Object>,
    known: Known,
    /// What the launcher named.
    asked: Option<Parts>,
    /// The parts that it is for, and that no update of its release has chosen since.
    awaited: BTreeSet<u8>,
}

/// What could be read of a release when it was fetched.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
enum Known {
    /// It was sealed, and an earlier program has noted no more.
    #[default]
    Nothing,
    Open(Open),
    Sealed {
        number: u64,
        channel: Option<String>,
    },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Open {
    number: u64,
    channel: Option<String>,
    build: Digest,
}

impl Reserved {
    pub(super) fn read(disk: &Disk) -> Result<Self, Error> {
        let note = match disk.read_twice(COPIES, FORMAT) {
            Err(Error::NewerInstall(_)) => disk.read_twice(COPIES, EARLIER_FORMAT),
            note => note,
        };
        let (name, note) = match note? {
            Note::Absent => {
                let fetched =
                    |(since_ms, objects)| vec![Fetched { since_ms, objects, ..Fetched::default() }];
                (NAMELESS, disk.read_note(NAMELESS)?.map(fetched))
            }
            note => (COPIES[0], note),
        };
        Ok(match note {
            Note::Present(all) => Self { all, unknown_since_ms: None },
            Note::Absent => Self::default(),
            Note::Unknown => {
                let time =
                    metadata(&disk.own(name))?.and_then(|it| time_of(&it)).unwrap_or_default();
                Self { all: Vec::new(), unknown_since_ms: Some(time.as_millis() as u64) }
            }
        })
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

    pub(super) fn lists(&self, release: PatchId) -> bool {
        self.all.iter().any(|it| it.release == Some(release))
    }

    /// Whether anything may be reserved for such a release.
    pub(super) fn keeps(&self, is_it: impl Fn(PatchId) -> bool) -> bool {
        self.unknown_since_ms.is_some()
            || self.all.iter().any(|it| !it.objects.is_empty() && it.release.is_some_and(&is_it))
    }

    /// The parts that were named for fetching this release, or one that it mends or replaces.
    pub(super) fn parts_for(&self, release: &Release) -> Option<Parts> {
        let ours = self.all.iter().rfind(|it| {
            it.is_of(release.manifest()) || it.is_followed_by(release) || it.is_replaced_by(release)
        });
        ours?
            .asked
            .clone()
            .filter(|it| it.names().iter().all(|name| release.number(name).is_some()))
    }

    /// Reserves these objects. That ends what was fetched for a release that this one has succeeded in its channel,
    /// and if it is sealed for any other sealed one. The release's own fetch of other objects stays
    /// [for now](Self::settle), if it `is_finished`.
    pub(super) fn add(
        disk: &Disk,
        (release, installed): (&Release, Option<PatchId>),
        is_finished: impl Fn(&[Object]) -> bool,
        objects: &[Object],
        (parts, asked): (&BTreeSet<u8>, Option<&Parts>),
    ) -> Result<(), Error> {
        let manifest = release.manifest();
        let known = match release.is_sealed() {
            true => Known::Sealed {
                number: release.whole().number,
                channel: channel_of(manifest).cloned(),
            },
            false => Known::Open(Open::of(release)),
        };
        Self::change(disk, |reserved| {
            let fetched = Fetched {
                release: Some(manifest.id()),
                since_ms: unix_ms().max(signed_ms(manifest).unwrap_or(0)),
                objects: objects.into(),
                new_objects: new_objects(release),
                known,
                asked: asked.cloned().or_else(|| reserved.parts_for(release)),
                awaited: parts.clone(),
            };
            reserved.all.retain(|it| match it.is_of(manifest) {
                true => {
                    it.objects != objects
                        && !it.objects.is_empty()
                        && !objects.is_empty()
                        && is_finished(&it.objects)
                }
                false => {
                    !it.is_replaced_by(release)
                        && (it.release == installed || !it.is_succeeded_by(release))
                }
            });
            if !objects.is_empty() || fetched.asked.is_some() {
                reserved.all.push(fetched);
                reserved.unknown_since_ms = None;
            }
        })
    }

    /// For a fetch that is done, and so takes the place of the release's earlier one.
    pub(super) fn settle(disk: &Disk, manifest: &Manifest) -> Result<(), Error> {
        Self::change(disk, |reserved| {
            let own = Vec::from_iter(reserved.all.extract_if(.., |it| it.is_of(manifest)));
            reserved.all.extend(own.into_iter().next_back());
        })
    }

    /// The objects that a finished pre-load of this release would leave unreserved, unless it needs them.
    pub(super) fn replaced_by(&self, release: &Release) -> HashSet<Object> {
        self.only_for(|it| it.is_replaced_by(release))
    }

    pub(super) fn only_for_the_last_fetch_of(&self, manifest: &Manifest) -> HashSet<Object> {
        let last = self.all.iter().rfind(|it| it.is_of(manifest));
        self.only_for(|it| last == Some(it))
    }

    fn only_for(&self, ends: impl Fn(&Fetched) -> bool) -> HashSet<Object> {
        let (ending, staying): (Vec<_>, Vec<_>) = self.all.iter().partition(|it| ends(it));
        let objects = |all: Vec<&Fetched>| {
            HashSet::from_iter(all.iter().flat_map(|it| it.objects.iter().copied()))
        };
        &objects(ending) - &objects(staying)
    }

    pub(super) fn asked(&self) -> Asked {
        self.all.iter().filter_map(|it| it.release.zip(it.asked.clone())).collect()
    }

    pub(super) fn ask_again(disk: &Disk, asked: &Asked) -> Result<(), Error> {
        Self::change(disk, |reserved| {
            for it in reserved.all.iter_mut().filter(|it| it.asked.is_none()) {
                it.asked = it.release.and_then(|id| asked.get(&id)).cloned();
            }
        })
    }

    /// A pre-load is noted while it is sealed, so only its objects tell which releases follow it. Once the channel
    /// has gone on to this release, the pre-load's own manifest may tell more.
    pub(super) fn learn_what_is_followed_by(&mut self, release: &Release, controls: &Controls) {
        let is_unclear = |it: &&mut Fetched| {
            it.open().is_none()
                && !release.is_sealed()
                && !it.is_of(release.manifest())
                && !it.is_followed_by(release)
        };
        for sealed in self.all.iter_mut().filter(is_unclear) {
            let listed = sealed.release.and_then(|it| release.listed_beside(it, controls));
            let Some(unlocked) = listed.and_then(|it| Release::new(it).ok()) else { continue };
            // After a rollback, the channel goes on with hotfixes of the old game.
            let open = Fetched {
                known: Known::Open(Open { channel: None, ..Open::of(&unlocked) }),
                ..sealed.clone()
            };
            if open.is_followed_by(release) {
                *sealed = open;
            }
        }
    }

    /// For a release that is about to be installed with these parts. What was fetched for one that it follows
    /// becomes an ordinary download. A fetch's choice of parts is forgotten if it `is_outranked`.
    pub(super) fn make_way_for(
        disk: &Disk,
        release: &Release,
        parts: &BTreeSet<u8>,
        is_outranked: impl Fn(&Parts) -> bool,
    ) -> Result<(), Error> {
        Self::change(disk, |reserved| {
            reserved.all.retain(|it| !it.is_followed_by(release));
            for fetched in &mut reserved.all {
                let is_ours = fetched.is_of(release.manifest());
                fetched.awaited.retain(|it| !is_ours || !parts.contains(it));
                fetched.asked.take_if(|it| is_ours || is_outranked(it));
            }
        })
    }

    /// A sealed pre-load stays until the disk is short, since the fix that replaces it needs most of it.
    pub(super) fn note_withdrawal(disk: &Disk, release: PatchId) -> Result<(), Error> {
        let is_preloaded = |it: &Fetched| it.open().is_none() && it.release == Some(release);
        match Self::read(disk)?.all.iter().any(is_preloaded) {
            true => disk.keep(WITHDRAWN_PRELOAD, &release),
            false => Self::end(disk, |it| it == release).map(drop),
        }
    }

    /// What was fetched for a withdrawn release becomes an ordinary download. Says whether any did.
    pub(super) fn end_withdrawn(
        disk: &Disk,
        is_withdrawn: impl Fn(PatchId) -> bool,
    ) -> Result<bool, Error> {
        let noted = disk.recall(WITHDRAWN_PRELOAD)?;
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
        let before = Self::read(disk)?;
        let mut after = before.clone();
        change(&mut after);
        if after == before {
            return Ok(());
        }
        let mut stale = vec![NAMELESS];
        match after.all.is_empty() {
            true => stale.extend(COPIES),
            false => disk.keep_twice(COPIES, &(FORMAT, after.all))?,
        }
        for name in stale {
            is_present(&disk.own(name))?.then(|| disk.forget(name)).transpose()?;
        }
        Ok(())
    }
}

impl Open {
    fn of(release: &Release) -> Self {
        let (index, channel) = (release.whole(), channel_of(release.manifest()).cloned());
        Self { number: index.number, channel, build: Prints::of(&index.build).contents }
    }
}

impl Fetched {
    fn is_of(&self, manifest: &Manifest) -> bool {
        let lists_all = || listed(&self.objects, manifest) == self.objects.len();
        self.release.map_or_else(lists_all, |it| it == manifest.id())
    }

    fn open(&self) -> Option<&Open> {
        if let Known::Open(open) = &self.known { Some(open) } else { None }
    }

    /// An install keeps one sealed pre-load for each channel, since the old game may have a sealed event too.
    fn is_replaced_by(&self, release: &Release) -> bool {
        let has_its_place = match (&self.known, channel_of(release.manifest())) {
            (Known::Open(_), _) => return false,
            (Known::Sealed { channel: Some(channel), .. }, Some(other)) => channel == other,
            (Known::Sealed { number, .. }, _) => *number <= release.whole().number,
            (Known::Nothing, _) => true,
        };
        release.is_sealed()
            && (has_its_place || self.is_of(release.manifest()) || self.is_followed_by(release))
    }

    /// Whether this release has come after it in its channel.
    fn is_succeeded_by(&self, release: &Release) -> bool {
        self.open().is_some_and(|it| {
            release.whole().number > it.number
                && it.channel.is_some()
                && it.channel.as_ref() == channel_of(release.manifest())
        })
    }

    /// Whether this other release builds on it, or has succeeded it. A hotfix of the old game
    /// has a higher number too, and shares the old game's objects, so neither of those tells.
    fn is_followed_by(&self, release: &Release) -> bool {
        let (manifest, index) = (release.manifest(), release.whole());
        let has_a_delta = |it: &Open| {
            index.number > it.number
                && index.builds().any(|old| Prints::of(old).contents == it.build)
        };
        let is_older = self.open().is_some_and(|it| index.number < it.number);
        !self.is_of(manifest)
            && !is_older
            && (2 * listed(&self.new_objects, manifest) > self.new_objects.len()
                || self.is_succeeded_by(release)
                || self.open().is_some_and(has_a_delta))
    }
}

/// Those that a player of the nearest old version needs.
fn new_objects(release: &Release) -> Vec<Object> {
    let old_versions = 1..release.whole().payloads.len();
    let nearest = old_versions.min_by_key(|&it| release.chain_size(it)).unwrap_or(0);
    release.chain(nearest).into_iter().filter_map(|it| release.manifest().object(it)).collect()
}

fn listed(objects: &[Object], manifest: &Manifest) -> usize {
    let listed: HashSet<_> = manifest.objects().collect();
    objects.iter().filter(|it| listed.contains(it)).count()
}

fn channel_of(manifest: &Manifest) -> Option<&String> {
    manifest.channel().map(|it| &it.grant().name)
}

/// When its channel was last signed.
fn signed_ms(manifest: &Manifest) -> Option<u64> {
    manifest.channel().map(|it| it.expires_ms().saturating_sub(it.grant().valid_ms))
}

//! What has been fetched ahead, sealed or not, under the release that it belongs to.
//!
//! Its objects lie in the download's folder, and outlast updates to other releases, since the old game goes on
//! getting its checks and hotfixes until the day. Its choice of parts counts only for that release.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use patchswarm_runtime::unix_ms;
use patchswarm_trust::{Digest, Manifest, Object, PatchId};
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::found::time_of;
use super::notes::Note;
use super::reading::{is_present, metadata};
use crate::format::Prints;
use crate::{Error, Parts, Release};

const COPIES: [&str; 2] = ["fetched", "fetched.copy"];
const FORMAT: u8 = 1;

/// Earlier programs noted one sealed pre-load here: its time and its objects, but not its release.
const NAMELESS: &str = "preload";

/// The release may never go live, and its objects must not take the disk for good.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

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
    /// `None` if it was sealed.
    open: Option<Open>,
    /// What the launcher named.
    asked: Option<Parts>,
    /// The parts that it is for, and that no update of its release has chosen since.
    awaited: BTreeSet<u8>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Open {
    number: u64,
    channel: Option<String>,
    build: Digest,
}

impl Reserved {
    pub(super) fn read(disk: &Disk) -> Result<Self, Error> {
        let (name, note) = match disk.read_twice(COPIES, FORMAT)? {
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

    /// The objects of all other releases.
    pub(super) fn objects_beside(&self, manifest: &Manifest) -> impl Iterator<Item = Object> {
        self.all.iter().filter(|it| !it.is_of(manifest)).flat_map(|it| it.objects.iter().copied())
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

    /// Reserves these objects. That ends what was fetched for the same release, for one that it follows and
    /// that is not `installed`, and if it is sealed for any other sealed one.
    pub(super) fn add(
        disk: &Disk,
        (release, installed): (&Release, Option<PatchId>),
        objects: &[Object],
        (parts, asked): (&BTreeSet<u8>, Option<&Parts>),
    ) -> Result<(), Error> {
        let (manifest, index) = (release.manifest(), release.whole());
        let open = (!release.is_sealed()).then(|| Open {
            number: index.number,
            channel: channel_of(manifest).cloned(),
            build: Prints::of(&index.build).contents,
        });
        Self::change(disk, |reserved| {
            let fetched = Fetched {
                release: Some(manifest.id()),
                since_ms: unix_ms().max(signed_ms(manifest).unwrap_or(0)),
                objects: objects.into(),
                new_objects: new_objects(release),
                open,
                asked: asked.cloned().or_else(|| reserved.parts_for(release)),
                awaited: parts.clone(),
            };
            reserved.all.retain(|it| {
                !(it.is_of(manifest)
                    || it.is_replaced_by(release)
                    || (it.release != installed && it.is_followed_by(release)))
            });
            if !objects.is_empty() || fetched.asked.is_some() {
                reserved.all.push(fetched);
                reserved.unknown_since_ms = None;
            }
        })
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

    /// What was fetched for a withdrawn release becomes an ordinary download, and only its choice of parts
    /// is kept. A sealed one stays, since the fix that replaces it needs most of it. Says whether any did.
    pub(super) fn end_withdrawn(
        disk: &Disk,
        is_withdrawn: impl Fn(PatchId) -> bool,
    ) -> Result<bool, Error> {
        let mut has_ended = false;
        Self::change(disk, |reserved| {
            for it in reserved.all.iter_mut().filter(|it| it.open.is_some()) {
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
        let is_done = |it: &Fetched| it.is_of(manifest) && (is_cancelled || it.awaited.is_empty());
        Self::change(disk, |reserved| {
            reserved.all.retain(|it| !is_done(it) && !is_old(it.since_ms));
            reserved.unknown_since_ms.take_if(|it| is_old(*it));
        })
    }

    fn change(disk: &Disk, change: impl FnOnce(&mut Self)) -> Result<(), Error> {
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

impl Fetched {
    fn is_of(&self, manifest: &Manifest) -> bool {
        let lists_all = || listed(&self.objects, manifest) == self.objects.len();
        self.release.map_or_else(lists_all, |it| it == manifest.id())
    }

    /// An install keeps one sealed pre-load.
    fn is_replaced_by(&self, release: &Release) -> bool {
        self.open.is_none() && release.is_sealed()
    }

    /// Whether this other release builds on it, or has come after it in its channel. A hotfix of the old game
    /// has a higher number too, and shares the old game's objects, so neither of those tells.
    fn is_followed_by(&self, release: &Release) -> bool {
        let (manifest, index) = (release.manifest(), release.whole());
        let comes_after = |it: &Open| {
            index.number > it.number
                && ((it.channel.is_some() && it.channel.as_ref() == channel_of(manifest))
                    || index.builds().any(|old| Prints::of(old).contents == it.build))
        };
        let is_older = self.open.as_ref().is_some_and(|it| index.number < it.number);
        !self.is_of(manifest)
            && !is_older
            && (2 * listed(&self.new_objects, manifest) > self.new_objects.len()
                || self.open.as_ref().is_some_and(comes_after))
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

//! Tells a hotfix of the old game from a release that has come after a pre-load. Both have higher numbers.
//!
//! A sealed release comes out at its unlock, and the publisher signs the time of that. So it is later than
//! whatever players could have by then.

use std::cmp::Ordering;

use patchswarm_trust::PatchId;
use serde::{Deserialize, Serialize};

use super::Job;
use super::channels::Seen;
use super::choice::Choice;
use super::disk::Disk;
use super::reserved::Reserved;
use super::state::Version;
use crate::format::Build;
use crate::{Error, Release};

/// When the releases that the game has had came out, the latest first. Without it more steps need `--allow-older`.
const NOTE: &str = "came-out";
const RELEASES_MAX: usize = 64;

/// A number from here on is the default one: the Unix time at which its release was made.
const TIMES_FROM: u64 = 1_000_000_000_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct CameOut {
    release: PatchId,
    /// The Unix time at which an origin first confirmed it to this install.
    by_ms: u64,
    unlocked_ms: Option<u64>,
}

/// Once the game holds this release, which an origin has confirmed at that Unix time.
pub(crate) fn note_coming_out(disk: &Disk, held: &Release, by_ms: u64) -> Result<(), Error> {
    let (mut all, release) = (noted(disk)?, held.manifest().id());
    if all.iter().any(|it| it.release == release) {
        return Ok(());
    }
    all.insert(0, CameOut { release, by_ms, unlocked_ms: held.unlocked_ms });
    all.truncate(RELEASES_MAX);
    disk.keep(NOTE, &all)
}

fn noted(disk: &Disk) -> Result<Vec<CameOut>, Error> {
    Ok(disk.recall(NOTE)?.unwrap_or_default())
}

impl Job<'_> {
    /// How this release compares with the `installed` one, if a pre-load makes their numbers no guide to that.
    pub(super) fn order_by_unlock(
        &self,
        installed: &Version,
        seen: &Seen,
    ) -> Result<Option<Ordering>, Error> {
        let (manifest, all) = (self.release.manifest(), noted(self.disk)?);
        let [held, offered] =
            [installed.release, manifest.id()].map(|id| all.iter().find(|it| it.release == id));
        if offered.zip(held).is_some_and(|(offered, held)| Some(offered.by_ms) < held.unlocked_ms) {
            return Ok(Some(Ordering::Less));
        } else if !manifest.is_from(installed.publisher)
            || !self.release.is_sealed() && self.release.key().is_none()
        {
            return Ok(None);
        }
        // A game that has had it has been rolled back since.
        let is_preloaded = offered.is_none() && Reserved::read(self.disk)?.lists(manifest.id());
        // A channel's serial is the time of its promotion. A sealed release may be promoted, and even unlocked,
        // before the one that it mends.
        let promoted = seen.homes_of(installed.release).map(|it| it.channel.grant().serial);
        let was_open = held.is_none_or(|it| it.unlocked_ms.is_none())
            && !Choice::read(self.disk)?.was_sealed(installed.release);
        let out_by_ms = promoted.max().or(held.map(|it| it.by_ms)).filter(|_| was_open);
        let is_later = match (self.release.outline(), out_by_ms.zip(self.release.unlocked_ms)) {
            // It is judged again once it is open.
            (Some(outline), _) => {
                is_preloaded || outline.need(&self.as_outlined(outline)?, &[].into()).0 > 0
            }
            _ if !is_preloaded
                || self.descends_from(installed, [&self.release.whole().build])? =>
            {
                false
            }
            (_, Some((out_by_ms, unlocked_ms))) if out_by_ms < unlocked_ms => true,
            // What was made after the unlock may be a fix that has taken all of the release back.
            (_, Some((_, unlocked_ms)))
                if !(TIMES_FROM..unlocked_ms).contains(&installed.number) =>
            {
                false
            }
            _ => manifest.channel().is_none() && self.is_still_to_come(),
        };
        Ok(is_later.then_some(Ordering::Greater))
    }

    /// Where no time decides: whether the game has got nothing of what this release brings.
    fn is_still_to_come(&self) -> bool {
        let (Some(held), index) = (self.record.state.playable(), self.release.whole()) else {
            return false;
        };
        let parts = index.parts_in(&held.build);
        let new =
            index.build.only(|path| index.part_of.get(path).is_none_or(|it| parts.contains(it)));
        let olds = Vec::from_iter(index.payloads.iter().skip(1).map(|it| &it.from));
        lacks_what_is_new(&held.build, &olds, &new)
    }
}

/// Of the files that `new` was the first to have, the game has none, and most of their paths are as in an old build.
fn lacks_what_is_new(installed: &Build, olds: &[&Build], new: &Build) -> bool {
    let is_old = |path: &str, form| olds.iter().any(|old| old.find(path) == form);
    let (mut all, mut untouched) = (0, 0);
    for file in new.leaves().filter(|it| it.size() > 0 && !is_old(&it.path, Some(it))) {
        let here = installed.find(&file.path);
        if here == Some(file) {
            return false;
        }
        all += file.size();
        untouched += if is_old(&file.path, here) { file.size() } else { 0 };
    }
    2 * untouched > all
}

//! Installs a release's parts one after another, so that the game can be played after the first.
//!
//! Each stage is a whole update, to the release with a few more parts. Every part that the game has
//! already is in the first, so no stage ever leaves files of two versions.

use std::collections::BTreeSet;

use patchswarm_runtime::{self as runtime, Code};

use super::disk::Disk;
use super::download::{Download, Supply};
use super::known::{Known, Presume};
use super::pace::{Pace, Report};
use super::profile::{Choice, Reserved};
use super::reading::{is_present, metadata};
use super::room::staged_bytes;
use super::state::State;
use super::survey::Survey;
use super::{Job, Wishes, finish_mixed};
use crate::format::Kind;
use crate::{Error, Release};

/// Returns once the install is verified and synced. The supply may still be serving.
pub(crate) fn run(
    disk: &Disk,
    release: &Release,
    pace: &Pace,
    wishes: &Wishes,
    supply: &mut dyn Supply,
) -> Result<(), Error> {
    // Finishing must not close the way back to the release that the mix has started from.
    let replace = wishes.replace || Job::new(disk, release, pace)?.is_where_the_mix_began();
    let wishes = &Wishes { replace, ..wishes.clone() };
    finish_mixed(disk, pace, Some(release.manifest().id()), wishes.disk_max)?;
    let chosen =
        Choice::read(disk)?.parts(Some(disk), release, wishes.parts.as_ref(), &pace.controls)?;
    let mut stages = Stages { disk, release, pace, wishes, chosen, supply, game_bytes: None };
    let ended = match release.whole().parts.is_empty() {
        true => stages.with_room(&BTreeSet::new(), |mut job, supply| job.run(wishes, supply)),
        false => stages.run(),
    };
    let id = release.manifest().id();
    let noted = match ended.as_ref().map_err(Error::code) {
        Ok(()) => Choice::confirm(disk, id)
            .and_then(|()| Reserved::end_what_is_followed_by(disk, release)),
        // Its commit has begun, and will be finished.
        Err(_) if Job::new(disk, release, pace).is_ok_and(|it| it.is_committing()) => Ok(()),
        Err(Code::NoSpace) => Choice::refuse(disk, release, wishes.parts.as_ref()),
        Err(Code::Withdrawn) => Choice::withdraw(disk, id),
        Err(_) => Ok(()),
    };
    noted
        .inspect_err(|error| tracing::warn!(%error, "the new choice of parts is still pending"))
        .ok();
    ended
}

struct Stages<'a> {
    disk: &'a Disk,
    release: &'a Release,
    pace: &'a Pace,
    wishes: &'a Wishes,
    chosen: BTreeSet<u8>,
    supply: &'a mut dyn Supply,
    /// What the game took before the first stage, and any stage and its objects then. The player's limit on more disk holds
    /// for all stages together.
    game_bytes: Option<(u64, u64)>,
}

impl Stages<'_> {
    fn run(&mut self) -> Result<(), Error> {
        let Self { disk, release, pace, wishes, .. } = *self;
        let (whole, begun) = (release.whole(), Job::new(disk, release, pace)?.begun_parts());
        // The record lists the paths of the commit that was cut short, whatever is chosen now.
        if let Some(begun) = &begun {
            self.stage(begun, false)?;
        }
        let mut parts = Job::new(disk, release, pace)?.first_parts(&self.chosen)?;
        if parts != self.chosen {
            self.with_room(&self.chosen.clone(), |mut job, supply| job.weigh(wishes, supply))?;
        }
        if begun.as_ref() != Some(&parts) {
            self.stage(&parts, false)?;
        }
        pace.playable.get_or_init(|| whole.version.clone());
        (pace.tell)(Report::Playable {
            version: whole.version.clone(),
            parts: whole.names_of(&parts),
        });
        for next in &self.chosen - &parts {
            parts.insert(next);
            self.stage(&parts, true).map_err(|error| match error {
                Error::ChannelExpired | Error::Runtime(runtime::Error::Unconfirmed) => {
                    Error::PartsUnconfirmed(whole.version.clone())
                }
                error => error,
            })?;
        }
        Ok(())
    }

    fn stage(&mut self, parts: &BTreeSet<u8>, is_played: bool) -> Result<(), Error> {
        let size = |parts| self.release.with_parts(parts).index().build.size();
        // Their download is smaller, so a pace errs on the early side.
        self.pace
            .controls
            .expect_bytes_after_download(size(&self.chosen).saturating_sub(size(parts)));
        let (has_later_parts, mut wishes) = (*parts != self.chosen, self.wishes.clone());
        // Only the last stage reads the earlier parts again.
        wishes.quick |= is_played && has_later_parts;
        let mut from_the_start = wishes.disk_max;
        if wishes.disk_max < u64::MAX {
            let now = Job::new(self.disk, self.release, self.pace)?.bytes_of_the_game()?;
            let leftovers = match staged_bytes(self.disk)? {
                0 => 0,
                staged => {
                    staged
                        + Download::new(self.release.manifest(), 0, Vec::new())
                            .bytes_of_all_else(self.disk)?
                }
            };
            let (before, leftovers) = *self.game_bytes.get_or_insert((now, leftovers));
            let left_above = |taken| self.wishes.disk_max.saturating_add(taken).saturating_sub(now);
            (wishes.disk_max, from_the_start) =
                (left_above(before), left_above(before + leftovers));
        }
        let mut run = |wishes: &Wishes| {
            self.with_room(parts, |job, supply| {
                Job { is_played, has_later_parts, ..job }.run(wishes, supply)
            })
        };
        match run(&wishes) {
            // As when the stages were weighed, the limit then counts from what was taken at the start.
            Err(Error::NoSpace { is_own_limit: true, .. }) if from_the_start > wishes.disk_max => {
                run(&Wishes { disk_max: from_the_start, ..wishes })
            }
            ended => ended,
        }
    }

    /// Does a job for these parts. If the disk is short, objects that have been applied make way.
    fn with_room(
        &mut self,
        parts: &BTreeSet<u8>,
        work: impl Fn(Job, &mut dyn Supply) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (disk, pace, some) = (self.disk, self.pace, self.release.with_parts(parts));
        match work(Job::new(disk, &some, pace)?, self.supply) {
            Err(error) if error.code() == Code::NoSpace => {
                let all = self.release.with_parts(&self.chosen);
                let job = Job::new(disk, &all, pace)?;
                let has_ended = job.gives_up_withdrawn_for(&error);
                match job.free_applied(self.supply).map(|has_freed| has_freed || has_ended) {
                    Ok(true) => work(Job::new(disk, &some, pace)?, self.supply),
                    _ => Err(error),
                }
            }
            ended => ended,
        }
    }
}

impl Job<'_> {
    fn begun_parts(&self) -> Option<BTreeSet<u8>> {
        let commit = self.record.state.commit().filter(|_| self.is_committing())?;
        Some(self.release.whole().parts_in(&commit.to.build))
    }

    /// The first of the chosen, and those of which the folder or its record has a file. If it has one that is to go,
    /// they are all: any of them may need that file's bytes, or be meant to take its place.
    fn first_parts(&self, chosen: &BTreeSet<u8>) -> Result<BTreeSet<u8>, Error> {
        let (whole, mut first) =
            (self.release.whole(), BTreeSet::from_iter(chosen.first().copied()));
        for build in self.record.state.builds() {
            first.extend(&whole.parts_in(build) & chosen);
        }
        for path in self.paths_of_the_game() {
            let part = whole.part_of.get(path).filter(|it| !first.contains(it));
            if (part.is_some() || !whole.build.has_leaf(path))
                && self.disk.reaches(path)?
                && is_present(&self.disk.listed(path))?
            {
                let Some(&part) = part.filter(|it| chosen.contains(it)) else {
                    return Ok(chosen.clone());
                };
                first.insert(part);
            }
        }
        Ok(first)
    }

    /// Fails unless all the stages fit and meet no obstacle, before the first has changed anything.
    fn weigh(&mut self, wishes: &Wishes, supply: &mut dyn Supply) -> Result<(), Error> {
        (self.disk_max, self.is_weighed) = (wishes.disk_max, true);
        self.disk.check_own_folders()?;
        self.admit(wishes)?;
        if supply.withdrawal()?.is_some() {
            return Ok(());
        }
        self.check_way_by_the_record()?;
        let build = &self.release.index().build;
        // A copy, a download and their notes take less than this, besides the peer's files, so the game need not be read to know.
        let plenty = 3 * (build.size() + build.entries().len() as u64 * self.file_overhead());
        if plenty + self.most_bytes_of_the_peer() <= self.free_bytes()? {
            return Ok(());
        }
        self.disk.sync_aside()?;
        self.recover(supply)?;
        let mut survey =
            if self.hashes_first(wishes)? { self.survey()? } else { self.survey_for_a_plan()? };
        self.make_room(&mut survey).map(drop)
    }

    /// It reads only the files that have changed since they were verified.
    fn check_way_by_the_record(&self) -> Result<(), Error> {
        let State::Holds(held) = &self.record.state else { return Ok(()) };
        let known =
            Known { presume: Presume::AllForAPlan, record: Some(held), last: None, early: None };
        let builds = (&self.release.index().build, &self.known_builds()[..]);
        let fill_in = |it: &mut Survey| {
            it.staged.clear();
            known.fill_in(it, builds.0);
        };
        let survey = Survey::take(self.disk, builds, &self.kept, fill_in, self.pace)?;
        self.check_way(&self.changes(&survey)?, &survey)
    }

    /// Of the files and links of any version.
    fn paths_of_the_game(&self) -> BTreeSet<&String> {
        let entries = self.versions().into_iter().flat_map(|it| it.entries());
        entries.filter(|it| it.kind != Kind::Folder).map(|it| &it.path).collect()
    }

    fn bytes_of_the_game(&self) -> Result<u64, Error> {
        let len = |path: &String| {
            Ok(metadata(&self.disk.listed(path))?
                .filter(|it| it.is_file())
                .map_or(0, |it| it.len()))
        };
        self.paths_of_the_game().into_iter().map(len).sum()
    }
}

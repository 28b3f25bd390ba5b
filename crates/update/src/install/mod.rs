//! Bringing a folder to a release: the player's side.
//!
//! An update goes round one loop: survey the disk, plan for what is missing, and stage it. Once a
//! survey finds every piece of the new build in place or in the stage, the update commits. A resumed
//! update, a repair and a new install are that same loop, started from different disks.

mod aside;
mod changes;
mod commit;
mod deadline;
mod disk;
mod download;
mod flushes;
mod found;
mod in_place;
mod kept_manifest;
mod mapping;
mod missing;
mod obstacles;
mod pace;
mod pin;
mod plan;
mod reading;
mod record;
mod rewrite;
mod room;
mod schedule;
mod staging;
mod step;
mod strays;
mod survey;
mod taking;
#[cfg(test)]
mod tests;
mod untouched;
mod verify;

use std::collections::BTreeSet;

pub(crate) use disk::Disk;
pub(crate) use download::{Cleared, Download, News, Supply};
pub(crate) use kept_manifest::{WebPlace, kept_manifest};
pub(crate) use pace::{POLL, Pace};
pub use pace::{Phase, Report};
use pin::Pin;
pub(crate) use pin::pin_first;
pub use record::Installed;
use record::Record;
use rewrite::Rewrite;
use room::Fitted;
use survey::Survey;
pub use verify::{Fault, Problem, installed, verify};
pub(crate) use verify::{pinned_publisher, recorded};

use crate::format::Build;
use crate::{Error, Release};

/// One plan is usual. A second mends what a faulty segment or a changed file spoiled, and a third
/// what rotted meanwhile.
const PLANS_MAX: usize = 3;

/// One update of one install. The caller holds the install's lock.
pub(crate) struct Job<'a> {
    disk: &'a Disk,
    release: &'a Release,
    wishes: Wishes,
    pace: &'a Pace,
    record: Option<Record>,
    strays: Vec<Build>,
    /// The record says that a release has begun, and the disk cannot tell whether that is so.
    is_in_doubt: bool,
    /// Read when the release is admitted.
    pin: Option<Pin>,
    /// Where the segments start that have not made what they should.
    failed: BTreeSet<u64>,
    /// What the supply is fetching on a guess, before there is a plan.
    guess: Option<Download>,
}

#[derive(Clone)]
pub(crate) struct Wishes {
    /// The caller has checked the release's publisher against a key of its own.
    pub(crate) is_pinned: bool,
    pub(crate) allow_older: bool,
    /// The release is wanted only if it has begun to change the game.
    pub(crate) only_to_finish: bool,
    pub(crate) disk_max: u64,
    /// What gave the manifest.
    pub(crate) fetched_from: Option<WebPlace>,
}

impl<'a> Job<'a> {
    pub(crate) fn new(
        disk: &'a Disk,
        release: &'a Release,
        wishes: Wishes,
        pace: &'a Pace,
    ) -> Result<Self, Error> {
        let record = Record::read(disk)?;
        Ok(Self {
            disk,
            release,
            wishes,
            pace,
            record,
            strays: strays::read(disk)?,
            is_in_doubt: false,
            pin: None,
            failed: BTreeSet::new(),
            guess: None,
        })
    }

    /// Returns once the install is verified and synced. The supply may still be serving.
    pub(crate) fn run(&mut self, supply: &mut dyn Supply) -> Result<(), Error> {
        self.pace.heed_withdrawals(!self.has_begun());
        self.disk.check_own_folders()?;
        self.disk.sync_shelves()?;
        match self.admit() {
            // The newer one may never have reached the game.
            Err(Error::Older { .. }) if self.take_back_another()? => self.keep_pin()?,
            admitted => _ = admitted.and_then(|()| self.take_back_another())?,
        }
        if let Some(Err(error)) = self.record.as_ref().map(|record| record.mend(self.disk)) {
            tracing::warn!(%error, "the record of what is installed is kept only once");
        }
        if let Some(rewrite) = Rewrite::unfinished(self.disk)? {
            self.finish_or_give_up(&rewrite, supply)?;
        }
        self.judge_taken()?;
        if !self.is_in_doubt {
            self.put_back_staged()?;
        }
        self.heed_withdrawal(supply)?;
        self.fetch_ahead(supply)?;

        let mut plans = 0;
        loop {
            found::settle_staged(self.disk)?;
            let mut survey = self.survey()?;
            if self.take_back_if_untouched(&survey)? {
                continue;
            }
            self.note_missing(&survey)?;
            if self.wishes.only_to_finish && !self.has_begun() {
                return Err(Error::NotBegun);
            }
            self.heed_withdrawal(supply)?;
            let changes = self.changes(&survey)?;
            self.check_way(&changes, &survey)?;
            let is_staged = |entry: &&crate::format::Entry| {
                entry.size() == 0 || survey.staged.get(&entry.path).is_some_and(|it| it.is(entry))
            };
            let is_complete = changes.placed.iter().all(is_staged);
            if is_complete {
                if self.commit(changes, &survey, supply)? {
                    break;
                }
                if survey.is_stale(self.pace) {
                    continue;
                }
            }
            if plans == PLANS_MAX {
                return Err(Error::NeverMatches);
            }
            let counts = is_complete || {
                let fitted = self.make_room(&mut survey)?;
                self.carry_out(fitted, &survey, supply)?
            };
            plans += usize::from(counts);
        }
        // Not left for after the lingering. If it fails, `clear_away` tries again and says why.
        self.disk.remove_own(&self.disk.stage()).ok();
        self.disk.remove(&self.disk.own(strays::NAME)).ok();
        Ok(())
    }

    /// The payload that an earlier run fetched for this release, and did not clear away.
    pub(crate) fn leftover_download(&self) -> Result<Option<Download>, Error> {
        let is_there = Download::bytes_held(self.disk)? > 0;
        Ok(Download::begun(self.disk, self.release.manifest())?.filter(|_| is_there))
    }

    pub(crate) fn clear_away(&self) -> Result<bool, Error> {
        clear_away(self.disk, self.record.as_ref())
    }

    /// A withdrawn release is not installed, even if all of it is here. But once the game has begun
    /// to change, finishing is the only way to a version that can be played.
    fn heed_withdrawal(&self, supply: &dyn Supply) -> Result<(), Error> {
        match supply.withdrawal()?.filter(|_| !self.must_finish()) {
            Some(reason) => Err(patchswarm_runtime::Error::Withdrawn(reason).into()),
            None => Ok(()),
        }
    }

    fn must_finish(&self) -> bool {
        self.has_begun() && !self.is_in_doubt
    }

    fn has_begun(&self) -> bool {
        let installed = self.record.as_ref().map(|record| &record.installed);
        installed.is_some_and(|it| !it.ready && it.release == self.release.manifest().id())
    }

    /// Before the game begins to change. A repair asks too, since the player may have gone back to
    /// another version by hand.
    fn ask_about_withdrawal(
        &self,
        changes: &changes::Changes,
        supply: &mut dyn Supply,
    ) -> Result<(), Error> {
        let installed = self.record.as_ref().map(|record| record.installed.release);
        let is_new = installed != Some(self.release.manifest().id());
        if !self.must_finish() && (is_new || self.is_in_doubt || changes.paths().next().is_some()) {
            supply.clearance()?;
        }
        self.heed_withdrawal(supply)
    }

    /// For the last moment at which the game is playable. The download may have taken days.
    fn take_a_last_look(
        &self,
        changes: &changes::Changes,
        survey: &Survey,
        supply: &mut dyn Supply,
    ) -> Result<(), Error> {
        self.pace.go_on_after(|| {
            self.ask_about_withdrawal(changes, supply)?;
            self.check_way(changes, survey)?;
            self.check_unused(changes)
        })
    }

    /// Returns false if it was only a pause that kept a rewrite from beginning.
    fn carry_out(
        &mut self,
        Fitted { plan, schedule, download, disk_bytes, rewrite_bytes, .. }: Fitted,
        survey: &Survey,
        supply: &mut dyn Supply,
    ) -> Result<bool, Error> {
        let (disk, index) = (self.disk, self.release.index());
        let in_place = plan.in_place.iter().map(|&file| plan.files[file as usize].path.clone());
        (self.pace.tell)(Report::Planned {
            from: (plan.payload > 0).then(|| index.payloads[plan.payload].name.clone()),
            download_bytes: plan::bytes_of(&plan.generations, self.release.manifest().layout()),
            disk_bytes,
            in_place: in_place.collect(),
        });
        disk.make_own_folder(&disk.stage())?;
        self.pace
            .controls
            .leave_time_after_download(deadline::time_after_download(&plan, survey, disk));
        self.trim_staged(&plan, survey)?;
        if self.stage(&plan, &download, supply)? && !plan.in_place.is_empty() {
            let rewrite = Rewrite::new(&plan, schedule, (&index.build, survey), download);
            // Asked early too, so that the game stays playable while the next plan is made.
            if !rewrite.may_begin(disk)? {
                return Ok(true);
            }
            // Once a pak is out from under its name, a game that is running would stop the commit.
            self.sync_staying(survey)?.keep([]);
            let changes = self.changes(survey)?;
            if !changes.marked.is_empty() && self.learn_modes()? {
                self.check_markable(&changes)?;
            }
            let is_staged = self.is_rest_staged(&rewrite, &changes)?;
            self.take_a_last_look(&changes, survey, supply)?;
            // There is no way back, so the stage and the download must have been seen since.
            if survey.is_stale(self.pace) {
                return Ok(false);
            }
            // The game may have been played meanwhile, and no second download can be counted on.
            if is_staged && self.is_rest_unchanged(&rewrite, survey)? {
                self.check_room_left(rewrite_bytes)?;
                self.rewrite(&rewrite, &changes, survey)?;
            }
        }
        Ok(true)
    }

    /// What was staged for another release may have every piece right, and yet be too long.
    fn trim_staged(&self, plan: &plan::Plan, survey: &Survey) -> Result<(), Error> {
        for file in plan.files.iter().filter(|file| file.is_staged) {
            if survey.staged_file(&file.path).is_some_and(|staged| staged.len != file.len) {
                self.disk.open(&self.disk.staged(&file.path), file.len)?;
            }
        }
        Ok(())
    }

    fn survey(&self) -> Result<Survey, Error> {
        let builds = (&self.release.index().build, &self.known_builds()[..]);
        Survey::take(self.disk, builds, self.pace)
    }

    /// Every version of the game that our notes or the release describe.
    fn known_builds(&self) -> Vec<&Build> {
        let index = self.release.index();
        let recorded = self.record.iter().flat_map(|record| &record.builds);
        let older = index.payloads.iter().skip(1).map(|payload| &payload.from);
        recorded.chain(&self.strays).chain(older).chain([&index.build]).collect()
    }
}

/// [`Job::clear_away`], for whoever has no release.
pub(crate) fn cancel(disk: &Disk) -> Result<bool, Error> {
    clear_away(disk, Record::read(disk)?.as_ref())
}

/// Deletes the download and the stage, unless the game needs them to be whole again. Says
/// whether it did.
fn clear_away(disk: &Disk, record: Option<&Record>) -> Result<bool, Error> {
    let is_playable = record.is_none_or(|record| record.installed.ready);
    if is_playable {
        Download::discard(disk)?;
        disk.remove_own(&disk.stage())?;
        for note in [kept_manifest::NAME, untouched::NAME, untouched::COPY] {
            disk.remove(&disk.own(note))?;
        }
    }
    Ok(is_playable)
}

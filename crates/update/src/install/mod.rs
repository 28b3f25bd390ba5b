//! Bringing a folder to a release: the player's side.
//!
//! An update goes round one loop: survey the disk, plan for what is missing, and stage it. Once a
//! survey finds every piece of the new build in place or in the stage, the update commits. A resumed
//! update, a repair and a new install are that same loop, started from different disks. A release with
//! parts takes it once for each of its [`stages`].
//!
//! | step | hands on |
//! | --- | --- |
//! | [`admission`], [`recovery`] | |
//! | [`survey`], [`untouched`] | a `Survey`, and a `Finding` of what a killed run has done |
//! | [`search`], [`plan`], [`room`], [`staging`] | a `Fitted` plan, and files in the stage |
//! | [`verified`], [`last_look`] | `Verified` and `Leave`, which the [`commit`] takes |

mod admission;
mod ahead;
mod appliers;
mod aside;
mod changes;
mod choice;
mod choosing;
mod clearing;
mod cohort;
mod commit;
mod condition;
mod deadline;
mod deleted;
mod disk;
mod download;
mod early_check;
mod faults;
mod fetched;
mod finding;
mod finishing;
mod flushes;
mod found;
mod freeing;
mod guards;
mod in_place;
mod kept_manifest;
mod known;
mod last_look;
mod later_releases;
mod linked;
mod litter;
mod mapping;
mod marks;
mod meanwhile;
mod measuring;
mod memory;
mod migrate;
mod modes;
mod notes;
mod obstacles;
mod onlookers;
mod order;
mod pace;
mod parking;
mod pin;
mod plan;
mod prints;
mod profile;
mod profile_file;
mod queue;
mod reading;
mod record;
mod recovery;
mod reserved;
mod respelling;
mod rewrite;
mod room;
mod same_game;
mod schedule;
mod search;
mod short_disk;
mod stages;
mod staging;
mod state;
mod step;
mod survey;
mod taking;
#[cfg(test)]
mod tests;
mod times;
mod untouched;
mod verified;
mod verify;
mod way_back;
mod web_place;
mod written;

use std::collections::BTreeSet;

pub(crate) use ahead::{cost, is_fetched, settle_fetch};
pub(crate) use cohort::{cohort_of, keep_seed};
pub(crate) use condition::recorded;
pub use condition::{Condition, Installed, installed};
pub(crate) use disk::Disk;
pub(crate) use download::{Cleared, Download, News, Supply};
use early_check::{Checked, EarlyCheck};
use finding::Finding;
pub(crate) use finishing::finish_mixed;
pub(crate) use kept_manifest::kept_manifest;
use known::{Known, Presume};
use measuring::Fitted;
pub(crate) use memory::{Request, memory_of, remember};
pub(crate) use pace::{POLL, Pace};
pub use pace::{Phase, Report};
use patchswarm_runtime::Code;
use patchswarm_trust::{Manifest, PeerId};
pub(crate) use pin::{pin_first, pinned_publisher};
use profile::Reserved;
pub(crate) use profile::{Choice, Profile};
use record::Record;
pub(crate) use stages::run;
use staging::Staged;
use state::{State, Version};
use survey::Survey;
use verified::Verified;
pub use verify::{Fault, Problem, verify};
pub(crate) use web_place::WebPlace;

use crate::format::{Build, Kind};
use crate::{Error, Parts, Release};

/// One plan is usual. A second mends what a faulty segment or a changed file spoiled, and a third
/// what rotted meanwhile.
const PLANS_MAX: usize = 3;

/// One update of one install. The caller holds the install's lock.
pub(crate) struct Job<'a> {
    disk: &'a Disk,
    release: &'a Release,
    pace: &'a Pace,
    record: Record,
    /// The release's kept paths, as far as [they hold here](marks).
    kept: BTreeSet<String>,
    /// Read when the release is admitted.
    pin: Option<PeerId>,
    disk_max: u64,
    /// Whether the download is applied as it comes, and not only kept for later.
    applies: bool,
    /// Whether nobody has asked for its release, which only a mixed game needs.
    only_finishes: bool,
    /// Whether this run has called the game playable, and now adds a later part.
    is_played: bool,
    /// What gave the manifest.
    fetched_from: Option<WebPlace>,
    /// Where the segments start that have not made what they should.
    failed: BTreeSet<u64>,
    /// What the supply is fetching on a guess, before there is a plan, and the generations that were here before.
    guess: Option<(Download, Vec<u32>)>,
    /// Where the deltas' segments start that nobody has offered for a long while.
    lost: BTreeSet<u64>,
    /// Whether a plan without those has been found not to fit.
    is_whole_too_large: bool,
    /// Whether further stages follow, for which an earlier run may have staged files.
    has_later_parts: bool,
    /// Whether its plan stands for several stages, and is only weighed.
    is_weighed: bool,
    /// Whether the game has no record, and [may be](Self::may_be_later) of a later release than this one.
    may_be_later: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Wishes {
    /// The caller has checked the release's publisher against a key of its own.
    pub(crate) is_pinned: bool,
    pub(crate) allow_older: bool,
    /// The release may take the place of a game that it has little in common with.
    pub(crate) replace: bool,
    /// See [`crate::Options::quick`].
    pub(crate) quick: bool,
    /// See [`crate::Options::parts`].
    pub(crate) parts: Option<Parts>,
    pub(crate) disk_max: u64,
    pub(crate) fetched_from: Option<WebPlace>,
}

/// What came of a plan.
enum Outcome {
    /// With the survey that was last taken, and what has been hashed since.
    Made(Box<Survey>, Option<Checked>),
    /// A step came out wrong, or a file was not as the survey had it.
    Setback,
    /// A pause kept a rewrite from beginning, or the download must go another way.
    Paused,
}

impl<'a> Job<'a> {
    pub(crate) fn new(disk: &'a Disk, release: &'a Release, pace: &'a Pace) -> Result<Self, Error> {
        let record = match Record::read(disk)? {
            Some(record) => record,
            None => {
                let last = Profile::read_if_sound(disk)?.and_then(|it| it.last);
                Record { state: State::Unrecorded(last), leftovers: Vec::new() }
            }
        };
        Ok(Self {
            disk,
            release,
            pace,
            kept: marks::kept(disk, release, &record.state)?,
            record,
            pin: None,
            disk_max: u64::MAX,
            applies: true,
            only_finishes: false,
            is_played: false,
            fetched_from: None,
            failed: BTreeSet::new(),
            guess: None,
            lost: BTreeSet::new(),
            is_whole_too_large: false,
            has_later_parts: false,
            is_weighed: false,
            may_be_later: false,
        })
    }

    /// Returns once the install is verified and synced. The supply may still be serving.
    fn run(&mut self, wishes: &Wishes, supply: &mut dyn Supply) -> Result<(), Error> {
        self.release.ensure_open()?;
        (self.disk_max, self.fetched_from) = (wishes.disk_max, wishes.fetched_from.clone());
        self.pace.heed_withdrawals(!self.is_committing());
        self.disk.check_own_folders()?;
        self.disk.sync_aside()?;
        self.admit(wishes)?;
        self.learn_of_later_releases()?;
        self.doubt_emptying(supply)?;
        let result = self.recover(supply).and_then(|()| self.converge(wishes, supply));
        if result.as_ref().is_err_and(|it| matches!(it.code(), Code::Withdrawn | Code::Unconfirmed))
            && self.record.state.commit().is_some()
            && let Err(error) = self.turn_back()
        {
            tracing::warn!(%error, "the game stays on record as half updated");
        }
        result.and_then(|()| self.keep_prints())
    }

    fn converge(&mut self, wishes: &Wishes, supply: &mut dyn Supply) -> Result<(), Error> {
        if !self.is_committing() {
            self.heed_withdrawal(&Finding::Untouched, supply)?;
        }
        Download::drop_unfinished(self.disk, self.release.manifest(), self.pace)?;
        let has_faults = faults::are_noted(self.disk)?;
        let mut presume = self.begin(wishes, has_faults, supply)?;
        let (mut plans, mut is_first_plan, mut last, mut early) = (0, true, None, None);
        loop {
            found::settle_staged(self.disk)?;
            let mut survey =
                self.survey_knowing((last.take().as_ref(), early.take().as_ref()), presume)?;
            let Some(finding) = self.take_stock(&survey)? else { continue };
            if matches!(self.record.state, State::Unrecorded(_)) {
                self.check_kin(&self.earlier_builds(&survey), wishes)?;
                self.may_be_later = self.may_be_later(&survey, wishes)?;
            }
            self.heed_withdrawal(&finding, supply)?;
            let changes = self.changes(&survey)?;
            self.check_way(&changes, &survey)?;
            self.note_ancestry()?;
            if survey.is_only_for_a_plan && survey.has_staged(&changes.placed) {
                (presume, last) = (presume.for_a_commit(), Some(survey.into_recent()));
                continue;
            }
            let verified = Verified::check(changes, &survey);
            let is_complete = verified.is_some();
            if let Some(verified) = verified {
                if let Some(behind_links) = self.commit(verified, (&finding, presume), supply)? {
                    // Not left for after the lingering. If it fails, `clear_away` tries again.
                    if !self.has_later_parts {
                        self.disk.clear_stages(Some(self.release.manifest().id())).ok();
                    }
                    self.disk.remove(&self.disk.own(deleted::NOTE)).ok();
                    has_faults.then(|| faults::forget(self.disk)).transpose()?;
                    return behind_links.refuse_any(self.disk);
                }
                if survey.is_stale(self.pace) {
                    continue;
                }
            }
            if plans == PLANS_MAX {
                return Err(Error::NeverMatches);
            }
            // A plan from the record comes before any rot could be seen.
            let counts = !survey.is_only_for_a_plan;
            presume = if is_first_plan { presume.for_a_commit() } else { Presume::Nothing };
            let outcome = match is_complete {
                true => Outcome::Setback,
                // Making room would delete what another release has fetched or staged.
                false
                    if !supply.can_fetch()
                        && self.fit_if_possible(&survey)?.plan.download_bytes > 0 =>
                {
                    return Err(Error::HalfUpdated(self.disk.root().into()));
                }
                false => {
                    let fitted = self.make_room_by_either_route(&mut survey)?;
                    self.carry_out(fitted, (survey, &finding, presume), supply)?
                }
            };
            match outcome {
                Outcome::Made(survey, checked) => {
                    (last, early) = (Some(*survey).filter(|_| is_first_plan), checked)
                }
                Outcome::Setback => presume = Presume::Nothing,
                Outcome::Paused => continue,
            }
            (plans, is_first_plan) = (plans + usize::from(counts), false);
        }
    }

    /// Starts the download on a guess, if that is safe. Returns what the first survey may presume.
    fn begin(
        &mut self,
        wishes: &Wishes,
        has_faults: bool,
        supply: &mut dyn Supply,
    ) -> Result<Presume, Error> {
        let hashes_first = self.hashes_first(wishes)?;
        if !hashes_first {
            self.fetch_ahead(supply)?;
        }
        Ok(match wishes.quick {
            _ if has_faults => Presume::Nothing,
            true => Presume::All,
            false if hashes_first => Presume::OldFiles,
            false => Presume::AllForAPlan,
        })
    }

    /// Whether it is this release that is on record as committing.
    fn is_committing(&self) -> bool {
        let id = self.release.manifest().id();
        self.record.state.commit().is_some_and(|commit| commit.to.version.release == id)
    }

    fn version(&self) -> Version {
        Version::of(self.release, self.pin.is_some())
    }

    fn set_state(&mut self, state: State) -> Result<(), Error> {
        self.set_record(Record { state, leftovers: self.record.leftovers.clone() })
    }

    fn set_record(&mut self, record: Record) -> Result<(), Error> {
        record.write(self.disk)?;
        self.record = record;
        self.pace.heed_withdrawals(!self.is_committing());
        self.copy_version_to_profile()
    }

    fn tell_plan(&self, Fitted { plan, disk_bytes, .. }: &Fitted) {
        let in_place = plan.in_place.iter().map(|&file| plan.files[file as usize].path.clone());
        let payloads = &self.release.index().payloads;
        (self.pace.tell)(Report::Planned {
            from: (plan.payload > 0).then(|| payloads[plan.payload].name.clone()),
            download_bytes: plan.download_bytes,
            disk_bytes: *disk_bytes,
            in_place: in_place.collect(),
        });
    }

    fn carry_out(
        &mut self,
        fitted: Fitted,
        (survey, finding, presume): (Survey, &Finding, Presume),
        supply: &mut dyn Supply,
    ) -> Result<Outcome, Error> {
        self.tell_plan(&fitted);
        let (disk, index) = (self.disk, self.release.index());
        disk.make_own_folder(&disk.stage())?;
        let estimate = deadline::Estimate::new(&fitted.plan, &survey, disk);
        self.pace.controls.leave_time_after_download(estimate.by_now(None, 0));
        self.trim_staged(&fitted.plan, &survey)?;
        if fitted.download.held_max.is_some() && !self.drain(&fitted, supply)? {
            return Ok(Outcome::Setback);
        }
        let check = EarlyCheck::new(disk, &index.build, &survey, presume == Presume::All);
        match self.stage(&fitted, presume, (estimate, check.as_ref()), supply)? {
            Staged::All => {}
            Staged::SomeWrong => return Ok(Outcome::Setback),
            Staged::Starved => return Ok(Outcome::Paused),
        }
        let Fitted { plan, schedule, download, rewrite_bytes, .. } = fitted;
        self.mark_staged(&plan)?;
        if plan.in_place.is_empty() {
            let checked = check.map(|it| it.finish(&survey, self.pace)).transpose()?;
            return Ok(Outcome::Made(survey.into(), checked));
        }
        let rewrite = rewrite::Rewrite::new(&plan, schedule, (&index.build, &survey), download);
        // It is large if the game has many files, and another survey is to come.
        drop((plan, check));
        self.rewrite((&rewrite, rewrite_bytes), (&survey, finding, presume), supply)
    }

    /// Before they are hashed, since a new mode cannot be told from a write.
    fn mark_staged(&self, plan: &plan::Plan) -> Result<(), Error> {
        for file in plan.files.iter().filter(|file| file.is_staged) {
            let kind = self.release.index().build.find(&file.path).map(|entry| &entry.kind);
            if let Some(Kind::File { executable: true, .. }) = kind
                && reading::is_present(&self.disk.staged(&file.path))?
            {
                self.disk.set_executable(&self.disk.staged(&file.path), true)?;
            }
        }
        Ok(())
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

    /// Reads everything.
    fn survey(&self) -> Result<Survey, Error> {
        self.survey_after(None, Presume::Nothing)
    }

    fn survey_for_a_plan(&self) -> Result<Survey, Error> {
        let has_faults = faults::are_noted(self.disk)?;
        self.survey_after(None, if has_faults { Presume::Nothing } else { Presume::AllForAPlan })
    }

    fn survey_after(&self, last: Option<&Survey>, presume: Presume) -> Result<Survey, Error> {
        self.survey_knowing((last, None), presume)
    }

    fn survey_knowing(
        &self,
        (last, early): (Option<&Survey>, Option<&Checked>),
        presume: Presume,
    ) -> Result<Survey, Error> {
        let builds = (&self.release.index().build, &self.known_builds()[..]);
        let record = if let State::Holds(held) = &self.record.state { Some(held) } else { None };
        let last = last.filter(|it| !it.is_stale(self.pace));
        Survey::take(
            self.disk,
            builds,
            &self.kept,
            |it| {
                record.filter(|_| self.is_played).inspect(|held| it.leave_to_the_game(&held.kept));
                // Only now, since the survey has waited out any pause.
                let early = early.filter(|it| !it.is_stale(self.pace));
                Known { presume, record, last, early }.fill_in(it, builds.0);
            },
            self.pace,
        )
    }

    /// Every version of the game that the record or the release describes.
    fn versions(&self) -> Vec<&Build> {
        let index = self.release.index();
        let older = index.payloads.iter().skip(1).map(|payload| &payload.from);
        self.record.state.builds().into_iter().chain(older).chain([&index.build]).collect()
    }

    /// Those, this release with the parts that are not chosen, and what is known of others that may have left files here.
    fn known_builds(&self) -> Vec<&Build> {
        let parts = self.record.leftovers.iter().chain(self.release.index().history());
        let whole = Some(&self.release.whole().build).filter(|_| self.release.lacks_parts());
        self.versions().into_iter().chain(whole).chain(parts).collect()
    }
}

/// Deletes the download and the stage, unless the game needs them to be whole again. Says
/// whether it did. Another release's pre-load stays.
pub(crate) fn clear_away(disk: &Disk, release: Option<&Manifest>) -> Result<bool, Error> {
    clear(disk, release, false)
}

/// The same for a cancelled run. What was last fetched ahead for its release goes too. So do the choices of parts of
/// all stopped updates, unless the run `only_fetches`.
pub(crate) fn clear_cancelled(
    disk: &Disk,
    release: Option<&Manifest>,
    only_fetches: bool,
) -> Result<bool, Error> {
    let is_cleared = clear(disk, release, true)?;
    if is_cleared && !only_fetches {
        Choice::cancel(disk)?;
    }
    Ok(is_cleared)
}

/// Lets the next update of another release delete what was fetched ahead for this withdrawn one.
pub(crate) fn unreserve(disk: &Disk, withdrawn: &Manifest) -> Result<(), Error> {
    Reserved::note_withdrawal(disk, withdrawn.id())
}

fn clear(disk: &Disk, release: Option<&Manifest>, is_cancelled: bool) -> Result<bool, Error> {
    let is_playable = Record::read(disk)?.is_none_or(|record| record.state.commit().is_none());
    if is_playable {
        // First, since a full disk has no room for the notes.
        if let Some(cancelled) = release.filter(|_| is_cancelled) {
            let own = Reserved::read(disk)?.only_for_the_last_fetch_of(cancelled);
            let generations = (0..).zip(cancelled.objects()).filter(|(_, it)| own.contains(it));
            Download::free(disk, cancelled, generations.map(|it| it.0))?;
        }
        release.map(|it| Reserved::end_with(disk, it, is_cancelled)).transpose()?;
        Download::discard(disk)?;
        disk.clear_stages(release.map(Manifest::id))?;
        rewrite::Rewrite::clear_away(disk)?;
    }
    Ok(is_playable)
}

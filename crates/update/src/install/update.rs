//! The one loop of an update: it asks the [planner](super::planner) for a step, and carries that out.

use std::time::Instant;

use patchswarm_runtime::{self as runtime, Code};

use super::changes::Changes;
use super::context::{Install, Wishes};
use super::download::{Download, Supply};
use super::measuring::Fitted;
use super::pace::Report;
use super::permit::{Seen, refuse_withdrawn};
use super::planner::{
    Failure, Finding, Findings, Goal, Outcome, Progress, Step, Target, next_step,
};
use super::routes::Routes;
use super::scan::{Checked, Earlier, Presume, Scan};
use super::{
    admission, ahead, clearing, commit, faults, found, in_place, judging, later_releases,
    obstacles, ownership, prints, quick, recovery, room, same_game, space, staging,
};
use crate::{Error, Release};

pub(super) struct Update<'u, 'a> {
    install: &'u mut Install<'a>,
    supply: &'u mut dyn Supply,
    /// The release with all the chosen parts, whose objects must not be freed.
    pub(super) chosen: Release,
    /// See [`Step::WidenLimit`].
    pub(super) wider_limit: u64,
    routes: Routes,
    /// The latest scan, until a step changes the disk.
    seen: Option<Seen<'a>>,
    /// The hashes that the next scan may take over.
    earlier: (Option<Scan<'a>>, Option<Checked>),
    /// Whether `verify` had noted any when the run began.
    had_faults: bool,
    /// See [`Seen::may_be_later`].
    may_be_later: bool,
}

impl<'u, 'a> Update<'u, 'a> {
    pub(super) fn new(install: &'u mut Install<'a>, supply: &'u mut dyn Supply) -> Self {
        let (chosen, wider_limit) = (install.release.clone(), install.wishes.disk_max);
        let (routes, seen, earlier, had_faults, may_be_later) = Default::default();
        Self {
            install,
            supply,
            chosen,
            wider_limit,
            routes,
            seen,
            earlier,
            had_faults,
            may_be_later,
        }
    }

    /// Returns once the goal is reached, and all is verified and synced. The supply may still be serving.
    pub(super) fn run(mut self) -> Result<(), Error> {
        let has_wider_limit = self.wider_limit > self.install.wishes.disk_max;
        let target =
            Target { release: self.install.id(), goal: self.install.goal, has_wider_limit };
        let (mut so_far, mut error) = (Progress::default(), Error::NeverMatches);
        loop {
            let findings = self.seen.as_ref().map(|it| &it.findings);
            let step = next_step(&self.install.record, findings, target, so_far);
            let outcome = match step {
                Step::Done => return Ok(()),
                Step::Fail => return Err(error),
                _ => self.carry_out(&step, so_far, &error),
            };
            let outcome = outcome.unwrap_or_else(|it| {
                error = it;
                Outcome::Failed(self.failure_of(&error))
            });
            so_far = so_far.after(&step, outcome);
        }
    }

    /// `error` is that of the last step to fail.
    fn carry_out(
        &mut self,
        step: &Step,
        so_far: Progress,
        error: &Error,
    ) -> Result<Outcome, Error> {
        match (step, self.seen.take()) {
            (Step::Admit, _) => return self.admit(),
            (Step::Recover, _) => return self.recover().map(Outcome::Recovered),
            (Step::Confirm, _) if !quick::confirm(self.install, self.supply)? => {
                return Ok(Outcome::Setback);
            }
            (Step::Confirm, _) => {
                same_game::note_ancestry(self.install)?;
                return prints::keep(self.install).map(|()| Outcome::Finished);
            }
            (&Step::Scan(presume), _) => self.seen = Some(self.scan(presume)?),
            (Step::TakeBack, Some(seen)) => {
                let is_remade = recovery::take_back(self.install, &seen.scan)?;
                self.seen = Some(seen).filter(|_| !is_remade);
            }
            (Step::Compare, Some(seen)) => self.seen = Some(self.compare(seen)?),
            (Step::Reread, Some(seen)) => self.earlier.0 = Some(seen.scan.into_recent()),
            (&Step::Stage { presume, .. }, Some(seen)) => {
                let outcome = self.stage(seen, presume);
                self.earlier.0.take_if(|_| !so_far.trusts_the_last_scan());
                return outcome;
            }
            (Step::Commit, Some(seen)) => return self.commit(seen),
            (Step::Weigh, Some(mut seen)) => {
                return clearing::make_room(self.install, &self.routes, &mut seen.scan)
                    .map(|_| Outcome::Finished);
            }
            (Step::Fetch, Some(seen)) => return self.fetch(seen.scan),
            (Step::UseDeltas, _) => self.routes.keep_to_the_deltas(),
            (Step::FreeDownloads, _) if !self.free_downloads(error).unwrap_or(false) => {
                return Ok(Outcome::Setback);
            }
            (Step::FreeDownloads, _) => self.start_again(self.install.wishes.disk_max)?,
            (Step::WidenLimit, _) => self.start_again(self.wider_limit)?,
            (Step::TurnBack, _) => match recovery::turn_back(self.install) {
                Err(error) if self.install.goal == Goal::Finish => return Err(error),
                Err(error) => tracing::warn!(%error, "the game stays on record as half updated"),
                Ok(()) => {}
            },
            (Step::Refuse { withdrawal }, _) => {
                return Err(runtime::Error::Withdrawn(withdrawal.clone()).into());
            }
            (Step::GiveUp, _) => return Err(Error::NeverMatches),
            _ => unreachable!("the loop ends before {step:?}, or the planner has seen a scan"),
        }
        Ok(Outcome::Done)
    }

    fn failure_of(&self, error: &Error) -> Failure {
        match error.code() {
            Code::Withdrawn | Code::Unconfirmed => Failure::KeptOut,
            Code::NoSpace => Failure::NoRoom {
                is_own_limit: matches!(error, Error::NoSpace { is_own_limit: true, .. }),
                avoids_deltas: matches!(error, Error::NoSpace { .. })
                    && self.routes.avoids_deltas(),
            },
            _ => Failure::Other,
        }
    }

    fn admit(&mut self) -> Result<Outcome, Error> {
        let install = &mut *self.install;
        install.release.ensure_open()?;
        admission::admit(install, self.supply)?;
        match install.goal {
            Goal::Install { .. } => {
                later_releases::learn(install)?;
                judging::doubt_emptying(install, self.supply)?;
            }
            Goal::Weigh if self.supply.withdrawal()?.is_some() => return Ok(Outcome::Finished),
            Goal::Weigh => {
                obstacles::check_by_the_record(install)?;
                if space::is_plenty(install)? {
                    return Ok(Outcome::Finished);
                }
            }
            Goal::Finish | Goal::Fetch => {}
        }
        Ok(Outcome::Done)
    }

    /// Also starts the download on a guess, if that is safe. Returns what the first scan may presume.
    fn recover(&mut self) -> Result<Presume, Error> {
        let (install, supply) = (&mut *self.install, &mut *self.supply);
        match install.goal {
            Goal::Fetch => ahead::take_the_stage(install)?,
            _ => recovery::recover(install, supply)?,
        }
        let (goal, hashes_first) = (install.goal, space::hashes_first(install)?);
        if let Goal::Install { .. } | Goal::Finish = goal {
            if !install.is_committing() {
                refuse_withdrawn(supply)?;
            }
            Download::drop_unfinished(install.disk, install.manifest(), install.pace)?;
            if !hashes_first {
                self.routes.start_on_a_guess(install, supply)?;
            }
        }
        self.had_faults = faults::are_noted(install.disk)?;
        Ok(match goal {
            _ if self.had_faults => Presume::Nothing,
            _ if install.wishes.quick => Presume::All,
            // The update will plan from the record, and must know of any corruption that this download is to repair.
            Goal::Fetch => Presume::Nothing,
            Goal::Weigh if hashes_first => Presume::Nothing,
            _ if hashes_first => Presume::OldFiles,
            _ => Presume::AllForAPlan,
        })
    }

    /// Also brings the record into line with what is found.
    fn scan(&mut self, presume: Presume) -> Result<Seen<'a>, Error> {
        let (install, (last, mut early)) = (&mut *self.install, std::mem::take(&mut self.earlier));
        found::settle_staged(install.disk)?;
        let mut scan =
            install.scan(presume, Earlier { last: last.as_ref(), early: early.as_ref() })?;
        // A busy machine may have taken far longer than the early hashes last.
        if early.as_mut().is_some_and(|it| !it.standing.take_lapsed(Instant::now()).is_empty()) {
            scan = install.scan(presume, Earlier { last: last.as_ref(), early: None })?;
        }
        if let Err(error) = recovery::note_times(install, &scan) {
            tracing::warn!(%error, "the record of the game's files is out of date");
        }
        let mut finding = Finding::Untouched;
        if install.is_committing() {
            finding = judging::judge(install, &scan)?;
            install.pace.heed_withdrawals(finding != Finding::Partial);
        }
        let (withdrawal, is_only_for_a_plan) =
            (self.supply.withdrawal()?, scan.is_only_for_a_plan());
        let findings = Findings { finding, withdrawal, is_staged: None, is_only_for_a_plan };
        Ok(Seen { scan, findings, changes: Changes::default(), may_be_later: self.may_be_later })
    }

    fn compare(&mut self, Seen { scan, findings, .. }: Seen<'a>) -> Result<Seen<'a>, Error> {
        let install = &*self.install;
        if install.record.state.is_unrecorded() {
            same_game::check(install, &ownership::earlier_builds(install, &scan))?;
            self.may_be_later = admission::may_be_later(install, &scan)?;
        }
        let changes = Changes::find(install, &scan)?;
        obstacles::check(&changes, &scan)?;
        same_game::note_ancestry(install)?;
        let findings = Findings { is_staged: Some(scan.has_staged(&changes.placed)), ..findings };
        Ok(Seen { scan, findings, changes, may_be_later: self.may_be_later })
    }

    /// `presume` is for the scans that check what is made.
    fn stage(&mut self, mut seen: Seen<'a>, presume: Presume) -> Result<Outcome, Error> {
        let (install, supply) = (&mut *self.install, &mut *self.supply);
        // Making room would delete what another release has fetched or staged.
        if install.goal == Goal::Finish
            && room::fit_if_possible(install, &seen.scan)?.plan.download_bytes > 0
        {
            return Err(Error::HalfUpdated(install.disk.root().into()));
        }
        let fitted = clearing::make_room(install, &self.routes, &mut seen.scan)?;
        tell_plan(install, &fitted);
        let (outcome, early) =
            staging::stage(install, &mut self.routes, &fitted, (&seen.scan, presume), supply)?;
        match outcome {
            Outcome::Done if fitted.plan.in_place.is_empty() => {
                self.earlier = (Some(seen.scan), early)
            }
            Outcome::Done => {
                let (outcome, scan) = in_place::rewrite(install, fitted, seen, presume, supply)?;
                self.earlier.0 = scan;
                return Ok(outcome);
            }
            _ => {}
        }
        Ok(outcome)
    }

    fn commit(&mut self, mut seen: Seen<'a>) -> Result<Outcome, Error> {
        let (disk, install) = (self.install.disk, &mut *self.install);
        let Some(behind_links) = commit::commit(install, &mut seen, self.supply)? else {
            return Ok(if seen.scan.is_stale() { Outcome::Interrupted } else { Outcome::Setback });
        };
        // Not left for after the lingering. If it fails, `clear_away` tries again.
        if !install.goal.has_later_parts() {
            disk.clear_stages(Some(install.id())).ok();
        }
        disk.remove(&disk.own(judging::EMPTYING)).ok();
        self.had_faults.then(|| faults::forget(disk)).transpose()?;
        behind_links.refuse_any(disk)?;
        prints::keep(install).map(|()| Outcome::Finished)
    }

    fn fetch(&mut self, mut scan: Scan<'a>) -> Result<Outcome, Error> {
        let install = &*self.install;
        scan.count_on_no_kept_file(install.record.state.playable().iter().flat_map(|it| &it.kept));
        let fitted = clearing::make_room(install, &self.routes, &mut scan)?;
        tell_plan(install, &fitted);
        ahead::fetch(install, &mut self.routes, &fitted, self.supply)
    }

    /// Says whether anything was deleted.
    fn free_downloads(&mut self, error: &Error) -> Result<bool, Error> {
        let Install { disk, pace, goal, .. } = *self.install;
        let wishes = Wishes { disk_max: u64::MAX, ..Wishes::default() };
        let all = Install::open(disk, pace, &self.chosen, &wishes, Goal::INSTALL)?;
        let has_ended = clearing::give_up_withdrawn_for(&all, error);
        Ok(goal != Goal::Fetch && clearing::free_applied(&all, self.supply)? || has_ended)
    }

    /// A write that has failed may yet have changed the record, so that is read again.
    fn start_again(&mut self, disk_max: u64) -> Result<(), Error> {
        let Install { disk, pace, ref release, ref wishes, goal, .. } = *self.install;
        *self.install =
            Install::open(disk, pace, release, &Wishes { disk_max, ..wishes.clone() }, goal)?;
        (self.routes, self.earlier, self.may_be_later) = Default::default();
        Ok(())
    }
}

fn tell_plan(install: &Install, Fitted { plan, disk_bytes, .. }: &Fitted) {
    let in_place = plan.in_place.iter().map(|&file| plan.files[file as usize].path.clone());
    (install.pace.tell)(Report::Planned {
        from: (plan.payload > 0).then(|| install.index().payloads[plan.payload].name.clone()),
        download_bytes: plan.download_bytes,
        disk_bytes: *disk_bytes,
        in_place: in_place.collect(),
    });
}

//! Chooses an update's next step. Nothing here reads a disk or a clock, so a test can walk every state.
//!
//! A first install, a resumed update and a repair take the same steps from different disks. Every retry is a step too.
//! [`update`](super::update) carries the steps out.

use patchswarm_trust::PatchId;

use super::scan::Presume;
use super::state::Record;
use crate::format::Build;

/// One plan is usual. A second repairs what a faulty segment or a changed file spoiled, and a third
/// what was corrupted meanwhile.
pub(super) const PLANS_MAX: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct Target {
    pub(super) release: PatchId,
    pub(super) goal: Goal,
    /// Whether the player's limit on disk has a [second reading](Step::WidenLimit) that allows more.
    pub(super) has_wider_limit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Goal {
    /// If the game `is_played`, this run has called it playable, and adds a later part. If it `has_later_parts`, an
    /// earlier run may have staged files for those.
    Install { is_played: bool, has_later_parts: bool },
    /// Ends a partial update from what is on the disk. Nobody has asked for its release.
    Finish,
    /// Fails unless all the chosen parts fit and meet no obstacle, before the first has changed anything.
    Weigh,
    /// Downloads for a later update. The game is only read.
    Fetch,
}

/// What a scan has shown.
pub(super) struct Findings {
    pub(super) finding: Finding,
    /// The publisher's reason, if the target is known to be withdrawn.
    pub(super) withdrawal: Option<String>,
    /// Whether every piece of the new build is in its place or in the stage. `None` until they are [compared](Step::Compare).
    pub(super) is_staged: Option<bool>,
    /// Some of the new build was presumed, and must be read before a commit.
    pub(super) is_only_for_a_plan: bool,
}

/// What the target's release has done to the game so far.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Finding {
    Untouched,
    /// The disk cannot tell, as when a file cannot be read, or files were added to a folder that has no
    /// record, or the player has deleted the game. All stays as it is, for a later run to judge.
    InDoubt,
    /// The update has begun, but the player has put this version back, or files were only added to it.
    Whole(Build),
    /// The game has files of two versions. Finishing is the only way to a game that can be played.
    Partial,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// Refuses the release, or notes that it has come.
    Admit,
    /// Clears up after a run that was cut short.
    Recover,
    /// Ends a quick update at once, if the game is as on record.
    Confirm,
    Scan(Presume),
    /// Takes a commit that has changed nothing off the record.
    TakeBack,
    /// Works out what must change, and fails if something is in the way.
    Compare,
    /// Keeps the scan's hashes for one that reads what was presumed.
    Reread,
    /// Plans, downloads and makes the missing pieces. A plan from the record comes before any corruption could
    /// be seen, and so does not count against [`PLANS_MAX`].
    Stage {
        presume: Presume,
        counts: bool,
    },
    Commit,
    Weigh,
    Fetch,
    /// Waits for lost deltas after all, since the whole build does not fit.
    UseDeltas,
    /// Deletes objects that were kept for other players or other releases, and starts again.
    FreeDownloads,
    /// Counts the player's limit from what the folder took at the start, and starts again.
    WidenLimit,
    /// Undoes what a release that is kept out has added.
    TurnBack,
    /// Ends with the last step's error.
    Fail,
    Refuse {
        withdrawal: String,
    },
    GiveUp,
    Done,
}

/// How a step has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Done,
    /// With what the first scan may presume.
    Recovered(Presume),
    /// The goal is reached.
    Finished,
    /// Something came out wrong, a file was not as the scan had it, or there was nothing to free.
    Setback,
    /// A pause has made the scan stale, or the download must go another way.
    Interrupted,
    Failed(Failure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Failure {
    /// The release is withdrawn, or nobody confirms it.
    KeptOut,
    NoRoom {
        is_own_limit: bool,
        avoids_deltas: bool,
    },
    Other,
}

/// What one run has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Progress {
    is_admitted: bool,
    /// What the next scan may presume. `None` until the recovery.
    presume: Option<Presume>,
    has_tried_to_confirm: bool,
    has_planned: bool,
    plans: usize,
    is_finished: bool,
    failure: Option<Failure>,
    has_freed: bool,
    has_widened: bool,
}

pub(super) fn next_step(
    record: &Record,
    scan: Option<&Findings>,
    target: Target,
    so_far: Progress,
) -> Step {
    let is_committing = record.state.is_committing(target.release);
    let is_held = record.state.held().is_some_and(|it| it.version.release == target.release);
    let may_confirm = is_held && matches!(target.goal, Goal::Install { .. });
    let (presume, scan) = match (so_far.failure, so_far.presume, scan) {
        (Some(failure), ..) => return remedy(failure, record, target, so_far),
        _ if so_far.is_finished => return Step::Done,
        _ if !so_far.is_admitted => return Step::Admit,
        _ if so_far.plans > PLANS_MAX => return Step::GiveUp,
        (_, None, _) => return Step::Recover,
        (_, Some(Presume::All), None) if may_confirm && !so_far.has_tried_to_confirm => {
            return Step::Confirm;
        }
        (_, Some(presume), None) => return Step::Scan(presume),
        (_, Some(presume), Some(scan)) => (presume, scan),
    };
    if is_committing && record.state.intent().is_some() && scan.finding == Finding::Untouched {
        return Step::TakeBack;
    }
    // Only a partial update goes on in spite of a withdrawal, even if all of the release is here.
    let withdrawal = scan.withdrawal.clone().filter(|_| scan.finding != Finding::Partial);
    match (target.goal, withdrawal, scan.is_staged) {
        (Goal::Weigh, ..) => Step::Weigh,
        (Goal::Fetch, ..) => Step::Fetch,
        (_, Some(withdrawal), _) => Step::Refuse { withdrawal },
        (.., None) => Step::Compare,
        (.., Some(true)) if scan.is_only_for_a_plan => Step::Reread,
        (.., Some(true)) => Step::Commit,
        (.., Some(false)) if so_far.plans == PLANS_MAX => Step::GiveUp,
        (.., Some(false)) => Step::Stage {
            presume: if so_far.has_planned { Presume::Nothing } else { presume.for_a_commit() },
            counts: !scan.is_only_for_a_plan,
        },
    }
}

fn remedy(failure: Failure, record: &Record, target: Target, so_far: Progress) -> Step {
    let may_turn_back = match target.goal {
        Goal::Install { .. } => so_far.is_admitted && record.state.commit().is_some(),
        // An earlier commit that has been uncovered gets a run of its own.
        Goal::Finish => record.state.is_committing(target.release),
        Goal::Weigh | Goal::Fetch => false,
    };
    match failure {
        Failure::KeptOut if may_turn_back => Step::TurnBack,
        // Making room would delete what another release has fetched.
        _ if target.goal == Goal::Finish => Step::Fail,
        Failure::NoRoom { avoids_deltas: true, .. } => Step::UseDeltas,
        Failure::NoRoom { .. } if !so_far.has_freed => Step::FreeDownloads,
        Failure::NoRoom { is_own_limit: true, .. }
            if target.has_wider_limit && !so_far.has_widened =>
        {
            Step::WidenLimit
        }
        _ => Step::Fail,
    }
}

impl Progress {
    pub(super) fn after(self, step: &Step, outcome: Outcome) -> Self {
        let afresh = Self { has_widened: self.has_widened, ..Self::default() };
        let planned = |presume, counts| Self {
            presume: Some(presume),
            has_planned: true,
            plans: self.plans + usize::from(counts),
            ..self
        };
        match (step, outcome) {
            (_, Outcome::Failed(failure)) => Self { failure: Some(failure), ..self },
            (_, Outcome::Finished) => Self { is_finished: true, ..self },
            (_, Outcome::Recovered(presume)) => Self { presume: Some(presume), ..self },
            (Step::Admit, _) => Self { is_admitted: true, ..self },
            (Step::Confirm, _) => Self { has_tried_to_confirm: true, ..self },
            (Step::Reread, _) => Self { presume: self.presume.map(Presume::for_a_commit), ..self },
            (&Step::Stage { presume, counts }, Outcome::Done) => planned(presume, counts),
            (&Step::Stage { counts, .. }, Outcome::Setback) => planned(Presume::Nothing, counts),
            (&Step::Stage { presume, .. }, _) => Self { presume: Some(presume), ..self },
            (Step::Commit, Outcome::Setback) => planned(Presume::Nothing, true),
            (Step::UseDeltas, _) => Self { failure: None, ..self },
            (Step::FreeDownloads, Outcome::Done) => Self { has_freed: true, ..afresh },
            (Step::FreeDownloads, _) => Self { has_freed: true, ..self },
            (Step::WidenLimit, _) => Self { has_widened: true, ..afresh },
            (Step::TurnBack, _) => Self { failure: Some(Failure::Other), ..self },
            _ => self,
        }
    }

    /// Only the first plan's scan is trusted again, since a later plan shows that something has gone wrong.
    pub(super) fn trusts_the_last_scan(self) -> bool {
        !self.has_planned
    }
}

impl Goal {
    pub(super) const INSTALL: Self = Self::Install { is_played: false, has_later_parts: false };

    pub(super) fn has_later_parts(self) -> bool {
        matches!(self, Self::Install { has_later_parts: true, .. })
    }
}

//! When a node next looks at the clock, if no input comes first.
//!
//! A *tick* looks after stamps, keys, evidence and the search for a route, and comes when one of them
//! has a deadline. A *review* does that too, and then goes through every link for matters of policy.

use std::time::Duration;

use super::Node;
use crate::context::Context;
use crate::{Role, Time};

/// The time between ticks at the least, and the ticks in a key interval if that is shorter.
const TICK: (Duration, u32) = (Duration::from_millis(50), 20);
/// The same for a player's reviews, and for those of one that neither fetches nor serves.
const REVIEW: (Duration, u32) = (Duration::from_millis(200), 10);
const IDLE_REVIEW: (Duration, u32) = (Duration::from_millis(500), 8);
/// And for those of a seeder at rest: it is whole, no player is linked, and nobody waits for a block.
const RESTING_REVIEW: (Duration, u32) = (Duration::from_millis(500), 2);

/// A download's first steps are hurried for this long, and its last ones if it has taken less than the second
/// figure. A hurry saves each end under 0.1 s, and doubles the loop's wake-ups for seconds.
const HURRY_WITHIN: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(10));

/// A tick that is later than this shows that the machine has no time to spare.
const TICK_LATE_MAX: Duration = Duration::from_millis(100);
/// A wait is over only once its deadline has passed.
const JUST_AFTER: Duration = Duration::from_millis(1);

pub(super) struct Timers {
    /// When the last tick was, and when the next is due.
    ticked: Time,
    pub(super) tick: Time,
    review: Time,
    /// A download is at one of its ends, where each step waits for the one before.
    is_stepping: bool,
    /// See [`RESTING_REVIEW`].
    pub(super) is_resting: bool,
    /// A deadline has passed, and is still being dealt with.
    is_under_way: bool,
    /// The last tick found a search under way, or a link or a dial has ended since.
    pub(super) is_searching: bool,
    /// When the first of the blocks that waited at the last tick is overdue.
    pub(super) block_overdue: Option<Time>,
    /// When neighbours last had our status, and when they next get it.
    pub(super) status_sent: Time,
    pub(super) status: Time,
    /// When we next look for pages to fetch.
    pub(super) pages: Time,
    /// When a stamp last came, or we started.
    pub(super) stamped: Time,
    pub(super) first_stamp: Option<Time>,
    /// When we last took another ledger.
    pub(super) ledger: Option<Time>,
}

impl Timers {
    pub(super) fn new(now: Time) -> Self {
        Self {
            ticked: now,
            tick: now,
            review: now,
            is_stepping: false,
            is_resting: false,
            is_under_way: false,
            is_searching: false,
            block_overdue: None,
            status_sent: now,
            status: now,
            pages: now,
            stamped: now,
            first_stamp: None,
            ledger: None,
        }
    }

    /// The reviews of a seeder that was at rest are due again from `now`.
    pub(super) fn rouse(&mut self, now: Time) {
        if std::mem::take(&mut self.is_resting) {
            self.review = self.review.min(now);
        }
    }

    pub(super) fn is_late(&self, now: Time) -> bool {
        now - self.tick > TICK_LATE_MAX
    }
}

fn gap(cx: &Context, (most, per_interval): (Duration, u32)) -> Duration {
    most.min(cx.interval / per_interval)
}

impl Node {
    /// Whether it is in an exchange of many steps, so that its driver should not let inputs gather for long.
    pub fn is_in_a_hurry(&self) -> bool {
        let waited = self.cx.now - self.waiting_since;
        let is_worth_it = || {
            waited < HURRY_WITHIN.0
                || waited < HURRY_WITHIN.1 && self.download.is_ending(&self.inventory)
        };
        self.timers.is_under_way || self.timers.is_stepping && is_worth_it()
    }

    /// Whether its driver should hand in a job's outcome at once, and not with the next period's inputs.
    /// Audits are charged for that wait, so a whole period for each would leave room for few.
    pub fn awaits_a_verdict(&self) -> bool {
        self.cx.workload.trials > 0
    }

    /// Starts a tick, and says whether it is a review.
    pub(super) fn begin_tick(&mut self) -> bool {
        let now = self.cx.now;
        if self.timers.is_late(now) {
            self.cx.starved_at = Some(now);
        }
        self.cx.workload.ticked(now - self.timers.tick);
        self.timers.ticked = now;
        let is_review = now >= self.timers.review;
        if is_review {
            let is_new = now - self.waiting_since < self.cx.interval * 2;
            self.timers.is_stepping =
                self.is_downloading() && (is_new || self.download.is_ending(&self.inventory));
            let may_take = |link| {
                self.mesh.neighbour(link).is_some_and(|it| it.role == Role::Player)
                    || self.upload.is_waiting(link)
            };
            self.timers.is_resting = self.cx.role == Role::Seeder
                && !(is_new || self.is_moving_blocks() || self.mesh.neighbours().any(may_take));
            self.timers.review = now + gap(&self.cx, self.review_gap());
        }
        is_review
    }

    fn is_moving_blocks(&self) -> bool {
        self.upload.is_busy() || self.is_downloading()
    }

    fn review_gap(&self) -> (Duration, u32) {
        let is_idle = self.saved && !self.is_moving_blocks();
        match self.cx.role {
            Role::Player if is_idle => IDLE_REVIEW,
            Role::Player if !self.timers.is_stepping => REVIEW,
            _ if self.timers.is_resting => RESTING_REVIEW,
            _ => TICK,
        }
    }

    /// Follows every step, since any input may have brought a deadline.
    pub(super) fn schedule_tick(&mut self) {
        if self.timers.is_resting && self.is_downloading() {
            self.timers.rouse(self.cx.now);
        }
        let (deadline, Self { cx, timers, .. }) = (self.deadline(), self);
        timers.is_under_way = deadline.is_some_and(|at| at <= timers.ticked);
        let soonest = (timers.ticked + gap(cx, TICK)).max(cx.now);
        let deadline = deadline.map(|at| (at + JUST_AFTER).max(soonest));
        timers.tick = deadline.map_or(timers.review, |at| at.min(timers.review));
    }

    /// The first thing that cannot wait for a review. It lies in the past while something is under way.
    fn deadline(&self) -> Option<Time> {
        let Self { cx, timers, .. } = self;
        let is_searching = timers.is_searching || self.seals.is_failing();
        if is_searching || self.has_evidence_in_hand() || self.statements.is_hearing() {
            return Some(timers.ticked);
        }
        let deadlines = [
            Some(self.stamp_overdue_at()),
            self.keyring.key_at().map(|at| at + self.key_overdue_after()),
            self.keyring.withheld_at(self.seals.patience(cx)),
            self.seals.late_at(cx),
            self.clock.due_at(),
            timers.block_overdue,
        ];
        deadlines.into_iter().flatten().min()
    }
}

//! What a peer does when it has too little processor time.
//!
//! It is *overloaded* while its timers keep coming late. Checks and evidence then go on as before, and blocks
//! give way to them: it asks few senders for whole batches, mixes whole batches, and announces what it has only
//! with its status. It also waits longer before it seals again, audits, cancels or dials, since what is late is
//! probably its own doing, and each of those would make it later still. `journal/overload-costs-only-time.md` has the measurements.
//!
//! Audits always have one budget. Their time is measured from when the node gives out a job until it has the
//! outcome. So a busy processor, a slow disk and a late loop all make audits dearer, and fewer are done just
//! when blocks need the machine.

use std::time::Duration;

use crate::Time;
use crate::time::Allowance;

/// Audits are with the workers for one part in so many of the time. See journal/one-budget-of-work.md.
const TIME_PER_AUDITS: u32 = 8;

/// A peer is overloaded while its ticks are this late on average. That is twice its loop's usual period.
const LATENESS_MAX: Duration = Duration::from_millis(50);

/// The average is of about so many ticks. None counts as later than twice the average and the second figure,
/// so that one pause of the process is no overload.
const AVERAGING: (u32, Duration) = (8, Duration::from_millis(200));

/// An answer takes about so many late turns, at both ends. They are allowed for up to the second figure.
const GRACE: (u32, Duration) = (4, Duration::from_secs(4));

/// An expulsion takes a dozen turns in a row, so ticks may be late by one part in so many of an interval.
/// Beyond that, new requests are spaced by the second figure times the excess.
const SHEDDING: (u32, u32) = (20, 8);

#[derive(Default)]
pub(crate) struct Workload {
    lateness: Duration,
    budget: Allowance,
    /// Jobs that overlap are charged once for the time that they share.
    charged_until: Time,
    /// Unfinished jobs that are steps towards a proof.
    pub(crate) trials: usize,
}

impl Workload {
    /// A tick has come so `late`.
    pub(crate) fn ticked(&mut self, late: Duration) {
        let (ticks, step) = AVERAGING;
        self.lateness = (self.lateness * (ticks - 1) + late.min(self.lateness * 2 + step)) / ticks;
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.lateness > LATENESS_MAX
    }

    /// How much longer to wait for a stamp, a key, a page or a block before doing anything about it.
    pub(crate) fn grace(&self) -> Duration {
        (self.lateness.saturating_sub(LATENESS_MAX) * GRACE.0).min(GRACE.1)
    }

    /// The least time from asking one more sender to asking the next. The later a swarm's turns come, the
    /// fewer blocks it asks for, so they stay short enough for keys and evidence.
    pub(crate) fn pause(&self, interval: Duration) -> Duration {
        (self.lateness.saturating_sub(interval / SHEDDING.0) * SHEDDING.1).min(interval * 2)
    }

    /// A job for an audit has ended `now`. A pause of the whole process costs an `interval` at most.
    pub(crate) fn audited(&mut self, given_at: Time, now: Time, interval: Duration) {
        let since = given_at.max(std::mem::replace(&mut self.charged_until, now));
        self.budget.charge(since, (now - since) * TIME_PER_AUDITS);
        self.budget.forgive_beyond(now, interval);
    }

    /// Takes the price of something else that an audit has cost us.
    pub(crate) fn charge(&mut self, now: Time, cost: Duration) {
        self.budget.charge(now, cost);
    }

    /// Whether to read a neighbour's audit.
    pub(crate) fn may_review(&self, now: Time, interval: Duration) -> bool {
        self.budget.debt(now) < interval / 2
    }

    /// Whether to make audits of our own. They may go further into debt, so that no neighbour's crowd them out.
    pub(crate) fn may_audit(&self, now: Time, interval: Duration) -> bool {
        self.budget.debt(now) < interval * 3 / 4
    }
}

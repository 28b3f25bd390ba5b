//! A peer's one budget for the work that it can do without: making audits, and answering them.
//!
//! Time is measured from when the node gives out a job until it has the outcome. So a busy processor, a
//! slow disk and a late loop all make audits dearer, and fewer are done just when blocks need the machine.

use std::time::Duration;

use crate::Time;
use crate::time::Allowance;

/// Audits are with the workers for one part in so many of the time. See journal/one-budget-of-work.md.
const TIME_PER_AUDITS: u32 = 8;

#[derive(Default)]
pub(crate) struct Workload {
    budget: Allowance,
    /// Jobs that overlap are charged once for the time that they share.
    charged_until: Time,
    /// Unfinished jobs that are steps towards a proof.
    pub(crate) trials: usize,
}

impl Workload {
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

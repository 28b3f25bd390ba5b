//! What had been sent by each recent moment.

use std::{collections::VecDeque, ops::Sub};

/// Entries are at least this many seconds apart.
const GRAIN: f64 = 0.001;
/// News of older chunks is of no use. With the grain, this bounds the ledger.
const MEMORY: f64 = 2.0;

/// Running totals, or the difference of two.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Totals {
    pub(super) time: f64,
    /// Bytes that went out.
    pub(super) sent: f64,
    /// Bytes that the rate would have let out.
    pub(super) allowed: f64,
}

impl Sub for Totals {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            time: self.time - earlier.time,
            sent: self.sent - earlier.sent,
            allowed: self.allowed - earlier.allowed,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Ledger {
    entries: VecDeque<Totals>,
    latest: Totals,
}

impl Ledger {
    pub(super) fn record(&mut self, now: f64, bytes: f64, rate: f64) {
        self.latest.allowed += rate * (now - self.latest.time);
        self.latest.sent += bytes;
        self.latest.time = now;
        if self.entries.back().is_none_or(|last| now - last.time >= GRAIN) {
            self.entries.push_back(self.latest);
        }
        while self.entries.front().is_some_and(|first| now - first.time > MEMORY) {
            self.entries.pop_front();
        }
    }

    pub(super) fn latest(&self) -> Totals {
        self.latest
    }

    /// What has been sent since these totals, step by step.
    pub(super) fn since(&self, mut before: Totals) -> impl Iterator<Item = Totals> {
        let after = self.entries.partition_point(|entry| entry.time <= before.time);
        let later = self.entries.range(after..).chain([&self.latest]);
        later.map(move |&entry| entry - std::mem::replace(&mut before, entry))
    }

    /// The totals just before a chunk that was sent at `time`, if they are still known.
    pub(super) fn at(&self, time: f64) -> Option<Totals> {
        // A chunk's time has been rounded to a microsecond.
        let after = self.entries.partition_point(|entry| entry.time <= time + 2e-6);
        self.entries.get(after.checked_sub(1)?).copied()
    }
}

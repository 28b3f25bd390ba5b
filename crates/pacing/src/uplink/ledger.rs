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

#[derive(Debug)]
pub(super) struct Ledger {
    entries: VecDeque<Totals>,
    latest: Totals,
}

impl Default for Ledger {
    /// With all its room. Anybody can make us send a cookie, and must not make us take memory by that.
    fn default() -> Self {
        let entries = VecDeque::with_capacity((MEMORY / GRAIN) as usize + 2);
        Self { entries, latest: Totals::default() }
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_rate_of_sending_makes_it_grow() {
        for gap in [GRAIN / 7.0, GRAIN, GRAIN * 1.000_001] {
            let mut ledger = Ledger::default();
            let room = ledger.entries.capacity();
            (0..50_000).for_each(|step| ledger.record(f64::from(step) * gap, 60.0, 1e6));
            assert_eq!(ledger.entries.capacity(), room);
        }
    }
}

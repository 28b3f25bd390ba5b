//! Spreads a peer's scans over time. The simulator runs this too.
//!
//! The budget allows about ten scans in half a minute. If the first players of a launch spent them at
//! once, it would be on each other, and their uplinks would be out of reach of all who come next.
//! `journal/who-waits-longest.md` has the measurements.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use patchswarm_pacing::Bucket;

/// The time between our own scans, and how far they may run ahead of that. A newcomer makes three at once.
const OWN_SCANS: (Duration, Duration) = (Duration::from_secs(8), Duration::from_secs(20));
/// The same for callers' scans.
const CALLERS_SCANS: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(1500));

/// A caller that has few links and may not scan waits this long before it turns to a relay. A
/// newcomer's other dials have mostly got through by then.
pub const RELAY_DELAY: Duration = Duration::from_secs(1);

/// Our end of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// We have dialled.
    Caller,
    /// The other end has.
    Callee,
}

/// When a peer may begin its next scan. `T` is a clock's reading.
#[derive(Debug)]
pub struct ScanPace<T>([Option<Bucket<T>>; 2]);

impl Side {
    fn pace(self) -> (Duration, Duration) {
        match self {
            Self::Caller => OWN_SCANS,
            Self::Callee => CALLERS_SCANS,
        }
    }
}

impl<T> Default for ScanPace<T> {
    fn default() -> Self {
        Self([None, None])
    }
}

impl<T: Copy + Ord + Add<Duration, Output = T> + Sub<Output = Duration>> ScanPace<T> {
    /// Whether a scan may begin. A peer that `has_few_links` takes any caller.
    pub fn allows(&self, now: T, side: Side, has_few_links: bool) -> bool {
        (side == Side::Callee && has_few_links)
            || self.0[side as usize].is_none_or(|it| it.debt(now) <= side.pace().1)
    }

    /// Counts a scan that begins.
    pub fn count(&mut self, now: T, side: Side) {
        self.0[side as usize].get_or_insert(Bucket::new(now)).charge(now, side.pace().0);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    /// The seconds at which scans begin, if ten are wanted in each of the first twenty.
    fn starts(side: Side, has_few_links: bool) -> Vec<u64> {
        let (mut pace, start) = (ScanPace::default(), Instant::now());
        let mut begins = |second: &u64| {
            let now = start + Duration::from_secs(*second);
            pace.allows(now, side, has_few_links).then(|| pace.count(now, side)).is_some()
        };
        (0..200).map(|turn| turn / 10).filter(&mut begins).collect()
    }

    #[test]
    fn a_newcomer_makes_three_scans_at_once_and_keeps_the_rest_for_later() {
        assert_eq!(starts(Side::Caller, true), [0, 0, 0, 4, 12]);
    }

    #[test]
    fn early_callers_leave_scans_for_late_ones_unless_links_are_few() {
        assert_eq!(starts(Side::Callee, false), [0, 2, 5, 8, 11, 14, 17]);
        assert_eq!(starts(Side::Callee, true).len(), 200);
    }
}

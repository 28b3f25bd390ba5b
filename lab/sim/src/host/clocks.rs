//! A peer's two clocks, against true time.

use std::time::Duration;

use patchswarm_protocol::{Now, Time};

use crate::time::{MICROSECOND, MILLISECOND, Nanos, RELEASE_MS};

pub(super) struct Clocks {
    /// The true time at which the monotonic clock read zero.
    zero: Nanos,
    /// The wall clock minus true time.
    pub(super) error_us: i64,
}

impl Clocks {
    pub(super) fn new(error_us: i64) -> Self {
        Self { zero: 0, error_us }
    }

    pub(super) fn step(&mut self, by_us: i64) {
        self.error_us += by_us;
    }

    /// A new process has a new monotonic clock.
    pub(super) fn restart(&mut self, now: Nanos) {
        self.zero = now;
    }

    /// Both clocks have stood still for `span`.
    pub(super) fn lose(&mut self, span: Nanos) {
        self.zero += span;
        self.error_us -= (span / MICROSECOND) as i64;
    }

    pub(super) fn read(&self, now: Nanos) -> Now {
        let wall = now as i64 + self.error_us * MICROSECOND as i64;
        Now {
            monotonic: Time::from_start(Duration::from_nanos(now.saturating_sub(self.zero))),
            wall_ms: (RELEASE_MS + wall.div_euclid(MILLISECOND as i64)) as u64,
            record_us: now / MICROSECOND,
        }
    }

    /// The true time at which the monotonic clock will read `time`.
    pub(super) fn when(&self, time: Time) -> Nanos {
        let since_zero = Nanos::try_from(time.since_start().as_nanos()).unwrap_or(Nanos::MAX);
        self.zero.saturating_add(since_zero)
    }
}

//! Tells a clock that falls behind ours bit by bit from one that was frozen or set back.

use super::TimeBounds;

/// No system slews a clock by more than the time that passes, divided by this.
const SLEW_DIVISOR: i64 = 8;

/// So many small losses in a row are no freeze.
const LOSSES_MIN: u32 = 2;

/// The most that a clock can have gained or lost in so many milliseconds, without a step or a freeze.
pub fn slew_max(passed: i64) -> i64 {
    passed / SLEW_DIVISOR
}

/// How one origin's clock has moved against our monotonic one.
#[derive(Clone, Copy)]
pub(super) struct Slide {
    /// Its time at its last loss, or when it last kept up.
    mark: TimeBounds,
    marked_at: i64,
    losses: u32,
}

impl Slide {
    pub(super) fn new(time: TimeBounds, now: i64) -> Self {
        Self { mark: time, marked_at: now, losses: 0 }
    }

    /// A slide is over when the clock has kept up for two key intervals.
    pub(super) fn follow(&mut self, time: TimeBounds, now: i64, interval: i64) {
        let passed = now - self.marked_at;
        let keeps_up = time.low >= self.mark.at_time(now).low;
        let is_steady = keeps_up && (self.losses == 0 || passed > 2 * interval);
        if is_steady || time.is_behind(self.mark.widened(slew_max(passed))) {
            *self = Self::new(time, now);
        } else if time.is_behind(self.mark) {
            *self = Self { losses: self.losses + 1, ..Self::new(time, now) };
        }
    }

    /// Whether it runs slow, or else our own clocks run fast.
    pub(super) fn goes_on(&self) -> bool {
        self.losses >= LOSSES_MIN
    }
}

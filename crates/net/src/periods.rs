//! The loop's [`Rhythm`] on the system's clock, and what it adds to the delay of a packet with no arrival time.

use std::time::{Duration, Instant};

use patchswarm_pacing::Rhythm;

/// The noise that readings of a queue can bear.
const JITTER_MAX: Duration = Duration::from_millis(3);

pub(crate) struct Periods {
    pub(crate) rhythm: Rhythm,
    started: Instant,
    woke_at: Instant,
    period: Duration,
    /// How long packets were left to gather before the last wake-up.
    gathered_for: Duration,
}

impl Periods {
    pub(crate) fn new(now: Instant) -> Self {
        let (rhythm, period, gathered_for) = Default::default();
        Self { rhythm, started: now, woke_at: now, period, gathered_for }
    }

    /// See [`Rhythm::next_period`].
    pub(crate) fn next(&mut self, now: Instant, received: usize, sent: usize) -> Duration {
        let passed = now - std::mem::replace(&mut self.woke_at, now);
        // After a longer time, the loop has been idle, and a packet has woken it at once.
        self.gathered_for = if passed < 2 * self.period { passed } else { Duration::ZERO };
        let period = self.rhythm.next_period(self.seconds(now), received, sent);
        self.period = Duration::from_secs_f64(period);
        self.period
    }

    /// How much of the delay of a packet that is read `now` may be our own doing, beyond mere noise.
    /// A neighbour that took it for a queue would slow down, and slowing down would not shorten it.
    pub(crate) fn on_undated(&mut self, now: Instant) -> Duration {
        self.rhythm.on_undated(self.seconds(now));
        // What has gathered is read straight after the wake-up.
        match now - self.woke_at < JITTER_MAX {
            true => self.gathered_for.saturating_sub(JITTER_MAX),
            false => Duration::ZERO,
        }
    }

    pub(crate) fn hurry(&mut self, now: Instant) {
        self.rhythm.hurry(self.seconds(now));
    }

    fn seconds(&self, now: Instant) -> f64 {
        (now - self.started).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_read_straight_after_a_long_nap_is_excused() {
        let excused = |nap_ms, later_ms| {
            let mut periods = Periods::new(Instant::now());
            let asleep = periods.started + Duration::from_secs(1);
            let awake = asleep + Duration::from_millis(nap_ms);
            periods.next(asleep, 0, 0);
            periods.next(awake, 0, 0);
            periods.on_undated(awake + Duration::from_millis(later_ms)).as_millis()
        };
        assert_eq!([excused(10, 1), excused(2, 1), excused(10, 20), excused(500, 1)], [7, 0, 0, 0]);
    }
}

//! What one answer to "what time is it?" proves, however long it took each way.

/// Four clock readings, each cut to whole milliseconds, go into a comparison.
const ROUNDING_MS: i64 = 2;

/// Two working clocks part by less than the time that passes, divided by this.
const DRIFT_DIVISOR: i64 = 1000;

/// A smaller difference may be only the delay between reading two clocks.
const JUMP_MIN_MS: i64 = 100;

/// The least and the greatest offset that somebody's wall clock can have from our monotonic one.
///
/// Delay, whether in the network, at a hostile forwarder or in our own queues, only widens the bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeBounds {
    pub(super) low: i64,
    pub(super) high: i64,
    /// When they were measured.
    at: i64,
}

impl TimeBounds {
    /// The clock read between `earliest_ms` and `latest_ms`, some time between `asked` and `now`.
    pub fn new([earliest_ms, latest_ms]: [u64; 2], asked: i64, now: i64) -> Self {
        // Far from overflow, since neighbours choose the numbers.
        let signed = |wall_ms: u64| wall_ms.min(1 << 56) as i64;
        Self {
            low: signed(earliest_ms) - now - ROUNDING_MS,
            high: signed(latest_ms.max(earliest_ms)) - asked.clamp(0, now.max(0)) + ROUNDING_MS,
            at: now,
        }
    }

    /// The offset within the bounds that is nearest to `offset`.
    pub fn nearest(self, offset: i64) -> i64 {
        offset.clamp(self.low, self.high)
    }

    /// The least that a clock with this offset is ahead by, or behind by if it is negative.
    pub fn error(self, offset: i64) -> i64 {
        offset - self.nearest(offset)
    }

    /// Whether these bounds lie well below `other`, so that no one working clock gave both.
    pub fn is_behind(self, other: Self) -> bool {
        self.high + JUMP_MIN_MS < other.at_time(self.at).low
    }

    /// Whether one working clock could have given both.
    pub fn fits(self, other: Self) -> bool {
        !self.is_behind(other) && !other.is_behind(self)
    }

    /// The part that `earlier` allows too, or all if there is none. An answer that was held up
    /// thus takes nothing away from what a prompt one has shown.
    pub fn narrowed_by(self, earlier: Self) -> Self {
        let earlier = earlier.at_time(self.at);
        let (low, high) = (self.low.max(earlier.low), self.high.min(earlier.high));
        if low <= high { Self { low, high, ..self } } else { self }
    }

    /// The offset if the answer took as long each way.
    pub(super) fn middle(self) -> i64 {
        self.low.midpoint(self.high)
    }

    /// The bounds at another time, allowing for drift.
    pub(super) fn at_time(self, now: i64) -> Self {
        Self { at: now, ..self.widened(ROUNDING_MS + (now - self.at).abs() / DRIFT_DIVISOR) }
    }

    pub(super) fn widened(self, by: i64) -> Self {
        Self { low: self.low - by, high: self.high + by, ..self }
    }

    /// The bounds `now`, if at least `passed` has really gone by since they were measured.
    pub(super) fn after(self, passed: i64, now: i64) -> Self {
        let lost = (passed - passed / DRIFT_DIVISOR - (now - self.at)).max(0);
        Self { low: self.low + lost, high: self.high + lost, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_either_way_never_excludes_the_true_offset() {
        const OFFSET: i64 = 1_000_000;
        let prompt = TimeBounds::new([OFFSET as u64 + 5; 2], 0, 10);
        for (out, back) in [(0, 0), (70_000, 0), (0, 70_000), (3, 900)] {
            let late = TimeBounds::new([(OFFSET + 100 + out) as u64; 2], 100, 100 + out + back);
            assert_eq!((late.error(OFFSET), late.narrowed_by(prompt).error(OFFSET)), (0, 0));
            assert!(late.narrowed_by(prompt).error(OFFSET + 600) > 500);
        }
    }

    #[test]
    fn no_claim_overflows_or_inverts_the_bounds() {
        for wall in [[0, 0], [u64::MAX, 0], [u64::MAX; 2]] {
            for asked in [i64::MIN, 0, i64::MAX] {
                let bounds = TimeBounds::new(wall, asked, 50);
                assert!(bounds.low <= bounds.middle() && bounds.middle() <= bounds.high);
            }
        }
    }
}

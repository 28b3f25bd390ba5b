//! What one answer to "what time is it?" proves, however long it took each way.

/// Four clock readings, each cut to whole milliseconds, go into a comparison.
const ROUNDING_MS: i64 = 2;

/// Two working clocks part by less than the time that passes, divided by this.
pub(super) const DRIFT_DIVISOR: i64 = 1000;

/// Later than any true time, and far from overflow, since neighbours choose the numbers.
const FAR_MS: i64 = 1 << 56;

/// The least and the greatest offset that the true time can have from our monotonic clock.
///
/// Delay, whether in the network, at a hostile forwarder or in our own queues, only widens the bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeBounds {
    low: Bound,
    high: Option<Bound>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Bound {
    offset: i64,
    measured_at: i64,
}

impl Bound {
    fn drift(self, now: i64) -> i64 {
        (now - self.measured_at).abs() / DRIFT_DIVISOR
    }
}

impl TimeBounds {
    /// The time was at least `earliest_ms`, at some moment before `now`.
    pub fn at_least(earliest_ms: u64, now: i64) -> Self {
        let offset = signed(earliest_ms) - now - ROUNDING_MS;
        Self { low: Bound { offset, measured_at: now }, high: None }
    }

    /// The time was between `earliest_ms` and `latest_ms`, at some moment between `asked` and `now`.
    pub fn new([earliest_ms, latest_ms]: [u64; 2], asked: i64, now: i64) -> Self {
        let offset = signed(latest_ms.max(earliest_ms)) - asked.clamp(0, now.max(0)) + ROUNDING_MS;
        Self { high: Some(Bound { offset, measured_at: now }), ..Self::at_least(earliest_ms, now) }
    }

    /// The least that a clock with this offset is ahead by, or behind by if it is negative.
    pub fn error(self, offset: i64, now: i64) -> i64 {
        offset - offset.min(self.high(now)).max(self.low(now))
    }

    /// How far these bounds lie above `other`. Negative if they reach into it, or below.
    pub fn lead_over(self, other: Self, now: i64) -> i64 {
        self.low(now) - other.high(now)
    }

    /// The offset if the answer took as long each way.
    pub(super) fn middle(self, now: i64) -> Option<i64> {
        self.high.map(|_| self.low(now).midpoint(self.high(now)))
    }

    /// The distance between the two. Zero or less if one clock could have given both.
    pub(super) fn gap(self, other: Self, now: i64) -> i64 {
        self.lead_over(other, now).max(other.lead_over(self, now))
    }

    pub(super) fn width(self, now: i64) -> i64 {
        self.high(now) - self.low(now)
    }

    /// How long ago the upper bound was measured, if there is one.
    pub(super) fn upper_age(self, now: i64) -> Option<i64> {
        self.high.map(|high| now - high.measured_at)
    }

    pub(super) fn drop_upper(&mut self) {
        self.high = None;
    }

    /// Keeps the tighter of each pair of bounds, so that a delayed answer takes nothing away from
    /// what a prompt one has shown. The two must overlap.
    pub(super) fn narrow(&mut self, newer: Self, now: i64) {
        if newer.low(now) >= self.low(now) {
            self.low = newer.low;
        }
        if newer.high(now) <= self.high(now) {
            self.high = newer.high;
        }
    }

    pub(super) fn low(self, now: i64) -> i64 {
        self.low.offset - self.low.drift(now)
    }

    fn high(self, now: i64) -> i64 {
        self.high.map_or(2 * FAR_MS, |high| high.offset + high.drift(now))
    }
}

fn signed(unix_ms: u64) -> i64 {
    unix_ms.min(FAR_MS as u64) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_either_way_never_excludes_the_true_offset() {
        const OFFSET: i64 = 1_000_000;
        for (out, back) in [(0, 0), (70_000, 0), (0, 70_000), (3, 900)] {
            let now = 100 + out + back;
            let late = TimeBounds::new([(OFFSET + 100 + out) as u64; 2], 100, now);
            let mut both = TimeBounds::new([OFFSET as u64 + 5; 2], 0, 10);
            both.narrow(late, now);
            assert_eq!((late.error(OFFSET, now), both.error(OFFSET, now)), (0, 0));
            assert!(both.error(OFFSET + 600, now) > 500 && both.error(OFFSET - 600, now) < -500);
        }
    }

    #[test]
    fn no_claim_overflows_or_inverts_the_bounds() {
        for wall in [[0, 0], [u64::MAX, 0], [u64::MAX; 2]] {
            for asked in [i64::MIN, 0, i64::MAX] {
                let bounds = TimeBounds::new(wall, asked, 50);
                assert!(bounds.width(50) >= 0);
                assert_eq!(bounds.error(bounds.middle(50).unwrap(), 50), 0);
            }
        }
    }
}

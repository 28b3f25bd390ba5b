//! A token bucket that may go into debt.

use std::time::{Duration, Instant};

/// The most unused time that is saved up in front of a real link: a nap, and the queue that
/// we aim for. With less, a thread that wakes late could never refill that queue.
pub(crate) const LINK_DEPTH: Duration = Duration::from_millis(25);
/// The same under a configured limit, where no link's buffer works on through a late wake-up.
pub(crate) const LIMIT_DEPTH: Duration = Duration::from_millis(30);

#[derive(Debug)]
pub(crate) struct Bucket {
    /// Bytes a second.
    rate: f64,
    /// Bytes; negative when in debt.
    tokens: f64,
    filled_at: Instant,
}

impl Bucket {
    pub(crate) fn new(rate: f64, now: Instant) -> Self {
        Self { rate, tokens: 0.0, filled_at: now }
    }

    pub(crate) fn rate(&self) -> f64 {
        self.rate
    }

    pub(crate) fn set_rate(&mut self, rate: f64) {
        self.rate = rate;
    }

    pub(crate) fn fill(&mut self, now: Instant, depth: Duration) {
        let earned = self.rate * now.saturating_duration_since(self.filled_at).as_secs_f64();
        self.tokens = (self.tokens + earned).min(self.rate * depth.as_secs_f64());
        self.filled_at = self.filled_at.max(now);
    }

    pub(crate) fn take(&mut self, bytes: usize) {
        self.tokens -= bytes as f64;
    }

    /// The debt that would be left by `now`.
    pub(crate) fn debt_at(&self, now: Instant) -> Duration {
        self.debt().saturating_sub(now - self.filled_at)
    }

    pub(crate) fn forgive_beyond(&mut self, debt: Duration) {
        self.tokens = self.tokens.max(-self.rate * debt.as_secs_f64());
    }

    /// How long after the last fill the bucket is out of debt.
    pub(crate) fn debt(&self) -> Duration {
        Duration::from_secs_f64((-self.tokens / self.rate).max(0.0))
    }
}

/// A limit in bits a second as a bucket's rate. Below a few packets a second no link survives, so
/// lower limits are raised to that.
pub(crate) fn bytes_per_second(bits_per_second: u64) -> f64 {
    (bits_per_second as f64 / 8.0).max(4_000.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_wake_ups_lose_nothing() {
        let start = Instant::now();
        let mut bucket = Bucket::new(1e6, start);
        let (mut now, mut sent) = (start, 0);
        while now < start + Duration::from_secs(10) {
            bucket.fill(now, LINK_DEPTH);
            while bucket.debt().is_zero() {
                bucket.take(5_000);
                sent += 5_000;
            }
            now += bucket.debt() + Duration::from_millis(7);
        }
        assert!((9_980_000..=10_010_000).contains(&sent), "{sent}");
    }

    #[test]
    fn idleness_saves_up_only_the_depth() {
        let start = Instant::now();
        let mut bucket = Bucket::new(1e6, start);
        bucket.fill(start + Duration::from_secs(60), LINK_DEPTH);
        bucket.take(1_000_000);
        assert_eq!(bucket.debt(), Duration::from_secs(1) - LINK_DEPTH);
    }
}

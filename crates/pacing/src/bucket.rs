//! The token bucket: for bytes on a line, and for everything that a neighbour can make us do.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A token bucket that counts in time: each thing costs as long as it takes to earn back. So the
/// rate and the size are given at each use, and can follow the uplink.
///
/// `T` is a clock's reading. Subtracting a later one must give zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bucket<T> {
    /// When all that was taken will have been earned back.
    paid_at: T,
}

impl<T: Copy + Ord + Add<Duration, Output = T> + Sub<Output = Duration>> Bucket<T> {
    /// One that owes nothing, and has saved nothing before `now`.
    pub fn new(now: T) -> Self {
        Self { paid_at: now }
    }

    /// How long it will take to earn back all that was taken.
    pub fn debt(&self, now: T) -> Duration {
        self.paid_at - now
    }

    /// Takes something, whatever the debt. Unused time counts towards it only from `since` on.
    pub fn charge(&mut self, since: T, cost: Duration) {
        self.paid_at = self.paid_at.max(since) + cost;
    }

    /// Has all that was taken be earned back this much later.
    pub fn postpone(&mut self, by: Duration) {
        self.paid_at = self.paid_at + by;
    }

    /// Cuts the debt to this much.
    pub fn forgive_beyond(&mut self, now: T, debt: Duration) {
        self.paid_at = self.paid_at.min(now + debt);
    }

    /// Returns something that cost this much.
    pub fn give_back(&mut self, now: T, cost: Duration) {
        // It is called for every packet, and there is hardly ever a debt.
        if self.paid_at > now {
            self.forgive_beyond(now, self.debt(now).saturating_sub(cost));
        }
    }

    /// Takes something, unless more than `debt_max` is owed already.
    pub fn spend(&mut self, now: T, cost: Duration, debt_max: Duration) -> bool {
        let is_allowed = self.debt(now) <= debt_max;
        if is_allowed {
            self.charge(now, cost);
        }
        is_allowed
    }

    /// Takes one of `size` tokens, which all come back in `period`.
    pub fn take(&mut self, now: T, size: u32, period: Duration) -> bool {
        self.spend(now, period / size, period - period / size)
    }

    /// Whether [`Self::take`] would succeed.
    pub fn has(&self, now: T, size: u32, period: Duration) -> bool {
        self.debt(now) + period / size <= period
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const DEPTH: Duration = Duration::from_millis(25);

    #[test]
    fn a_burst_is_allowed_and_then_only_the_rate() {
        let start = Instant::now();
        let mut bucket = Bucket::new(start);
        let mut taken = |now| (0..10).filter(|_| bucket.take(now, 4, SECOND)).count();
        assert_eq!(taken(start), 4);
        assert_eq!(taken(start + SECOND / 2), 2);
        assert_eq!(taken(start + SECOND * 60), 4);
    }

    #[test]
    fn late_wake_ups_lose_nothing() {
        let start = Instant::now();
        let (mut bucket, mut now, mut chunks) = (Bucket::new(start), start, 0);
        while now < start + SECOND * 10 {
            while bucket.debt(now).is_zero() {
                bucket.charge(now - DEPTH, SECOND / 200);
                chunks += 1;
            }
            now += bucket.debt(now) + Duration::from_millis(7);
        }
        assert!((1_996..=2_002).contains(&chunks), "{chunks}");
    }

    #[test]
    fn idleness_saves_up_only_the_depth() {
        let mut bucket = Bucket::new(Instant::now());
        let now = Instant::now() + SECOND * 60;
        bucket.charge(now - DEPTH, SECOND);
        assert_eq!(bucket.debt(now), SECOND - DEPTH);
    }
}

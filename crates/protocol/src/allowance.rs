//! A token bucket, for everything that a neighbour can make us do.

use std::time::Duration;

use crate::Time;

/// Starts full. The size and the period are given at each use, since some follow the uplink.
#[derive(Default)]
pub(crate) struct Allowance {
    /// When the bucket will be full again.
    full_at: Time,
}

impl Allowance {
    /// Returns a token early, which would have taken `span` to come back.
    pub(crate) fn give_back(&mut self, span: Duration) {
        self.full_at = Time::ZERO + self.full_at.since_start().saturating_sub(span);
    }

    /// Takes one of `size` tokens, which all come back in `period`.
    pub(crate) fn take(&mut self, now: Time, size: u32, period: Duration) -> bool {
        let allowed = self.has(now, size, period);
        if allowed {
            self.full_at = self.full_at.max(now) + period / size;
        }
        allowed
    }

    /// Takes something that is made up for in `span`, unless over `period` is owed already.
    pub(crate) fn spend(&mut self, now: Time, span: Duration, period: Duration) -> bool {
        let allowed = self.full_at - now <= period;
        if allowed {
            self.full_at = self.full_at.max(now) + span;
        }
        allowed
    }

    /// Whether [`Self::take`] would succeed.
    pub(crate) fn has(&self, now: Time, size: u32, period: Duration) -> bool {
        (self.full_at - now) + period / size <= period
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_allowed_and_then_only_the_rate() {
        let period = Duration::from_secs(1);
        let mut allowance = Allowance::default();
        let mut taken = |now| (0..10).filter(|_| allowance.take(now, 4, period)).count();
        assert_eq!(taken(Time::ZERO), 4);
        assert_eq!(taken(Time::ZERO + period / 2), 2);
        assert_eq!(taken(Time::ZERO + period * 60), 4);
    }
}

//! The players that have lately told an origin that they gave up. Only the dashboard reads this.
//!
//! A survey cannot find them: they are gone, and many never joined the swarm.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use patchswarm_trust::PeerId;

use crate::Time;

/// Long enough for an alert to be answered, and short enough to show that a remedy has worked.
pub const FAILURE_LIFE: Duration = Duration::from_secs(900);

/// Beyond this many, in about 8 MB, the oldest are forgotten early. An open patch has no end of keys.
const FAILURES_MAX: usize = 50_000;

/// One for each peer at most, so that a ticket buys one lie.
#[derive(Default)]
pub(crate) struct Failures {
    latest: BTreeMap<PeerId, (Time, u8)>,
    by_age: BTreeSet<(Time, PeerId)>,
    /// How many there are with each code.
    counts: BTreeMap<u8, u32>,
}

impl Failures {
    pub(crate) fn add(&mut self, now: Time, peer: PeerId, code: u8) {
        self.remove(&peer);
        self.latest.insert(peer, (now, code));
        self.by_age.insert((now, peer));
        *self.counts.entry(code).or_default() += 1;
        self.expire(now);
    }

    pub(crate) fn remove(&mut self, peer: &PeerId) {
        if let Some((at, code)) = self.latest.remove(peer) {
            self.by_age.remove(&(at, *peer));
            self.counts.entry(code).and_modify(|count| *count -= 1);
        }
    }

    pub(crate) fn expire(&mut self, now: Time) {
        while let Some(&(at, peer)) = self.by_age.first()
            && (now - at > FAILURE_LIFE || self.by_age.len() > FAILURES_MAX)
        {
            self.remove(&peer);
        }
    }

    pub(crate) fn counts(&self) -> BTreeMap<u8, u32> {
        self.counts.iter().filter(|it| *it.1 > 0).map(|(&code, &count)| (code, count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::Digest;

    use super::*;

    #[test]
    fn failures_are_bounded_in_number_and_in_age() {
        let mut failures = Failures::default();
        for number in 0..FAILURES_MAX as u32 + 10 {
            failures.add(Time::ZERO, PeerId(Digest::of(&number.to_le_bytes()).0), 8);
        }
        failures.add(Time::ZERO + FAILURE_LIFE, PeerId([0; 32]), 6);
        assert_eq!(failures.counts(), [(6, 1), (8, FAILURES_MAX as u32 - 1)].into());
        failures.expire(Time::ZERO + FAILURE_LIFE * 2);
        assert_eq!(failures.counts(), [(6, 1)].into());
    }
}

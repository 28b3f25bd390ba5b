//! When to lift playing mode's limit on mirrors for a moment. That limit is half of the best rate so
//! far, so under it alone no better rate would ever show.

/// In the driver's ticks, of a second each: until two measurements agree, and then.
const EVERY: (u32, u32) = (15, 240);

/// Bits a second that mirrors may bring, if no more is known to fit. A lower measurement may be of a slow
/// mirror, or of the player's own limit, and would hold for minutes.
const RATE_MIN: u64 = 4_000_000;

/// Two measurements agree if they differ by no more than this part.
const AGREEMENT: u64 = 5;

#[derive(Default)]
pub(super) struct MirrorProbes {
    /// The limit is lifted until the next tick.
    is_probing: bool,
    /// Those in which a mirror has sent, since the last probe.
    busy_ticks: u32,
    last_rate: u64,
    is_settled: bool,
}

impl MirrorProbes {
    /// Takes the mirrors' rate since the last tick. Returns it if it was measured with no limit.
    pub(super) fn tick(&mut self, rate: u64) -> Option<u64> {
        if std::mem::take(&mut self.is_probing) {
            self.is_settled = rate > 0 && rate.abs_diff(self.last_rate) <= rate / AGREEMENT;
            (self.last_rate, self.busy_ticks) = (rate, 0);
            return Some(rate);
        }
        self.busy_ticks += u32::from(rate > 0);
        self.is_probing = self.busy_ticks >= if self.is_settled { EVERY.1 } else { EVERY.0 };
        None
    }

    /// For a download whose best rate so far is this.
    pub(super) fn limit(&self, best_rate: u64) -> Option<u64> {
        (!self.is_probing).then_some(RATE_MIN.max(best_rate / 2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_probed_often_until_two_measurements_agree_and_never_while_idle() {
        let probed_at = |line: u64| {
            let mut probes = MirrorProbes::default();
            Vec::from_iter((0..300).filter(|_| probes.tick(line).is_some()))
        };
        assert_eq!((probed_at(60), probed_at(0)), (vec![15, 31, 272], vec![]));
    }

    fn limit_after_measuring(rate: u64) -> Option<u64> {
        let mut probes = MirrorProbes::default();
        while probes.tick(rate).is_none() {}
        probes.limit(rate)
    }

    #[test]
    fn a_limit_of_the_players_own_is_not_taken_for_its_line() {
        assert_eq!(limit_after_measuring(1_000_000), Some(RATE_MIN));
    }

    /// See journal/bugs/playing-mode-holds-a-mirror-to-4-mbit.md.
    #[test]
    #[should_panic(expected = "known issue: a mirror takes most of a slow line")]
    fn a_slow_line_is_left_half_idle_once_it_has_been_measured() {
        let limit = limit_after_measuring(5_000_000);
        assert_eq!(limit, Some(2_500_000), "known issue: a mirror takes most of a slow line");
    }
}

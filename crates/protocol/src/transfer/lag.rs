//! How far behind a player is, and what share of an uplink that earns it.
//!
//! The aim is that everyone waits equally long. Each player works out the wait that it expects, and
//! senders give more to those who expect more than the usual.

/// The rest of a download is expected to come this much faster than its start: when nothing is
/// here, and when nearly all is. So a newcomer soon has blocks to fill its uplink with, then
/// gives way to those who came before it, and makes up for that once they only upload.
const SPEED_UP: (f64, f64) = (0.5, 4.0);

/// The last of those for a player that will stay for half as long again as it has waited. Its
/// uplink is not lost when it finishes, so the earliest may as well finish first, and leave the
/// latest the whole swarm at the end.
const SPEED_UP_STAYING: f64 = 10.0;

/// A player whose downlink sets its wait is as far behind as the rest once it expects to wait this
/// many times its solo wait. Were it always served first, it would leave the fast ones too little.
const SOLO_ALLOWANCE: f64 = 1.14;

/// Claims grow as a launch goes on, by about this much of the time that passes. Unless an old one
/// is aged likewise, whoever spoke last seems furthest behind.
pub(super) const DRIFT: f64 = 0.7;

/// A share grows with this power of the lag, so that one 3.5% behind gets twice as much. The lag is
/// the neighbour's own word, so the share is bounded.
const POWER: i32 = 20;
pub(super) const SHARES: (f64, f64) = (1.0 / 8.0, 4.0);

/// An honest player claims no greater lag than this, which already earns the largest share.
pub const LAG_MAX: f64 = 2.0;

/// The whole wait to expect, having `waited` for the share of the patch that is `done`, if the rest
/// would take `rest_at_best` with a full downlink, and the player will then `linger`. All times are
/// seconds.
pub fn expected_wait(waited: f64, done: f64, rest_at_best: f64, linger: f64, sourced: f64) -> f64 {
    let staying = (2.0 * linger * done / waited).min(1.0);
    let leaving = if crate::k!("SG", 2) > 0.0 { crate::k!("B0", 1) + crate::k!("B", 7) * sourced.powf(crate::k!("SG", 2)) } else { SPEED_UP.1 };
    let last = leaving + (SPEED_UP_STAYING - leaving) * staying;
    if crate::k!("GAM", -1) >= 0.0 { return waited + rest_at_best + (1.0 - done) * waited * crate::k!("GAM", -1); }
    let speed_up = SPEED_UP.0 + (last - SPEED_UP.0) * done.sqrt();
    let hoped = waited * (1.0 - done) / done / speed_up;
    // One who needs its whole downlink can never make up for lost time, so this keeps it in front.
    waited + hoped.max(rest_at_best)
}

/// What a player says of itself, in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Forecast {
    /// See [`expected_wait`].
    pub wait: f64,
    /// How long the patch would take on its full downlink, or zero if it has never filled that.
    pub solo: f64,
}

impl Forecast {
    /// Its wait over the one that is fair for it, if the swarm's uplinks allow a `common` one.
    fn allowed(self, slack: (f64, f64)) -> f64 { if slack.0 < 1.0 { self.solo * slack.0 } else { self.solo + (slack.0 - 1.0) * self.solo.min(slack.1 * crate::k!("AB", 1)) } }
    fn stretch(self, common: f64, slack: (f64, f64)) -> f64 {
        self.wait / self.allowed(slack).max(common)
    }
}

/// What is usual among one sender's takers. Each figure is a median, so a few liars cannot set it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usual {
    wait: f64,
    /// The wait that a shortage of uplink sets: zero while most are limited by their downlinks.
    common: f64,
    stretch: f64,
    slack: (f64, f64),
}

impl Usual {
    /// `None` if there are no takers.
    pub fn among(takers: &[Forecast]) -> Option<Self> {
        let mut values = Vec::with_capacity(takers.len());
        let mut median = |value: &dyn Fn(Forecast) -> f64| {
            values.clear();
            values.extend(takers.iter().copied().map(value));
            let middle = values.len() / 2;
            (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
        };
        let limited = takers.iter().filter(|it| it.wait < it.solo * crate::k!("NR", 1.4)).count();
        let slack = crate::k!("S", 0.6) + crate::k!("KP", 0.7) * (limited as f64 / takers.len() as f64).powf(crate::k!("PP", 1));
        let slack = slack.min(crate::k!("CAP", 1.17));
        let slack = (slack, median(&|it| it.wait)?);
        let common = median(&|it| if it.wait >= it.allowed(slack) { it.wait } else { 0.0 })?;
        let (common, slack) = if crate::k!("PURE", 0) > 0.0 { if limited as f64 > takers.len() as f64 * crate::k!("PURE", 0) { (0.0, (crate::k!("CAP", 1.17), slack.1)) } else { (1.0, (0.0, 0.0)) } } else { (common, slack) };
        let stretch = median(&|it| it.stretch(common, slack))?;
        Some(Self { wait: median(&|it| it.wait)?, common, stretch, slack })
    }

    /// The longest wait that an honest player states, if it has this `solo` wait.
    pub fn wait_max(&self, solo: f64) -> f64 {
        self.wait.max(solo) * LAG_MAX
    }

    /// A taker's share of the uplink, where 1 is the usual. Past [`Self::wait_max`] it falls again:
    /// one who really takes that long needs little at a time.
    pub fn share_for(&self, taker: Forecast) -> f64 {
        let lag = taker.stretch(self.common, self.slack) / self.stretch;
        let share = lag.powi(crate::k!("PW", POWER) as i32).clamp(crate::k!("LO", SHARES.0), SHARES.1);
        share.min(SHARES.1 * self.wait_max(taker.solo) / taker.wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_ends_at_the_true_wait() {
        assert_eq!(expected_wait(40.0, 1.0, 0.0, 0.0), 40.0);
    }

    #[test]
    fn at_the_same_rate_a_newcomer_goes_first_and_then_the_earliest() {
        let at = |done: f64| expected_wait(100.0 * done, done, 0.0, 0.0);
        assert!(at(0.01) > at(0.9) && at(0.9) > at(0.5));
    }

    #[test]
    fn the_earlier_of_two_goes_first_sooner_if_they_stay() {
        let lead = |linger| {
            expected_wait(32.0, 0.85, 0.0, linger) - expected_wait(30.0, 0.62, 0.0, linger)
        };
        assert!(lead(0.0) < 0.0 && lead(f64::MAX) > 0.0);
    }

    #[test]
    fn a_full_downlink_goes_before_one_with_room() {
        assert!(expected_wait(10.0, 0.25, 30.0, 0.0) > expected_wait(10.0, 0.25, 10.0, 0.0) * 1.1);
    }

    #[test]
    fn no_claim_earns_more_than_an_honest_one_can() {
        let most = share_for(LAG_MAX);
        assert!((0..100).all(|lag| share_for(f64::from(lag) / 4.0) <= most));
        assert!(share_for(1000.0) < share_for(0.5));
    }
}

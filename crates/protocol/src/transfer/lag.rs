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

/// Of a downlink's best rate, this much can be kept up.
const CAPACITY_USED: f64 = 0.95;

/// Claims grow as a launch goes on, by about this much of the time that passes. Unless an old one
/// is aged likewise, whoever spoke last seems furthest behind.
pub(super) const DRIFT: f64 = 0.7;

/// A share grows with this power of the lag, so that one 3.5% behind gets twice as much. The lag is
/// the neighbour's own word, so the share is bounded.
const POWER: i32 = 20;
const SHARES: (f64, f64) = (1.0 / 8.0, 4.0);

/// An honest player claims no greater lag than this, which already earns the largest share.
pub const LAG_MAX: f64 = 2.0;

/// The whole wait to expect, having `waited` for the share of the patch that is `done`, if the rest
/// would take `rest_at_best` with a full downlink, and the player will then `linger`. All times are
/// seconds.
pub fn expected_wait(waited: f64, done: f64, rest_at_best: f64, linger: f64) -> f64 {
    let staying = (2.0 * linger * done / waited).min(1.0);
    let last = SPEED_UP.1 + (SPEED_UP_STAYING - SPEED_UP.1) * staying;
    let speed_up = SPEED_UP.0 + (last - SPEED_UP.0) * done.sqrt();
    let hoped = waited * (1.0 - done) / done / speed_up;
    // One who needs its whole downlink can never make up for lost time, so this keeps it in front.
    waited + hoped.max(rest_at_best / CAPACITY_USED)
}

/// The share of an uplink for a neighbour that expects to wait `lag` times as long as is usual.
/// Past [`LAG_MAX`] it falls again: one who really takes that long needs little at a time.
pub fn share_for(lag: f64) -> f64 {
    lag.powi(POWER).clamp(SHARES.0, SHARES.1).min(SHARES.1 * LAG_MAX / lag)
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

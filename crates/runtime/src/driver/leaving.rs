//! The one way in which a peer ends, unless the user stops it: it stays while it is needed as a witness.

use std::time::Duration;

use patchswarm_protocol::Time;

#[derive(Default)]
pub(super) struct Leaving {
    /// When the linger ended: by the clock, by a spent budget or by the owner's wish.
    since: Option<Time>,
}

impl Leaving {
    /// How much longer the peer stays, with so much of its `linger` left.
    pub(super) fn stay(
        &mut self,
        now: Time,
        linger: Duration,
        as_witness: impl FnOnce() -> Duration,
    ) -> Duration {
        self.since = linger.is_zero().then(|| self.since.unwrap_or(now));
        self.since.map_or(linger, |since| as_witness().saturating_sub(now - since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_has_its_whole_stay_whenever_the_linger_ends() {
        let (mut leaving, secs) = (Leaving::default(), Duration::from_secs);
        let mut stay = |now, linger, as_witness| {
            leaving.stay(Time::ZERO + secs(now), secs(linger), || secs(as_witness)).as_secs()
        };
        assert_eq!(stay(0, 600, 10), 600);
        assert_eq!([stay(60, 0, 10), stay(64, 0, 10), stay(65, 0, 0)], [10, 6, 0]);
        assert_eq!(stay(70, 0, 10), 0);
        // The owner has raised a budget that was spent.
        assert_eq!([stay(70, 530, 10), stay(600, 0, 10)], [530, 10]);
    }
}

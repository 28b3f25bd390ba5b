//! Whose fault it is that a block has not left: its taker's, or our uplink's.
//!
//! A taker that does not read must not stop our offers. But offering more because our own uplink
//! is late makes it later still, until every neighbour waits on it for so long that they cut it.

use std::time::Duration;

use crate::Time;

#[derive(Default)]
pub(super) struct Outflow {
    /// When a block last left.
    left_at: Time,
    /// The latest request of which a block has left.
    served_up_to: Time,
}

impl Outflow {
    pub(super) fn left(&mut self, now: Time, asked_at: Time) {
        (self.left_at, self.served_up_to) = (now, self.served_up_to.max(asked_at));
    }

    /// Whether a later request has been served, which shows that the uplink had room for this one.
    pub(super) fn has_passed(&self, asked_at: Time) -> bool {
        asked_at < self.served_up_to
    }

    /// While nothing leaves, only an offer to someone else can tell the two apart. This many may be
    /// tried: one when the `oldest` request is `due`, and another each time that the wait doubles.
    pub(super) fn trials(&self, now: Time, oldest: Time, due: Duration) -> u32 {
        let standstill = now - self.left_at.max(oldest);
        (standstill.div_duration_f64(due) as u32)
            .checked_ilog2()
            .map_or(0, |doublings| doublings + 1)
    }
}

//! Measures when attackers flood a downlink in the way that the addition to promise 4a names.

use crate::time::{MILLISECOND, Nanos};

/// Longer than a burst, and shorter than any key interval.
const WINDOW: Nanos = 100 * MILLISECOND;

/// What has been offered to one downlink in the present window, in bytes on the wire.
#[derive(Default)]
pub(crate) struct Floods {
    began_at: Nanos,
    honest: usize,
    /// The part of that which a full buffer turned away.
    honest_lost: usize,
    /// Attackers' packets on no link, which neither flow control nor closing a link can stop.
    unstoppable: usize,
    /// The flooded windows, each as its start and its end, that the host has yet to put on record.
    pub(crate) found: Vec<(Nanos, Nanos)>,
}

impl Floods {
    /// Ends the window if it is over. `capacity` gives the bytes that the line carries in a time.
    pub(super) fn advance(&mut self, now: Nanos, capacity: impl Fn(Nanos) -> usize) {
        if now < self.began_at + WINDOW {
            return;
        }
        if 2 * self.honest_lost > self.honest && self.unstoppable > capacity(WINDOW) {
            self.found.push((self.began_at, self.began_at + WINDOW));
        }
        *self = Self {
            began_at: now - now % WINDOW,
            found: std::mem::take(&mut self.found),
            ..Self::default()
        };
    }

    pub(super) fn count_honest(&mut self, offered: usize, room: usize) {
        self.honest += offered;
        self.honest_lost += offered.saturating_sub(room);
    }

    pub(super) fn count_unstoppable(&mut self, offered: usize) {
        self.unstoppable += offered;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_takes_more_than_the_line_from_attackers_and_the_loss_of_most_honest_bytes() {
        for (unstoppable, room, is_flood) in [(1001, 49, true), (1000, 0, false), (9000, 50, false)]
        {
            let mut floods = Floods::default();
            floods.count_unstoppable(unstoppable);
            floods.count_honest(100, room);
            [WINDOW - 1, WINDOW, 3 * WINDOW]
                .into_iter()
                .for_each(|now| floods.advance(now, |_| 1000));
            assert_eq!(floods.found, Vec::from_iter(is_flood.then_some((0, WINDOW))));
        }
    }
}

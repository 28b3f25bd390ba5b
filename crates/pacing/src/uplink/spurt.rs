//! Seeks a higher speed in spurts, one for each round trip.
//!
//! A rate that stays high until news comes makes a queue in proportion to the round trip. A spurt
//! ends by itself, so it may be steep, and the speed can nearly double with each.

/// A spurt goes at this many times the speed.
pub(super) const GAIN: f64 = 3.0;
/// It ends when it would have made this long a queue, were the uplink no faster than we know.
const QUEUE: f64 = 0.05;
/// A reading proves the best rate over these times before its chunk left.
pub(super) const SPANS: [f64; 3] = [0.025, 0.04, 0.06];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Spurt {
    Running,
    EndedAt(f64),
}

impl Spurt {
    /// Takes the predicted `queue`.
    pub(super) fn on_sent(&mut self, now: f64, queue: f64) {
        if *self == Self::Running && queue >= QUEUE {
            *self = Self::EndedAt(now);
        }
    }

    /// Takes a reading of a chunk that was `sent` then. The next spurt waits for news of the last.
    pub(super) fn on_reading(&mut self, now: f64, sent: f64, is_seeking: bool) {
        *self = match *self {
            Self::Running if !is_seeking => Self::EndedAt(now),
            Self::EndedAt(end) if is_seeking && sent >= end => Self::Running,
            unchanged => unchanged,
        };
    }
}

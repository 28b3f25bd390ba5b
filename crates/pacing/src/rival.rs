//! For tests: a TCP transfer that shares the line, and slows down only when the buffer overflows.

use crate::PACKET;

const ROUND_TRIP: f64 = 0.03;

pub(crate) struct Rival {
    window: f64,
    since_cut: f64,
}

impl Rival {
    /// Past its start, with a window that fills a line of this `speed` and half of its `buffer`.
    pub(crate) fn new(speed: f64, buffer: f64) -> Self {
        Self { window: speed * (ROUND_TRIP + buffer / 2.0), since_cut: 0.0 }
    }

    /// Its rate for the next `seconds`.
    pub(crate) fn step(&mut self, seconds: f64, queue: f64, overflows: bool) -> f64 {
        let round_trip = ROUND_TRIP + queue;
        self.since_cut += seconds;
        // Like CUBIC, it regains a cut within seconds at any speed.
        self.window += (PACKET / round_trip).max(0.07 * self.window) * seconds;
        if overflows && self.since_cut > round_trip {
            (self.window, self.since_cut) = (0.7 * self.window, 0.0);
        }
        self.window / round_trip
    }
}

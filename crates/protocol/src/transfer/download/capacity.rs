//! How many blocks a second the downlink can carry.
//!
//! Too low a figure would have a player give way when it should not, and then never find out. So
//! this is the best rate ever, and only samples in which the downlink stayed full count.

use std::time::Duration;

use crate::Time;

/// The downlink counts as full for this long after the transport has said so.
const FULL_MEMORY: Duration = Duration::from_millis(500);

/// A sample spans at least this long and this many blocks, since blocks end in bursts.
const SAMPLE: (Duration, u32) = (Duration::from_secs(1), 64);

#[derive(Default)]
pub(super) struct Capacity {
    /// When the downlink was last found full.
    pub(super) full_at: Option<Time>,
    /// When the sample began, and the blocks that have come since.
    sample: Option<(Time, u32)>,
    best: Option<f64>,
    pub(super) oracle: f64,
}

impl Capacity {
    pub(super) fn count_block(&mut self, now: Time) {
        let is_full = self.full_at.is_some_and(|at| now - at < FULL_MEMORY.mul_f64(crate::k!("FM", 1)));
        self.sample = match self.sample {
            _ if !is_full => None,
            None => Some((now, 0)),
            Some((since, blocks)) if now - since < SAMPLE.0 || blocks < crate::k!("SB", SAMPLE.1) as u32 => {
                Some((since, blocks + 1))
            }
            Some((since, blocks)) => {
                let rate = f64::from(blocks + 1) / (now - since).as_secs_f64();
                self.best = Some(self.best.map_or(rate, |best| best.max(rate)));
                Some((now, 0))
            }
        };
    }

    pub(super) fn is_full(&self, now: Time) -> bool {
        self.full_at.is_some_and(|at| now - at < FULL_MEMORY)
    }

    pub(super) fn rate(&self) -> Option<f64> {
        if crate::k!("OR", 0) > 0.0 { return self.full_at.map(|_| self.oracle * 0.89); }
        self.best
    }
}

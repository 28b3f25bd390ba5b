//! The best rate that blocks have lately moved at.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// A sample spans at least this long and this many blocks, so that one burst is not a rate.
const SAMPLE: (Duration, u32) = (Duration::from_millis(250), 4);

/// A link is as fast as it was a moment ago, even if there has been nothing to send since.
const SAMPLES_KEPT: usize = 16;

pub(super) struct Meter {
    span: Duration,
    since: Option<Time>,
    blocks: u32,
    samples: VecDeque<f64>,
    best: f64,
}

impl Default for Meter {
    fn default() -> Self {
        Self::over(SAMPLE.0)
    }
}

impl Meter {
    /// With samples that last at least for `span`.
    pub(super) fn over(span: Duration) -> Self {
        Self { span, since: None, blocks: 0, samples: VecDeque::new(), best: 0.0 }
    }

    pub(super) fn count(&mut self, now: Time) {
        let Some(since) = self.since else { return self.since = Some(now) };
        self.blocks += 1;
        let rate = f64::from(self.blocks) / (now - since).max(self.span).as_secs_f64();
        self.best = self.best.max(rate);
        if now - since >= self.span && self.blocks >= SAMPLE.1 {
            if self.samples.len() == SAMPLES_KEPT {
                self.samples.pop_front();
            }
            self.samples.push_back(rate);
            self.best = self.samples.iter().copied().fold(0.0, f64::max);
            (self.since, self.blocks) = (Some(now), 0);
        }
    }

    /// Blocks a second.
    pub(super) fn rate(&self) -> f64 {
        self.best
    }

    /// How many blocks move in `span` at that rate.
    pub(super) fn blocks_in(&self, span: Duration) -> u32 {
        (self.best * span.as_secs_f64()).round() as u32
    }
}

//! The launch over time, in a fixed amount of memory.

use std::time::Duration;

use patchswarm_protocol::FAILURE_LIFE;
use serde::Serialize;

use crate::estimate::{Estimate, Sources};

/// About one for each pixel of a chart. When they are used up, every second one goes.
const POINTS_MAX: usize = 720;

#[derive(Default)]
pub(crate) struct History {
    pub(crate) points: Vec<Point>,
    /// The swarm's estimated rate, summed over time.
    pub(crate) delivered_bytes: f64,
    /// Likewise, what players had from each other, from the studio's servers and from its mirrors.
    sources: [f64; 3],
    /// How often the points have been thinned, and so how far apart new ones are kept.
    halvings: u32,
    surveys: u64,
    /// At the last survey: the time, and the bytes that we had sent.
    last: (Duration, u64),
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Point {
    uptime_s: f64,
    players: u64,
    finished: u64,
    swarm_bytes_per_s: u64,
    origin_bytes_per_s: u64,
}

impl History {
    /// The part of the players' bytes that the studio has paid for.
    pub(crate) fn studio_share(&self) -> Option<f64> {
        self.share_of(self.sources[1] + self.sources[2])
    }

    pub(crate) fn mirror_share(&self) -> Option<f64> {
        self.share_of(self.sources[2])
    }

    pub(crate) fn mirror_bytes(&self) -> u64 {
        self.sources[2] as u64
    }

    fn share_of(&self, bytes: f64) -> Option<f64> {
        Some(bytes / self.sources.iter().sum::<f64>()).filter(|it| it.is_finite())
    }

    /// The most players that were online within the time for which failures are counted.
    pub(crate) fn recent_peak(&self, uptime: Duration) -> u64 {
        let since_s = uptime.saturating_sub(FAILURE_LIFE).as_secs_f64();
        let recent = self.points.iter().filter(|it| it.uptime_s >= since_s);
        recent.map(|it| it.players).max().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, uptime: Duration, swarm: &Estimate, sent_bytes: u64) {
        let (then, sent_then) = std::mem::replace(&mut self.last, (uptime, sent_bytes));
        let elapsed_s = (uptime - then).as_secs_f64();
        self.delivered_bytes += swarm.bytes_per_s as f64 * elapsed_s;
        let Sources { players, servers, mirrors } = swarm.sources;
        for (sum, rate) in self.sources.iter_mut().zip([players, servers, mirrors]) {
            *sum += rate as f64 * elapsed_s;
        }

        // The newest point is always shown, but stays only if it falls on the stride.
        if !self.surveys.saturating_sub(1).is_multiple_of(1 << self.halvings) {
            self.points.pop();
        }
        if self.points.len() == POINTS_MAX {
            self.points = self.points.iter().step_by(2).copied().collect();
            self.halvings += 1;
        }
        self.surveys += 1;
        self.points.push(Point {
            uptime_s: uptime.as_secs_f64(),
            players: swarm.players.value,
            finished: swarm.finished.value,
            swarm_bytes_per_s: swarm.bytes_per_s,
            origin_bytes_per_s: ((sent_bytes - sent_then) as f64 / elapsed_s.max(1.0)) as u64,
        });
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_protocol::Census;

    use super::*;

    #[test]
    fn a_week_fits_and_keeps_both_ends() {
        let swarm =
            Estimate::of(&Census { at_ms: 0, one_in: 1, overflowed: false, answers: vec![] }, 0);
        let mut history = History::default();
        for survey in 1..=60_480 {
            history.add(Duration::from_secs(10 * survey), &swarm, 1000 * survey);
            assert!(history.points.len() <= POINTS_MAX);
        }
        let times = Vec::from_iter(history.points.iter().map(|point| point.uptime_s));
        assert_eq!((times[0], times[times.len() - 1]), (10.0, 604_800.0));
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] <= 1280.0));
        assert!(history.points.iter().all(|point| point.origin_bytes_per_s == 100));
    }
}

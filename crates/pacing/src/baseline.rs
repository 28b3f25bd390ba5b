//! Splits a delay into the path's own part and the time spent in queues.

/// The base rises by this many seconds a second, which is more than two quartz clocks drift apart.
const CREEP: f64 = 200e-6;
/// A queue fills by degrees. A delay that rises this far from one sample to the next shows that the
/// route has changed, or that a clock has stood still. If not, the next low sample undoes the error.
const JUMP: f64 = 0.15;
/// But a sender that has yet to find its slow line fills a queue by this many seconds a second, and
/// each of its links gets a sample only now and then. No queue is taken to add more than the second
/// figure to a jump.
const FILLING: (f64, f64) = (5.0, 0.85);
/// So many seconds and samples are sure to include a moment with no queue of the sender's making.
const STRETCH: (f64, u32) = (5.0, 200);
/// A stretch leaves this much unexplained. It may be a queue after all, and once that is in the base,
/// the controllers add their own to it, and the next stretch learns that too.
const UNLEARNT: f64 = 0.02;

/// The lowest delay that a path has shown. The delays may include any fixed offset.
#[derive(Clone, Copy, Debug, Default)]
pub struct Baseline {
    latest: Option<Latest>,
    stretch: Option<Stretch>,
    allows_for_filling: bool,
}

#[derive(Clone, Copy, Debug)]
struct Stretch {
    since: f64,
    samples: u32,
    least: f64,
}

#[derive(Clone, Copy, Debug)]
struct Latest {
    at: f64,
    delay: f64,
    base: f64,
}

impl Baseline {
    /// Starts from a sample that is thought to have stood in queues for this long. A link that opens
    /// behind a `queue` would otherwise take it for the path's own delay, and report none.
    pub fn behind(queue: f64, now: f64, delay: f64) -> Self {
        Self { latest: Some(Latest { at: now, delay, base: delay - queue }), ..Self::default() }
    }

    /// For what we tell the sender. If its links took its full queue for a longer route, it would never
    /// slow down, and so no low sample would ever undo that. The opposite error it finds by pausing.
    pub fn allowing_for_filling(self) -> Self {
        Self { allows_for_filling: true, ..self }
    }

    /// Takes a sample, and returns how much of it was spent in queues. The first only sets the base.
    pub fn excess(&mut self, now: f64, delay: f64) -> Option<f64> {
        let before = self.latest;
        let base = before.map_or(delay, |before| {
            let filled = ((now - before.at) * FILLING.0).min(FILLING.1);
            let has_jumped =
                delay - before.delay >= JUMP + if self.allows_for_filling { filled } else { 0.0 };
            if has_jumped { delay } else { delay.min(before.base + (now - before.at) * CREEP) }
        });
        self.latest = Some(Latest { at: now, delay, base });
        before.map(|_| delay - base)
    }

    /// The same for a path whose sender lets its queue run dry every two seconds. If a busy stretch
    /// of it never comes down to the base, nor near it, the route has grown longer.
    pub fn excess_with_drains(&mut self, now: f64, delay: f64) -> Option<f64> {
        let stretch = self.stretch.get_or_insert(Stretch { since: now, samples: 0, least: delay });
        (stretch.samples, stretch.least) = (stretch.samples + 1, stretch.least.min(delay));
        let is_over = |it: &mut Stretch| now - it.since > STRETCH.0 && it.samples > STRETCH.1;
        if let Some((stretch, latest)) = self.stretch.take_if(is_over).zip(self.latest.as_mut()) {
            latest.base = latest.base.max(stretch.least - UNLEARNT);
        }
        self.excess(now, delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The excess of the last of `count` samples, 100 ms apart, in whole milliseconds.
    fn last_excess(count: u32, delay: impl Fn(f64) -> f64) -> f64 {
        let mut baseline = Baseline::default();
        let times = (0..count).map(|index| f64::from(index) / 10.0);
        let excesses: Vec<_> = times.map(|now| baseline.excess(now, delay(now))).collect();
        (excesses.last().unwrap().unwrap() * 1e3).round()
    }

    #[test]
    fn a_queue_shows_whatever_the_offset() {
        for offset in [0.0, -2000.0, 2000.0] {
            assert_eq!(last_excess(4, |now| offset + now / 10.0), 30.0);
        }
    }

    #[test]
    fn drift_is_no_queue() {
        assert_eq!(last_excess(30_000, |now| now * 150e-6), 0.0);
        assert_eq!(last_excess(30_000, |now| -now * 150e-6), 0.0);
    }

    #[test]
    fn a_longer_route_or_a_frozen_sender_is_no_queue() {
        for jump in [0.285, 3.0] {
            assert_eq!(last_excess(10, |now| if now < 0.5 { 0.0 } else { jump }), 0.0);
        }
    }

    #[test]
    fn most_of_a_longer_route_is_learnt_and_a_queue_that_drains_is_not() {
        let mut baseline = Baseline::default();
        let mut excess = 0.0;
        for step in 0..1_550 {
            let route = if step < 100 { 0.0 } else { 0.06 };
            let queue = if step % 200 == 0 { 0.0 } else { 0.01 };
            excess =
                baseline.excess_with_drains(f64::from(step) / 100.0, route + queue).unwrap_or(0.0);
        }
        assert!((0.01..=0.01 + UNLEARNT).contains(&excess), "{excess}");
    }

    #[test]
    fn a_queue_still_shows_after_a_spike() {
        let delay = |now| match now {
            ..0.25 => 0.0,
            ..0.35 => 0.4,
            ..0.45 => 0.0,
            _ => 0.05,
        };
        assert_eq!(last_excess(10, delay), 50.0);
    }
}

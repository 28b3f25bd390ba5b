//! How many blocks may be asked for at once: enough to fill the downlink, and no more.

use std::time::Duration;

use super::meter::Meter;
use crate::Time;

/// A downlink queue this long means that the link is full. Keys and proofs wait in it too.
const QUEUE_TARGET: Duration = Duration::from_millis(30);

/// Two requests in flight, so that one slow sender cannot idle the link.
const WINDOW_MIN: f64 = 4.0;

const WINDOW_START: f64 = 12.0;

/// Blocks asked for beyond this much of our rate would only wait in senders' queues.
const HORIZON: Duration = Duration::from_millis(1000);

/// With a longer latency than this the window moves more slowly, or it would be halved several
/// times before the first cut showed.
const QUICK_LATENCY: Duration = Duration::from_millis(120);

/// A fast sender's batch comes all at once, and must fit the modem's buffer: this much of our rate.
const BURST: Duration = Duration::from_millis(80);

pub(super) struct Window {
    blocks: f64,
    /// Until the first sign of a queue the window doubles each round trip.
    opening: bool,
    /// The window has held a request back since the last report.
    limiting: bool,
    reported_at: Option<Time>,
    /// The latest reports, newest first.
    queues: [Duration; 3],
    meter: Meter,
    /// Blocks that share the downlink end in bursts, so its capacity is timed over longer spans.
    sustained: Meter,
    /// Blocks a second, when the downlink was last found full.
    capacity: Option<f64>,
}

impl Window {
    pub(super) fn new() -> Self {
        Self {
            blocks: WINDOW_START,
            opening: true,
            limiting: false,
            reported_at: None,
            queues: Default::default(),
            meter: Meter::default(),
            sustained: Meter::over(HORIZON),
            capacity: None,
        }
    }

    pub(super) fn size(&self) -> u32 {
        self.blocks as u32
    }

    /// The most blocks a second that the downlink carries, if it has ever been full.
    pub(super) fn capacity(&self) -> Option<f64> {
        self.capacity.map(|capacity| capacity.max(self.sustained.rate()).max(1.0))
    }

    /// The most blocks to ask of one sender at once.
    pub(super) fn batch_max(&self) -> u32 {
        let fitting = |capacity: f64| ((capacity * BURST.as_secs_f64()).round() as u32).max(2);
        self.capacity().map_or(u32::MAX, fitting).min(self.size().div_ceil(3))
    }

    /// How long packets queued on the downlink, if that was lately reported.
    pub(super) fn queue(&self, now: Time) -> Duration {
        self.reported_at.filter(|&at| now - at < HORIZON).map_or(Duration::ZERO, |_| self.queues[0])
    }

    pub(super) fn held_back(&mut self) {
        self.limiting = true;
    }

    pub(super) fn arrived(&mut self, now: Time) {
        self.meter.count(now);
        self.sustained.count(now);
        let reports = self.reported_at.is_some_and(|at| now - at < HORIZON);
        if self.limiting && (self.opening || !reports) {
            self.resize(self.blocks + 1.0);
        }
    }

    /// A change shows in the queue only after the `latency` from a request to its blocks.
    pub(super) fn queued(&mut self, now: Time, queue: Duration, latency: Duration) {
        // One fast sender's batch makes a queue that is gone a moment later. Only one that
        // stands shows that the link is full.
        self.queues.rotate_right(1);
        self.queues[0] = queue;
        let standing = self.queues.iter().min().unwrap_or(&queue);
        let load = standing.as_secs_f64() / QUEUE_TARGET.as_secs_f64();
        // A few percent a report, in proportion to how far the queue is from its target.
        let gain = QUICK_LATENCY.div_duration_f64(latency).min(1.0);
        if load > 1.0 {
            self.opening = false;
            self.capacity = Some(self.sustained.rate());
            self.resize(self.blocks * (1.0 - 0.04 * gain * (load - 1.0).min(3.0)));
        } else if self.limiting {
            self.resize(self.blocks * (1.0 + 0.06 * gain * (1.0 - load)));
        }
        (self.limiting, self.reported_at) = (false, Some(now));
    }

    fn resize(&mut self, blocks: f64) {
        let most = WINDOW_START + f64::from(self.meter.blocks_in(HORIZON));
        self.blocks = blocks.clamp(WINDOW_MIN, most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A window that has opened while a hundred blocks a second came for two seconds.
    fn opened() -> (Window, Time) {
        let (mut window, mut now) = (Window::new(), Time::ZERO);
        for _ in 0..200 {
            now = now + Duration::from_millis(10);
            window.held_back();
            window.arrived(now);
        }
        (window, now)
    }

    #[test]
    fn a_queue_costs_less_than_half_the_window_before_the_cut_can_show() {
        let ((mut window, now), latency) = (opened(), Duration::from_millis(500));
        let before = window.size();
        (0..12).for_each(|_| window.queued(now, QUEUE_TARGET * 4, latency));
        assert!((before / 2..before).contains(&window.size()));
    }

    #[test]
    fn a_batch_shrinks_to_a_burst_once_the_downlink_has_been_full() {
        let (mut window, now) = opened();
        assert!(window.batch_max() > 30);
        (0..3).for_each(|_| window.queued(now, QUEUE_TARGET * 2, QUICK_LATENCY));
        assert_eq!(window.batch_max(), 8);
    }
}

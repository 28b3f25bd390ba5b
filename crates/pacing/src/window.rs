//! Each path's congestion window: the safety net under the two ends' own controllers.
//!
//! It looks after a bottleneck that is neither the sender's uplink nor the receiver's downlink.
//! Links are used in bursts, so the window is kept while idle.

use crate::{Baseline, Loss, PACKET};

/// Large, because the two ends are guarded already, and a burst may end before its first
/// acknowledgement comes.
const INITIAL: f64 = 64.0 * PACKET;
const MIN: f64 = 4.0 * PACKET;
/// Twice what 500 Mbit/s holds on a round trip of a second.
const MAX: f64 = 125e6;
/// With this much queue on the round trip, a larger window would only add to it. It is above
/// what the two ends' controllers aim for together.
const QUEUE_FULL: f64 = 0.08;
/// A full queue is tested once it has lasted this long, and two round trips.
const TEST_AFTER: f64 = 0.5;
/// Behind a long queue, only more loss than this counts as an overflow. If the queue is ours, its
/// test finds that. If it is a TCP download's, the loss goes on however little we send.
const LOSS_BEHIND_QUEUE: f64 = 0.35;
/// What is left of the window after an overflow.
const CUT: f64 = 0.7;
/// The window doubles each round trip, but after an overflow it grows only by this share.
const CAUTIOUS_GROWTH: f64 = 1.0 / 8.0;
/// It grows cautiously for this many round trips.
const CAUTIOUS_ROUND_TRIPS: f64 = 8.0;

/// How many bytes may be unacknowledged on one path.
#[derive(Clone, Debug)]
pub struct Window {
    size: f64,
    /// Packets sent before this say nothing about the window since.
    cut_at: f64,
    /// The latest cut for loss, while it may yet prove wrong.
    undo: Option<Undo>,
    baseline: Baseline,
    queue: f64,
    /// Since when the queue has been full, and the round trip when we sent less to test it.
    full: Option<(f64, Option<f64>)>,
    loss: Loss,
}

/// The window as it was before a cut, and the evidence for that cut.
#[derive(Clone, Copy, Debug)]
struct Undo {
    size: f64,
    cut_at: f64,
    /// Packets sent before the cut that were given up, and those of them that have come after all.
    lost: f64,
    found: f64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: INITIAL,
            cut_at: f64::MIN,
            undo: None,
            baseline: Baseline::default(),
            queue: 0.0,
            full: None,
            loss: Loss::default(),
        }
    }
}

impl Window {
    /// In bytes.
    pub fn size(&self) -> usize {
        self.size as usize
    }

    /// These `bytes` have arrived, the last of them after `round_trip`, and more are `in_flight`.
    pub fn acknowledged(&mut self, now: f64, round_trip: f64, bytes: usize, in_flight: usize) {
        self.queue = self.baseline.excess(now, round_trip).unwrap_or(0.0);
        self.loss.record(now, bytes as f64 / PACKET, 0.0);
        self.test_queue(now, round_trip, in_flight + bytes);
        let is_in_use = (in_flight + bytes) as f64 >= self.size / 2.0;
        let since_cut = now - self.cut_at;
        if is_in_use && self.queue < QUEUE_FULL && since_cut > round_trip {
            let is_cautious = since_cut < round_trip * CAUTIOUS_ROUND_TRIPS;
            let growth = if is_cautious { CAUTIOUS_GROWTH } else { 1.0 };
            self.size = (self.size + bytes as f64 * growth).min(MAX);
        }
    }

    /// A full queue that lasts may be a longer route. If it is ours, sending less will shorten it.
    fn test_queue(&mut self, now: f64, round_trip: f64, in_flight: usize) {
        let (since, tested_at) = self.full.unwrap_or((now, None));
        let has_lasted = now - since > TEST_AFTER + 2.0 * round_trip;
        self.full = match tested_at {
            _ if self.queue < QUEUE_FULL => None,
            _ if !has_lasted => Some((since, tested_at)),
            None => {
                (self.size, self.cut_at) = ((in_flight as f64 * CUT).clamp(MIN, self.size), now);
                self.undo = None;
                Some((now, Some(round_trip)))
            }
            Some(before) => {
                if round_trip > before * (1.0 + CUT) / 2.0 {
                    (self.baseline, self.cut_at) = (Baseline::default(), f64::MIN);
                }
                None
            }
        };
    }

    /// These `bytes` were lost, and the last of them was `sent` then.
    pub fn lost(&mut self, now: f64, sent: f64, bytes: usize) {
        let packets = bytes as f64 / PACKET;
        self.loss.record(now, packets, packets);
        let borne = if self.queue > QUEUE_FULL / 2.0 { LOSS_BEHIND_QUEUE } else { 0.0 };
        if sent <= self.cut_at {
            self.undo.iter_mut().for_each(|undo| undo.lost += packets);
        } else if self.loss.overflow() > borne {
            let undo =
                Undo { size: self.size, cut_at: self.cut_at, lost: self.loss.lost(), found: 0.0 };
            self.overflowed(now, sent);
            self.undo = Some(undo);
        }
    }

    /// These `bytes`, which were `sent` then and taken for lost, have arrived. A cut that rests
    /// mostly on such packets is undone.
    pub fn found(&mut self, sent: f64, bytes: usize) {
        let packets = bytes as f64 / PACKET;
        self.loss.retract(packets);
        let Some(undo) = self.undo.as_mut().filter(|_| sent <= self.cut_at) else { return };
        undo.found += packets;
        if let Some(undo) = self.undo.take_if(|undo| undo.found > undo.lost / 2.0) {
            (self.size, self.cut_at) = (self.size.max(undo.size), undo.cut_at);
        }
    }

    /// A packet that was `sent` then met a full queue.
    pub fn overflowed(&mut self, now: f64, sent: f64) {
        if sent > self.cut_at {
            (self.size, self.cut_at, self.undo) = ((self.size * CUT).max(MIN), now, None);
        }
    }

    /// Nothing has got through for several round trips, so the path may be a new one.
    pub fn collapse(&mut self) {
        (self.size, self.undo) = (MIN, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after a sender has filled it for `rounds` round trips of 100 ms, on a path that
    /// holds so many `packets`, can queue as many again, and loses one in `loses_one_in`.
    fn after(rounds: u32, packets: usize, loses_one_in: usize) -> f64 {
        let (mut window, packet) = (Window::default(), PACKET as usize);
        for round in 0..rounds {
            let flight = window.size() / packet;
            for index in 0..flight {
                let now = (f64::from(round) + index as f64 / flight as f64) / 10.0;
                let delay = (flight as f64 / packets as f64).clamp(1.0, 2.0) / 10.0;
                match index % loses_one_in == 1 || index > 2 * packets {
                    true => window.lost(now, now - 0.1, packet),
                    false => window.acknowledged(now, delay, packet, flight * packet),
                }
            }
        }
        window.size / PACKET / packets as f64
    }

    #[test]
    fn random_loss_does_not_keep_a_path_from_filling() {
        assert!(after(12, 5_000, 20) >= 1.0);
    }

    #[test]
    fn a_route_that_grows_longer_by_degrees_is_no_queue() {
        let mut window = Window::default();
        for now in (0..1_000).map(|step| f64::from(step) / 100.0) {
            window.acknowledged(now, now.clamp(0.03, 0.6), window.size() / 60, window.size());
        }
        assert!(window.size > 10.0 * INITIAL);
    }

    #[test]
    fn a_cut_is_undone_only_if_most_of_its_packets_turn_up() {
        let (mut window, packet) = (Window::default(), PACKET as usize);
        window.lost(1.0, 0.9, 10 * packet);
        window.lost(1.01, 0.91, 10 * packet);
        window.found(0.9, 9 * packet);
        assert_eq!(window.size, CUT * INITIAL);
        window.found(0.91, 2 * packet);
        assert_eq!(window.size, INITIAL);
    }

    #[test]
    fn a_bottleneck_is_not_flooded() {
        assert!((1.0..2.5).contains(&after(100, 500, usize::MAX)));
    }
}

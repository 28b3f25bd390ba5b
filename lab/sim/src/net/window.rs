//! A link's congestion window, with the rules and figures of `crates/net/src/window.rs`.

use super::packet::{Ack, Chunk, PAYLOAD_MAX};
use crate::time::{MILLISECOND, NEVER, Nanos};

const INITIAL: usize = 64 * PAYLOAD_MAX;
const MIN: usize = 4 * PAYLOAD_MAX;
/// The receiver's flow control allows no more: usually, and on a wide link from a source.
const MAX: (usize, usize) = (1 << 20, 8 << 20);
/// With this much queue on the round trip the window stops growing, and a loss is an overflow.
const QUEUE_FULL: Nanos = 80 * MILLISECOND;
/// Without a queue, losses up to this share are taken for noise.
const RANDOM_LOSS_MAX: f64 = 0.08;
/// The loss share is an average over about this many packets.
const LOSS_MEMORY: f64 = 64.0;

pub(super) struct Window {
    size: usize,
    pub(super) max: usize,
    /// Below this the window doubles each round trip; above, it grows by a sixteenth.
    threshold: usize,
    in_flight: usize,
    /// Chunks sent before this say nothing about the window since.
    cut_at: Nanos,
    round_trip_min: Nanos,
    queue: Nanos,
    loss_share: f64,
}

impl Window {
    pub(super) fn new() -> Self {
        Self {
            size: INITIAL,
            max: MAX.0,
            threshold: usize::MAX,
            in_flight: 0,
            cut_at: 0,
            round_trip_min: NEVER,
            queue: 0,
            loss_share: 0.0,
        }
    }

    pub(super) fn widen(&mut self) {
        self.max = MAX.1;
    }

    /// How many whole packets may be sent.
    pub(super) fn room(&self) -> usize {
        self.size.saturating_sub(self.in_flight) / PAYLOAD_MAX
    }

    pub(super) fn all_arrived(&self) -> bool {
        self.in_flight == 0
    }

    pub(super) fn on_sent(&mut self, chunk: &Chunk) {
        self.in_flight += chunk.len;
    }

    pub(super) fn on_round_trip(&mut self, round_trip: Nanos) {
        self.round_trip_min = self.round_trip_min.min(round_trip);
        self.queue = round_trip - self.round_trip_min;
    }

    pub(super) fn on_ack(&mut self, ack: Ack, now: Nanos) {
        self.on_round_trip(now.saturating_sub(ack.echo));
        self.loss_share *= forgotten(ack.bytes);
        let in_use = self.in_flight >= self.size / 2;
        self.in_flight -= ack.bytes;
        if in_use && self.queue < QUEUE_FULL && ack.echo > self.cut_at {
            let growth = if self.size < self.threshold { ack.bytes } else { ack.bytes / 16 };
            self.size = (self.size + growth).min(self.max);
        }
    }

    pub(super) fn on_lost(&mut self, chunk: &Chunk, now: Nanos) {
        self.in_flight -= chunk.len;
        self.loss_share = 1.0 - (1.0 - self.loss_share) * forgotten(chunk.len);
        let overflow = self.queue >= QUEUE_FULL || self.loss_share > RANDOM_LOSS_MAX;
        if overflow && chunk.sent > self.cut_at {
            self.cut_at = now;
            self.size = (self.size * 7 / 10).max(MIN);
            self.threshold = self.size;
        }
    }
}

/// The weight that the past keeps in the loss share after this many more bytes.
fn forgotten(bytes: usize) -> f64 {
    (0..bytes.div_ceil(PAYLOAD_MAX)).fold(1.0, |weight, _| weight * (1.0 - 1.0 / LOSS_MEMORY))
}

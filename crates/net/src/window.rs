//! Each path's congestion window: the safety net under the pacer.
//!
//! The pacer looks after our own uplink. This looks after any bottleneck further on, usually a
//! slower neighbour's downlink. Links are used in short bursts, so the window is kept while idle.

use std::{
    any::Any,
    sync::Arc,
    time::{Duration, Instant},
};

use iroh::endpoint::{Controller, ControllerFactory, ControllerMetrics, RttEstimator};

use crate::{
    endpoint::{RTT_INITIAL, Width},
    meter::Meter,
    wire::{DATAGRAM_MAX, PACKET_HEADERS},
};

const PACKET: u64 = DATAGRAM_MAX as u64;
/// Large, because the pacer already guards the uplink, and a burst may end before its first
/// acknowledgement comes.
const WINDOW_INITIAL: u64 = 64 * PACKET;
const WINDOW_MIN: u64 = 4 * PACKET;
/// More than flow control ever lets us send.
const WINDOW_MAX: u64 = 2 * Width::Wide.link_window() as u64;
/// With this much queue on the round trip, a larger window would only add to it, and a loss is
/// taken for overflow. It is above what the two ends' pacers and request windows aim for.
const QUEUE_FULL: Duration = Duration::from_millis(80);
/// Windows a round trip. QUIC saves up only 2 ms of its pace, and the thread may nap for 10.
const PACING_GAIN: f64 = 6.0;
/// Without a queue, losses up to this share are taken for noise, as on a radio link.
const RANDOM_LOSS_MAX: f64 = 0.08;
/// The loss share is an average over about this many packets.
const LOSS_MEMORY: f64 = 64.0;

#[derive(Debug)]
pub(crate) struct WindowFactory(pub(crate) Arc<Meter>);

impl ControllerFactory for WindowFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(Window {
            meter: self.0.clone(),
            mtu,
            window: WINDOW_INITIAL,
            threshold: WINDOW_MAX,
            cut_at: now,
            rtt: RTT_INITIAL,
            queue: Duration::ZERO,
            loss_share: 0.0,
            acked: 0,
        })
    }
}

#[derive(Clone, Debug)]
struct Window {
    meter: Arc<Meter>,
    mtu: u16,
    window: u64,
    /// Below this the window doubles each round trip; above, it grows by a sixteenth.
    threshold: u64,
    /// Packets sent before this say nothing about the window since.
    cut_at: Instant,
    rtt: Duration,
    queue: Duration,
    loss_share: f64,
    /// Bytes in the acknowledgement being processed.
    acked: u64,
}

impl Controller for Window {
    fn on_sent(&mut self, _: Instant, bytes: u64, _: u64) {
        let packets = bytes.div_ceil(self.mtu.into());
        self.meter.on_sent(bytes as usize + packets as usize * PACKET_HEADERS);
    }

    fn on_ack(
        &mut self,
        _: Instant,
        sent: Instant,
        bytes: u64,
        _: u64,
        _: bool,
        rtt: &RttEstimator,
    ) {
        self.rtt = rtt.get();
        self.queue = rtt.conservative().saturating_sub(rtt.min());
        self.loss_share -= self.loss_share / LOSS_MEMORY;
        if sent > self.cut_at {
            self.acked += bytes;
        }
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.meter.acks.add(1);
        let acked = std::mem::take(&mut self.acked);
        let in_use = in_flight + acked >= self.window / 2;
        if in_use && self.queue < QUEUE_FULL {
            let growth = if self.window < self.threshold { acked } else { acked / 16 };
            self.window = (self.window + growth).min(WINDOW_MAX);
        }
    }

    fn on_packet_lost(&mut self, bytes: u16, _: u64, _: Instant) {
        self.meter.lost.add(usize::from(bytes) + PACKET_HEADERS);
        self.loss_share += (1.0 - self.loss_share) / LOSS_MEMORY;
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        is_ecn: bool,
        _: u64,
        _: u64,
    ) {
        let overflow = is_ecn || self.queue >= QUEUE_FULL || self.loss_share > RANDOM_LOSS_MAX;
        if overflow && sent > self.cut_at {
            self.cut_at = now;
            self.window = (self.window * 7 / 10).max(WINDOW_MIN);
            self.threshold = self.window;
        }
        if is_persistent {
            self.window = WINDOW_MIN;
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu;
    }

    fn window(&self) -> u64 {
        self.window
    }

    /// QUIC can derive a pace from the window, but then sizes its bursts only when the window
    /// changes. A window that is not yet in use would keep the tiny bursts of the initial guess.
    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = ControllerMetrics::default();
        metrics.congestion_window = self.window;
        metrics.pacing_rate =
            Some((PACING_GAIN * self.window as f64 / self.rtt.as_secs_f64().max(1e-5)) as u64);
        metrics
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        WINDOW_INITIAL
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

//! Counts the bytes that really leave, QUIC's among them.

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use iroh::endpoint::{Controller, ControllerFactory, SendAllowance};

use crate::{budget::HANDSHAKE_BYTES, wire::PACKET_HEADERS};

/// QUIC sends only a handshake and a few small packets, so its window never needs to change.
const QUIC_WINDOW: u64 = 48_000;

/// What QUIC may send on one connection. It goes ahead of all blocks, and any stranger can make us
/// answer. An idle link needs an eighth of this rate, and a change of address two full packets.
const QUIC_ALLOWANCE: SendAllowance = SendAllowance {
    handshake: 3 * HANDSHAKE_BYTES as u64,
    fresh: 1_000,
    bytes_per_second: 256,
    saved: 4_000,
    datagram_overhead: PACKET_HEADERS,
};

/// Bytes on the link, with headers, acknowledgements, handshakes and retransmissions.
#[derive(Debug, Default)]
pub(crate) struct Meter {
    bytes: AtomicUsize,
    /// Only tests say so.
    allows_all: AtomicBool,
}

impl Meter {
    pub(crate) fn add(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
    }

    /// What was added since the last call.
    pub(crate) fn take(&self) -> usize {
        self.bytes.swap(0, Relaxed)
    }

    pub(crate) fn allow_all(&self, is_on: bool) {
        self.allows_all.store(is_on, Relaxed);
    }
}

/// A path's congestion controller is the one hook that sees all that QUIC sends.
impl ControllerFactory for Meter {
    fn build(self: Arc<Self>, _: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(Metered { meter: self, mtu })
    }

    fn allowance(&self) -> Option<SendAllowance> {
        (!self.allows_all.load(Relaxed)).then_some(QUIC_ALLOWANCE)
    }
}

#[derive(Clone, Debug)]
struct Metered {
    meter: Arc<Meter>,
    mtu: u16,
}

impl Controller for Metered {
    fn on_sent(&mut self, _: Instant, bytes: u64, _: u64) {
        self.meter.add(bytes as usize + bytes.div_ceil(self.mtu.into()) as usize * PACKET_HEADERS);
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: bool, _: u64, _: u64) {}

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu;
    }

    fn window(&self) -> u64 {
        QUIC_WINDOW
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        QUIC_WINDOW
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

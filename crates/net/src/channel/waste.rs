//! Limits the packets that bring us no frame.
//!
//! The protocol keeps a budget for messages, but it never sees notes, pings or repeated pieces. A
//! neighbour could fill a slow downlink with those, and keep keys and the log of culprits from us.

use std::time::Instant;

/// Bytes on the link that each byte of a frame allows: itself, its headers and a needless repeat.
const PER_FRAME_BYTE: u64 = 3;
/// Bytes that each of our packets allows, which is an acknowledgement with every range.
const PER_PACKET_SENT: u64 = 700;
/// Bytes a second for notes, pings and probes. An honest neighbour sends a quarter of this.
const PER_SECOND: f64 = 16_384.0;
/// What can be saved up, besides what the frames under way may still need.
const SAVINGS: u64 = 128 << 10;

/// A channel's running totals.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Totals {
    pub(super) received_bytes: u64,
    /// The cost of the frames that have begun to arrive. It falls when a closing link drops some.
    pub(super) frame_bytes: u64,
    pub(super) sent_packets: u64,
}

#[derive(Debug)]
pub(super) struct Waste {
    before: (Totals, Instant),
    allowed: u64,
}

impl Waste {
    pub(super) fn new(now: Instant) -> Self {
        Self { before: (Totals::default(), now), allowed: SAVINGS }
    }

    /// Whether too much has come since the last call. Frames that cost `held` are under way.
    pub(super) fn is_excessive(&mut self, totals: Totals, held: usize, now: Instant) -> bool {
        let (before, then) = std::mem::replace(&mut self.before, (totals, now));
        let allowed = self.allowed
            + PER_FRAME_BYTE * totals.frame_bytes.saturating_sub(before.frame_bytes)
            + PER_PACKET_SENT * (totals.sent_packets - before.sent_packets)
            + (PER_SECOND * (now - then).as_secs_f64()) as u64;
        let left = allowed.checked_sub(totals.received_bytes - before.received_bytes);
        self.allowed = left.unwrap_or(0).min(SAVINGS + PER_FRAME_BYTE * held as u64);
        left.is_none()
    }
}

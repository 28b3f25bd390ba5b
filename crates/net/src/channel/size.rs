//! Finds how large a path's packets may be.
//!
//! Searching upwards would cost every link several full packets, so a link starts at Ethernet's
//! size. It falls to the smallest if only small packets get through, and then climbs by probes.

use std::time::{Duration, Instant};

use crate::wire::DATAGRAM_MAX;

/// UDP payloads: what the handshake has shown to pass, then what common tunnels, IPv6 over
/// PPPoE, IPv6, PPPoE and Ethernet allow.
const SIZES: [usize; 8] = [1200, 1332, 1372, 1392, 1432, 1452, 1464, DATAGRAM_MAX];
/// Large packets must be lost in so many round trips, with none delivered between.
const STRIKES_MAX: u8 = 3;
/// The pause after a first lost probe. It doubles up to the most.
const PROBE_PAUSE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(60));

#[derive(Debug)]
pub(super) struct PacketSize {
    /// Positions in [`SIZES`]: the present one, and the highest for this kind of path.
    step: usize,
    top: usize,
    strikes: u8,
    /// The length of the packet that was the last strike, and when it was found lost.
    struck_len: usize,
    struck_at: Instant,
    /// Absent while a probe is in flight.
    probe_at: Option<Instant>,
    pause: Duration,
}

impl PacketSize {
    pub(super) fn new(most: usize, now: Instant) -> Self {
        let top = SIZES.iter().rposition(|&size| size <= most).unwrap_or(0);
        Self {
            step: top,
            top,
            strikes: 0,
            struck_len: 0,
            struck_at: now,
            probe_at: Some(now),
            pause: PROBE_PAUSE.0,
        }
    }

    pub(super) fn get(&self) -> usize {
        SIZES[self.step]
    }

    pub(super) fn on_acknowledged(&mut self, len: usize) {
        if len >= self.struck_len {
            self.strikes = 0;
        }
    }

    /// A later packet has got through, and this one has not.
    pub(super) fn on_lost(&mut self, len: usize, sent_at: Instant, now: Instant) {
        if len > SIZES[0] && len <= self.get() && sent_at >= self.struck_at {
            (self.strikes, self.struck_len, self.struck_at) = (self.strikes + 1, len, now);
            if self.strikes >= STRIKES_MAX {
                (self.step, self.strikes, self.pause) = (0, 0, PROBE_PAUSE.0);
            }
        }
    }

    /// The size to try, if it is time.
    pub(super) fn take_probe(&mut self, now: Instant) -> Option<usize> {
        self.probe_at.take_if(|at| self.step < self.top && *at <= now)?;
        Some(SIZES[self.step + 1])
    }

    pub(super) fn on_probed(&mut self, len: usize, has_passed: bool, now: Instant) {
        if has_passed && self.step < self.top && SIZES[self.step + 1] == len {
            self.step += 1;
        }
        self.probe_at = Some(if has_passed { now } else { now + self.pause });
        self.pause = if has_passed { PROBE_PAUSE.0 } else { PROBE_PAUSE.1.min(self.pause * 2) };
    }
}

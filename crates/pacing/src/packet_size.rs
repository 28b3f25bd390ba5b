//! Finds how large a path's packets may be.
//!
//! Searching upwards would cost every link several full packets, so a link starts at Ethernet's
//! size. It falls to the smallest if only small packets get through, and then climbs by probes.

/// UDP payloads: what the handshake has shown to pass, then what common tunnels, IPv6 over
/// PPPoE, IPv6, PPPoE and Ethernet allow.
const SIZES: [usize; 8] = [1200, 1332, 1372, 1392, 1432, 1452, 1464, 1472];
/// Large packets must be lost in so many round trips, with none delivered between.
const STRIKES_MAX: u8 = 3;
/// The pause after a first lost probe. It doubles up to the most.
const PROBE_PAUSE: (f64, f64) = (0.5, 60.0);

/// The size of one path's packets.
#[derive(Debug)]
pub struct PacketSize {
    /// Positions in [`SIZES`]: the present one, and the highest for this kind of path.
    step: usize,
    top: usize,
    strikes: u8,
    /// The length of the packet that was the last strike, and when it was found lost.
    struck_len: usize,
    struck_at: f64,
    /// Absent while a probe is in flight.
    probe_at: Option<f64>,
    pause: f64,
}

impl PacketSize {
    /// For a kind of path that carries UDP payloads of at `most` this length.
    pub fn new(most: usize, now: f64) -> Self {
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

    /// The UDP payload of a full packet.
    pub fn get(&self) -> usize {
        SIZES[self.step]
    }

    /// A packet of this length has arrived.
    pub fn on_acknowledged(&mut self, len: usize) {
        if len >= self.struck_len {
            self.strikes = 0;
        }
    }

    /// A later packet has got through, and this one has not.
    pub fn on_lost(&mut self, len: usize, sent_at: f64, now: f64) {
        if len > SIZES[0] && len <= self.get() && sent_at >= self.struck_at {
            (self.strikes, self.struck_len, self.struck_at) = (self.strikes + 1, len, now);
            if self.strikes >= STRIKES_MAX {
                (self.step, self.strikes, self.pause) = (0, 0, PROBE_PAUSE.0);
            }
        }
    }

    /// The size to try, if it is time.
    pub fn take_probe(&mut self, now: f64) -> Option<usize> {
        self.probe_at.take_if(|at| self.step < self.top && *at <= now)?;
        Some(SIZES[self.step + 1])
    }

    /// A probe has arrived, or is lost.
    pub fn on_probed(&mut self, len: usize, has_passed: bool, now: f64) {
        if has_passed && self.step < self.top && SIZES[self.step + 1] == len {
            self.step += 1;
        }
        self.probe_at = Some(if has_passed { now } else { now + self.pause });
        self.pause = if has_passed { PROBE_PAUSE.0 } else { PROBE_PAUSE.1.min(self.pause * 2.0) };
    }
}

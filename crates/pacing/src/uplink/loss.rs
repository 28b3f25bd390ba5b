//! Tells loss by overflow from loss by noise.

/// Seconds in which old counts fade by a factor of e.
const MEMORY_TIME: f64 = 0.5;
/// On a fast link they fade sooner, so that about this many packets count.
const MEMORY_PACKETS: f64 = 150.0;
/// A radio link may lose this share with no queue at all.
const NOISE_MAX: f64 = 0.05;
/// Chance explains this many standard deviations more than that, and one packet.
const DEVIATIONS: f64 = 3.0;

/// Fading counts of packets.
#[derive(Clone, Debug, Default)]
pub struct Loss {
    sent: f64,
    lost: f64,
    counted_at: f64,
}

impl Loss {
    /// Adds the packets sent, and those found lost, since the last call.
    pub fn record(&mut self, now: f64, sent: f64, lost: f64) {
        let kept = (-(now - self.counted_at) / MEMORY_TIME - sent / MEMORY_PACKETS).exp();
        *self =
            Self { sent: self.sent * kept + sent, lost: self.lost * kept + lost, counted_at: now };
    }

    /// So many packets that were counted as lost have arrived.
    pub(crate) fn retract(&mut self, packets: f64) {
        self.lost = (self.lost - packets).max(0.0);
    }

    /// The packets that have lately been lost.
    pub(crate) fn lost(&self) -> f64 {
        self.lost
    }

    /// The share that was lost, or zero if noise explains it.
    pub fn overflow(&self) -> f64 {
        let expected = NOISE_MAX * self.sent;
        let is_noise = self.lost <= expected + DEVIATIONS * expected.sqrt() + 1.0;
        if is_noise { 0.0 } else { self.lost / self.sent.max(self.lost) }
    }
}

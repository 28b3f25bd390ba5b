//! A token bucket with no queue.

/// An idle policer lets this much through at once: a time at its rate, but at least so many bytes.
const BURST: (f64, f64) = (0.05, 16.0 * 1514.0);

/// Drops what exceeds a rate.
#[derive(Debug, Clone)]
pub struct Policer {
    bytes_per_s: f64,
    tokens: f64,
    filled_at: f64,
}

impl Policer {
    /// One that is full.
    pub fn new(mbit: f64) -> Self {
        Self { bytes_per_s: mbit * 1e6 / 8.0, tokens: f64::MAX, filled_at: 0.0 }
    }

    /// Whether a packet of `len` bytes passes, and so is paid for.
    pub fn admits(&mut self, len: usize, now: f64) -> bool {
        let earned = (now - self.filled_at).max(0.0) * self.bytes_per_s;
        self.tokens = (self.tokens + earned).min((BURST.0 * self.bytes_per_s).max(BURST.1));
        self.filled_at = self.filled_at.max(now);
        let admits = self.tokens >= len as f64;
        self.tokens -= if admits { len as f64 } else { 0.0 };
        admits
    }
}

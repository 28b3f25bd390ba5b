//! One direction of a host's access line: a first-in, first-out queue of fixed rate.

use crate::time::Nanos;

pub(super) struct Line {
    nanos_per_byte: f64,
    /// When all that it has taken will have passed.
    clear_at: Nanos,
}

impl Line {
    pub(super) fn new(mbit: f64) -> Self {
        Self { nanos_per_byte: 8e3 / mbit, clear_at: 0 }
    }

    pub(super) fn time_for(&self, bytes: usize) -> Nanos {
        (bytes as f64 * self.nanos_per_byte).ceil() as Nanos
    }

    pub(super) fn bytes_in(&self, span: Nanos) -> usize {
        (span as f64 / self.nanos_per_byte) as usize
    }

    /// How long a packet that came now would wait.
    pub(super) fn queue(&self, now: Nanos) -> Nanos {
        self.clear_at.saturating_sub(now)
    }

    /// Queues bytes, and says when the last of them will have passed.
    pub(super) fn take(&mut self, bytes: usize, now: Nanos) -> Nanos {
        self.clear_at = self.clear_at.max(now) + self.time_for(bytes);
        self.clear_at
    }
}

//! Counts the bytes that really leave.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Bytes on the link, with headers, acknowledgements, handshakes and retransmissions.
#[derive(Debug, Default)]
pub(crate) struct Meter(AtomicUsize);

impl Meter {
    pub(crate) fn add(&self, bytes: usize) {
        // Shards would pass the counter between their caches for nothing.
        if bytes > 0 {
            self.0.fetch_add(bytes, Relaxed);
        }
    }

    /// What was added since the last call.
    pub(crate) fn take(&self) -> usize {
        self.0.swap(0, Relaxed)
    }
}

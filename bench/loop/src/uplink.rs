//! All that a seeder's shards have in common on the packets' path: one number.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use patchswarm_slower::monotonic;

/// The most unused time that is saved up.
const DEPTH: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct SharedUplink {
    ns_per_byte: f64,
    /// When all that has been sent will have been paid for, in nanoseconds.
    free_at: AtomicU64,
}

impl SharedUplink {
    /// Without a limit it is still charged, so that the sharing is measured.
    pub(crate) fn new(mbit: Option<f64>) -> Self {
        Self { ns_per_byte: mbit.map_or(0.0, |mbit| 8e3 / mbit), ..Self::default() }
    }

    pub(crate) fn has_room(&self) -> bool {
        self.free_at.load(Relaxed) <= monotonic().as_nanos() as u64
    }

    pub(crate) fn charge(&self, bytes: usize) {
        self.free_at.fetch_max((monotonic() - DEPTH).as_nanos() as u64, Relaxed);
        self.free_at.fetch_add((bytes as f64 * self.ns_per_byte) as u64, Relaxed);
    }
}

//! Tells whether a loop's thread is busy.

use std::time::{Duration, Instant};

/// A loop is busy if it has used this share of a core, over at least this long. One that uses all of it
/// keeps its links' acknowledgements waiting, and each further one costs its own wake-ups.
pub(crate) const BUSY: (f64, Duration) = (0.5, Duration::from_millis(200));

pub(super) struct Load {
    since: Instant,
    used: Duration,
}

impl Load {
    pub(super) fn new() -> Self {
        Self { since: Instant::now(), used: thread_time() }
    }

    pub(super) fn is_busy(&mut self, now: Instant) -> bool {
        if now - self.since < BUSY.1 {
            return false;
        }
        let before = std::mem::replace(self, Self::new());
        (self.used - before.used).div_duration_f64(now - before.since) > BUSY.0
    }
}

/// Unlike the time between sleeps, this leaves out the waits for a core, which more threads would not shorten.
#[cfg(target_os = "linux")]
#[allow(clippy::disallowed_methods, reason = "the lab slows no processor")]
fn thread_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

#[cfg(not(target_os = "linux"))]
fn thread_time() -> Duration {
    Duration::ZERO
}

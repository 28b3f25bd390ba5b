//! Whether our reads hang. An origin then still stamps and discloses keys, so only it can tell the
//! swarm that it is not merely busy.

use std::time::Duration;

use crate::Time;

/// Reads hang if none ends for half an interval, and for this long, which a cold disk may need.
const HANG_MIN: Duration = Duration::from_secs(2);

/// A longer time between two looks was a pause of the whole process, in which no read could end.
const STEP_MAX: Duration = Duration::from_millis(100);

/// No origin has more readers. Behind so many jobs a probe would only wait its turn.
const READERS_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Watchdog {
    /// The time since the first job that was given to the readers after any job last ended. So one
    /// read that never ends does not count against a disk that serves the others.
    waited: Option<Duration>,
    looked_at: Time,
    unfinished: usize,
    probes: usize,
}

impl Watchdog {
    pub(crate) fn began(&mut self, writes: bool) {
        self.unfinished += 1;
        if !writes {
            self.waited.get_or_insert_default();
        }
    }

    pub(crate) fn ended(&mut self) {
        (self.waited, self.probes) = (None, 0);
        self.unfinished = self.unfinished.saturating_sub(1);
    }

    pub(crate) fn reads_hang(&mut self, now: Time, interval: Duration) -> bool {
        let step = (now - std::mem::replace(&mut self.looked_at, now)).min(STEP_MAX);
        self.waited = self.waited.map(|waited| waited + step);
        self.waited.is_some_and(|waited| waited >= limit(interval))
    }

    /// The generation to read now, if any. Nobody asks an origin that claims nothing, so without reads
    /// of its own it would never learn that only one has hung. They are few, since each may hang too.
    pub(crate) fn probe(&mut self, interval: Duration, generations: u32) -> Option<u32> {
        let generation = *[0, generations.checked_sub(1)?, generations / 2].get(self.probes)?;
        let is_due = self.waited? >= limit(interval) * (self.probes as u32 + 1)
            && self.unfinished < READERS_MAX;
        self.probes += usize::from(is_due);
        is_due.then_some(generation)
    }
}

fn limit(interval: Duration) -> Duration {
    HANG_MIN.max(interval / 2)
}

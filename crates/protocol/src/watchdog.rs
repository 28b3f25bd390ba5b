//! Whether our reads hang. An origin then still stamps and discloses keys, so only it can tell the
//! swarm that it is not merely busy.

use std::time::Duration;

use crate::Time;

/// Reads hang if none ends for half an interval, and for this long, which a cold disk may need.
const HANG_MIN: Duration = Duration::from_secs(2);

/// A longer time between two looks was a pause of the whole process, in which no read could end.
const STEP_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Watchdog {
    /// The time since the first job that was given to the readers after any job last ended. So one
    /// read that never ends does not count against a disk that serves the others.
    waited: Option<Duration>,
    looked_at: Time,
}

impl Watchdog {
    pub(crate) fn began(&mut self) {
        self.waited.get_or_insert_default();
    }

    pub(crate) fn ended(&mut self) {
        self.waited = None;
    }

    pub(crate) fn reads_hang(&mut self, now: Time, interval: Duration) -> bool {
        let step = (now - std::mem::replace(&mut self.looked_at, now)).min(STEP_MAX);
        self.waited = self.waited.map(|waited| waited + step);
        self.waited.is_some_and(|waited| waited >= HANG_MIN.max(interval / 2))
    }
}

//! The period of a peer's loop. Its inputs gather for that long, and then have one turn together.
//!
//! The transport runs on meanwhile, so packets leave evenly, and not a period's at once.

use patchswarm_pacing::Rhythm;
use patchswarm_scenario::{Plan, Role};

use crate::time::{MICROSECOND, Nanos, nanos, seconds};

pub(super) struct Naps {
    /// An origin has none.
    rhythm: Option<Rhythm>,
    started: Nanos,
    /// When the present period ends.
    pub(super) until: Nanos,
    /// The bytes on the wire in it.
    pub(super) received: usize,
    pub(super) sent: usize,
}

impl Naps {
    pub(super) fn new(plan: &Plan, role: Role, now: Nanos) -> Self {
        let mut rhythm = Rhythm::default();
        rhythm.add_key_interval(seconds(plan.key_interval_us * MICROSECOND));
        let rhythm = (role != Role::Origin).then_some(rhythm);
        Self { rhythm, started: now, until: now, received: 0, sent: 0 }
    }

    pub(super) fn hurry(&mut self, now: Nanos) {
        self.rhythm.iter_mut().for_each(|it| it.hurry(seconds(now - self.started)));
    }

    /// Whether the loop takes its inputs now. If so, the next period begins.
    pub(super) fn wakes(&mut self, now: Nanos) -> bool {
        let is_over = now >= self.until;
        if let Some(rhythm) = self.rhythm.as_mut().filter(|_| is_over) {
            let [received, sent] = [&mut self.received, &mut self.sent].map(std::mem::take);
            self.until =
                now + nanos(rhythm.next_period(seconds(now - self.started), received, sent));
        }
        is_over
    }
}

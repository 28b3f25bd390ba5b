//! Time, in steps.

use patchswarm_scenario::Plan;

use crate::physics::Physics;

/// A step is a key interval, or a part of one if the deadline would be fewer steps away than this.
const STEPS_MIN: f64 = 1000.0;
/// It is several if the deadline would be more steps away than this.
const STEPS_MAX: f64 = 3000.0;

/// About how many steps there are until a deadline that is so many key intervals away.
pub(crate) fn steps(intervals: f64) -> f64 {
    intervals.clamp(STEPS_MIN, STEPS_MAX)
}

/// The present step runs from `now` for `span`. All origins disclose at the end of an interval.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    pub(crate) now: f32,
    pub(crate) span: f32,
    step: u32,
    steps_per_interval: u32,
}

impl Clock {
    pub(crate) fn new(plan: &Plan, physics: &Physics) -> Self {
        let intervals = plan.deadline_us as f64 / plan.key_interval_us as f64;
        let steps_per_interval = (STEPS_MIN / intervals).ceil() as u32;
        let intervals_per_step = (intervals / STEPS_MAX).ceil() as f32;
        let span = physics.interval * intervals_per_step / steps_per_interval as f32;
        Self { now: 0.0, span, step: 0, steps_per_interval }
    }

    pub(crate) fn advance(&mut self) {
        self.step += 1;
        self.now = self.step as f32 * self.span;
    }

    pub(crate) fn end(self) -> f32 {
        self.now + self.span
    }

    pub(crate) fn ends_with_key(self) -> bool {
        (self.step + 1).is_multiple_of(self.steps_per_interval)
    }
}

//! Playing mode: half the line's speed, so that no queue stands in the household's way.
//!
//! A line's speed can be found only by filling it, and a game feels even the short queue that shows
//! it to be full. So while one is played, the line is filled only now and then, for a survey.

/// Packets from several senders collide. With the line half idle, most still find it empty.
pub(super) const SHARE: f64 = 0.5;
/// Seconds until the next survey. One may have met other traffic, or a hiccup, so the wait is short
/// until two agree, and again after a queue has lowered the estimate.
const BELIEVED: (f64, f64) = (15.0, 240.0);
/// Speeds within this factor of each other agree.
const AGREEING: f64 = 0.9;

/// When one direction of a line is next surveyed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Restraint {
    survey_at: f64,
    /// What the last survey found.
    speed: f64,
}

impl Restraint {
    /// Starts from the `speed` that is known, however old that is, or else with a survey.
    pub(super) fn new(now: f64, speed: Option<f64>) -> Self {
        let survey_at = if speed.is_some() { now + BELIEVED.0 } else { now };
        Self { survey_at, speed: speed.unwrap_or(0.0) }
    }

    pub(super) fn is_surveying(&self, now: f64) -> bool {
        now >= self.survey_at
    }

    /// The line has a queue, and this is now the estimate of its speed.
    pub(super) fn measured(&mut self, now: f64, speed: f64) {
        let agrees = speed.min(self.speed) > AGREEING * speed.max(self.speed);
        if self.is_surveying(now) {
            *self = Self { survey_at: now + if agrees { BELIEVED.1 } else { BELIEVED.0 }, speed };
        } else if !agrees {
            self.survey_at = self.survey_at.min(now + BELIEVED.0);
        }
    }
}

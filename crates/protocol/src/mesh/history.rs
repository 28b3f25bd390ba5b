//! How our last dial to a peer ended, and so when it is worth another. Origins and contacts share
//! this one back-off.

use std::time::Duration;

use crate::Time;
use crate::context::Context;

/// The wait after unanswered dials doubles at most this many times.
const DOUBLINGS_MAX: u32 = 3;

/// How much we need a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// We have a route, and would only like more neighbours.
    Calm,
    /// We must be back within two intervals of a path returning, so we keep trying.
    Urgent,
    /// The same, and no origin answers us, so a full peer may have a guest's place for us.
    Isolated,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Outcome {
    #[default]
    Untried,
    /// It let us in, or it called us.
    Linked,
    /// It has not answered, or not yet.
    Silent,
    /// It had no ordinary place for us, and we did not ask for a guest's.
    Full,
    Refused,
}

#[derive(Clone, Copy, Default)]
pub(super) struct History {
    pub(super) outcome: Outcome,
    at: Time,
    /// Dials in a row that it has not answered.
    pub(super) failures: u32,
    /// A dial has got through to it, or the launcher says that one would.
    pub(super) reachable: bool,
}

impl History {
    pub(super) fn record(&mut self, now: Time, outcome: Outcome) {
        self.failures = if outcome == Outcome::Silent { self.failures + 1 } else { 0 };
        (self.outcome, self.at) = (outcome, now);
    }

    /// When the dial began that has had no answer yet.
    pub(super) fn dialled_at(&self) -> Option<Time> {
        (self.outcome == Outcome::Silent).then_some(self.at)
    }

    /// When to dial again. `crowd` stretches the wait, for a peer whose neighbours are trying too.
    pub(super) fn due_at(&self, cx: &Context, urgency: Urgency, crowd: u32) -> Time {
        let rest = match self.outcome {
            Outcome::Untried => Duration::ZERO,
            Outcome::Linked => cx.interval / 4,
            Outcome::Full if urgency == Urgency::Isolated => cx.interval / 4,
            Outcome::Full | Outcome::Refused => cx.interval * 2 * crowd,
            // One lost dial is no outage.
            Outcome::Silent if self.failures == 1 => cx.interval / 2,
            Outcome::Silent => cx.interval / 2 * crowd,
        };
        let backoff = 1 << self.failures.min(DOUBLINGS_MAX);
        self.at
            + match urgency {
                Urgency::Calm => rest * 4 * backoff,
                _ if self.reachable => rest,
                // It may have only just started, and be our only way out.
                Urgency::Isolated if self.outcome == Outcome::Silent => rest * 2,
                _ => rest * backoff,
            }
    }
}

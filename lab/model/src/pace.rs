//! How much a paced player may take from origins and seeders, by the protocol's own schedule.

use patchswarm_protocol::pace::{Schedule, urgency};
use patchswarm_scenario::{self as scenario, Plan, seconds};

use crate::clock::Clock;

/// One run's plan for meeting its deadline.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    schedule: Schedule,
    started_at: f32,
    /// The factor for the wait that it states.
    pub(crate) urgency: f64,
}

impl Pace {
    /// For a player that starts `at` this time, and lacks so many blocks. `None` if nothing paces it.
    pub(crate) fn new(plan: &Plan, player: &scenario::Peer, at: f32, lack: f32) -> Option<Self> {
        let due = plan.due_us.map(seconds).filter(|&due| due > at.into());
        let goal = player.goal_us.map(seconds);
        let time = due.map(|due| due - f64::from(at)).into_iter().chain(goal).reduce(f64::min)?;
        let span = Schedule::span_for(time);
        Some(Self {
            schedule: Schedule { amount: lack.into(), span },
            started_at: at,
            urgency: due.map_or(1.0, |due| urgency(due - seconds(player.arrive_us), due)),
        })
    }

    /// The blocks that it may take in this step, if it would otherwise still `lack` so many.
    pub(crate) fn allows(&self, clock: Clock, lack: f32, best_rate: f32) -> f32 {
        let elapsed = clock.end() - self.started_at;
        self.schedule.shortfall(elapsed.into(), lack.into(), best_rate.into()).max(0.0) as f32
    }
}

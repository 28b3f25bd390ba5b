//! A launch as flows on links, for swarms too large to simulate message by message.
//!
//! Every peer and every link is there, and the mesh grows by the protocol's rules. Blocks are a
//! fluid, and there are no messages, keys or signatures. So the model predicts waits and loads,
//! and is no evidence for a promise of safety. `lab/model/README.md` says what it leaves out.

mod attack;
mod book;
mod clock;
mod compare;
mod conduct;
mod id;
mod justice;
mod life;
mod log;
mod mesh;
mod mirrors;
mod nat;
mod pace;
mod peer;
mod physics;
mod report;
mod route;
mod routing;
mod rules;
mod sample;
mod sampling;
mod scope;
mod share;
mod stock;
mod swarm;

use patchswarm_scenario::{Bound, Plan};

pub use compare::{Comparison, Waits};
pub use report::Report;
pub use sample::{sample_for, sampled};
pub use scope::Unmodelled;

/// Runs the model. The report depends on the plan alone, and not on the number of threads.
pub fn predict(plan: &Plan) -> Result<Report, Unmodelled> {
    predict_watched(plan, |_| {})
}

/// The same, and tells `watch` after each step how many seconds have been modelled.
pub fn predict_watched(plan: &Plan, mut watch: impl FnMut(f32)) -> Result<Report, Unmodelled> {
    scope::check(plan)?;
    let mut swarm = swarm::Swarm::new(plan)?;
    while !swarm.is_over() {
        swarm.step();
        watch(swarm.clock.now);
    }
    Ok(Report::of(&swarm, &Bound::of(plan)))
}

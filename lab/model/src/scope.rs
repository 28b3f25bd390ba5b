//! What the model cannot impose it refuses by name.

use patchswarm_scenario::{Action, Plan, Role, Stop};
use patchswarm_trust::LayoutError;

/// Why the model does not take a scenario.
#[derive(Debug, thiserror::Error)]
pub enum Unmodelled {
    /// The scenario has something that the model would have to ignore.
    #[error("the flow model has no {0}; use --engine messages, or take that out of the scenario")]
    Feature(&'static str),
    /// The patch cannot be published.
    #[error(transparent)]
    Layout(#[from] LayoutError),
}

pub(crate) fn check(plan: &Plan) -> Result<(), Unmodelled> {
    let refuse = |feature| Err(Unmodelled::Feature(feature));
    if plan.peers.iter().any(|peer| peer.udp_blocked) {
        return refuse("udp_blocked");
    }
    if plan.peers.iter().any(|peer| !peer.line.is_clean()) {
        return refuse("troubled lines");
    }
    if plan.peers.iter().any(|peer| !plan.clock_in_bounds(peer.clock_offset_us)) {
        return refuse("wrong clocks");
    }
    if let Some(key) = plan.simulator_keys().into_iter().find(|&it| it != "disk_mb_s") {
        return refuse(key);
    }
    if plan.peers.iter().any(|peer| peer.min_mbit.is_some()) {
        return refuse("min_mbit");
    }
    if !plan.hotfixes.is_empty() {
        return refuse("hotfix in mid-launch");
    }
    if plan.links.iter().any(|link| link.loss_percent > 0.0) {
        return refuse("packet loss");
    }
    if !plan.starvations.is_empty() {
        return refuse("processors");
    }
    let mut origins = 0;
    for instant in plan.steps.chunk_by(|a, b| a.at_us == b.at_us) {
        for step in instant {
            let is_origin = |peer: usize| i32::from(plan.peers[peer].role == Role::Origin);
            match step.action {
                Action::Snapshot(..) | Action::Stop(_, Stop::Rollback(_)) => {
                    return refuse("rollbacks");
                }
                Action::Start(peer) => origins += is_origin(peer),
                Action::Stop(peer, _) => origins -= is_origin(peer),
                Action::Rot(..) => return refuse("rot"),
                Action::Pause(_) | Action::Freeze(_) | Action::Resume(_) => {
                    return refuse("pauses or freezes");
                }
                Action::StepClock(..) => return refuse("wrong clocks"),
                Action::NewPort(_) => return refuse("changes of port"),
                Action::Cut(_) | Action::Heal(_) => return refuse("partitions"),
            }
        }
        if origins == 0 {
            return refuse("hash gate, which a time without any origin needs");
        }
    }
    Ok(())
}

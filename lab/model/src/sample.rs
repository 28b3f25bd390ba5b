//! A launch with fewer peers that behaves like a large one.

use patchswarm_scenario::{Group, Role, Scenario};

use crate::clock;

/// Peers times steps: about half a minute's work for one core.
const WORK_MAX: f64 = 6e6;

/// One in so many of the scenario's peers can be modelled within a minute.
pub fn sample_for(scenario: &Scenario) -> usize {
    let peers: usize = scenario.groups.iter().map(|it| it.count).sum();
    let steps = clock::steps(scenario.deadline_s / scenario.key_interval_s);
    (peers as f64 * steps / WORK_MAX).ceil().max(1.0) as usize
}

/// The scenario with one in so many of its players and seeders, and of the victims of their faults.
/// Every group keeps a member, and the servers' uplinks shrink in proportion.
pub fn sampled(scenario: &Scenario, one_in: usize) -> Scenario {
    let mut scenario = scenario.clone();
    let part =
        |count: usize| (count as f64 / one_in as f64).round().max(count.min(1) as f64) as usize;
    let is_thinned = |group: &Group| matches!(group.role, Role::Player | Role::Seeder);
    for fault in &mut scenario.faults {
        if scenario.groups.iter().any(|it| it.name == fault.group && is_thinned(it)) {
            fault.count = fault.count.map(part);
        }
    }
    for group in &mut scenario.groups {
        let kept = if is_thinned(group) { part(group.count) } else { group.count };
        if group.role != Role::Player {
            group.up_mbit *= group.count as f64 / kept.max(1) as f64 / one_in as f64;
        }
        group.count = kept;
    }
    scenario
}

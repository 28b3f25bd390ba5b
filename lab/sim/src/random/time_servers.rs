//! Draws whether the origins have time servers, and what goes wrong with them.

use patchswarm_scenario::{Role, Scenario, TIME_SERVERS, TimeFault};

use super::Dice;

/// From a stream of its own, which leaves the rest of each seed's launch as it was. Origins whose clocks go
/// wrong always have time servers, and half of the others do.
pub(super) fn add(scenario: &mut Scenario, with_faults: bool, busy_s: f64) {
    let dice = &mut Dice(crate::launch::rng(scenario.seed, "time servers"));
    scenario.time_service = (dice.chance(0.5) || with_faults).then_some(true);
    if !with_faults {
        return;
    }
    let origins = scenario.groups.iter().filter(|group| group.role == Role::Origin);
    let origins = Vec::from_iter(origins.map(|group| group.name.clone()));
    for _ in 0..dice.count(0, 3) {
        let (first, count) = (dice.count(0, TIME_SERVERS - 1), dice.count(1, TIME_SERVERS));
        scenario.time_faults.push(TimeFault {
            at_s: dice.between(0.0..busy_s * 1.5),
            for_s: Some(dice.skewed(0.05..25.0)),
            servers: (first..first + count).map(|server| server % TIME_SERVERS).collect(),
            by_s: None,
            group: dice.chance(0.5).then(|| dice.pick(&origins)),
        });
    }
    if dice.chance(0.5) {
        scenario.time_faults.push(TimeFault {
            at_s: if dice.chance(0.5) { 0.0 } else { dice.between(0.0..busy_s) },
            for_s: None,
            servers: vec![dice.count(0, TIME_SERVERS - 1)],
            by_s: Some(dice.skewed(0.2..100.0) * dice.pick(&[-1.0, 1.0])),
            group: None,
        });
    }
}

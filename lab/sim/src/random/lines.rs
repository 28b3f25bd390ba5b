//! Draws the troubles of real lines.

use patchswarm_scenario::{Fault, FaultKind, Line, Nat, Role, Scenario};

use super::{Dice, faults};

/// From a stream of its own, which leaves the rest of each seed's launch as it was. There is no
/// policer, since the deadline was set for the lines' full rates.
pub(super) fn add(scenario: &mut Scenario, busy_s: f64) {
    let dice = &mut Dice(crate::launch::rng(scenario.seed, "lines"));
    for group in scenario.groups.iter_mut().filter(|it| it.role != Role::Mirror) {
        let mtu = dice.chance(0.4).then(|| dice.pick(&[1280, 1400, 1420, 1460, 1492]));
        let (is_late, has_nat) = (dice.chance(0.2), group.nat != Nat::None);
        group.line = Line {
            mtu,
            vpn: mtu.is_some() && dice.chance(0.3),
            late_percent: if is_late { dice.skewed(1.0..30.0) } else { 0.0 },
            late_ms: if is_late { dice.skewed(1.0..20.0) } else { 0.0 },
            pie_ms: dice.chance(0.3).then(|| dice.between(10.0..25.0)),
            tracks_strangers: has_nat && dice.chance(0.2),
            ..Line::default()
        };
        if has_nat && group.port_mapping.is_none() && group.count > 0 && dice.chance(0.3) {
            let fault = faults::lasting(FaultKind::NewPort, group, dice.between(0.0..busy_s));
            scenario.faults.push(Fault { count: Some(dice.count(1, group.count)), ..fault });
        }
    }
}

//! Adds withdrawals to a launch of the stress family. They come from a random stream of their own.

use patchswarm_scenario::{AttackKind, Fault, FaultKind, Group, Role, Scenario, Withdrawal};

use super::{Dice, faults, rounded, swarm};

/// What most often makes an origin forget a withdrawal, or miss it.
const BLOWS: [FaultKind; 5] = [
    FaultKind::Crash,
    FaultKind::Wipe,
    FaultKind::Rollback,
    FaultKind::Pause,
    FaultKind::Partition,
];

pub(super) fn add(scenario: &mut Scenario, busy_s: f64) {
    let dice = &mut Dice(crate::launch::rng(scenario.seed, "withdrawals"));
    for group in &mut scenario.groups {
        group.commits = group.role == Role::Player && group.attack.is_none() && dice.chance(0.6);
    }
    let has_mirrors = dice.chance(0.5);
    if has_mirrors {
        add_mirrors(dice, scenario);
    }
    if dice.chance(0.4) {
        let at_s = dice.between(0.0..busy_s);
        scenario.withdrawals.push(Withdrawal { at_s, origins: None, upload_s: None, forged: true });
    }
    // The others show that players get their yes.
    if dice.chance(0.8) {
        let origins = scenario.groups.iter().filter(|it| it.role == Role::Origin);
        let (origins, at_s) = (origins.map(|it| it.count).sum(), dice.between(0.0..busy_s * 2.0));
        let upload_s =
            (has_mirrors && dice.chance(0.7)).then(|| rounded(at_s + dice.skewed(0.0..10.0)));
        let origins =
            dice.chance(0.5).then(|| dice.count(usize::from(upload_s.is_none()), origins));
        scenario.withdrawals.push(Withdrawal { at_s, origins, upload_s, forged: false });
        strike_origins(dice, scenario, at_s);
    }
}

fn add_mirrors(dice: &mut Dice, scenario: &mut Scenario) {
    let bad = [AttackKind::Corrupt, AttackKind::Withhold].into_iter().filter(|_| dice.chance(0.3));
    for (number, attack) in bad.map(Some).chain([None]).enumerate() {
        let group = swarm::plain_group(format!("web{number}"), Role::Mirror, 1, 1e6, 1e6);
        scenario.groups.push(Group { attack, ..group });
    }
}

/// The launch's own faults seldom come just around the withdrawal. These are all undone, and the
/// deadline moves with them.
fn strike_origins(dice: &mut Dice, scenario: &mut Scenario, withdrawn_s: f64) {
    let origins =
        Vec::from_iter(scenario.groups.iter().filter(|it| it.role == Role::Origin).cloned());
    let mut calm_s = withdrawn_s;
    for _ in 0..dice.pick(&[0, 1, 1, 2, 3]) {
        let (group, for_s) = (dice.pick(&origins), dice.skewed(0.05..20.0));
        let at_s = rounded((withdrawn_s - 1.0).max(0.0) + dice.skewed(0.0..8.0));
        let (count, fault) =
            (dice.count(1, group.count), faults::lasting(dice.pick(&BLOWS), &group, at_s));
        scenario.faults.push(Fault { count: Some(count), for_s: Some(for_s), ..fault });
        calm_s = calm_s.max(at_s + for_s);
    }
    scenario.deadline_s += calm_s.ceil();
}

//! Adds withdrawals and other changes of the ledger to a launch of the stress family. They come from random
//! streams of their own.

use patchswarm_scenario::{
    AttackKind, Change, Fault, FaultKind, Group, Role, Scenario, Withdrawal,
};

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
    let ledgers = &mut Dice(crate::launch::rng(scenario.seed, "changes"));
    for group in &mut scenario.groups {
        group.commits = group.role == Role::Player && group.attack.is_none() && dice.chance(0.6);
    }
    let has_mirrors = dice.chance(0.5);
    if has_mirrors {
        add_mirrors(dice, scenario);
    }
    if dice.chance(0.4) {
        let at_s = dice.between(0.0..busy_s);
        scenario.withdrawals.push(Withdrawal {
            at_s,
            origins: None,
            upload_s: None,
            store_s: None,
            forged: true,
        });
    }
    // The others show that players get their confirmations.
    if dice.chance(0.8) {
        let origins = scenario.groups.iter().filter(|it| it.role == Role::Origin);
        let (origins, at_s) = (origins.map(|it| it.count).sum(), dice.between(0.0..busy_s * 2.0));
        let upload_s =
            (has_mirrors && dice.chance(0.7)).then(|| rounded(at_s + dice.skewed(0.0..10.0)));
        let origins =
            dice.chance(0.5).then(|| dice.count(usize::from(upload_s.is_none()), origins));
        let store_s = stored(ledgers, at_s);
        scenario.withdrawals.push(Withdrawal { at_s, origins, upload_s, store_s, forged: false });
        strike_origins(dice, scenario, at_s);
    }
    for _ in 0..ledgers.pick(&[0, 1, 2, 4]) {
        add_change(ledgers, scenario, busy_s);
    }
}

/// A named store has a change first. A site that is uploaded by hand has it later, or never.
fn stored(dice: &mut Dice, at_s: f64) -> Option<f64> {
    let late_s = rounded(at_s + dice.skewed(0.0..10.0)).max(at_s);
    dice.pick(&[Some(at_s), Some(late_s), None])
}

fn add_change(dice: &mut Dice, scenario: &mut Scenario, busy_s: f64) {
    let origins = scenario.groups.iter().filter(|it| it.role == Role::Origin);
    let (origins, at_s) = (origins.map(|it| it.count).sum(), dice.between(0.0..busy_s * 1.5));
    let (origins, store_s) = (dice.chance(0.5).then(|| dice.count(0, origins)), stored(dice, at_s));
    scenario.changes.push(Change { at_s, origins, store_s, replaces: dice.chance(0.2) });
    if dice.chance(0.3) {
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

/// The launch's own faults seldom come just around a change. These are all undone, and the
/// deadline moves with them.
fn strike_origins(dice: &mut Dice, scenario: &mut Scenario, changed_s: f64) {
    let origins =
        Vec::from_iter(scenario.groups.iter().filter(|it| it.role == Role::Origin).cloned());
    let mut calm_s = changed_s;
    for _ in 0..dice.pick(&[0, 1, 1, 2, 3]) {
        let (group, for_s) = (dice.pick(&origins), dice.skewed(0.05..20.0));
        let at_s = rounded((changed_s - 1.0).max(0.0) + dice.skewed(0.0..8.0));
        let (count, fault) =
            (dice.count(1, group.count), faults::lasting(dice.pick(&BLOWS), &group, at_s));
        scenario.faults.push(Fault { count: Some(count), for_s: Some(for_s), ..fault });
        calm_s = calm_s.max(at_s + for_s);
    }
    scenario.deadline_s += calm_s.ceil();
}

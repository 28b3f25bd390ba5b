//! Puts a launch of the stress family on a channel, with promotions, rollouts, betas and rollbacks. They come from a
//! random stream of their own.

use patchswarm_scenario::{AttackKind, Fault, FaultKind, Hotfix, Plan, Role, Scenario};

use super::{Dice, fair, faults, rounded, swarm};

/// The usual attacks, those that are meant for a game's swarm, and those whose work a hotfix might undo.
pub(super) fn attacks() -> Vec<AttackKind> {
    use AttackKind::{Corrupt, Misdate, Pry, Relist, StaleKey};
    [swarm::DRAWN_ATTACKS, &[Pry, Pry, Relist, Misdate, Misdate, Corrupt, StaleKey]].concat()
}

/// What most often makes a peer miss a turn, or lose its place in one.
const BLOWS: [FaultKind; 5] =
    [FaultKind::Crash, FaultKind::Crash, FaultKind::Wipe, FaultKind::Pause, FaultKind::Partition];

/// A seeder that no origin reaches waits so many key intervals before it reads the channel and copies a hotfix.
const COPYING_INTERVALS: f64 = 18.0;

pub(super) fn add(scenario: &mut Scenario, busy_s: f64) {
    let dice = &mut Dice(crate::launch::rng(scenario.seed, "hotfixes"));
    let plan = Plan::draw(scenario);
    // Nobody fetches a release for others' sake, so one that is not for all needs a source beside each player.
    let has_trials = fair::all_reach_a_source(&plan);
    let mut at_s = 0.0;
    for _ in 0..dice.pick(&[1, 1, 2, 2, 3, 5]) {
        let hotfix = draw(dice, &mut at_s, busy_s, has_trials);
        let origins = dice.chance(0.3).then(|| dice.count(0, plan.origins().count()));
        scenario.hotfixes.push(Hotfix { origins, ..hotfix });
    }
    let has_a_beta = scenario.hotfixes.iter().any(|it| it.beta);
    for group in scenario.groups.iter_mut().filter(|it| it.role == Role::Player) {
        group.beta = has_a_beta && dice.chance(0.4);
        group.commits = group.attack.is_none() && dice.chance(0.5);
        if group.attack.is_some() && dice.chance(0.5) {
            let turn_s = dice.pick(&turn_times(&scenario.hotfixes));
            group.attack_from_s = Some(rounded(turn_s + dice.between(-1.0..2.0)).max(0.0));
        }
    }
    let mut calm_s = at_s;
    for turn_s in turn_times(&scenario.hotfixes) {
        if dice.chance(0.4) {
            calm_s = calm_s.max(strike(dice, scenario, turn_s));
        }
    }
    // Whoever is cut off from the web for good could load no manifest.
    if plan.cuts.iter().all(|it| it.until_us.is_some() || it.other_side.is_some())
        && dice.chance(0.4)
    {
        scenario.groups.push(swarm::plain_group("web".into(), Role::Mirror, 1, 1e6, 1e6));
    }
    let grown: f64 = scenario.hotfixes.iter().map(|it| it.percent + it.drops_percent).sum();
    let waits_s = calm_s + COPYING_INTERVALS * scenario.key_interval_s;
    scenario.deadline_s = (scenario.deadline_s * (1.0 + grown / 100.0) + waits_s).ceil();
}

/// Its turns come after `at_s`, which it moves on to the last of them. Every rollout and beta ends.
fn draw(dice: &mut Dice, at_s: &mut f64, busy_s: f64, has_trials: bool) -> Hotfix {
    let mut next = |dice: &mut Dice| {
        *at_s = rounded(*at_s + dice.skewed(0.05..busy_s));
        *at_s
    };
    let (first_s, is_a_trial) = (next(dice), has_trials && dice.chance(0.5));
    let beta = is_a_trial && dice.chance(0.4);
    let complete_s = (is_a_trial && dice.chance(0.6)).then(|| next(dice));
    let is_rolled_back = (is_a_trial && complete_s.is_none()) || dice.chance(0.35);
    Hotfix {
        at_s: first_s,
        percent: dice.pick(&[0.1, 1.0, 5.0, 5.0, 20.0, 60.0]),
        drops_percent: dice.pick(&[0.0, 0.0, 10.0, 50.0]),
        rollout_percent: (is_a_trial && !beta).then(|| dice.pick(&[10, 50, 90])),
        beta,
        complete_s,
        rollback_s: is_rolled_back.then(|| next(dice)),
        origins: None,
    }
}

fn turn_times(hotfixes: &[Hotfix]) -> Vec<f64> {
    hotfixes.iter().flat_map(Hotfix::turns).map(|(at_s, _)| at_s).collect()
}

/// The launch's own faults seldom come just around a turn. Returns when this one is undone.
fn strike(dice: &mut Dice, scenario: &mut Scenario, turn_s: f64) -> f64 {
    let (group, for_s) = (dice.pick(&scenario.groups), dice.skewed(0.05..20.0));
    let at_s = rounded((turn_s - 1.0).max(0.0) + dice.skewed(0.0..4.0));
    let (count, fault) =
        (dice.count(1, group.count), faults::lasting(dice.pick(&BLOWS), &group, at_s));
    scenario.faults.push(Fault { count: Some(count), for_s: Some(for_s), ..fault });
    at_s + for_s
}

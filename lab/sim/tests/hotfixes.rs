//! Launches on a channel, with promotions, rollouts, betas and rollbacks: promise 9.

use std::path::Path;

use patchswarm_checker::Promise;
use patchswarm_scenario::{RunFolder, Scenario};
use patchswarm_sim::random::{self, Summary};
use patchswarm_sim::{Options, simulate};
use rayon::prelude::*;

const LAUNCHES_PER_CORE: u64 = 4;
const LAUNCHES_MAX: u64 = 64;

fn load(path: &str) -> Scenario {
    Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)).unwrap()
}

/// These miss a deadline: journal/bugs/peers-with-no-common-release-stay-apart.md. No other launch may.
const LATE_SEEDS: [u64; 1] = [63];
const DEADLINES: [Promise; 2] = [Promise::ExpelledInTime, Promise::CatchesUpInTime];

fn launch(seed: u64) -> Summary {
    let scenario = random::scenario_with_hotfixes(seed);
    Summary::of(&scenario, simulate(&scenario, Options::stressed(seed)).unwrap())
}

/// If this fails, mend the system.
#[test]
fn random_launches_with_hotfixes_keep_every_promise() {
    let cores = std::thread::available_parallelism().unwrap().get() as u64;
    let count = LAUNCHES_MAX.min(LAUNCHES_PER_CORE * cores);
    let seeds = (0..count).into_par_iter().filter(|it| !LATE_SEEDS.contains(it));
    let summary = seeds.map(launch).reduce(Summary::default, Summary::merge);
    assert!(summary.totals["turns"] > count && summary.totals["followed_a_turn"] > 0);
    let failures: Vec<_> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
#[should_panic(expected = "known issue: a launch with hotfixes expels late")]
fn so_do_the_late_ones() {
    let failures = LATE_SEEDS.map(|seed| launch(seed).failures);
    let mut violations = failures.iter().flatten().flat_map(|it| &it.violations);
    assert!(violations.all(|it| DEADLINES.contains(&it.promise)), "{failures:?}");
    assert!(failures.iter().any(Vec::is_empty), "known issue: a launch with hotfixes expels late");
}

#[test]
fn a_drawn_hotfix_survives_its_file() {
    for drawn in (0..40).map(random::scenario_with_hotfixes) {
        assert_eq!(toml::to_string(&drawn).unwrap().parse::<Scenario>().unwrap(), drawn);
    }
}

#[test]
fn a_small_hotfix_costs_little_more_than_its_own_bytes() {
    let run = |scenario: Scenario| simulate(&scenario, Options::default()).unwrap();
    let scenario = load("scenarios/hotfix-30.toml");
    let (with, without) =
        rayon::join(|| run(scenario.clone()), || run(scenario.clone().without_hotfixes()));
    assert!(with.held() && without.held(), "{with}\n{without}");
    assert!(with.wait_p99_s <= 1.03 * without.wait_p99_s, "{with}\n{without}");
    assert!(with.studio_bill <= 1.03 * without.studio_bill, "{with}\n{without}");
    assert!(with.channel.as_ref().unwrap().turns[0].lowest_rate_share >= 0.8, "{with}");
}

#[test]
fn finished_players_follow_every_turn_and_a_kept_run_is_judged_the_same() {
    let kept = tempfile::tempdir().unwrap();
    let options = Options { keep: Some(kept.path().into()), ..Options::default() };
    let report = simulate(&load("scripts/flaws/hotfixed.toml"), options).unwrap();
    assert!(report.held(), "{report}");
    let turns = &report.channel.as_ref().unwrap().turns;
    assert!(turns.len() == 5 && turns[1..].iter().all(|it| it.followed > 0), "{report}");
    assert!(turns[1].served_on_mb > 0.0, "{report}");

    let again = patchswarm_checker::check_folder(&RunFolder::new(kept.path())).unwrap();
    assert!(again.held(), "{again}");
    assert_eq!(again.channel.unwrap().turns[4].wait_s, turns[4].wait_s);
}

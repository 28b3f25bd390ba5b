//! Launches in which an expulsion is still late. Each test turns red once its cause is mended.
//!
//! Any change to the protocol reshuffles a random launch, so an open bug need only show under some salt.

use patchswarm_checker::Report;
use patchswarm_scenario::{FaultKind, Scenario};
use patchswarm_sim::{Options, random, simulate, some_salt};
use rayon::prelude::*;

/// Whether it has broken a deadline of promises 3 and 4.
fn is_late(report: &Report) -> bool {
    report.violations.iter().any(|it| ["3b", "4a", "4c"].contains(&it.promise.to_string().as_str()))
}

fn any_is_late(seeds: &[u64]) -> bool {
    any_is_late_under(seeds, 0)
}

fn any_is_late_under(seeds: &[u64], salt: u8) -> bool {
    let mut scenarios = seeds.iter().flat_map(|&seed| random::both_ways(random::scenario(seed)));
    scenarios.any(|scenario| is_late(&stressed(&scenario, salt)))
}

fn stressed(scenario: &Scenario, salt: u8) -> Report {
    simulate(scenario, Options::stressed(scenario.seed).salted(salt)).unwrap()
}

fn unstressed(scenario: &str, salt: u8) -> Report {
    simulate(&scenario.parse().unwrap(), Options::default().salted(salt)).unwrap()
}

/// The same launch under another random stream.
fn reshuffled(scenario: &Scenario, seed: u64) -> Report {
    stressed(&Scenario { seed, ..scenario.clone() }, 0)
}

/// The only peer that could call across a cut must first be told of an address beyond it.
#[test]
fn every_path_that_honest_peers_could_find_is_found_in_time() {
    let seeds = [7_301_108, 7_302_452, 7_301_410, 5_102_415, 5_100_382, 5_101_775, 7_402_411];
    assert!(!any_is_late(&seeds));
}

/// A player restarts among colluders, who pass on stamps and keep back the logs.
#[test]
fn a_surrounded_player_finds_an_honest_neighbour_in_time() {
    assert!(!any_is_late(&[267]));
}

/// One of those launches, but its only bridge dies after two round trips, and not after nine.
#[test]
#[should_panic(expected = "known issue: a bridge died before its link had opened")]
fn a_path_is_found_though_its_bridge_dies_in_the_handshake() {
    let mut scenario = random::scenario(5_102_415);
    scenario.faults.iter_mut().find(|it| it.kind == FaultKind::Rollback).unwrap().at_s = 0.1;
    let late = some_salt(|salt| is_late(&stressed(&scenario, salt)));
    assert!(!late, "known issue: a bridge died before its link had opened");
}

/// Many attackers turn at once, and all the evidence must cross a line of about 1 Mbit/s.
#[test]
#[should_panic(expected = "known issue: evidence waited on a slow line")]
fn evidence_against_a_crowd_crosses_a_slow_line_in_time() {
    let seeds = [574, 842, 7_302_525, 5_100_537, 908_024, 798];
    let late = some_salt(|salt| any_is_late_under(&seeds, salt));
    assert!(!late, "known issue: evidence waited on a slow line");
}

/// The holder and the askers are behind symmetric NATs, and liars question the one peer between them.
#[test]
#[should_panic(expected = "known issue: a proof waited behind answers to liars")]
fn a_proof_crosses_the_only_slow_go_between_in_time() {
    let scenario = random::scenario_with_every_attack(32_001_456);
    let is_unfetched = |scenario: &Scenario, seed, salt| {
        let report = stressed(&Scenario { seed, ..scenario.clone() }, salt);
        report.violations.iter().any(|it| it.promise.to_string() == "3b")
    };
    let any = some_salt(|salt| {
        random::both_ways(scenario.clone())
            .any(|it| (32_001_456..32_001_472).any(|seed| is_unfetched(&it, seed, salt)))
    });
    assert!(!any, "known issue: a proof waited behind answers to liars");
}

/// The origin is rolled back and the seeder wiped, while the players ask colluding seeders.
/// A lapse is rare, so this also counts the proofs that are lacking when they are called for.
/// In each stream there were about 31 before players collected eagerly, and are about 14.
#[test]
fn a_proof_is_collected_before_its_holders_lose_their_disks() {
    let scenario = Scenario { deadline_s: 62.0, ..random::scenario(1_003_330) };
    let runs =
        [1_003_330, 1_003_334, 1_003_386, 1_003_400].map(|it| reshuffled(&scenario, it).proofs);
    let lacking: u64 = runs.iter().map(|it| it.calls + it.questions).sum();
    assert!(lacking < 92 && runs.iter().all(|it| it.lapses == 0), "{runs:?}");
}

/// The search that used to find a lapse.
#[test]
#[ignore = "202 whole launches"]
fn no_proof_lapses_in_two_hundred_streams_of_that_launch() {
    let scenario = random::scenario(1_003_330);
    let seeds = [1_003_334, 1_003_386].into_iter().chain(1_003_400..1_003_600);
    let lapsed: Vec<_> = seeds.filter(|&it| reshuffled(&scenario, it).proofs.lapses > 0).collect();
    assert_eq!(lapsed, [0; 0]);
}

/// It was paused for eleven intervals, on an uplink of 2.5 Mbit/s. About one stream in 64 was late.
#[test]
fn a_thawed_origin_on_a_slow_line_hears_of_culprits_in_time() {
    let scenario = Scenario { deadline_s: 32.0, ..random::scenario(5_107_789) };
    // Some streams are late before the pause, for another cause.
    let is_late_after_thaw = |seed| {
        let mut violations = reshuffled(&scenario, seed).violations.into_iter();
        violations
            .any(|it| it.promise.to_string() == "4c" && it.peer == "origin0-0" && it.time_s > 27.0)
    };
    let late: Vec<u64> =
        (5_107_789..5_107_989).into_par_iter().filter(|&it| is_late_after_thaw(it)).collect();
    assert_eq!(late, [0; 0]);
}

const BUSY_NEWCOMER: &str = r#"
    name = "busy-newcomer"
    seed = 1
    patch_mib = 1
    key_interval_s = 1
    max_skew_s = 0.5
    deadline_s = 100
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 10, down_mbit = 10 },
        { name = "early", role = "player", count = 2, up_mbit = 2, down_mbit = 10 },
        { name = "corrupt", role = "player", count = 1, up_mbit = 2, down_mbit = 10, attack = "corrupt" },
        { name = "late", role = "player", count = 1, up_mbit = 2, down_mbit = 10, arrive_s = [6, 6] },
    ]
"#;

#[test]
#[should_panic(expected = "known issue: a newcomer without processor time was late")]
fn a_newcomer_on_a_full_machine_learns_of_old_culprits_in_time() {
    let control = unstressed(BUSY_NEWCOMER, 0);
    assert!(control.held() && control.injectors_expelled == 1, "{control}");
    let starved = BUSY_NEWCOMER.to_owned()
        + "fault = [{ at_s = 5, for_s = 10, kind = 'starve', group = 'late', cores = 0.0002 }]";
    let late = some_salt(|salt| is_late(&unstressed(&starved, salt)));
    assert!(!late, "known issue: a newcomer without processor time was late");
}

const RETURNING_ATTACKERS: &str = r#"
    name = "returning-attackers"
    seed = 1
    patch_mib = 1
    key_interval_s = 0.5
    max_skew_s = 0.5
    deadline_s = 70
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 1, down_mbit = 10 },
        { name = "home", role = "player", count = 12, up_mbit = 4, down_mbit = 20 },
        { name = "vandal", role = "player", count = 6, up_mbit = 3, down_mbit = 7, attack = "rejoin" },
    ]
"#;

#[test]
#[should_panic(expected = "known issue: evidence crowded out blocks")]
fn returning_attackers_leave_a_slow_origin_room_for_blocks() {
    let all_save = |scenario: &str, salt| {
        let report = unstressed(scenario, salt);
        report.players_saved == report.players_scored
    };
    assert!(all_save(&RETURNING_ATTACKERS.replace(r#", attack = "rejoin""#, ""), 0));
    let some_never_save = some_salt(|salt| !all_save(RETURNING_ATTACKERS, salt));
    assert!(!some_never_save, "known issue: evidence crowded out blocks");
}

/// Audits and copies of proofs once filled the origin's line, and brought more of each other.
#[test]
fn returning_attackers_do_not_swamp_a_slow_origin_with_evidence() {
    let scenario = Scenario { deadline_s: 20.0, ..RETURNING_ATTACKERS.parse().unwrap() };
    let report = simulate(&scenario, Options::default()).unwrap();
    assert!(report.expel_max_intervals < 4.0, "{report}");
}

/// See journal/bugs/returning-attackers-crowd-out-blocks.md.
#[test]
#[should_panic(expected = "known issue: returning attackers were expelled late")]
fn returning_attackers_are_expelled_in_time() {
    let scenario = Scenario { deadline_s: 20.0, ..RETURNING_ATTACKERS.parse().unwrap() };
    let late = some_salt(|salt| {
        simulate(&scenario, Options::default().salted(salt)).unwrap().expel_max_intervals >= 2.0
    });
    assert!(!late, "known issue: returning attackers were expelled late");
}

const RETURNING_CROWD: &str = r#"
    name = "returning-crowd"
    seed = 1
    patch_mib = 1
    key_interval_s = 2
    max_skew_s = 0.5
    deadline_s = 50
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 0.8, down_mbit = 5.5 },
        { name = "home", role = "player", count = 14, up_mbit = 2, down_mbit = 5 },
        { name = "vandal", role = "player", count = 22, up_mbit = 4, down_mbit = 18, attack = "rejoin" },
    ]
"#;

/// Stress seed 32011316 without its faults. Hardly a block leaves the origin.
#[test]
#[should_panic(expected = "known issue: a returning crowd stopped the only origin's blocks")]
fn somebody_finishes_though_most_peers_are_attackers_who_return() {
    let saved = |scenario: &str, salt| unstressed(scenario, salt).players_saved;
    assert_eq!(saved(&RETURNING_CROWD.replace(r#", attack = "rejoin""#, ""), 0), 36);
    assert!(
        !some_salt(|salt| saved(RETURNING_CROWD, salt) == 0),
        "known issue: a returning crowd stopped the only origin's blocks"
    );
}

/// See journal/bugs/some-stress-launches-expel-late.md.
#[test]
fn stress_launches_that_were_once_late_expel_in_time() {
    assert!(!any_is_late(&[92_000_117, 92_000_028, 33_000_108, 33_000_608]));
}

/// The other two of that page.
#[test]
#[should_panic(expected = "known issue: evidence waited on a slow line")]
fn so_do_those_whose_attackers_return_under_dozens_of_keys() {
    let late = some_salt(|salt| any_is_late_under(&[33_003_554, 92_000_599], salt));
    assert!(!late, "known issue: evidence waited on a slow line");
}

const FAR_SURVIVORS: &str = r#"
    name = "far-survivors"
    seed = 1
    patch_mib = 2
    key_interval_s = 1
    max_skew_s = 0.5
    deadline_s = 60
    seeder_list = true
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 20, down_mbit = 50 },
        { name = "seeder", role = "seeder", count = 1, up_mbit = 20, down_mbit = 50 },
        { name = "far-origin", role = "origin", count = 1, up_mbit = 20, down_mbit = 50, site = "far" },
        { name = "far-seeder", role = "seeder", count = 1, up_mbit = 20, down_mbit = 50, site = "far" },
        { name = "early", role = "player", count = 5, up_mbit = 5, down_mbit = 5, nat = "cone" },
        { name = "late", role = "player", count = 4, up_mbit = 2, down_mbit = 8, nat = "cone", arrive_s = [8, 12] },
        { name = "corrupt", role = "player", count = 2, up_mbit = 20, down_mbit = 50, attack = "corrupt" },
    ]
    link = [{ sites = ["main", "main"], rtt_ms = 30 }, { sites = ["main", "far"], rtt_ms = 520 }]
"#;

/// See journal/bugs/a-newcomer-needs-four-round-trips-to-hear-of-a-culprit.md.
#[test]
#[should_panic(expected = "known issue: a newcomer waited for a far server's log")]
fn a_newcomer_whose_near_servers_are_down_learns_of_old_culprits_in_time() {
    let while_down = |groups: &[&str]| {
        let crash = |it| format!("{{ at_s = 7, for_s = 9, kind = 'crash', group = '{it}' }},");
        let faults = String::from_iter(groups.iter().map(crash));
        unstressed(&format!("{FAR_SURVIVORS}fault = [{faults}]"), 0)
    };
    let (control, report) = (while_down(&["origin"]), while_down(&["origin", "seeder"]));
    assert!(control.held() && control.injectors_expelled > 0, "{control}");
    assert!(!is_late(&report), "known issue: a newcomer waited for a far server's log");
}

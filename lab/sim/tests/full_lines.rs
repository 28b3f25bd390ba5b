//! Launches in which a peer's own traffic once filled its line. Each runs under several salts.

use std::path::Path;

use patchswarm_checker::Report;
use patchswarm_scenario::Scenario;
use patchswarm_sim::{Options, random, simulate, some_salt};
use rayon::prelude::*;

fn salted(scenario: &Scenario) -> Vec<Report> {
    let run = |salt| simulate(scenario, Options { salt, ..Options::stressed(scenario.seed) });
    (0..3).into_par_iter().map(|salt| run(salt).unwrap()).collect()
}

fn some_salt_expels_late(scenario: &Scenario) -> bool {
    some_salt(|salt| {
        let report = simulate(scenario, Options::stressed(scenario.seed).salted(salt)).unwrap();
        report.expel_max_intervals >= 2.0
    })
}

#[test]
fn dials_to_dead_addresses_leave_the_only_supplier_room_for_blocks() {
    for report in salted(&random::scenario(77_000_911)) {
        assert_eq!(report.players_saved, report.players_scored, "{report}");
    }
}

#[test]
fn a_newcomer_reaches_an_origin_whose_line_is_full_of_control() {
    for report in salted(&Scenario { deadline_s: 7.0, ..random::scenario(77_001_178) }) {
        assert!(report.injectors_expelled > 0 && report.expel_max_intervals < 2.0, "{report}");
    }
}

/// See journal/bridges-and-shelves.md. Some other salts are still late.
#[test]
fn launches_that_were_traced_expel_in_time() {
    [77_000_806, 77_001_249, 77_002_227].into_par_iter().for_each(|seed| {
        let report = simulate(&random::scenario(seed), Options::stressed(seed)).unwrap();
        let mut broken = report.violations.iter().map(|it| it.promise.to_string());
        assert!(!broken.any(|it| it.starts_with(['3', '4'])), "{report}");
    });
}

/// See journal/bugs/reviews-waited-behind-tag-pages.md.
#[test]
#[should_panic(expected = "known issue: tag pages filled a lone origin's line")]
fn a_slow_lone_origin_has_returning_attackers_expelled_in_time() {
    let late =
        some_salt_expels_late(&Scenario { deadline_s: 70.0, ..random::scenario(61_000_302) });
    assert!(!late, "known issue: tag pages filled a lone origin's line");
}

/// See journal/bugs/a-cold-chain-of-players-expels-late.md.
#[test]
#[should_panic(expected = "known issue: a new path was slow to carry evidence")]
fn evidence_crosses_a_path_that_has_only_just_formed_in_time() {
    for seed in [90_001_339, 90_004_571] {
        let late = some_salt_expels_late(&Scenario { deadline_s: 6.0, ..random::scenario(seed) });
        assert!(!late, "known issue: a new path was slow to carry evidence");
    }
}

/// See journal/bytes-before-timers.md.
#[test]
#[should_panic(expected = "known issue: evidence waited behind our own traffic")]
fn whole_blocks_and_copies_of_proofs_leave_a_bridge_room_for_evidence() {
    let in_time = |(seed, deadline_s)| {
        !some_salt_expels_late(&Scenario { deadline_s, ..random::scenario(seed) })
    };
    let all = [(77_000_161, 6.5), (77_002_227, 9.0), (78_004_259, 4.0)].into_iter().all(in_time);
    assert!(all, "known issue: evidence waited behind our own traffic");
}

const HUGE_CROWD: &str = r#"
    name = "huge-crowd"
    seed = 1
    patch_mib = 1
    key_interval_s = 1
    max_skew_s = 0.5
    deadline_s = 10
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 1000, down_mbit = 1000 },
        { name = "seeder", role = "seeder", count = 4, up_mbit = 1000, down_mbit = 1000 },
        { name = "home", role = "player", count = 1, up_mbit = 0.3, down_mbit = 0.3 },
        { name = "vandal", role = "player", count = 10, up_mbit = 1000, down_mbit = 1000, attack = "burn", tickets = 400, attack_from_s = 3, attack_per_s = 400 },
    ]
    fault = [{ at_s = 0, kind = "unlink", group = "home", from = "vandal" }]
"#;

/// Their keys alone fill the player's downlink for about three intervals.
#[test]
#[should_panic(expected = "known issue: the log was too long for the line")]
fn a_huge_crowd_of_culprits_is_shut_out_in_time_on_a_slow_line() {
    let slowest = |scenario: &str, salt| {
        let options = Options::default().salted(salt);
        simulate(&scenario.parse().unwrap(), options).unwrap().expel_max_intervals
    };
    assert!(slowest(&HUGE_CROWD.replace("tickets = 400", "tickets = 2"), 0) < 2.0);
    let late = some_salt(|salt| slowest(HUGE_CROWD, salt) >= 2.0);
    assert!(!late, "known issue: the log was too long for the line");
}

#[test]
fn slow_players_in_a_large_swarm_get_their_evidence_out_in_time() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/slow-last.toml");
    let scenario = Scenario { deadline_s: 37.0, ..Scenario::load(&path).unwrap() };
    let slowest = simulate(&scenario, Options::default()).unwrap().expel_max_intervals;
    assert!(slowest < 2.0, "{slowest}");
}

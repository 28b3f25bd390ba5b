//! Simulated launches that try an origin's view of its own clock, and how soon others learn theirs.

use patchswarm_checker::Promise;
use patchswarm_scenario::Scenario;
use patchswarm_sim::{Options, random, simulate};
use rayon::prelude::*;

/// The players' last words wait out the origin's pause, and then no newer ones come.
const STALE_VOTES: &str = r#"
    name = "stale-votes"
    seed = 1
    patch_mib = 4
    key_interval_s = 1.0
    max_skew_s = 0.5
    deadline_s = 90
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 8, down_mbit = 20 },
        { name = "home", role = "player", count = 6, up_mbit = 2, down_mbit = 4 },
    ]
    fault = [
        { at_s = 3, kind = "pause", group = "origin", for_s = 3 },
        { at_s = 4.5, kind = "pause", group = "home", for_s = 10 },
    ]
"#;

#[test]
fn votes_that_waited_out_a_pause_do_not_make_an_origin_doubt_its_clock() {
    let report = simulate(&STALE_VOTES.parse().unwrap(), Options::default()).unwrap();
    assert!(report.held(), "{report}");
}

/// The origin's answer waits out the freeze, and opens a link that the origin has long given up.
const FROZEN_IN_A_HANDSHAKE: &str = r#"
    name = "frozen-in-a-handshake"
    seed = 1
    patch_mib = 1
    key_interval_s = 1.0
    max_skew_s = 0.5
    deadline_s = 30
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 8, down_mbit = 20 },
        { name = "home", role = "player", count = 1, up_mbit = 2, down_mbit = 4, arrive_s = [15, 15] },
        { name = "wrong", role = "player", count = 1, up_mbit = 2, down_mbit = 4 },
    ]
    link = [{ sites = ["main", "main"], rtt_ms = 100 }]
    fault = [{ at_s = 0.07, kind = "freeze", group = "wrong", for_s = 10 }]
"#;

/// Everyone's first dial comes a moment too soon, and they find each other instead.
const ORIGIN_A_MOMENT_LATE: &str = r#"
    name = "origin-a-moment-late"
    seed = 1
    patch_mib = 1
    key_interval_s = 2.0
    max_skew_s = 0.5
    deadline_s = 30
    group = [
        { name = "origin", role = "origin", count = 1, up_mbit = 50, down_mbit = 50, arrive_s = [0.05, 0.05] },
        { name = "home", role = "player", count = 12, up_mbit = 20, down_mbit = 40 },
        { name = "wrong", role = "player", count = 12, up_mbit = 20, down_mbit = 40, clock_offset_s = 30 },
    ]
"#;

#[test]
fn a_first_dial_that_comes_to_nothing_does_not_hide_a_wrong_clock() {
    for scenario in [FROZEN_IN_A_HANDSHAKE, ORIGIN_A_MOMENT_LATE] {
        let report = simulate(&scenario.parse().unwrap(), Options::default()).unwrap();
        assert!(report.held(), "{report}");
    }
}

/// In each, a way to an origin could have been found, and the wrong clock's first link on it came late.
#[test]
#[should_panic(expected = "known issue: a wrong clock finds its way to an origin late")]
fn a_wrong_clock_is_refused_in_time_wherever_a_path_could_be_found() {
    let drawn = [502_298, 7_301_777, 7_303_382, 501_454].map(random::scenario);
    for scenario in drawn.into_iter().flat_map(random::both_ways) {
        let report = simulate(&scenario, Options::stressed(scenario.seed)).unwrap();
        let is_late = report.violations.iter().any(|it| it.promise == Promise::WrongClockIsRefused);
        assert!(!is_late, "known issue: a wrong clock finds its way to an origin late: {report}");
    }
}

fn assert_holds_with_a_time_service(drawn: Scenario) {
    let scenario = Scenario { time_service: true, ..drawn };
    let report = simulate(&scenario, Options::stressed(scenario.seed)).unwrap();
    assert!(report.held(), "seed {}: {report}", scenario.seed);
}

/// The crowd is within the skew or beyond it, on the same side as one wrong clock, or it lies.
#[test]
fn no_crowd_gets_a_wrong_clock_past_a_synchronised_origin() {
    let wrong = [(-0.4, -0.8), (0.4, 0.8), (-9.0, -9.0), (9.0, 9.0)];
    let wrong = wrong.map(|(crowd_s, own_s)| (format!("clock_offset_s = {crowd_s:?}"), own_s));
    let lying = [-3.0, 3.0].map(|own_s| ("attack = 'time-lie'".to_owned(), own_s));
    for (crowd, own_s) in wrong.into_iter().chain(lying) {
        let text = format!(
            "name = 'crowd'\nseed = 1\npatch_mib = 8\nkey_interval_s = 2.0\nmax_skew_s = 0.5
             deadline_s = 60\nbuffer_ms = 40
             group = [
                {{ name = 'east', role = 'origin', count = 1, up_mbit = 8, down_mbit = 12 }},
                {{ name = 'home', role = 'player', count = 1, up_mbit = 8, down_mbit = 12 }},
                {{ name = 'crowd', role = 'player', count = 6, up_mbit = 8, down_mbit = 12, {crowd} }},
                {{ name = 'wrong', role = 'player', count = 1, up_mbit = 8, down_mbit = 12, clock_offset_s = {own_s:?} }},
             ]"
        );
        let drawn: Scenario = text.parse().unwrap();
        assert_holds_with_a_time_service(drawn);
    }
}

/// Without one, votes move an origin's time in the last three.
#[test]
fn random_launches_with_a_time_service_keep_every_promise() {
    let seeds = (0..32).into_par_iter().chain([77_000_723, 77_001_638, 77_002_969]);
    seeds.map(random::scenario).for_each(assert_holds_with_a_time_service);
}

/// The only origin is frozen until every link has ended, and its time service never notices.
#[test]
fn a_long_freeze_of_a_synchronised_origin_strands_nobody() {
    assert_holds_with_a_time_service(random::scenario_with_wrong_origins(26));
}

/// See journal/bugs/a-time-service-does-not-notice-a-freeze.md.
#[test]
#[should_panic(expected = "known issue: a restart hides a freeze")]
fn nor_does_it_if_the_origin_is_then_restarted() {
    let scenario = Scenario { time_service: true, ..random::scenario_with_wrong_origins(42) };
    let report = simulate(&scenario, Options::stressed(42)).unwrap();
    assert!(report.held(), "known issue: a restart hides a freeze");
}

//! Simulated launches that try the origins' time servers, and how soon peers learn of a wrong clock.

use patchswarm_checker::{Promise, Report};
use patchswarm_scenario::Scenario;
use patchswarm_sim::{Options, random, simulate, some_salt};
use rayon::prelude::*;

/// The players' last words wait out the origin's pause, and then no newer ones come.
const STALE_CLOCKS: &str = r#"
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
fn clocks_that_waited_out_a_pause_do_not_make_an_origin_doubt_its_own() {
    for time_service in [false, true].map(Some) {
        let scenario = Scenario { time_service, ..STALE_CLOCKS.parse().unwrap() };
        let report = simulate(&scenario, Options::default()).unwrap();
        assert!(report.held(), "{report}");
    }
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

fn stressed(scenario: &Scenario) -> Report {
    simulate(scenario, Options::stressed(scenario.seed)).unwrap()
}

fn refuses_late(scenario: &Scenario, (salt, deadline_s): (u8, f64)) -> bool {
    let scenario = Scenario { deadline_s, ..scenario.clone() };
    let report = simulate(&scenario, Options::stressed(scenario.seed).salted(salt)).unwrap();
    report.violations.iter().any(|it| it.promise == Promise::WrongClockIsRefused)
}

/// In turn: returning attackers kept an origin's handshakes waiting; liars drew the seals round in a loop,
/// twice; and the only peer that knew the way out had called, and was not asked.
#[test]
fn a_wrong_clock_is_refused_in_time_though_its_way_is_crowded_or_lied_about() {
    let launches = [(96_000_938, 7.0), (96_000_992, 21.0), (96_002_348, 72.0), (96_005_408, 16.0)];
    launches.into_par_iter().for_each(|(seed, until_s)| {
        for scenario in random::both_ways(random::scenario(seed)) {
            let late = (0..4).filter(|&salt| refuses_late(&scenario, (salt, until_s)));
            assert_eq!(Vec::from_iter(late), [0; 0], "seed {seed}, {}", scenario.seeder_list);
        }
    });
}

/// In each, a way to an origin could have been found, and the wrong clock's first link on it came late.
#[test]
#[should_panic(expected = "known issue: a wrong clock finds its way to an origin late")]
fn a_wrong_clock_is_refused_in_time_wherever_a_path_could_be_found() {
    let drawn = [502_298, 97_005_094, 7_301_777, 7_303_382, 501_454, 90_007_360, 93_110_258];
    for scenario in drawn.map(random::scenario).into_iter().flat_map(random::both_ways) {
        let is_late = some_salt(|salt| refuses_late(&scenario, (salt, scenario.deadline_s)));
        assert!(!is_late, "known issue: a wrong clock finds its way to an origin late");
    }
}

/// Whether refused peers wait or correct their clocks.
fn assert_holds_in_both_modes(drawn: Scenario) {
    for correct_clocks in [false, true] {
        let report = stressed(&Scenario { correct_clocks, ..drawn.clone() });
        assert!(report.held(), "seed {}, {correct_clocks}: {report}", drawn.seed);
    }
}

fn assert_holds_with_time_servers(drawn: Scenario) {
    assert_holds_in_both_modes(Scenario { time_service: Some(true), ..drawn });
}

/// The crowd is within the skew or beyond it, on the same side as one wrong clock, or it lies.
#[test]
fn no_crowd_gets_a_wrong_clock_past_an_origin() {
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
        assert_holds_in_both_modes(drawn.clone());
        assert_holds_with_time_servers(drawn);
    }
}

/// A vote of the neighbours would move an origin's time in the last three.
#[test]
fn random_launches_with_time_servers_keep_every_promise() {
    let seeds = (0..32).into_par_iter().chain([77_000_723, 77_001_638, 77_002_969]);
    seeds.map(random::scenario).for_each(assert_holds_with_time_servers);
}

/// In the last, an origin that trusted its kernel's flag would strand two right players.
#[test]
fn so_do_those_whose_time_servers_fail_or_lie() {
    let seeds =
        (0..16).into_par_iter().map(|seed| (seed, seed % 2 == 0)).chain([(93_130_027, true)]);
    let drawn =
        seeds.map(|(seed, wrong_origins)| random::scenario_with_time_faults(seed, wrong_origins));
    drawn.for_each(assert_holds_in_both_modes);
}

/// The only origin is frozen until every link has ended, and in the second launch is then restarted.
#[test]
fn a_long_freeze_of_an_origin_strands_nobody() {
    [26, 42]
        .map(random::scenario_with_wrong_origins)
        .into_iter()
        .for_each(assert_holds_with_time_servers);
}

/// Two origins whose own clocks are wrong, six right players, and two wrong ones who come at 4 s.
fn with_time_faults(faults: &str, correct_clocks: bool) -> Report {
    let text = format!(
        "name = 'time-faults'\nseed = 1\npatch_mib = 16\nkey_interval_s = 2.0\nmax_skew_s = 0.5
         deadline_s = 90\ncorrect_clocks = {correct_clocks}\ntime_fault = [{faults}]
         group = [
            {{ name = 'east', role = 'origin', count = 1, up_mbit = 8, down_mbit = 12, clock_offset_s = 9 }},
            {{ name = 'west', role = 'origin', count = 1, up_mbit = 8, down_mbit = 12, clock_offset_s = 9 }},
            {{ name = 'home', role = 'player', count = 6, up_mbit = 8, down_mbit = 12 }},
            {{ name = 'fast', role = 'player', count = 2, up_mbit = 8, down_mbit = 12, clock_offset_s = 9, arrive_s = [4, 4] }},
         ]"
    );
    simulate(&text.parse().unwrap(), Options::default()).unwrap()
}

#[test]
fn servers_that_are_down_or_false_delay_no_refusal_while_an_origin_has_a_true_one() {
    for faults in [
        "{ at_s = 0, servers = [0] }",
        "{ at_s = 0, servers = [0], by_s = 9 }",
        "{ at_s = 3, servers = [1], by_s = -3600 }",
        "{ at_s = 3, servers = [0, 1, 2], group = 'east' }",
        "{ at_s = 0, servers = [0, 1, 2], group = 'east' }",
        "{ at_s = 3, servers = [0, 1] }",
        "{ at_s = 3, for_s = 6, servers = [0] }, { at_s = 0, servers = [1], by_s = 9 }",
    ] {
        for (correct_clocks, saved) in [(false, 6), (true, 8)] {
            let report = with_time_faults(faults, correct_clocks);
            assert!(report.held() && report.clocks.no_true_time.is_empty(), "{faults}: {report}");
            assert_eq!((report.clocks.refusals, report.players_saved), (2, saved), "{faults}");
        }
    }
}

#[test]
fn blocks_flow_while_no_time_is_known_and_wrong_clocks_are_refused_once_it_is() {
    for (faults, refusals) in [
        ("{ at_s = 0, servers = [0, 1, 2] }", 0),
        ("{ at_s = 3, for_s = 6, servers = [0, 1, 2] }", 2),
    ] {
        let report = with_time_faults(faults, false);
        assert!(report.held() && report.mac_gate_share > 0.5, "{faults}: {report}");
        let waited = report.clocks.no_true_time.iter().filter(|it| it.peer.starts_with("fast"));
        assert_eq!((report.clocks.refusals, waited.count()), (refusals, 2), "{faults}");
    }
}

/// The origins' own clocks are wrong, so they hear just what right ones would from a lone false server.
#[test]
#[should_panic(expected = "known issue: a lone true time server is not believed")]
fn one_true_server_will_do_though_nothing_seconds_it() {
    let report = with_time_faults("{ at_s = 0, servers = [0, 1] }", false);
    assert!(report.held(), "known issue: a lone true time server is not believed");
}

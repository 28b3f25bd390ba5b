//! Simulated launches that try an origin's view of its own clock, and how soon others learn theirs.

use patchswarm_checker::Promise;
use patchswarm_sim::{Options, random, simulate};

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

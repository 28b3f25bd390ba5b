//! Right clocks are served, whatever the origins' clocks do. An origin whose clock is ever wrong has
//! time servers, unless a test says otherwise.

use patchswarm_checker::{Promise, Report};
use patchswarm_scenario::Scenario;
use patchswarm_sim::{Options, random, simulate};
use rayon::prelude::*;

/// Each group is a name, a role, a count and the error of its clocks in seconds.
fn launch(groups: &[(&str, &str, u32, f64)], faults: &str) -> Report {
    simulate(&scenario(groups, faults), Options::default()).unwrap()
}

fn scenario(groups: &[(&str, &str, u32, f64)], faults: &str) -> Scenario {
    let group = |&(name, role, count, error_s): &(&str, &str, u32, f64)| {
        format!(
            "{{ name = '{name}', role = '{role}', count = {count}, up_mbit = 8, down_mbit = 12, \
             clock_offset_s = {error_s:?} }}"
        )
    };
    let groups = groups.iter().map(group).collect::<Vec<_>>().join(", ");
    let text = format!(
        "name = 'wrong-origins'\nseed = 1\npatch_mib = 8\nkey_interval_s = 2.0\nmax_skew_s = 0.5
         deadline_s = 60\ngroup = [{groups}]\nfault = [{faults}]"
    );
    text.parse().unwrap()
}

#[track_caller]
fn assert_nobody_is_refused_when_clocks_go_wrong_in_the_east(groups: &[(&str, &str, u32, f64)]) {
    for fault in ["'clock_step', by_s = 2", "'clock_step', by_s = -2", "'freeze', for_s = 3"] {
        let report = launch(groups, &format!("{{ at_s = 3, group = 'east', kind = {fault} }}"));
        assert!(report.held() && report.clocks.refusals == 0, "{fault}: {report}");
    }
}

/// They share a host or a source of time.
#[test]
fn two_origins_that_go_wrong_together_stop_nobody() {
    let groups = [
        ("home", "player", 8, 0.0),
        ("east", "origin", 2, 0.0),
        ("depot", "seeder", 3, 0.0),
        ("west", "origin", 1, 0.0),
    ];
    for count in 2..=4 {
        assert_nobody_is_refused_when_clocks_go_wrong_in_the_east(&groups[..count]);
    }
}

#[test]
fn a_lone_origin_that_goes_wrong_refuses_nobody_however_few_its_players() {
    for count in [1, 2, 20] {
        let groups = [("east", "origin", 1, 0.0), ("home", "player", count, 0.0)];
        assert_nobody_is_refused_when_clocks_go_wrong_in_the_east(&groups);
    }
}

#[test]
fn players_finish_though_every_server_was_wrong_from_the_start() {
    let groups =
        [("east", "origin", 1, 5.0), ("home", "player", 3, 0.0), ("depot", "seeder", 1, 5.0)];
    for report in [launch(&groups, ""), launch(&[groups[0], ("home", "player", 2, 0.0)], "")] {
        assert!(report.held(), "{report}");
    }
}

#[test]
fn clocks_that_are_all_within_the_skew_finish() {
    let groups =
        [("east", "origin", 1, 0.3), ("slow", "player", 1, -0.3), ("home", "player", 6, 0.0)];
    for report in [launch(&groups[..2], ""), launch(&groups, "")] {
        assert!(report.held(), "{report}");
    }
}

#[test]
fn one_player_finishes_beside_an_origin_that_was_wrong_from_the_start() {
    let report = launch(&[("east", "origin", 1, 5.0), ("home", "player", 1, 0.0)], "");
    assert!(report.held() && report.clocks.refusals == 0, "{report}");
}

#[test]
fn no_newcomer_is_refused_by_an_origin_that_was_wrong_from_the_start() {
    let report = launch(&[("east", "origin", 1, 5.0), ("home", "player", 8, 0.0)], "");
    assert_eq!(report.players_saved, 8);
    assert_eq!(report.clocks.refusals, 0);
}

#[test]
fn a_slow_clock_within_the_skew_finishes_though_all_others_are_fast() {
    let groups =
        [("east", "origin", 1, 0.3), ("slow", "player", 1, -0.3), ("home", "player", 6, 0.3)];
    let report = launch(&groups, "");
    assert!(report.held() && report.clocks.refusals == 0, "{report}");
}

#[test]
fn a_wrong_clock_is_refused_though_most_others_lean_its_way() {
    let groups =
        [("east", "origin", 1, 0.0), ("slow", "player", 1, -0.8), ("home", "player", 4, -0.4)];
    let report = launch(&groups, "");
    assert!(report.held() && report.clocks.refusals == 1, "{report}");
}

/// Nobody agrees with the wrong origin, but as many clocks are ahead of it as behind.
#[test]
fn a_right_clock_among_many_wrong_ones_finishes() {
    let report = simulate(&random::scenario(908_709), Options::stressed(908_709)).unwrap();
    assert_eq!(report.players_saved, report.players_scored);
}

/// A newcomer has no earlier time to hold against the origin. The longer freeze ends the seeder's link.
#[test]
fn a_frozen_origin_that_only_one_seeder_reaches_refuses_no_newcomer() {
    for frozen_s in [3, 20] {
        let text = format!(
            "name = 'one-way-in'\nseed = 1\npatch_mib = 1\nkey_interval_s = 2.0\nmax_skew_s = 0.5
             deadline_s = 90
             group = [
                {{ name = 'east', role = 'origin', count = 1, up_mbit = 8, down_mbit = 12 }},
                {{ name = 'depot', role = 'seeder', count = 1, up_mbit = 8, down_mbit = 12 }},
                {{ name = 'home', role = 'player', count = 3, up_mbit = 8, down_mbit = 12, arrive_s = [40, 40] }},
             ]
             fault = [
                {{ at_s = 0, kind = 'unlink', group = 'home', from = 'east' }},
                {{ at_s = 5, kind = 'freeze', group = 'east', for_s = {frozen_s} }},
             ]"
        );
        let report = simulate(&text.parse().unwrap(), Options::default()).unwrap();
        assert!(report.held() && report.clocks.refusals == 0, "{frozen_s}: {report}");
    }
}

/// The origin never hears a second clock.
#[test]
fn players_behind_one_seeder_finish_though_their_origin_was_wrong_from_the_start() {
    let groups =
        [("east", "origin", 1, 5.0), ("depot", "seeder", 1, 0.0), ("home", "player", 3, 0.0)];
    let report = launch(&groups, "{ at_s = 0, kind = 'unlink', group = 'home', from = 'east' }");
    assert!(report.held() && report.clocks.refusals == 0, "{report}");
}

/// The origin tells one time and the largest group another, and the right clocks are a smaller group.
#[test]
fn right_clocks_finish_beside_a_wrong_origin_and_a_crowd_that_is_wrong_in_another_way() {
    for crowd_s in [-10.0, 2.5, 20.0] {
        let groups = [
            ("east", "origin", 1, 5.0),
            ("crowd", "player", 6, crowd_s),
            ("home", "player", 3, 0.0),
        ];
        let report = launch(&groups, "");
        assert!(report.held() && report.clocks.refusals == 6, "{crowd_s}: {report}");
    }
}

#[test]
fn one_right_clock_finishes_beside_a_wrong_origin_and_a_crowd_that_is_wrong_in_another_way() {
    let groups =
        [("east", "origin", 1, 5.0), ("crowd", "player", 3, -10.0), ("home", "player", 1, 0.0)];
    let report = launch(&groups, "");
    assert!(report.held() && report.clocks.refusals == 3, "{report}");
}

/// A stated limit: with no time servers an origin's clock is the time, and the checker excuses nothing.
#[test]
fn with_no_time_servers_a_wrong_origin_refuses_right_players_who_correct_themselves_and_finish() {
    let drawn = scenario(&[("east", "origin", 1, 5.0), ("home", "player", 4, 0.0)], "");
    let drawn = Scenario { time_service: Some(false), correct_clocks: true, ..drawn };
    let report = simulate(&drawn, Options::default()).unwrap();
    assert_eq!((report.players_saved, report.clocks.refusals), (4, 4), "{report}");
    let broken = Vec::from_iter(report.violations.iter().map(|it| it.promise));
    assert_eq!(broken, [Promise::RightClockIsServed; 4], "{report}");
}

/// The same limit, though each of the two clocks is within the skew of the true time.
#[test]
fn so_does_one_whose_small_error_is_opposite_to_a_players() {
    let groups =
        [("east", "origin", 1, 0.3), ("slow", "player", 1, -0.3), ("home", "player", 6, 0.0)];
    let drawn = scenario(&groups, "");
    let drawn = Scenario { time_service: Some(false), correct_clocks: true, ..drawn };
    let report = simulate(&drawn, Options::default()).unwrap();
    assert_eq!((report.players_saved, report.clocks.refusals), (7, 1), "{report}");
    let broken = Vec::from_iter(report.violations.iter().map(|it| it.promise));
    assert_eq!(broken, [Promise::RightClockIsServed], "{report}");
}

/// The launches that the usual draw passes over, because of what becomes of the origins' clocks.
#[test]
fn random_launches_with_wrong_origins_keep_every_promise() {
    (0..32).into_par_iter().for_each(|seed| {
        let scenario = random::scenario_with_wrong_origins(seed);
        let report = simulate(&scenario, Options::stressed(seed)).unwrap();
        assert!(report.held(), "seed {seed}: {report}");
    });
}

fn doubts_a_right_clock(scenario: Scenario) -> bool {
    random::both_ways(scenario).any(|scenario| {
        let scenario = Scenario { time_service: Some(true), ..scenario };
        let report = simulate(&scenario, Options::stressed(scenario.seed)).unwrap();
        report
            .violations
            .iter()
            .any(|it| [Promise::RightClockIsServed, Promise::RefusalEnds].contains(&it.promise))
    })
}

/// In each, a right origin is left with one wrong neighbour.
#[test]
fn one_wrong_neighbour_raises_no_doubt_against_those_who_have_gone() {
    [90_001_147, 90_002_807, 90_003_931, 90_009_106, 90_009_230].into_par_iter().for_each(|seed| {
        let report = simulate(&random::scenario(seed), Options::stressed(seed)).unwrap();
        assert!(report.held(), "seed {seed}: {report}");
    });
}

/// The origin thaws behind a cut, and its clock is put right.
#[test]
fn a_repaired_origin_that_is_cut_off_stops_doubting_within_an_interval() {
    let doubts = doubts_a_right_clock(random::scenario(5_101_553));
    assert!(!doubts);
}

/// A right origin has two liars for neighbours, and no other.
#[test]
fn liars_raise_no_doubt_at_a_right_origin() {
    let doubts = doubts_a_right_clock(Scenario { seed: 2, ..random::scenario(236) });
    assert!(!doubts);
}

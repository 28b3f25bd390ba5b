//! Right clocks are served, whatever the origins' clocks do.

use patchswarm_checker::{Promise, Report};
use patchswarm_scenario::Scenario;
use patchswarm_sim::{Options, random, simulate};
use rayon::prelude::*;

/// Each group is a name, a role, a count and the error of its clocks in seconds.
fn launch(groups: &[(&str, &str, u32, f64)], faults: &str) -> Report {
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
    simulate(&text.parse().unwrap(), Options::default()).unwrap()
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

/// A right origin and one wrong player see just the same, and that player must be refused.
#[test]
#[should_panic(expected = "known issue: a wrong origin refuses its only neighbour")]
fn one_player_finishes_beside_an_origin_that_was_wrong_from_the_start() {
    let report = launch(&[("east", "origin", 1, 5.0), ("home", "player", 1, 0.0)], "");
    assert_eq!(report.players_saved, 1, "known issue: a wrong origin refuses its only neighbour");
}

/// The first to call are that only neighbour for a moment.
#[test]
fn no_newcomer_is_refused_by_an_origin_that_was_wrong_from_the_start() {
    let report = launch(&[("east", "origin", 1, 5.0), ("home", "player", 8, 0.0)], "");
    assert_eq!(report.players_saved, 8);
    assert_eq!(report.clocks.refusals, 0, "a wrong origin refuses newcomers until it is outvoted");
}

/// Right clocks and one that is 0.6 s behind them see just the same, and that one must be refused.
#[test]
#[should_panic(expected = "known issue: a small error that most clocks share is taken for true")]
fn a_slow_clock_within_the_skew_finishes_though_all_others_are_fast() {
    let groups =
        [("east", "origin", 1, 0.3), ("slow", "player", 1, -0.3), ("home", "player", 6, 0.3)];
    let report = launch(&groups, "");
    assert_eq!(
        report.players_saved, 7,
        "known issue: a small error that most clocks share is taken for true"
    );
}

/// With every clock 0.4 s further ahead, all would be within the skew, and must be served.
#[test]
#[should_panic(expected = "known issue: most of an origin's neighbours can shift its time")]
fn a_wrong_clock_is_refused_though_most_others_lean_its_way() {
    let groups =
        [("east", "origin", 1, 0.0), ("slow", "player", 1, -0.8), ("home", "player", 4, -0.4)];
    let report = launch(&groups, "");
    assert!(report.held(), "known issue: most of an origin's neighbours can shift its time");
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
    assert_eq!(report.players_saved, 3, "{report}");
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
        assert_eq!(report.players_saved, 3, "{crowd_s}: {report}");
    }
}

/// A right crowd and one wrong player see just the same, and that player must be refused.
#[test]
#[should_panic(expected = "known issue: a lone right clock is refused beside a wrong crowd")]
fn one_right_clock_finishes_beside_a_wrong_origin_and_a_crowd_that_is_wrong_in_another_way() {
    let groups =
        [("east", "origin", 1, 5.0), ("crowd", "player", 3, -10.0), ("home", "player", 1, 0.0)];
    let saved = launch(&groups, "").players_saved;
    assert_eq!(saved, 1, "known issue: a lone right clock is refused beside a wrong crowd");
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
        let report = simulate(&scenario, Options::stressed(scenario.seed)).unwrap();
        report.violations.iter().any(|it| it.promise == Promise::RightClockIsServed)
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

/// It thaws behind a cut, reads the votes that waited, and is put right. No newer vote can come.
#[test]
#[should_panic(expected = "known issue: a repaired origin doubted its clock on old votes")]
fn a_repaired_origin_that_is_cut_off_stops_doubting_within_an_interval() {
    let doubts = doubts_a_right_clock(random::scenario(5_101_553));
    assert!(!doubts, "known issue: a repaired origin doubted its clock on old votes");
}

/// Two liars outvote a right origin that has no other neighbour, and it then drops one of them.
#[test]
#[should_panic(expected = "known issue: a doubt outlasted the votes behind it")]
fn a_right_origin_stops_doubting_once_only_one_liar_is_left() {
    let doubts = doubts_a_right_clock(Scenario { seed: 2, ..random::scenario(236) });
    assert!(!doubts, "known issue: a doubt outlasted the votes behind it");
}

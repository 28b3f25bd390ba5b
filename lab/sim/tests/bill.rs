//! What the studio sends, and whether a pace keeps its deadline. All times are simulated.

use patchswarm_checker::Report;
use patchswarm_sim::random::{self, Summary};
use patchswarm_sim::{Options, simulate};
use rayon::prelude::*;

/// Twelve `early` players have the patch, or say so, when two `late` ones come at 30 s. Alone, those
/// would take about 14 s.
fn launch(top: &str, early: &str, late: &str, faults: &str) -> Report {
    salted(0, [top, early, late, faults])
}

fn salted(salt: u8, [top, early, late, faults]: [&str; 4]) -> Report {
    let text = format!(
        "name = 'bill'\nseed = 1\npatch_mib = 8\nkey_interval_s = 1\nmax_skew_s = 0.5
        deadline_s = 400\nwarm_up_s = 30\n{top}
        link = [{{ sites = ['main', 'main'], rtt_ms = 40 }}]
        group = [
          {{ name = 'origin', role = 'origin', count = 1, up_mbit = 20, down_mbit = 20 }},
          {{ name = 'seeder', role = 'seeder', count = 4, up_mbit = 50, down_mbit = 50 }},
          {{ name = 'early', role = 'player', count = 12, down_mbit = 20, goal_s = 1, {early} }},
          {{ name = 'late', role = 'player', count = 2, up_mbit = 0.3, down_mbit = 5, arrive_s = [30, 31] {late} }},
        ]
        fault = [{faults}]"
    );
    let report = simulate(&text.parse().unwrap(), Options { salt, ..Options::default() }).unwrap();
    assert!(report.held(), "{report}");
    report
}

/// The late players' share from the studio, and their longest wait.
fn late(report: &Report) -> (f64, f64) {
    report.after_warm_up.map(|it| (it.studio_share, it.wait_s.max)).unwrap()
}

/// Links that open while the late players' lines are full seem far, and are spared one by one.
#[test]
fn sparing_far_players_does_not_leave_the_work_to_seeders() {
    (0..8).into_par_iter().for_each(|salt| {
        let (share, _) = late(&salted(salt, ["", "up_mbit = 1.5", "", ""]));
        assert!(share < 0.25, "salt {salt}: {share}");
    });
}

#[test]
fn with_no_goal_seeders_give_only_what_idle_players_cannot() {
    let (share, wait) = late(&launch("", "up_mbit = 1.5", "", ""));
    let (_, wait_on_seeders) = late(&launch("", "up_mbit = 1.5, upload_copies = 0", "", ""));
    assert!(share < 0.25 && wait < 1.15 * wait_on_seeders, "{share}, {wait}, {wait_on_seeders}");
}

#[test]
fn each_kind_of_pace_leaves_the_work_to_players_who_can_keep_it() {
    for (top, goal) in [("due_s = 130", ""), ("", ", goal_s = 100"), ("", ", min_mbit = 0.6")] {
        let (share, wait) = late(&launch(top, "up_mbit = 0.4", goal, ""));
        assert!(share < 0.1 && wait < 100.0, "{top}{goal}: {share}, {wait}");
    }
    assert!(late(&launch("", "up_mbit = 0.4", "", "")).0 > 0.4);
}

#[test]
fn a_deadline_is_met_when_players_and_seeders_fail() {
    // Those who are left go on delivering, so only the pace can call on the sources.
    for (kind, at_s) in [("crash", 36), ("crash", 55), ("pause", 45)] {
        let faults = format!(
            "{{ at_s = {at_s}, kind = '{kind}', group = 'early', count = 10, for_s = 60 }},
            {{ at_s = {at_s}, kind = '{kind}', group = 'seeder', count = 3, for_s = 60 }}"
        );
        for (top, goal) in [("due_s = 90", ""), ("", ", goal_s = 59")] {
            let report = launch(top, "up_mbit = 0.3", goal, &faults);
            assert!(report.last_saved_s.unwrap() < 90.0, "{kind} at {at_s}: {report}");
            assert!((0.1..0.9).contains(&late(&report).0), "{kind} at {at_s}: {report}");
        }
    }
}

#[test]
fn neighbours_who_give_nothing_hold_no_player_to_a_pace_or_from_the_seeders() {
    let (_, alone) = late(&launch("", "up_mbit = 5, linger_s = 0", "", ""));
    for early in ["linger_s = 0", "upload_copies = 0", "attack = 'withhold'"] {
        for (goal, patience) in [("", 1.0), (", goal_s = 300", 3.0)] {
            let (_, wait) = late(&launch(
                "",
                &format!("up_mbit = 5, {early}"),
                &format!(", upload_copies = 0{goal}"),
                "",
            ));
            // A withholder sends a trickle, which may be all that a pace asks for.
            let is_paced = early.contains("withhold") && !goal.is_empty();
            let most = if is_paced { 300.0 } else { 1.1 * alone + patience };
            assert!(wait < most, "{early}{goal}: {wait} against {alone}");
        }
    }
}

#[test]
fn a_trickle_from_withholders_does_not_pass_for_a_full_downlink() {
    let (_, alone) = late(&launch("", "up_mbit = 5, linger_s = 0", "", ""));
    (0..8).into_par_iter().for_each(|salt| {
        let early = "up_mbit = 5, attack = 'withhold'";
        let (_, wait) = late(&salted(salt, ["", early, ", upload_copies = 0", ""]));
        assert!(wait < 1.1 * alone + 1.0, "salt {salt}: {wait} against {alone}");
    });
}

#[test]
fn a_flooder_raises_the_bill_though_not_the_share_of_what_players_got() {
    let [quiet, flooded] = ["upload_copies = 0", "attack = 'flood'"].map(|attack| {
        let text = format!(
            "name = 'bill'\nseed = 1\npatch_mib = 8\nkey_interval_s = 1\nmax_skew_s = 0.5
            deadline_s = 100
            group = [
              {{ name = 'origin', role = 'origin', count = 1, up_mbit = 50, down_mbit = 50 }},
              {{ name = 'player', role = 'player', count = 2, up_mbit = 1, down_mbit = 5, upload_copies = 0 }},
              {{ name = 'guest', role = 'player', count = 1, up_mbit = 20, down_mbit = 20, {attack} }},
            ]"
        );
        simulate(&text.parse().unwrap(), Options::default()).unwrap()
    });
    assert!(quiet.studio_share == 1.0 && (1.0..1.1).contains(&quiet.studio_bill), "{quiet}");
    assert!(flooded.bill.to_attackers > 0.2 && flooded.studio_bill > 1.2, "{flooded}");
}

#[test]
fn random_launches_with_a_pace_keep_every_promise() {
    let launch = |seed| {
        let scenario = random::scenario_with_a_pace(seed);
        Summary::of(&scenario, simulate(&scenario, Options::stressed(seed)).unwrap())
    };
    let summary = (0..40).into_par_iter().map(launch).reduce(Summary::default, Summary::merge);
    let failures: Vec<_> = summary.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

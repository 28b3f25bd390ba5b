//! The checker can fail: one small launch that keeps every promise, then spoiled in each way.

mod additions;
mod blocks;
mod clocks;
mod doubts;
mod excuses;
mod expulsion;
mod files;
mod findable;
mod hotfixes;
mod innocence;
mod keys;
mod launch;
mod output;
mod story;
mod suspensions;
mod withdrawals;

use launch::{ANN, EVE, Launch, SEEDER, id};
use patchswarm_checker::Report;
use patchswarm_protocol::Event;
use patchswarm_scenario::AttackKind;

#[test]
fn the_clean_launch_keeps_every_promise_and_its_figures_are_right() {
    let report = Launch::clean().report();
    assert_eq!(report.violations, []);
    assert_eq!((report.players_scored, report.players_saved), (2, 2));
    assert_eq!((report.wait_p50_s, report.last_saved_s), (8.5, Some(9.0)));
    assert!((report.score_p99 - 8.99 / 4.0).abs() < 1e-9);
    assert_eq!((report.saved_in_time_share, report.possible_in_time_share), (1.0, 1.0));
    assert_eq!((report.bad_blocks_received, report.bad_blocks_forwarded), (1, 0));
    assert_eq!((report.injectors, report.injectors_expelled, report.honest_expelled), (1, 1, 0));
    assert_eq!((report.mac_gate_share, report.partial_recode_share), (0.75, 1.0));
    assert_eq!((report.studio_share, report.players_share), (0.75, 0.25));
    assert!((report.overhead - 0.25).abs() < 1e-3);
    assert_eq!(report.key_margin_min_s, Some(0.8));

    let worst = &report.worst_expulsions[0];
    assert_eq!((worst.injected_s, worst.first_failed_check_s), (0.5, Some(1.02)));
    assert_eq!((worst.first_proof_s, worst.last_peer_s), (Some(1.2), Some(1.5)));
    assert_eq!((report.expel_max_intervals, worst.worst_peer.as_deref()), (1.0, Some("bob-0")));

    let attack = &report.attacks[&AttackKind::Corrupt];
    assert_eq!((attack.identities, attack.bad_blocks, attack.wasted_bytes), (1, 1, 64));
    assert_eq!(report.link_faults["failed_check"].attackers, 1);
    assert!(report.to_string().ends_with("Every promise held."));
}

#[test]
fn a_block_crosses_sites_if_its_sender_is_at_another() {
    let mut launch = Launch::clean();
    assert_eq!(launch.report().cross_site_share, 0.0);
    // Ann has two blocks from the origin, and Bob has one of hers and one of the seeder's.
    launch.plan.peers[ANN].site = "far".into();
    assert_eq!(launch.report().cross_site_share, 0.75);
}

#[test]
fn the_bill_has_all_that_the_studio_sent_to_anyone() {
    let mut launch = Launch::clean();
    let needed = 2 * launch.plan.patch_bytes;
    let share = |bytes: u64| bytes as f64 / needed as f64;
    assert_eq!(launch.report().studio_bill, share(3 * 64));

    let blocks = vec![launch.good(&[7]); 5];
    launch.say(SEEDER, 0.3, Event::Send { to: id(EVE), inputs: Vec::new(), blocks });
    launch.say(SEEDER, 8.0, Event::Served { sent_bytes: 6 * 64 + 100, relayed_bytes: 30 });
    launch.timeline.mirror_bytes = 7;
    let Report { bill, studio_bill, studio_share, .. } = launch.report();
    assert_eq!((bill.to_honest, bill.to_attackers), (share(3 * 64), share(5 * 64)));
    assert_eq!([bill.other_messages, bill.relays, bill.mirrors], [100, 30, 7].map(share));
    assert!((studio_bill - share(8 * 64 + 137)).abs() < 1e-9 && studio_share == 0.75);
}

#[test]
fn waits_are_given_as_a_mean_and_over_each_line_s_time() {
    let launch = Launch::clean();
    let line_s = launch.plan.patch_bytes as f64 * 8e-6 / launch.plan.peers[ANN].down_mbit;
    let report = launch.report();
    assert_eq!((report.wait_mean_s, report.groups["ann"].wait_over_line.p50), (8.5, 8.0 / line_s));
}

#[test]
fn a_violation_has_its_number_its_peer_and_its_time() {
    let mut launch = Launch::clean();
    launch.say(ANN, 3.0, Event::Refused { error_ms: 900 });
    let json = serde_json::to_value(launch.report()).unwrap();
    let violation = &json["violations"][0];
    assert_eq!(violation["promise"], "5f");
    assert_eq!(violation["peer"], "ann-0");
    assert_eq!(violation["time_s"], 3.0);
}

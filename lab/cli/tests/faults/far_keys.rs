//! Keys and tags reach the farthest players in time for the MAC to catch their injector.
//!
//! In `four-hops` and `padded-stamps` themselves a bad block's generation is often whole before the block's key
//! is due, and then the MAC has nothing left to catch. These variants leave the MAC as the only thing that can.

use patchswarm_scenario::{FaultKind, Group, Scenario};

use crate::launch::{self, Outcome};

/// A generation of 512 KiB takes over two key intervals on such a line.
const DOWN_MBIT: f64 = 1.0;

#[test]
fn the_mac_catches_a_bad_block_four_hops_from_the_origin() {
    let mut scenario = with_empty_victims("four-hops", "hop4");
    // The tier before has whole generations, and would know a bad block at sight.
    let mut unlink = scenario.faults.last().unwrap().clone();
    assert_eq!((unlink.kind, unlink.group.as_str()), (FaultKind::Unlink, "vandal"));
    unlink.from = Some("hop3".into());
    scenario.faults.push(unlink);
    launch::run_for_real(scenario).inspect(judge);
}

#[test]
fn the_mac_catches_a_bad_block_behind_padded_stamps() {
    launch::run_for_real(with_empty_victims("padded-stamps", "far")).inspect(judge);
}

fn judge(outcome: &Outcome) {
    crate::judge(outcome, &["/blocks/passed_mac", "/blocks/failed_mac"]);
    outcome.verify_a_proof_afresh();
}

/// The scenario, with victims who get bad blocks from the start, and no whole generation until two keys later.
fn with_empty_victims(name: &str, victims: &str) -> Scenario {
    let mut scenario = launch::load(name);
    scenario.patch_mib = 2.0;
    let interval = scenario.key_interval_s;
    let vandal = group(&mut scenario, "vandal");
    // Midway between two keys: a block that comes just after one is audited if the next is at all late.
    let arrival = vandal.attack_from_s.unwrap() - interval / 2.0;
    // A bad block that followed good ones would wait behind them on the victim's line, for seconds.
    (vandal.attack_from_s, vandal.attack_per_s) = (Some(arrival), None);
    let victims = group(&mut scenario, victims);
    (victims.arrive_s, victims.down_mbit) = ([arrival; 2], DOWN_MBIT);
    scenario
}

fn group<'a>(scenario: &'a mut Scenario, name: &str) -> &'a mut Group {
    scenario.groups.iter_mut().find(|group| group.name == name).unwrap()
}

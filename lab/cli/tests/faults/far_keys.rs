//! Keys and tags reach the farthest players in time for the MAC to catch their injector.
//!
//! In `four-hops` and `padded-stamps` themselves a bad block's generation is often whole before the block's key
//! is due, and then the MAC has nothing left to catch. In these variants the victims have no whole generation
//! yet, and every block that the injector sends is bad.

use patchswarm_scenario::{FaultKind, Group, Scenario};

use crate::launch::{self, Outcome};

#[test]
fn the_mac_catches_a_bad_block_four_hops_from_the_origin() {
    // Keys have come that far by then, and honest blocks, which wait for one at each hop, have not.
    let mut scenario = attacked_from("four-hops", 3.0);
    scenario.patch_mib = 4.0;
    // The tier before could catch it too, and must not be what satisfies the test.
    let mut unlink = scenario.faults.last().unwrap().clone();
    assert_eq!((unlink.kind, unlink.group.as_str()), (FaultKind::Unlink, "vandal"));
    unlink.from = Some("hop3".into());
    scenario.faults.push(unlink);
    launch::run_for_real(scenario).inspect(judge);
}

#[test]
fn the_mac_catches_a_bad_block_behind_padded_stamps() {
    // The parent must first have found its honest way. So the victims come late, to lines on which a
    // generation of 512 KiB takes over three key intervals.
    let mut scenario = attacked_from("padded-stamps", 13.0);
    scenario.patch_mib = 1.0;
    let victims = group(&mut scenario, "far");
    (victims.arrive_s, victims.down_mbit) = ([10.0; 2], 0.65);
    launch::run_for_real(scenario).inspect(judge);
}

fn judge(outcome: &Outcome) {
    crate::judge(outcome, &["/blocks/passed_mac", "/blocks/failed_mac"]);
    outcome.verify_a_proof_afresh();
}

/// `time_s` lies midway between two keys: a block that comes just after one is audited if the next is at all late.
fn attacked_from(name: &str, time_s: f64) -> Scenario {
    let mut scenario = launch::load(name);
    let vandal = group(&mut scenario, "vandal");
    (vandal.attack_from_s, vandal.attack_per_s) = (Some(time_s), None);
    scenario
}

fn group<'a>(scenario: &'a mut Scenario, name: &str) -> &'a mut Group {
    scenario.groups.iter_mut().find(|group| group.name == name).unwrap()
}

//! Runs each scenario in `scenarios/faults` on real processes, and again in the simulator.
//!
//! A launch must keep every promise, and must show that its attacks and faults were felt.

mod far_keys;
mod launch;
mod routers;

use std::collections::BTreeSet;

use patchswarm_scenario::{AttackKind, FaultKind, Nat, Role, Scenario};

use launch::{Outcome, folder};

/// For each scenario, the figures of its report that must be above zero. Those after `simulated` depend on a
/// race, which only the simulator always runs the same way; `far_keys` asks for them on real processes.
macro_rules! scenarios {
    ($($name:ident: [$($felt:literal),*] $(simulated [$raced:literal])?,)*) => {
        const TESTED: &[&str] = &[$(stringify!($name)),*];

        $(mod $name {
            use super::{launch, judge};

            #[test]
            fn on_real_processes() {
                let Some(outcome) = launch::for_real(stringify!($name)) else { return };
                judge(&outcome, &[$($felt),*]);
                outcome.verify_a_proof_afresh();
            }

            #[test]
            fn simulated() {
                judge(&launch::simulated(stringify!($name)), &[$($felt,)* $($raced)?]);
            }
        })*
    };
}

scenarios! {
    injectors: ["/blocks/failed_mac", "/blocks/sent_partial"],
    saboteurs: ["/attacks/flood/faults/flood", "/attacks/frame/faults/forgery"],
    pests: ["/attacks/nag/faults/flood"],
    false_queues: ["/attacks/tease/blocks_delivered"],
    bad_disks: ["/blocks/generations_damaged"],
    bad_origins: ["/blocks/generations_damaged", "/blocks/passed_mac"],
    bad_mirrors: ["/blocks/imported_generations", "/blocks/passed_mac", "/bill/mirrors"],
    wrong_clocks: ["/clocks/refusals"],
    cut_off_region: ["/blocks/passed_hash", "/blocks/failed_source"],
    stonewalled: ["/blocks/passed_hash", "/blocks/failed_source"],
    turn_takers: ["/blocks/passed_mac"],
    four_hops: ["/blocks/passed_mac"] simulated ["/blocks/failed_mac"],
    home_routers: ["/blocks/passed_mac"],
    padded_stamps: ["/blocks/passed_mac"] simulated ["/blocks/failed_mac"],
    surrounded: ["/attacks/eclipse/links"],
    hotfixes: ["/channel/turns/2/at_s", "/blocks/passed_mac"],
    many_tickets: ["/attacks/hoard/links", "/attacks/burn/bad_blocks"],
}

/// The simulator has no installs, so this one runs on real processes only.
#[test]
fn updates_on_real_processes() {
    let Some(outcome) = launch::for_real("updates") else { return };
    judge(&outcome, &["/blocks/passed_mac", "/blocks/sent_partial"]);
    outcome.verify_a_proof_afresh();
}

fn judge(outcome: &Outcome, felt: &[&str]) {
    outcome.require(outcome.held, "a promise was broken");
    for figure in felt.iter().chain(&["/players_saved", "/injectors_expelled"]) {
        outcome.require(outcome.figure(figure) > 0, &format!("{figure} is zero"));
    }
    let peers = outcome.scenario.groups.iter().filter(|group| group.role != Role::Mirror);
    for attack in peers.filter_map(|group| group.attack) {
        // Links and bad blocks are from the victims' records. Deeds are the attackers' own word.
        let victims = |figure| outcome.figure(&format!("/attacks/{attack}/{figure}"));
        let deeds = outcome.report["attack_deeds"][attack.to_string()].as_object();
        let reached = victims("links") > 0
            && deeds.is_some_and(|deeds| !deeds.is_empty())
            && (!injects(attack) || victims("bad_blocks") > 0);
        outcome.require(reached, &format!("{attack} reached no honest peer"));
    }
}

fn injects(attack: AttackKind) -> bool {
    use AttackKind::{Bury, Corrupt, Drip, OnOff, Rejoin, StaleKey, WrongCoefficients};
    matches!(attack, Corrupt | WrongCoefficients | StaleKey | Rejoin | OnOff | Bury | Drip)
}

#[test]
fn together_the_scenarios_use_every_fault_attack_and_kind_of_link() {
    let files = std::fs::read_dir(folder()).unwrap().map(|file| file.unwrap().path());
    let all: Vec<Scenario> = files.map(|path| Scenario::load(&path).unwrap()).collect();
    let names: BTreeSet<String> = all.iter().map(|one| one.name.replace('-', "_")).collect();
    assert_eq!(names, TESTED.iter().chain(&["updates"]).map(ToString::to_string).collect());

    let groups = || all.iter().flat_map(|scenario| &scenario.groups);
    for attack in AttackKind::ALL {
        assert!(groups().any(|group| group.attack == Some(attack)), "nobody tries {attack}");
    }
    for nat in [Nat::Cone, Nat::Symmetric] {
        assert!(groups().any(|group| group.nat == nat), "nobody is behind a {nat} NAT");
    }
    use FaultKind::*;
    for kind in [Leave, Crash, Wipe, Rollback, Rot, Pause, Freeze, ClockStep, Partition, Unlink] {
        let mut faults = all.iter().flat_map(|scenario| &scenario.faults);
        assert!(faults.any(|fault| fault.kind == kind), "nobody suffers a {kind}");
    }
    let mut links = all.iter().flat_map(|scenario| &scenario.links);
    assert!(links.any(|link| link.rtt_ms > 0.0 && link.loss_percent > 0.0));
}

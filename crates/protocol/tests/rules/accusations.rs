//! No accusation is lost on its way to a holder, and none is free to repeat.

use std::ops::Range;

use patchswarm_protocol::wire::{Message, Suspect};
use patchswarm_protocol::{Role, Verdict};

use crate::pairs::{claim_route, holder, pump};
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

const INJECTOR: Name = 50;

/// Each injector sends one bad block that was asked for, and all meet the same key. Returns how many
/// had a verdict at once, and how many are still not expelled half an interval later.
fn failed_and_left(injectors: Range<Name>, block_cost: usize) -> (usize, usize) {
    let launch = Launch::of_generations(12);
    let mut victim = Rig::with_block_cost(&launch, Role::Player, block_cost);
    let mut holder = holder(&launch, injectors.clone());
    victim.link_holder(ORIGIN);
    victim.key_round(ORIGIN);
    for injector in injectors.clone() {
        victim.link_holder(injector);
        assert_eq!(victim.upload(injector, 1, victim.forgery()), 1);
        victim.hang_up(injector);
    }
    victim.key_round(ORIGIN);
    let failed = victim.mac_verdicts(Verdict::Fail);
    for _ in 0..10 {
        pump((&mut victim, ORIGIN), (&mut holder, TAKER));
        victim.wait(INTERVAL / 20);
        holder.wait(INTERVAL / 20);
    }
    (failed, injectors.filter(|&it| !victim.has_expelled(it)).count())
}

#[test]
fn a_hundred_injectors_that_fail_under_one_key_are_all_expelled() {
    assert_eq!(failed_and_left(100..200, 64), (100, 0));
}

#[test]
fn bad_blocks_beyond_the_memory_for_accusations_wait_in_their_slots_for_their_turn() {
    assert_eq!(failed_and_left(100..300, 1 << 20), (32, 0));
}

fn suspect(rig: &mut Rig, hops_left: u8) -> Message {
    let block = rig.mix(INJECTOR, 0, Flaw::Bit(0));
    Message::Suspect(Box::new(Suspect { hops_left, ..rig.launch.suspect(INJECTOR, block, false) }))
}

fn suspects_taken(hops_left: u8) -> usize {
    let mut rig = keyed_player(1);
    let suspect = suspect(&mut rig, hops_left);
    rig.link(ATTACKER);
    let send = |_: &usize| {
        rig.say(ATTACKER, suspect.clone());
        rig.link_to(ATTACKER).is_some()
    };
    (0..20_000).take_while(send).count()
}

#[test]
fn repeating_a_suspect_costs_the_link() {
    assert!(suspects_taken(4) < 1000);
}

#[test]
fn repeating_a_suspect_with_no_hops_left_costs_the_link_too() {
    let taken = suspects_taken(0);
    assert!(taken < 1000, "{taken} copies were verified in no time, and cost their sender nothing");
}

/// With one hop, they convict nobody unless a holder is beside the forwarder.
fn planted_cases(rig: &mut Rig, signers: Range<Name>) -> Vec<Message> {
    let plant = |signer| {
        let block = rig.mix(signer, 0, Flaw::Bit(0));
        let suspect = Suspect { hops_left: 1, ..rig.launch.suspect(signer, block, false) };
        Message::Suspect(Box::new(suspect))
    };
    signers.map(plant).collect()
}

fn is_cut_off_for_repeating(mut rig: Rig, suspects: &[Message]) -> bool {
    assert!(rig.link(ATTACKER));
    suspects.iter().cycle().take(5000).any(|suspect| {
        rig.say(ATTACKER, suspect.clone());
        rig.link_to(ATTACKER).is_none()
    })
}

#[test]
fn so_does_going_round_more_cases_than_a_forwarder_keeps() {
    let mut rig = keyed_player(1);
    let suspects = planted_cases(&mut rig, 100..117);
    assert!(is_cut_off_for_repeating(rig, &suspects));
}

#[test]
fn so_does_repeating_a_good_block_to_a_holder_with_a_rotten_page() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    let block = rig.mix(HONEST, 0, Flaw::None);
    let suspect = Message::Suspect(Box::new(rig.launch.suspect(HONEST, block, true)));
    assert!(is_cut_off_for_repeating(rig, &[suspect]));
}

#[test]
fn cases_planted_with_one_hop_do_not_push_out_a_true_one() {
    let mut rig = forwarder();
    let true_case = suspect(&mut rig, 16);
    rig.say(TAKER, true_case);
    assert!(rig.link(ATTACKER));
    planted_cases(&mut rig, 100..132).into_iter().for_each(|it| rig.say(ATTACKER, it));
    rig.sent.clear();
    rig.say(HONEST, Message::GetSuspect(id(INJECTOR)));
    rig.wait(INTERVAL / 4);
    let is_passed_on =
        |it: &Message| matches!(it, Message::Suspect(it) if it.signer == id(INJECTOR));
    assert!(rig.sent.iter().any(|(to, it)| *to == HONEST && is_passed_on(it)));
}

fn forwarder() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.referee.guilty.insert(id(INJECTOR));
    assert!(rig.link(TAKER) && rig.link(HONEST));
    rig
}

/// The row is witness, forwarder, forwarder, holder. Tenths of an interval to the conviction.
fn tenths_through_two_forwarders(planted_hops: Option<u8>) -> Option<u32> {
    let (mut witness, mut first, mut second) = (forwarder(), forwarder(), forwarder());
    let mut holder = holder(&Launch::of_generations(1), INJECTOR..INJECTOR + 1);
    second.say(HONEST, Message::HaveAll);
    claim_route(&mut witness, HONEST, 7);
    witness.key_round(HONEST);
    witness.link_holder(INJECTOR);
    assert_eq!(witness.upload(INJECTOR, 1, witness.forgery()), 1);
    witness.key_round(HONEST);
    assert_eq!(witness.mac_verdicts(Verdict::Fail), 1);

    first.link(ATTACKER);
    let planted = planted_hops.map(|hops_left| suspect(&mut first, hops_left));
    for tenth in 0..400 {
        planted.iter().for_each(|it| first.say(ATTACKER, it.clone()));
        // An audit would find the holder whatever became of the case.
        witness.sent.retain(|(_, it)| !matches!(it, Message::Audit { .. }));
        for _ in 0..4 {
            pump((&mut witness, HONEST), (&mut first, TAKER));
            pump((&mut first, HONEST), (&mut second, TAKER));
            pump((&mut second, HONEST), (&mut holder, TAKER));
        }
        if holder.has_expelled(INJECTOR) {
            return Some(tenth);
        }
        for rig in [&mut witness, &mut first, &mut second, &mut holder] {
            rig.wait(INTERVAL / 10);
        }
    }
    None
}

#[test]
fn a_case_goes_through_two_forwarders() {
    for planted_hops in [None, Some(4)] {
        assert!(tenths_through_two_forwarders(planted_hops).is_some_and(|it| it <= 5));
    }
}

#[test]
fn a_case_planted_with_one_hop_does_not_swallow_the_true_one() {
    let took = tenths_through_two_forwarders(Some(1));
    assert!(took.is_some_and(|it| it <= 10), "tenths of an interval, of 400: {took:?}");
}

/// Three forwarders in a ring, with no holder, each of which hears of the case a little later.
#[test]
fn a_ring_of_forwarders_does_not_keep_a_case_alive() {
    let mut ring = [(); 3].map(|()| forwarder());
    ring[0].link(ATTACKER);
    let planted = suspect(&mut ring[0], u8::MAX);
    ring[0].say(ATTACKER, planted);
    for step in 0..160 {
        let [one, next] = ring.get_disjoint_mut([step % 3, (step + 1) % 3]).unwrap();
        pump((one, HONEST), (next, TAKER));
        ring.iter_mut().for_each(|rig| rig.wait(INTERVAL / 4));
    }
    for rig in &mut ring {
        rig.sent.clear();
        rig.wait(INTERVAL * 2);
        assert!(!rig.sent.iter().any(|(_, it)| matches!(it, Message::Inquiry { .. })));
    }
}

/// Tenths of an interval from the failed check to the conviction, beside an honest holder.
fn tenths_to_convict_again(was_let_in_again: bool) -> Option<u32> {
    let (mut victim, mut holder) =
        (keyed_player(1), holder(&Launch::of_generations(1), INJECTOR..INJECTOR + 1));
    victim.say(ORIGIN, Message::HaveAll);
    if was_let_in_again {
        victim.list(ORIGIN, [INJECTOR]);
        assert!(!victim.link(INJECTOR));
        for _ in 0..17 {
            pump((&mut victim, ORIGIN), (&mut holder, TAKER));
            victim.key_round(ORIGIN);
            holder.wait(INTERVAL);
        }
    }
    victim.link_holder(INJECTOR);
    assert_eq!(victim.upload(INJECTOR, 1, victim.forgery()), 1);
    victim.key_round(ORIGIN);
    assert_eq!(victim.mac_verdicts(Verdict::Fail), 1);
    (0..100).find(|_| {
        pump((&mut victim, ORIGIN), (&mut holder, TAKER));
        victim.wait(INTERVAL / 10);
        holder.wait(INTERVAL / 10);
        victim.has_expelled(INJECTOR)
    })
}

#[test]
fn a_witness_beside_a_holder_convicts_at_once() {
    assert_eq!(tenths_to_convict_again(false), Some(0));
}

#[test]
fn a_culprit_that_was_let_in_again_is_convicted_as_quickly() {
    let took = tenths_to_convict_again(true);
    assert!(took.is_some_and(|it| it <= 5), "tenths of an interval after the key: {took:?}");
}

#[test]
fn a_forwarder_takes_up_a_case_against_a_culprit_that_it_has_let_in_again() {
    let mut rig = keyed_player(1);
    rig.list(ORIGIN, [INJECTOR]);
    assert!(!rig.link(INJECTOR));
    (0..17).for_each(|_| rig.key_round(ORIGIN));
    rig.link(TAKER);
    let suspect = suspect(&mut rig, 4);
    rig.say(TAKER, suspect);
    assert!(rig.has_accused(INJECTOR));
}

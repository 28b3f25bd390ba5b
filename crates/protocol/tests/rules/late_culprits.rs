//! An open patch that has had more culprits than a peer keeps for good.

use patchswarm_protocol::wire::{Message, Tally};
use patchswarm_protocol::{Event, Node, Role};
use patchswarm_trust::{Digest, PeerId};

use crate::rig::{BLOCK_LEN, Flaw, INTERVAL, Launch, Name, Rig, id};
use crate::{ATTACKER, HONEST, ORIGIN, TAKER};

/// The limits that the specification declares.
const OPEN_KEPT_MAX: u32 = 65_536;
const SURPLUS_MAX: u32 = 1_024;
const TOLD_MAX: u32 = 16_384;
const TOLD_PER_INTERVAL: u32 = 32;

fn names(numbers: std::ops::Range<u32>) -> Vec<PeerId> {
    numbers.map(|number| PeerId(Digest::of(&number.to_le_bytes()).0)).collect()
}

/// There a key costs nothing. A node holds what it is started with as it holds those that it catches.
#[test]
fn an_open_patch_keeps_only_so_many_culprits_in_memory() {
    const CULPRITS: u32 = 200_000;
    let mut rig = Rig::new(&Launch::new(32 * BLOCK_LEN, BLOCK_LEN, true), Role::Player);
    rig.settings.convicted = names(0..CULPRITS);
    let held = Node::new(rig.settings.clone(), rig.now).progress().expelled;
    assert!(held < CULPRITS, "an open patch's culprits fill the memory");
}

/// It already knows of as many culprits as it keeps for good on an open patch.
fn peer_with_many_culprits(role: Role, is_open: bool) -> Rig {
    let mut rig = Rig::new(&Launch::new(32 * BLOCK_LEN, BLOCK_LEN, is_open), role);
    start_again(&mut rig);
    rig
}

fn player_with_many_culprits(is_open: bool) -> Rig {
    peer_with_many_culprits(Role::Player, is_open)
}

fn start_again(rig: &mut Rig) {
    rig.restart();
    rig.settings.convicted = names(0..OPEN_KEPT_MAX);
    rig.node = Node::new(rig.settings.clone(), rig.now);
    [ORIGIN, HONEST, ATTACKER].into_iter().for_each(|name| _ = rig.link(name));
}

fn burn(rig: &mut Rig, name: Name) {
    hand_over(rig, ATTACKER, name);
}

fn hand_over(rig: &mut Rig, from: Name, culprit: Name) {
    let block = rig.mix(culprit, 0, Flaw::Bit(0));
    let proof = rig.launch.proof(culprit, &block, 0).unwrap();
    rig.say(from, Message::Proof(Box::new(proof)));
}

fn proofs_sent(rig: &mut Rig, name: Name) -> Vec<PeerId> {
    rig.take(name, |it| match it {
        Message::Proof(proof) | Message::UrgentProof(proof) => Some(proof.accused()),
        _ => None,
    })
}

fn last_tally(rig: &mut Rig) -> Tally {
    rig.wait(INTERVAL * 2);
    let tally = |it: &Message| if let Message::Status(it) = it { Some(it.convicted) } else { None };
    rig.take(HONEST, tally).pop().unwrap()
}

#[test]
fn later_culprits_of_an_open_patch_take_each_others_places_and_leave_the_tally_alone() {
    let mut rig = player_with_many_culprits(true);
    let before = last_tally(&mut rig);
    (100..=2_000).for_each(|name| burn(&mut rig, name));
    assert_eq!(rig.node.progress().expelled, OPEN_KEPT_MAX + SURPLUS_MAX + TOLD_PER_INTERVAL);
    assert_eq!(rig.proofs.len() as u32, TOLD_PER_INTERVAL);
    assert!(!rig.link(2_000));
    rig.say(HONEST, Message::GetProofs(vec![id(2_000)]));
    assert_eq!(proofs_sent(&mut rig, HONEST), [id(2_000)]);
    assert_eq!(last_tally(&mut rig), before);
    assert!([ORIGIN, HONEST].into_iter().all(|it| proofs_sent(&mut rig, it).is_empty()));
}

fn told(rig: &mut Rig, name: Name) -> Vec<PeerId> {
    rig.wait(INTERVAL / 4);
    let names =
        |it: &Message| if let Message::HaveProofs(it) = it { Some(it.clone()) } else { None };
    rig.take(name, names).concat()
}

#[test]
fn a_later_culprit_is_named_once_to_every_neighbour_and_to_new_ones() {
    let mut rig = player_with_many_culprits(true);
    burn(&mut rig, 100);
    assert!(rig.link(50));
    assert!([ORIGIN, HONEST, 50].into_iter().all(|it| told(&mut rig, it).contains(&id(100))));

    // It comes round again, after a flood.
    (101..=2_000).for_each(|name| burn(&mut rig, name));
    assert!(told(&mut rig, HONEST).len() <= 48);
    rig.wait(INTERVAL);
    burn(&mut rig, 100);
    assert!(!told(&mut rig, HONEST).contains(&id(100)));
}

/// Silence would get us banned. A name that we never gave still draws nothing.
#[test]
fn a_flood_does_not_make_us_forget_one_that_we_have_named() {
    let mut rig = player_with_many_culprits(true);
    burn(&mut rig, 100);
    assert!(told(&mut rig, HONEST).contains(&id(100)));
    (101..=2_000).for_each(|name| burn(&mut rig, name));
    assert!(!rig.link(100));
    rig.say(HONEST, Message::GetProofs(vec![id(100), id(3_000)]));
    assert_eq!(proofs_sent(&mut rig, HONEST), [id(100)]);
    assert!(!rig.sent.iter().any(|(_, it)| matches!(it, Message::LackProofs(_))));
}

#[test]
fn a_later_culprit_is_reported_and_stays_out_over_a_restart() {
    for role in [Role::Player, Role::Seeder, Role::Origin] {
        let mut rig = peer_with_many_culprits(role, true);
        burn(&mut rig, 100);
        rig.wait(INTERVAL / 2);
        let is_report =
            |it: &Event| matches!(it, Event::Expelled { culprit } if *culprit == id(100));
        assert!(rig.events.iter().any(is_report));
        assert!(!rig.events.iter().any(|it| matches!(it, Event::Listed { .. })));
        start_again(&mut rig);
        assert!(!rig.link(100));
        assert!(told(&mut rig, HONEST).contains(&id(100)));
    }
}

#[test]
fn the_oldest_of_the_later_proofs_make_room_on_the_disk() {
    let mut rig = player_with_many_culprits(true);
    let late = names(OPEN_KEPT_MAX..OPEN_KEPT_MAX + TOLD_MAX + 5);
    rig.settings.convicted_late = late.clone();
    start_again(&mut rig);
    burn(&mut rig, 100);
    assert!(rig.settings.convicted_late == [&late[6..], &[id(100)]].concat());
}

#[test]
fn a_crowd_of_later_culprits_is_named_in_full() {
    let mut rig = player_with_many_culprits(true);
    (100..250).for_each(|name| burn(&mut rig, name));
    rig.wait(INTERVAL * 4);
    let told = told(&mut rig, HONEST);
    assert!((100..250).all(|name| told.contains(&id(name)) && rig.proofs.contains_key(&id(name))));
}

/// Whether the culprit whose proof comes `from` this neighbour, in the midst of a flood, is passed on in time.
fn is_named_in_a_flood(from: Name) -> bool {
    let mut rig = player_with_many_culprits(true);
    assert!(rig.link(TAKER));
    (100..400).for_each(|name| burn(&mut rig, name));
    hand_over(&mut rig, from, 50);
    (400..700).for_each(|name| burn(&mut rig, name));
    told(&mut rig, TAKER).contains(&id(50))
}

#[test]
fn one_neighbours_flood_of_throwaway_keys_does_not_hide_anothers_culprit() {
    assert!(is_named_in_a_flood(HONEST));
}

/// See journal/bugs/proofs-filled-disks-on-an-open-patch.md.
#[test]
#[should_panic(expected = "known issue: throwaway culprits hide a real one")]
fn nor_does_it_hide_one_that_comes_the_same_way() {
    assert!(is_named_in_a_flood(ATTACKER), "known issue: throwaway culprits hide a real one");
}

#[test]
fn a_later_culprit_that_a_log_lists_is_counted_once_and_kept_for_good() {
    let mut rig = player_with_many_culprits(true);
    burn(&mut rig, 100);
    rig.list(ORIGIN, [100]);
    (100..=2_000).for_each(|name| burn(&mut rig, name));
    assert_eq!(last_tally(&mut rig).count, OPEN_KEPT_MAX + 1);
    assert!(rig.proofs.contains_key(&id(100)) && !rig.link(100));
    assert!(!rig.settings.convicted_late.contains(&id(100)));
}

#[test]
fn a_patch_with_tickets_keeps_every_culprit() {
    let mut rig = player_with_many_culprits(false);
    burn(&mut rig, 100);
    assert!(rig.proofs.contains_key(&id(100)));
}

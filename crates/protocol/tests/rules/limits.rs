//! Rule 10: room is reserved before a request, each neighbour has a share, every open generation
//! can finish, and whatever a stranger can fill has a limit.

use patchswarm_protocol::wire::{LIST_MAX, Message, Tally};
use patchswarm_protocol::{Event, Fault, Node, Role};
use patchswarm_trust::{Digest, PeerId};

use crate::rig::{BLOCK_LEN, Flaw, INTERVAL, Launch, Name, Rig, id};
use crate::{ATTACKER, HONEST, ORIGIN, keyed_player};

/// The limits that the specification declares. With blocks of 1 MiB, the first is a count too.
const REQUESTED_MIB_MAX: usize = 32;
const OPEN_GENERATIONS_MAX: usize = 256;
const SPARES_MAX: usize = 96;
const OPEN_KEPT_MAX: u32 = 65_536;
const SURPLUS_MAX: u32 = 1_024;

fn player_of_large_blocks() -> Rig {
    Rig::with_block_cost(&Launch::of_generations(20), Role::Player, 1 << 20)
}

/// Makes an offer, and counts the blocks that are asked for. None is ever sent.
fn promise(rig: &mut Rig, name: Name) -> usize {
    rig.offer(name, 8).iter().map(|request| usize::from(request.blocks)).sum()
}

/// Each of them could still deliver, however long ago the node stopped counting on it.
#[test]
fn no_more_is_requested_than_there_is_room_for() {
    let mut rig = player_of_large_blocks();
    let mut owed = 0;
    for name in 10..30 {
        rig.link_holder(name);
        owed += promise(&mut rig, name);
        rig.wait(INTERVAL * 2 / 5);
    }
    assert!((10..30).all(|name| rig.link_to(name).is_some()), "a lost link frees its room");
    let late = (10..30).flat_map(|name| rig.requests(name)).map(|r| usize::from(r.blocks));
    owed += late.sum::<usize>();
    assert!((REQUESTED_MIB_MAX / 2..=REQUESTED_MIB_MAX).contains(&owed), "{owed} are owed");
}

#[test]
fn one_neighbour_cannot_take_all_the_room() {
    let mut rig = player_of_large_blocks();
    rig.link_holder(ATTACKER);
    rig.link_holder(HONEST);
    // It earns credit for more than all the room, and then drips so that it is never taken for stalled.
    let mut delivered = 0;
    for _ in 0..2 * REQUESTED_MIB_MAX {
        delivered += rig.upload(ATTACKER, 1, Flaw::None);
    }
    assert_eq!(delivered, 2 * REQUESTED_MIB_MAX);
    let (mut owed, mut most) = (Vec::new(), 0);
    for _ in 0..8 {
        // Every request that stands counts, however the node has divided them.
        while let Some(request) = rig.offer(ATTACKER, u8::MAX).pop() {
            owed.extend(vec![request.generation; request.blocks.into()]);
            assert!(owed.len() <= REQUESTED_MIB_MAX / 2, "{} are owed by one", owed.len());
        }
        most = most.max(owed.len());
        assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1, "the honest neighbour was crowded out");
        rig.wait(INTERVAL * 11 / 10);
        let block = rig.mix(ATTACKER, owed.pop().expect("it was asked for nothing"), Flaw::None);
        rig.say(ATTACKER, Message::Block(block));
    }
    assert!(most > REQUESTED_MIB_MAX / 4, "it owed only {most}, so its share was never reached");
}

#[test]
fn a_block_of_every_generation_neither_overfills_the_quarantine_nor_wedges_it() {
    let mut rig = Rig::new(&Launch::of_generations(OPEN_GENERATIONS_MAX + 20), Role::Player);
    rig.link(ATTACKER);
    let ranks: Vec<_> = (0..rig.launch.generations()).map(|generation| (generation, 1)).collect();
    ranks.chunks(LIST_MAX).for_each(|part| rig.say(ATTACKER, Message::Have(part.to_vec())));
    rig.upload_all(ATTACKER, Flaw::None);
    let held = rig.node.progress().unchecked_bytes as usize / BLOCK_LEN;
    assert!((1..=OPEN_GENERATIONS_MAX).contains(&held), "{held} generations are open");

    rig.hang_up(ATTACKER);
    rig.link_holder(HONEST);
    for _ in 0..64 {
        assert!(rig.upload(HONEST, 8, Flaw::None) > 0);
    }
    rig.wait(INTERVAL * 3);
    assert!(rig.events.iter().any(|event| matches!(event, Event::Whole { .. })));
}

#[test]
fn blocks_that_nobody_asked_for_are_kept_only_up_to_a_limit() {
    let mut rig = Rig::new(&Launch::of_generations(3), Role::Player);
    for name in 10..210 {
        assert!(rig.link(name));
        let block = rig.mix(name, 0, Flaw::None);
        rig.say(name, Message::Block(block));
        assert_eq!(rig.fault_of(name), Some(Fault::Flood));
    }
    assert_eq!(rig.node.progress().unchecked_bytes as usize, SPARES_MAX * BLOCK_LEN);
}

#[test]
fn a_flood_of_seals_is_not_queued() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.link(ATTACKER);
    (0..=255).for_each(|seal| rig.say(ATTACKER, Message::Seal(Digest([seal; 32]))));
    rig.wait(INTERVAL / 10);
    let stamps = rig.take(ATTACKER, |message| matches!(message, Message::Stamp(_)).then_some(()));
    assert!((1..=8).contains(&stamps.len()), "{} seals were answered", stamps.len());
}

#[test]
fn lists_that_come_to_nothing_cost_the_link_but_a_few_do_not() {
    let strangers = || (0..=127).map(|name| PeerId([name; 32])).collect::<Vec<_>>();
    let lists = [
        Message::Peers(Vec::new()),
        Message::GetProofs(strangers()),
        Message::HaveProofs(strangers()),
    ];
    for list in lists {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.link(ATTACKER);
        (0..10).for_each(|_| rig.say(ATTACKER, list.clone()));
        assert_eq!(rig.fault_of(ATTACKER), None);
        (0..20).for_each(|_| rig.say(ATTACKER, list.clone()));
        assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Flood));
    }
}

#[test]
fn so_do_shorter_lists_and_repeats() {
    let mut rig = keyed_player(1);
    let part = rig.sign_log(100..220).remove(0);
    let (names, page) = (part.culprits.clone(), Message::GetLog(part.log, 0));
    rig.say(ORIGIN, Message::Log(part.clone()));
    let lists = [
        Message::Log(part),
        page,
        Message::HaveProofs(names.clone()),
        Message::GetProofs(names.clone()),
        Message::LackProofs(names),
    ];
    for (flooder, list) in (10..).zip(lists) {
        rig.link(flooder);
        (0..4).for_each(|_| rig.say(flooder, list.clone()));
        assert_eq!(rig.fault_of(flooder), None);
        (0..30).for_each(|_| rig.say(flooder, list.clone()));
        assert_eq!(rig.fault_of(flooder), Some(Fault::Flood));
    }
}

#[test]
fn strangers_cannot_add_links_without_end() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    (10..110).for_each(|name| _ = rig.link(name));
    assert_eq!(rig.node.progress().links as usize, Role::Player.links_max());
}

/// There a key costs nothing. A node holds what it is started with as it holds those that it catches.
#[test]
fn an_open_patch_keeps_only_so_many_culprits_in_memory() {
    const CULPRITS: u32 = 200_000;
    let mut rig = Rig::new(&Launch::new(32 * BLOCK_LEN, BLOCK_LEN, true), Role::Player);
    let names = (0..CULPRITS).map(|number| PeerId(Digest::of(&number.to_le_bytes()).0));
    rig.settings.convicted = names.collect();
    let held = Node::new(rig.settings.clone(), rig.now).progress().expelled;
    assert!(held < CULPRITS, "an open patch's culprits fill the memory");
}

/// A player that already knows of as many culprits as it keeps for good on an open patch.
fn player_with_many_culprits(is_open: bool) -> Rig {
    let mut rig = Rig::new(&Launch::new(32 * BLOCK_LEN, BLOCK_LEN, is_open), Role::Player);
    let names = (0..OPEN_KEPT_MAX).map(|number| PeerId(Digest::of(&number.to_le_bytes()).0));
    rig.settings.convicted = names.collect();
    rig.node = Node::new(rig.settings.clone(), rig.now);
    [ORIGIN, HONEST, ATTACKER].into_iter().for_each(|name| _ = rig.link(name));
    rig
}

fn burn(rig: &mut Rig, name: Name) {
    let block = rig.mix(name, 0, Flaw::Bit(0));
    let proof = rig.launch.proof(name, &block, 0).unwrap();
    rig.say(ATTACKER, Message::Proof(Box::new(proof)));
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
    assert_eq!(rig.node.progress().expelled, OPEN_KEPT_MAX + SURPLUS_MAX);
    assert!(rig.proofs.is_empty() && !rig.link(2_000));
    assert_eq!(last_tally(&mut rig), before);
    let spreads = |message: &Message| match message {
        Message::HaveProofs(names) => names.contains(&id(2_000)),
        _ => matches!(message, Message::Proof(_) | Message::UrgentProof(_)),
    };
    assert!(!rig.sent.iter().any(|(_, message)| spreads(message)));

    rig.say(HONEST, Message::GetProofs(vec![id(2_000)]));
    let accused =
        |it: &Message| if let Message::Proof(it) = it { Some(it.accused()) } else { None };
    assert_eq!(rig.take(HONEST, accused), [id(2_000)]);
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

    // It is forgotten, and comes round again.
    (101..=2_000).for_each(|name| burn(&mut rig, name));
    assert!(told(&mut rig, HONEST).len() <= 48);
    rig.wait(INTERVAL);
    burn(&mut rig, 100);
    assert!(!told(&mut rig, HONEST).contains(&id(100)));
}

/// Silence would get us banned. A name that we never gave still draws nothing.
#[test]
fn a_request_for_one_that_was_named_and_then_forgotten_is_refused() {
    let mut rig = player_with_many_culprits(true);
    burn(&mut rig, 100);
    assert!(told(&mut rig, HONEST).contains(&id(100)));
    (101..=2_000).for_each(|name| burn(&mut rig, name));
    rig.say(HONEST, Message::GetProofs(vec![id(100), id(3_000)]));
    let lacked =
        |it: &Message| if let Message::LackProofs(it) = it { Some(it.clone()) } else { None };
    assert_eq!(rig.take(HONEST, lacked).concat(), [id(100)]);
}

/// See journal/bugs/proofs-filled-disks-on-an-open-patch.md.
#[test]
#[should_panic(expected = "known issue: throwaway culprits hide a real one")]
fn so_is_one_that_comes_in_a_flood_of_throwaway_keys() {
    let mut rig = player_with_many_culprits(true);
    (100..=200).for_each(|name| burn(&mut rig, name));
    let is_told = told(&mut rig, HONEST).contains(&id(200));
    assert!(is_told, "known issue: throwaway culprits hide a real one");
}

#[test]
fn a_later_culprit_that_a_log_lists_is_counted_once_and_kept_for_good() {
    let mut rig = player_with_many_culprits(true);
    burn(&mut rig, 100);
    rig.list(ORIGIN, [100]);
    (100..=2_000).for_each(|name| burn(&mut rig, name));
    assert_eq!(last_tally(&mut rig).count, OPEN_KEPT_MAX + 1);
    assert!(rig.proofs.contains_key(&id(100)) && !rig.link(100));
}

#[test]
fn a_patch_with_tickets_keeps_every_culprit() {
    let mut rig = player_with_many_culprits(false);
    burn(&mut rig, 100);
    assert!(rig.proofs.contains_key(&id(100)));
}

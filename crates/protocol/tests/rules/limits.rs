//! Rule 10: room is reserved before a request, each neighbour has a share, every open generation
//! can finish, and whatever a stranger can fill has a limit.

use patchswarm_protocol::wire::{Home, LIST_MAX, Message};
use patchswarm_protocol::{Event, Fault, Role};
use patchswarm_trust::{Digest, PeerId};

use crate::rig::{BLOCK_LEN, Flaw, INTERVAL, Launch, Name, Rig};
use crate::{ATTACKER, HONEST, ORIGIN, keyed_player};

/// The limits that the specification declares. With blocks of 1 MiB, the first is a count too.
const REQUESTED_MIB_MAX: usize = 32;
const OPEN_GENERATIONS_MAX: usize = 256;
const SPARES_MAX: usize = 96;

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

#[test]
fn a_full_player_has_a_few_more_places_for_callers_behind_symmetric_nats() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    (10..50).for_each(|name| _ = rig.link(name));
    for name in 50..110 {
        rig.connect(name, false);
        let mut hello = rig.hello(Some(rig.launch.ticket(name)), false);
        hello.home = Some(Home { symmetric: true, ..Home::default() });
        rig.say(name, Message::Hello(hello));
    }
    assert_eq!(rig.node.progress().links as usize, Role::Player.links_max() + 8);
}

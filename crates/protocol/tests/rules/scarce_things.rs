//! Turns, places and addresses: what a peer with a ticket could hold without breaking any rule.

use std::ops::Range;

use patchswarm_coding::Coefficients;
use patchswarm_protocol::wire::{Address, Contact, Hello, Message, Request};
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::PeerId;

use crate::rig::{INTERVAL, Launch, Name, Rig, id};
use crate::{ATTACKER, HONEST};

impl Rig {
    /// Asks for blocks that cannot be made.
    fn ask_in_vain(&mut self, name: Name) {
        let gaps = vec![Coefficients([0; 32])];
        self.say(name, Message::Request(Request { generation: 0, blocks: 32, gaps }));
    }

    fn link_as_remote(&mut self, name: Name) -> bool {
        self.connect(name, false);
        let hello = Hello {
            ticket: Some(self.launch.ticket(name)),
            seeder: false,
            isolated: true,
            ..Hello::default()
        };
        self.say(name, Message::Hello(hello));
        self.link_to(name).is_some()
    }
}

#[test]
fn asking_in_vain_keeps_nobody_waiting() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    let squatters = 10..20;
    squatters.clone().for_each(|name| _ = rig.link(name));
    rig.link(HONEST);
    let mut blocks = 0;
    for _ in 0..200 {
        squatters.clone().for_each(|name| rig.ask_in_vain(name));
        blocks += rig.download(HONEST, 0).map_or(0, |blocks| blocks.len());
    }
    assert!(blocks > 100, "the honest neighbour had {blocks} blocks");
}

#[test]
fn nor_does_it_use_up_a_sources_first_copy() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    rig.link(ATTACKER);
    (0..100).for_each(|_| rig.ask_in_vain(ATTACKER));
    rig.link(HONEST);
    assert!(rig.sent.contains(&(HONEST, Message::Unsent(0, 32))));
}

/// Senders write the times from which the queue is worked out, and may lie.
#[test]
fn a_full_downlink_holds_requests_back_only_while_blocks_are_on_their_way() {
    let asked = |is_full: bool| {
        let mut rig = Rig::new(&Launch::of_generations(9), Role::Player);
        if is_full {
            rig.give(Input::DownlinkFull);
        }
        let is_asked = |&name: &Name| {
            rig.link_holder(name);
            !rig.offer(name, 1).is_empty()
        };
        (10..30).filter(is_asked).count()
    };
    // Twenty-four blocks may be owed, and each stranger is asked for three.
    assert_eq!([asked(false), asked(true)], [20, 8]);
}

/// Everyone always wants more, and the uplink carries ten blocks a second.
#[test]
fn calling_again_is_no_way_to_the_front() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    (10..50).chain([ATTACKER]).for_each(|name| _ = rig.link(name));
    (10..50).chain([ATTACKER]).for_each(|name| rig.ask(name, 2));
    let mut attackers = 0;
    for _ in 0..330 {
        let name = rig.let_one_leave(|_| true).unwrap();
        rig.ask(name, 1);
        if name == ATTACKER {
            attackers += 1;
            rig.hang_up(ATTACKER);
            rig.sent.retain(|(to, _)| *to != ATTACKER);
            rig.link(ATTACKER);
            rig.ask(ATTACKER, 2);
            // It is as far behind as can be, so its turns are the shortest.
            (10..50).for_each(|name| rig.say(name, Message::ExpectedWait(1_000_000)));
            rig.say(ATTACKER, Message::ExpectedWait(1_400_000));
        }
    }
    // A share of four among forty of one would be 30.
    assert!((10..45).contains(&attackers), "it had {attackers} blocks of 330");
}

/// The liars call ten times as often, and always just before the honest peer does.
#[test]
fn those_who_only_say_that_they_are_remote_cannot_keep_the_places() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    let liars = 10..60;
    for step in 0..400 {
        for name in liars.clone() {
            match rig.link_to(name) {
                // Stands for a block taken, which is all that a link needs to look busy.
                Some(link) => rig.give(Input::BlockLeft(link)),
                None => _ = rig.link_as_remote(name),
            }
        }
        if step % 10 == 0 && rig.link_as_remote(HONEST) {
            return;
        }
        rig.wait(INTERVAL / 5);
    }
    panic!("the honest peer never had a place");
}

#[test]
fn invented_addresses_do_not_push_out_a_peer_that_called_us() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    let callers = 10..20;
    for name in callers.clone() {
        rig.link(name);
        rig.hang_up(name);
    }
    let mut ghosts = (0..u32::MAX).map(|number| {
        let mut peer = PeerId([0; 32]);
        peer.0[..4].copy_from_slice(&number.to_le_bytes());
        Contact { peer, address: Address { direct: None, home: Some(0.into()) }, seeder: false }
    });
    rig.link(ATTACKER);
    while rig.now.monotonic.since_start() < INTERVAL * 60 {
        if !rig.take(ATTACKER, |message| (*message == Message::GetPeers).then_some(())).is_empty() {
            rig.say(ATTACKER, Message::Peers(ghosts.by_ref().take(24).collect()));
        }
        rig.wait(INTERVAL / 5);
    }
    let contacts = rig.node.contacts();
    assert!(contacts.len() > 250, "the book never filled");
    assert!(callers.into_iter().all(|name| contacts.iter().any(|it| it.peer == id(name))));
}

/// How many intervals an isolated peer waits for a place, while so many liars call too.
fn wait_for_a_guests_place(liars: Name, intervals: u32) -> Option<u32> {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    let hello = |name| Hello {
        ticket: Some(rig.launch.ticket(name)),
        seeder: false,
        isolated: true,
        ..Hello::default()
    };
    let liars: Vec<_> = (100..100 + liars).map(|name| (name, hello(name))).collect();
    let honest = hello(HONEST);
    let call = |rig: &mut Rig, name, hello: &Hello| {
        rig.connect(name, false);
        rig.say(name, Message::Hello(hello.clone()));
        rig.link_to(name).is_some()
    };
    for step in 0..5 * intervals {
        for (name, hello) in &liars {
            match rig.link_to(*name) {
                // Stands for a block taken, which is all that a link needs to look busy.
                Some(link) => rig.give(Input::BlockLeft(link)),
                // Each calls once in ten intervals, which keeps its place in the queue.
                None if step == 0 || (step + u32::from(*name)) % 50 == 0 => {
                    call(&mut rig, *name, hello);
                }
                None => {}
            }
        }
        if step % 10 == 0 && call(&mut rig, HONEST, &honest) {
            return Some(step / 5);
        }
        rig.sent.clear();
        rig.wait(INTERVAL / 5);
    }
    None
}

#[test]
fn an_isolated_peer_gets_a_place_among_eleven_hundred_liars() {
    assert!(wait_for_a_guests_place(1100, 300).is_some());
}

const SEATED: Range<Name> = 100..140;
const QUEUED: Range<Name> = 140..170;

/// A full player that has just let in an honest guest. The liars that were ahead of it in the queue
/// have their invitations, and have not used them.
fn player_with_a_new_guest() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    let behind = 200..500;
    let callers = SEATED.chain(QUEUED).chain([HONEST]).chain(behind.clone());
    callers.for_each(|name| _ = rig.link_as_remote(name));
    assert!(rig.link_to(HONEST).is_none());
    let gets_in = |liar| {
        rig.wait(INTERVAL / 5);
        for link in Vec::from_iter(SEATED.filter_map(|name| rig.link_to(name))) {
            rig.give(Input::BlockLeft(link));
        }
        rig.link_as_remote(liar);
        rig.link_as_remote(HONEST)
    };
    assert!(behind.rev().take(70).any(gets_in));
    rig
}

#[test]
fn liars_that_save_up_their_turns_cannot_push_a_guest_out_at_once() {
    let mut rig = player_with_a_new_guest();
    rig.wait(INTERVAL / 2);
    assert!(QUEUED.filter(|&name| rig.link_as_remote(name)).count() >= 15);
    assert!(rig.link_to(HONEST).is_some());
}

#[test]
fn liars_that_call_again_to_seem_newer_cannot_push_a_guest_out_at_once() {
    let mut rig = player_with_a_new_guest();
    rig.wait(INTERVAL / 2);
    for name in Vec::from_iter(SEATED.filter(|&name| rig.link_to(name).is_some())) {
        rig.hang_up(name);
        rig.link_as_remote(name);
    }
    assert!(QUEUED.filter(|&name| rig.link_as_remote(name)).take(3).count() == 3);
    assert!(rig.link_to(HONEST).is_some());
}

//! A neighbour's word erases no better one, and buys no dials at another's expense.

use std::net::SocketAddr;

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Address, Contact, Message};

use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST};

const FAR: Name = 50;

fn at(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn contact(name: Name, port: u16) -> Contact {
    let address = Address { direct: Some(at(port)), home: None };
    Contact { peer: id(name), address, seeder: false }
}

fn news(contacts: impl IntoIterator<Item = Contact>) -> Message {
    Message::Stranded { is_isolated: false, contacts: contacts.into_iter().collect() }
}

fn player() -> Rig {
    Rig::new(&Launch::of_generations(1), Role::Player)
}

/// It names the far peer, which does not answer, and goes.
fn introduce(rig: &mut Rig, introducer: Name, port: u16) {
    rig.connect(introducer, true);
    rig.greet(introducer);
    rig.say(introducer, Message::Peers(vec![contact(FAR, port)]));
    rig.hang_up(introducer);
}

fn dials_soon(rig: &mut Rig, port: u16) -> bool {
    rig.dialled_addresses.clear();
    rig.wait(INTERVAL * 2);
    rig.dialled_addresses.contains(&at(port))
}

#[test]
fn a_neighbour_cannot_replace_the_address_that_an_origin_gave() {
    let mut rig = player();
    introduce(&mut rig, ORIGIN, FAR);
    rig.wait(INTERVAL);
    assert!(rig.link(ATTACKER));
    for port in 1000..1005 {
        rig.say(ATTACKER, news([contact(FAR, port)]));
        assert!(dials_soon(&mut rig, FAR));
    }
    rig.hang_up(ATTACKER);
    assert!(dials_soon(&mut rig, FAR));
}

#[test]
fn a_peer_that_has_moved_since_an_origin_named_it_is_called_where_a_neighbour_says() {
    let mut rig = player();
    introduce(&mut rig, ORIGIN, FAR);
    rig.wait(INTERVAL);
    introduce(&mut rig, HONEST, 1000);
    rig.wait(INTERVAL);
    assert!(rig.dialled_addresses.contains(&at(1000)));
}

/// It has met the far peer, which has then gone.
fn bereft_player() -> Rig {
    let mut rig = player();
    rig.connect(FAR, true);
    assert!(rig.greet(FAR));
    rig.hang_up(FAR);
    rig.wait(INTERVAL);
    rig
}

#[test]
fn a_peer_that_has_moved_since_we_met_is_called_where_an_origin_says() {
    let mut rig = bereft_player();
    introduce(&mut rig, ORIGIN, 1000);
    introduce(&mut rig, ATTACKER, 2000);
    rig.wait(INTERVAL * 8);
    assert!(dials_soon(&mut rig, 1000) && dials_soon(&mut rig, FAR));
}

#[test]
fn a_peer_that_has_moved_since_we_met_is_called_where_a_neighbour_says() {
    let mut rig = bereft_player();
    introduce(&mut rig, HONEST, 1000);
    rig.wait(INTERVAL * 8);
    assert!(rig.dialled_addresses.contains(&at(1000)) && dials_soon(&mut rig, FAR));
}

#[test]
fn the_launchers_address_for_a_peer_and_the_remembered_one_are_both_called() {
    let mut rig = bereft_player();
    rig.restart_with(&[contact(FAR, 1000)]);
    assert!(dials_soon(&mut rig, 1000) && dials_soon(&mut rig, FAR));
}

fn with_home(name: Name, port: u16) -> Contact {
    let address = Address { direct: Some(at(port)), home: Some(0.into()) };
    Contact { address, ..contact(name, port) }
}

#[test]
fn gossip_from_before_a_restart_does_not_shut_out_an_origins_word() {
    let mut rig = player();
    assert!(rig.link(ATTACKER));
    rig.say(ATTACKER, news([with_home(FAR, 1000)]));
    rig.restart();
    rig.wait(INTERVAL);
    introduce(&mut rig, ORIGIN, FAR);
    assert!(dials_soon(&mut rig, FAR));
}

#[test]
fn an_origins_word_does_not_wait_behind_names_from_before_a_restart() {
    let mut rig = player();
    introduce(&mut rig, ORIGIN, FAR);
    assert!(rig.link(ATTACKER));
    for first in (1000..1720).step_by(24) {
        rig.say(ATTACKER, news((first..first + 24).map(|name| with_home(name, name))));
        rig.wait(INTERVAL * 2);
    }
    rig.restart();
    assert!((0..4).all(|_| dials_soon(&mut rig, FAR)));
}

#[test]
fn an_origins_word_does_not_wait_behind_throwaway_callers() {
    for restarts in 0..3 {
        let mut rig = player();
        introduce(&mut rig, ORIGIN, FAR);
        for name in 1000..1200 {
            assert!(rig.link(name));
            rig.hang_up(name);
        }
        (0..restarts).for_each(|_| rig.restart());
        assert!((0..4).all(|_| dials_soon(&mut rig, FAR)), "{restarts}");
    }
}

#[test]
fn an_origins_word_counts_though_a_neighbour_spoke_first() {
    for port in [FAR, 1000] {
        let mut rig = player();
        introduce(&mut rig, ATTACKER, port);
        introduce(&mut rig, ORIGIN, FAR);
        rig.wait(INTERVAL * 8);
        assert!(dials_soon(&mut rig, FAR), "{port}");
    }
}

#[test]
fn an_origins_word_counts_though_a_neighbour_has_paid_for_dials() {
    for port in [FAR, 1000] {
        let mut rig = player();
        assert!(rig.link(ATTACKER));
        // That pays for a few dials.
        (0..10).for_each(|_| rig.say(ATTACKER, news([contact(FAR, port); 24])));
        rig.hang_up(ATTACKER);
        introduce(&mut rig, ORIGIN, FAR);
        rig.wait(INTERVAL * 8);
        assert!(dials_soon(&mut rig, FAR), "{port}");
    }
}

#[test]
fn an_origins_word_does_not_wait_its_turn_behind_a_flood_of_names() {
    let mut rig = player();
    introduce(&mut rig, ORIGIN, FAR);
    assert!(rig.link(ATTACKER));
    for first in (1000..1720).step_by(24) {
        rig.say(ATTACKER, news((first..first + 24).map(|name| contact(name, name))));
        rig.wait(INTERVAL * 2);
    }
    assert!((0..4).all(|_| dials_soon(&mut rig, FAR)));
}

#[test]
fn invented_names_push_out_neither_an_origins_word_nor_another_neighbours() {
    for introducer in [ORIGIN, HONEST] {
        let mut rig = player();
        rig.connect(introducer, true);
        rig.greet(introducer);
        let address = Address { direct: None, home: Some(0.into()) };
        rig.say(introducer, Message::Peers(vec![Contact { address, ..contact(FAR, FAR) }]));
        rig.hang_up(introducer);
        assert!(rig.link(ATTACKER));
        for first in (1000..2200).step_by(24) {
            rig.say(ATTACKER, news((first..first + 24).map(|name| contact(name, name))));
            rig.wait(INTERVAL * 2);
        }
        assert!(rig.node.contacts().iter().any(|it| it.peer == id(FAR)));
    }
}

/// How often a seeder with links enough calls a peer that has left, if the teller keeps naming it:
/// at its former address, and anywhere else.
fn calls_to_one_that_left(teller: Name, port: u16) -> [u32; 2] {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    (100..120).for_each(|name| assert!(rig.link(name)));
    assert!(rig.link(ORIGIN) && rig.link(ATTACKER));
    (0..3).for_each(|_| rig.key_round(ORIGIN));
    rig.connect(FAR, true);
    assert!(rig.greet(FAR));
    rig.hang_up(FAR);
    rig.dials.clear();
    rig.dialled_addresses.clear();
    for _ in 0..10 {
        rig.say(teller, news([contact(FAR, port)]));
        rig.key_round(ORIGIN);
    }
    let at_former = rig.dialled_addresses.iter().filter(|&&it| it == at(FAR)).count() as u32;
    [at_former, rig.dials.get(&id(FAR)).copied().unwrap_or(0) - at_former]
}

/// Its bytes pay for one dial to each network.
#[test]
fn whoever_says_that_a_former_neighbour_is_stranded_pays_for_the_calls() {
    assert_eq!([FAR, 1000].map(|port| calls_to_one_that_left(ATTACKER, port)), [[1, 0], [1, 1]]);
}

#[test]
fn a_call_that_was_paid_for_at_an_origin_goes_to_no_other_address() {
    assert_eq!(calls_to_one_that_left(ORIGIN, 1000), [0, 0]);
}

/// A player stops looking for others once it has links enough of its own choosing.
#[test]
fn friends_that_a_neighbour_names_unasked_do_not_pass_for_our_own_choice() {
    let mut rig = crate::keyed_player(1);
    (0..4).for_each(|_| rig.key_round(ORIGIN));
    assert!(rig.link(ATTACKER));
    let mut friends = Vec::from_iter(60..84);
    rig.say(ATTACKER, news(friends.iter().map(|&name| contact(name, name))));
    for _ in 0..48 {
        rig.wait(INTERVAL / 32);
        rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
        for name in Vec::from_iter(friends.extract_if(.., |it| rig.dials.contains_key(&id(*it)))) {
            rig.connect(name, true);
            rig.greet(name);
        }
    }
    assert!(friends.is_empty(), "{friends:?}");
    assert!(!rig.take(ORIGIN, |it| (*it == Message::GetPeers).then_some(())).is_empty());
    rig.say(ORIGIN, Message::Peers(vec![contact(FAR, FAR)]));
    rig.wait(INTERVAL / 4);
    assert!(rig.dials.contains_key(&id(FAR)));
}

#[test]
fn an_origins_word_counts_beside_a_stale_hint_and_a_stale_memory() {
    let mut rig = bereft_player();
    rig.restart_with(&[contact(FAR, 1000)]);
    rig.wait(INTERVAL * 8);
    introduce(&mut rig, ORIGIN, 2000);
    assert!(dials_soon(&mut rig, 2000));
}

#[test]
fn the_least_download_limit_is_not_spent_on_the_answers_to_dials() {
    let mut rig = player();
    rig.give(patchswarm_protocol::Input::DownlinkLimit(Some(32_000)));
    rig.connect(ORIGIN, true);
    rig.greet(ORIGIN);
    rig.say(ORIGIN, Message::Peers((100..118).map(|name| contact(name, name)).collect()));
    rig.wait(std::time::Duration::from_secs(5));
    let dials = (100..118).filter(|&name| rig.dials.contains_key(&id(name))).count();
    assert!((1..=3).contains(&dials), "{dials}");
}

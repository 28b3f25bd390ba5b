//! What a peer remembers of where its neighbours were, and what it does not hold against them.

use std::net::SocketAddr;

use patchswarm_protocol::wire::Message;

use crate::rig::{Flaw, INTERVAL, Name, ORIGIN, Rig, id};
use crate::{HONEST, TAKER, keyed_player};

/// Every key has a port of its own.
fn call_from(rig: &mut Rig, name: Name, host: u8) {
    rig.connect_from(name, Some(([10, 0, 0, host], name).into()), false);
    assert!(rig.greet(name), "it was not let in");
}

fn convict(rig: &mut Rig, name: Name) {
    rig.mix(name, 0, Flaw::Bit(0));
    rig.say(ORIGIN, Message::Notice(rig.notice(vec![id(name)])));
}

fn come_back_twice(rig: &mut Rig, host: u8) {
    for name in [20, 21] {
        call_from(rig, name, host);
        convict(rig, name);
    }
}

fn is_asked_for_blocks(rig: &mut Rig, name: Name) -> bool {
    rig.say(name, Message::HaveAll);
    rig.say(name, Message::Status(rig.plain_status()));
    !rig.offer(name, 1).is_empty()
}

#[test]
fn an_address_is_kept_when_its_peer_next_calls_through_a_relay() {
    let mut rig = keyed_player(1);
    let address = SocketAddr::from(([10, 0, 0, 1], 4000));
    for seen_at in [Some(address), None] {
        rig.connect_from(HONEST, seen_at, false);
        assert!(rig.greet(HONEST));
        rig.hang_up(HONEST);
    }
    let contact = rig.node.contacts().into_iter().find(|contact| contact.peer == id(HONEST));
    assert_eq!(contact.unwrap().address.direct, Some(address));
}

/// Promise 4 needs the link: see journal/the-last-percent.md.
#[test]
fn a_newcomer_beside_returning_culprits_is_let_in_but_asked_for_nothing_for_a_while() {
    let mut rig = keyed_player(1);
    come_back_twice(&mut rig, 1);
    call_from(&mut rig, HONEST, 1);
    call_from(&mut rig, TAKER, 2);
    assert!(!is_asked_for_blocks(&mut rig, HONEST));
    assert!(is_asked_for_blocks(&mut rig, TAKER));
    rig.hang_up(TAKER);
    (0..4).for_each(|_| rig.key_round(ORIGIN));
    assert!(is_asked_for_blocks(&mut rig, HONEST));
}

#[test]
fn a_crowd_of_culprits_behind_one_router_has_not_come_back() {
    let mut rig = keyed_player(1);
    (20..24).for_each(|name| call_from(&mut rig, name, 1));
    (20..24).for_each(|name| convict(&mut rig, name));
    call_from(&mut rig, HONEST, 1);
    assert!(is_asked_for_blocks(&mut rig, HONEST));
}

#[test]
fn an_address_that_an_older_neighbour_shares_is_not_held_against_anyone() {
    let mut rig = keyed_player(1);
    call_from(&mut rig, TAKER, 1);
    rig.wait(INTERVAL);
    come_back_twice(&mut rig, 1);
    call_from(&mut rig, HONEST, 1);
    assert!(is_asked_for_blocks(&mut rig, HONEST));
}

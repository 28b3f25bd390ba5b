//! What a peer remembers of where its neighbours were, and where culprits keep coming from.

use std::net::SocketAddr;

use patchswarm_protocol::wire::Message;

use crate::rig::{Flaw, INTERVAL, Name, ORIGIN, Rig, id};
use crate::{HONEST, TAKER, keyed_player};

/// Every key has a port of its own.
fn calls_from(rig: &mut Rig, name: Name, host: u8) -> bool {
    rig.connect_from(name, Some(([10, 0, 0, host], name).into()), false);
    rig.greet(name)
}

fn convict(rig: &mut Rig, name: Name) {
    rig.mix(name, 0, Flaw::Bit(0));
    rig.say(ORIGIN, Message::Notice(rig.notice(vec![id(name)])));
    assert_eq!(rig.link_to(name), None);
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

#[test]
fn a_culprit_that_keeps_coming_back_is_sent_on_for_a_while() {
    let mut rig = keyed_player(1);
    for name in [20, 21] {
        assert!(calls_from(&mut rig, name, 1));
        convict(&mut rig, name);
    }
    assert!(!calls_from(&mut rig, 22, 1));
    assert!(calls_from(&mut rig, HONEST, 2));
    rig.wait(INTERVAL * 4);
    assert!(calls_from(&mut rig, TAKER, 1), "the wait never ends");
}

#[test]
fn a_crowd_of_culprits_behind_one_router_has_not_come_back() {
    let mut rig = keyed_player(1);
    assert!((20..24).all(|name| calls_from(&mut rig, name, 1)));
    (20..24).for_each(|name| convict(&mut rig, name));
    assert!(calls_from(&mut rig, HONEST, 1));
}

#[test]
fn an_address_that_an_old_neighbour_shares_is_not_kept_out() {
    let mut rig = keyed_player(1);
    assert!(calls_from(&mut rig, HONEST, 1));
    rig.wait(INTERVAL * 3);
    for name in [20, 21] {
        assert!(calls_from(&mut rig, name, 1));
        convict(&mut rig, name);
    }
    assert!(calls_from(&mut rig, TAKER, 1));
}

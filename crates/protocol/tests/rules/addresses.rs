//! What a peer remembers of where its neighbours were, and what it does not hold against them.

use std::net::SocketAddr;

use patchswarm_protocol::wire::Message;

use crate::rig::{Flaw, ORIGIN, id};
use crate::{HONEST, keyed_player};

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
fn a_peer_that_shares_an_address_with_returning_culprits_is_let_in() {
    let mut rig = keyed_player(1);
    for name in (20..30).chain([HONEST]) {
        rig.connect_from(name, Some(([10, 0, 0, 1], name).into()), false);
        assert!(rig.greet(name));
        if name != HONEST {
            rig.mix(name, 0, Flaw::Bit(0));
            rig.say(ORIGIN, Message::Notice(rig.notice(vec![id(name)])));
        }
    }
}

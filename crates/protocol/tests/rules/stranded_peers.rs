//! Peers that reach no origin are told of a way out, and are called by those who may be one.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Address, Contact, Hello, Message};

use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

fn contact(name: Name) -> Contact {
    let address = Address { direct: Some(([127, 0, 0, 1], name).into()), home: None };
    Contact { peer: id(name), address, seeder: false }
}

#[test]
fn an_isolated_asker_is_told_of_former_neighbours_but_of_no_gossip() {
    let mut rig = keyed_player(1);
    assert!(rig.link(HONEST));
    rig.hang_up(HONEST);
    rig.connect(ATTACKER, true);
    rig.greet(ATTACKER);
    rig.say(ATTACKER, Message::Peers(vec![contact(50)]));

    rig.connect(TAKER, false);
    let hello = Hello { isolated: true, ..rig.hello(Some(rig.launch.ticket(TAKER)), false) };
    rig.say(TAKER, Message::Hello(hello));
    rig.say(TAKER, Message::GetPeers);
    let named = rig.take(TAKER, |message| match message {
        Message::Peers(contacts) => Some(contacts.clone()),
        _ => None,
    });
    assert_eq!(named.concat(), [contact(ATTACKER), contact(HONEST)]);
}

#[test]
fn a_peer_with_links_enough_still_calls_a_contact_that_no_origin_has_named() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    (10..20).for_each(|name| assert!(rig.link(name)));
    rig.connect(ORIGIN, true);
    rig.greet(ORIGIN);
    rig.say(ORIGIN, Message::Peers(vec![contact(50)]));
    rig.key_round(ORIGIN);
    rig.connect(HONEST, true);
    rig.greet(HONEST);
    rig.say(HONEST, Message::Peers(vec![contact(50), contact(51)]));
    rig.wait(INTERVAL / 4);
    assert_eq!([50, 51].map(|name| rig.dials.get(&id(name)).copied()), [None, Some(1)]);
}

/// Any of them may have only just started.
#[test]
fn an_isolated_peer_goes_round_a_dozen_silent_contacts_in_under_two_intervals() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    (10..14).for_each(|name| assert!(rig.link(name)));
    rig.restart();
    rig.connect(ATTACKER, true);
    rig.greet(ATTACKER);
    let address = Address { direct: None, home: Some(0.into()) };
    let named = (50..58).map(|name| Contact { address, ..contact(name) });
    rig.say(ATTACKER, Message::Peers(named.collect()));
    rig.wait(INTERVAL * 6);
    rig.dials.clear();
    rig.wait(INTERVAL * 3 / 2);
    assert!((10..14).chain(50..58).all(|name| rig.dials.contains_key(&id(name))));
}

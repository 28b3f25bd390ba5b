//! A seeder that calls an origin over a private network.

use std::net::SocketAddr;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, Role};

use crate::rig::{Launch, ORIGIN, Rig, id};
use crate::{HONEST, TAKER};

const PRIVATE: &str = "10.0.0.2:7400";
const PUBLIC: &str = "198.51.100.2:7400";

fn at(address: &str) -> SocketAddr {
    address.parse().unwrap()
}

#[test]
fn it_names_its_public_address_to_that_origin_only() {
    for (origin, is_told) in [("10.0.0.1:7400", true), ("198.51.100.1:7400", false)] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
        rig.give(Input::OwnAddress(at(PUBLIC)));
        rig.connect_from(ORIGIN, Some(at(origin)), true);
        rig.greet(ORIGIN);
        assert_eq!(rig.sent.contains(&(ORIGIN, Message::PublicAddress(at(PUBLIC)))), is_told);
    }
}

#[test]
fn the_origin_passes_that_on_to_the_internet_and_believes_nobody_there() {
    let (stranger, far, near) = ("192.0.2.9:7400", "203.0.113.5:1", "10.0.0.5:1");
    for (seeder, player, named) in
        [(PRIVATE, far, PUBLIC), (PRIVATE, near, PRIVATE), (stranger, far, stranger)]
    {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
        rig.connect_from(HONEST, Some(at(seeder)), false);
        rig.say(HONEST, Message::Hello(rig.hello(Some(rig.launch.ticket(HONEST)), true)));
        rig.say(HONEST, Message::PublicAddress(at(PUBLIC)));
        rig.connect_from(TAKER, Some(at(player)), false);
        rig.greet(TAKER);
        let told = rig.take(TAKER, |message| match message {
            Message::Peers(all) => all.iter().find(|it| it.peer == id(HONEST))?.address.direct,
            _ => None,
        });
        assert_eq!(told, [at(named)]);
    }
}

//! A stranger at a source's relay. An input's first byte says how far it behaves.

use std::sync::LazyLock;

use patchswarm_net::Network;

use super::raw::{self, PING, PONG, TO_RELAY, frame, secret};
use super::{initials, origin, say};
use crate::tagged;

const REQUEST: u8 = 0;
const PROOF: u8 = 1;
const MESSAGES: u8 = 2;

static ORIGIN: LazyLock<Network> = LazyLock::new(origin);

pub fn run(input: &[u8]) {
    let (relay, own) = (ORIGIN.local_addr(), secret(0));
    match input {
        [REQUEST, bytes @ ..] => say(raw::open(relay), bytes),
        [PROOF, bytes @ ..] => say(raw::challenged(relay, &own).unwrap().0, bytes),
        [MESSAGES, bytes @ ..] => {
            // A second connection of the same key takes its frames, and hands them back at its end.
            let mut older = raw::join(relay, &own).unwrap();
            say(raw::join(relay, &own).unwrap(), bytes);
            assert!(raw::is_served(&mut older));
        }
        _ => {}
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (relay, owner, own) = (ORIGIN.local_addr(), ORIGIN.id(), secret(0).public());
    let to_owner = |datagram: &[u8]| frame(true, &[&[TO_RELAY], &owner, &[0], datagram]);
    let [short, full] = initials();
    let messages = [
        to_owner(&short),
        to_owner(&full),
        to_owner(&raw::probe(owner)),
        frame(true, &[&[TO_RELAY + 1], &owner, &[0, 0, 9], &[0x0b; 30]]),
        frame(true, &[&[TO_RELAY + 1], own.as_bytes(), &[0, 0, 9], &[0x0b; 30]]),
        frame(true, &[&[PING], &[0; 8]]),
        frame(true, &[&[PONG], &[0; 8]]),
    ];
    let mut seeds = vec![
        tagged(REQUEST, raw::request(relay)),
        tagged(REQUEST, "GET /key HTTP/1.1\r\nHost: origin\r\n\r\n"),
        tagged(PROOF, raw::challenged(relay, &secret(0)).unwrap().1),
        tagged(MESSAGES, messages.concat()),
    ];
    seeds.extend(messages.map(|message| tagged(MESSAGES, message)));
    seeds
}

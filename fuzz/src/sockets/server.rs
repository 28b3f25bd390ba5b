//! A stranger at a source's TCP port. An input's first byte says how far it behaves.

use std::sync::LazyLock;

use super::raw::{self, PING, frame, key};
use super::{Victim, calls, origin, say};
use crate::tagged;

const REQUEST: u8 = 0;
const PROOF: u8 = 1;
const RELAYED: u8 = 2;
const TUNNELLED: u8 = 3;

static ORIGIN: LazyLock<Victim> = LazyLock::new(origin);

pub fn run(input: &[u8]) {
    let relay = ORIGIN.local_addr();
    match input {
        [REQUEST, bytes @ ..] => say(raw::open(relay), bytes),
        [PROOF, bytes @ ..] => say(raw::challenged(relay, 0).0, bytes),
        [RELAYED, bytes @ ..] => {
            // A second connection of the same key takes its frames, and hands them back at its end.
            let mut older = raw::join(relay, 0).unwrap();
            say(raw::join(relay, 0).unwrap(), bytes);
            assert!(raw::is_served(&mut older));
        }
        [TUNNELLED, bytes @ ..] => {
            say(raw::upgraded(relay, "tunnel"), bytes);
            assert!(raw::is_served(&mut raw::upgraded(relay, "tunnel")));
        }
        _ => {}
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let tunnelled_look = [&[0x0b, 9, 80][..], &[0; 80]].concat();
    let others = [raw::probe(ORIGIN.id()), tunnelled_look, vec![0x20; 40]];
    let datagrams = [calls().as_slice(), &others].concat();
    let mut seeds = vec![
        tagged(REQUEST, raw::request("relay")),
        tagged(REQUEST, raw::request("tunnel")),
        tagged(REQUEST, "GET /key HTTP/1.1\r\nHost: origin\r\n\r\n"),
        tagged(PROOF, raw::challenged(ORIGIN.local_addr(), 0).1),
        tagged(RELAYED, [frame(&[&key(0), &[0x0b; 30]]), PING.into()].concat()),
    ];
    seeds.extend(datagrams.iter().map(|it| tagged(TUNNELLED, frame(&[it]))));
    seeds
}

//! A hostile relay, as a false seeder runs. An input's first byte says how far it behaves.

use std::io::Write;

use super::raw::{self, PING, SWITCHING, frame, key, read_frame};
use super::{calls, player, say};
use crate::tagged;

const ANSWER: u8 = 0;
const CHALLENGE: u8 = 1;
const FRAMES: u8 = 2;

/// A player pauses before it calls a relay again, so each input has a new one.
pub fn run(input: &[u8]) {
    let [how, bytes @ ..] = input else { return };
    let (signals, relay) = raw::sockets();
    let player = player(relay.local_addr().unwrap().to_string());
    raw::lure(&signals);
    match *how {
        ANSWER => say(raw::accept(&relay), bytes),
        CHALLENGE => say(raw::accept(&relay), &[SWITCHING, bytes].concat()),
        _ => {
            let mut client = raw::welcome(&relay);
            client.write_all(&frame(&[&key(0), &raw::probe(player.id())])).unwrap();
            while !read_frame(&mut client).unwrap().ends_with(&raw::ECHO) {}
            say(client, bytes);
        }
    }
    super::await_echo(&player);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let datagrams =
        [calls().as_slice(), &[raw::probe(player("127.0.0.1:9".into()).id()), vec![0x20; 40]]]
            .concat();
    let frames = datagrams.iter().map(|it| frame(&[&key(0), it])).chain([PING.into()]);
    let mut seeds = vec![
        tagged(ANSWER, raw::greeting(&key(9))),
        tagged(CHALLENGE, frame(&[&key(9), &[7; 16]])),
    ];
    seeds.extend(frames.map(|frame| tagged(FRAMES, frame)));
    seeds
}

//! The signals by which peers meet, sent to an origin with a true cookie and to a player with its token.
//!
//! An input is a list of signals, each after its kind and its length.

use std::net::{SocketAddr, UdpSocket};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use ed25519_dalek::Signer;
use patchswarm_net::Network;

use super::raw::{self, ECHO, secret};
use super::{Victim, ask, await_echo, origin, player};

/// The rest of a request, after its token and cookie.
const REQUEST: u8 = 0;
/// A reach, which we sign and register under a key that the first byte chooses.
const REGISTRATION: u8 = 1;
/// The signal's number, and its fields after the token.
const INTRODUCTION: u8 = 2;
/// All of it, to both.
const BARE: u8 = 3;

/// So many fit in a socket's buffer.
const SIGNALS_MAX: usize = 32;
const TOKEN: [u8; 8] = [7; 8];

static ORIGIN: LazyLock<Victim> = LazyLock::new(origin);

/// With the socket of its origin, which we play, and its token there.
static PLAYER: LazyLock<(Victim, UdpSocket, [u8; 8])> = LazyLock::new(|| {
    let (socket, mut request) = (raw::sockets().0, [0; 256]);
    let player = player(socket.local_addr().unwrap().to_string());
    socket.recv(&mut request).unwrap();
    (player, socket, *request[2..].first_chunk().unwrap())
});

pub fn run(mut input: &[u8]) {
    let (stranger, cookie) = stranger();
    let (player, _, token) = &*PLAYER;
    let send = |to: &Network, parts: &[&[u8]]| {
        stranger.send_to(&[&[0x0b], &parts.concat()[..]].concat(), to.local_addr()).unwrap();
    };
    for _ in 0..SIGNALS_MAX {
        let [kind, len, rest @ ..] = input else { break };
        let body;
        (body, input) = rest.split_at(rest.len().min((*len).into()));
        match (*kind, body) {
            (REQUEST, _) => send(&ORIGIN, &[&[0], &TOKEN, &cookie, body, &[0; 30]]),
            (REGISTRATION, [name, reach @ ..]) => {
                let key = secret((*name).into());
                let signed =
                    [b"patchswarm registration\0\0", &TOKEN[..], &cookie, reach, &[1]].concat();
                let (public, signature) = (key.verifying_key(), key.sign(&signed).to_bytes());
                send(
                    &ORIGIN,
                    &[&[0], &TOKEN, &cookie, &[1], public.as_bytes(), reach, &signature, &[1]],
                );
            }
            (INTRODUCTION, [number, fields @ ..]) => {
                send(player, &[&[*number], token, fields, &[0; 40]]);
            }
            (BARE, _) => [&*ORIGIN, player].into_iter().for_each(|to| send(to, &[body])),
            _ => {}
        }
    }
    [&*ORIGIN, player].into_iter().for_each(|it| await_echo(it));
}

/// Each has another address, since an origin rations what one may ask. Also returns its cookie.
fn stranger() -> (UdpSocket, [u8; 8]) {
    static COUNT: AtomicU16 = AtomicU16::new(0);
    let [high, low] = COUNT.fetch_add(1, Relaxed).to_be_bytes();
    let socket = UdpSocket::bind(SocketAddr::from(([127, 1, high % 16, low], 0))).unwrap();
    let look = [&[0x0b, 0][..], &[0; 46]].concat();
    let sighting = ask(&socket, &ORIGIN, &look, |answer| answer.starts_with(&[0x0b, 1]));
    (socket, *sighting[10..].first_chunk().unwrap())
}

pub fn seeds() -> Vec<Vec<u8>> {
    let signal =
        |kind, parts: &[&[u8]]| [vec![kind, parts.concat().len() as u8], parts.concat()].concat();
    let (nonce, key, seen) = (&[2; 8][..], secret(0).verifying_key(), &[0, 127, 0, 0, 9, 80][..]);
    let ipv6 = [&[1, 0, 0, 1, 0x20][..], &[1; 16]].concat();
    let reaches = [&[1, 0, 0, 0][..], &[2, 0, 0, 0], &[2, 1, 80, 1, 10, 0, 0, 1, 80, 0], &ipv6];
    let mut seeds = vec![signal(BARE, &[&ECHO[1..]])];
    let knock = signal(REQUEST, &[&[5], &seen[1..]]);
    seeds.push([knock, signal(REQUEST, &[&[6]]), signal(INTRODUCTION, &[&[7], nonce])].concat());
    for (way, reach) in (0..).zip(reaches) {
        // No public address. Some are hidden, and some name a spare port.
        let (reach, spare) = (&[reach, &[0, way / 2]].concat()[..], &[way % 2, 80][..]);
        let call = [&[2], nonce, &[9; 32], key.as_bytes(), reach, &[way, 1, 1], spare];
        let meeting = [
            signal(REGISTRATION, &[&[0], reach]),
            signal(REQUEST, &call),
            signal(REQUEST, &[&[3], nonce, &[1], spare]),
        ];
        let permit = [nonce, &[way], key.as_bytes(), seen, reach, &[way % 2, way / 3]].concat();
        let introductions = [
            signal(INTRODUCTION, &[&[1], nonce, seen, &[1, 2]]),
            signal(INTRODUCTION, &[&[2], &permit]),
            signal(INTRODUCTION, &[&[3], &permit]),
        ];
        seeds.extend([meeting.concat(), introductions.concat()]);
    }
    seeds
}

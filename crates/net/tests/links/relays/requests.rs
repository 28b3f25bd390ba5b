//! What a stranger may send to a relay.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use rand::{SeedableRng, rngs::StdRng};
use tokio::task::spawn_blocking;

use super::{
    origin_that,
    raw::{self, PING, frame, is_served, join, key},
};
use crate::{mutation::mutate, peer::panics};

/// Returns once the relay has dealt with these bytes and hung up.
fn say(mut stream: TcpStream, bytes: &[u8]) {
    stream.write_all(bytes).ok();
    stream.shutdown(Shutdown::Write).ok();
    stream.read_to_end(&mut Vec::new()).ok();
}

#[tokio::test]
async fn no_request_line_makes_a_relay_panic() {
    let (before, origin) = (panics(), origin_that(|_| true).await);
    let relay = origin.network.local_addr();
    for line in ["GET /ping", "GET /<", "GET a/b", "GET http://", "GET /\u{e9}`", "# /relay"] {
        let request = raw::request("relay").replace("GET /6/relay", line);
        spawn_blocking(move || say(raw::open(relay), request.as_bytes())).await.unwrap();
        assert_eq!(panics(), before, "{line}");
    }
}

#[tokio::test]
async fn no_mutated_request_proof_or_frame_makes_a_relay_panic() {
    let (before, origin) = (panics(), origin_that(|_| true).await);
    let (relay, owner) = (origin.network.local_addr(), origin.network.id());
    let attack = move || {
        let rng = &mut StdRng::seed_from_u64(1);
        let call = [&b"\xc0ps\0\x06\x08a number\0\0a cookie\0\x09"[..], &[0x16; 9]].concat();
        let datagrams = [call, vec![0x20; 40], raw::probe(owner)];
        let frames = |key: &[u8]| {
            [datagrams.each_ref().map(|it| frame(&[key, it])).concat(), PING.into()].concat()
        };
        for kind in ["relay", "tunnel"].iter().cycle().take(500) {
            say(raw::open(relay), &mutate(rng, raw::request(kind).as_bytes()));
            let (stream, proof) = raw::challenged(relay, 0);
            say(stream, &mutate(rng, &proof));
            say(join(relay, 0).unwrap(), &mutate(rng, &frames(&key(0))));
            say(raw::upgraded(relay, "tunnel"), &mutate(rng, &frames(&[])));
        }
        assert!(join(relay, 0).is_some());
    };
    spawn_blocking(attack).await.unwrap();
    assert_eq!(panics(), before);
}

#[tokio::test]
async fn a_key_that_is_expelled_loses_the_seat_that_it_had() {
    let is_expelled = Arc::new(AtomicBool::new(false));
    let (expel, culprit) = (is_expelled.clone(), key(1));
    let origin = origin_that(move |key| key != culprit || !is_expelled.load(Relaxed)).await;
    let relay = origin.network.local_addr();
    let clients = move || {
        let [mut culprit, mut other] = [1, 2].map(|it| join(relay, it).unwrap());
        assert!(is_served(&mut culprit));
        expel.store(true, Relaxed);
        assert!(!is_served(&mut culprit) && is_served(&mut other));
        assert!(join(relay, 1).is_none());
    };
    spawn_blocking(clients).await.unwrap();
}

/// At a megabit a second, a flood would otherwise draw thousands of answers in each.
#[tokio::test]
async fn a_flood_of_pings_gets_few_answers() {
    let origin = origin_that(|_| true).await;
    let (relay, start) = (origin.network.local_addr(), std::time::Instant::now());
    let flood = move || {
        let mut tunnel = raw::upgraded(relay, "tunnel");
        tunnel.write_all(&PING.repeat(1_000)).unwrap();
        tunnel.read_exact(&mut [0; 2 * 60]).unwrap();
    };
    spawn_blocking(flood).await.unwrap();
    assert!(start.elapsed().as_secs() >= 1);
}

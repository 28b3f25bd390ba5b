//! What a stranger may send to a relay.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

use patchswarm_net::{Config, RelayService, is_contained_panic};
use rand::{SeedableRng, rngs::StdRng};
use tokio::task::spawn_blocking;

use super::{
    origin,
    raw::{self, PING, PONG, TO_RELAY, frame, is_served, join, secret},
};
use crate::{
    mutation::mutate,
    peer::{Peer, config, panics},
};

/// Returns once the relay has dealt with these bytes and hung up.
fn say(mut stream: TcpStream, bytes: &[u8]) {
    stream.write_all(bytes).ok();
    stream.shutdown(Shutdown::Write).ok();
    stream.read_to_end(&mut Vec::new()).ok();
}

async fn origin_that(allows: impl Fn([u8; 32]) -> bool + Send + Sync + 'static) -> Peer {
    let service = RelayService { is_origin: true, client_limit: 1 << 20, allow: Arc::new(allows) };
    Peer::start(Config { serve_relay: Some(service), ..config(1) }).await
}

#[tokio::test]
async fn no_request_line_makes_a_relay_panic() {
    let (before, origin) = (panics(), origin(Vec::new()).await);
    let relay = origin.network.local_addr();
    for line in ["GET /ping", "GET /<", "GET a/b", "GET http://", "GET /\u{e9}`", "# /relay"] {
        let request = raw::request(relay).replace("GET /tunnel/relay", line);
        spawn_blocking(move || say(raw::open(relay), request.as_bytes())).await.unwrap();
        assert_eq!(panics(), before, "{line}");
    }
}

#[tokio::test]
async fn no_mutated_request_proof_or_message_makes_a_relay_panic() {
    let (before, origin) = (panics(), origin(Vec::new()).await);
    let (relay, owner) = (origin.network.local_addr(), origin.network.id());
    let attack = move || {
        let (rng, own) = (&mut StdRng::seed_from_u64(1), secret(0));
        let messages = [
            frame(true, &[&[TO_RELAY], &owner, &[0], &[0xc0; 200]]),
            frame(true, &[&[TO_RELAY + 1], own.public().as_bytes(), &[0, 0, 9], &[0x0b; 30]]),
            frame(true, &[&[PING], &[0; 8]]),
            frame(true, &[&[PONG], &[0; 8]]),
        ];
        for _ in 0..500 {
            say(raw::open(relay), &mutate(rng, raw::request(relay).as_bytes()));
            let (stream, proof) = raw::challenged(relay, &own).unwrap();
            say(stream, &mutate(rng, &proof));
            say(join(relay, &own).unwrap(), &mutate(rng, &messages.concat()));
        }
        assert!(is_served(&mut join(relay, &own).unwrap()));
    };
    spawn_blocking(attack).await.unwrap();
    assert_eq!(panics(), before);
}

/// The owner's own code stands in for a parser's bug, before a client is seated and after.
#[tokio::test]
async fn a_panic_while_a_relay_serves_one_client_costs_only_that_client() {
    let (is_cursed, fatal) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicU32::new(0)));
    let (curse, count, before) = (is_cursed.clone(), fatal.clone(), panics());
    let origin = origin_that(move |key| {
        if key == *secret(1).public().as_bytes() && is_cursed.load(Relaxed) {
            count.fetch_add(u32::from(!is_contained_panic()), Relaxed);
            panic!("this one is meant");
        }
        true
    })
    .await;
    let relay = origin.network.local_addr();
    let clients = move || {
        let [mut cursed, mut other] = [1, 2].map(|it| join(relay, &secret(it)).unwrap());
        curse.store(true, Relaxed);
        assert!(join(relay, &secret(1)).is_none());
        assert!(!is_served(&mut cursed) && is_served(&mut other));
        curse.store(false, Relaxed);
        assert!(is_served(&mut join(relay, &secret(1)).unwrap()));
    };
    spawn_blocking(clients).await.unwrap();
    assert_eq!((panics() - before, fatal.load(Relaxed)), (2, 0));
}

#[tokio::test]
async fn a_key_that_is_expelled_loses_the_seat_that_it_had() {
    let is_expelled = Arc::new(AtomicBool::new(false));
    let (expel, culprit) = (is_expelled.clone(), *secret(1).public().as_bytes());
    let origin = origin_that(move |key| key != culprit || !is_expelled.load(Relaxed)).await;
    let relay = origin.network.local_addr();
    let clients = move || {
        let [mut culprit, mut other] = [1, 2].map(|it| join(relay, &secret(it)).unwrap());
        assert!(is_served(&mut culprit));
        expel.store(true, Relaxed);
        assert!(!is_served(&mut culprit) && is_served(&mut other));
    };
    spawn_blocking(clients).await.unwrap();
}

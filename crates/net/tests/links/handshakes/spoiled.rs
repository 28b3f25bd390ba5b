//! Handshakes that are spoiled on their way, at real peers. `fuzz/` spoils far more, with no sockets.

use std::time::Duration;

use patchswarm_net::{
    Address, Config,
    handshake::{Body, Datagram},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{net::UdpSocket, time::timeout};

use crate::{
    mutation::mutate,
    peer::{Peer, config, panics},
};

/// Of each kind of datagram.
const SPOILED: u32 = 400;

/// Spoils either the flight, in a datagram that is well formed, or the whole datagram.
fn spoil(rng: &mut StdRng, bytes: &[u8]) -> Vec<u8> {
    let datagram = Datagram::decode(bytes).unwrap();
    match datagram.body {
        _ if rng.random_bool(0.2) => mutate(rng, &datagram.encode()),
        Body::Call(cookie, flight) => {
            datagram.reply(Body::Call(cookie, &mutate(rng, flight))).encode()
        }
        Body::Answer(flight) => datagram.reply(Body::Answer(&mutate(rng, flight))).encode(),
        Body::Finish(flight) => datagram.reply(Body::Finish(&mutate(rng, flight))).encode(),
        _ => mutate(rng, bytes),
    }
}

/// One peer dials another through us, until enough datagrams of the chosen kind have been spoiled.
async fn assert_harmless(is_chosen: fn(&Body) -> bool) {
    let start = |key| Peer::start(Config { links_max: 4096, ..config(key) });
    let (before, mut caller, mut callee) = (panics(), start(1).await, start(2).await);
    [&caller, &callee].iter().for_each(|it| it.network.assume_uplink(1_000_000_000));
    let between = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let ends = [&caller, &callee].map(|it| it.network.local_addr());
    let (mut rng, mut spoiled, mut buffer) = (StdRng::seed_from_u64(1), 0, [0; 1500]);
    while spoiled < SPOILED {
        let Ok(read) = timeout(Duration::from_millis(3), between.recv_from(&mut buffer)).await
        else {
            caller.network.dial(
                callee.network.id(),
                Address { direct: between.local_addr().ok(), home: None },
            );
            continue;
        };
        let (len, from) = read.unwrap();
        let mut bytes = buffer[..len].to_vec();
        if Datagram::decode(&bytes).is_some_and(|it| is_chosen(&it.body)) {
            (bytes, spoiled) = (spoil(&mut rng, &bytes), spoiled + 1);
        }
        between.send_to(&bytes, ends[usize::from(from == ends[0])]).await.unwrap();
    }
    for victim in [&mut caller, &mut callee] {
        let mut honest = Peer::start(config(3)).await;
        honest.dial(victim);
        honest.linked().await;
    }
    assert_eq!(panics(), before);
}

#[tokio::test]
async fn no_mutated_handshake_from_a_caller_causes_a_panic() {
    assert_harmless(|it| matches!(it, Body::Call(cookie, _) if *cookie != [0; 8])).await;
    assert_harmless(|it| matches!(it, Body::Finish(_))).await;
}

#[tokio::test]
async fn no_mutated_handshake_from_a_peer_that_we_dial_causes_a_panic() {
    assert_harmless(|it| matches!(it, Body::Cookie(_))).await;
    assert_harmless(|it| matches!(it, Body::Answer(_))).await;
}

//! What a hostile relay may send to its client.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpListener, UdpSocket},
};

use futures_util::StreamExt;
use iroh::PublicKey;
use patchswarm_net::{Config, Lane};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::task::spawn_blocking;

use super::{
    connect,
    raw::{self, CONFIRMS, FROM_RELAY, PING, PONG, frame, read_frame, secret},
};
use crate::{
    heap::Gauge,
    mutation::mutate,
    peer::{Peer, config, panics, pattern},
    planted::{await_panic, plant, survive},
};

/// Has iroh's client read all that `spoil` makes of a proper answer, so many times.
async fn serve(rounds: usize, mut spoil: impl FnMut(String) -> Vec<u8> + Send + 'static) {
    let (before, listener) = (panics(), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let relay = std::thread::spawn(move || {
        for mut client in listener.incoming().take(rounds).map(Result::unwrap) {
            let answer = spoil(raw::answer(&mut client));
            client.write_all(&answer).ok();
            client.shutdown(Shutdown::Write).ok();
            client.read_to_end(&mut Vec::new()).ok();
        }
    });
    for _ in 0..rounds {
        if let Some(mut client) = connect(url.clone()).await {
            while let Some(Ok(_)) = client.next().await {}
        }
    }
    spawn_blocking(|| relay.join().unwrap()).await.unwrap();
    assert_eq!(panics(), before);
}

#[tokio::test]
async fn no_answer_from_a_relay_harms_its_client() {
    let gauge = Gauge::new();
    serve(1, |answer| answer.replace("Accept: ", "Accept: AAAAAAAA").into()).await;
    serve(1, |answer| answer.replace("=\r\n", "A\r\n").into()).await;
    serve(1, |answer| answer.replace("Upgrade: ", &"a".repeat(4 << 20)).into()).await;
    assert!(gauge.peak_mib() < 2);
}

#[tokio::test]
async fn no_mutated_answer_or_message_makes_a_relays_client_panic() {
    let (mut rng, key) = (StdRng::seed_from_u64(1), secret(0).public());
    let messages = [
        frame(false, &[&[0], &[7; 16]]),
        frame(false, &[&[CONFIRMS]]),
        frame(false, &[&[FROM_RELAY], key.as_bytes(), &[0], &[0xc0; 20]]),
        frame(false, &[&[FROM_RELAY + 1], key.as_bytes(), &[0, 0, 9], &[0x0b; 30]]),
        frame(false, &[&[FROM_RELAY + 2], key.as_bytes()]),
        frame(false, &[&[PING], &[0; 8]]),
        frame(false, &[&[PONG], &[0; 8]]),
        frame(false, &[&[PONG + 2], &[0; 8]]),
        frame(false, &[&[PONG + 3, 1]]),
    ]
    .concat();
    let spoil = move |answer: String| match rng.random_bool(0.3) {
        true => [mutate(&mut rng, answer.as_bytes()), messages.clone()].concat(),
        false => [answer.into_bytes(), mutate(&mut rng, &messages)].concat(),
    };
    serve(2_000, spoil).await;
}

/// A player whose only origin is a relay of ours, with that one's sockets.
async fn player() -> (Peer, UdpSocket, TcpListener) {
    let (signals, relay) = raw::sockets();
    let relays = vec![relay.local_addr().unwrap().to_string()];
    (Peer::start(Config { relays, ..config(1) }).await, signals, relay)
}

/// The first strikes while the client dials, and the second once it is connected.
#[test]
fn a_panic_in_a_relays_client_costs_only_that_connection() {
    survive("relay", async {
        let (mut player, signals, relay) = player().await;
        let mut bystander = Peer::start(config(2)).await;
        let (link, _) = player.link(&mut bystander).await;
        let probe = raw::relayed_probe(player.network.id());
        let attack = move || {
            plant("server_handshake: started");
            raw::lure(&signals);
            let _first = raw::welcome(&relay);
            await_panic();
            plant("received msg");
            let mut second = raw::welcome(&relay);
            second.write_all(&probe).unwrap();
            await_panic();
            let mut third = raw::welcome(&relay);
            third.write_all(&probe).unwrap();
            while !read_frame(&mut third).unwrap().ends_with(&raw::ECHO) {}
        };
        spawn_blocking(attack).await.unwrap();
        player.network.send(link, Lane::Control, pattern(10));
        assert_eq!(bystander.frame().await, (Lane::Control, pattern(10)));
    });
}

#[tokio::test]
async fn a_relay_that_names_ever_new_senders_cannot_fill_its_client() {
    let ((_player, signals, relay), gauge) = (player().await, Gauge::new());
    let attack = move || {
        raw::lure(&signals);
        let mut client = raw::welcome(&relay);
        let mut keys = std::iter::repeat_with(rand::random::<[u8; 32]>)
            .filter(|key| PublicKey::from_bytes(key).is_ok());
        for _ in 0..1_000 {
            let datagram = |key: [u8; 32]| frame(false, &[&[FROM_RELAY], &key, &[0, 0]]);
            let mut bytes: Vec<_> = keys.by_ref().take(200).flat_map(datagram).collect();
            bytes.extend(frame(false, &[&[PING], &[0; 8]]));
            client.write_all(&bytes).unwrap();
            loop {
                match &read_frame(&mut client).unwrap()[..] {
                    [PONG, ..] => break,
                    [PING, data @ ..] => client.write_all(&frame(false, &[&[PONG], data])).unwrap(),
                    _ => {}
                }
            }
        }
    };
    spawn_blocking(attack).await.unwrap();
    assert!(gauge.peak_mib() < 10, "{} MiB", gauge.peak_mib());
}

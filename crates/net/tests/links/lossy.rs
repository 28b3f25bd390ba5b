//! Handshakes over a path that loses and delays packets.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use patchswarm_net::{Address, Config, Event, Lane};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{net::UdpSocket, task::JoinSet, time::sleep};

use crate::peer::{Peer, config, panics, pattern};

/// Passes packets between `server` and one caller, losing a quarter and holding the rest a while.
async fn mangle(socket: UdpSocket, server: SocketAddr, seed: u64) -> std::io::Result<()> {
    let (socket, mut rng) = (Arc::new(socket), StdRng::seed_from_u64(seed));
    let (mut caller, mut buffer) = (server, [0; 1500]);
    loop {
        let (len, from) = socket.recv_from(&mut buffer).await?;
        caller = if from == server { caller } else { from };
        let to = if from == server { caller } else { server };
        let delay = Duration::from_millis(rng.random_range(0..120));
        let (socket, packet) = (socket.clone(), buffer[..len].to_vec());
        if rng.random_bool(0.75) {
            tokio::spawn(async move {
                sleep(delay).await;
                socket.send_to(&packet, to).await
            });
        }
    }
}

/// QUIC once panicked here, in most runs: see `vendor/README.md`.
#[tokio::test]
async fn troubled_handshakes_harm_neither_end() {
    const CALLERS: u8 = 200;
    let before = panics();
    let server = Peer::start(Config { links_max: 2_000, ..config(0) }).await;
    let (id, address) = (server.network.id(), server.network.local_addr());
    let mut callers = JoinSet::new();
    for number in 1..=CALLERS {
        callers.spawn(async move {
            let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
            let direct = socket.local_addr().ok();
            tokio::spawn(mangle(socket, address, number.into()));
            let mut caller = Peer::start(config(number)).await;
            caller.network.dial(id, Address { direct, home: None });
            let Event::Linked { link, .. } = caller.wait(Some).await else { return false };
            for _ in 0..100 {
                caller.network.send(link, Lane::Control, pattern(1));
                sleep(Duration::from_millis(20)).await;
            }
            caller.network.shutdown().await;
            true
        });
    }
    // On an overloaded machine, timers and new data come due together.
    tokio::spawn(async {
        loop {
            std::thread::sleep(Duration::from_millis(30));
            sleep(Duration::from_millis(1)).await;
        }
    });
    assert!(callers.join_all().await.contains(&true));
    server.network.shutdown().await;
    assert_eq!(panics(), before);
}

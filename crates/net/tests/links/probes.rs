//! What a peer makes of an origin whose TCP port answers when its handshake has not.

use std::{net::SocketAddr, time::Duration};

use futures_util::future::join_all;
use patchswarm_net::{Address, Config, Found};
use rand::{SeedableRng, rngs::StdRng};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, UdpSocket},
    time::{Instant, sleep},
};

use crate::{
    mutation::mutate,
    peer::{Peer, config, panics},
};

/// Answers one request, after a delay.
async fn answer(listener: TcpListener, delay: Duration, rest: &str) {
    let (mut stream, _) = listener.accept().await.unwrap();
    stream.read_buf(&mut Vec::with_capacity(256)).await.unwrap();
    sleep(delay).await;
    stream.write_all(format!("HTTP/1.1 200 OK\r\n{rest}").as_bytes()).await.unwrap();
}

/// Passes packets between `server` and one caller, once the cut has ended.
async fn forward(socket: UdpSocket, server: SocketAddr, cut: Duration) {
    let (mut caller, mut buffer, healed_at) = (server, [0; 1500], Instant::now() + cut);
    while let Ok((len, from)) = socket.recv_from(&mut buffer).await {
        caller = if from == server { caller } else { from };
        if Instant::now() >= healed_at {
            socket.send_to(&buffer[..len], if from == server { caller } else { server }).await.ok();
        }
    }
}

async fn probe(udp_cut_ms: u64, tcp_delay_ms: u64, rest: &'static str) -> Found {
    probe_with(false, udp_cut_ms, tcp_delay_ms, rest).await
}

/// The player's own origin answers no datagram, so only a link can show it that UDP works.
async fn probe_with(link: bool, udp_cut_ms: u64, tcp_delay_ms: u64, rest: &'static str) -> Found {
    let silent = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let relays = vec![silent.local_addr().unwrap().to_string()];
    let (origin, mut neighbour) = (Peer::start(config(1)).await, Peer::start(config(3)).await);
    let mut player = Peer::start(Config { relays, ..config(2) }).await;
    if link {
        player.link(&mut neighbour).await;
    }
    let (listener, socket) = loop {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()).await {
            break (listener, socket);
        }
    };
    let at = listener.local_addr().unwrap();
    tokio::spawn(answer(listener, Duration::from_millis(tcp_delay_ms), rest));
    tokio::spawn(forward(socket, origin.network.local_addr(), Duration::from_millis(udp_cut_ms)));
    player.network.probe(origin.network.id(), at).await
}

#[tokio::test]
async fn udp_is_blamed_neither_for_a_cut_that_has_healed_nor_for_a_busy_origin() {
    let busy = "Retry-After: 3\r\n\r\n";
    let found =
        tokio::join!(probe(60_000, 0, "\r\n"), probe(2_400, 1_000, "\r\n"), probe(60_000, 0, busy));
    assert_eq!(found, (Found::TcpOnly, Found::Origin, Found::Origin));
}

#[tokio::test]
async fn an_origin_of_another_version_is_known_by_tcp_too() {
    let answer =
        |version| &*format!("Server: patchswarm/{version}\r\n\r\n{}", "ab".repeat(32)).leak();
    let found = tokio::join!(probe(60_000, 0, answer(6)), probe(60_000, 0, answer(61)));
    assert_eq!(found, (Found::TcpOnly, Found::OtherVersion));
}

/// Loss, or a machine that is short of time, can cost a handshake and spare TCP.
#[tokio::test]
async fn udp_is_not_blamed_for_a_lost_handshake_while_a_link_shows_that_it_works() {
    assert_eq!(probe_with(true, 4_000, 0, "\r\n").await, Found::Origin);
}

#[tokio::test]
async fn udp_is_not_blamed_by_a_machine_that_is_too_busy_to_shake_hands() {
    tokio::spawn(async {
        loop {
            sleep(Duration::from_millis(500)).await;
            std::thread::sleep(Duration::from_millis(400));
        }
    });
    assert_eq!(probe(60_000, 0, "\r\n").await, Found::Origin);
}

#[tokio::test]
async fn one_short_pause_does_not_hide_a_firewall() {
    tokio::spawn(async {
        sleep(Duration::from_millis(1500)).await;
        std::thread::sleep(Duration::from_millis(260));
    });
    assert_eq!(probe(60_000, 0, "\r\n").await, Found::TcpOnly);
}

/// A probe asks an address whose relay it is, and so does a dial once UDP is in doubt.
#[tokio::test]
async fn no_mutated_answer_about_a_relays_owner_causes_a_panic() {
    let (before, listener) = (panics(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (at, mut rng) = (listener.local_addr().unwrap(), StdRng::seed_from_u64(1));
    let player = Peer::start(Config { relays: vec![at.to_string()], links_max: 256, ..config(1) });
    let (player, owner) = (player.await.network, [2; 32]);
    let answer = format!(
        "HTTP/1.1 200 OK\r\nServer: patchswarm/6\r\nRetry-After: 3\r\n\r\n{}",
        hex::encode(owner)
    );
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            stream.read_buf(&mut Vec::with_capacity(256)).await.ok();
            stream.write_all(&mutate(&mut rng, answer.as_bytes())).await.ok();
        }
    });
    while !player.doubts_udp() {
        sleep(Duration::from_millis(50)).await;
    }
    (0..60).for_each(|_| player.dial(owner, Address { direct: Some(at), home: None }));
    join_all((0..60).map(|_| player.probe(owner, at))).await;
    assert_eq!(panics(), before);
}

#[tokio::test]
async fn an_origin_that_is_stopping_is_not_taken_for_another_patchs() {
    let (origin, player) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    let probe = || player.network.probe(origin.network.id(), origin.network.local_addr());
    assert_eq!(probe().await, Found::Origin);
    origin.network.leave();
    assert_eq!(probe().await, Found::Nothing);
}

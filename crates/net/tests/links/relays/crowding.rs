//! What one stranger's calls and frames cost a player at another address.
//!
//! Only Linux has more than one address on loopback.
#![cfg(target_os = "linux")]

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    sync::Arc,
    time::{Duration, Instant},
};

use patchswarm_net::{
    Config, RelayService,
    handshake::{Body, Datagram},
};
use socket2::{Domain, Socket, Type};
use tokio::{net::UdpSocket, task::spawn_blocking};

use super::raw::{self, frame, is_served, join, key, read_frame};
use crate::peer::{PATIENCE, Peer, config};

const STRANGER: [u8; 4] = [127, 0, 0, 1];
const PLAYER: [u8; 4] = [127, 0, 0, 2];

async fn seeder(links_max: usize) -> Peer {
    let service =
        RelayService { is_origin: false, client_limit: 1 << 40, allow: Arc::new(|_| true) };
    let seeder = Peer::start(Config { serve_relay: Some(service), links_max, ..config(1) }).await;
    seeder.network.assume_uplink(10_000_000_000);
    seeder
}

/// Returns once the seeder has read them all. Each has an empty flight, and so costs 28 bytes.
fn send_calls(seeder: SocketAddr, count: u64) -> TcpStream {
    let call = |_| Datagram { call: rand::random(), count: 0, body: Body::Call([0; 8], &[]) };
    let frames: Vec<_> = (0..count).map(call).flat_map(|it| frame(&[&it.encode()])).collect();
    let mut tunnel = raw::upgraded(seeder, "tunnel");
    tunnel.write_all(&frames).unwrap();
    assert!(is_served(&mut tunnel));
    tunnel
}

fn connect(seeder: SocketAddr, from: [u8; 4]) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_reuse_address(true).unwrap();
    socket.bind(&SocketAddr::from((from, 0)).into()).unwrap();
    socket.connect(&seeder.into()).unwrap();
    socket.into()
}

fn says_busy(seeder: SocketAddr, to: [u8; 4]) -> bool {
    let (mut stream, mut answer) = (connect(seeder, to), String::new());
    stream.write_all(b"GET /key HTTP/1.1\r\n\r\n").unwrap();
    stream.read_to_string(&mut answer).unwrap();
    answer.contains("Retry-After")
}

/// A seeder with 64 cores has so many places. A call waits for those before it, and fails after 3 s.
#[tokio::test]
async fn one_address_cannot_queue_more_calls_than_a_newcomer_can_wait_for() {
    let mut seeder = seeder(21_844).await;
    let mut player = Peer::start(Config { listen: (PLAYER, 0).into(), ..config(2) }).await;
    let at = seeder.network.local_addr();
    let _tunnel = spawn_blocking(move || send_calls(at, 10_000)).await.unwrap();
    player.link(&mut seeder).await;
}

/// A socket at this address, and so many calls that have their cookies. Each will be refused in its turn.
async fn proved_calls(
    seeder: SocketAddr,
    from: [u8; 4],
    count: usize,
) -> (UdpSocket, Vec<Vec<u8>>) {
    let socket = UdpSocket::bind(SocketAddr::from((from, 0))).await.unwrap();
    socket.connect(seeder).await.unwrap();
    let (mut calls, mut buffer) = (Vec::new(), [0; 1500]);
    for _ in 0..count {
        let call = Datagram { call: rand::random(), count: 0, body: Body::Call([0; 8], &[]) };
        socket.send(&call.encode_padded()).await.unwrap();
        let len = socket.recv(&mut buffer).await.unwrap();
        let Body::Cookie(cookie) = Datagram::decode(&buffer[..len]).unwrap().body else {
            panic!("the seeder sent no cookie")
        };
        calls.push(Datagram { body: Body::Call(cookie, &[]), ..call }.encode());
    }
    (socket, calls)
}

#[tokio::test]
async fn a_newcomers_call_does_not_wait_behind_all_that_a_crowd_has_queued() {
    let seeder = seeder(2_000).await;
    let mut callers = Vec::new();
    for (host, count) in [(3, 30), (4, 30), (5, 30), (6, 30), (7, 1)] {
        callers.push(proved_calls(seeder.network.local_addr(), [127, 0, 0, host], count).await);
    }
    // The seeder shares this thread, so it does nothing between one `await` and the next.
    for (socket, calls) in &callers {
        calls.iter().for_each(|call| _ = socket.try_send(call).unwrap());
    }
    callers.pop().unwrap().0.recv(&mut [0; 1500]).await.unwrap();
    let crowd = callers.into_iter().map(|(socket, _)| socket.into_std().unwrap());
    let answered = crowd.flat_map(|it| std::iter::from_fn(move || it.recv(&mut [0; 1500]).ok()));
    assert!(answered.count() < 115);
}

/// A player that is told so does not blame its firewall, and stays away from TCP.
#[tokio::test]
async fn a_source_is_busy_only_to_the_address_that_has_called_beyond_its_share() {
    let (seeder, start) = (seeder(16).await, Instant::now());
    let at = seeder.network.local_addr();
    let attack = move || {
        while !says_busy(at, STRANGER) {
            assert!(start.elapsed() < PATIENCE, "the attack fell short");
            send_calls(at, 100);
        }
        says_busy(at, PLAYER)
    };
    assert!(!spawn_blocking(attack).await.unwrap());
}

#[tokio::test]
async fn a_flood_of_frames_for_a_slow_client_leaves_room_for_another_senders() {
    let seeder = seeder(16).await;
    let at = seeder.network.local_addr();
    let attack = move || {
        let [mut slow, mut stranger] = [1, 2].map(|it| join(at, it).unwrap());
        socket2::SockRef::from(&slow).set_recv_buffer_size(64 << 10).unwrap();
        let mut friend = connect(at, PLAYER);
        friend.write_all(raw::request("relay").as_bytes()).unwrap();
        raw::read_head(&mut friend).unwrap();
        let challenge = read_frame(&mut friend).unwrap();
        friend.write_all(&raw::proof(3, &challenge)).unwrap();
        let full = frame(&[&key(1), &[0; 1_472]]);
        // Twice, since the system's buffers take more for a while.
        for _ in 0..2 {
            stranger.write_all(&full.repeat(15_000)).unwrap();
            assert!(is_served(&mut stranger));
            std::thread::sleep(Duration::from_millis(300));
        }
        friend.write_all(&full.repeat(100)).unwrap();
        assert!(is_served(&mut friend));
        let from_friend = key(3);
        let frames = std::iter::from_fn(|| read_frame(&mut slow));
        frames.enumerate().filter(|(_, it)| it.starts_with(&from_friend)).nth(99).unwrap().0
    };
    // The flooder's half of the queue alone has 1,280 frames.
    let before_the_last = spawn_blocking(attack).await.unwrap();
    assert!(before_the_last < 1_000, "{before_the_last}");
}

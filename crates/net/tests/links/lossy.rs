//! Handshakes over a path that loses and delays packets.

use std::{
    collections::HashSet,
    io::{Write, stderr},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use patchswarm_net::{Address, Config, Event, Lane};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{
    net::UdpSocket,
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
};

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

/// Returns whether the caller got a link.
async fn call(id: [u8; 32], server: SocketAddr, number: u8) -> bool {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let direct = socket.local_addr().ok();
    tokio::spawn(mangle(socket, server, number.into()));
    let mut caller = Peer::start(config(number)).await;
    caller.network.dial(id, Address { direct, home: None });
    let Event::Linked { link, .. } = caller.wait(Some).await else { return false };
    for _ in 0..100 {
        caller.network.send(link, Lane::Control, pattern(1));
        sleep(Duration::from_millis(20)).await;
    }
    caller.network.shutdown().await;
    true
}

const CALLERS: u8 = 200;

/// A dial gives up after so much real time, in which the one thread that all share has up to 97 turns.
const DIAL_TIME: Duration = Duration::from_secs(3);
const TURN: Duration = Duration::from_millis(30);
/// With fewer turns than the first, no dial need end. With the second, the machine took next to none.
const TURNS: (u32, u32) = (30, 80);

/// Runs `dials`, and counts the thread's turns in the time of one. If it `stalls`, timers and new data
/// come due together, as on an overloaded machine.
async fn with_turns<T>(stalls: bool, dials: impl Future<Output = T>) -> (T, u32) {
    let (dials_end, mut turns) = (Instant::now() + DIAL_TIME, 0);
    let counting = async {
        loop {
            turns += u32::from(Instant::now() < dials_end);
            match stalls {
                true => std::thread::sleep(TURN),
                false => sleep(TURN).await,
            }
            sleep(Duration::from_millis(1)).await;
        }
    };
    let outcome = tokio::select! {
        outcome = dials => outcome,
        never = counting => never,
    };
    (outcome, turns)
}

/// A new server, whether any of a crowd linked to it at its one dial, and the turns that they had.
async fn crowd(stalls: bool) -> (Peer, bool, u32) {
    let server = Peer::start(Config { links_max: 2_000, ..config(0) }).await;
    let (id, address) = (server.network.id(), server.network.local_addr());
    let mut callers = JoinSet::new();
    for number in 1..=CALLERS {
        callers.spawn(call(id, address, number));
    }
    let all = async { tokio::join!(callers.join_all(), sleep(DIAL_TIME)).0 };
    let (outcomes, turns) = with_turns(stalls, all).await;
    (server, outcomes.contains(&true), turns)
}

/// Its first dial must link, of those that did not run out while the machine kept the thread waiting.
async fn link_a_newcomer(server: &Peer) {
    let mut newcomer = Peer::start(config(CALLERS + 1)).await;
    for _ in 0..10 {
        let began = Instant::now();
        newcomer.dial(server);
        let (event, turns) = with_turns(false, newcomer.wait(Some)).await;
        if matches!(event, Event::Linked { .. }) {
            return;
        }
        assert!(began.elapsed() >= DIAL_TIME && turns < TURNS.1, "{event:?}, in {turns} turns");
        writeln!(stderr(), "SKIPPED: a newcomer's dial had only {turns} turns; trying again").ok();
    }
    panic!("no dial linked");
}

#[tokio::test]
async fn troubled_handshakes_harm_neither_end() {
    let before = panics();
    let (server, mut has_linked, mut turns) = crowd(true).await;
    link_a_newcomer(&server).await;
    server.network.shutdown().await;
    // The machine's stalls and ours together may have used up the dials' time, so ours are left out.
    if !has_linked && (TURNS.0..TURNS.1).contains(&turns) {
        writeln!(stderr(), "SKIPPED: in {turns} turns nobody linked under stalls; trying without")
            .ok();
        let server;
        (server, has_linked, turns) = crowd(false).await;
        server.network.shutdown().await;
    }
    if !has_linked && turns < TURNS.0 {
        writeln!(stderr(), "SKIPPED: with {turns} turns, no troubled handshake could end").ok();
    } else {
        assert!(has_linked, "in {turns} turns");
    }
    assert_eq!(panics(), before);
}

/// Dials a server that has another key, over a long path that loses a third. Counts the handshake's datagrams.
async fn datagrams_sent(server: SocketAddr, number: u8) -> usize {
    let socket = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let caller = Peer::start(Config { up_limit: Some(250_000), ..config(number) }).await;
    let gone = [255; 32];
    caller.network.dial(gone, Address { direct: socket.local_addr().ok(), home: None });
    let (mut rng, mut buffer, mut count) = (StdRng::seed_from_u64(number.into()), [0; 1500], 0);
    let delay = Duration::from_millis(if number.is_multiple_of(2) { 150 } else { 300 });
    let end = Instant::now() + Duration::from_secs(5);
    while let Ok(received) = timeout_at(end, socket.recv_from(&mut buffer)).await {
        let Ok((len, from)) = received else { continue };
        count += usize::from(from != server && buffer[0] >> 7 == 1);
        let to = if from == server { caller.network.local_addr() } else { server };
        let (socket, packet) = (socket.clone(), buffer[..len].to_vec());
        if rng.random_bool(0.65) {
            tokio::spawn(async move {
                sleep(delay).await;
                socket.send_to(&packet, to).await
            });
        }
    }
    count
}

#[tokio::test]
async fn a_handshake_that_is_given_up_sends_few_packets() {
    let server = Peer::start(Config { links_max: 2_000, ..config(0) }).await;
    server.network.assume_uplink(1_000_000_000);
    let dials = (1..=40).map(|number| datagrams_sent(server.network.local_addr(), number));
    let counts = futures_util::future::join_all(dials).await;
    assert!(counts.iter().all(|&count| count <= 30), "{counts:?}");
}

/// Each is repeated outside the pacer, a moment later.
#[tokio::test]
async fn under_a_limit_no_more_dials_go_unanswered_than_it_has_room_to_repeat() {
    /// In bytes: the limit for a second, and what a dial repeats.
    const LIMIT: f64 = 250_000.0;
    const REPEATED: f64 = 6_000.0;
    let start = Instant::now();
    let mut player =
        Peer::start(Config { up_limit: Some(8 * LIMIT as u64), links_max: 256, ..config(1) }).await;
    player.network.assume_uplink(1_000_000_000);
    let silent = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for key in 2..202 {
        player.network.dial([key; 32], Address { direct: silent.local_addr().ok(), home: None });
    }
    let (mut dials, mut failed, mut packet) = (HashSet::new(), 0, [0; 1500]);
    while failed < 200 {
        tokio::select! {
            event = player.events.recv() => failed += u32::from(matches!(event, Some(Event::DialFailed { .. }))),
            from = silent.recv_from(&mut packet) => if from.unwrap().1 == player.network.local_addr() {
                // The call's number.
                dials.insert(packet[6..14].to_vec());
            }
        }
        let room = (1.1 + start.elapsed().as_secs_f64()) * LIMIT / 2.0;
        assert!(dials.len() as f64 * REPEATED <= room, "{} dials", dials.len());
    }
    assert!(!dials.is_empty());
}

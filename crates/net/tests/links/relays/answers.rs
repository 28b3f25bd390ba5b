//! What a hostile relay may send to its client.

use std::{
    collections::HashMap,
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream, UdpSocket},
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use patchswarm_net::{Address, Config};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::task::spawn_blocking;

use super::raw::{self, ECHO, PING, frame, key, read_frame};
use crate::{
    heap::Gauge,
    mutation::mutate,
    peer::{Peer, config, panics},
};

/// A player whose origins are so many relays of ours, with their sockets.
async fn player(origins: usize) -> (Peer, Vec<(UdpSocket, TcpListener)>) {
    let sockets: Vec<_> = (0..origins).map(|_| raw::sockets()).collect();
    let relays = sockets.iter().map(|(it, _)| it.local_addr().unwrap().to_string()).collect();
    (Peer::start(Config { relays, ..config(1) }).await, sockets)
}

/// The first request may be from an earlier player whose relay had this port, so every sender gets an offer.
fn lure_and_accept(signals: &UdpSocket, relay: &TcpListener) -> TcpStream {
    let (mut offered, mut request) = (HashMap::<_, Instant>::new(), [0; 256]);
    signals.set_read_timeout(Some(Duration::from_millis(10))).unwrap();
    std::thread::scope(|scope| {
        let client = scope.spawn(|| raw::accept(relay));
        while !client.is_finished() {
            let Ok((_, from)) = signals.recv_from(&mut request) else { continue };
            if offered.get(&from).is_none_or(|at| at.elapsed() > Duration::from_secs(5)) {
                signals.send_to(&raw::offer(&request), from).unwrap();
                offered.insert(from, Instant::now());
            }
        }
        client.join().unwrap()
    })
}

/// Has a new player read each of these answers, and waits until it has hung up.
async fn serve(answers: Vec<Vec<u8>>) {
    let (before, (_player, sockets)) = (panics(), player(answers.len()).await);
    let serve_one = |((signals, relay), answer): ((UdpSocket, TcpListener), Vec<u8>)| {
        spawn_blocking(move || {
            let mut client = lure_and_accept(&signals, &relay);
            client.write_all(&answer).ok();
            client.shutdown(Shutdown::Write).ok();
            client.read_to_end(&mut Vec::new()).ok();
        })
    };
    join_all(sockets.into_iter().zip(answers).map(serve_one))
        .await
        .into_iter()
        .for_each(Result::unwrap);
    assert_eq!(panics(), before);
}

#[tokio::test]
async fn no_answer_from_a_relay_fills_its_client() {
    let endless_head = [&b"HTTP/1.1 101 "[..], &vec![b'a'; 16 << 20]].concat();
    let long_frames = [raw::greeting(&key(9)), vec![0xff; 16 << 20]].concat();
    let gauge = Gauge::new();
    serve(vec![endless_head, long_frames]).await;
    // The player itself takes two.
    assert!(gauge.peak_mib() < 4);
}

#[tokio::test]
async fn no_mutated_answer_or_frame_makes_a_relays_client_panic() {
    let (mut rng, greeting) = (StdRng::seed_from_u64(1), raw::greeting(&key(9)));
    let player = Peer::start(config(1)).await.network.id();
    let call = [&b"\xc0ps\0\x06\x08a number\0\0a cookie\0\x09"[..], &[0x16; 9]].concat();
    let datagrams = [call, vec![0x20; 40], raw::probe(player), Vec::new()];
    let frames = [datagrams.map(|it| frame(&[&key(0), &it])).concat(), PING.into()].concat();
    let mut spoil = || match rng.random_bool(0.3) {
        true => [mutate(&mut rng, &greeting), frames.clone()].concat(),
        false => [greeting.clone(), mutate(&mut rng, &frames)].concat(),
    };
    // A player takes sixteen offers that name one caller.
    for _ in 0..125 {
        serve((0..16).map(|_| spoil()).collect()).await;
    }
}

#[tokio::test]
async fn a_client_whose_connection_is_cut_or_falls_silent_opens_another() {
    let (player, mut sockets) = player(1).await;
    let ((signals, relay), probe) =
        (sockets.remove(0), frame(&[&key(0), &raw::probe(player.network.id())]));
    let attack = move || {
        raw::lure(&signals);
        drop(raw::welcome(&relay));
        let _silent = raw::welcome(&relay);
        let mut third = raw::welcome(&relay);
        third.write_all(&probe).unwrap();
        while !read_frame(&mut third).unwrap().ends_with(&ECHO) {}
    };
    spawn_blocking(attack).await.unwrap();
}

#[tokio::test]
async fn a_relay_that_names_ever_new_senders_cannot_fill_its_client() {
    let ((player, mut sockets), gauge) = (player(1).await, Gauge::new());
    let ((signals, relay), probe) =
        (sockets.remove(0), frame(&[&key(0), &raw::probe(player.network.id())]));
    let attack = move || {
        raw::lure(&signals);
        let mut client = raw::welcome(&relay);
        let call = || [&b"\xc0ps\0\x06\x08"[..], &rand::random::<[u8; 8]>(), &[0; 12]].concat();
        for _ in 0..1_000 {
            let frames = (0..200).flat_map(|_| frame(&[&rand::random::<[u8; 32]>(), &call()]));
            client.write_all(&frames.chain(probe.clone()).collect::<Vec<_>>()).unwrap();
            while !read_frame(&mut client).unwrap().ends_with(&ECHO) {}
        }
    };
    spawn_blocking(attack).await.unwrap();
    assert!(gauge.peak_mib() < 10, "{} MiB", gauge.peak_mib());
}

/// Returns whether the player signs a challenge that its seeder's relay says is this `owner`'s.
async fn signs_for(owner: fn(&Peer) -> [u8; 32]) -> bool {
    let (mut player, seeder) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    let ((between, relay), owner) = (raw::sockets(), owner(&seeder));
    player
        .network
        .dial(seeder.network.id(), Address { direct: between.local_addr().ok(), home: None });
    let ends = [&player, &seeder].map(|it| it.network.local_addr());
    let attack = spawn_blocking(move || {
        let mut buffer = [0; 1500];
        loop {
            let (len, from) = between.recv_from(&mut buffer).unwrap();
            if buffer.starts_with(&[0x0b, 0]) {
                between.send_to(&raw::offer(&buffer), from).unwrap();
                break;
            }
            between.send_to(&buffer[..len], ends[usize::from(from == ends[0])]).unwrap();
        }
        let mut client = raw::accept(&relay);
        client.write_all(&raw::greeting(&owner)).unwrap();
        read_frame(&mut client).is_some()
    });
    let link = player.linked().await;
    player.network.met_seeder(link);
    attack.await.unwrap()
}

#[tokio::test]
async fn a_player_signs_only_for_the_seeder_that_it_knows_to_be_there() {
    assert!(signs_for(|seeder| seeder.network.id()).await);
    assert!(!signs_for(|_| key(9)).await);
}

/// A false seeder can name a new relay on every link, and keep each from falling idle.
#[tokio::test]
async fn a_peer_keeps_only_so_many_relays_and_the_one_that_it_uses() {
    const RELAYS_MAX: usize = 96;
    let (player, sockets) = player(RELAYS_MAX + 1).await;
    let probe = frame(&[&key(0), &raw::probe(player.network.id())]);
    let attack = move || {
        let is_kept = |client: &mut std::net::TcpStream| {
            client.write_all(&probe).is_ok()
                && std::iter::from_fn(|| read_frame(client)).any(|it| it.ends_with(&ECHO))
        };
        let mut clients = Vec::new();
        for (number, (signals, relay)) in sockets.iter().enumerate() {
            let mut request = [0; 256];
            let (_, player) = signals.recv_from(&mut request).unwrap();
            // Each offer names another caller, and its probe is answered, so that none is repeated.
            let mut offer = raw::offer(&request);
            offer[55] = number as u8;
            signals.send_to(&offer, player).unwrap();
            let mut client = raw::welcome(relay);
            client.write_all(&frame(&[&key(0), &ECHO[..2], &offer[10..18]])).unwrap();
            clients.push(client);
            assert!(is_kept(&mut clients[number]) && is_kept(&mut clients[0]));
        }
        let left: Vec<_> = (0..=RELAYS_MAX).filter(|&it| !is_kept(&mut clients[it])).collect();
        assert_eq!(left, [1], "only the stalest is left");
    };
    spawn_blocking(attack).await.unwrap();
}

/// A relay is left within a minute of its last datagram.
#[tokio::test]
async fn a_relay_that_takes_calls_and_never_answers_is_given_up() {
    let (_player, mut sockets) = player(1).await;
    let (signals, relay) = sockets.remove(0);
    relay.set_nonblocking(true).unwrap();
    spawn_blocking(move || raw::lure(&signals)).await.unwrap();
    // In steps, so that a pause of the whole process holds this up as it does the player's timers.
    let calls_in = async |seconds| {
        for _ in 0..seconds {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        std::iter::from_fn(|| relay.accept().ok()).count()
    };
    assert!(calls_in(20).await > 0);
    assert_eq!(calls_in(13).await, 0);
}

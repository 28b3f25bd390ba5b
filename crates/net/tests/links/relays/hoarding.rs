//! Strangers who try to make a relay hold their bytes.

use std::{
    io::Write,
    net::{SocketAddr, TcpStream},
    sync::Arc,
    time::Duration,
};

use patchswarm_net::{Config, RelayService};
use tokio::task::spawn_blocking;

use super::raw::{PING, frame, is_served, join, key, read_frame};
use crate::{
    heap::Gauge,
    peer::{Peer, config},
};

async fn unlimited_origin() -> Peer {
    patchswarm_net::raise_descriptor_limit();
    let service =
        RelayService { is_origin: true, client_limit: 1 << 40, allow: Arc::new(|_| true) };
    Peer::start(Config { serve_relay: Some(service), ..config(1) }).await
}

/// The most MiB that the relay holds. With the crowd still there, an honest datagram must pass.
async fn peak_mib(attack: fn(SocketAddr) -> Vec<TcpStream>) -> isize {
    let origin = unlimited_origin().await;
    let (relay, gauge) = (origin.network.local_addr(), Gauge::new());
    let clients = move || {
        let _crowd = attack(relay);
        let [mut from, mut to] = [1_000, 1_001].map(|it| join(relay, it).unwrap());
        assert!(is_served(&mut to));
        from.write_all(&frame(&[&key(1_001), &[0; 1200]])).unwrap();
        assert!(read_frame(&mut to).unwrap().starts_with(&key(1_000)));
    };
    spawn_blocking(clients).await.unwrap();
    gauge.peak_mib()
}

fn crowd(relay: SocketAddr, count: u32) -> Vec<TcpStream> {
    let crowd: Vec<_> = (0..count).map(|it| join(relay, it).unwrap()).collect();
    crowd.iter().for_each(|it| it.set_write_timeout(Some(Duration::from_secs(2))).unwrap());
    crowd
}

#[tokio::test]
async fn clients_that_do_not_read_share_one_budget() {
    let peak = peak_mib(|relay| {
        let mut crowd = crowd(relay, 49);
        let keys: Vec<_> = (1..49).map(key).collect();
        for key in keys.iter().cycle().take(8_000) {
            crowd[0].write_all(&frame(&[key, &[0; 1_472]]).repeat(41)).unwrap();
        }
        assert!(is_served(&mut crowd[0]));
        crowd
    });
    assert!(peak.await <= 64);
}

#[tokio::test]
async fn pings_whose_answers_are_never_read_hold_little() {
    let peak = peak_mib(|relay| {
        let mut crowd = crowd(relay, 1);
        let pings = PING.repeat(25_000);
        (0..300).try_for_each(|_| crowd[0].write_all(&pings)).ok();
        crowd
    });
    assert!(peak.await <= 4);
}

#[tokio::test]
async fn frames_that_are_never_finished_hold_little() {
    let peak = peak_mib(|relay| {
        let (longest, too_long) = (frame(&[&[0; 1_504]]), frame(&[&[0; 65_000]]));
        let mut crowd = crowd(relay, 240);
        for (number, client) in crowd.iter_mut().enumerate() {
            let bytes = if number % 8 == 0 { &too_long } else { &longest };
            client.write_all(&bytes[..bytes.len() - 1]).ok();
        }
        crowd
    });
    assert!(peak.await <= 3);
}

/// In each round, every client sends a datagram to the one that is so many places on.
fn pass_round(mut crowd: Vec<TcpStream>, steps: impl Iterator<Item = usize>) -> Vec<TcpStream> {
    let keys: Vec<_> = (0..crowd.len() as u32).map(key).collect();
    for step in steps {
        for (client, key) in crowd.iter_mut().zip(keys.iter().cycle().skip(step)) {
            client.write_all(&frame(&[key, &[0]])).unwrap();
        }
        crowd.iter_mut().for_each(|it| _ = read_frame(it).unwrap());
    }
    crowd
}

#[tokio::test]
async fn a_relay_keeps_nothing_for_each_pair_of_clients() {
    let origin = unlimited_origin().await;
    let relay = origin.network.local_addr();
    let warm_up = move || pass_round(crowd(relay, 120), std::iter::repeat_n(1, 70));
    let (crowd, gauge) = (spawn_blocking(warm_up).await.unwrap(), Gauge::new());
    let _crowd = spawn_blocking(|| pass_round(crowd, 0..120)).await.unwrap();
    assert!(gauge.kib() < 400, "{} KiB", gauge.kib());
}

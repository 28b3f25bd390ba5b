//! More connections, or more keys, do not lift a relay's limit.

use std::{
    io::Write,
    time::{Duration, Instant},
};

use tokio::task::spawn_blocking;

use super::{
    origin_that,
    raw::{frame, join, key, read_frame},
};

/// The limit is 128 KiB a second. Returns how long so many KiB take, spread over 64 connections.
async fn time_for(kib: usize, sender: fn(u32) -> u32) -> Duration {
    let origin = origin_that(|_| true).await;
    let relay = origin.network.local_addr();
    let clients = move || {
        let mut receiver = join(relay, 0).unwrap();
        let mut senders = Vec::from_iter((1..=64).map(|it| join(relay, sender(it)).unwrap()));
        let (frames, start) = (frame(&[&key(0), &[0; 1024]]).repeat(kib / 64), Instant::now());
        senders.iter_mut().for_each(|it| it.write_all(&frames).unwrap());
        (0..kib).for_each(|_| assert!(read_frame(&mut receiver).is_some()));
        start.elapsed()
    };
    spawn_blocking(clients).await.unwrap()
}

#[tokio::test]
async fn one_key_has_one_limit_for_all_its_connections() {
    let took = time_for(256, |_| 1).await;
    assert!(took > Duration::from_millis(1900), "{took:?}");
}

#[tokio::test]
async fn one_address_has_eight_times_the_limit_for_all_its_keys() {
    let took = time_for(8 * 256, |connection| connection).await;
    assert!(took > Duration::from_millis(1900), "{took:?}");
}

//! A false seeder can name a new relay on every link, and keep each from falling idle.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    time::Duration,
};

use iroh::{
    Endpoint, RelayMap, RelayMode,
    endpoint::{presets, transports::FourTuple},
};
use tokio::{task::spawn_blocking, time::sleep};

use super::raw::{ECHO, PING, PONG, frame, read_frame, secret, welcome};
use crate::peer::config;

/// As many as `vendor/patches` lets iroh keep.
const RELAYS_MAX: usize = 96;

async fn bind() -> Endpoint {
    let builder = Endpoint::builder(presets::Minimal).clear_ip_transports();
    let builder = builder.relay_mode(RelayMode::Custom(RelayMap::empty()));
    builder.bind_addr(config(0).listen).unwrap().bind().await.unwrap()
}

async fn send(victim: &Endpoint, relay: SocketAddr, number: usize) {
    let url = format!("http://{relay}/{number}/").parse().unwrap();
    let path = FourTuple::Relay { url, endpoint_id: secret(0).public() };
    victim.send_other_datagram(&path, &ECHO).await.unwrap();
}

/// Answers the client's first ping, so that it stays.
fn seat(relay: &TcpListener) -> TcpStream {
    let mut client = welcome(relay);
    let ping = std::iter::from_fn(|| read_frame(&mut client)).find(|it| it[0] == PING).unwrap();
    client.write_all(&frame(false, &[&[PONG], &ping[1..]])).unwrap();
    client
}

#[tokio::test]
async fn a_peer_keeps_only_so_many_relays_and_the_one_that_it_uses() {
    let (victim, relay) = (bind().await, TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, mut clients) = (relay.local_addr().unwrap(), Vec::new());
    for number in 0..=RELAYS_MAX {
        send(&victim, address, 0).await;
        send(&victim, address, number).await;
        let relay = relay.try_clone().unwrap();
        clients.push(spawn_blocking(move || seat(&relay)).await.unwrap());
    }
    // A client that hangs up for want of a pong says no goodbye.
    let mut stalest = clients.swap_remove(1);
    stalest.set_read_timeout(Some(Duration::from_secs(40))).unwrap();
    let mut said = Vec::new();
    let said = spawn_blocking(move || stalest.read_to_end(&mut said).map(|_| said));
    let said = said.await.unwrap().unwrap();
    assert_eq!(said[said.len() - 8..][..2], [0x88, 0x82], "it was not left");
}

/// iroh leaves a relay a minute after its last datagram, and gives each call ten seconds.
#[tokio::test]
async fn a_relay_that_takes_calls_and_never_answers_is_given_up() {
    let (victim, relay) = (bind().await, TcpListener::bind("127.0.0.1:0").unwrap());
    relay.set_nonblocking(true).unwrap();
    send(&victim, relay.local_addr().unwrap(), 0).await;
    // In steps, so that a pause of the whole process holds this up as it does iroh's timers.
    let calls_in = async |seconds| {
        for _ in 0..seconds {
            sleep(Duration::from_secs(1)).await;
        }
        std::iter::from_fn(|| relay.accept().ok()).count()
    };
    assert!(calls_in(66).await > 0);
    assert_eq!(calls_in(13).await, 0);
}

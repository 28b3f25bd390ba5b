//! An origin whose name has dead addresses.

use patchswarm_net::Event;
use tokio::net::UdpSocket;

use crate::peer::{Peer, config};

#[tokio::test]
async fn one_dial_finds_the_live_address_among_dead_ones_and_ends_in_one_event() {
    let (origin, mut dead) = (Peer::start(config(1)).await, Vec::new());
    for _ in 0..4 {
        dead.push(UdpSocket::bind("127.0.0.1:0").await.unwrap());
    }
    let mut found: Vec<_> = dead.iter().map(|it| it.local_addr().unwrap()).collect();
    let (mut player, peer) = (Peer::start(config(2)).await, origin.network.id());
    player.network.dial_any(peer, &found);
    assert_eq!(player.wait(Some).await, Event::DialFailed { peer });
    assert!(dead.iter().all(|it| it.try_recv(&mut [0; 2048]).is_ok()));

    // This panics at a failure, such as a second one of the first dial.
    found.push(origin.network.local_addr());
    player.network.dial_any(peer, &found);
    player.linked().await;
}

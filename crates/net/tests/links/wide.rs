//! The few links whose window is wide enough for a fast source far away.

use futures_util::future::join_all;
use patchswarm_net::{Config, Event, Lane};

use crate::peer::{Peer, config, pattern};

/// Sends to a neighbour that reads nothing, and so finds its window.
async fn window_mib((mut server, link): (Peer, u64)) -> usize {
    let mut sent = 0;
    loop {
        server.network.send(link, Lane::Bulk, pattern(100_000));
        let went = server.wait(|event| match event {
            Event::Sent { .. } => Some(true),
            Event::Closed { .. } => Some(false),
            _ => None,
        });
        if !went.await {
            return sent >> 20;
        }
        sent += 100_000;
    }
}

#[tokio::test]
async fn only_the_first_three_dials_have_a_wide_window() {
    let mut player = Peer::start(config(0)).await;
    let mut servers = Vec::new();
    for key in 1..=4 {
        let mut server = Peer::start(Config { fills_wide_links: true, ..config(key) }).await;
        let (_, link) = player.link(&mut server).await;
        servers.push((server, link));
    }
    let windows = join_all(servers.into_iter().map(window_mib)).await;
    assert!(windows[..3].iter().all(|mib| (7..12).contains(mib)) && windows[3] < 4, "{windows:?}");
}

//! A link's window follows what has been asked of it, within a pool that all links share.

use futures_util::future::join_all;
use patchswarm_net::{Config, Event, Lane};

use crate::peer::{FRAME_MAX, Peer, config, pattern};

/// Sends to a neighbour that reads nothing, and so finds its window.
async fn window_mib((mut server, link): (Peer, u64)) -> usize {
    let mut sent = 0;
    loop {
        server.network.send(link, Lane::Bulk, pattern(FRAME_MAX[2]));
        let went = server.wait(|event| match event {
            Event::Sent { .. } => Some(true),
            Event::Closed { .. } => Some(false),
            _ => None,
        });
        if !went.await {
            return sent >> 20;
        }
        sent += FRAME_MAX[2];
    }
}

#[tokio::test]
async fn windows_follow_requests_until_the_pool_is_used_up() {
    let mut player = Peer::start(config(0)).await;
    let mut servers = Vec::new();
    // The MiB that each is asked for, and whether it is trusted.
    for (key, (mib, is_trusted)) in
        (1..).zip([(0, false), (8, false), (99, false), (8, false), (8, true)])
    {
        let mut server = Peer::start(Config { fills_wide_links: true, ..config(key) }).await;
        let (ours, link) = player.link(&mut server).await;
        if is_trusted {
            player.network.trust(ours);
        }
        player.network.expect(ours, (mib << 20) / FRAME_MAX[2] as isize);
        servers.push((server, link));
    }
    let windows = join_all(servers.into_iter().map(window_mib)).await;
    let expected = [0..4, 7..13, 20..28, 0..4, 7..13];
    assert!(windows.iter().zip(expected).all(|(mib, range)| range.contains(mib)), "{windows:?}");
}

//! A server with several packet loops on one port.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use patchswarm_net::{Address, Config, Event, Lane, Network};
use tokio::{net::UdpSocket, sync::Notify};

use crate::peer::{CHILDREN, Peer, config, pattern};

/// The system deals all of so many to one of two sockets once in eight million.
const PLAYERS: u8 = 24;

struct Player {
    peer: Peer,
    /// Its own name for the link, and the server's.
    links: (u64, u64),
}

async fn server(up_limit: Option<u64>) -> Peer {
    let config = Config { fills_wide_links: true, links_max: 256, up_limit, ..config(0) };
    let server = Peer::start(config).await;
    server.network.assume_uplink(10_000_000_000);
    server
}

async fn players(server: &mut Peer) -> Vec<Player> {
    let mut players = Vec::new();
    for key in 1..=PLAYERS {
        let listen = ([127, 0, key, 1], 0).into();
        let mut peer = Peer::start(Config { listen, ..config(key) }).await;
        players.push(Player { links: peer.link(server).await, peer });
    }
    players
}

/// Sends each so many frames, and calls `meanwhile` while they are on their way.
async fn serve(
    server: &Peer,
    players: &mut [Player],
    (count, len): (usize, usize),
    meanwhile: impl FnOnce(),
) {
    for (number, Player { peer, links }) in players.iter().enumerate() {
        peer.network.expect(links.0, count as isize);
        (0..count).for_each(|_| server.network.send(links.1, Lane::Bulk, pattern(len + number)));
    }
    meanwhile();
    let take_all = async |(number, player): (usize, &mut Player)| {
        for _ in 0..count {
            assert!(player.peer.frame().await == (Lane::Bulk, pattern(len + number)));
        }
    };
    join_all(players.iter_mut().enumerate().map(take_all)).await;
}

fn shards_in_use(server: &Peer, players: &[Player]) -> usize {
    BTreeSet::from_iter(players.iter().map(|it| server.network.shard_of(it.links.1))).len()
}

#[tokio::test]
async fn no_frame_is_lost_while_links_are_dealt_out_again() {
    let mut server = server(None).await;
    let mut players = players(&mut server).await;
    for shards in [2, 5, 16] {
        serve(&server, &mut players, (8, 100_000), || server.network.grow_to(shards).unwrap())
            .await;
        serve(&server, &mut players, (2, 100_000), || ()).await;
        assert!(shards_in_use(&server, &players) > 1);
    }
    // Far more than a link's credit, so the receipts must have followed it.
    for Player { peer, links } in &players {
        (0..8).for_each(|_| peer.network.send(links.0, Lane::Evidence, pattern(100_000)));
    }
    for _ in 0..8 * PLAYERS {
        assert_eq!(server.frame().await.0, Lane::Evidence);
    }
}

#[tokio::test]
async fn a_link_in_any_shard_can_be_closed_and_the_port_is_free_afterwards() {
    let mut server = server(None).await;
    server.network.grow_to(4).unwrap();
    let mut players = players(&mut server).await;
    serve(&server, &mut players, (2, 100_000), || ()).await;
    assert!(shards_in_use(&server, &players) > 1);
    let (banned, others) = players.split_at_mut(usize::from(PLAYERS) / 2);
    for Player { peer, links } in banned {
        server.network.close(links.1);
        server.expect(Event::Closed { link: links.1 }).await;
        peer.expect(Event::Closed { link: links.0 }).await;
    }
    let listen = server.network.local_addr();
    let another = Config { listen, fills_wide_links: true, ..config(99) };
    assert!(Network::bind(another).await.is_err(), "a second server has joined the port");

    server.network.shutdown().await;
    for Player { peer, links } in others {
        peer.expect(Event::Closed { link: links.0 }).await;
    }
    drop(CHILDREN.write());
    std::net::UdpSocket::bind(listen).unwrap();
}

#[tokio::test]
async fn the_answers_to_a_servers_dials_reach_it_through_any_shard() {
    let mut server = server(None).await;
    server.network.grow_to(4).unwrap();
    for key in 1..=8 {
        let mut other = Peer::start(config(key)).await;
        let (ours, theirs) = server.link(&mut other).await;
        other.network.send(theirs, Lane::Bulk, pattern(100_000));
        server.network.send(ours, Lane::Bulk, pattern(100_000));
        assert!(server.frame().await == other.frame().await);
        assert_eq!(server.network.shard_of(ours), 0);
    }
}

#[tokio::test]
async fn shards_keep_to_one_slow_limit_between_them_and_serve_all() {
    const LIMIT: u64 = 4_000_000;
    let mut server = server(None).await;
    server.network.grow_to(4).unwrap();
    let mut players = players(&mut server).await;
    serve(&server, &mut players, (2, 100_000), || ()).await;
    assert!(shards_in_use(&server, &players) > 1);
    let began = Instant::now();
    server.network.set_limits(Some(LIMIT), None);
    serve(&server, &mut players, (2, 15_000), || ()).await;
    let least = Duration::from_secs_f64(f64::from(PLAYERS) * 30_000.0 * 8.0 / LIMIT as f64);
    assert!(began.elapsed() > least - Duration::from_millis(100), "{:?}", began.elapsed());
}

/// Forwards one player's datagrams, from a new port whenever it is told to `move_on`.
async fn nat(inside: UdpSocket, server: SocketAddr, move_on: Arc<Notify>) {
    let (mut up, mut down, mut player) = ([0; 2048], [0; 2048], server);
    loop {
        let outside = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        loop {
            tokio::select! {
                () = move_on.notified() => break,
                Ok((len, from)) = inside.recv_from(&mut up) => {
                    player = from;
                    outside.send_to(&up[..len], server).await.ok();
                }
                Ok(len) = outside.recv(&mut down) => drop(inside.send_to(&down[..len], player).await),
            }
        }
    }
}

#[tokio::test]
async fn a_link_whose_port_changes_goes_on_in_the_shard_that_reads_it_now() {
    let mut server = server(None).await;
    server.network.grow_to(8).unwrap();
    let (inside, move_on) =
        (UdpSocket::bind("127.0.0.1:0").await.unwrap(), Arc::<Notify>::default());
    let address = Address { direct: inside.local_addr().ok(), home: None };
    tokio::spawn(nat(inside, server.network.local_addr(), move_on.clone()));
    let mut peer = Peer::start(config(1)).await;
    peer.network.dial(server.network.id(), address);
    let links = (peer.linked().await, server.linked().await);
    let (mut players, mut shards) = ([Player { peer, links }], BTreeSet::new());
    for _ in 0..40 {
        move_on.notify_one();
        players[0].peer.network.send(links.0, Lane::Control, pattern(10));
        server.frame().await;
        serve(&server, &mut players, (2, 30_000), || ()).await;
        shards.insert(server.network.shard_of(links.1));
        if shards.len() == 3 {
            return;
        }
    }
    panic!("the link has been only in {shards:?}");
}

//! Honest neighbours.

use std::time::{Duration, Instant};

use patchswarm_net::{Address, BindError, Config, Event, Lane, Network};

use crate::peer::{CHILDREN, FRAME_MAX, Peer, config, pattern};

#[tokio::test]
async fn frames_arrive_whole_and_in_order_on_each_lane() {
    let (mut a, mut b) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    a.dial(&b);
    let (peer, seen_at) = (a.network.id(), Some(a.network.local_addr()));
    b.expect(Event::Linked { link: 0, peer, seen_at, dialled: false }).await;
    let link = a.linked().await;
    for lane in Lane::ALL {
        let lens = [0, 1, 1_419, 1_420, 0, FRAME_MAX[lane as usize], 7];
        for len in lens {
            a.network.send(link, lane, pattern(len));
        }
        for len in lens {
            assert_eq!(b.frame().await, (lane, pattern(len)));
        }
    }
    for _ in 0..7 {
        a.expect(Event::Sent { link }).await;
    }
}

/// A sender this fast leaves sealing to other tasks.
#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn frames_from_several_threads_arrive_whole() {
    let mut a = Peer::start(Config { fills_wide_links: true, ..config(0) }).await;
    a.network.assume_uplink(10_000_000_000);
    let mut players = Vec::new();
    for key in 1..=12 {
        let mut player = Peer::start(config(key)).await;
        let (link, theirs) = a.link(&mut player).await;
        player.network.expect(theirs, 8);
        players.push((player, link));
    }
    let frame = pattern(FRAME_MAX[2]);
    for (_, link) in players.iter().cycle().take(8 * players.len()) {
        a.network.send_all([(*link, Lane::Bulk, [frame.slice(..99), frame.slice(99..)])]);
    }
    for (player, _) in &mut players {
        for _ in 0..8 {
            assert!(player.frame().await == (Lane::Bulk, frame.clone()));
        }
    }
}

#[tokio::test]
async fn swarms_on_one_port_hear_only_their_own_links_and_outlive_each_other() {
    let mut first = Peer::start(config(1)).await;
    let (network, events) = first.network.join(b"other".to_vec(), None);
    let mut second = Peer { network, events };
    let mut a = Peer::start(config(2)).await;
    let mut b = Peer::start(Config { alpn: b"other".to_vec(), ..config(3) }).await;
    let ((from_a, _), (to_b, from_b)) = (a.link(&mut first).await, second.link(&mut b).await);
    b.network.send(from_b, Lane::Control, pattern(3));
    assert_eq!(second.frame().await, (Lane::Control, pattern(3)));
    a.network.send(from_a, Lane::Control, pattern(2));
    assert_eq!(first.frame().await, (Lane::Control, pattern(2)));

    first.network.shutdown().await;
    second.network.send(to_b, Lane::Bulk, pattern(4));
    assert_eq!(b.frame().await, (Lane::Bulk, pattern(4)));
    second.expect(Event::Sent { link: to_b }).await;
    a.dial(&first);
    a.expect(Event::DialFailed { peer: first.network.id() }).await;
}

#[tokio::test]
async fn a_goodbye_arrives_before_the_close() {
    let mut a = Peer::start(Config { up_limit: Some(1_000_000), ..config(1) }).await;
    let mut b = Peer::start(config(2)).await;
    let (link, theirs) = a.link(&mut b).await;
    a.network.send(link, Lane::Bulk, pattern(300_000));
    tokio::time::sleep(Duration::from_millis(50)).await;
    a.network.send(link, Lane::Control, pattern(9));
    a.network.close(link);
    assert_eq!(b.frame().await, (Lane::Control, pattern(9)));
    b.expect(Event::Closed { link: theirs }).await;
    a.expect(Event::Closed { link }).await;
}

#[tokio::test]
async fn urgent_lanes_overtake_bulk() {
    let mut a = Peer::start(Config { up_limit: Some(1_000_000), ..config(1) }).await;
    let mut b = Peer::start(config(2)).await;
    let (link, _) = a.link(&mut b).await;
    a.network.send(link, Lane::Bulk, pattern(50_000));
    a.network.send(link, Lane::Evidence, pattern(50_000));
    a.network.send(link, Lane::Control, pattern(4_000));
    for lane in Lane::ALL {
        assert_eq!(b.frame().await.0, lane);
    }
}

#[tokio::test]
async fn a_backlog_of_control_does_not_stop_evidence() {
    let mut a = Peer::start(Config { up_limit: Some(1_000_000), ..config(1) }).await;
    let mut b = Peer::start(config(2)).await;
    let (link, _) = a.link(&mut b).await;
    (0..40).for_each(|_| a.network.send(link, Lane::Control, pattern(4_000)));
    a.network.send(link, Lane::Evidence, pattern(3_000));
    let mut ahead = 0;
    while b.frame().await.0 == Lane::Control {
        ahead += 1;
    }
    assert!(ahead < 20, "{ahead}");
}

#[tokio::test]
async fn limits_are_never_exceeded() {
    for (up, down) in [(Some(8_000_000), None), (None, Some(8_000_000))] {
        let (mut a, mut b) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
        let (link, _) = a.link(&mut b).await;
        a.network.set_limits(up, None);
        b.network.set_limits(None, down);
        let start = Instant::now();
        (0..10).for_each(|_| a.network.send(link, Lane::Bulk, pattern(100_000)));
        for _ in 0..10 {
            b.frame().await;
        }
        // The payload alone takes one second, and headers add 5%.
        assert!(start.elapsed() > Duration::from_millis(1_030), "{:?}", start.elapsed());
    }
}

#[tokio::test]
async fn a_busy_port_is_named() {
    let a = Peer::start(config(1)).await;
    let listen = a.network.local_addr();
    let error = Network::bind(Config { listen, ..config(2) }).await.err().unwrap();
    assert!(matches!(error, BindError::Listen { address, .. } if address == listen), "{error}");
}

#[tokio::test]
async fn dials_fail_for_silence_a_wrong_key_or_no_address() {
    let (mut a, b) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    let peer = Peer::start(config(3)).await.network.id();
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for direct in [None, silent.local_addr().ok(), Some(b.network.local_addr())] {
        a.network.dial(peer, Address { direct, home: None });
        assert_eq!(a.wait(Some).await, Event::DialFailed { peer });
    }
}

#[tokio::test]
async fn a_crashed_peer_links_again_on_the_same_key_and_port() {
    let mut a = Peer::start(config(1)).await;
    let (id, direct) = (a.network.id(), Some(a.network.local_addr()));
    // This process's own address, and a port that the system hands out to nobody meanwhile.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let listen = ([127, 1 + high, middle, low], 7400).into();
    // Dropping a runtime ends its tasks without a packet more, as a crash does.
    let crash = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let mut b = runtime.block_on(Peer::start(Config { listen, ..config(2) }));
        b.network.dial(id, Address { direct, home: None });
        runtime.block_on(async {
            b.linked().await;
            b.frame().await;
        });
        let _no_children = CHILDREN.write().unwrap();
        drop((runtime, b));
    };
    let crashed = tokio::task::spawn_blocking(crash);
    let stale = a.linked().await;
    a.network.send(stale, Lane::Control, pattern(1));
    crashed.await.unwrap();

    let mut b = Peer::start(Config { listen, ..config(2) }).await;
    for (link, _) in [a.link(&mut b).await, swap(b.link(&mut a).await)] {
        a.network.send(link, Lane::Control, pattern(5));
        assert_eq!(b.frame().await, (Lane::Control, pattern(5)));
    }
}

fn swap((first, second): (u64, u64)) -> (u64, u64) {
    (second, first)
}

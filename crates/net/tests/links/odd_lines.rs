//! Lines that are very long, throttled or private. Host 1 is the origin.

use std::time::{Duration, Instant};

use patchswarm_net::{Address, Config, Event, Lane, RelayService};
use tokio::time::{sleep, timeout};

use crate::{
    internet::{Internet, Nat, PORT, public},
    nat::{at_origin, is_direct, member, origin, player, serving},
    peer::{PATIENCE, pattern},
    router::Router,
};

fn drop_incoming_udp(internet: &Internet, which: &str) {
    let chain = format!("type filter hook input priority 0; meta l4proto udp {which} drop;");
    internet.at_edge(3, &format!("nft 'table ip office {{ chain in {{ {chain} }}; }}'"));
}

#[tokio::test]
async fn a_player_without_udp_links_over_a_round_trip_of_a_second_and_a_half() {
    let router = Router::new(Duration::from_millis(1500));
    let Some(mut internet) = Internet::routed(router) else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    internet.add(3, Nat::None);
    drop_incoming_udp(&internet, "");
    let (mut player, _player_power) = internet.start_beside(3, PORT, member(3)).await;
    player.network.dial(origin.network.id(), at_origin());
    let link = player.linked().await;
    player.network.send(link, Lane::Control, pattern(100));
    assert_eq!(origin.frame().await, (Lane::Control, pattern(100)));
}

/// Sends 6.4 MB to a player whose firewall drops `which` datagrams, and would need minutes for them.
async fn turns_to_tcp_behind(which: &str) {
    let router = Router::new(Duration::from_millis(20));
    let Some(mut internet) = Internet::routed(router) else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut player, _player_power) = internet.start(3, Nat::None, member(3)).await;
    drop_incoming_udp(&internet, which);
    player.network.dial(origin.network.id(), at_origin());
    let (link, theirs) = (player.linked().await, origin.linked().await);
    assert!(is_direct(&player, link));
    (0..400).for_each(|_| origin.network.send(theirs, Lane::Bulk, pattern(16_000)));
    let all_arrive = async {
        for _ in 0..400 {
            assert_eq!(player.frame().await, (Lane::Bulk, pattern(16_000)));
        }
    };
    assert!(timeout(PATIENCE * 3 / 4, all_arrive).await.is_ok(), "the player stays on UDP");
    assert!(!is_direct(&player, link) && !is_direct(&origin, theirs));
}

#[tokio::test]
async fn a_player_whose_udp_is_throttled_to_a_trickle_turns_to_tcp() {
    turns_to_tcp_behind("limit rate over 20/second burst 50 packets").await;
}

#[tokio::test]
async fn a_player_whose_udp_is_policed_to_two_megabits_turns_to_tcp() {
    turns_to_tcp_behind("limit rate over 170/second burst 16 packets").await;
}

#[tokio::test]
async fn a_packet_that_the_system_refuses_shrinks_the_next_ones() {
    let Some(mut internet) = Internet::routed(Router::new(Duration::from_millis(20))) else {
        return;
    };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut player, _player_power) = internet.start(3, Nat::None, member(3)).await;
    player.network.dial(origin.network.id(), at_origin());
    let (link, _) = (player.linked().await, origin.linked().await);
    for mtu in [1500, 1280] {
        internet.at_edge(3, &format!("ip link set wan mtu {mtu}"));
        // Each frame is one packet, and three would have to be lost before a smaller one is tried.
        for len in [100_000 * usize::from(mtu == 1500), 1400] {
            player.network.send(link, Lane::Bulk, pattern(len));
            assert_eq!(origin.frame().await, (Lane::Bulk, pattern(len)));
        }
    }
    assert!(player.network.traffic(link).unwrap().lost_packets < 3);
}

#[tokio::test]
async fn a_player_whose_line_loses_tcp_too_stays_on_udp() {
    let router = Router::new(Duration::from_millis(20));
    let Some(mut internet) = Internet::routed(router) else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut player, _player_power) = internet.start(3, Nat::None, member(3)).await;
    player.network.dial(origin.network.id(), at_origin());
    let (link, theirs) = (player.linked().await, origin.linked().await);
    let chain = "type filter hook input priority 0; numgen inc mod 7 == 0 drop;";
    internet.at_edge(3, &format!("nft 'table ip line {{ chain in {{ {chain} }}; }}'"));
    for _ in 0..100 {
        origin.network.send(theirs, Lane::Bulk, pattern(4000));
        sleep(Duration::from_millis(100)).await;
        while let Some(event) = player.events.try_recv() {
            assert_ne!(event, Event::Closed { link });
        }
    }
    // It may be in the middle of a race.
    let is_back = async {
        while !is_direct(&player, link) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    assert!(timeout(Duration::from_secs(5), is_back).await.is_ok(), "the player stays on TCP");
}

/// A download loses packets while it finds a slow line's speed. By the time TCP is tried, that is over.
#[tokio::test]
async fn a_slow_line_that_loses_packets_only_at_first_stays_on_udp() {
    let router = Router::new(Duration::from_millis(20));
    let Some(mut internet) = Internet::routed(router) else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut player, _player_power) = internet.start(3, Nat::None, member(3)).await;
    drop_incoming_udp(
        &internet,
        "meta length gt 1300 numgen inc mod 1000000 { 9, 14, 19, 24, 29, 34, 39, 44 }",
    );
    player.network.dial(origin.network.id(), at_origin());
    let (link, theirs) = (player.linked().await, origin.linked().await);
    for _ in 0..120 {
        origin.network.send(theirs, Lane::Bulk, pattern(4000));
        sleep(Duration::from_millis(100)).await;
        while let Some(event) = player.events.try_recv() {
            assert_ne!(event, Event::Closed { link });
        }
    }
    assert!(player.network.traffic(link).unwrap().missed_packets >= 8 && is_direct(&player, link));
}

#[tokio::test]
#[should_panic(expected = "known issue: the seeder is relayed")]
async fn a_public_seeder_that_calls_the_origin_on_a_private_network_links_directly() {
    let mut internet = Internet::new().expect("known issue: the seeder is relayed");
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (player, address, _player_power) = player(&mut internet, 4, Nat::Cone, &mut origin).await;
    internet.add(3, Nat::None);
    for host in [1, 3] {
        internet.at_edge(host, &format!("ip addr add 172.16.0.{host}/24 dev wan"));
    }
    internet.at_edge(4, "ip route add blackhole 172.16.0.0/24");
    let serve_relay = serving(true).map(|it| RelayService { is_origin: false, ..it });
    let config = Config { relays: vec![format!("172.16.0.1:{PORT}")], serve_relay, ..member(3) };
    let (mut seeder, _seeder_power) = internet.start_beside(3, PORT, config).await;
    seeder.network.dial(player.network.id(), address);
    let link = seeder.linked().await;
    assert!(is_direct(&seeder, link), "known issue: the seeder is relayed");
}

#[tokio::test]
async fn acknowledgements_keep_to_the_least_upload_limit() {
    const LIMIT: u64 = 32_000;
    let router = Router::new(Duration::from_millis(20));
    let Some(mut internet) = Internet::routed(router.clone()) else { return };
    let alone = |number| Config { relays: Vec::new(), ..member(number) };
    let ((mut player, _power), mut senders) =
        (internet.start(3, Nat::None, alone(3)).await, vec![]);
    for host in 4..16 {
        let (mut sender, power) = internet.start(host, Nat::None, alone(host)).await;
        let address = Address { direct: public(host).parse().ok(), home: None };
        player.network.dial(sender.network.id(), address);
        player.linked().await;
        senders.push((sender.linked().await, sender, power));
    }
    player.network.set_limits(Some(LIMIT), None);
    let (start, _) = (Instant::now(), router.take_log());
    for _ in 0..200 {
        senders.iter().for_each(|(link, it, _)| it.network.send(*link, Lane::Bulk, pattern(4000)));
        while player.events.try_recv().is_some() {}
        sleep(Duration::from_millis(50)).await;
    }
    let sent: usize = router.take_log().iter().filter(|it| it.from == 3).map(|it| it.len).sum();
    let share = (8 * sent) as f64 / start.elapsed().as_secs_f64() / LIMIT as f64;
    assert!(share < 1.3, "the limit is passed {share:.1} times over");
}

/// A launcher's every command gives the limits again.
#[tokio::test]
async fn the_same_limits_again_keep_what_is_known_of_a_slower_uplink() {
    const LIMIT: u64 = 20_000_000;
    let Some(mut internet) = Internet::routed(Router::slow(Duration::from_millis(20), LIMIT / 4))
    else {
        return;
    };
    let (mut sender, _power) =
        internet.start(3, Nat::None, Config { up_limit: Some(LIMIT), ..member(3) }).await;
    let mut takers = Vec::new();
    for host in 4..7 {
        let (taker, power) = internet.start(host, Nat::None, member(host)).await;
        sender
            .network
            .dial(taker.network.id(), Address { direct: public(host).parse().ok(), home: None });
        takers.push((sender.linked().await, taker, power));
    }
    let start = Instant::now();
    while sender.network.uplink_speed() > LIMIT / 2 {
        assert!(start.elapsed() < PATIENCE, "the line's speed is not found");
        for (link, taker, _) in &mut takers {
            if sender.network.queued(*link, Lane::Bulk) < 200_000 {
                sender.network.send(*link, Lane::Bulk, pattern(100_000));
                taker.network.expect(0, 1);
            }
            while taker.events.try_recv().is_some() {}
        }
        sleep(Duration::from_millis(10)).await;
    }
    sender.network.set_limits(Some(LIMIT), None);
    assert!(sender.network.uplink_speed() < LIMIT);
}

#[tokio::test]
async fn a_link_that_has_moved_to_tcp_is_no_sign_that_udp_works() {
    let router = Router::new(Duration::from_millis(20));
    let Some(mut internet) = Internet::routed(router) else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut player, _player_power) = internet.start(3, Nat::None, member(3)).await;
    drop_incoming_udp(&internet, "limit rate over 170/second burst 16 packets");
    player.network.dial(origin.network.id(), at_origin());
    let (link, theirs) = (player.linked().await, origin.linked().await);
    (0..400).for_each(|_| origin.network.send(theirs, Lane::Bulk, pattern(16_000)));
    while is_direct(&player, link) {
        player.frame().await;
    }
    drop_incoming_udp(&internet, "");
    let doubted = async {
        while !player.network.doubts_udp() {
            origin.network.send(theirs, Lane::Bulk, pattern(64_000));
            timeout(Duration::from_millis(100), async {
                loop {
                    player.frame().await;
                }
            })
            .await
            .ok();
        }
    };
    timeout(Duration::from_secs(40), doubted).await.expect("it still trusts UDP");
    assert!(!is_direct(&player, link));
}

//! Firewalls that pass some UDP, or that come on later. Host 1 is an origin, and host 3 a player.

use std::time::{Duration, Instant};

use patchswarm_net::{Address, Config, Event, Lane, RelayService};
use tokio::time::{sleep, timeout};

use crate::{
    internet::{Internet, Nat, PORT, Power, ip, public},
    nat::{at_origin, home, is_direct, member, origin, player, serving, transfer},
    peer::{Peer, pattern},
};

fn drop_udp(internet: &Internet, which: &str) {
    let chain = format!("type filter hook output priority 0; meta l4proto udp {which} drop;");
    internet.at_edge(3, &format!("nft 'table ip office {{ chain out {{ {chain} }}; }}'"));
}

/// Dials once, and gives the link up unless its greeting arrives, as the protocol does.
async fn greet(player: &mut Peer, origin: &mut Peer) -> Option<u64> {
    greet_at(player, origin, at_origin()).await
}

async fn greet_at(player: &mut Peer, source: &mut Peer, at: Address) -> Option<u64> {
    player.network.dial(source.network.id(), at);
    let ended = player.wait(|event| match event {
        Event::Linked { link, .. } => Some(Some(link)),
        Event::DialFailed { .. } => Some(None),
        _ => None,
    });
    let link = ended.await?;
    player.network.send(link, Lane::Control, pattern(1));
    let has_arrived = timeout(Duration::from_secs(4), source.frame()).await.is_ok();
    if !has_arrived {
        player.network.close(link);
    }
    has_arrived.then_some(link)
}

async fn link_by_tcp(player: &mut Peer, origin: &mut Peer) -> u64 {
    for _ in 0..8 {
        if let Some(link) = greet(player, origin).await {
            transfer(player, link, origin).await;
            assert!(!is_direct(player, link));
            return link;
        }
        sleep(Duration::from_millis(500)).await;
    }
    panic!("no link ever carried a frame");
}

async fn ends_on_tcp(dropped: &str) {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut player, _player_power) = internet.start(3, Nat::None, member(3)).await;
    drop_udp(&internet, dropped);
    link_by_tcp(&mut player, &mut origin).await;
}

#[tokio::test]
async fn a_player_turns_to_tcp_if_only_handshakes_are_dropped() {
    ends_on_tcp("@th,64,1 1").await;
}

#[tokio::test]
async fn a_player_turns_to_tcp_if_only_long_packets_are_dropped() {
    ends_on_tcp("meta length gt 1200").await;
}

#[tokio::test]
async fn a_player_turns_to_tcp_if_only_handshakes_pass() {
    ends_on_tcp("@th,64,2 0").await;
}

#[tokio::test]
async fn a_player_turns_to_tcp_if_only_the_links_own_packets_are_dropped() {
    ends_on_tcp("@th,64,3 1").await;
}

#[tokio::test]
async fn a_link_by_tcp_outlives_its_connection_and_the_players_address() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut player, _player_power) = internet.start(3, Nat::None, member(3)).await;
    drop_udp(&internet, "");
    let link = link_by_tcp(&mut player, &mut origin).await;
    let new = format!(
        "ip addr flush dev wan; ip addr add {}/24 dev wan; ip route add default dev wan",
        ip(33)
    );
    internet.at_edge(3, &new);
    transfer(&player, link, &mut origin).await;
}

/// The player then has two connections to the origin's TCP port, under one key.
#[tokio::test]
async fn a_call_through_an_origins_relay_leaves_the_link_by_tcp_to_that_origin_alone() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut callee, _callee_power) = internet.start(3, Nat::Symmetric, member(3)).await;
    let chain = "type filter hook forward priority 0; meta l4proto udp @th,64,1 1 drop;";
    internet.at_edge(3, &format!("nft 'table ip office {{ chain through {{ {chain} }}; }}'"));
    let address = Address { direct: None, home: Some(home(&mut callee).await.server) };
    let tunnel = link_by_tcp(&mut callee, &mut origin).await;
    let (mut caller, _, _caller_power) =
        player(&mut internet, 4, Nat::Symmetric, &mut origin).await;
    caller.network.dial(callee.network.id(), address);
    let relayed = caller.linked().await;
    transfer(&caller, relayed, &mut callee).await;

    transfer(&callee, tunnel, &mut origin).await;
}

/// A public peer would otherwise ask the origins again only after a minute.
#[tokio::test]
async fn a_public_player_soon_notices_that_udp_has_stopped_working() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut player, _, _player_power) = player(&mut internet, 3, Nat::None, &mut origin).await;
    let second = greet(&mut player, &mut origin).await.unwrap();
    drop_udp(&internet, "");
    (0..=second).for_each(|link| player.network.close(link));
    let doubted = async {
        while !player.network.doubts_udp() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(30), doubted).await.expect("it still trusts UDP");
}

/// The link would stay open until it timed out, or the protocol gave it up, intervals later.
#[tokio::test]
async fn a_link_that_has_fallen_silent_does_not_keep_a_player_from_tcp() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut player, _, _player_power) = player(&mut internet, 3, Nat::None, &mut origin).await;
    let second = greet(&mut player, &mut origin).await.unwrap();
    // Long enough for both links to have been found good.
    (0..=second).for_each(|link| player.network.send(link, Lane::Control, pattern(1)));
    sleep(Duration::from_secs(4)).await;
    drop_udp(&internet, "@th,64,2 0");
    (0..=second).for_each(|link| player.network.send(link, Lane::Control, pattern(1)));
    let doubted = async {
        while !player.network.doubts_udp() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(40), doubted).await.expect("it still trusts UDP");
    assert!(player.network.connection(second).is_some(), "only the link's end made it doubt");
}

/// The border of their site drops UDP, but not between the two.
#[tokio::test]
async fn a_link_within_a_site_does_not_keep_a_player_from_tcp() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut neighbour, at, _other_power) = player(&mut internet, 4, Nat::None, &mut origin).await;
    let (mut player, _, _player_power) = player(&mut internet, 3, Nat::None, &mut origin).await;
    player.network.dial(neighbour.network.id(), at);
    let link = player.linked().await;
    transfer(&player, link, &mut neighbour).await;
    drop_udp(&internet, &format!("ip daddr != {}", ip(4)));
    link_by_tcp(&mut player, &mut origin).await;
    transfer(&player, link, &mut neighbour).await;
}

/// The border passes the origin's answers to signals, and TCP only to the seeder, which is host 5.
#[tokio::test]
async fn a_seeder_is_dialled_by_tcp_from_a_site_whose_border_drops_only_handshakes() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let mut config = Config { serve_relay: serving(true), ..member(5) };
    config.serve_relay.iter_mut().for_each(|it| it.is_origin = false);
    let (mut seeder, _seeder_power) = internet.start(5, Nat::None, config).await;
    let (mut neighbour, at, _other_power) = player(&mut internet, 4, Nat::None, &mut origin).await;
    let (mut player, _player_power) = internet.start(3, Nat::None, member(3)).await;
    let link = greet_at(&mut player, &mut neighbour, at).await.unwrap();
    transfer(&player, link, &mut neighbour).await;
    drop_udp(&internet, &format!("ip daddr != {} @th,64,2 != 0", ip(4)));
    internet.at_edge(
        3,
        &format!("nft add rule ip office out ip daddr {} tcp dport 1-65535 drop", ip(1)),
    );
    let at_seeder = Address { direct: public(5).parse().ok(), home: None };
    for _ in 0..8 {
        assert_eq!(greet(&mut player, &mut origin).await, None);
        if let Some(link) = greet_at(&mut player, &mut seeder, at_seeder).await {
            transfer(&player, link, &mut seeder).await;
            return assert!(!is_direct(&player, link));
        }
    }
    panic!("the seeder was never dialled by TCP");
}

async fn is_next_dial_by_tcp(player: &mut Peer, origin: &mut Peer) -> bool {
    player.network.dial(origin.network.id(), at_origin());
    let ended = player.wait(|event| match event {
        Event::Linked { link, .. } => Some(Some(link)),
        Event::DialFailed { .. } => Some(None),
        _ => None,
    });
    ended.await.is_some_and(|link| !is_direct(player, link))
}

/// The protocol dials again after one and a half key intervals of silence, which leaves it half of one
/// to expel a polluter in. So that dial must not wait until the firewall has been noticed.
#[tokio::test]
async fn an_origin_that_a_new_firewall_has_silenced_is_reached_by_the_next_dial() {
    for dropped in ["@th,64,2 0", ""] {
        let Some(mut internet) = Internet::new() else { return };
        let (mut origin, _power) = origin(&mut internet, 1, true).await;
        let (mut player, _, _player_power) = player(&mut internet, 3, Nat::None, &mut origin).await;
        // A link that is new, or in trouble already, is given up sooner.
        player.network.send(0, Lane::Control, pattern(1));
        origin.frame().await;
        sleep(Duration::from_secs(4)).await;
        drop_udp(&internet, dropped);
        let start = Instant::now();
        assert!(is_next_dial_by_tcp(&mut player, &mut origin).await, "{dropped}");
        assert!(start.elapsed() < Duration::from_secs(2), "{dropped}: {:?}", start.elapsed());
    }
}

/// As after a partition, when no link is left and the origin answers every signal.
#[tokio::test]
async fn an_origin_is_reached_by_the_first_dial_if_only_handshakes_are_dropped() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut player, _player_power) = internet.start(3, Nat::None, member(3)).await;
    drop_udp(&internet, "@th,64,1 1");
    assert!(is_next_dial_by_tcp(&mut player, &mut origin).await);
}

#[tokio::test]
async fn a_download_by_tcp_keeps_to_the_limit_on_what_is_sent() {
    const LIMIT: u64 = 200_000;
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    origin.network.assume_uplink(1_000_000_000);
    // As on a real line, each segment comes by itself.
    internet.at_edge(1, "ip link set wan gso_max_segs 1");
    let config = Config { up_limit: Some(LIMIT), ..member(3) };
    internet.add(3, Nat::None);
    drop_udp(&internet, "");
    let (mut player, _player_power) = internet.start_beside(3, PORT, config).await;
    let doubted = async {
        while !player.network.doubts_udp() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(30), doubted).await.expect("it still trusts UDP");
    player.network.dial(origin.network.id(), at_origin());
    let link = player.linked().await;
    player.network.send(link, Lane::Control, pattern(1));
    let theirs = origin
        .wait(|event| if let Event::Frame { link, .. } = event { Some(link) } else { None })
        .await;

    let counter = || internet.at_edge(3, "cat /sys/class/net/wan/statistics/tx_bytes");
    let sent = || counter().trim().parse::<f64>().unwrap();
    // The first megabyte is slow with any limit.
    transfer(&origin, theirs, &mut player).await;
    let (start, before) = (Instant::now(), sent());
    transfer(&origin, theirs, &mut player).await;
    let rate = 8.0 * (sent() - before) / start.elapsed().as_secs_f64();
    assert!(rate < LIMIT as f64, "{rate}");
}

/// Its public address is mapped to a private one, port for port, so it names a home.
#[tokio::test]
async fn a_player_without_udp_links_with_a_seeder_in_a_cloud() {
    let Some(mut internet) = Internet::new() else { return };
    let (_origin, _power) = origin(&mut internet, 1, true).await;
    let serve_relay = serving(true).map(|it| RelayService { is_origin: false, ..it });
    let (mut seeder, _seeder_power) =
        internet.start(3, Nat::Cone, Config { serve_relay, ..member(3) }).await;
    let mapping = "type nat hook prerouting priority dstnat; iifname wan dnat to 192.168.3.2;";
    internet.at_edge(3, &format!("nft 'table ip cloud {{ chain in {{ {mapping} }}; }}'"));
    let address =
        Address { direct: public(3).parse().ok(), home: Some(home(&mut seeder).await.server) };

    internet.add(4, Nat::Cone);
    let no_udp = "type filter hook forward priority 0; meta l4proto udp drop;";
    internet.at_edge(4, &format!("nft 'table ip office {{ chain forward {{ {no_udp} }}; }}'"));
    let (mut player, _player_power) = internet.start_beside(4, PORT, member(4)).await;
    player.network.dial(seeder.network.id(), address);
    let link = player.linked().await;
    transfer(&player, link, &mut seeder).await;
}

async fn seeder_on_tcp(
    internet: &mut Internet,
    origin: &mut Peer,
    dropped: &str,
) -> (Peer, u64, Power) {
    let serve_relay = serving(true).map(|it| RelayService { is_origin: false, ..it });
    let (mut seeder, power) =
        internet.start(3, Nat::None, Config { serve_relay, ..member(3) }).await;
    drop_udp(internet, dropped);
    let link = link_by_tcp(&mut seeder, origin).await;
    (seeder, link, power)
}

#[tokio::test]
async fn a_seeder_leaves_tcp_once_udp_works_again() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut seeder, link, _seeder_power) = seeder_on_tcp(&mut internet, &mut origin, "").await;
    internet.at_edge(3, "nft delete table ip office");
    seeder.expect(Event::Closed { link }).await;
    let link = greet(&mut seeder, &mut origin).await.unwrap();
    assert!(is_direct(&seeder, link));
}

#[tokio::test]
async fn a_seeder_stays_on_tcp_while_any_part_of_udp_is_dropped() {
    let stays = async |dropped| {
        let Some(mut internet) = Internet::new() else { return };
        let (mut origin, _power) = origin(&mut internet, 1, true).await;
        let (seeder, link, _seeder_power) =
            seeder_on_tcp(&mut internet, &mut origin, dropped).await;
        sleep(Duration::from_secs(25)).await;
        assert!(seeder.network.connection(link).is_some(), "{dropped}");
    };
    // Handshakes, all but those, and the links' own packets.
    tokio::join!(stays("@th,64,1 1"), stays("@th,64,2 0"), stays("@th,64,3 1"));
}

//! An origin that has IPv6. Players listen at `0.0.0.0`, as they do by default.

use std::net::{Ipv6Addr, SocketAddr};

use patchswarm_net::{Address, Config, Event, usable_addresses};

use crate::{
    internet::{Internet, Nat, PORT, public},
    nat::{is_direct, member, serving, transfer},
    peer::Peer,
};

/// Host 1 is the origin, and host 3 a player with no IPv4. Returns whether their link is by UDP.
async fn link_without_ipv4(firewall: &str) -> Option<bool> {
    let mut internet = Internet::new()?;
    for host in [1, 3] {
        internet.add(host, Nat::None);
        internet.at_edge(host, &format!("ip addr add 2001:db8::{host}/64 dev wan nodad"));
    }
    let found: Vec<SocketAddr> =
        [public(1), format!("[2001:db8::1]:{PORT}")].map(|it| it.parse().unwrap()).into();
    let usable = || usable_addresses(found.clone(), ([0; 4], PORT).into());
    assert_eq!(internet.within_edge(3, usable), found[..1]);
    let chain = format!("type filter hook output priority 0; {firewall}");
    internet.at_edge(3, "ip -4 addr flush dev wan");
    internet.at_edge(3, &format!("nft 'table ip6 office {{ chain out {{ {chain} }}; }}'"));
    assert_eq!(internet.within_edge(3, usable), found[1..]);

    // With no brackets, it is resolved as a name is.
    let relays = vec![format!("2001:db8::1:{PORT}")];
    let config = Config { relays: relays.clone(), serve_relay: serving(true), ..member(1) };
    let (mut origin, _power) = internet.start_beside(1, PORT, config).await;
    let (mut player, _player_power) =
        internet.start_beside(3, 0, Config { relays, ..member(3) }).await;
    let link = link_at(&mut player, &origin, found[1]).await;
    transfer(&player, link, &mut origin).await;
    Some(is_direct(&player, link))
}

async fn link_at(player: &mut Peer, origin: &Peer, at: SocketAddr) -> u64 {
    let mut tries = 0..4;
    loop {
        player.network.dial(origin.network.id(), Address { direct: Some(at), home: None });
        let ended = player.wait(|event| match event {
            Event::Linked { link, .. } => Some(Some(link)),
            Event::DialFailed { .. } => Some(None),
            _ => None,
        });
        match ended.await {
            Some(link) => break link,
            // A new address answers no neighbour for a moment.
            None => assert!(tries.next().is_some(), "no dial got through"),
        }
    }
}

#[tokio::test]
async fn a_player_with_only_ipv6_links_with_an_origin_that_has_a_name() {
    assert_ne!(link_without_ipv4("").await, Some(false));
}

#[tokio::test]
async fn a_player_with_only_ipv6_and_no_udp_links_by_tcp() {
    assert_ne!(link_without_ipv4("meta l4proto udp drop;").await, Some(true));
}

/// Its UDP socket takes IPv6 alone, so the link is by TCP.
#[tokio::test]
async fn a_player_with_only_ipv4_links_with_an_origin_that_listens_at_every_ipv6_address() {
    let Some(mut internet) = Internet::new() else { return };
    let listen = (Ipv6Addr::UNSPECIFIED, PORT).into();
    let config =
        Config { listen, relays: vec![public(1)], serve_relay: serving(true), ..member(1) };
    let (mut origin, _power) = internet.start(1, Nat::None, config).await;
    let config = Config { relays: vec![public(1)], ..member(3) };
    let (mut player, _player_power) = internet.start(3, Nat::None, config).await;
    let link = link_at(&mut player, &origin, public(1).parse().unwrap()).await;
    transfer(&player, link, &mut origin).await;
}

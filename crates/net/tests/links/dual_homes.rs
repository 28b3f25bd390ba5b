//! Two homes whose NATs are symmetric, and whose IPv6 is behind a firewall. Host 1 is their origin.

use std::{net::IpAddr, time::Duration};

use patchswarm_net::{Address, Event};
use tokio::time::sleep;

use crate::{
    internet::{Internet, Nat, PORT, Power},
    nat::{member, origin, serving},
    peer::Peer,
};

fn at_home(internet: &Internet, number: u8, script: &str) {
    internet.at_home(number, || assert!(crate::internet::shell(script)));
}

/// Returns once the origin has its IPv6 address.
async fn dual_home(internet: &mut Internet, number: u8) -> (Peer, Power) {
    internet.add(number, Nat::Symmetric);
    let wall = "type filter hook forward priority 0; iifname wan ct state new drop;";
    internet.at_edge(
        number,
        &format!(
            "sysctl -qw net.ipv6.conf.all.forwarding=1
             ip addr add 2001:db8::{number}/64 dev wan nodad
             ip addr add fe80::{number}/64 dev wan nodad
             ip addr add 2001:db8:{number}::1/64 dev lan nodad
             ip addr add fe80::1/64 dev lan nodad
             ip route add 2001:db8:{other}::/64 via 2001:db8::{other}
             nft 'table ip6 wall {{ chain forward {{ {wall} }}; }}'",
            other = 7 - number
        ),
    );
    at_home(internet, number, &format!("ip addr add 2001:db8:{number}::2/64 dev eth0 nodad"));
    at_home(internet, number, &format!("ip route add default via 2001:db8:{number}::1"));
    let route =
        format!("ip route add 2001:db8:{number}::/64 via 2001:db8::{number} dev wan onlink");
    internet.at_edge(1, &route);
    let (mut peer, power) = internet.start_beside(number, PORT, member(number)).await;
    peer.wait(|it| matches!(it, Event::HomeChanged(Some(home)) if home.ipv6).then_some(())).await;
    (peer, power)
}

#[tokio::test]
async fn a_home_is_called_at_the_ipv6_address_that_it_has_now() {
    let Some(mut internet) = Internet::new() else { return };
    internet.add(1, Nat::None);
    internet
        .at_edge(1, "ip addr add 2001:db8::1/64 dev wan nodad; ip -6 route add default dev wan");
    let config = patchswarm_net::Config { serve_relay: serving(true), ..member(1) };
    let _origin = internet.start_beside(1, PORT, config).await;
    let (callee, _power) = dual_home(&mut internet, 3).await;
    at_home(&internet, 3, "ip addr add 2001:db8:3::77/64 dev eth0 nodad");
    at_home(&internet, 3, "ip addr change 2001:db8:3::2/64 dev eth0 nodad preferred_lft 0");
    // A small swarm renews every 2 s, and no event tells of that.
    sleep(Duration::from_secs(8)).await;

    let (mut caller, _caller_power) = dual_home(&mut internet, 4).await;
    caller.network.dial(callee.network.id(), Address { direct: None, home: Some(0) });
    let link = caller.linked().await;
    let reached = caller.network.connection(link).unwrap().udp_address.map(|it| it.ip());
    assert_eq!(reached, "2001:db8:3::77".parse::<IpAddr>().ok());
}

/// A callee's own probes would reach a bystander whom the caller names, so it sends none that far.
#[tokio::test]
async fn two_homes_meet_by_ipv6_though_their_origin_has_none() {
    let Some(mut internet) = Internet::new() else { return };
    let _origin = origin(&mut internet, 1, true).await;
    let (callee, _power) = dual_home(&mut internet, 3).await;
    let (mut caller, _caller_power) = dual_home(&mut internet, 4).await;
    let probes = "udp length 26 ip6 hoplimit > 6 @th,64,16 0x0b04 counter";
    let count = format!("type filter hook forward priority -1; iifname lan {probes};");
    internet.at_edge(3, &format!("nft 'table ip6 count {{ chain out {{ {count} }}; }}'"));
    // A new address answers no neighbour for a moment.
    sleep(Duration::from_secs(2)).await;
    caller.network.dial(callee.network.id(), Address { direct: None, home: Some(0) });
    let link = caller.linked().await;
    let reached = caller.network.connection(link).unwrap().udp_address.map(|it| it.ip());
    assert_eq!(reached, "2001:db8:3::2".parse::<IpAddr>().ok());
    assert!(internet.at_edge(3, "nft list table ip6 count").contains("packets 0 "));
}

/// The callee's router plays the bystander: it counts what comes by IPv6, and lets nothing through.
#[tokio::test]
async fn an_unproved_address_gets_under_three_times_what_its_claimant_has_sent() {
    /// A callee's reply, with its headers.
    const REPLY_LEN: usize = 76;
    let Some(mut internet) = Internet::new() else { return };
    let _origin = origin(&mut internet, 1, true).await;
    let (callee, _power) = dual_home(&mut internet, 3).await;
    let (mut caller, _caller_power) = dual_home(&mut internet, 4).await;
    let rules = "type filter hook forward priority -1; policy drop; iifname wan counter;";
    internet.at_edge(3, &format!("nft 'table ip6 count {{ chain in {{ {rules} }}; }}'"));
    // A new address answers no neighbour for a moment.
    sleep(Duration::from_secs(2)).await;
    caller.network.dial(callee.network.id(), Address { direct: None, home: Some(0) });
    let link = caller.linked().await;
    assert_eq!(caller.network.connection(link).unwrap().udp_address, None);
    let table = internet.at_edge(3, "nft list table ip6 count");
    let bytes = table.split_whitespace().skip_while(|it| *it != "bytes").nth(1).unwrap();
    assert!((1..3 * REPLY_LEN).contains(&bytes.parse().unwrap()), "{table}");
}

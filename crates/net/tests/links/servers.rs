//! Servers in containers and clusters. Host 1 is an origin.

use std::time::Duration;

use patchswarm_net::{Address, Config, Event, PortFault, RelayService};
use tokio::time::{sleep, timeout};

use crate::{
    internet::{Internet, Nat, PORT, Power, ip, public},
    nat::{at_origin, home, is_direct, member, origin, player, serving, transfer},
    peer::{PATIENCE, Peer},
};

const BOTH: &str = "{ tcp, udp }";
const AT_HOME: Address = Address { direct: None, home: Some(0) };

/// Has a host's router pass on what comes for `port` by these protocols, and apply `rewrite` to it.
fn forward(internet: &Internet, number: u8, (protocols, port): (&str, u16), rewrite: &str) {
    let to = format!(
        "iifname wan meta l4proto {protocols} th dport {port} dnat to 192.168.{number}.2:{PORT}"
    );
    let arriving = format!("chain arriving {{ type nat hook prerouting priority -100; {to}; }}");
    let passed = format!("chain passed {{ type nat hook postrouting priority 99; {rewrite}\n}}");
    internet.at_edge(number, &format!("nft 'table ip cluster {{ {arriving}; {passed}; }}'"));
}

async fn origin_in_container(
    internet: &mut Internet,
    protocols: &str,
    rewrite: &str,
) -> (Peer, Power) {
    internet.add(1, Nat::Cone);
    forward(internet, 1, (protocols, PORT), rewrite);
    internet.start_beside(1, PORT, Config { serve_relay: serving(true), ..member(1) }).await
}

async fn origin_behind_balancer(internet: &mut Internet) -> (Peer, Power) {
    origin_in_container(internet, BOTH, "ct status dnat masquerade fully-random").await
}

fn seeder(number: u8) -> Config {
    let serve_relay = serving(true).map(|it| RelayService { is_origin: false, ..it });
    Config { serve_relay, ..member(number) }
}

/// Three players behind cones, at hosts 3 to 5, that have linked with the origin at host 1.
async fn callers(internet: &mut Internet, origin: &Peer) -> Vec<(Peer, Power)> {
    let mut players = Vec::new();
    for number in 3..=5 {
        let (mut peer, power) = internet.start(number, Nat::Cone, member(number)).await;
        peer.network.dial(origin.network.id(), at_origin());
        peer.linked().await;
        players.push((peer, power));
    }
    players
}

async fn reports(server: &Peer, fault: PortFault) {
    let reported = async {
        while !server.network.port_faults().contains(&fault) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, reported).await.unwrap_or_else(|_| panic!("no {fault:?}"));
}

async fn links_directly(caller: &mut Peer, callee: &mut Peer, at: Address) -> u64 {
    caller.network.dial(callee.network.id(), at);
    let link = caller.linked().await;
    assert!(is_direct(caller, link));
    transfer(caller, link, callee).await;
    link
}

async fn takes_calls(peer: &mut Peer) {
    peer.wait(|it| matches!(it, Event::HomeChanged(Some(home)) if !home.symmetric).then_some(()))
        .await;
    // The registration that says so may still be on its way.
    sleep(Duration::from_millis(500)).await;
}

#[tokio::test]
async fn an_origin_behind_a_balancer_says_so_and_leaves_its_players_to_another() {
    let Some(mut internet) = Internet::new() else { return };
    let (hidden, _power) = origin_behind_balancer(&mut internet).await;
    let mut players = callers(&mut internet, &hidden).await;
    reports(&hidden, PortFault::CallersHidden).await;
    let _other = origin(&mut internet, 2, true).await;
    for (peer, _) in &mut players {
        let is_moved = |it| matches!(it, Event::HomeChanged(Some(home)) if home.server == 1 && !home.symmetric);
        peer.wait(|it| is_moved(it).then_some(())).await;
    }
    let [(caller, _), (callee, _), _] = &mut players[..] else { unreachable!() };
    links_directly(caller, callee, Address { direct: None, home: Some(1) }).await;
}

#[tokio::test]
async fn with_no_other_origin_its_players_reach_a_seeder_which_introduces_them() {
    let Some(mut internet) = Internet::new() else { return };
    let (hidden, _power) = origin_behind_balancer(&mut internet).await;
    let (mut seeder, _seeder_power) = internet.start(6, Nat::None, seeder(6)).await;
    takes_calls(&mut seeder).await;
    let mut players = callers(&mut internet, &hidden).await;
    for (peer, _) in &mut players {
        let link = links_directly(peer, &mut seeder, AT_HOME).await;
        peer.network.met_seeder(link);
        takes_calls(peer).await;
    }
    let [(caller, _), (callee, _), _] = &mut players[..] else { unreachable!() };
    links_directly(caller, callee, AT_HOME).await;
}

#[tokio::test]
async fn an_origin_that_is_reached_only_by_tcp_says_so_and_introduces_its_players_that_way() {
    let Some(mut internet) = Internet::new() else { return };
    let (deaf, _power) = origin_in_container(&mut internet, "tcp", "").await;
    let mut players = callers(&mut internet, &deaf).await;
    reports(&deaf, PortFault::UdpUnreached).await;
    let [(caller, _), (callee, _), _] = &mut players[..] else { unreachable!() };
    home(caller).await;
    home(callee).await;
    links_directly(caller, callee, AT_HOME).await;
}

#[tokio::test]
async fn a_seeder_in_a_cluster_is_called_from_symmetric_nats_at_its_forwarded_port() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut caller, _, _caller_power) =
        player(&mut internet, 3, Nat::Symmetric, &mut origin).await;
    // The first finds its port by itself. The second is called at another port, of another address.
    for (number, port, given) in [(4, PORT, None), (5, 30_740, Some(55))] {
        internet.add(number, Nat::Symmetric);
        forward(&internet, number, (BOTH, port), "");
        given.inspect(|&it| {
            _ = internet.at_edge(number, &format!("ip addr add {}/24 dev wan", ip(it)))
        });
        let public_address = given.map(|it| std::net::SocketAddrV4::new(ip(it), port));
        let (mut seeder, _power) =
            internet.start_beside(number, PORT, Config { public_address, ..seeder(number) }).await;
        takes_calls(&mut seeder).await;
        links_directly(&mut caller, &mut seeder, AT_HOME).await;
    }
}

#[tokio::test]
async fn a_seeder_that_cannot_be_called_says_what_to_change() {
    let Some(mut internet) = Internet::new() else { return };
    let _origin = origin(&mut internet, 1, true).await;
    let (walled_in, _power) = internet.start(3, Nat::Symmetric, seeder(3)).await;
    let config = Config { public_address: public(9).parse().ok(), ..seeder(4) };
    let (mistaken, _mistaken_power) = internet.start(4, Nat::Symmetric, config).await;
    reports(&walled_in, PortFault::BehindNat).await;
    reports(&mistaken, PortFault::WrongPublicAddress).await;
}

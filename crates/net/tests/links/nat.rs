//! Players behind real NATs. Hosts 1 and 2 are the origins.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use patchswarm_net::{Address, Config, Event, Lane, RelayService};
use tokio::time::sleep;

use crate::{
    internet::{Internet, Nat, Power, public},
    peer::{Peer, config, pattern},
};

/// Bits a second.
const RELAY_LIMIT: u64 = 8_000_000;

fn member(number: u8) -> Config {
    Config { relays: vec![public(1), public(2)], ..config(number) }
}

pub(crate) async fn origin(internet: &mut Internet, number: u8, allows: bool) -> (Peer, Power) {
    let service = RelayService { client_limit: RELAY_LIMIT, allow: Arc::new(move |_| allows) };
    internet.start(number, Nat::None, Config { serve_relay: Some(service), ..member(number) }).await
}

/// Starts a player, which dials host 1 as players do. Returns where others find it too.
pub(crate) async fn player(
    internet: &mut Internet,
    number: u8,
    nat: Nat,
    origin: &mut Peer,
) -> (Peer, Address, Power) {
    let (mut peer, power) = internet.start(number, nat, member(number)).await;
    peer.network.dial(origin.network.id(), Address { direct: public(1).parse().ok(), relay: None });
    peer.linked().await;
    let seen = origin.wait(|event| match event {
        Event::Linked { seen_at, .. } => Some(seen_at),
        _ => None,
    });
    (peer, Address { direct: seen.await, relay: None }, power)
}

pub(crate) async fn home_relay(peer: &mut Peer) -> Option<u8> {
    peer.wait(
        |event| if let Event::HomeRelay(Some(home)) = event { Some(Some(home)) } else { None },
    )
    .await
}

/// Sends a megabyte, and returns how long it took.
async fn transfer(from: &Peer, link: u64, to: &mut Peer) -> Duration {
    let start = Instant::now();
    (0..10).for_each(|_| from.network.send(link, Lane::Bulk, pattern(100_000)));
    for _ in 0..10 {
        assert_eq!(to.frame().await, (Lane::Bulk, pattern(100_000)));
    }
    start.elapsed()
}

pub(crate) fn is_direct(peer: &Peer, link: u64) -> bool {
    let connection = peer.network.connection(link).unwrap();
    connection.paths().iter().any(|path| path.is_selected() && path.is_ip())
}

async fn becomes_direct(peer: &Peer, link: u64) {
    let start = Instant::now();
    while !is_direct(peer, link) {
        assert!(start.elapsed() < Duration::from_secs(30), "no hole was punched");
        sleep(Duration::from_millis(10)).await;
    }
}

/// Links two players and moves data both ways: through the relay, or else without the origin.
async fn exchange(caller: Nat, callee: Nat, direct: bool) {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, origin_power) = origin(&mut internet, 1, true).await;
    let (mut a, _, _a_power) = player(&mut internet, 3, caller, &mut origin).await;
    let (mut b, mut address, _b_power) = player(&mut internet, 4, callee, &mut origin).await;
    if callee != Nat::None {
        address.relay = home_relay(&mut b).await;
    }
    let start = Instant::now();
    a.network.dial(b.network.id(), address);
    let (ours, theirs) = (a.linked().await, b.linked().await);
    if caller != Nat::None && callee != Nat::None {
        a.wait(|event| (event == Event::Relayed { link: ours, relayed: true }).then_some(())).await;
        let punched = Event::Relayed { link: ours, relayed: false };
        if direct {
            a.wait(|event| (event == punched).then_some(())).await;
        }
    }
    if direct {
        becomes_direct(&a, ours).await;
        becomes_direct(&b, theirs).await;
        drop(origin_power);
    }
    let ready = start.elapsed();
    let times = [transfer(&a, ours, &mut b).await, transfer(&b, theirs, &mut a).await];
    println!("{caller:?} to {callee:?}: ready in {ready:?}, a megabyte each way in {times:?}");
    assert_eq!(is_direct(&a, ours), direct);
}

#[tokio::test]
async fn holes_are_punched_to_a_cone() {
    exchange(Nat::Cone, Nat::Cone, true).await;
    exchange(Nat::None, Nat::Cone, true).await;
}

#[tokio::test]
async fn a_symmetric_nat_and_a_public_peer_link_directly() {
    exchange(Nat::Symmetric, Nat::None, true).await;
    exchange(Nat::None, Nat::Symmetric, true).await;
}

#[tokio::test]
async fn the_relay_carries_what_cannot_be_punched() {
    exchange(Nat::Symmetric, Nat::Symmetric, false).await;
    exchange(Nat::Cone, Nat::Symmetric, false).await;
}

/// Each move uses up the one spare connection id.
#[tokio::test]
async fn a_direct_link_follows_its_caller_from_port_to_port() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut a, _, _a_power) = player(&mut internet, 3, Nat::Symmetric, &mut origin).await;
    let (mut b, address, _b_power) = player(&mut internet, 4, Nat::None, &mut origin).await;
    a.network.dial(b.network.id(), address);
    let (ours, theirs) = (a.linked().await, b.linked().await);
    transfer(&a, ours, &mut b).await;
    let challenges =
        |b: &Peer| b.network.connection(theirs).unwrap().stats().frame_tx.path_challenge;
    assert_eq!(challenges(&b), 0);
    for _ in 0..4 {
        let before = challenges(&b);
        internet.drop_line(3);
        transfer(&a, ours, &mut b).await;
        transfer(&b, theirs, &mut a).await;
        assert!(challenges(&b) > before, "the new address was not validated");
    }
}

#[tokio::test]
async fn the_relay_keeps_its_limit() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut a, _, _a_power) = player(&mut internet, 3, Nat::Symmetric, &mut origin).await;
    let (mut b, _, _b_power) = player(&mut internet, 4, Nat::Symmetric, &mut origin).await;
    a.network.dial(b.network.id(), Address { direct: None, relay: home_relay(&mut b).await });
    let link = a.linked().await;
    let mut took = Duration::ZERO;
    for _ in 0..4 {
        took += transfer(&a, link, &mut b).await;
    }
    println!("four megabytes in {took:?}");
    // The limit is a megabyte a second, after a burst of a tenth of that.
    assert!(took > Duration::from_millis(3_800), "{took:?}");
}

#[tokio::test]
async fn only_a_player_behind_nat_joins_the_relay() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let _public = player(&mut internet, 3, Nat::None, &mut origin).await;
    let (mut hidden, _, _hidden_power) = player(&mut internet, 4, Nat::Cone, &mut origin).await;
    assert_eq!(home_relay(&mut hidden).await, Some(0));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(internet.tcp_connections(3), 0);
    assert_eq!(internet.tcp_connections(1), 1);
}

#[tokio::test]
async fn a_key_that_is_not_allowed_gets_no_relay() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, false).await;
    let (mut a, _, _a_power) = player(&mut internet, 3, Nat::Cone, &mut origin).await;
    let (mut b, _, _b_power) = player(&mut internet, 4, Nat::Cone, &mut origin).await;
    let peer = b.network.id();
    a.network.dial(peer, Address { direct: None, relay: Some(0) });
    assert_eq!(a.wait(Some).await, Event::DialFailed { peer });
    assert_eq!(b.events.try_recv(), None);
}

#[tokio::test]
async fn a_dead_relay_is_replaced_and_holds_up_no_direct_dial() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut first, first_power) = origin(&mut internet, 1, true).await;
    let (mut a, _, _a_power) = player(&mut internet, 3, Nat::Cone, &mut first).await;
    let (b, address, _b_power) = player(&mut internet, 4, Nat::None, &mut first).await;
    assert_eq!(home_relay(&mut a).await, Some(0));
    let _second = origin(&mut internet, 2, true).await;
    drop(first_power);
    let start = Instant::now();
    a.expect(Event::HomeRelay(None)).await;
    assert_eq!(home_relay(&mut a).await, Some(1));
    println!("moved to the other relay in {:?}", start.elapsed());

    let start = Instant::now();
    a.network.dial(b.network.id(), Address { relay: Some(0), ..address });
    a.linked().await;
    println!("dialled past the dead relay in {:?}", start.elapsed());
}

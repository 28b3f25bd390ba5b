//! Players behind real NATs. Hosts 1 and 2 are the origins.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use patchswarm_net::{Address, Config, Event, Home, Lane, Network, RelayService};
use tokio::time::sleep;

use crate::{
    internet::{Internet, Nat, PORT, Power, ip, public},
    peer::{Peer, config, pattern},
};

/// Bits a second.
const RELAY_LIMIT: u64 = 8_000_000;

pub(crate) fn member(number: u8) -> Config {
    Config { relays: vec![public(1), public(2)], ..config(number) }
}

pub(crate) fn serving(allows: bool) -> Option<RelayService> {
    let allow = Arc::new(move |_| allows);
    Some(RelayService { is_origin: true, client_limit: RELAY_LIMIT, allow })
}

pub(crate) async fn origin(internet: &mut Internet, number: u8, allows: bool) -> (Peer, Power) {
    let config = Config { serve_relay: serving(allows), ..member(number) };
    internet.start(number, Nat::None, config).await
}

pub(crate) fn at_origin() -> Address {
    Address { direct: public(1).parse().ok(), home: None }
}

/// Starts a player, which dials host 1 as players do. Returns where others find it too.
pub(crate) async fn player(
    internet: &mut Internet,
    number: u8,
    nat: Nat,
    origin: &mut Peer,
) -> (Peer, Address, Power) {
    internet.add(number, nat);
    player_at(internet, number, nat, origin).await
}

/// The same on a host that exists.
pub(crate) async fn player_at(
    internet: &Internet,
    number: u8,
    nat: Nat,
    origin: &mut Peer,
) -> (Peer, Address, Power) {
    let (mut peer, power) = internet.start_beside(number, PORT, member(number)).await;
    let home = if nat == Nat::None { None } else { Some(home(&mut peer).await.server) };
    peer.network.dial(origin.network.id(), at_origin());
    peer.linked().await;
    let seen = origin.wait(|event| match event {
        Event::Linked { seen_at, .. } => Some(seen_at),
        _ => None,
    });
    (peer, Address { direct: seen.await, home }, power)
}

pub(crate) async fn home(peer: &mut Peer) -> Home {
    peer.wait(|event| if let Event::HomeChanged(home) = event { home } else { None }).await
}

/// Sends a megabyte, and returns how long it took.
pub(crate) async fn transfer(from: &Peer, link: u64, to: &mut Peer) -> Duration {
    let start = Instant::now();
    (0..10).for_each(|_| from.network.send(link, Lane::Bulk, pattern(100_000)));
    for _ in 0..10 {
        assert_eq!(to.frame().await, (Lane::Bulk, pattern(100_000)));
    }
    start.elapsed()
}

pub(crate) fn is_direct(peer: &Peer, link: u64) -> bool {
    peer.network.connection(link).unwrap().udp_address.is_some()
}

/// Links two players and moves data both ways. Says whether the link is direct, in which case it
/// was made without a relay, and has outlived the origin.
async fn exchange(caller: Nat, callee: Nat) -> Option<bool> {
    let mut internet = Internet::new()?;
    let (mut origin, origin_power) = origin(&mut internet, 1, true).await;
    let (mut a, _, _a_power) = player(&mut internet, 3, caller, &mut origin).await;
    let (mut b, address, _b_power) = player(&mut internet, 4, callee, &mut origin).await;
    let start = Instant::now();
    a.network.dial(b.network.id(), address);
    let (ours, theirs) = (a.linked().await, b.linked().await);
    let (ready, direct) = (start.elapsed(), is_direct(&a, ours));
    if direct {
        assert_eq!(internet.tcp_connections(1), 0);
        drop(origin_power);
    } else {
        a.expect(Event::Relayed { link: ours, relayed: true }).await;
    }
    let times = [transfer(&a, ours, &mut b).await, transfer(&b, theirs, &mut a).await];
    println!("{caller:?} to {callee:?}: ready in {ready:?}, a megabyte each way in {times:?}");
    assert_eq!([is_direct(&a, ours), is_direct(&b, theirs)], [direct; 2]);
    Some(direct)
}

#[tokio::test]
async fn holes_are_punched_to_a_cone() {
    assert_ne!(exchange(Nat::Cone, Nat::Cone).await, Some(false));
    assert_ne!(exchange(Nat::None, Nat::Cone).await, Some(false));
}

#[tokio::test]
async fn a_symmetric_nat_and_a_public_peer_link_directly() {
    assert_ne!(exchange(Nat::Symmetric, Nat::None).await, Some(false));
    assert_ne!(exchange(Nat::None, Nat::Symmetric).await, Some(false));
}

/// The NAT draws its ports at random, and one scan in twenty finds none. That link must work too,
/// through the relay. Five such in a row come once in three million runs.
#[tokio::test]
async fn a_cone_and_a_symmetric_nat_link_directly_whichever_calls() {
    for (caller, callee) in [(Nat::Cone, Nat::Symmetric), (Nat::Symmetric, Nat::Cone)] {
        let mut misses = 0;
        while exchange(caller, callee).await == Some(false) {
            misses += 1;
            assert!(misses < 5, "{caller:?} never found {callee:?}");
        }
    }
}

#[tokio::test]
async fn the_relay_carries_what_cannot_be_punched() {
    assert_ne!(exchange(Nat::Symmetric, Nat::Symmetric).await, Some(true));
}

#[tokio::test]
async fn a_failed_scan_ends_on_the_relay() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut a, _, _a_power) = player(&mut internet, 3, Nat::Cone, &mut origin).await;
    let (mut b, address, _b_power) = player(&mut internet, 4, Nat::Symmetric, &mut origin).await;
    internet.at_edge(4, &format!("ip route add blackhole {}", ip(3)));
    a.network.dial(b.network.id(), address);
    let link = a.linked().await;
    transfer(&a, link, &mut b).await;
    assert!(!is_direct(&a, link));
}

#[tokio::test]
async fn two_players_behind_one_router_link_on_their_own_network() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut a, address, _a_power) = player(&mut internet, 3, Nat::Symmetric, &mut origin).await;
    let (b, _b_power) = internet.start_beside(3, PORT + 1, member(4)).await;
    b.network.dial(a.network.id(), address);
    let seen_at = a.wait(|event| match event {
        Event::Linked { seen_at, .. } => Some(seen_at),
        _ => None,
    });
    assert_eq!(seen_at.await, Some(([192, 168, 3, 2], PORT + 1).into()));
}

#[tokio::test]
async fn a_direct_link_follows_its_caller_from_port_to_port() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut a, _, _a_power) = player(&mut internet, 3, Nat::Symmetric, &mut origin).await;
    let (mut b, address, _b_power) = player(&mut internet, 4, Nat::None, &mut origin).await;
    a.network.dial(b.network.id(), address);
    let (ours, theirs) = (a.linked().await, b.linked().await);
    transfer(&a, ours, &mut b).await;
    let address = |b: &Peer| b.network.connection(theirs).unwrap().udp_address;
    for _ in 0..4 {
        let before = address(&b);
        internet.drop_line(3);
        transfer(&a, ours, &mut b).await;
        transfer(&b, theirs, &mut a).await;
        assert_ne!(address(&b), before, "the link has not moved");
    }
}

#[tokio::test]
async fn the_relay_keeps_its_limit() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut a, _, _a_power) = player(&mut internet, 3, Nat::Symmetric, &mut origin).await;
    let (mut b, _, _b_power) = player(&mut internet, 4, Nat::Symmetric, &mut origin).await;
    a.network.dial(b.network.id(), Address { direct: None, home: Some(0) });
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
async fn only_a_player_behind_nat_registers_and_none_joins_the_relay() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut public, _public_power) = internet.start(3, Nat::None, member(3)).await;
    let (mut cone, _cone_power) = internet.start(4, Nat::Cone, member(4)).await;
    let (mut symmetric, _symmetric_power) = internet.start(5, Nat::Symmetric, member(5)).await;
    assert_eq!(home(&mut cone).await, Home { server: 0, symmetric: false, ipv6: false });
    assert_eq!(home(&mut symmetric).await, Home { server: 0, symmetric: true, ipv6: false });
    sleep(Duration::from_secs(1)).await;
    assert_eq!([public.events.try_recv(), origin.events.try_recv()], [None, None]);
    assert_eq!(internet.tcp_connections(1), 0);
}

#[tokio::test]
async fn a_key_that_is_not_allowed_gets_no_relay() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, false).await;
    let (mut a, _, _a_power) = player(&mut internet, 3, Nat::Cone, &mut origin).await;
    let (mut b, _, _b_power) = player(&mut internet, 4, Nat::Cone, &mut origin).await;
    let peer = b.network.id();
    a.network.dial(peer, Address { direct: None, home: Some(0) });
    let is_about_a_link = |event: &Event| {
        !matches!(
            event,
            Event::HomeChanged(_) | Event::RoundTrip { .. } | Event::ShorterTrip { .. }
        )
    };
    assert_eq!(a.wait(|it| Some(it).filter(is_about_a_link)).await, Event::DialFailed { peer });
    assert_eq!(std::iter::from_fn(|| b.events.try_recv()).find(is_about_a_link), None);
}

#[tokio::test]
async fn a_dead_relay_is_replaced_and_holds_up_no_direct_dial() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut first, first_power) = origin(&mut internet, 1, true).await;
    let (mut a, at_first, _a_power) = player(&mut internet, 3, Nat::Cone, &mut first).await;
    assert_eq!(at_first.home, Some(0));
    let (b, address, _b_power) = player(&mut internet, 4, Nat::None, &mut first).await;
    let (_second, second_power) = origin(&mut internet, 2, true).await;
    drop(first_power);
    let start = Instant::now();
    assert_eq!(home(&mut a).await.server, 1);
    println!("moved to the other relay in {:?}", start.elapsed());

    let start = Instant::now();
    a.network.dial(b.network.id(), Address { home: Some(0), ..address });
    a.linked().await;
    println!("dialled past the dead relay in {:?}", start.elapsed());

    // A caller that was told of the dead home finds the new one.
    let (mut late, _late_power) = internet.start(5, Nat::Cone, member(5)).await;
    late.network.dial(a.network.id(), at_first);
    late.linked().await;

    drop(second_power);
    a.expect(Event::HomeChanged(None)).await;
}

/// The owner of a relay is not held to its clients' limit, at which this would time out.
#[tokio::test]
async fn without_udp_a_player_links_with_a_seeder_by_tcp_and_the_link_counts_as_direct() {
    let Some(mut internet) = Internet::new() else { return };
    let service =
        RelayService { is_origin: false, client_limit: 100_000, allow: Arc::new(|_| true) };
    let config = Config { serve_relay: Some(service), ..member(3) };
    let (mut seeder, _seeder_power) = internet.start(3, Nat::None, config).await;
    let (mut player, _power) = internet.start(4, Nat::Cone, member(4)).await;
    let no_udp = "chain forward { type filter hook forward priority 0; meta l4proto udp drop; }";
    internet.at_edge(4, &format!("nft 'table ip office {{ {no_udp}; }}'"));

    let address = Address { direct: public(3).parse().ok(), home: None };
    player.network.dial(seeder.network.id(), address);
    let (_, link) = (player.linked().await, seeder.linked().await);
    seeder.network.send(link, Lane::Bulk, pattern(300_000));
    seeder.network.send(link, Lane::Bulk, pattern(300_000));
    let mut frames = 0;
    while frames < 2 {
        match player.wait(Some).await {
            Event::Frame { .. } => frames += 1,
            event => {
                assert!(!matches!(event, Event::Relayed { .. } | Event::Closed { .. }), "{event:?}")
            }
        }
    }
    transfer(&seeder, link, &mut player).await;
}

/// Starts a player that no origin answers, and links it with the seeder or player at host 3.
async fn registered_peer(
    internet: &mut Internet,
    number: u8,
    nat: Nat,
    (stand_in, met): (&Peer, fn(&Network, u64)),
) -> (Peer, Address, Power) {
    let (mut peer, power) = internet.start(number, nat, member(number)).await;
    peer.network
        .dial(stand_in.network.id(), Address { direct: public(3).parse().ok(), home: None });
    let link = peer.linked().await;
    met(&peer.network, link);
    let home = Some(home(&mut peer).await.server);
    (peer, Address { direct: None, home }, power)
}

#[tokio::test]
async fn with_no_origin_a_seeder_introduces_its_neighbours_and_relays_for_them() {
    let Some(mut internet) = Internet::new() else { return };
    let service =
        RelayService { is_origin: false, client_limit: RELAY_LIMIT, allow: Arc::new(|_| true) };
    let (seeder, _power) =
        internet.start(3, Nat::None, Config { serve_relay: Some(service), ..member(3) }).await;
    let (mut caller, _, _caller_power) =
        registered_peer(&mut internet, 4, Nat::Cone, (&seeder, Network::met_seeder)).await;
    for (number, nat) in [(5, Nat::Cone), (6, Nat::Symmetric)] {
        let (mut callee, address, _power) =
            registered_peer(&mut internet, number, nat, (&seeder, Network::met_seeder)).await;
        caller.network.dial(callee.network.id(), address);
        let link = caller.linked().await;
        transfer(&caller, link, &mut callee).await;
        assert_eq!(is_direct(&caller, link), nat == Nat::Cone);
    }
}

#[tokio::test]
async fn with_no_seeder_either_a_public_player_introduces_those_behind_cones() {
    let Some(mut internet) = Internet::new() else { return };
    let (public, _power) = internet.start(3, Nat::None, member(3)).await;
    let stand_in = (&public, Network::met_public_player as fn(&Network, u64));
    let (mut caller, _, _caller_power) =
        registered_peer(&mut internet, 4, Nat::Cone, stand_in).await;
    let (mut callee, address, _callee_power) =
        registered_peer(&mut internet, 5, Nat::Cone, stand_in).await;
    caller.network.dial(callee.network.id(), address);
    let link = caller.linked().await;
    transfer(&caller, link, &mut callee).await;
    assert!(is_direct(&caller, link));
}

/// The player answers at once, and the seeder only when the callee has replied.
#[tokio::test]
async fn a_public_player_that_cannot_help_does_not_keep_a_caller_from_a_seeders_relay() {
    let Some(mut internet) = Internet::new() else { return };
    let service =
        RelayService { is_origin: false, client_limit: RELAY_LIMIT, allow: Arc::new(|_| true) };
    let (seeder, _power) =
        internet.start(3, Nat::None, Config { serve_relay: Some(service), ..member(3) }).await;
    let (player, _player_power) = internet.start(6, Nat::None, member(6)).await;
    let stand_in = (&seeder, Network::met_seeder as fn(&Network, u64));
    let (mut caller, _, _caller_power) =
        registered_peer(&mut internet, 4, Nat::Symmetric, stand_in).await;
    let (mut callee, address, _callee_power) =
        registered_peer(&mut internet, 5, Nat::Cone, stand_in).await;
    for peer in [&mut caller, &mut callee] {
        peer.network
            .dial(player.network.id(), Address { direct: public(6).parse().ok(), home: None });
        let link = peer.linked().await;
        peer.network.met_public_player(link);
    }
    sleep(Duration::from_secs(2)).await;
    caller.network.dial(callee.network.id(), address);
    let link = caller.linked().await;
    transfer(&caller, link, &mut callee).await;
}

//! Faults of a peer's own socket, which must end with their cause. Host 1 is an origin.

use std::{net::SocketAddr, time::Duration};

use patchswarm_net::{Config, Lane, wire::Part};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    internet::{Internet, Nat, PORT, ip, skip},
    nat::{at_origin, member, origin, player, serving, transfer},
    peer::pattern,
};

/// Whether the origin answers a request for a sighting from host 3, within so many tenths of a second.
async fn answers(internet: &Internet, tries: usize) -> bool {
    let socket = internet.bind_at_edge(3, ([0; 4], 0).into()).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let look = [&[0x0b][..], &[0; 47]].concat();
    let ask =
        move |_| socket.send_to(&look, (ip(1), PORT)).is_ok() && socket.recv(&mut [0; 99]).is_ok();
    spawn_blocking(move || (0..tries).any(ask)).await.unwrap()
}

#[tokio::test]
async fn udp_returns_after_a_bind_that_failed() {
    let Some(mut internet) = Internet::new() else { return };
    let config = Config { listen: (ip(1), PORT).into(), serve_relay: serving(true), ..member(1) };
    let _origin = internet.start(1, Nat::None, config).await;
    internet.add(3, Nat::None);
    assert!(answers(&internet, 200).await);
    // Until IPv6 has settled, which would be one more change of network.
    sleep(Duration::from_secs(3)).await;

    internet.at_edge(1, &format!("ip addr del {}/24 dev wan", ip(1)));
    let mut tries = 0..400;
    let squatter = loop {
        if let Some(socket) = internet.bind_at_edge(1, SocketAddr::from(([0; 4], PORT))) {
            break socket;
        }
        tries.next().expect("the origin never closed its socket");
        sleep(Duration::from_millis(100)).await;
    };
    internet.at_edge(1, &format!("ip addr add {}/24 dev wan; ip route add default dev wan", ip(1)));
    sleep(Duration::from_secs(2)).await;
    drop(squatter);
    assert!(answers(&internet, 200).await);
}

#[tokio::test]
async fn links_follow_a_peer_that_is_given_a_new_address_whichever_end_has_dialled() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut mover, address, _mover_power) = player(&mut internet, 3, Nat::None, &mut origin).await;
    let (mut caller, _, _caller_power) = player(&mut internet, 4, Nat::None, &mut origin).await;
    caller.network.dial(mover.network.id(), address);
    let (link, _) = (caller.linked().await, mover.linked().await);
    transfer(&caller, link, &mut mover).await;
    let new = format!(
        "ip addr flush dev wan; ip addr add {}/24 dev wan; ip route add default dev wan",
        ip(33)
    );
    internet.at_edge(3, &new);
    for (sender, link) in [(&origin, 0), (&caller, link)] {
        sender.network.send(link, Lane::Control, pattern(7));
        assert_eq!(mover.frame().await, (Lane::Control, pattern(7)));
        assert_eq!(
            sender.network.connection(link).unwrap().udp_address,
            Some((ip(33), PORT).into())
        );
    }
}

#[tokio::test]
async fn signals_are_read_again_after_the_socket_was_full() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (player, _player_power) = internet.start(3, Nat::None, member(3)).await;
    player.network.dial(origin.network.id(), at_origin());
    let link = origin.linked().await;
    let stall = "tc qdisc add dev wan root tbf rate 1kbit burst 2k limit 100m || echo no";
    if !internet.at_edge(1, stall).is_empty() {
        return skip("`tc`, and its tbf");
    }
    let flood = async |rounds| {
        for _ in 0..rounds {
            (0..200).for_each(|_| origin.network.send_raw(link, &Part::Ping(1_300).to_vec()));
            sleep(Duration::from_millis(10)).await;
        }
    };
    flood(60).await;
    assert!(!answers(&internet, 3).await);
    flood(1).await;
    internet.at_edge(1, "tc qdisc del dev wan root");
    assert!(answers(&internet, 200).await);
}

#[tokio::test]
async fn a_source_that_may_take_any_port_finds_one_that_is_free_on_tcp_too() {
    let Some(mut internet) = Internet::new() else { return };
    internet.add(1, Nat::None);
    internet.at_edge(1, "sysctl -qw net.ipv4.ip_local_port_range='40000 40199'");
    let taken = (40_000..40_200).step_by(2).map(|port| internet.listen_at_edge(1, port));
    let _taken: Vec<_> = taken.collect();
    for _ in 0..10 {
        let config = Config { serve_relay: serving(true), ..member(1) };
        let (origin, _power) = internet.start_beside(1, 0, config).await;
        assert_eq!(origin.network.local_addr().port() % 2, 1);
    }
}

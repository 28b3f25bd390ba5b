//! Callers who need no ticket, and break no rule of QUIC's.

use std::{
    net::UdpSocket,
    time::{Duration, Instant},
};

use patchswarm_net::Config;
use tokio::{task::spawn_blocking, time::timeout};

use super::{
    at,
    caller::{Caller, SLOW},
};
use crate::{
    heap::Gauge,
    peer::{PATIENCE, Peer, config},
};

#[tokio::test]
async fn a_caller_cannot_have_us_probe_addresses_of_its_choice() {
    let victim = Peer::start(config(1)).await;
    victim.network.answer_without_limit(true);
    let (target, address) = (at(&victim), victim.network.local_addr());
    let attack = move || {
        let strangers: Vec<_> = (0..32).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()).collect();
        let named: Vec<_> = strangers.iter().map(|it| it.local_addr().unwrap()).collect();
        let mut caller = Caller::dial(&target, &[]);
        caller.open_paths(PATIENCE);
        (0..10).for_each(|_| caller.reach_out(&named));
        // Other tests' packets may still be coming to a port that one of them has just left.
        let is_probed = |stranger: &&UdpSocket| {
            stranger.set_nonblocking(true).unwrap();
            std::iter::from_fn(|| stranger.recv_from(&mut [0; 1500]).ok()).any(|it| it.1 == address)
        };
        strangers.iter().filter(is_probed).count()
    };
    assert_eq!(spawn_blocking(attack).await.unwrap(), 0);
}

/// Only Linux has more than one address on loopback.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn stalled_handshakes_from_one_address_do_not_keep_other_callers_out() {
    let mut victim = Peer::start(config(1)).await;
    victim.network.assume_uplink(1_000_000_000);
    let mut honest = Peer::start(Config { listen: ([127, 0, 0, 2], 0).into(), ..config(2) }).await;
    let target = at(&victim);
    spawn_blocking(move || (0..60).for_each(|_| Caller::stall(&target))).await.unwrap();
    honest.link(&mut victim).await;
}

/// Each has a new key, and asks for a long goodbye: a closed connection would wait out three
/// delays of its acknowledgements.
#[tokio::test]
async fn callers_that_have_hung_up_hold_no_memory() {
    let mut victim = Peer::start(Config { links_max: 72, ..config(1) }).await;
    victim.network.assume_uplink(1_000_000_000);
    let (target, gauge) = (at(&victim), Gauge::new());
    let visit = move || (0..50).filter(|_| Caller::visit(&target, SLOW)).count();
    let callers = futures_util::future::join_all((0..8).map(|_| spawn_blocking(visit.clone())));
    let mut take_events = async || while victim.events.recv().await.is_some() {};
    let visits: usize = tokio::select! {
        visits = callers => visits.into_iter().map(Result::unwrap).sum(),
        () = take_events() => unreachable!("the victim is still there"),
    };
    assert!(visits > 300, "the attack fell short");
    // A goodbye that was lost leaves its link open for 15 s.
    let end = Instant::now() + Duration::from_secs(25);
    while gauge.kib() > 1_000 {
        assert!(Instant::now() < end, "{} KiB are still held", gauge.kib());
        timeout(Duration::from_millis(100), take_events()).await.ok();
    }
}

//! A home router that speaks PCP, but not as the library expects.

use std::{
    net::UdpSocket,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use patchswarm_net::Event;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    internet::{Internet, Nat, ip},
    nat::{at_origin, home, member, origin},
    planted::{await_panic, plant, survive},
};

pub(super) const PCP_PORT: u16 = 5351;
const MAP: u8 = 1;

/// `None` unless the request is PCP's.
pub(super) fn answer(request: &[u8; 1500], lease_s: u32) -> Option<Vec<u8>> {
    let [2, opcode, ..] = *request else { return None };
    let mut answer = [&[2, 0x80 | opcode, 0, 0][..], &lease_s.to_be_bytes(), &[0; 16]].concat();
    if opcode == MAP {
        let outside = ip(3).to_ipv6_mapped().octets();
        answer.extend([&request[24..42], &request[40..42], &outside].concat());
    }
    Some(answer)
}

/// Grants every request, and says so each time, until nobody listens.
fn grant(
    socket: &UdpSocket,
    lease_s: u32,
    options: &[u8],
    granted: &mpsc::Sender<()>,
) -> Option<()> {
    socket.set_read_timeout(Some(Duration::from_secs(20))).ok()?;
    loop {
        let mut request = [0; 1500];
        let (_, asker) = socket.recv_from(&mut request).ok()?;
        let Some(mut answer) = answer(&request, lease_s) else { continue };
        if request[1] == MAP {
            answer.extend(options);
            granted.send(()).ok()?;
        }
        socket.send_to(&answer, asker).ok()?;
    }
}

/// Waits until a player behind a symmetric NAT has its port. Returns how often it has asked
/// two seconds later, and in how long.
async fn requests(lease_s: u32, options: &'static [u8]) -> Option<(usize, Duration)> {
    let mut internet = Internet::new()?;
    let _origins = [origin(&mut internet, 1, true).await, origin(&mut internet, 2, true).await];
    let (mut player, _power) = internet.start(3, Nat::Symmetric, member(3)).await;
    internet.at_edge(3, "nft add rule ip home input iifname lan accept");
    let socket = internet.bind_at_edge(3, ([192, 168, 3, 1], PCP_PORT).into()).unwrap();
    let (granted, grants) = mpsc::channel();
    thread::spawn(move || grant(&socket, lease_s, options, &granted));
    while !home(&mut player).await.symmetric {}

    let start = Instant::now();
    internet.at_home(3, || player.network.map_port());
    player
        .wait(|it| matches!(it, Event::HomeChanged(Some(it)) if !it.symmetric).then_some(()))
        .await;
    sleep(Duration::from_secs(2)).await;
    Some((grants.try_iter().count(), start.elapsed()))
}

/// RFC 6887 lets a server add options, and has clients ignore those that they do not know.
#[tokio::test]
async fn an_answer_with_an_option_gives_a_port() {
    requests(3_600, &[2, 0, 0, 0]).await;
}

#[tokio::test]
async fn a_lease_of_a_second_is_not_renewed_without_pause() {
    let Some((count, span)) = requests(1, &[]).await else { return };
    assert!(count as u64 <= 2 + span.as_secs() / 4, "{count} requests in {span:?}");
}

/// It strikes as the router's first answer is read, or once the port is held and is to be renewed.
#[test]
fn a_panic_in_port_mapping_costs_only_the_port() {
    survive("portmapper", async {
        let Some(mut internet) = Internet::new() else { return };
        let origins = [origin(&mut internet, 1, true).await, origin(&mut internet, 2, true).await];
        for (number, words) in [(3, "probe response"), (4, "due for renewal")] {
            let (mut player, _power) = internet.start(number, Nat::Symmetric, member(number)).await;
            internet.at_edge(number, "nft add rule ip home input iifname lan accept");
            let socket = internet.bind_at_edge(number, ([192, 168, number, 1], PCP_PORT).into());
            let (granted, _grants) = mpsc::channel();
            thread::spawn(move || grant(&socket.unwrap(), 1, &[], &granted));
            home(&mut player).await;
            plant(words);
            internet.at_home(number, || player.network.map_port());
            spawn_blocking(await_panic).await.unwrap();
            player.network.dial(origins[0].0.network.id(), at_origin());
            player.linked().await;
            player.network.shutdown().await;
        }
    });
}

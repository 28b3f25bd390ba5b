//! A home router that speaks PCP, in each way that RFC 6887 allows.

use std::{
    net::UdpSocket,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use patchswarm_net::Event;
use tokio::time::sleep;

use crate::{
    internet::{Internet, Nat, ip, shell},
    nat::{home, member, origin},
    peer::{PATIENCE, Peer},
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

/// Grants requests but for the first that it `misses`, and passes on each one's lifetime and nonce,
/// until nobody listens.
fn grant(
    socket: &UdpSocket,
    (lease_s, options, misses): Habits,
    granted: &mpsc::Sender<Request>,
) -> Option<()> {
    socket.set_read_timeout(Some(Duration::from_secs(20))).ok()?;
    let mut count = 0..;
    loop {
        let mut request = [0; 1500];
        let (_, asker) = socket.recv_from(&mut request).ok()?;
        let wanted_s = u32::from_be_bytes(request[4..8].try_into().ok()?);
        let answer =
            answer(&request, lease_s.min(wanted_s)).filter(|_| count.next() >= Some(misses));
        let Some(answer) = answer else { continue };
        granted.send((wanted_s, request[24..36].to_vec())).ok()?;
        socket.send_to(&[&answer, options].concat(), asker).ok()?;
    }
}

/// The longest lease that it grants, the options that it adds, and the requests that it misses.
type Habits = (u32, &'static [u8], usize);
type Request = (u32, Vec<u8>);

/// Starts two origins, and a player behind a symmetric NAT. Returns once that has its port.
async fn mapped_player(
    internet: &mut Internet,
    habits: Habits,
) -> (Peer, impl Sized + use<>, mpsc::Receiver<Request>, Instant) {
    let origins = [origin(internet, 1, true).await, origin(internet, 2, true).await];
    let (mut player, power) = internet.start(3, Nat::Symmetric, member(3)).await;
    internet.at_edge(3, "nft add rule ip home input iifname lan accept");
    let socket = internet.bind_at_edge(3, ([192, 168, 3, 1], PCP_PORT).into()).unwrap();
    let (granted, grants) = mpsc::channel();
    thread::spawn(move || grant(&socket, habits, &granted));
    while !home(&mut player).await.symmetric {}

    let start = Instant::now();
    player.network.map_port();
    player
        .wait(|it| matches!(it, Event::HomeChanged(Some(it)) if !it.symmetric).then_some(()))
        .await;
    (player, (origins, power), grants, start)
}

/// Stops such a player `later`. Returns what it has asked, and in how long.
async fn requests(habits: Habits, later: Duration) -> Option<(Vec<Request>, Duration)> {
    let mut internet = Internet::new()?;
    let (player, _power, grants, start) = mapped_player(&mut internet, habits).await;
    sleep(later).await;
    let span = start.elapsed();
    internet.at_home(3, || patchswarm_net::runtime().unwrap().block_on(player.network.shutdown()));
    Some((grants.try_iter().collect(), span))
}

/// RFC 6887 lets a server add options, and has clients ignore those that they do not know.
#[tokio::test]
async fn an_answer_with_an_option_gives_a_port() {
    requests((3_600, &[2, 0, 0, 0], 0), Duration::ZERO).await;
}

#[tokio::test]
async fn a_lease_of_a_second_is_not_renewed_without_pause() {
    let Some((requests, span)) = requests((1, &[], 0), Duration::from_secs(2)).await else {
        return;
    };
    let count = requests.iter().filter(|(wanted_s, _)| *wanted_s > 0).count();
    assert!(count as u64 <= 2 + span.as_secs() / 4, "{count} requests in {span:?}");
}

#[tokio::test]
async fn a_request_that_is_lost_is_repeated() {
    requests((3_600, &[], 2), Duration::ZERO).await;
}

/// A router refuses any other nonce for as long as the mapping lasts.
#[tokio::test]
async fn a_lease_is_renewed_and_given_back_under_the_nonce_that_got_it() {
    let Some((requests, _)) = requests((10, &[], 0), Duration::from_secs(12)).await else { return };
    assert!(
        requests.len() >= 3 && requests.iter().all(|(_, nonce)| *nonce == requests[0].1),
        "{requests:?}"
    );
    assert_eq!(requests.last().unwrap().0, 0);
}

#[tokio::test]
async fn a_player_that_has_moved_asks_its_new_router() {
    let Some(mut internet) = Internet::new() else { return };
    let _player = mapped_player(&mut internet, (3_600, &[], 0)).await;
    internet.at_edge(3, "ip addr add 192.168.33.1/24 dev lan");
    let router = internet.bind_at_edge(3, ([192, 168, 33, 1], PCP_PORT).into()).unwrap();
    let script = "ip addr flush dev eth0; ip addr add 192.168.33.2/24 dev eth0
        ip route add default via 192.168.33.1";
    internet.at_home(3, || assert!(shell(script)));
    router.set_read_timeout(Some(PATIENCE)).unwrap();
    assert!(router.recv(&mut [0; 1500]).is_ok(), "it keeps to the old router's lease");
}

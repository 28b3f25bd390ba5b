//! A home's router whose every other answer is spoiled, in each protocol that it speaks.

use std::{
    io::Write,
    net::{Ipv4Addr, SocketAddrV6, TcpListener, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use patchswarm_net::router::{self, Router};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use socket2::{Domain, Protocol, Socket, Type};
use tokio::time::{sleep, timeout};

use super::{ROUTER, SOAP, pcp, read_request};
use crate::{
    internet::{Internet, Nat, ip},
    mutation::mutate,
    nat::{at_origin, member, origin},
    peer::panics,
};

const GATEWAY: Ipv4Addr = Ipv4Addr::new(192, 168, 3, 1);
const SEARCHES: Ipv4Addr = Ipv4Addr::new(239, 255, 255, 250);
const FOUND: &str = "HTTP/1.1 200 OK\r\nLOCATION: http://192.168.3.1:5000/root.xml\r\n\r\n";

/// A router's threads end once nobody has asked for this long.
const QUIET: Duration = Duration::from_secs(20);

/// Counts the answers that it has spoiled.
struct Spoiler(StdRng, Arc<AtomicU32>);

impl Spoiler {
    fn new() -> (Self, Arc<AtomicU32>) {
        let count = Arc::<AtomicU32>::default();
        (Self(StdRng::seed_from_u64(1), count.clone()), count)
    }

    fn spoil(&mut self, answer: &[u8]) -> Vec<u8> {
        let is_spoiled = self.0.random();
        self.1.fetch_add(u32::from(is_spoiled), Relaxed);
        if is_spoiled { mutate(&mut self.0, answer) } else { answer.into() }
    }
}

fn home() -> Option<Internet> {
    let mut internet = Internet::new()?;
    internet.add(3, Nat::Cone);
    internet.at_edge(3, "nft add rule ip home input iifname lan accept");
    Some(internet)
}

fn serve_datagrams(socket: UdpSocket, answer: fn(&[u8; 1500]) -> Vec<u8>) -> Arc<AtomicU32> {
    let ((mut spoiler, count), mut request) = (Spoiler::new(), [0; 1500]);
    socket.set_read_timeout(Some(QUIET)).unwrap();
    thread::spawn(move || {
        while let Ok((_, asker)) = socket.recv_from(&mut request) {
            socket.send_to(&spoiler.spoil(&answer(&request)), asker).ok();
        }
    });
    count
}

fn nat_pmp_answer(request: &[u8; 1500]) -> Vec<u8> {
    let head = [0, 0x80 | request[1], 0, 0, 0, 0, 0, 1];
    match request[1] {
        0 => [&head[..], &ip(3).octets()].concat(),
        _ => [&head[..], &request[4..6], &request[4..6], &request[8..12]].concat(),
    }
}

fn serve_web(listener: TcpListener) -> Arc<AtomicU32> {
    let (mut spoiler, count) = Spoiler::new();
    socket2::SockRef::from(&listener).set_read_timeout(Some(QUIET)).unwrap();
    thread::spawn(move || {
        while let Ok((mut stream, _)) = listener.accept() {
            let is_call = read_request(&mut stream).is_some_and(|it| it.starts_with("POST"));
            let head = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n";
            let answer = [head, if is_call { SOAP } else { ROUTER }].concat().into_bytes();
            stream.write_all(&if is_call { spoiler.spoil(&answer) } else { answer }).ok();
        }
    });
    count
}

/// Asks for one port after another, until each count has reached 200.
fn ask_for_ports(internet: &Internet, protocol: router::Protocol, spoiled: &[Arc<AtomicU32>]) {
    let ask = async |_| {
        let router = Router::by_default_route(7_000, rand::random())?;
        let lease = router.ask(protocol).await?;
        router.renew(&lease).await?.give_back().await;
        Some(())
    };
    internet.at_home(3, || {
        let (before, start) = (panics(), Instant::now());
        patchswarm_net::runtime().unwrap().block_on(async {
            while spoiled.iter().any(|count| count.load(Relaxed) < 200) {
                assert!(start.elapsed() < Duration::from_secs(300), "the router is not asked");
                join_all((0..16).map(|it| timeout(Duration::from_millis(200), ask(it)))).await;
            }
        });
        assert_eq!(panics(), before);
    });
}

#[test]
fn no_mutated_answer_by_pcp_or_nat_pmp_causes_a_panic() {
    let Some(internet) = home() else { return };
    let socket = internet.bind_at_edge(3, (GATEWAY, pcp::PCP_PORT).into()).unwrap();
    let answer = |it: &_| pcp::answer(it, 60).unwrap_or_else(|| nat_pmp_answer(it));
    let spoiled = serve_datagrams(socket, answer);
    for protocol in [router::Protocol::Pcp, router::Protocol::NatPmp] {
        spoiled.store(0, Relaxed);
        ask_for_ports(&internet, protocol, std::slice::from_ref(&spoiled));
    }
}

#[test]
fn no_mutated_answer_to_a_search_or_a_call_by_upnp_causes_a_panic() {
    let Some(internet) = home() else { return };
    let (searches, web) = internet.within_edge(3, || {
        (UdpSocket::bind("0.0.0.0:1900").unwrap(), TcpListener::bind((GATEWAY, 5_000)).unwrap())
    });
    searches.join_multicast_v4(&SEARCHES, &GATEWAY).unwrap();
    let spoiled = [serve_datagrams(searches, |_| FOUND.into()), serve_web(web)];
    ask_for_ports(&internet, router::Protocol::Upnp, &spoiled);
}

/// The kernel reads them, and tells the peer of its new addresses, routes and MTU.
#[test]
fn no_mutated_router_advertisement_harms_a_peer() {
    crate::panics::survive(async {
        let Some(mut internet) = Internet::new() else { return };
        let (origin, _power) = origin(&mut internet, 1, true).await;
        let (mut player, _player_power) = internet.start(3, Nat::Cone, member(3)).await;
        let socket = internet
            .within_edge(3, || Socket::new(Domain::IPV6, Type::RAW, Some(Protocol::ICMPV6)));
        let Ok(socket) = socket else { return crate::internet::skip("IPv6") };
        socket.set_multicast_hops_v6(255).unwrap();
        let lan = "ip addr add fe80::1/64 dev lan nodad; cat /sys/class/net/lan/ifindex";
        let lan = internet.at_edge(3, lan).trim().parse().unwrap();
        let everyone = SocketAddrV6::new("ff02::1".parse().unwrap(), 0, 0, lan).into();
        let options = [
            &[3, 4, 64, 0xc0, 0, 0, 0, 9, 0, 0, 0, 9, 0, 0, 0, 0, 0x20, 0x01, 0x0d, 0xb8][..],
            &[0; 12],
            &[5, 1, 0, 0, 0, 0, 5, 0xdc],
            &[24, 2, 48, 0, 0, 0, 0, 9, 0x20, 0x01, 0x0d, 0xb8, 0, 1, 0, 0],
            &[25, 3, 0, 0, 0, 0, 0, 9, 0xfd],
            &[1; 15],
        ];
        let valid = [&[64, 0, 0, 9, 0, 0, 0, 0, 0, 0, 0, 0][..], &options.concat()].concat();
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..300 {
            let advertisement = [vec![134, 0, 0, 0], mutate(&mut rng, &valid)].concat();
            socket.send_to(&advertisement, &everyone).unwrap();
            sleep(Duration::from_millis(10)).await;
        }
        // The peer looks at its network once the changes have stopped for a moment.
        sleep(Duration::from_secs(1)).await;
        player.network.dial(origin.network.id(), at_origin());
        player.linked().await;
    });
}

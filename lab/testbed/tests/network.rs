//! What `--net kernel` imposes, seen through plain UDP sockets. These tests need
//! to make namespaces from a thread, so they do nothing unless run as root.

use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, SocketAddrV4, UdpSocket};
use std::time::{Duration, Instant};

use nix::sys::socket::{setsockopt, sockopt};
use patchswarm_scenario::Plan;
use patchswarm_testbed::net::{KernelNet, Mode, Network};

/// Far longer than any packet here is held.
const SILENCE: Duration = Duration::from_millis(700);

/// A plan with an origin, and a player with these keys for each of `players`.
fn plan(players: &[&str], rest: &str) -> Plan {
    let mut text = "name = 't'\nseed = 1\npatch_mib = 0\nkey_interval_s = 1\nmax_skew_s = 1
        deadline_s = 9\n[[group]]\nname = 'g0'\nrole = 'origin'\ncount = 1
        up_mbit = 100\ndown_mbit = 100\n"
        .to_string();
    for (index, keys) in players.iter().enumerate() {
        text += &format!("[[group]]\nname = 'g{}'\nrole = 'player'\ncount = 1\n", index + 1);
        text += &format!("up_mbit = 1\ndown_mbit = 100\n{keys}\n");
    }
    Plan::draw(&(text + rest).parse().unwrap())
}

#[expect(clippy::explicit_write, reason = "the test harness would hide `eprintln`")]
fn lacks_root() -> bool {
    let lacks = !rustix::process::geteuid().is_root();
    if lacks {
        writeln!(std::io::stderr(), "SKIPPED: this test needs root").unwrap();
    }
    lacks
}

struct World {
    net: KernelNet,
    sockets: Vec<UdpSocket>,
}

impl World {
    fn new(players: &[&str], rest: &str) -> Option<Self> {
        if lacks_root() {
            return None;
        }
        let net = KernelNet::build(&plan(players, rest)).unwrap();
        let bind = |peer| {
            let socket = net.on(peer, || UdpSocket::bind(net.listen_address(peer))).unwrap();
            socket.set_read_timeout(Some(SILENCE)).unwrap();
            socket
        };
        let sockets = (0..=players.len()).map(bind).collect();
        Some(Self { net, sockets })
    }

    fn send(&self, from: usize, to: usize, bytes: &[u8]) {
        self.sockets[from].send_to(bytes, self.net.public_address(to)).unwrap();
    }

    /// The apparent sender of the next packet for `peer`, if one comes.
    fn receive(&self, peer: usize) -> Option<SocketAddr> {
        match self.sockets[peer].recv_from(&mut [0; 1500]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => None,
            received => Some(received.unwrap().1),
        }
    }

    fn carry(&self, from: usize, to: usize) -> Option<SocketAddr> {
        self.send(from, to, b"hello");
        self.receive(to)
    }
}

#[test]
fn an_overfull_uplink_drops_instead_of_holding_the_sender_back() {
    let Some(world) = World::new(&[""], "") else { return };
    // Small enough to fill before the router's queue, if that were charged to it.
    setsockopt(&world.sockets[1], sockopt::SndBuf, &8000).unwrap();
    setsockopt(&world.sockets[1], sockopt::UdpGsoSegment, &100).unwrap();
    setsockopt(&world.sockets[0], sockopt::RcvBufForce, &(4 << 20)).unwrap();
    world.sockets[1].set_nonblocking(true).unwrap();
    let start = Instant::now();
    (0..500).for_each(|_| world.send(1, 0, &[0; 1000]));

    let (mut packets, mut took) = (0, Duration::ZERO);
    while world.receive(0).is_some() {
        (packets, took) = (packets + 1, start.elapsed());
    }
    assert!((100..5000).contains(&packets), "{packets}");
    // Every segment pays for its own headers; only the burst is free.
    let charged_bytes = f64::from(packets) * 142.0 - 2.0 * 1514.0;
    assert!(took.as_secs_f64() > 0.95 * charged_bytes * 8e-6, "{packets} in {took:?}");
}

#[test]
fn a_link_delays_and_loses_only_its_own_traffic() {
    let links = "[[link]]\nsites = ['main', 'far']\nrtt_ms = 200
        [[link]]\nsites = ['main', 'lossy']\nloss_percent = 50";
    let Some(world) = World::new(&["site = 'far'", "site = 'lossy'"], links) else { return };
    let start = Instant::now();
    assert!(world.carry(0, 1).is_some() && world.carry(1, 0).is_some());
    assert!(start.elapsed() >= Duration::from_millis(200));

    let arrivals = |from| {
        (0..100).for_each(|_| world.send(from, 2, b"hello"));
        std::iter::from_fn(|| world.receive(2)).count()
    };
    assert!((25..75).contains(&arrivals(0)));
    assert_eq!(arrivals(1), 100);
}

#[test]
fn cuts_stop_what_the_plan_says_and_heal() {
    let faults = "[[fault]]\nat_s = 1\nkind = 'partition'\ngroup = 'g1'\ngroups = ['g2']
        [[fault]]\nat_s = 1\nkind = 'unlink'\ngroup = 'g1'\nfrom = 'g0'";
    let Some(world) = World::new(&["", ""], faults) else { return };
    let paths = || [(0, 1), (1, 0), (1, 2), (2, 0)].map(|(a, b)| world.carry(a, b).is_some());
    for (cut, expected) in
        [[false, false, true, false], [false, false, true, true]].iter().enumerate()
    {
        world.net.set_cut(cut, true).unwrap();
        assert_eq!(paths(), *expected);
        world.net.set_cut(cut, false).unwrap();
        assert_eq!(paths(), [true; 4]);
    }
}

#[test]
fn cone_nats_can_be_punched_and_symmetric_ones_cannot() {
    let players = ["", "nat = 'cone'", "nat = 'cone'", "nat = 'symmetric'"];
    let Some(world) = World::new(&players, "") else { return };
    assert_eq!(world.carry(2, 3), None);
    assert_eq!(world.carry(3, 2), Some(world.net.public_address(3).into()));
    assert!(world.carry(2, 3).is_some());

    let seen = [0, 1].map(|observer| world.carry(4, observer).unwrap());
    assert_ne!(seen[0], seen[1]);
    world.sockets[1].send_to(b"intruder", seen[0]).unwrap();
    assert_eq!(world.receive(4), None);
    world.sockets[0].send_to(b"reply", seen[0]).unwrap();
    assert!(world.receive(4).is_some());
}

#[test]
fn nats_delay_and_cuts_hold_between_the_machines_of_a_fleet() {
    if lacks_root() {
        return;
    }
    let rest = "[[link]]\nsites = ['main', 'far']\nrtt_ms = 200
        [[fault]]\nat_s = 1\nkind = 'partition'\ngroup = 'g1'";
    let plan = plan(&["site = 'far'\nnat = 'cone'"], rest);
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let machines = [202, 203].map(|net| SocketAddrV4::new([127, net, high, low].into(), 7400));
    let [server, home] = [0, 1].map(|own| {
        let net = KernelNet::build_share(&plan, &machines, &[0, 1], own).unwrap();
        assert!(net.is_here(own) && !net.is_here(1 - own));
        let socket = net.on(own, || UdpSocket::bind(net.listen_address(own))).unwrap();
        socket.set_read_timeout(Some(SILENCE)).unwrap();
        World { net, sockets: vec![socket] }
    });
    let carry = |from: &World, to: &World, peer| {
        from.send(0, peer, &[0; 1472]);
        to.receive(0)
    };
    assert_eq!(carry(&server, &home, 1), None);
    let start = Instant::now();
    assert_eq!(carry(&home, &server, 0), Some(server.net.public_address(1).into()));
    assert!(carry(&server, &home, 1).is_some());
    assert!(start.elapsed() >= Duration::from_millis(200));
    server.net.set_cut(0, true).unwrap();
    assert_eq!(carry(&home, &server, 0), None);
}

#[test]
fn loopback_refuses_by_name_what_it_cannot_impose() {
    assert_eq!(Mode::simplest_for(&plan(&[""], "")), Mode::Loopback);
    let plan = plan(&["nat = 'cone'"], "[[fault]]\nat_s = 1\nkind = 'partition'\ngroup = 'g1'");
    assert_eq!(Mode::simplest_for(&plan), Mode::Kernel);
    let refusal = Mode::Loopback.build(&plan).err().unwrap().to_string();
    assert!(refusal.contains("cannot impose nat, partition"), "{refusal}");
}

//! What `--net kernel` imposes, seen through plain UDP sockets. These tests need
//! to make namespaces from a thread, so they do nothing unless run as root.

use std::collections::BTreeSet;
use std::io::{ErrorKind, IoSliceMut, Write};
use std::net::{SocketAddr, SocketAddrV4, TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, getsockopt, recvmsg, setsockopt, sockopt};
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
fn a_small_line_drops_larger_packets_and_clamps_tcp() {
    let players = ["line = { mtu = 1492 }", "line = { mtu = 1420, vpn = true }"];
    let Some(world) = World::new(&players, "") else { return };
    let passes = |from, to, len| {
        world.send(from, to, &vec![0; len]);
        world.receive(to).is_some()
    };
    assert!(passes(0, 1, 1464) && passes(1, 0, 1464) && passes(0, 2, 1392));
    assert!(!passes(0, 1, 1465) && !passes(1, 0, 1465) && !passes(0, 2, 1393));
    world.sockets[2].connect(world.net.public_address(0)).unwrap();
    assert_eq!(rustix::net::sockopt::ip_mtu(&world.sockets[2]), Ok(1420));

    let _listener = world.net.on(0, || TcpListener::bind(world.net.listen_address(0))).unwrap();
    let stream = world.net.on(1, || TcpStream::connect(world.net.public_address(0))).unwrap();
    // Timestamps take twelve bytes of each segment.
    assert_eq!(getsockopt(&stream, sockopt::TcpMaxSeg), Ok(1492 - 40 - 12));
}

#[test]
fn lines_reorder_police_and_drop_batches() {
    let late = "line = { late_percent = 20, late_ms = 100 }";
    let players = [late, "line = { udp_mbit = 0.01 }", "line = { drops_batches = true }"];
    let Some(world) = World::new(&players, "") else { return };
    let arrivals = |to: usize| {
        (0..60).for_each(|number| world.send(0, to, &[number; 1000]));
        let mut first = [0];
        Vec::from_iter(std::iter::from_fn(|| {
            world.sockets[to].recv(&mut first).ok().map(|_| first)
        }))
    };
    let reordered = arrivals(1);
    assert!(reordered.len() == 60 && !reordered.is_sorted());
    assert!((23..30).contains(&arrivals(2).len()));

    setsockopt(&world.sockets[3], sockopt::UdpGsoSegment, &1000).unwrap();
    world.send(3, 0, &[0; 2000]);
    assert!(world.receive(0).is_none() && world.carry(3, 0).is_some());
}

#[test]
fn a_managed_queue_marks_only_what_allows_it() {
    let players = ["line = { pie_ms = 10, ecn = true }"; 2];
    let Some(world) = World::new(&players, "") else { return };
    setsockopt(&world.sockets[0], sockopt::RcvBufForce, &(4 << 20)).unwrap();
    setsockopt(&world.sockets[0], sockopt::IpRecvTos, &true).unwrap();
    setsockopt(&world.sockets[1], sockopt::Ipv4Tos, &2).unwrap();
    // A tenth over the uplinks' rate, for two seconds.
    let start = Instant::now();
    for number in 0..2000 {
        std::thread::sleep(Duration::from_millis(number).saturating_sub(start.elapsed()));
        [1, 2].into_iter().for_each(|from| world.send(from, 0, &[from as u8; 96]));
    }
    let (mut seen, mut space) = (BTreeSet::new(), nix::cmsg_space!(u8));
    loop {
        let (mut from, socket) = ([0], world.sockets[0].as_raw_fd());
        let mut parts = [IoSliceMut::new(&mut from)];
        let received = recvmsg::<()>(socket, &mut parts, Some(&mut space), MsgFlags::empty());
        let Ok(message) = received else { break };
        let Some(ControlMessageOwned::Ipv4Tos(bits)) = message.cmsgs().unwrap().next() else {
            panic!("no traffic class")
        };
        seen.insert((from[0], bits));
    }
    assert_eq!(seen, BTreeSet::from([(1, 2), (1, 3), (2, 0)]));
}

#[test]
fn a_new_port_closes_the_old_one() {
    let Some(world) = World::new(&["nat = 'cone'", "nat = 'symmetric'"], "") else { return };
    for peer in [1, 1, 2] {
        let old = world.carry(peer, 0).unwrap();
        world.net.change_port(peer).unwrap();
        let new = world.carry(peer, 0).unwrap();
        for (address, is_open) in [(old, false), (new, true)] {
            world.sockets[0].send_to(b"reply", address).unwrap();
            assert_eq!(world.receive(peer).is_some(), is_open);
        }
    }
}

#[test]
fn a_nat_that_tracks_strangers_gives_away_the_port_of_a_punch() {
    let players = ["nat = 'cone'", "nat = 'cone'\nline = { tracks_strangers = true }"];
    let Some(world) = World::new(&players, "") else { return };
    assert_eq!(world.carry(2, 0), Some(world.net.public_address(2).into()));
    assert_eq!([world.carry(1, 2), world.carry(2, 1)], [None, None]);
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

//! The wire between the core routers of a fleet's machines.
//!
//! A core routes each packet for another machine's peer into a TUN device. The trunk carries it in a
//! UDP datagram between the machines' own addresses, and hands it to the core at the other end. So the
//! real network sees none of the lab's addresses, and needs to let only a few ports through.

use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Write};
use std::net::{IpAddr, SocketAddr, SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::sockopt;

use super::delay::{GATHER, IDLE_WAIT, MTU, Wires, gather};
use super::namespace::Namespace;
use crate::sys;

/// The devices by which packets leave the core and come into it. If one did both, the kernel would
/// move each flow to the lane of its latest reply, and so put its packets out of order.
pub(super) const OUT: &str = "trunk-out";
pub(super) const IN: &str = "trunk-in";

/// Pairs of threads, each with a port of its own after the machine's first. Each carries about 1 Gbit/s.
const LANES: u16 = 4;

/// A datagram holds as many waiting packets as the real path takes in one piece, and at least one.
const DATAGRAM_MAX: usize = 60_000;
const IP_AND_UDP_HEADERS: usize = 28;

/// A sender reads so many packets at most before it sends them.
const BUNDLED_MAX: usize = 1024;

/// A sender's rest on a slower clock. Each datagram costs a virtual machine's network far more than a packet costs us.
const GATHER_BUNDLES: Duration = Duration::from_millis(2);

/// Half a second of a lane's traffic, for a thread that has to wait for a core.
const SOCKET_BUFFER: usize = 32 << 20;

/// Where packets go.
pub(super) struct Routes {
    /// Each machine's first port.
    pub(super) machines: Vec<SocketAddrV4>,
    pub(super) own: usize,
    /// The machine of each address that is elsewhere.
    pub(super) homes: HashMap<IpAddr, usize>,
}

/// Makes the two devices in `core`, and carries packets until the result is dropped.
pub(super) fn start(core: &Namespace, routes: Routes) -> Result<Wires> {
    let room = routes.machines.iter().map(|&machine| datagram_room(machine)).min();
    let (routes, mut wires) = (Arc::new(routes), Wires::default());
    for number in 0..LANES {
        let address = lane_address(routes.machines[routes.own], number);
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot use {address}"))?;
        socket.set_nonblocking(true)?;
        // Only root may pass the system's limit.
        sockopt::set_socket_recv_buffer_size_force(&socket, SOCKET_BUFFER)
            .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER))?;
        sockopt::set_socket_send_buffer_size_force(&socket, SOCKET_BUFFER)
            .or_else(|_| sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER))?;
        // The fewer the senders, the more packets share a datagram.
        if u32::from(number) * patchswarm_slower::factor() < u32::from(LANES) {
            let mut sender = Sender {
                lane: ((routes.own + usize::from(number)) % usize::from(LANES)) as u16,
                socket: socket.try_clone()?,
                outgoing: core.inside(|| sys::open_tun_queue(OUT))?,
                routes: routes.clone(),
                room: room.unwrap_or_default(),
                bundles: vec![Vec::new(); routes.machines.len()],
            };
            wires.spawn(move || sender.step());
        }
        let incoming = core.inside(|| sys::open_tun_queue(IN))?;
        let mut receiver =
            Receiver { socket, incoming, routes: routes.clone(), received: vec![0; DATAGRAM_MAX] };
        wires.spawn(move || receiver.step());
    }
    Ok(wires)
}

fn lane_address(machine: SocketAddrV4, lane: u16) -> SocketAddrV4 {
    SocketAddrV4::new(*machine.ip(), machine.port() + 1 + lane)
}

/// The payload of the largest datagram that reaches `machine` in one piece.
fn datagram_room(machine: SocketAddrV4) -> usize {
    let mtu = || {
        let socket = UdpSocket::bind("0.0.0.0:0").ok()?;
        socket.connect(machine).ok()?;
        sockopt::ip_mtu(&socket).ok()
    };
    mtu().map_or(MTU, |mtu| mtu as usize).min(DATAGRAM_MAX) - IP_AND_UDP_HEADERS
}

/// Takes packets out of the core.
struct Sender {
    /// The lane at which other machines hear it.
    lane: u16,
    socket: UdpSocket,
    outgoing: File,
    routes: Arc<Routes>,
    room: usize,
    /// For each machine, the packets of its next datagram. Each follows its length, in two bytes.
    bundles: Vec<Vec<u8>>,
}

impl Sender {
    fn step(&mut self) {
        if self.send() < BUNDLED_MAX {
            rest(GATHER_BUNDLES, &self.outgoing);
        }
    }

    /// Sends the packets that are waiting, and counts them.
    fn send(&mut self) -> usize {
        let (mut buffer, mut packets) = ([0; MTU], 0);
        while packets < BUNDLED_MAX
            && let Ok(len) = self.outgoing.read(&mut buffer)
        {
            packets += 1;
            let packet = &buffer[..len];
            // Packets to nowhere, such as a neighbour's private address, vanish without a reply.
            let Some(&machine) = destination(packet).and_then(|to| self.routes.homes.get(&to))
            else {
                continue;
            };
            if self.bundles[machine].len() + size_of::<u16>() + len > self.room {
                self.flush(machine);
            }
            self.bundles[machine].extend((len as u16).to_be_bytes());
            self.bundles[machine].extend(packet);
        }
        (0..self.bundles.len()).for_each(|machine| self.flush(machine));
        packets
    }

    fn flush(&mut self, machine: usize) {
        let bundle = &mut self.bundles[machine];
        if !bundle.is_empty() {
            let to = lane_address(self.routes.machines[machine], self.lane);
            // A datagram that the kernel will not take is lost, as on any wire.
            let _ = self.socket.send_to(bundle, to);
            bundle.clear();
        }
    }
}

/// Puts packets into the core.
struct Receiver {
    socket: UdpSocket,
    incoming: File,
    routes: Arc<Routes>,
    received: Vec<u8>,
}

impl Receiver {
    fn step(&mut self) {
        let Ok((len, SocketAddr::V4(from))) = self.socket.recv_from(&mut self.received) else {
            return rest(GATHER, &self.socket);
        };
        let is_ours = self.routes.machines.iter().any(|machine| machine.ip() == from.ip());
        let mut rest = &self.received[..if is_ours { len } else { 0 }];
        while let Some((len, after)) = rest.split_first_chunk()
            && let Some((packet, after)) = after.split_at_checked(u16::from_be_bytes(*len).into())
        {
            let _ = self.incoming.write(packet);
            rest = after;
        }
    }
}

/// Waits until `source` has something, and on a slower clock for at least that long.
fn rest(least: Duration, source: impl AsFd) {
    gather(least);
    // An interrupted wait only means going round early.
    let _ = poll(&mut [PollFd::new(&source, PollFlags::IN)], IDLE_WAIT.try_into().ok().as_ref());
}

fn destination(packet: &[u8]) -> Option<IpAddr> {
    match packet.first()? >> 4 {
        4 => Some(IpAddr::from(*packet.get(16..)?.first_chunk::<4>()?)),
        _ => Some(IpAddr::from(*packet.get(24..)?.first_chunk::<16>()?)),
    }
}

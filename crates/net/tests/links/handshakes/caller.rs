//! A caller that runs the handshake by hand, on a socket that blocks.

use std::{
    net::{SocketAddr, UdpSocket},
    time::{Duration, Instant},
};

use patchswarm_net::{
    channel::{Channel, PathFacts},
    handshake::{self, Body, Datagram, Identity},
    wire::Part,
};

/// Whom to call.
#[derive(Clone)]
pub(super) struct Victim {
    pub(super) address: SocketAddr,
    pub(super) key: [u8; 32],
    pub(super) alpn: Vec<u8>,
}

pub(super) struct Caller {
    pub(super) socket: UdpSocket,
    handshake: handshake::Caller,
    /// The latest that it has sent.
    pub(super) call: Vec<u8>,
}

/// A caller that has been answered.
pub(super) struct Answered {
    pub(super) caller: Caller,
    pub(super) last_flight: Vec<u8>,
    channel: Channel,
}

impl Caller {
    /// Each has a new key.
    pub(super) fn new(victim: &Victim) -> Self {
        let own = if victim.address.ip().is_loopback() { "127.0.0.1:0" } else { "0.0.0.0:0" };
        let socket = UdpSocket::bind(own).unwrap();
        socket.connect(victim.address).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
        let (identity, callee) =
            (Identity::new(&rand::random()), (victim.key, victim.alpn.clone()));
        let handshake =
            handshake::Caller::new(&identity, callee, rand::random(), true, Instant::now());
        Self { socket, handshake: handshake.unwrap(), call: Vec::new() }
    }

    /// Goes as far as the victim's answer, and keeps the last flight back.
    pub(super) fn call(mut self) -> Option<Answered> {
        loop {
            self.send_call()?;
            let Some(bytes) = self.receive() else { continue };
            let Some(datagram) = Datagram::decode(&bytes) else { continue };
            let Some(outcome) = self.handshake.receive(&datagram, Instant::now()) else { continue };
            let ((agreement, mut last_flight), now) = (outcome.ok()?, Instant::now());
            let path = PathFacts { round_trip: agreement.round_trip, packet_max: 1200 };
            let channel = Channel::new(&agreement.secret, true, [1 << 20; 3], path, now);
            return Some(Answered { caller: self, last_flight: last_flight.poll(now)?, channel });
        }
    }

    /// Begins a handshake, proves its address if it is asked to, and never goes on.
    pub(super) fn stall(mut self) -> Option<()> {
        self.send_call()?;
        let bytes = self.receive()?;
        let cookie = Datagram::decode(&bytes).filter(|it| matches!(it.body, Body::Cookie(_)))?;
        self.handshake.receive(&cookie, Instant::now());
        self.send_call()
    }

    /// If one is due. `None` once the handshake has timed out.
    pub(super) fn send_call(&mut self) -> Option<()> {
        if let Some(call) = self.handshake.poll(Instant::now()).ok()? {
            self.socket.send(&call).ok();
            self.call = call;
        }
        Some(())
    }

    pub(super) fn receive(&self) -> Option<Vec<u8>> {
        let mut buffer = [0; 1500];
        self.socket.recv(&mut buffer).ok().map(|len| buffer[..len].to_vec())
    }
}

impl Answered {
    /// Returns whether a packet of the link has come.
    pub(super) fn finish(&self) -> bool {
        (0..40).any(|_| {
            self.caller.socket.send(&self.last_flight).ok();
            self.caller.receive().is_some_and(|it| Datagram::decode(&it).is_none())
        })
    }

    /// The link's next packet, with this one part.
    pub(super) fn packet(&mut self, part: &Part) -> Vec<u8> {
        self.channel.write_raw(&part.to_vec(), Instant::now()).unwrap().seal()
    }

    pub(super) fn send(&mut self, part: &Part) {
        let packet = self.packet(part);
        self.caller.socket.send(&packet).ok();
    }
}

/// Completes a handshake and hangs up at once. Returns whether the victim answered.
pub(super) fn visit(victim: &Victim) -> bool {
    let linked = Caller::new(victim).call().filter(Answered::finish);
    linked.map(|mut it| it.send(&Part::Close)).is_some()
}

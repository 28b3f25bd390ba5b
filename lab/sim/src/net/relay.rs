//! Packets between two peers that have found no direct path, and so go through an origin.

use std::collections::BTreeMap;

use patchswarm_runtime::Options;
use patchswarm_scenario::PeerIndex;

use super::line::Line;
use super::packet::{Body, Packet};
use super::{Due, Net};
use crate::time::Nanos;

/// A relay's TCP connections back off when the origin's uplink is full, and so leave it about half.
const UPLINK_SHARE: f64 = 0.5;

#[derive(Default)]
pub(super) struct Relaying {
    /// The origin through which our newest link to each of these hosts goes.
    through: BTreeMap<PeerIndex, PeerIndex>,
    /// At an origin: the limit on what each client sends.
    clients: BTreeMap<PeerIndex, Line>,
    /// Its share of the origin's uplink.
    share: Option<Line>,
}

impl Net {
    /// From now on, packets for `host` go through the relay of this origin, or through none.
    pub(super) fn set_home_of(&mut self, host: PeerIndex, origin: Option<u32>) {
        match origin {
            Some(origin) => self.relaying.through.insert(host, self.map.home_host(origin)),
            None => self.relaying.through.remove(&host),
        };
    }

    /// The packets that have left since the last call.
    pub(crate) fn take_outbox(&mut self) -> impl Iterator<Item = Box<Packet>> {
        let Self { outbox, relaying, map, host, .. } = self;
        outbox.drain(..).map(|packet| match relaying.through.get(&packet.to) {
            Some(&to) if packet.from == *host && !matches!(packet.body, Body::Meeting(_)) => {
                let Packet { from, sent, queued, wire_len, .. } = *packet;
                let left = packet.arrives - map.path(from, packet.to).delay;
                let arrives = left + map.path(from, to).delay;
                let body = Body::Relayed(packet);
                Box::new(Packet { from, to, arrives, sent, queued, wire_len, body })
            }
            _ => packet,
        })
    }

    /// The relay's connections are TCP, so what is over a client's limit waits and is not lost.
    pub(super) fn relay(&mut self, packet: Box<Packet>, now: Nanos) {
        let limit = || Line::new(Options::RELAY_LIMIT as f64 / 1e6);
        let line = self.relaying.clients.entry(packet.from).or_insert_with(limit);
        let at = now + line.queue(now);
        line.take(packet.wire_len, now);
        self.agenda.add(at, Due::Admitted(packet));
    }

    pub(super) fn queue_for_uplink(&mut self, packet: Box<Packet>, now: Nanos) {
        let origin = &self.map.plan.peers[self.host];
        let mbit = origin.up_mbit.min(origin.down_mbit) * UPLINK_SHARE;
        let line = self.relaying.share.get_or_insert_with(|| Line::new(mbit));
        let at = now + line.queue(now);
        line.take(packet.wire_len, now);
        self.agenda.add(at, Due::Forward(packet));
    }

    /// It takes the origin's line, both ways, from the origin's own traffic.
    pub(super) fn forward(&mut self, mut packet: Box<Packet>, now: Nanos) {
        if self.map.connects(self.host, packet.to, now) {
            self.relayed_bytes += packet.wire_len as u64;
            self.downlink.line.take(packet.wire_len, now);
            let left = self.uplink.line.take(packet.wire_len, now);
            packet.arrives = left + self.map.path(self.host, packet.to).delay;
            self.outbox.push(packet);
        }
    }
}

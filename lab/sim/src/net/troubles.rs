//! What a scenario's [`line`](patchswarm_scenario::Line) and `new_port` do to packets.
//!
//! Only chunks meet a size limit, a policer, a managed queue or lateness. The sender draws what its
//! path does to them, and runs the product's own [`PacketSize`] and [`Reordering`] on the outcome.

use patchswarm_pacing::{PacketSize, Reordering, Shape};
use patchswarm_protocol::LinkId;
use patchswarm_scenario::{Line, Pie, Policer, Verdict};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::link::{Learnt, Link, Port, State};
use super::packet::{HEADERS_LEN, PACKET_LEN, Signal};
use super::{Due, Net};
use crate::time::{MILLISECOND, Nanos, nanos, seconds};

/// What a packet takes on the wire besides its UDP payload, and besides its IP packet.
const AROUND_PAYLOAD: usize = 42;
const AROUND_IP: usize = 14;

/// The policer and the queue manager in one direction of a host's line.
pub(super) struct Gates {
    policer: Option<Policer>,
    pie: Option<Pie>,
    /// Whether it marks the packets that allow that.
    ecn: bool,
}

impl Gates {
    /// A sender knows its uplink's speed here, and so gives a queue manager nothing to do.
    pub(super) fn up(line: Line) -> Option<Box<Self>> {
        Self::down(Line { pie_ms: None, ..line }, 0.0)
    }

    pub(super) fn down(line: Line, mbit: f64) -> Option<Box<Self>> {
        let policer = line.udp_mbit.map(Policer::new);
        let pie = line.pie_ms.map(|target_ms| Pie::new(target_ms, mbit));
        (policer.is_some() || pie.is_some()).then(|| Box::new(Self { policer, pie, ecn: line.ecn }))
    }

    /// How much of a chunk passes, and how many of its packets are marked. It comes `at` a queue that will be empty at `clear_at`.
    pub(super) fn pass(
        &mut self,
        (wire_len, by_tcp, allows_marks): (usize, bool, bool),
        (at, clear_at): (Nanos, Nanos),
        rng: &mut ChaCha8Rng,
    ) -> (usize, usize) {
        let (at, clear_at, len) = (seconds(at), seconds(clear_at), wire_len.min(PACKET_LEN));
        let (mut passed, mut marked) = (0, 0);
        for _ in 0..wire_len.div_ceil(PACKET_LEN) {
            if self.policer.as_mut().is_none_or(|it| by_tcp || it.admits(len, at)) {
                let judge = |pie: &mut Pie| pie.judge(at, clear_at, self.ecn && allows_marks, rng);
                let verdict = self.pie.as_mut().map_or(Verdict::Pass, judge);
                passed += usize::from(verdict != Verdict::Drop);
                marked += usize::from(verdict == Verdict::Mark);
            }
        }
        (wire_len.min(passed * PACKET_LEN), marked)
    }
}

/// From a packet that gets no answer until two servers have said where we are. The product waits out three
/// timeouts. The servers are taken to be as far off as the neighbour, which is this `delay` away.
pub(super) fn time_to_notice(delay: Nanos) -> Nanos {
    3 * (3 * delay + 25 * MILLISECOND) + 4 * delay
}

/// What the acknowledgements will tell a sender, a round trip later.
pub(super) enum News {
    /// A probe has tried the path.
    Probed(Shape, bool),
    /// So many packets were `sent` then, and have come `late`.
    Late { packets: usize, sent: Nanos, late: Nanos },
}

impl Link {
    /// A meeting has shown each end the other's port. Ours is followed from `then` on.
    pub(super) fn on_repaired(&mut self, now: Nanos, then: Nanos) {
        (self.met, self.our_port) = (now, Port::KnownFrom(then));
    }

    /// `wire_len` of a chunk that was `sent` then did not arrive.
    pub(super) fn on_chunk_lost(&mut self, wire_len: usize, sent: Nanos, now: Nanos) {
        if let Some(Learnt { size, .. }) = self.learnt.as_deref_mut() {
            let packet = first_packet(size, wire_len);
            for _ in 0..wire_len.div_ceil(PACKET_LEN) {
                size.on_lost(packet, seconds(sent), seconds(now));
            }
        }
    }
}

fn first_packet(size: &PacketSize, wire_len: usize) -> Shape {
    Shape { len: size.get().min(wire_len - AROUND_PAYLOAD), is_batched: false }
}

impl Net {
    /// How much of a chunk gets as far as the other end's downlink, and how late.
    pub(super) fn cross(&mut self, id: LinkId, wire_len: usize, now: Nanos) -> (usize, Nanos) {
        let Some(link) = self.links.get_mut(&id).filter(|_| self.map.has_troubles) else {
            return (wire_len, 0);
        };
        let lines = [self.host, link.host].map(|host| self.map.plan.peers[host].line);
        let round_trip = 2 * self.map.path(self.host, link.host).delay;
        let (mut passed, mut late) = (wire_len, 0);
        // A relay is reached by TCP.
        if link.relayed {
            return (passed, late);
        }
        if lines.iter().any(|line| line.mtu.is_some() || line.late_percent > 0.0) {
            let size = PacketSize::new(PACKET_LEN - AROUND_PAYLOAD);
            let fresh = || Box::new(Learnt { size, reordering: Reordering::default() });
            let Learnt { size, .. } = &mut **link.learnt.get_or_insert_with(fresh);
            let mtu = lines.iter().filter_map(|line| line.mtu).min().unwrap_or(PACKET_LEN);
            let fits = |len: usize| len + AROUND_PAYLOAD <= mtu + AROUND_IP;
            let packet = first_packet(size, wire_len);
            if fits(packet.len) {
                size.on_delivered(packet, seconds(now));
            } else {
                passed = 0;
            }
            if let Some(probe) =
                (wire_len >= PACKET_LEN).then(|| size.take_probe(seconds(now))).flatten()
            {
                let probe = Shape { len: probe.len, is_batched: false };
                self.uplink.line.take(probe.len + AROUND_PAYLOAD, now);
                self.agenda.add(
                    now + round_trip,
                    Due::News(id, Box::new(News::Probed(probe, fits(probe.len)))),
                );
            }
        }
        if let Some(gates) = &mut self.uplink.gates {
            passed = gates.pass((passed, false, false), (now, now), &mut self.rng).0;
        }
        for line in lines.iter().filter(|line| line.late_percent > 0.0) {
            let is_late = |_: &usize| self.rng.random_bool(line.late_percent / 100.0);
            if let packets @ 1.. = (0..passed.div_ceil(PACKET_LEN)).filter(is_late).count() {
                let news = News::Late { packets, sent: now, late: nanos(line.late_ms / 1e3) };
                late = late.max(nanos(line.late_ms / 1e3));
                self.agenda.add(now + round_trip, Due::News(id, Box::new(news)));
            }
        }
        (passed, late)
    }

    pub(super) fn take_news(&mut self, id: LinkId, news: News, now: Nanos) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let Some(Learnt { size, reordering }) = link.learnt.as_deref_mut() else { return };
        match news {
            News::Probed(probe, has_passed) => size.on_probed(probe, has_passed, seconds(now)),
            News::Late { packets, sent, late } => {
                let (round_trip, late) =
                    (seconds(link.round_trip.0.max(now - sent)), seconds(late));
                let overtaken_by =
                    (link.in_flight as f64 / PACKET_LEN as f64 * late / round_trip) as u32;
                if overtaken_by == 0 {
                    return;
                }
                let is_given_up = reordering.rules_out(overtaken_by)
                    || round_trip + late > reordering.patience(round_trip);
                reordering.on_late(seconds(now), round_trip + late, round_trip);
                if is_given_up {
                    // They are sent again, for nothing.
                    let bytes = packets * (PACKET_LEN - HEADERS_LEN);
                    link.window.lost(seconds(now), seconds(sent), bytes);
                    link.window.found(seconds(sent), bytes);
                    self.signal(id, Signal::Empty, packets * PACKET_LEN, now);
                }
            }
        }
    }

    /// Our NAT has forgotten every flow.
    pub(crate) fn change_port(&mut self) {
        let open = self.links.values_mut().filter(|link| link.state == State::Open);
        open.for_each(|link| link.our_port = Port::New);
        self.is_move_unnoticed = true;
    }

    /// Whether a change of port at either end keeps this link's packet from us.
    pub(super) fn is_stranded(&self, id: LinkId, sent: Nanos, at: Nanos) -> bool {
        let Some(link) = self.links.get(&id).filter(|_| self.map.has_troubles) else {
            return false;
        };
        let [we, they] = [self.host, link.host].map(|host| &self.map.plan.peers[host]);
        if link.relayed || (we.ipv6 && they.ipv6) {
            return false;
        }
        // A NAT lets in nothing from a port that it has not written to.
        (!we.takes_calls() && self.map.has_new_port(link.host, link.met..sent.max(link.met)))
            || match link.our_port {
                Port::Known => false,
                Port::New => true,
                Port::KnownFrom(then) => at < then,
            }
    }
}

//! Sending: whose chunk goes next, and when it gets to the other end.

use std::collections::VecDeque;

use patchswarm_protocol::wire::Lane;
use patchswarm_protocol::{Input, LinkId};
use patchswarm_scenario::PeerIndex;

use super::line::Line;
use super::link::State;
use super::packet::{Body, Frame, PACKET_LEN, PAYLOAD_MAX, Packet, Signal, with_headers};
use super::{Due, Net};
use crate::time::{MILLISECOND, Nanos, SECOND};

const LANES: [Lane; 3] = [Lane::Control, Lane::Evidence, Lane::Bulk];
/// The share of its line that a sender fills, since it has to find the speed and keep checking it.
const LINE_SHARE: f64 = 0.98;
/// A chunk lasts about this long.
const CHUNK_TIME: Nanos = 5 * MILLISECOND;
const CHUNK_PACKETS_MAX: usize = 40;
/// A link keeps its turn for this many bytes of blocks, so that they share an acknowledgement.
const TURN_BYTES: usize = 8 * PAYLOAD_MAX;
/// A busy sender keeps this much queued in its modem, or two packets, and nothing can overtake it.
const STANDING_QUEUE: Nanos = 14 * MILLISECOND;
/// How much further the control lane may fill that queue, so that it seldom waits for a turn.
pub(super) const CONTROL_OVERDRAFT: Nanos = 80 * MILLISECOND;
/// A link that takes no more blocks is closed after this long.
const STALL_MAX: Nanos = 15 * SECOND;

pub(super) struct Uplink {
    pub(super) line: Line,
    chunk_packets: usize,
    standing_queue: Nanos,
    /// For each lane, the links with something to send, in the order of their turns.
    turns: [VecDeque<LinkId>; 3],
    /// What the link at the head of the bulk lane has sent in this turn.
    turn_bytes: usize,
    /// What the control lane has sent while evidence waited. That may then send as much.
    owed_to_evidence: usize,
    pub(super) pump_is_due: bool,
}

impl Uplink {
    pub(super) fn new(mbit: f64) -> Self {
        let line = Line::new(mbit * LINE_SHARE);
        Self {
            chunk_packets: (line.bytes_in(CHUNK_TIME) / PACKET_LEN).clamp(1, CHUNK_PACKETS_MAX),
            standing_queue: STANDING_QUEUE.max(line.time_for(2 * PACKET_LEN)),
            turns: Default::default(),
            turn_bytes: 0,
            owed_to_evidence: 0,
            pump_is_due: false,
            line,
        }
    }
}

impl Net {
    /// Queues a frame. It leaves at the next [`Net::pump`].
    pub(crate) fn send(&mut self, id: LinkId, frame: Frame, now: Nanos) {
        let Some(link) = self.links.get_mut(&id).filter(|link| link.state == State::Open) else {
            return;
        };
        let outgoing = &mut link.outgoing[frame.lane as usize];
        if outgoing.is_full(frame.lane) {
            return self.close(id, now);
        }
        outgoing.push(frame);
        self.give_turns(id);
    }

    /// Puts a link in line for each lane in which it can send.
    pub(super) fn give_turns(&mut self, id: LinkId) {
        let Some(link) = self.links.get_mut(&id) else { return };
        for lane in LANES {
            if !link.outgoing[lane as usize].has_turn && link.may_send(lane) {
                link.outgoing[lane as usize].has_turn = true;
                self.uplink.turns[lane as usize].push_back(id);
            }
        }
    }

    /// Gives turns, the most urgent lane first, until the standing queue is full.
    pub(crate) fn pump(&mut self, now: Nanos) {
        for lane in LANES {
            let overdraft = if lane == Lane::Control { CONTROL_OVERDRAFT } else { 0 };
            while let Some(&id) = self.uplink.turns[lane as usize].front() {
                let queue = self.uplink.line.queue(now);
                if queue > self.uplink.standing_queue + overdraft {
                    if !std::mem::replace(&mut self.uplink.pump_is_due, true) {
                        self.agenda.add(now + queue - self.uplink.standing_queue, Due::Pump);
                    }
                    return;
                }
                let is_owed = lane == Lane::Control && self.uplink.owed_to_evidence >= PACKET_LEN;
                let evidence = &mut self.uplink.turns[Lane::Evidence as usize];
                if is_owed && let Some(id) = evidence.pop_front() {
                    self.take_turn(id, Lane::Evidence, now);
                } else {
                    self.uplink.turns[lane as usize].pop_front();
                    self.take_turn(id, lane, now);
                }
            }
        }
    }

    fn take_turn(&mut self, id: LinkId, lane: Lane, now: Nanos) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.outgoing[lane as usize].has_turn = false;
        if !link.may_send(lane) {
            return;
        }
        let outgoing = &mut link.outgoing[lane as usize];
        let chunk = outgoing.pop_lost(now).unwrap_or_else(|| {
            let packets = self.uplink.chunk_packets.min(link.window.room());
            let chunk = outgoing.cut(lane, packets * PAYLOAD_MAX, now);
            if lane == Lane::Bulk && !chunk.frames.is_empty() {
                self.inputs.push_back(Input::BlockLeft(id));
            }
            chunk
        });
        link.window.on_sent(&chunk);
        if let Some(room) = link.bulk_room.as_mut().filter(|room| lane == Lane::Bulk && **room > 0)
        {
            *room = room.saturating_sub(chunk.len);
            if *room == 0 {
                self.agenda.add(now + STALL_MAX, Due::Abandon(id));
            }
        }
        if lane == Lane::Bulk {
            self.uplink.turn_bytes += chunk.len;
            if self.uplink.turn_bytes < TURN_BYTES && link.may_send(lane) {
                link.outgoing[lane as usize].has_turn = true;
                self.uplink.turns[lane as usize].push_front(id);
            } else {
                self.uplink.turn_bytes = 0;
            }
        }
        let wire_len = with_headers(chunk.len);
        let Uplink { turns, owed_to_evidence: owed, .. } = &mut self.uplink;
        *owed = match lane {
            Lane::Control if !turns[Lane::Evidence as usize].is_empty() => *owed + wire_len,
            Lane::Evidence => owed.saturating_sub(wire_len),
            _ => 0,
        };
        self.signal(id, Signal::Chunk(chunk), wire_len, now);
        self.give_turns(id);
    }

    /// Sends on a link at once. Whatever waits to be acknowledged rides along.
    pub(super) fn signal(&mut self, id: LinkId, signal: Signal, wire_len: usize, now: Nanos) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let (to, body) =
            (link.host, Body::OnLink(link.remote, link.unacknowledged.take(now), signal));
        self.transmit(to, body, wire_len, 0, now);
    }

    pub(super) fn transmit(
        &mut self,
        to: PeerIndex,
        body: Body,
        wire_len: usize,
        detour: Nanos,
        now: Nanos,
    ) {
        let queued = self.uplink.line.queue(now);
        let left = self.uplink.line.take(wire_len, now);
        let arrives = left + self.map.path(self.host, to).delay + detour;
        self.outbox.push(Packet {
            from: self.host,
            to,
            arrives,
            sent: now,
            queued,
            wire_len,
            body,
        });
    }
}

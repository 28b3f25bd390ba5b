//! Fills a channel's packets.

use std::time::Instant;

use patchswarm_pacing::Lane;

use super::{Batch, Channel, Marks, flight::Load, outbox::Span};
use crate::wire::{DATAGRAM_MAX, Note, PACKET_HEADER, PART_HEADER, PIECE_HEADER, Part, TAG_LEN};

/// Credit that has grown by this fraction of its window goes with any packet.
const CREDIT_ALONG: usize = 16;

impl Channel {
    /// An empty batch.
    pub fn batch(&self) -> Batch {
        Batch::new(self.sealing.clone(), self.flight.size.get(), self.flight.size.may_batch())
    }

    /// Whether the lane could use a turn.
    pub fn is_ready(&self, lane: Lane) -> bool {
        self.flight.has_room(lane) && (self.can_cut(lane) || self.has_lost(lane))
    }

    /// Whether pieces of the lane must be sent again. Bulk's next turn then sends nothing else.
    pub fn has_lost(&self, lane: Lane) -> bool {
        self.outboxes[lane as usize].has_lost()
    }

    /// Adds up to so many `packets` of a lane's turn to a batch that has room, with the note in the
    /// first. Returns whether they end a new frame. A turn of Bulk stops there.
    pub fn write(
        &mut self,
        lane: Lane,
        packets: usize,
        mut note: Option<Note>,
        batch: &mut Batch,
        now: Instant,
    ) -> bool {
        let (packets, mut ends_frame) = (packets.min(batch.room()), false);
        // A repair goes out of turn, so it must not bring a new frame along.
        let is_repair = lane == Lane::Bulk && self.has_lost(lane);
        let is_over = |channel: &Self, ends_frame| match is_repair {
            true => !channel.has_lost(lane),
            false => ends_frame && lane == Lane::Bulk,
        };
        if lane != Lane::Control {
            batch.reserve(packets);
        }
        batch.allows_marks |= lane == Lane::Bulk && self.marks == Marks::Wanted(true);
        for _ in 0..packets {
            let has_room = self.flight.has_room(lane);
            self.begin_packet(batch, now);
            if let Some(note) = note.take() {
                Part::Note(note).encode(&mut batch.bytes);
            }
            // Nothing more can follow until this packet is acknowledged.
            if self.flight.is_nearly_full() && self.is_ready(lane) {
                Part::Ping(0).encode(&mut batch.bytes);
            }
            while has_room
                && !is_over(self, ends_frame)
                && let Some(size @ 1..) = batch.room_in_packet().checked_sub(PIECE_HEADER)
                && let Some(span) = self.next_span(lane, size, &mut ends_frame, now)
            {
                let (piece, source) = self.outboxes[span.lane as usize].piece(span);
                batch.add_piece(&piece, source);
                self.flight.add(self.next_number, Load::Piece(span), now);
            }
            let is_full = self.end_packet(batch, now) == batch.packet_len();
            if !is_full || !self.is_ready(lane) || is_over(self, ends_frame) {
                break;
            }
        }
        ends_frame
    }

    /// A small packet with whatever can wait no longer for a frame to carry it.
    pub fn write_due(&mut self, now: Instant) -> Option<Batch> {
        if !self.owes_packet() && !self.is_ack_due(now) {
            return None;
        }
        let mut batch = self.batch();
        self.begin_packet(&mut batch, now);
        // A ping never goes with a piece, whose packet may be too large for the path.
        if std::mem::take(&mut self.owes_ping) {
            Part::Ping(0).encode(&mut batch.bytes);
            self.flight.add(self.next_number, Load::Nothing, now);
        }
        self.end_packet(&mut batch, now);
        Some(batch)
    }

    /// Packets that try a larger size or a batch, if it is time for that.
    pub fn write_probe(&mut self, now: Instant) -> Option<Batch> {
        let probe = self.flight.take_probe(now)?;
        let mut batch = Batch::new(self.sealing.clone(), probe.len, true);
        let follower = probe.follower.map(|len| (len, true));
        for (len, tries) in [(probe.len, probe.tries_size)].into_iter().chain(follower) {
            batch.begin_packet(self.next_number);
            Part::Ping(len - PACKET_HEADER - PART_HEADER - TAG_LEN).encode(&mut batch.bytes);
            if tries {
                self.flight.add(self.next_number, Load::Probe, now);
            }
            self.end_packet(&mut batch, now);
        }
        Some(batch)
    }

    /// A packet of exactly these parts, which is never sent again. `None` if they do not fit.
    pub fn write_raw(&mut self, parts: &[u8], now: Instant) -> Option<Batch> {
        let mut batch = Batch::new(self.sealing.clone(), DATAGRAM_MAX, false);
        batch.begin_packet(self.next_number);
        (parts.len() <= batch.room_in_packet()).then(|| {
            batch.bytes.extend_from_slice(parts);
            self.end_packet(&mut batch, now);
            batch
        })
    }

    fn can_cut(&self, lane: Lane) -> bool {
        self.outboxes[lane as usize].can_cut(self.has_memory || lane == Lane::Control)
    }

    fn next_span(
        &mut self,
        lane: Lane,
        size: usize,
        ends: &mut bool,
        now: Instant,
    ) -> Option<Span> {
        if self.has_lost(lane) {
            return self.outboxes[lane as usize].take_lost(size);
        }
        self.can_cut(lane).then_some(())?;
        let outbox = &mut self.outboxes[lane as usize];
        outbox.cut(size, now).inspect(|_| *ends = !outbox.is_in_frame())
    }

    /// Any packet takes along what we owe the other end.
    fn begin_packet(&mut self, batch: &mut Batch, now: Instant) {
        batch.begin_packet(self.next_number);
        if let Some(ack) = self.arrivals.take_ack(now) {
            self.acknowledges_blocks = false;
            Part::Ack(ack).encode(&mut batch.bytes);
        }
        if let Some(token) = self.owes_response.take() {
            Part::Response(token).encode(&mut batch.bytes);
        }
        if std::mem::take(&mut self.owes_credit)
            || self.inboxes.iter().any(|inbox| inbox.has_grown(CREDIT_ALONG))
        {
            let limits = self.inboxes.each_mut().map(|inbox| inbox.tell_credit());
            Part::Credit(limits).encode(&mut batch.bytes);
            self.flight.add(self.next_number, Load::Credit, now);
        }
    }

    fn end_packet(&mut self, batch: &mut Batch, now: Instant) -> usize {
        let packet = batch.end_packet();
        if packet.len > 0 {
            self.flight.end_packet(self.next_number, packet);
            // A number is a nonce. `inspect` ends the link long before it could wrap.
            self.next_number = self.next_number.checked_add(1).expect("the key was used up");
            self.sent_at = now;
        }
        packet.len
    }
}

//! Packets that are sent and not yet acknowledged. It finds losses as RFC 9002 does, and learns
//! from those that prove to be only late.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use patchswarm_pacing::{Lane, PERIOD_MAX, PacketSize, Probe, Reordering, Shape, Window};

use super::{
    arrivals::{ACK_DELAY, BULK_ACK_DELAY},
    outbox::Span,
};
use crate::wire::{Ack, PACKET_HEADERS};

/// Timers are no finer than this.
const GRANULARITY: Duration = Duration::from_millis(1);
/// Probes get no rarer than this or two timeouts, so that a path that returns is soon found.
const PROBE_GAP_MAX: Duration = Duration::from_secs(2);
/// A neighbour that is short of processor time acknowledges late, and says by how much. A probe waits
/// for twice that as well. It counts up to this, and the second figure of it is kept from one acknowledgement to the next.
const TARDINESS: (Duration, f64) = (Duration::from_secs(1), 0.96);
/// After so many unanswered probes, the path may be a new one.
const PROBES_BEFORE_COLLAPSE: u32 = 3;
/// Records that an idle link keeps room for.
const IDLE_CAPACITY: usize = 128;
/// Packets that are remembered after they have been given up. The first that turn up teach enough.
const GIVEN_UP_MAX: usize = 512;

/// What must be sent again if its packet is lost.
#[derive(Clone, Copy, Debug)]
pub(super) enum Load {
    Nothing,
    Piece(Span),
    Credit,
    /// The packet tries a larger size, or a batch. Its loss says nothing of queues.
    Probe,
}

impl Load {
    /// The longest that a neighbour with processor time to spare takes to acknowledge it. An acknowledgement
    /// that falls due waits for the other end's period, which is no part of the round trip.
    fn ack_delay(self) -> Duration {
        const PERIOD: Duration = Duration::from_micros((PERIOD_MAX * 1e6) as u64);
        let is_bulk = matches!(self, Self::Piece(span) if span.lane == Lane::Bulk);
        PERIOD + if is_bulk { BULK_ACK_DELAY } else { ACK_DELAY }
    }
}

/// A packet has a record for each of its loads.
#[derive(Debug)]
struct Record {
    number: u32,
    sent_at: Instant,
    /// The packet's length in its last record, and 0 in the others.
    len: u16,
    is_batched: bool,
    load: Load,
}

/// A packet that was taken for lost.
#[derive(Debug)]
struct GivenUp {
    number: u32,
    len: u16,
    sent_at: Instant,
}

/// Running totals. Bytes are those on the link, with all headers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Of every packet.
    pub sent_bytes: u64,
    /// Of every genuine packet.
    pub received_bytes: u64,
    /// The other end's packets that have not come, at their most so far. Those that come late make up for later ones.
    pub missed_packets: u64,
    /// Packets that had to be acknowledged.
    pub sent_packets: u64,
    /// Those of them that were lost.
    pub lost_packets: u64,
    /// Their bytes.
    pub lost_bytes: u64,
    /// The bytes of those that were acknowledged.
    pub delivered_bytes: u64,
}

#[derive(Debug)]
pub(super) struct Flight {
    records: VecDeque<Record>,
    given_up: VecDeque<GivenUp>,
    bytes: usize,
    window: Window,
    pub(super) size: PacketSize,
    reordering: Reordering,
    pub(super) traffic: Traffic,
    epoch: Instant,
    /// The round trip: its latest reading, its mean, and its mean deviation.
    latest: Duration,
    pub(super) round_trip: Duration,
    deviation: Duration,
    /// See [`TARDINESS`].
    tardiness: Duration,
    /// The shortest of any packet. The delay that the other end claims is not taken off, or it could seem near.
    pub(super) shortest: Duration,
    /// The number after the highest that has been acknowledged.
    acked_end: u32,
    /// Probes since the last acknowledgement.
    pub(super) probes: u32,
}

impl Flight {
    pub(super) fn new(round_trip: Duration, packet_max: usize, now: Instant) -> Self {
        let (records, bytes, window, traffic, acked_end, probes) = Default::default();
        let (size, latest, deviation) = (PacketSize::new(packet_max), round_trip, round_trip / 2);
        Self {
            records,
            given_up: VecDeque::new(),
            bytes,
            window,
            size,
            reordering: Reordering::default(),
            traffic,
            epoch: now,
            latest,
            round_trip,
            deviation,
            tardiness: Duration::ZERO,
            shortest: round_trip,
            acked_end,
            probes,
        }
    }

    /// Whether the window has room. Control may overfill it a little, so that it need not wait.
    pub(super) fn has_room(&self, lane: Lane) -> bool {
        self.bytes
            < self.window.size() + if lane == Lane::Control { 2 * self.size.get() } else { 0 }
    }

    /// Whether one more full packet fills the window.
    pub(super) fn is_nearly_full(&self) -> bool {
        self.bytes + self.size.get() >= self.window.size()
    }

    pub(super) fn reset_window(&mut self) {
        self.window = Window::default();
    }

    pub(super) fn on_too_large(&mut self, len: usize, now: Instant) {
        self.size.on_too_large(len, self.seconds(now));
    }

    /// The packet to try, if it is time.
    pub(super) fn take_probe(&mut self, now: Instant) -> Option<Probe> {
        self.size.take_probe(self.seconds(now))
    }

    #[inline]
    pub(super) fn add(&mut self, number: u32, load: Load, now: Instant) {
        self.records.push_back(Record { number, sent_at: now, len: 0, is_batched: false, load });
    }

    /// The packet is complete. It is in flight if anything was added for it.
    pub(super) fn end_packet(&mut self, number: u32, Shape { len, is_batched }: Shape) {
        self.traffic.sent_bytes += (len + PACKET_HEADERS) as u64;
        if let Some(record) = self.records.back_mut().filter(|record| record.number == number) {
            (record.len, record.is_batched) = (len as u16, is_batched);
            self.bytes += len;
            self.traffic.sent_packets += 1;
        }
    }

    /// Gives `settle` each load that has been delivered, or else lost.
    pub(super) fn on_ack(&mut self, ack: &Ack, now: Instant, mut settle: impl FnMut(Load, bool)) {
        let end = ack.ranges.first().map_or(0, |range| range.end);
        let mut ranges = ack.ranges.iter().rev().peekable();
        let (mut kept, mut bytes, mut newest) = (Vec::new(), 0, None);
        let mut oldest_late = self.find_given_up(ack);
        while self.records.front().is_some_and(|record| record.number < end)
            && let Some(record) = self.records.pop_front()
        {
            while ranges.next_if(|range| range.end <= record.number).is_some() {}
            if ranges.peek().is_none_or(|range| record.number < range.start) {
                kept.push(record);
                continue;
            }
            bytes += usize::from(record.len);
            match record.number < self.acked_end {
                true => _ = oldest_late.get_or_insert(record.sent_at),
                false => newest = Some((record.sent_at, record.load)),
            }
            self.retire(&record, true, now);
            settle(record.load, true);
        }
        kept.into_iter().rev().for_each(|record| self.records.push_front(record));
        self.acked_end = self.acked_end.max(end);
        if let Some((sent_at, load)) = newest {
            let overdue = ack.delay.saturating_sub(load.ack_delay()).min(TARDINESS.0);
            self.tardiness = overdue.max(self.tardiness.mul_f64(TARDINESS.1));
            self.shortest = self.shortest.min(now - sent_at);
            self.measure((now - sent_at).checked_sub(ack.delay).unwrap_or(now - sent_at));
        }
        if let Some(sent_at) = oldest_late {
            let age = (now - sent_at).as_secs_f64();
            self.reordering.on_late(self.seconds(now), age, self.longer_round_trip());
        }
        if bytes > 0 {
            self.window.acknowledged(
                self.seconds(now),
                self.latest.as_secs_f64(),
                bytes,
                self.bytes,
            );
        }
        let has_lost = self.find_losses(now, |load| settle(load, false));
        if bytes > 0 && std::mem::take(&mut self.probes) >= PROBES_BEFORE_COLLAPSE && has_lost {
            self.window.collapse();
        }
    }

    /// When the oldest packet counts as lost, or else when to probe.
    pub(super) fn deadline(&self) -> Option<Instant> {
        let (oldest, newest) = (self.records.front()?, self.records.back()?);
        if oldest.number < self.acked_end {
            return Some(oldest.sent_at + self.reordering_time());
        }
        let delay = newest.load.ack_delay() + 2 * self.tardiness;
        let timeout = self.round_trip + GRANULARITY.max(4 * self.deviation) + delay;
        let backed_off = timeout * (1 << self.probes.min(8));
        Some(newest.sent_at + backed_off.min(PROBE_GAP_MAX.max(2 * timeout)))
    }

    /// At the deadline, gives `resend` what should go again. Returns whether to send a probe.
    pub(super) fn on_deadline(&mut self, now: Instant, mut resend: impl FnMut(Load)) -> bool {
        // A late packet may have been waited for so long that a probe is due as well.
        self.find_losses(now, &mut resend);
        if self.deadline().is_none_or(|at| now < at) {
            return false;
        }
        // Waiting for the probe's answer would cost a round trip, so the last pieces go with it.
        // Their packet stays in flight, empty.
        self.probes += 1;
        let pieces = self.records.iter_mut().rev().filter(|it| matches!(it.load, Load::Piece(_)));
        let mut last = None;
        for record in pieces.take_while(|it| *last.get_or_insert(it.number) == it.number) {
            resend(std::mem::replace(&mut record.load, Load::Nothing));
        }
        true
    }

    pub(super) fn shrink(&mut self, now: Instant) {
        self.forget_given_up(now);
        self.given_up.shrink_to_fit();
        if self.records.is_empty() {
            self.records.shrink_to(IDLE_CAPACITY);
        }
    }

    /// Takes back the losses that an acknowledgement belies. Returns when the oldest was sent.
    fn find_given_up(&mut self, ack: &Ack) -> Option<Instant> {
        let mut oldest = None;
        for range in &ack.ranges {
            let [from, to] = [range.start, range.end]
                .map(|bound| self.given_up.partition_point(|it| it.number < bound));
            for GivenUp { len, sent_at, .. } in self.given_up.drain(from..to).rev() {
                self.window.found((sent_at - self.epoch).as_secs_f64(), len.into());
                oldest = Some(sent_at);
            }
        }
        oldest
    }

    fn forget_given_up(&mut self, now: Instant) {
        let horizon = Duration::from_secs_f64(Reordering::horizon(self.longer_round_trip()));
        let stale = self.given_up.partition_point(|it| now - it.sent_at > horizon);
        self.given_up.drain(..stale.max(self.given_up.len().saturating_sub(GIVEN_UP_MAX)));
    }

    fn find_losses(&mut self, now: Instant, mut resend: impl FnMut(Load)) -> bool {
        self.reordering.advance(self.seconds(now));
        let (mut bytes, mut newest) = (0, None);
        while let Some(oldest) = self.records.front()
            && oldest.number < self.acked_end
            && (self.reordering.rules_out(self.acked_end - 1 - oldest.number)
                || oldest.sent_at + self.reordering_time() <= now)
            && let Some(record) = self.records.pop_front()
        {
            if let Record { number, sent_at, len: len @ 1.., load, .. } = record
                && !matches!(load, Load::Probe)
            {
                (bytes, newest) = (bytes + usize::from(len), Some(sent_at));
                self.given_up.push_back(GivenUp { number, len, sent_at });
            }
            self.retire(&record, false, now);
            resend(record.load);
        }
        let Some(sent_at) = newest else { return false };
        self.window.lost(self.seconds(now), self.seconds(sent_at), bytes);
        self.forget_given_up(now);
        true
    }

    fn retire(&mut self, record: &Record, is_delivered: bool, now: Instant) {
        let (len, on_link) = (record.len.into(), u64::from(record.len) + PACKET_HEADERS as u64);
        self.bytes -= len;
        let packet = Shape { len, is_batched: record.is_batched };
        match record.load {
            _ if len == 0 => {}
            Load::Probe => self.size.on_probed(packet, is_delivered, self.seconds(now)),
            _ if is_delivered => {
                self.size.on_delivered(packet, self.seconds(record.sent_at));
                self.traffic.delivered_bytes += on_link;
            }
            _ => {
                self.size.on_lost(packet, self.seconds(record.sent_at), self.seconds(now));
                self.traffic.lost_bytes += on_link;
                self.traffic.lost_packets += 1;
            }
        }
    }

    fn measure(&mut self, reading: Duration) {
        self.deviation = (3 * self.deviation + self.round_trip.abs_diff(reading)) / 4;
        self.round_trip = (7 * self.round_trip + reading) / 8;
        self.latest = reading;
    }

    fn reordering_time(&self) -> Duration {
        GRANULARITY.max(Duration::from_secs_f64(self.reordering.patience(self.longer_round_trip())))
    }

    fn longer_round_trip(&self) -> f64 {
        self.latest.max(self.round_trip).as_secs_f64()
    }

    fn seconds(&self, time: Instant) -> f64 {
        (time - self.epoch).as_secs_f64()
    }
}

//! One link's frames, carried reliably in sealed packets of our own. It has no socket or clock.
//!
//! QUIC's streams could carry the frames too, but at twice the processor time:
//! `journal/packets-beside-quic.md` has the figures.

mod answers;
mod arrivals;
mod batch;
mod flight;
mod inbox;
mod keys;
mod outbox;
mod ranges;
#[cfg(test)]
mod tests;
mod waste;
mod writing;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use patchswarm_pacing::Lane;

use self::{
    answers::{Answers, LATE_ACK_DELAY, WORTH_ANSWER},
    arrivals::{ACK_DELAY, Arrivals, BULK_ACK_DELAY, LONG_FRAME},
    flight::{Flight, Load},
    inbox::Inbox,
    keys::{Key, PACKETS_MAX},
    outbox::Outbox,
    waste::{Totals, Waste},
};
pub use self::{batch::Batch, flight::Traffic, keys::Secret};
use crate::wire::{self, Note, PACKET_HEADERS, Part};

/// A link that has sent nothing for this long sends a ping, which shows a new address if it has one.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// A link that has heard nothing for this long is over. That allows for two lost pings.
const IDLE_MAX: Duration = Duration::from_secs(15);
/// Credit that has grown by this fraction of its window is worth a packet of its own.
const CREDIT_ALONE: usize = 4;

/// One end of a link.
#[derive(Debug)]
pub struct Channel {
    is_caller: bool,
    sealing: Arc<Key>,
    opening: Arc<Key>,
    next_number: u32,
    sent_at: Instant,
    heard_at: Instant,
    outboxes: [Outbox; 3],
    flight: Flight,
    /// Whether Evidence and Bulk may begin another frame.
    has_memory: bool,
    inboxes: [Inbox; 3],
    arrivals: Arrivals,
    waste: Waste,
    answers: Answers,
    marks: Marks,
    /// What the next packet must have in it.
    owes_credit: bool,
    /// The next acknowledgement is of blocks, among others.
    acknowledges_blocks: bool,
    owes_ping: bool,
    owes_response: Option<u64>,
}

/// Whether routers may mark our packets of Bulk with ECN.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Marks {
    /// As the other end's last note said.
    Wanted(bool),
    /// Such packets have gone unanswered, and a few routers drop them all.
    GivenUp,
}

/// What a channel must know of the path that its packets take.
#[derive(Clone, Copy, Debug)]
pub struct PathFacts {
    /// As far as it is known.
    pub round_trip: Duration,
    /// The largest UDP payload that is worth trying.
    pub packet_max: usize,
}

/// What a packet brought.
#[derive(Debug, PartialEq)]
pub enum Arrival {
    /// A whole frame. It holds credit until [`Channel::on_taken`].
    Frame(Lane, Bytes),
    /// A note.
    Note(Note),
    /// The answer to a challenge.
    Response(u64),
    /// The other end has forgotten the link.
    Closed,
}

/// Whether the other end has ever acknowledged anything.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Hearing {
    Heard,
    /// It has not, though it has been sent a frame.
    Mute,
    Unknown,
}

/// Why the link must be closed.
#[derive(Debug, PartialEq)]
pub struct Misuse(pub &'static str);

impl Misuse {
    /// Only the neighbour's own packets count for this one, and each just once.
    pub(crate) const FLOOD: Self = Self("too many packets bring no frame");
}

impl Channel {
    /// Frames may be as long as `frame_max`, by lane.
    pub fn new(
        secret: &Secret,
        is_caller: bool,
        frame_max: [usize; 3],
        path: PathFacts,
        now: Instant,
    ) -> Self {
        Self {
            is_caller,
            sealing: Key::new(&secret[usize::from(!is_caller)]),
            opening: Key::new(&secret[usize::from(is_caller)]),
            next_number: 0,
            sent_at: now,
            heard_at: now,
            outboxes: Lane::ALL.map(Outbox::new),
            flight: Flight::new(path.round_trip, path.packet_max, now),
            has_memory: true,
            inboxes: frame_max.map(Inbox::new),
            arrivals: Arrivals::default(),
            waste: Waste::new(now),
            answers: Answers::new(now),
            marks: Marks::Wanted(false),
            owes_credit: false,
            acknowledges_blocks: false,
            owes_ping: false,
            owes_response: None,
        }
    }

    /// What the packets for this end start with.
    pub fn id(&self) -> u32 {
        self.opening.id
    }

    pub(crate) fn is_caller(&self) -> bool {
        self.is_caller
    }

    /// The totals so far.
    pub fn traffic(&self) -> Traffic {
        self.flight.traffic
    }

    pub(crate) fn hearing(&self) -> Hearing {
        match (self.traffic().delivered_bytes, self.unacknowledged()) {
            (0, 0) => Hearing::Unknown,
            (0, _) => Hearing::Mute,
            _ => Hearing::Heard,
        }
    }

    /// Whether the other end has left two probes or more unanswered.
    pub(crate) fn is_unanswered(&self) -> bool {
        self.flight.probes > 1
    }

    /// The mean round trip, queues included.
    pub fn round_trip(&self) -> Duration {
        self.flight.round_trip
    }

    /// The shortest round trip of any packet.
    pub(crate) fn shortest_trip(&self) -> Duration {
        self.flight.shortest
    }

    /// Queues a frame, given in two parts, or hands it back if the lane is full.
    pub fn push(&mut self, lane: Lane, frame: [Bytes; 2]) -> Result<(), [Bytes; 2]> {
        self.outboxes[lane as usize].push(frame)
    }

    /// Drops the lane's frames that have not begun to leave, and says how many there were.
    pub fn recall(&mut self, lane: Lane) -> usize {
        self.outboxes[lane as usize].recall()
    }

    /// The cost of the lane's frames that have not begun to leave.
    pub fn queued(&self, lane: Lane) -> usize {
        self.outboxes[lane as usize].queued()
    }

    /// Whether the other end has every frame of the lane.
    pub fn is_delivered(&self, lane: Lane) -> bool {
        self.outboxes[lane as usize].is_delivered()
    }

    /// The cost of the frames that have begun to leave and are not acknowledged.
    pub fn unacknowledged(&self) -> usize {
        self.outboxes.iter().map(Outbox::held).sum()
    }

    /// The cost of all frames in memory, either way.
    pub fn held(&self) -> usize {
        let outgoing = self.outboxes.iter().map(|outbox| outbox.queued() + outbox.held());
        outgoing.sum::<usize>() + self.held_incoming()
    }

    /// The cost of the frames that have begun to arrive, and that the owner has not taken.
    pub(crate) fn held_incoming(&self) -> usize {
        self.inboxes.iter().map(Inbox::held).sum()
    }

    /// Says whether Evidence and Bulk may add to what is unacknowledged.
    pub fn set_has_memory(&mut self, has_memory: bool) {
        self.has_memory = has_memory;
    }

    /// Sets how much each lane may bring that the owner has not taken.
    pub fn set_windows(&mut self, windows: [usize; 3]) {
        self.inboxes.iter_mut().zip(windows).for_each(|(inbox, window)| inbox.set_window(window));
    }

    /// The owner has taken a frame of this length.
    pub fn on_taken(&mut self, lane: Lane, len: usize) {
        self.inboxes[lane as usize].on_taken(len);
    }

    /// Frees the frames that have partly arrived, and hands on no more.
    pub fn stop_receiving(&mut self) {
        self.inboxes.iter_mut().for_each(Inbox::close);
    }

    /// The link has moved between UDP and TCP, so the losses so far say nothing of its path.
    pub(crate) fn on_new_protocol(&mut self) {
        self.flight.reset_window();
    }

    /// The system would not send a packet of this length.
    pub(crate) fn on_too_large(&mut self, len: usize, now: Instant) {
        self.flight.on_too_large(len, now);
        self.ping();
    }

    /// The answer to a challenge, if the next packet will carry one.
    pub(crate) fn owed_response(&self) -> Option<u64> {
        self.owes_response
    }

    /// Asks the other end to acknowledge at once what has been sent.
    pub fn ping(&mut self) {
        self.owes_ping = true;
    }

    pub(crate) fn is_ack_due(&self, now: Instant) -> bool {
        self.arrivals.ack_due().is_some_and(|due| due <= now)
    }

    pub(crate) fn is_ack_of_blocks_due(&self, now: Instant) -> bool {
        self.acknowledges_blocks && self.is_ack_due(now)
    }

    /// Puts off an acknowledgement of nothing but blocks, and their credit, unless it has been put off before.
    pub(crate) fn hold_ack(&mut self, until: Instant) {
        self.arrivals.hold(until);
    }

    /// Reads a packet. Returns whether it was genuine and newer than any other.
    ///
    /// One with a piece of a lane below `lowest` is dropped, as a full link would drop it.
    pub fn receive(
        &mut self,
        packet: &mut [u8],
        lowest: Lane,
        now: Instant,
        arrivals: &mut Vec<Arrival>,
    ) -> Result<bool, Misuse> {
        let (len, header) = (packet.len(), wire::header(packet));
        let is_fresh =
            |&(_, number): &(u32, u32)| number < PACKETS_MAX && !self.arrivals.has(number);
        let Some((_, number)) = header.filter(is_fresh) else { return Ok(false) };
        let Some(mut parts) = self.opening.open(packet) else { return Ok(false) };
        let (mut ack_delay, mut challenge, first) = (None, None, arrivals.len());
        let mut has_bulk = false;
        while !parts.is_empty() {
            match Part::decode(&mut parts).ok_or(Misuse("a malformed packet"))? {
                Part::Piece(piece) => {
                    let hand_on = |frame| arrivals.push(Arrival::Frame(piece.lane, frame));
                    let inbox = &mut self.inboxes[piece.lane as usize];
                    if piece.lane > lowest || !inbox.add(&piece, now, hand_on)? {
                        // It is not recorded, so it could be replayed. A note alone would do harm.
                        arrivals.retain(|arrival| !matches!(arrival, Arrival::Note(_)));
                        return Ok(false);
                    }
                    has_bulk |= piece.lane == Lane::Bulk;
                    let is_long =
                        |it: &_| matches!(it, Arrival::Frame(_, it) if it.len() >= LONG_FRAME);
                    let can_wait =
                        piece.lane == Lane::Bulk && !arrivals[first..].iter().any(is_long);
                    ack_within(&mut ack_delay, if can_wait { BULK_ACK_DELAY } else { ACK_DELAY });
                }
                Part::Ack(ack) if ack.ranges[0].end > self.next_number => {
                    return Err(Misuse("an acknowledgement of what was never sent"));
                }
                Part::Ack(ack) => {
                    let (outboxes, owes_credit) = (&mut self.outboxes, &mut self.owes_credit);
                    self.flight.on_ack(&ack, now, |load, is_delivered| match load {
                        Load::Piece(span) if is_delivered => {
                            outboxes[span.lane as usize].on_acknowledged(span);
                        }
                        _ if is_delivered => {}
                        load => resend(load, outboxes, owes_credit, now),
                    });
                }
                Part::Credit(limits) => {
                    self.outboxes
                        .iter_mut()
                        .zip(limits)
                        .for_each(|(it, limit)| it.set_credit(limit));
                    ack_within(&mut ack_delay, ACK_DELAY);
                }
                Part::Note(note) => {
                    if let Marks::Wanted(is_wanted) = &mut self.marks {
                        *is_wanted = note.wants_marks;
                    }
                    arrivals.push(Arrival::Note(note));
                }
                Part::Ping(_) => ack_delay = Some(Duration::ZERO),
                Part::Challenge(token) => challenge = Some(token),
                Part::Response(token) => arrivals.push(Arrival::Response(token)),
                Part::Close => arrivals.push(Arrival::Closed),
            }
        }
        let asks = ack_delay.is_some() || challenge.is_some();
        if !self.may_answer(len, asks, &mut arrivals[first..], now) {
            (ack_delay, challenge) = (ack_delay.and(Some(LATE_ACK_DELAY)), None);
        }
        self.owes_response = challenge.or(self.owes_response);
        self.heard_at = now;
        self.acknowledges_blocks |= has_bulk;
        self.flight.traffic.received_bytes += (len + PACKET_HEADERS) as u64;
        let is_newest = number >= self.arrivals.end();
        self.arrivals.add(number, ack_delay, now);
        self.flight.traffic.missed_packets = self.arrivals.missed();
        if ack_delay.is_some() && !has_bulk {
            self.arrivals.never_hold();
        }
        Ok(is_newest)
    }

    /// When to call [`on_time`](Self::on_time) and then [`write_due`](Self::write_due).
    pub fn deadline(&self) -> Option<Instant> {
        let at_once = self.owes_packet().then_some(self.sent_at);
        let others = [at_once, self.arrivals.ack_due(), self.flight.deadline()];
        self.outboxes.iter().map(Outbox::deadline).chain(others).flatten().min()
    }

    /// Finds losses. Returns true if the other end has left two probes or more unanswered.
    pub fn on_time(&mut self, now: Instant) -> bool {
        self.outboxes.iter_mut().for_each(|outbox| outbox.on_time(now));
        if self.owes_ping || self.flight.deadline().is_none_or(|at| now < at) {
            return false;
        }
        let (outboxes, owes_credit) = (&mut self.outboxes, &mut self.owes_credit);
        self.owes_ping =
            self.flight.on_deadline(now, |load| resend(load, outboxes, owes_credit, now));
        if self.owes_ping && self.marks == Marks::Wanted(true) {
            self.marks = Marks::GivenUp;
        }
        self.owes_ping && self.is_unanswered()
    }

    /// Looks for slow faults. Call it about once a second.
    pub fn inspect(&mut self, now: Instant) -> Result<(), Misuse> {
        self.owes_ping |= now - self.sent_at > SILENCE_MAX;
        self.flight.shrink(now);
        for lane in Lane::ALL {
            let is_ready = self.is_ready(lane);
            if self.outboxes[lane as usize].has_stalled(is_ready, now) {
                return Err(Misuse("a lane takes nothing"));
            } else if self.inboxes[lane as usize].is_overdue(now) {
                return Err(Misuse("a frame was left half sent"));
            }
        }
        let Traffic { received_bytes, sent_packets, .. } = self.traffic();
        let frame_bytes = self.inboxes.iter().map(Inbox::charged).sum();
        let totals = Totals { received_bytes, frame_bytes, sent_packets };
        if self.waste.is_excessive(totals, self.held(), now) {
            return Err(Misuse::FLOOD);
        }
        if now - self.heard_at > IDLE_MAX {
            return Err(Misuse("the other end has fallen silent"));
        }
        match self.next_number < PACKETS_MAX {
            true => Ok(()),
            false => Err(Misuse("the key is used up")),
        }
    }

    /// Takes what a packet has `brought`. If it gets no prompt answer, its notes get no echo.
    fn may_answer(
        &mut self,
        len: usize,
        asks: bool,
        brought: &mut [Arrival],
        now: Instant,
    ) -> bool {
        let has_frame = brought.iter().any(|it| matches!(it, Arrival::Frame(..)));
        let asks =
            asks || brought.iter().any(|it| matches!(it, Arrival::Note(it) if it.wants_echo));
        let may = !asks || self.answers.allow(has_frame || len >= WORTH_ANSWER, now);
        for arrival in brought {
            if let Arrival::Note(note) = arrival {
                note.wants_echo &= may;
            }
        }
        may
    }

    fn owes_packet(&self) -> bool {
        self.owes_ping
            || self.owes_credit
            || self.owes_response.is_some()
            || Lane::ALL.into_iter().any(|lane| {
                self.inboxes[lane as usize].has_grown(CREDIT_ALONE)
                    && !(lane == Lane::Bulk && self.arrivals.is_held())
            })
    }
}

fn ack_within(ack_delay: &mut Option<Duration>, most: Duration) {
    *ack_delay = Some(ack_delay.map_or(most, |delay| delay.min(most)));
}

fn resend(load: Load, outboxes: &mut [Outbox; 3], owes_credit: &mut bool, now: Instant) {
    match load {
        Load::Piece(span) => outboxes[span.lane as usize].on_lost(span, now),
        Load::Credit => *owes_credit = true,
        Load::Nothing | Load::Probe => {}
    }
}

//! The one pacer that all links share. It decides whose chunk goes next, and when.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    task::{Context, Waker},
    time::{Duration, Instant},
};

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::{
    Connection, Event, Lane,
    event::Reporter,
    feedback::Feedback,
    meter::Meter,
    outbox::{Outbox, Readiness},
    rate::Sample,
    uplink::Uplink,
    wire::{self, Header, PACKET_PAYLOAD},
};

/// A link keeps its turn for this many bytes. Packets that arrive together share one
/// acknowledgement, which matters on slow uplinks, where a chunk is a single packet.
const TURN_BYTES: usize = 8 * PACKET_PAYLOAD;
/// On a fast uplink, several chunks share a wake-up.
const SLEEP_MIN: Duration = Duration::from_millis(3);
/// How often blocked lanes are looked at even if nothing wakes the pacer, to find stalls.
const BLOCKED_RECHECK: Duration = Duration::from_millis(250);
/// Links asked for their word on a doubtful queue: with the one that reported it, a quorum.
const WITNESSES: usize = 2;
/// A packet with only a header in it, and its acknowledgement.
const PROBE_COST: usize = 160;
/// A launch's culprits, named to all of an origin's links. Any more are sent without deferring.
const DEFERRED_BYTES_MAX: usize = 128 << 20;

pub(crate) struct Pacer {
    links: BTreeMap<u64, Outgoing>,
    /// For each lane, the links with something to send, in the order of their turns.
    turns: [VecDeque<u64>; 3],
    /// Bytes sent in each lane's current turn.
    turn_bytes: [usize; 3],
    /// What Control has sent while Evidence waited, which may then send as much on Control's terms.
    /// A crowd of new neighbours can keep a slow uplink's Control busy for seconds.
    owed_to_evidence: usize,
    /// Control frames that wait until the uplink has nothing more urgent, and their bytes.
    deferred: VecDeque<(u64, Bytes)>,
    deferred_bytes: usize,
    uplink: Uplink,
    /// Probes go round the links; this one was the last.
    probed: u64,
    meter: Arc<Meter>,
    reporter: Reporter,
}

struct Outgoing {
    outbox: Outbox,
    feedback: Feedback,
    opened_at: Instant,
    /// Whether the link is in each lane's `turns`.
    has_turn: [bool; 3],
    /// Gives the outbox back to the link's task, which closes the link.
    hand_back: oneshot::Sender<Outbox>,
}

impl Pacer {
    pub(crate) fn new(meter: Arc<Meter>, reporter: Reporter, now: Instant) -> Self {
        Self {
            links: BTreeMap::new(),
            turns: Default::default(),
            turn_bytes: [0; 3],
            owed_to_evidence: 0,
            deferred: VecDeque::new(),
            deferred_bytes: 0,
            uplink: Uplink::new(now),
            probed: 0,
            meter,
            reporter,
        }
    }

    pub(crate) fn set_limit(&mut self, limit: Option<u64>) {
        self.uplink.set_limit(limit);
        self.meter.wake_pacer();
    }

    pub(crate) fn assume_uplink(&mut self, speed: u64) {
        self.uplink.assume(speed);
    }

    /// Starts serving a link. Its outbox comes back when the link should be closed.
    pub(crate) fn add(&mut self, link: u64, outbox: Outbox) -> oneshot::Receiver<Outbox> {
        let (hand_back, handed_back) = oneshot::channel();
        self.links.insert(
            link,
            Outgoing {
                outbox,
                feedback: Feedback::default(),
                opened_at: Instant::now(),
                has_turn: [false; 3],
                hand_back,
            },
        );
        // The neighbour should see a base delay before any bulk data queues.
        self.probe_link(link, false);
        handed_back
    }

    pub(crate) fn close(&mut self, link: u64) {
        if let Some(outgoing) = self.links.remove(&link) {
            outgoing.hand_back.send(outgoing.outbox).ok();
        }
    }

    pub(crate) fn close_all(&mut self) -> Vec<Connection> {
        let mut connections = Vec::new();
        while let Some((&link, outgoing)) = self.links.first_key_value() {
            connections.push(outgoing.outbox.connection().clone());
            self.close(link);
        }
        connections
    }

    pub(crate) fn outbox(&self, link: u64) -> Option<&Outbox> {
        self.links.get(&link).map(|outgoing| &outgoing.outbox)
    }

    pub(crate) fn send(&mut self, link: u64, lane: Lane, frame: Bytes) {
        let Some(outgoing) = self.links.get_mut(&link) else { return };
        if outgoing.outbox.push(lane, frame).is_err() {
            tracing::debug!(link, ?lane, "closing a link whose queue is full");
            return self.close(link);
        }
        self.give_turn(link, lane);
    }

    pub(crate) fn defer(&mut self, link: u64, frame: Bytes) {
        if self.deferred_bytes > DEFERRED_BYTES_MAX {
            return self.send(link, Lane::Control, frame);
        }
        self.deferred_bytes += frame.len();
        self.deferred.push_back((link, frame));
        self.meter.wake_pacer();
    }

    fn give_turn(&mut self, link: u64, lane: Lane) {
        let Some(outgoing) = self.links.get_mut(&link) else { return };
        if !std::mem::replace(&mut outgoing.has_turn[lane as usize], true) {
            self.turns[lane as usize].push_back(link);
            self.meter.wake_pacer();
        }
    }

    /// See [`Uplink::is_at_limit`].
    pub(crate) fn is_at_limit(&self) -> bool {
        self.uplink.is_at_limit()
    }

    /// How long the uplink takes over one handshake, as far as we know.
    pub(crate) fn handshake_time(&self) -> Duration {
        self.uplink.handshake_time()
    }

    /// See [`Uplink::begin_handshake`].
    pub(crate) fn begin_handshake(&mut self, now: Instant) -> Result<(), Duration> {
        self.uplink.advance(self.meter.sent.take(), self.meter.lost.take(), now);
        self.uplink.begin_handshake()
    }

    /// Whether answering another caller would keep Control from the links that we have.
    pub(crate) fn is_swamped(&mut self, now: Instant) -> bool {
        self.uplink.advance(self.meter.sent.take(), self.meter.lost.take(), now);
        self.uplink.is_swamped()
    }

    /// A header that carries only the time.
    pub(crate) fn bare_header(&self, now: Instant) -> Header {
        Header { sent: self.uplink.wire_time(now), ..Header::default() }
    }

    /// Learns from a header that arrived at `now`, and returns how long it stood in queues.
    pub(crate) fn on_header(
        &mut self,
        link: u64,
        header: &Header,
        now: Instant,
    ) -> Option<Duration> {
        let links = self.links.len();
        let Outgoing { outbox, feedback, opened_at, .. } = self.links.get_mut(&link)?;
        let excess = feedback.incoming.observe(header.sent, self.uplink.wire_time(now), now);
        let answers = header.wants_echo && feedback.on_asked(now);
        if let Some(sample) = header.echo.and_then(|echo| self.uplink.sample(link, echo, now)) {
            let (stats, seconds) = (outbox.connection().stats(), self.uplink.seconds(now));
            let lossy = feedback.is_lossy(seconds, stats.udp_tx.datagrams, stats.lost_packets);
            let link_age = (now - *opened_at).as_secs_f64();
            let sample = Sample { asked: feedback.on_echo(), lossy, link_age, ..sample };
            if self.uplink.on_sample(sample, links, now) {
                self.probe(WITNESSES, true);
            }
        }
        if answers {
            self.give_turn(link, Lane::Control);
        }
        Some(excess)
    }

    /// Sends the time to the next `count` links.
    fn probe(&mut self, count: usize, wants_echo: bool) {
        for _ in 0..count.min(self.links.len()) {
            let next = self.links.range(self.probed + 1..).chain(&self.links).next();
            self.probed = next.map_or(0, |(&link, _)| link);
            self.probe_link(self.probed, wants_echo);
        }
    }

    fn probe_link(&mut self, link: u64, wants_echo: bool) {
        if let Some(outgoing) = self.links.get_mut(&link) {
            outgoing.feedback.probe(wants_echo);
        }
        self.give_turn(link, Lane::Control);
    }

    /// Sends all that may go now, and says how soon to call again if nothing wakes the meter.
    pub(crate) fn pump(&mut self, now: Instant) -> Option<Duration> {
        self.uplink.advance(self.meter.sent.take(), self.meter.lost.take(), now);
        if !self.turns[Lane::Bulk as usize].is_empty() && self.uplink.drain(now) {
            // One chunk's worth of neighbours get to see the path with no queue on it.
            self.probe(self.uplink.chunk_size() / PROBE_COST / 2, false);
        }
        let waker = Waker::from(self.meter.clone());
        let cx = &mut Context::from_waker(&waker);
        let waits = [
            self.serve(Lane::Control, now, cx),
            self.serve_deferred(now, cx),
            self.serve(Lane::Evidence, now, cx),
            self.serve(Lane::Bulk, now, cx),
        ];
        waits.into_iter().flatten().min()
    }

    /// Sends deferred frames on Evidence's terms, which leaves Control its overdraft.
    fn serve_deferred(&mut self, now: Instant, cx: &mut Context) -> Option<Duration> {
        while !self.deferred.is_empty() {
            let wait = self.uplink.wait(Lane::Evidence, now);
            if !wait.is_zero() {
                return Some(wait.max(SLEEP_MIN));
            }
            let (link, frame) = self.deferred.pop_front()?;
            self.deferred_bytes -= frame.len();
            // This wakes us again, so whatever is left in the lane is not forgotten.
            self.send(link, Lane::Control, frame);
            self.serve(Lane::Control, now, cx);
        }
        None
    }

    /// Gives turns in one lane until the bucket is empty or every link is blocked.
    fn serve(&mut self, lane: Lane, now: Instant, cx: &mut Context) -> Option<Duration> {
        let mut blocked = 0;
        while blocked < self.turns[lane as usize].len() {
            let wait = self.uplink.wait(lane, now);
            if !wait.is_zero() {
                return Some(wait.max(SLEEP_MIN));
            }
            if lane == Lane::Control && self.repay_evidence(now, cx) {
                continue;
            }
            let link = self.turns[lane as usize].pop_front()?;
            let Some(outgoing) = self.links.get_mut(&link) else { continue };
            match outgoing.outbox.readiness(lane, now, cx) {
                Readiness::Ready => {
                    blocked = 0;
                    self.send_chunk(link, lane, now, cx);
                }
                Readiness::Blocked => {
                    blocked += 1;
                    self.turns[lane as usize].push_back(link);
                }
                Readiness::Stalled => {
                    tracing::debug!(link, ?lane, "closing a link that takes nothing");
                    self.close(link);
                }
            }
        }
        (blocked > 0).then(|| {
            self.meter.wake_on_send();
            BLOCKED_RECHECK
        })
    }

    /// Says whether Evidence was owed a chunk, and took it.
    fn repay_evidence(&mut self, now: Instant, cx: &mut Context) -> bool {
        let (lane, links) = (Lane::Evidence, &mut self.links);
        if self.owed_to_evidence < PACKET_PAYLOAD {
            return false;
        }
        let turns = &mut self.turns[lane as usize];
        let ready = turns.iter().position(|link| {
            links
                .get_mut(link)
                .is_some_and(|it| it.outbox.readiness(lane, now, cx) == Readiness::Ready)
        });
        match ready.and_then(|at| turns.remove(at)) {
            Some(link) => self.send_chunk(link, lane, now, cx),
            None => self.owed_to_evidence = 0,
        }
        ready.is_some()
    }

    fn send_chunk(&mut self, link: u64, lane: Lane, now: Instant, cx: &mut Context) {
        let Some(Outgoing { outbox, feedback, has_turn, .. }) = self.links.get_mut(&link) else {
            return;
        };
        let turn_bytes = &mut self.turn_bytes[lane as usize];
        if outbox.queued(lane) > 0 || (lane == Lane::Control && feedback.owes_header()) {
            let header =
                feedback.header(self.uplink.wire_time(now), self.uplink.is_at_limit(), now);
            let cut = outbox.cut(lane, header, self.uplink.chunk_size(), cx);
            feedback.on_sent(cut.stream_bytes);
            self.uplink.pay(cut.stream_bytes);
            *turn_bytes += cut.stream_bytes;
            let (owed, cost) = (self.owed_to_evidence, wire::size_on_link(cut.stream_bytes));
            // Deferred frames are an origin's notices, which do the work of a hundred proofs.
            let is_kept_back =
                !self.turns[Lane::Evidence as usize].is_empty() && self.deferred.is_empty();
            self.owed_to_evidence = match lane {
                Lane::Control if is_kept_back => owed + cost,
                Lane::Evidence => owed.saturating_sub(cost),
                _ => 0,
            };
            if cut.ends_frame && lane == Lane::Bulk {
                self.reporter.report(Event::Sent { link });
            }
        }
        let turns = &mut self.turns[lane as usize];
        if outbox.is_empty(lane) {
            has_turn[lane as usize] = false;
        } else if lane == Lane::Bulk && *turn_bytes < TURN_BYTES {
            return turns.push_front(link);
        } else {
            turns.push_back(link);
        }
        *turn_bytes = 0;
    }
}

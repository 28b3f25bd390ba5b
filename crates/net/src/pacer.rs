//! The one pacer that all links share. It decides whose chunk goes next, and when.

mod incoming;
mod pump;

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use patchswarm_pacing::{Downlink, Scheduler};
use tokio::sync::oneshot;

use self::incoming::Incoming;
use crate::{
    Connection, Event, Lane, budget::Budget, event::Reporter, feedback::Feedback, meter::Meter,
    outbox::Outbox, room::Pools,
};

pub(crate) struct Pacer {
    links: BTreeMap<u64, Link>,
    scheduler: Scheduler,
    budget: Budget,
    downlink: Downlink,
    pools: Pools,
    /// Probes go round the links; this one was the last.
    probed: u64,
    meter: Arc<Meter>,
    reporter: Reporter,
}

struct Link {
    outbox: Outbox,
    feedback: Feedback,
    opened_at: Instant,
    incoming: Incoming,
    /// Gives the outbox back to the link's task, which closes the link.
    hand_back: oneshot::Sender<Outbox>,
}

impl Pacer {
    pub(crate) fn new(meter: Arc<Meter>, reporter: Reporter, now: Instant) -> Self {
        Self {
            links: BTreeMap::new(),
            scheduler: Scheduler::default(),
            downlink: Downlink::default(),
            pools: Pools::default(),
            budget: Budget::new(now),
            probed: 0,
            meter,
            reporter,
        }
    }

    pub(crate) fn set_limit(&mut self, limit: Option<u64>) {
        self.budget.set_limit(limit, Instant::now());
        self.meter.wake_pacer();
    }

    pub(crate) fn set_playing(&mut self, is_playing: bool, now: Instant) {
        self.budget.set_playing(is_playing, now);
        self.downlink.set_playing(self.budget.seconds(now), is_playing);
    }

    pub(crate) fn downlink_ceiling(&self, now: Instant) -> Option<f64> {
        self.downlink.ceiling(self.budget.seconds(now))
    }

    pub(crate) fn assume_uplink(&mut self, speed: u64) {
        self.budget.assume(speed);
    }

    pub(crate) fn uplink_speed(&self) -> u64 {
        self.budget.speed()
    }

    /// Starts serving a link. Its outbox comes back when the link should be closed. Its Bulk frames
    /// may be as long as `frame_len`.
    pub(crate) fn add(
        &mut self,
        link: u64,
        outbox: Outbox,
        frame_len: usize,
    ) -> oneshot::Receiver<Outbox> {
        let (hand_back, handed_back) = oneshot::channel();
        self.links.insert(
            link,
            Link {
                outbox,
                feedback: Feedback::default(),
                opened_at: Instant::now(),
                incoming: Incoming::new(frame_len),
                hand_back,
            },
        );
        // The neighbour should see a base delay before any bulk data queues.
        self.probe_link(link, false);
        handed_back
    }

    pub(crate) fn close(&mut self, link: u64) {
        if let Some(state) = self.links.remove(&link) {
            self.scheduler.remove(link);
            state.incoming.room.close(&mut self.pools);
            state.hand_back.send(state.outbox).ok();
        }
    }

    pub(crate) fn close_all(&mut self) -> Vec<Connection> {
        let mut connections = Vec::new();
        while let Some((&link, state)) = self.links.first_key_value() {
            connections.push(state.outbox.connection().clone());
            self.close(link);
        }
        connections
    }

    pub(crate) fn outbox(&self, link: u64) -> Option<&Outbox> {
        self.links.get(&link).map(|state| &state.outbox)
    }

    pub(crate) fn send(&mut self, link: u64, lane: Lane, frame: Bytes) {
        let Some(state) = self.links.get_mut(&link) else { return };
        if state.outbox.push(lane, frame).is_err() {
            tracing::debug!(link, ?lane, "closing a link whose queue is full");
            return self.close(link);
        }
        self.give_turn(link, lane);
    }

    pub(crate) fn set_share(&mut self, link: u64, share: f64) {
        if self.links.contains_key(&link) {
            self.scheduler.set_share(link, share);
        }
    }

    pub(crate) fn recall(&mut self, link: u64) {
        let Some(Link { outbox, .. }) = self.links.get_mut(&link) else { return };
        self.reporter.report(Event::Recalled { link, frames: outbox.recall() });
        if outbox.is_empty(Lane::Bulk) {
            self.scheduler.sleep(link, Lane::Bulk);
        }
    }

    fn give_turn(&mut self, link: u64, lane: Lane) {
        self.scheduler.wake(link, lane);
        self.meter.wake_pacer();
    }

    /// See [`Budget::is_at_limit`].
    pub(crate) fn is_at_limit(&self) -> bool {
        self.budget.is_at_limit()
    }

    /// How long the uplink takes over one handshake, as far as we know.
    pub(crate) fn handshake_time(&self) -> Duration {
        self.budget.handshake_time()
    }

    /// See [`Budget::begin_handshake`].
    pub(crate) fn begin_handshake(&mut self, now: Instant) -> Result<(), Duration> {
        self.budget.advance(self.meter.sent.take(), self.meter.lost.take(), now);
        self.budget.begin_handshake()
    }

    /// Whether answering another caller would keep Control from the links that we have.
    pub(crate) fn is_swamped(&mut self, now: Instant) -> bool {
        self.budget.advance(self.meter.sent.take(), self.meter.lost.take(), now);
        self.budget.is_swamped()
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
        if let Some(state) = self.links.get_mut(&link) {
            state.feedback.probe(wants_echo);
            self.give_turn(link, Lane::Control);
        }
    }
}

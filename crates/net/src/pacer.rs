//! The pacer that all links of a line and a shard have in common. It holds their channels, and decides whose packets go next,
//! and when. It has no socket, and nothing in it looks at every link but a sweep once a second.

mod copies;
mod farewells;
mod incoming;
mod memory;
mod moving;
mod pump;
mod racing;
mod tcp;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use patchswarm_pacing::{Bucket, Claim, Downlink, Lane, PERIOD_SHORT, Race, Scheduler};
use tokio::sync::{Notify, oneshot, watch};

use self::{
    farewells::Farewells,
    memory::{Holding, Memory},
};
pub(crate) use self::{
    incoming::{Intake, Timing},
    memory::Totals,
    pump::Outgoing,
};
use crate::{
    allowance::Allowance,
    bell::Bell,
    channel::{Arrival, Channel, Hearing, Traffic},
    event::{Event, Reporter},
    feedback::Feedback,
    meter::Meter,
    path::Path,
    room::{Pools, Room},
    route::Route,
    throttle::Throttle,
    uplink::Uplink,
    wire::Part,
};

/// How long a closing link waits for its last Control frames to be acknowledged.
pub(crate) const FLUSH_MAX: Duration = Duration::from_millis(500);
/// A packet with only a note in it, and its share of an acknowledgement.
const PROBE_COST: usize = 160;
/// Links asked for their word on a doubtful queue: with the one that reported it, a quorum.
const WITNESSES: usize = 2;

pub(crate) struct Pacer {
    links: BTreeMap<u64, Link>,
    /// Each channel's link, by the id in its packets.
    ids: foldhash::HashMap<u32, u64>,
    /// The links that an [`Intake`] has yet to settle, and its room for what a packet brings.
    unsettled: Vec<u64>,
    arrivals: Vec<Arrival>,
    /// Each link that waits for a time. That may have been put off since, which costs less than moving it for each chunk.
    timers: BTreeSet<(Instant, u64)>,
    sweep_at: Instant,
    /// When the loop will pump if nobody rings. `None` once it has been rung.
    pump_at: Option<Instant>,
    /// A pump is under way, and will itself see what its changes call for.
    is_pumping: bool,
    /// When the configured limit last turned packets away.
    dropped_at: Option<Instant>,
    scheduler: Scheduler,
    budget: Uplink,
    downlink: Downlink,
    race: Race,
    wants_tcp: watch::Sender<bool>,
    pools: Pools,
    memory: Memory,
    /// Bytes that channels have found lost, and delivered, since the budget was last told.
    lost: usize,
    delivered: usize,
    /// Bytes received and sent since the loop last woke.
    moved: (usize, usize),
    /// When the latest packet arrived. The downlink is measured by that clock.
    arrived_at: Instant,
    /// When blocks were last asked for, or long packets last came.
    downloaded_at: Instant,
    /// For Evidence and Bulk: frames that came faster than the configured limit, each until its time.
    late: VecDeque<(Instant, u64, Lane, Bytes)>,
    /// Packets that were written between pumps.
    written: Vec<Outgoing>,
    farewells: Farewells,
    /// Probes go round the links; this one was the last.
    probed: u64,
    /// What is left of the echoes that all links may ask for.
    asks: Bucket<Instant>,
    shared: Shared,
}

/// What a pacer has in common with other tasks. Each may be used under the pacer's lock.
#[derive(Clone)]
pub(crate) struct Shared {
    pub(crate) meter: Arc<Meter>,
    pub(crate) bell: Arc<Bell>,
    pub(crate) throttle: Arc<Mutex<Throttle>>,
    pub(crate) reporter: Reporter,
}

struct Link {
    channel: Channel,
    route: Route,
    feedback: Feedback,
    room: Room,
    holding: Holding,
    opened_at: Instant,
    /// When we last moved it between UDP and TCP.
    moved_at: Option<Instant>,
    /// Once it is closing: when it stops waiting for Control to be acknowledged.
    closes_at: Option<Instant>,
    /// Whether its frames earn new credit. Only tests say no.
    gives_credit: bool,
    told: Told,
    /// Tells the link's task that probes go unanswered.
    in_trouble: Arc<Notify>,
    /// Tells it that the link is over.
    close: oneshot::Sender<Hearing>,
}

/// What others have last been told of a link.
#[derive(Default)]
struct Told {
    is_unsettled: bool,
    is_awake: [bool; 3],
    /// Whether the scheduler takes its next turn of Bulk for a repair.
    is_repairing: bool,
    timer: Option<Instant>,
    traffic: Traffic,
    /// Received bytes and missed packets, for the downlink's controller.
    received: (u64, u64),
    round_trip: Duration,
    shortest_trip: Option<Duration>,
    round_trip_at: Option<Instant>,
}

/// What the pacer tells a link's task.
pub(crate) struct Orders {
    pub(crate) in_trouble: Arc<Notify>,
    pub(crate) closed: oneshot::Receiver<Hearing>,
}

impl Pacer {
    pub(crate) fn new(
        shared: Shared,
        links_max: usize,
        unacknowledged_max: usize,
        now: Instant,
    ) -> Self {
        Self::sharing(shared, Uplink::new(now), Memory::new(links_max, unacknowledged_max), now)
    }

    fn sharing(shared: Shared, budget: Uplink, memory: Memory, now: Instant) -> Self {
        Self {
            links: BTreeMap::new(),
            ids: foldhash::HashMap::default(),
            unsettled: Vec::new(),
            arrivals: Vec::new(),
            timers: BTreeSet::new(),
            sweep_at: now,
            pump_at: None,
            is_pumping: false,
            dropped_at: None,
            scheduler: Scheduler::default(),
            budget,
            downlink: Downlink::default(),
            race: Race::default(),
            wants_tcp: watch::Sender::new(false),
            pools: Pools::default(),
            memory,
            lost: 0,
            delivered: 0,
            moved: (0, 0),
            arrived_at: now,
            downloaded_at: now,
            late: VecDeque::new(),
            written: Vec::new(),
            farewells: Farewells::default(),
            probed: 0,
            asks: Bucket::new(now),
            shared,
        }
    }

    pub(crate) fn share_limit(&mut self, allowance: Allowance) {
        self.budget.lock().share_limit(allowance);
    }

    pub(crate) fn set_limit(&mut self, limit: Option<u64>) {
        self.budget.lock().set_limit(limit, Instant::now());
    }

    pub(crate) fn set_playing(&mut self, is_playing: bool, now: Instant) {
        self.budget.lock().set_playing(is_playing, now);
        self.downlink.set_playing(self.budget.seconds(now), is_playing);
    }

    /// The bytes received and sent since the last call.
    pub(crate) fn take_moved(&mut self) -> (usize, usize) {
        std::mem::take(&mut self.moved)
    }

    /// The next pump may be this far off.
    pub(crate) fn set_period(&mut self, period: Duration) {
        let overtime = period.saturating_sub(Duration::from_secs_f64(PERIOD_SHORT));
        self.budget.lock().set_overtime(overtime);
        self.scheduler.set_overtime(overtime.as_secs_f64());
    }

    pub(crate) fn downlink_ceiling(&self) -> Option<f64> {
        self.downlink.ceiling()
    }

    pub(crate) fn downlink_speed(&self) -> Option<f64> {
        self.downlink.best_speed()
    }

    pub(crate) fn slow_downlink(&self, now: Instant) -> Option<f64> {
        self.downlink.slow_speed(self.budget.seconds(now))
    }

    pub(crate) fn uplink_speed(&self) -> u64 {
        self.budget.lock().speed()
    }

    pub(crate) fn totals(&self) -> Arc<Totals> {
        self.memory.totals()
    }

    pub(crate) fn assume_uplink(&mut self, speed: u64) {
        self.budget.lock().assume(speed);
    }

    /// Starts serving a link, and reports the `opening` events before any other. `None` in the rare
    /// case that another channel has the same id.
    pub(crate) fn add(
        &mut self,
        link: u64,
        (channel, route, room): (Channel, Route, Room),
        opening: impl IntoIterator<Item = Event>,
    ) -> Option<Orders> {
        (*self.ids.entry(channel.id()).or_insert(link) == link).then_some(())?;
        let (in_trouble, (close, closed)) = (Arc::new(Notify::new()), oneshot::channel());
        let (opened_at, told, feedback) = (Instant::now(), Told::default(), Feedback::default());
        let orders = Orders { in_trouble: in_trouble.clone(), closed };
        let (closes_at, gives_credit) = (None, true);
        let state = Link {
            channel,
            route,
            feedback,
            room,
            holding: Holding::default(),
            opened_at,
            moved_at: None,
            closes_at,
            gives_credit,
            told,
            in_trouble,
            close,
        };
        self.put_in(link, state);
        opening.into_iter().for_each(|event| self.shared.reporter.report(event));
        self.report_round_trip(link, opened_at);
        // The neighbour should see a base delay before any bulk data queues.
        self.probe_link(link, false);
        Some(orders)
    }

    /// Stops reading the link, and ends it once Control has arrived, or after [`FLUSH_MAX`].
    pub(crate) fn close(&mut self, link: u64) {
        self.late.retain(|&(_, other, ..)| other != link);
        let now = Instant::now();
        let has_goodbye = self.change(link, |state| {
            state.closes_at.get_or_insert(now + FLUSH_MAX);
            // Hundreds of strangers can be closing at once, and must pin no memory meanwhile.
            state.channel.stop_receiving();
            state.channel.is_ready(Lane::Control)
        });
        // Out of turn, since on a swamped uplink its turn could come too late.
        if has_goodbye == Some(true) {
            let mut written = std::mem::take(&mut self.written);
            self.send_chunk(link, Lane::Control, now, &mut written);
            self.written = written;
            self.shared.bell.ring();
        }
    }

    /// Ends the link at once, tells the other end so, and reports what the link has brought.
    pub(crate) fn remove(&mut self, link: u64) {
        let (Some(Link { channel, route, .. }), now) = (self.links.get_mut(&link), Instant::now())
        else {
            return;
        };
        if let Some(batch) = channel.write_raw(&Part::Close.to_vec(), now) {
            let (id, path) = (channel.id(), route.path());
            self.say_farewell(id, Outgoing { link, path, batch }, now);
        }
        self.forget(link);
    }

    /// The same without a word, for a link that the other end has closed.
    fn forget(&mut self, link: u64) {
        let Some(Link { channel, room, close, .. }) = self.take_out(link) else { return };
        close.send(channel.hearing()).ok();
        room.close(&mut self.pools);
        for (_, _, lane, bytes) in self.late.iter().filter(|&&(_, other, ..)| other == link) {
            self.shared.reporter.report_frame(link, *lane, bytes.clone(), &self.shared.bell);
        }
        self.late.retain(|&(_, other, ..)| other != link);
    }

    fn put_in(&mut self, link: u64, state: Link) {
        self.links.insert(link, state);
        self.memory.count_links(self.links.len(), self.scheduler.ready_links());
    }

    fn take_out(&mut self, link: u64) -> Option<Link> {
        let mut state = self.links.remove(&link)?;
        self.memory.update(&mut state.holding, 0, 0);
        self.ids.remove(&state.channel.id());
        state.told.timer.map(|at| self.timers.remove(&(at, link)));
        self.scheduler.remove(link);
        self.memory.count_links(self.links.len(), self.scheduler.ready_links());
        Some(state)
    }

    pub(crate) fn links(&self) -> Vec<u64> {
        self.links.keys().copied().collect()
    }

    pub(crate) fn channel(&self, link: u64) -> Option<&Channel> {
        self.links.get(&link).map(|state| &state.channel)
    }

    pub(crate) fn send(&mut self, link: u64, lane: Lane, frame: [Bytes; 2]) {
        // Every block is mixed for its link.
        let frame = frame.map(|it| if lane == Lane::Bulk { it } else { self.memory.note(it) });
        let is_full = self.change(link, |state| {
            state.closes_at.is_none() && state.channel.push(lane, frame).is_err()
        });
        if is_full == Some(true) {
            tracing::debug!(link, ?lane, "closing a link whose queue is full");
            self.close(link);
        } else if lane == Lane::Control {
            self.shared.bell.ring_for_message();
        }
        self.keep_within_memory();
    }

    /// Sends a packet of exactly these parts, outside the budget.
    pub(crate) fn send_raw(&mut self, link: u64, parts: &[u8]) {
        let Some(state) = self.links.get_mut(&link) else { return };
        let batch = state.channel.write_raw(parts, Instant::now());
        self.written.extend(batch.map(|batch| Outgoing { link, path: state.route.path(), batch }));
        self.shared.bell.ring();
    }

    pub(crate) fn stop_reading(&mut self, link: u64) {
        self.change(link, |state| state.gives_credit = false);
    }

    pub(crate) fn path(&self, link: u64) -> Option<Arc<Path>> {
        self.links.get(&link).map(|state| state.route.path())
    }

    /// The system would not send a packet of this length. The answer to a ping shows what is lost.
    pub(crate) fn on_too_large(&mut self, link: u64, len: usize) {
        self.change(link, |state| state.channel.on_too_large(len, Instant::now()));
    }

    /// Shows every neighbour where we are now.
    pub(crate) fn ping_all(&mut self) {
        for link in self.links() {
            self.change(link, |state| state.channel.ping());
        }
    }

    /// See [`Route::unpin`].
    pub(crate) fn unpin_all(&mut self) {
        self.links.values_mut().for_each(|it| it.route.unpin());
    }

    pub(crate) fn set_share(&mut self, link: u64, share: f64) {
        if self.links.contains_key(&link) {
            self.scheduler.set_share(link, share);
        }
    }

    pub(crate) fn favour(&mut self, link: u64, is_favoured: bool) {
        if self.links.contains_key(&link) {
            self.scheduler.favour(link, is_favoured);
        }
    }

    pub(crate) fn recall(&mut self, link: u64) {
        if let Some(frames) = self.change(link, |state| state.channel.recall(Lane::Bulk)) {
            self.shared.reporter.report(Event::Recalled { link, frames });
        }
    }

    /// See [`Budget::is_at_limit`].
    pub(crate) fn is_at_limit(&self) -> bool {
        self.budget.lock().is_at_limit()
    }

    /// How long the uplink takes over one handshake, as far as we know.
    pub(crate) fn handshake_time(&self) -> Duration {
        self.budget.lock().handshake_time()
    }

    /// See [`Budget::begin_handshake`].
    pub(crate) fn begin_handshake(
        &mut self,
        claim: Option<Claim>,
        now: Instant,
    ) -> Result<(), Duration> {
        self.advance_budget(now);
        self.budget.lock().begin_handshake(claim)
    }

    /// Whether answering another caller would keep Control from the links that we have.
    pub(crate) fn is_swamped(&mut self, now: Instant) -> bool {
        self.advance_budget(now);
        self.budget.lock().is_swamped()
    }

    /// At once, or an idle pacer would later pay for all of them together.
    pub(crate) fn count_sent_elsewhere(&mut self, bytes: usize, now: Instant) {
        self.advance_budget(now);
        self.budget.lock().count_sent_elsewhere(bytes);
    }

    /// Likewise, for bytes that share the links' socket and their queue.
    pub(crate) fn count_signal(&mut self, bytes: usize, now: Instant) {
        self.shared.meter.add(bytes);
        self.advance_budget(now);
    }

    fn advance_budget(&mut self, now: Instant) {
        self.budget.lock().advance(self.shared.meter.take(), std::mem::take(&mut self.lost), now);
    }

    /// Sends those that the estimator has wanted since the last call.
    fn probe_for_estimator(&mut self) {
        let (has_drained, wants_witnesses) = self.budget.take_probes();
        if has_drained {
            // One chunk's worth of neighbours get to see the path with no queue on it.
            let count = self.budget.lock().chunk_size() / PROBE_COST / 2;
            self.probe(count, false);
        }
        if wants_witnesses {
            self.probe(WITNESSES, true);
        }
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
        self.change(link, |state| state.feedback.probe(wants_echo));
    }

    fn change<T>(&mut self, link: u64, change: impl FnOnce(&mut Link) -> T) -> Option<T> {
        let result = change(self.links.get_mut(&link)?);
        self.settle(link);
        Some(result)
    }

    /// Follows every change to a link. Brings the scheduler, the timers and the totals up to date,
    /// and has the pump run if that is now needed sooner.
    fn settle(&mut self, link: u64) {
        let Some(state) = self.links.get_mut(&link) else { return };
        if state.closes_at.is_some() && state.channel.is_delivered(Lane::Control) {
            return self.remove(link);
        }
        let Link { channel, holding, told, .. } = state;
        told.is_unsettled = false;
        self.memory.update(holding, channel.held(), channel.unacknowledged());
        channel.set_has_memory(self.memory.may_send_more(holding));
        let traffic = channel.traffic();
        let before = std::mem::replace(&mut told.traffic, traffic);
        let sent = (traffic.sent_bytes - before.sent_bytes) as usize;
        self.shared.meter.add(sent);
        let received = (traffic.received_bytes - before.received_bytes) as usize;
        self.moved = (self.moved.0 + received, self.moved.1 + sent);
        self.lost += (traffic.lost_bytes - before.lost_bytes) as usize;
        self.delivered += (traffic.delivered_bytes - before.delivered_bytes) as usize;

        let has_lost = state.channel.has_lost(Lane::Bulk);
        if std::mem::replace(&mut state.told.is_repairing, has_lost) != has_lost {
            self.scheduler.set_repairing(link, has_lost);
        }
        let mut is_sooner = false;
        for lane in Lane::ALL {
            let wants_turn = state.wants_turn(lane);
            match (
                std::mem::replace(&mut state.told.is_awake[lane as usize], wants_turn),
                wants_turn,
            ) {
                (false, true) => (self.scheduler.wake(link, lane), is_sooner = true).0,
                (true, false) => self.scheduler.sleep(link, lane),
                _ => {}
            }
        }
        let timer = [state.channel.deadline(), state.closes_at].into_iter().flatten().min();
        let before = state.told.timer;
        if timer.zip(before).is_none_or(|(timer, before)| timer < before) {
            state.told.timer = timer;
            before.map(|at| self.timers.remove(&(at, link)));
            self.timers.extend(timer.map(|at| (at, link)));
        }
        self.memory.count_links(self.links.len(), self.scheduler.ready_links());
        if is_sooner || timer.is_some_and(|at| self.pump_at.is_some_and(|pump_at| at < pump_at)) {
            self.ring();
        }
    }

    fn ring(&mut self) {
        if !self.is_pumping && self.pump_at.take().is_some() {
            self.shared.bell.ring();
        }
    }
}

impl Link {
    fn wants_turn(&self, lane: Lane) -> bool {
        match lane {
            Lane::Control => self.channel.is_ready(lane) || self.feedback.owes_note(),
            _ => self.channel.is_ready(lane) && self.closes_at.is_none(),
        }
    }
}

//! Receiving: packets, and what the pacer learns from their notes.

use std::{
    ops::DerefMut,
    time::{Duration, Instant},
};

use patchswarm_pacing::{Lane, Sample};

use super::{Link, Outgoing, Pacer};
use crate::{
    channel::{Arrival, Traffic},
    event::Event,
    locks::lock,
    path::Path,
    wire::{DATAGRAM_MAX, Note, PACKET_HEADERS, Part},
};

/// How often a busy link's round trip is looked up.
const ROUND_TRIP_EVERY: Duration = Duration::from_millis(200);
/// A shorter round trip is news if it is shorter by this much.
const SHORTER_TRIP: Duration = Duration::from_millis(5);
/// A sender may excuse this many milliseconds of a note's wait as its own uplink's.
const OWN_QUEUE_MAX: u8 = 60;

/// The downlink's controller rests once nothing has been asked for and no packet of this length has come for this
/// long. Caps hold only for blocks, and each of its rounds goes through all the links that have sent a message.
const REST_AFTER: (u64, Duration) = (1_000, Duration::from_secs(5));

/// When packets came.
#[derive(Clone, Copy)]
pub(crate) struct Timing {
    /// As the system says, or else when they were read.
    pub(crate) arrived: Instant,
    /// How much earlier they may really have arrived, beyond mere noise.
    pub(crate) excused: Duration,
    pub(crate) read: Instant,
}

impl Timing {
    /// Of packets that were read as they arrived.
    pub(crate) fn at(now: Instant) -> Self {
        Self { arrived: now, excused: Duration::ZERO, read: now }
    }
}

/// A pacer that is being given packets. A real line delivers them one by one, so what follows from them is
/// settled once for each link, when this is dropped.
pub(crate) struct Intake<P: DerefMut<Target = Pacer>>(pub(crate) P);

impl<P: DerefMut<Target = Pacer>> Intake<P> {
    /// Reads one link's packets, which came together, and perhaps with ECN marks.
    pub(crate) fn receive<'a>(
        &mut self,
        link: u64,
        way: (&Path, bool),
        packets: impl Iterator<Item = &'a mut [u8]>,
        timing: Timing,
    ) {
        self.0.receive(link, way, packets, timing);
    }
}

impl<P: DerefMut<Target = Pacer>> Drop for Intake<P> {
    fn drop(&mut self) {
        while let Some(link) = self.0.unsettled.pop() {
            self.0.settle(link);
        }
        self.0.keep_within_memory();
    }
}

impl Pacer {
    pub(crate) fn expect(&mut self, link: u64, frames: isize) {
        if let Some(Link { room, channel, gives_credit: true, .. }) = self.links.get_mut(&link) {
            room.expect(frames, &mut self.pools);
            self.downloaded_at = self.arrived_at;
            channel.set_windows(room.windows());
            // The request that follows will carry the new credit, so the pump can wait for it.
        }
    }

    pub(crate) fn trust(&mut self, link: u64) {
        self.links.entry(link).and_modify(|state| state.room.trust());
    }

    /// Whose packets start with this id.
    pub(crate) fn link_of(&self, id: u32) -> Option<u64> {
        self.ids.get(&id).copied()
    }

    fn receive<'a>(
        &mut self,
        link: u64,
        (from, is_marked): (&Path, bool),
        packets: impl Iterator<Item = &'a mut [u8]>,
        timing: Timing,
    ) {
        // We live through the period again, packet by packet. Several sockets' packets are out of order.
        self.arrived_at = self.arrived_at.max(timing.arrived);
        let now = self.arrived_at;
        let Some(Link { channel, room, route, told, .. }) = self.links.get_mut(&link) else {
            return;
        };
        if !std::mem::replace(&mut told.is_unsettled, true) {
            self.unsettled.push(link);
        }
        let lowest = lock(&self.shared.throttle).lowest_lane(now);
        if lowest != Some(Lane::Bulk) {
            self.dropped_at = Some(now);
        }
        let Some(lowest) = lowest else { return };
        let (mut arrivals, before) =
            (std::mem::take(&mut self.arrivals), channel.traffic().received_bytes);
        let mut count = 0;
        let outcome = packets.into_iter().try_fold(false, |has_newest, packet| {
            count += 1;
            Ok(channel.receive(packet, lowest, now, &mut arrivals)? || has_newest)
        });
        let counts = room.is_in_use() || arrivals.iter().any(|it| matches!(it, Arrival::Frame(..)));
        let bytes = if counts { channel.traffic().received_bytes - before } else { 0 };
        if bytes >= REST_AFTER.0 * count as u64 {
            self.downloaded_at = now;
        }
        // By the bytes, since only genuine packets add to those.
        if is_marked && bytes > 0 {
            self.downlink.marked(link, (bytes as usize).div_ceil(DATAGRAM_MAX + PACKET_HEADERS));
        }
        let mut throttle = lock(&self.shared.throttle);
        let wait = throttle.admit(bytes as usize, now);
        let limit = throttle.state(now);
        drop(throttle);
        if outcome == Ok(true) && !route.leads_to(from) {
            self.challenge(link, from, timing.read);
        }
        if from.is_tcp() {
            self.count_tcp(count);
        }
        for arrival in arrivals.drain(..) {
            self.on_arrival(link, arrival, (wait, limit), timing);
        }
        self.arrivals = arrivals;
        if let Err(misuse) = outcome {
            self.on_misuse(link, &misuse);
        }
    }

    /// Pings the neighbour, and has the link take this path if that is new and proves to lead there.
    pub(crate) fn try_path(&mut self, link: u64, path: &Path, now: Instant) {
        self.challenge(link, path, now);
        self.change(link, |state| state.channel.ping());
    }

    /// Does nothing for the path in use. If both ends have moved, that is dead both ways, so a response
    /// that we owe goes along.
    fn challenge(&mut self, link: u64, path: &Path, now: Instant) {
        let Some(Link { channel, route, .. }) = self.links.get_mut(&link) else { return };
        let Some(token) = route.on_packet(path, now) else { return };
        let mut parts = Part::Challenge(token).to_vec();
        channel.owed_response().inspect(|&it| Part::Response(it).encode(&mut parts));
        let (batch, path) = (channel.write_raw(&parts, now), path.clone().into());
        self.written.extend(batch.map(|batch| Outgoing { link, path, batch }));
        self.ring();
    }

    /// `throttled` is the wait under the configured limit, and [`Throttle::state`].
    ///
    /// [`Throttle::state`]: crate::throttle::Throttle::state
    fn on_arrival(
        &mut self,
        link: u64,
        arrival: Arrival,
        (wait, limit): (Duration, Option<(f64, f64)>),
        timing: Timing,
    ) {
        let Some(state) = self.links.get_mut(&link) else { return };
        match arrival {
            Arrival::Frame(lane, bytes)
                if lane == Lane::Control || (wait.is_zero() && self.late.is_empty()) =>
            {
                self.shared.reporter.report_frame(link, lane, bytes, &self.shared.bell);
            }
            Arrival::Frame(lane, bytes) => {
                self.late.push_back((self.arrived_at + wait, link, lane, bytes));
                self.ring();
            }
            Arrival::Note(note) => self.on_note(link, &note, limit, timing),
            Arrival::Closed => self.forget(link),
            Arrival::Response(token) => {
                // What went to the old address is lost, and the answer to a ping shows that.
                let was_tcp = state.route.path().is_tcp();
                if state.route.on_response(token) {
                    state.channel.ping();
                }
                if state.route.path().is_tcp() != was_tcp {
                    state.channel.on_new_protocol();
                }
            }
        }
    }

    /// Frees the room of the frames that the owner has taken, and reports those whose time has come.
    pub(super) fn take_receipts(&mut self, now: Instant) {
        for (link, lane, len) in self.shared.bell.take_receipts() {
            let Some(Link { room, channel, gives_credit: true, .. }) = self.links.get_mut(&link)
            else {
                continue;
            };
            room.on_frame(lane, len, &mut self.pools);
            channel.on_taken(lane, len);
            channel.set_windows(room.windows());
            self.settle(link);
        }
        while self.late.front().is_some_and(|&(at, ..)| at <= now)
            && let Some((_, link, lane, bytes)) = self.late.pop_front()
        {
            self.shared.reporter.report_frame(link, lane, bytes, &self.shared.bell);
        }
    }

    fn on_note(&mut self, link: u64, note: &Note, limit: Option<(f64, f64)>, timing: Timing) {
        let now = self.arrived_at;
        self.report_round_trip(link, now);
        let is_resting = now.saturating_duration_since(self.downloaded_at) > REST_AFTER.1;
        let in_tunnel = self.wait_in_tunnel(link, now);
        let (links, seconds) = (self.memory.all_links(), self.budget.seconds(now));
        let Some(Link { channel, feedback, room, opened_at, told, .. }) = self.links.get_mut(&link)
        else {
            return;
        };
        self.scheduler.set_cap(link, note.cap);
        let times = (note.sent, self.budget.wire_time(timing.arrived));
        let own = Duration::from_millis(note.own_queue.min(OWN_QUEUE_MAX).into());
        let known_queue = own.as_secs_f64() + self.downlink.queue();
        if let Some(wait) = feedback.on_note(times, (known_queue, timing.excused), seconds, now) {
            let wait = wait - (own + in_tunnel).as_secs_f64();
            if room.is_in_use() && !is_resting {
                self.race.waited(wait);
                self.downlink.waited(link, wait, told.round_trip.as_secs_f64());
            } else {
                told.received =
                    (channel.traffic().received_bytes, channel.traffic().missed_packets);
            }
        }
        if note.wants_echo {
            feedback.on_asked(now);
        }
        if let Some(sample) = note.echo.and_then(|echo| self.budget.sample(link, echo, now)) {
            let traffic = channel.traffic();
            let lossy = feedback.is_lossy(seconds, traffic.sent_packets, traffic.lost_packets);
            let link_age = (now - *opened_at).as_secs_f64();
            let sample = Sample { asked: feedback.on_echo(), lossy, link_age, ..sample };
            if self.budget.lock().on_sample(sample, links, timing.read) {
                self.budget.lock().probes.for_witnesses += 1;
                self.probe_for_estimator();
            }
        }
        if !is_resting && self.downlink.is_due(seconds) {
            self.advance_downlink(seconds, limit);
        }
    }

    /// Tells the owner a link's round trip, if that is news.
    pub(super) fn report_round_trip(&mut self, link: u64, now: Instant) {
        let Some(Link { channel, told, .. }) = self.links.get_mut(&link) else { return };
        if told.round_trip_at.is_some_and(|at| now - at < ROUND_TRIP_EVERY) {
            return;
        }
        told.round_trip_at = Some(now);
        let time = channel.round_trip();
        if time.abs_diff(told.round_trip) > told.round_trip / 4 {
            told.round_trip = time;
            self.shared.reporter.report(Event::RoundTrip { link, time });
        }
        let time = channel.shortest_trip();
        if time + SHORTER_TRIP < *told.shortest_trip.get_or_insert(told.round_trip) {
            told.shortest_trip = Some(time);
            self.shared.reporter.report(Event::ShorterTrip { link, time });
        }
    }

    /// Counts packets as they arrive, not frames: a frame waits for its lost ones.
    fn advance_downlink(&mut self, seconds: f64, limit: Option<(f64, f64)>) {
        for link in self.downlink.senders().collect::<Vec<_>>() {
            let Some(Link { channel, told, .. }) = self.links.get_mut(&link) else { continue };
            let Traffic { received_bytes: bytes, missed_packets: missed, .. } = channel.traffic();
            let before = std::mem::replace(&mut told.received, (bytes, missed));
            let bytes = (bytes - before.0) as usize;
            let missed = self.count_for_race(link, bytes, (missed - before.1) as usize);
            self.downlink.received(link, bytes, missed);
        }
        self.advance_race(seconds);
        if self.downlink.advance(seconds, limit) {
            self.shared.reporter.report(Event::DownlinkFull);
        }
        let has_news = |link: &u64| {
            let both = self.links.get(link).zip(self.cap(*link));
            both.is_some_and(|(it, cap)| it.feedback.is_news(cap, self.downlink.rate_of(*link)))
        };
        for link in self.downlink.senders().filter(has_news).collect::<Vec<_>>() {
            self.probe_link(link, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        channel::{Channel, PathFacts},
        event::Reporter,
        pacer::Shared,
        room::Room,
        route::Route,
        wire::Piece,
    };

    /// A link brings 20 KB at once, to a limit of 0.1 Mbit/s. Returns whether others' blocks still
    /// get in, and how many links have a say in the downlink's queue.
    fn after_a_burst(is_asked: bool) -> (bool, usize) {
        let (reporter, (meter, bell, throttle)) = (Reporter::new(), Default::default());
        let _events = reporter.join(Vec::new());
        let (shared, now) = (Shared { meter, bell, throttle, reporter }, Instant::now());
        shared.throttle.lock().unwrap().set_limit(Some(100_000), now);
        let mut pacer = Pacer::new(shared.clone(), 16, 1 << 20, now);
        let from = Path::udp(([192, 0, 2, 1], 1).into());
        let path = PathFacts { round_trip: Duration::from_millis(40), packet_max: DATAGRAM_MAX };
        let end = |is_caller| Channel::new(&[[1; 32], [2; 32]], is_caller, [1 << 16; 3], path, now);
        pacer.add(0, (end(false), Route::new(from.clone()), Room::new(1 << 16)), []).unwrap();
        pacer.expect(0, is_asked.into());
        let mut caller = end(true);
        for offset in (0..20_000).step_by(1_000) {
            let (lane, bytes) = (Lane::Bulk, &[0; 1_000]);
            let piece = Part::Piece(Piece { lane, frame: 0, frame_len: 1 << 16, offset, bytes });
            let parts = [Part::Note(Note::default()).to_vec(), piece.to_vec()].concat();
            let mut packet = caller.write_raw(&parts, now).unwrap().seal();
            Intake(&mut pacer).receive(
                0,
                (&from, false),
                [&mut packet[..]].into_iter(),
                Timing::at(now),
            );
        }
        let lowest = shared.throttle.lock().unwrap().lowest_lane(now);
        (lowest == Some(Lane::Bulk), pacer.downlink.senders().count())
    }

    #[test]
    fn a_caller_that_has_brought_no_frame_takes_nothing_from_the_other_links() {
        assert_eq!([false, true].map(after_a_burst), [(true, 0), (false, 1)]);
    }
}

//! Sending: the scheduler names a link and a lane whenever the uplink's budget has room.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use patchswarm_pacing::{Lane, Sent};

use super::{Link, Pacer};
use crate::{
    channel::{Batch, Misuse},
    event::Event,
    path::Path,
    wire::{Note, PACKET_PAYLOAD},
};

/// On a fast uplink, several chunks share a wake-up.
const SLEEP_MIN: Duration = Duration::from_millis(3);
/// Blocks bring probes along, and so does any other chunk of this many bytes.
const WORTH_PROBE: usize = 16 << 10;
/// How often every link is inspected.
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// A pump stops after this many bytes. They are then sent while they are still in the cache and
/// their notes' times are true, and the loop gets to read.
const PUMP_MAX: usize = 512 << 10;

/// Packets, and where they go.
#[derive(Clone)]
pub(crate) struct Outgoing {
    pub(crate) link: u64,
    pub(crate) path: Arc<Path>,
    pub(crate) batch: Batch,
}

impl Pacer {
    /// Writes what may go now, and says when to call again if the bell does not ring: `None` if that is
    /// at once.
    ///
    /// Losses are judged as of `read_until`. The thread may have waited for a core since, and acknowledgements in the socket.
    pub(crate) fn pump(
        &mut self,
        now: Instant,
        read_until: Instant,
        out: &mut Vec<Outgoing>,
    ) -> Option<Instant> {
        self.is_pumping = true;
        self.take_receipts(now);
        self.sweep(now);
        let due: Vec<_> = self.timers.range(..=(now, u64::MAX)).map(|&(_, link)| link).collect();
        due.iter().for_each(|&link| self.on_time(link, now, read_until));
        out.append(&mut self.written);

        self.advance_budget(now);
        let mut budget = self.budget.lock();
        budget.on_acknowledged(std::mem::take(&mut self.delivered), now);
        if self.scheduler.is_waiting(Lane::Bulk) && budget.drain(now) {
            budget.probes.after_drains += 1;
        }
        drop(budget);
        self.probe_for_estimator();
        self.note_with_acks(&due, now);
        let mut bytes = 0;
        let waits = loop {
            let waits = self.budget.waits(&mut self.scheduler, SLEEP_MIN, now);
            match (bytes < PUMP_MAX).then(|| self.next_turn(waits, now)).flatten() {
                Some((link, lane)) => bytes += self.send_chunk(link, lane, now, out),
                None => break waits,
            }
        };
        // After the chunks, which may have carried what was due.
        let repaid_at = self.budget.lock().limit_overrun().map(|debt| now + debt);
        for link in due {
            let spent = self.links.get_mut(&link).and_then(|it| it.told.timer.take());
            spent.map(|at| self.timers.remove(&(at, link)));
            self.change(link, |Link { channel, route, .. }| {
                repaid_at.inspect(|&it| channel.hold_ack(it));
                let batch = channel.write_due(now);
                out.extend(batch.map(|batch| Outgoing { link, path: route.path(), batch }));
            });
        }
        // Links that have closed meanwhile.
        out.append(&mut self.written);
        self.count_tcp_among(out);
        self.memory.count_links(self.links.len(), self.scheduler.ready_links());
        self.is_pumping = false;
        // A timer that waits for the next reading would keep a loop that is often preempted from ever napping.
        let next = (bytes < PUMP_MAX).then(|| self.next_pump(waits, now));
        let next = next.filter(|&next| next > read_until.min(now));
        self.pump_at = next.or(Some(now));
        next
    }

    /// An acknowledgement of blocks takes a note along, so that the sender need not ask for its cap.
    fn note_with_acks(&mut self, links: &[u64], now: Instant) {
        // Such acknowledgements are being held back.
        if links.is_empty() || self.budget.lock().limit_overrun().is_some() {
            return;
        }
        for &link in links {
            if self
                .links
                .get(&link)
                .is_some_and(|it| it.room.is_in_use() && it.channel.is_ack_of_blocks_due(now))
            {
                self.probe_link(link, false);
            }
        }
    }

    fn next_pump(&self, waits: [Duration; 3], now: Instant) -> Instant {
        let seconds = self.budget.seconds(now);
        let is_waiting = |&lane: &Lane| self.scheduler.is_waiting(lane);
        let budget = Lane::ALL.into_iter().filter(is_waiting).map(|it| waits[it as usize]);
        let cap =
            self.scheduler.next_release(seconds).map(|at| Duration::from_secs_f64(at - seconds));
        let turn = budget.filter(|wait| !wait.is_zero()).chain(cap).min();
        let turn = turn.map(|wait| now + wait.max(SLEEP_MIN));
        let others = [self.timers.first().map(|it| it.0), self.late.front().map(|it| it.0), turn];
        others.into_iter().flatten().fold(self.sweep_at, Instant::min)
    }

    fn sweep(&mut self, now: Instant) {
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + SWEEP_EVERY;
        for link in self.links() {
            let inspected = self.change(link, |Link { channel, holding, .. }| {
                holding.on_sweep(channel.traffic().delivered_bytes);
                channel.inspect(now)
            });
            if let Some(Err(misuse)) = inspected {
                self.on_misuse(link, &misuse);
            }
        }
        self.advance_race(self.budget.seconds(now));
        self.keep_within_memory();
        self.end_a_long_pause();
    }

    pub(super) fn on_misuse(&mut self, link: u64, misuse: &Misuse) {
        tracing::debug!(link, reason = misuse.0, "closing a misused link");
        // A closing link takes no frames, so even an honest neighbour's packets bring none.
        // A relay can hold packets back until they have been repeated, and then pass on all at once.
        let can_blame = |it: &Link| it.closes_at.is_none() && !it.route.path().is_tcp();
        if *misuse == Misuse::FLOOD && self.links.get(&link).is_some_and(can_blame) {
            self.shared.reporter.report(Event::Flooded { link });
        }
        self.remove(link);
    }

    fn on_time(&mut self, link: u64, now: Instant, read_until: Instant) {
        let Some(state) = self.links.get_mut(&link) else { return };
        if state.closes_at.is_some_and(|at| at <= now) {
            return self.remove(link);
        }
        if state.channel.on_time(read_until) {
            state.in_trouble.notify_one();
        }
        self.settle(link);
    }

    fn next_turn(&mut self, waits: [Duration; 3], now: Instant) -> Option<(u64, Lane)> {
        let has_room = |&lane: &Lane| waits[lane as usize].is_zero();
        let lowest = Lane::ALL.into_iter().take_while(has_room).last()?;
        self.scheduler.next(self.budget.seconds(now), lowest, |_, _| true)
    }

    /// Returns the bytes that it takes on the link.
    pub(super) fn send_chunk(
        &mut self,
        link: u64,
        lane: Lane,
        now: Instant,
        out: &mut Vec<Outgoing>,
    ) -> usize {
        let cap = self.cap(link);
        let state = self.links.get_mut(&link).expect("the scheduler forgets a link with us");
        let Link { channel, feedback, route, .. } = state;
        let budget = self.budget.lock();
        let (is_at_limit, own_queue, size) =
            (budget.is_at_limit(), budget.own_queue(), budget.chunk_size());
        drop(budget);
        let note = feedback.note(cap, (is_at_limit, &mut self.asks), now).map(|note| {
            let sent = self.budget.wire_time(now);
            Note { sent, own_queue, wants_marks: self.downlink.wants_marks(), ..note }
        });
        let burst = if lane == Lane::Bulk { self.scheduler.burst(link) } else { usize::MAX };
        let packets = size.min(burst) / PACKET_PAYLOAD;
        let path = route.path();
        // Chunks that follow each other on a link share a system call.
        let fresh = channel.batch();
        let can_follow = |last: &mut Outgoing| {
            Arc::ptr_eq(&last.path, &path)
                && last.batch.packet_len() == fresh.packet_len()
                && last.batch.run_len() == fresh.run_len()
                && last.batch.room() >= packets
        };
        let mut batch = out.pop_if(can_follow).map_or(fresh, |last| last.batch);
        let before = batch.size_on_link();
        let ends_frame = channel.write(lane, packets, note, &mut batch, now);
        let bytes = batch.size_on_link() - before;
        let may_probe = lane == Lane::Bulk || bytes >= WORTH_PROBE;
        let probe = may_probe.then(|| channel.write_probe(now)).flatten();
        let batches = [batch].into_iter().chain(probe);
        out.extend(batches.map(|batch| Outgoing { link, path: path.clone(), batch }));

        feedback.on_sent(bytes);
        self.budget.pay(lane, bytes);
        if ends_frame && lane == Lane::Bulk {
            self.shared.reporter.report(Event::Sent { link });
        }
        let has_more = state.wants_turn(lane);
        if state.closes_at.is_some() && !has_more {
            state.channel.ping();
        }
        state.told.is_awake[lane as usize] = has_more;
        let sent = Sent { bytes, ends_frame, has_more };
        self.scheduler.sent(self.budget.seconds(now), link, lane, sent);
        self.settle(link);
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        channel::{Channel, PathFacts},
        event::Reporter,
        pacer::{Intake, Shared, Timing},
        path::RelayAddress,
        room::Room,
        route::Route,
        wire::{DATAGRAM_MAX, Note, Part},
    };

    /// Whether a flood that comes this way is put down to the neighbour. It ends the link anyhow.
    fn is_blamed(way: Path) -> bool {
        let (reporter, (meter, bell, throttle)) = (Reporter::new(), Default::default());
        let ((_, mut events), now) = (reporter.join(Vec::new()), Instant::now());
        let mut pacer = Pacer::new(Shared { meter, bell, throttle, reporter }, 16, 1 << 20, now);
        let path = PathFacts { round_trip: Duration::from_millis(40), packet_max: DATAGRAM_MAX };
        let [ours, mut theirs] =
            [false, true].map(|it| Channel::new(&[[1; 32], [2; 32]], it, [1024; 3], path, now));
        pacer.add(0, (ours, Route::new(way.clone()), Room::new(1024)), []).unwrap();
        let notes = Part::Note(Note::default()).to_vec().repeat(128);
        for _ in 0..1_000 {
            let mut packet = theirs.write_raw(&notes, now).unwrap().seal();
            Intake(&mut pacer).receive(
                0,
                (&way, false),
                [&mut packet[..]].into_iter(),
                Timing::at(now),
            );
        }
        pacer.sweep(Instant::now() + SWEEP_EVERY);
        assert!(pacer.links().is_empty());
        std::iter::from_fn(|| events.try_recv()).any(|event| event == Event::Flooded { link: 0 })
    }

    #[test]
    fn a_relay_cannot_have_a_neighbour_blamed_for_a_flood() {
        let relay = RelayAddress { at: ([192, 0, 2, 2], 1).into(), owner: None };
        assert!(is_blamed(Path::udp(([192, 0, 2, 1], 1).into())));
        assert!(!is_blamed(Path::Relayed { relay, peer: [1; 32] }));
    }
}

//! Runs all hosts, a slice of time after another.
//!
//! A slice is as long as the quickest path in the launch, so within it no host can affect
//! another. They run side by side, and each takes the packets of earlier slices in their senders' order.
//! The outcome is thus the same on any number of threads.

use std::collections::VecDeque;
use std::sync::Arc;

use patchswarm_scenario::{ORPHAN_INTERVALS, PeerIndex, Plan, Role, Timeline};
use patchswarm_trust::PeerSet;
use rayon::prelude::*;

use crate::host::{Host, Remains};
use crate::inbox::Inbox;
use crate::launch::Launch;
use crate::net::Packet;
use crate::progress::Progress;
use crate::time::{MICROSECOND, NEVER, Nanos, SECOND, nanos};

/// With fewer hosts at work in a slice, waking other threads costs more than it saves.
const PARALLEL_HOSTS_MIN: usize = 24;
/// Hosts differ widely in their work, so an idle thread must always find some to take over.
const HOSTS_PER_TASK: usize = 16;
/// Long enough for the checker to see that servers fall quiet.
const AFTER_A_WITHDRAWAL: Nanos = 90 * SECOND;
/// Long enough for it to see that everyone has heard of a rollback.
const AFTER_A_HOTFIX: Nanos = 45 * SECOND;
const SHOW_EVERY: Nanos = SECOND / 4;

struct World {
    seats: Vec<Seat>,
    inboxes: Vec<Inbox<Box<Packet>>>,
    /// The hosts for whose sake the launch must go on.
    waiting: usize,
    launch: Arc<Launch>,
}

/// A host, and all that passes between it and the world. Only one thread works between slices, and
/// it touches nothing but these few bytes of each honest host.
struct Seat {
    host: Box<Host>,
    index: PeerIndex,
    honest: bool,
    is_origin: bool,
    /// A time before which it has nothing to do.
    next_at: Nanos,
    /// Whether the launch must go on for its sake: now, and before the last slice.
    waiting: bool,
    was_waiting: bool,
}

impl Seat {
    fn run_until(&mut self, end: Nanos, inboxes: &[Inbox<Box<Packet>>]) {
        self.host.prefetch();
        inboxes[self.index].collect(end, |packets| self.host.expect(packets));
        self.next_at = self.host.run_until(end);
        for packet in self.host.outbox.drain(..) {
            inboxes[packet.to].post((end, self.index), packet.arrives, packet);
        }
        self.waiting = self.host.is_waiting();
    }
}

/// Runs the launch until every scored player has saved and the last injections are decided.
pub(crate) fn run(launch: &Arc<Launch>) -> (Timeline, Vec<Remains>) {
    let plan = &launch.plan;
    let deadline = plan.deadline_us * MICROSECOND;
    let aftermath = 2 * plan.key_interval_us * MICROSECOND + SECOND;
    let earliest_end = deadline.min(earliest_end(plan));
    let mut world = World::new(launch);
    let (slice, mut end) = (launch.map.shortest_delay(), deadline);
    let progress = launch.options.show_progress.then(Progress::new);
    let (mut shown_at, mut orphans_end) = (0, 0);
    loop {
        let start = world.next_at();
        if start >= end {
            if !world.ask_for_orphans(end) {
                return world.finish(end);
            }
            orphans_end = end + ORPHAN_INTERVALS * plan.key_interval_us * MICROSECOND;
            end = orphans_end;
            continue;
        }
        if let Some(progress) = progress.as_ref().filter(|_| start >= shown_at + SHOW_EVERY) {
            shown_at = start;
            world.show(progress, start);
        }
        let slice_end = end.min(start + slice);
        if world.run_slice(slice_end) {
            let all_saved = world.waiting == 0;
            end = if all_saved { deadline.min(slice_end + aftermath) } else { deadline };
            end = end.max(orphans_end).max(earliest_end);
        }
    }
}

/// A withdrawal ends every download, but those who lose their disks or come later have yet to hear of it.
fn earliest_end(plan: &Plan) -> Nanos {
    let made = plan.true_withdrawals().map(|it| nanos(it.upload_s.unwrap_or(it.at_s))).max();
    let last_step = plan.steps.last().map_or(0, |step| step.at_us * MICROSECOND);
    let last_turn = plan.hotfixes.iter().flat_map(|it| it.turns()).last();
    let settled = last_turn.map_or(0, |(at_s, _)| nanos(at_s) + AFTER_A_HOTFIX);
    made.map_or(settled, |made| made.max(last_step) + AFTER_A_WITHDRAWAL)
}

impl World {
    fn new(launch: &Arc<Launch>) -> Self {
        let mut steps = vec![VecDeque::new(); launch.plan.peers.len()];
        for &step in &launch.plan.steps {
            if let Some(peer) = step.action.peer() {
                steps[peer].push_back(step);
            }
        }
        let seat = |(index, steps)| {
            let host = Box::new(Host::new(launch.clone(), index, steps));
            let (honest, waiting) = (host.peer().honest(), host.is_waiting());
            let is_origin = host.peer().role == Role::Origin;
            Seat { host, index, honest, is_origin, next_at: 0, waiting, was_waiting: waiting }
        };
        let seats: Vec<_> = steps.into_iter().enumerate().map(seat).collect();
        Self {
            inboxes: seats.iter().map(|_| Inbox::new()).collect(),
            waiting: seats.iter().filter(|seat| seat.waiting).count(),
            launch: launch.clone(),
            seats,
        }
    }

    /// When any host next has something to do, counting the packets that are on their way to it.
    fn next_at(&mut self) -> Nanos {
        let update = |(seat, inbox): (&mut Seat, &mut Inbox<_>)| {
            seat.next_at = seat.next_at.min(inbox.next_at());
            seat.next_at
        };
        self.seats.iter_mut().zip(&mut self.inboxes).map(update).min().unwrap_or(NEVER)
    }

    /// Says whether a scored player has saved, or lost what it had saved.
    fn run_slice(&mut self, end: Nanos) -> bool {
        let mut work: Vec<_> = self.seats.iter_mut().filter(|seat| seat.next_at < end).collect();
        let run = |seat: &mut &mut Seat| seat.run_until(end, &self.inboxes);
        if self.launch.options.parallel && work.len() >= PARALLEL_HOSTS_MIN {
            let attackers_take_turns = self.launch.attackers_take_turns();
            let (mut origins, mut in_turn, mut others) = (Vec::new(), Vec::new(), Vec::new());
            for seat in &mut work {
                match seat.is_origin {
                    _ if attackers_take_turns && !seat.honest => in_turn.push(seat),
                    true => origins.push(seat),
                    false => others.push(seat),
                }
            }
            // An origin can have as much work as thousands of others, so each starts first, and alone.
            rayon::scope_fifo(|scope| {
                origins.into_iter().for_each(|seat| scope.spawn_fifo(|_| run(seat)));
                scope.spawn_fifo(|_| in_turn.into_iter().for_each(run));
                scope.spawn_fifo(|_| {
                    others.into_par_iter().with_max_len(HOSTS_PER_TASK).for_each(run)
                });
            });
        } else {
            work.iter_mut().for_each(run);
        }

        let mut changed = false;
        for seat in work {
            let was_waiting = std::mem::replace(&mut seat.was_waiting, seat.waiting);
            self.waiting = self.waiting + usize::from(seat.waiting) - usize::from(was_waiting);
            changed |= was_waiting != seat.waiting;
            if !seat.honest {
                seat.host.coven.tell();
            }
        }
        changed
    }

    /// Says whether any peer awaits a proof that no honest disk has, and has now been asked for it.
    fn ask_for_orphans(&mut self, now: Nanos) -> bool {
        let mut on_disk = PeerSet::new(&self.launch.culprits);
        let culprits = self.seats.iter().flat_map(|seat| seat.host.honest_proofs());
        culprits.for_each(|culprit| _ = on_disk.insert(culprit));
        let mut asked = false;
        for seat in &mut self.seats {
            if seat.host.ask_for_orphans(now, &on_disk) {
                (seat.next_at, asked) = (now, true);
            }
        }
        asked
    }

    fn show(&self, progress: &Progress, now: Nanos) {
        let scored = || self.seats.iter().map(|seat| &seat.host).filter(|host| host.peer().scored);
        let (players, saved) = (scored().count(), scored().filter(|it| !it.is_waiting()).count());
        let percents = scored().map(|host| (100.0 * host.share_held()) as u64).sum();
        let status = format!("{} s simulated, {saved} of {players} players saved", now / SECOND);
        progress.show(percents, 100 * players as u64, status);
    }

    fn finish(self, end: Nanos) -> (Timeline, Vec<Remains>) {
        let finish = |seat: Seat| seat.host.finish(end);
        let mut remains: Vec<_> = match self.launch.options.parallel {
            true => self.seats.into_par_iter().map(finish).collect(),
            false => self.seats.into_iter().map(finish).collect(),
        };
        let entries = remains.iter_mut().flat_map(|host| std::mem::take(&mut host.entries));
        let mut entries: Vec<_> = entries.collect();
        entries.sort_by_key(|entry| entry.at_us);
        let mirror_bytes = remains.iter().map(|host| host.traffic.mirror_bytes).sum();
        let (end_us, plan) = (end / MICROSECOND, &self.launch.plan);
        let signed_us = plan.later_ledgers().into_iter().map(|it| it.at_us);
        let ledgers_us = signed_us.filter(|&it| plan.channel && it <= end_us).collect();
        (Timeline { end_us, entries, mirror_bytes, ledgers_us, ..Timeline::new(0) }, remains)
    }
}

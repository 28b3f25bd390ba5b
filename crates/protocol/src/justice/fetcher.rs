//! Getting each of many things once, from neighbours who may be slow or may lie.
//!
//! Each neighbour owes only a few answers at a time. So no sender's queue grows, and one that never
//! answers holds up only those few. When an answer is late, twice as many others are asked.

mod bulk;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngExt;

use patchswarm_pacing::{FlatMap, SlimMap};

use self::bulk::Bulk;
use super::pool::Pool;
use crate::context::Context;
use crate::{LinkId, Time};

/// Answers that a neighbour may owe at first. Each that it delivers adds one, up to the most for a
/// player, whose downlink they must not fill for long, or for a source.
const WINDOW_FIRST: usize = 4;
const WINDOW_MAX: (usize, usize) = (32, 128);

/// A source asks for more once this part of the window is free, and not after each answer.
const BATCHES: usize = 4;

/// Things that wait in each queue of a link: more than a whole launch's culprits.
pub(super) const QUEUE_MAX: usize = 16_384;

/// A neighbour that answers nothing for this many intervals owes nothing any more.
const SILENCE_INTERVALS: u32 = 6;

pub(super) struct Fetcher<K> {
    /// Most neighbours never offer anything, and get a [`Supplier`] only once they do.
    unused: FlatMap<LinkId, ()>,
    links: SlimMap<LinkId, Supplier<K>>,
    /// Links that may have room and something to ask for.
    ready: BTreeSet<LinkId>,
    flights: BTreeMap<K, Flight>,
    timers: BTreeSet<(Time, K)>,
    pool: Pool,
    /// Answers are long, so even urgent ones are asked for only as fast as they come. In a queue they
    /// would seem late, and be fetched again from others over the same full downlink.
    pub(super) avoids_queues: bool,
    pub(super) is_downlink_full: bool,
}

struct Supplier<K> {
    /// What it may be asked for: these in order, and then the others at random. A crowd that wants
    /// the same things so gets different ones from a busy origin, and can trade them.
    first: VecDeque<K>,
    later: Vec<K>,
    /// What is in `first`, so that nothing takes two places there.
    is_first: BTreeSet<K>,
    owed: Vec<K>,
    /// In the same order.
    asked_at: Vec<Time>,
    /// What it has offered while it owed us an answer about it. A refusal of that is older news.
    crossed: BTreeSet<K>,
    delivered: usize,
    answers: Answers,
    bulk: Bulk,
    /// When it last answered, or began to owe.
    moved_at: Time,
    /// Once `later` has had no room for something: when it was last filled, and `delivered` then.
    filled: Option<(Time, usize)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Answers {
    Unasked,
    NoneSince(Time),
    Some,
}

/// A thing that has been asked for.
struct Flight {
    since: Time,
    due: Time,
    asked: Vec<LinkId>,
    /// How many more may be asked before `due`, and those who came up when no more could be.
    permits: usize,
    spare: Vec<LinkId>,
}

impl<K> Default for Fetcher<K> {
    fn default() -> Self {
        let (unused, links, ready, flights, timers, pool) = Default::default();
        Self {
            unused,
            links,
            ready,
            flights,
            timers,
            pool,
            avoids_queues: false,
            is_downlink_full: false,
        }
    }
}

impl<K: Copy + Ord> Fetcher<K> {
    pub(super) fn linked(&mut self, link: LinkId) {
        self.unused.insert(link, ());
    }

    pub(super) fn unlinked(&mut self, cx: &Context, link: LinkId) {
        self.unused.remove(&link);
        for key in self.links.remove(&link).map(|it| it.owed).unwrap_or_default() {
            self.set_timer(key, cx.now);
        }
    }

    /// This neighbour may be asked for `key`. Says whether its queue had room.
    pub(super) fn offer(&mut self, link: LinkId, key: K, is_urgent: bool) -> bool {
        if self.unused.remove(&link).is_some() {
            self.links.insert(link, Supplier::new());
        }
        let mut admits = |len| len < QUEUE_MAX && self.pool.admits(len);
        match self.links.get_mut(&link) {
            Some(it) if is_urgent && admits(it.first.len()) => {
                it.first.extend(it.is_first.insert(key).then_some(key))
            }
            Some(it) if !is_urgent && admits(it.later.len()) => it.later.push(key),
            Some(it) if !is_urgent => {
                it.filled.get_or_insert_default();
                return false;
            }
            _ => return false,
        }
        self.ready.insert(link);
        true
    }

    /// Neighbours whose queues were once too short and are empty now, to be filled again. Each comes up
    /// twice in an interval at most, and only if it has delivered something since the last time.
    pub(super) fn take_drained(&mut self, cx: &Context) -> Vec<LinkId> {
        let mut drained = Vec::new();
        for (&link, it) in self.links.iter_mut().filter(|(_, it)| it.later.is_empty()) {
            if it
                .filled
                .is_some_and(|(at, had)| had < it.delivered && cx.now - at > cx.interval / 2)
            {
                it.filled = Some((cx.now, it.delivered));
                drained.push(link);
            }
        }
        drained
    }

    /// The same, for a neighbour that says that it has `key`.
    pub(super) fn offered(&mut self, link: LinkId, key: K, is_urgent: bool) {
        match self.links.get_mut(&link) {
            Some(it) if it.owed.contains(&key) => _ = it.crossed.insert(key),
            _ => _ = self.offer(link, key, is_urgent),
        }
    }

    /// How many things this neighbour has delivered, and how many it owes or is next to be asked for.
    pub(super) fn record(&self, link: LinkId) -> (usize, usize) {
        self.links.get(&link).map_or((0, 0), |it| (it.delivered, it.first.len() + it.owed.len()))
    }

    /// Whether this neighbour has offered `key` already, and has yet to deliver it.
    pub(super) fn awaits(&self, link: LinkId, key: &K) -> bool {
        self.links.get(&link).is_some_and(|it| it.is_first.contains(key) || it.owed.contains(key))
    }

    /// Whether it has never answered, though it has had time to. Nobody else then waits for it.
    pub(super) fn is_mute(&self, cx: &Context, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|it| it.is_mute(cx))
    }

    /// Whether neighbours that have lately delivered owe us several more.
    fn is_backed_up(&self, cx: &Context) -> bool {
        let is_delivering =
            |it: &&Supplier<K>| it.delivered > 0 && cx.now - it.moved_at < cx.interval;
        let owed = self.links.values().filter(is_delivering).map(|it| it.owed.len());
        owed.sum::<usize>() >= WINDOW_FIRST
    }

    /// How long ago `key` was first asked for, while more neighbours may be asked.
    pub(super) fn age(&self, cx: &Context, key: &K) -> Option<Duration> {
        self.flights.get(key).map(|it| cx.now - it.since)
    }

    /// Oldest first.
    pub(super) fn owed_by(&self, link: LinkId) -> &[K] {
        self.links.get(&link).map_or(&[], |supplier| &supplier.owed)
    }

    pub(super) fn is_owed_by(&self, link: LinkId, key: &K) -> bool {
        self.owed_by(link).contains(key)
    }

    /// The neighbour has answered its oldest request that `matches`: with the thing, or without.
    pub(super) fn answered(
        &mut self,
        cx: &Context,
        link: LinkId,
        matches: impl Fn(&K) -> bool,
        has_it: bool,
    ) {
        let Some(supplier) = self.links.get_mut(&link) else { return };
        let Some(at) = supplier.owed.iter().position(matches) else { return };
        let key = supplier.owed.remove(at);
        supplier.answers = Answers::Some;
        supplier.delivered += usize::from(has_it);
        supplier.moved_at = cx.now;
        self.ready.insert(link);
        let has_offered_since = supplier.crossed.remove(&key);
        let asked_at = supplier.asked_at.remove(at);
        supplier.bulk.answered(cx, asked_at, has_it, WINDOW_MAX.1);
        if has_it {
            return;
        }
        let next = self.flights.get_mut(&key).and_then(|flight| {
            flight.permits = flight.permits.max(1);
            (!has_offered_since && !flight.spare.is_empty()).then(|| flight.spare.remove(0))
        });
        if let Some(link) = next.or(has_offered_since.then_some(link)) {
            self.ask_next(link, key);
        }
    }

    /// The neighbour need not answer these requests any more: it has sent all that they ask for.
    pub(super) fn settled(&mut self, link: LinkId, is_met: impl Fn(&K) -> bool) {
        let Some(Supplier { owed, asked_at, .. }) = self.links.get_mut(&link) else { return };
        let left = owed.drain(..).zip(asked_at.drain(..)).filter(|(key, _)| !is_met(key)).unzip();
        (*owed, *asked_at) = left;
    }

    fn ask_next(&mut self, link: LinkId, key: K) {
        if let Some(supplier) = self.links.get_mut(&link) {
            supplier.first.push_front(key);
            supplier.is_first.insert(key);
            self.ready.insert(link);
        }
    }

    /// Sets when more neighbours are asked for `key`, if it is still needed then.
    pub(super) fn set_timer(&mut self, key: K, due: Time) {
        if let Some(flight) = self.flights.get_mut(&key) {
            self.timers.remove(&(std::mem::replace(&mut flight.due, due), key));
            self.timers.insert((due, key));
        }
    }

    /// Neighbours that were asked for `key`, or would have been next.
    pub(super) fn candidates(&self, key: &K) -> Vec<LinkId> {
        self.flights
            .get(key)
            .iter()
            .flat_map(|it| it.asked.iter().chain(&it.spare))
            .copied()
            .collect()
    }

    /// Whether something is to be asked of another neighbour, unless it comes in time.
    pub(super) fn has_timers(&self) -> bool {
        !self.timers.is_empty()
    }

    /// Returns what silent neighbours owed. Those that have refused too much get another turn.
    pub(super) fn forget_silent(&mut self, cx: &Context) -> Vec<(LinkId, K)> {
        self.pool.recount(self.links.values_mut().map(Supplier::trim));
        self.ready.extend(self.links.iter().filter(|it| !it.1.later.is_empty()).map(|it| it.0));
        let mut unanswered = Vec::new();
        for (&link, supplier) in self.links.iter_mut().filter(|(_, it)| !it.owed.is_empty()) {
            if cx.now - supplier.moved_at > cx.interval * SILENCE_INTERVALS {
                unanswered.extend(supplier.owed.drain(..).map(|key| (link, key)));
                supplier.asked_at.clear();
                supplier.crossed.clear();
                self.ready.insert(link);
            }
        }
        unanswered
    }

    /// Returns the requests to send now. An answer is late after `patience`.
    pub(super) fn poll(
        &mut self,
        cx: &mut Context,
        patience: Duration,
        is_needed: impl Fn(&K) -> bool,
    ) -> Vec<(LinkId, Vec<K>)> {
        while let Some(&(due, key)) = self.timers.first()
            && due <= cx.now
        {
            if is_needed(&key) && self.ask_more(cx, key, patience) {
                self.set_timer(key, cx.now + patience);
            } else {
                self.timers.pop_first();
                self.flights.remove(&key);
            }
        }
        let mut ready = Vec::from_iter(std::mem::take(&mut self.ready));
        ready.sort_by_key(|&link| self.record(link).0 == 0);
        let requests =
            ready.into_iter().map(|link| (link, self.fill_window(cx, link, patience, &is_needed)));
        requests.filter(|(_, keys)| !keys.is_empty()).collect()
    }

    /// Says whether there is anybody left to ask or to wait for.
    fn ask_more(&mut self, cx: &Context, key: K, patience: Duration) -> bool {
        let is_queued = self.is_downlink_full && self.is_backed_up(cx);
        let Some(flight) = self.flights.get_mut(&key) else { return false };
        // One that keeps answering has it in a queue, which may be our own downlink's. But it may
        // also be dripping its answers, so this excuse soon runs out.
        let is_busy = |it: &Supplier<K>| cx.now - it.moved_at < patience && it.owed.contains(&key);
        if cx.now - flight.since < cx.interval / 4
            && flight.asked.iter().filter_map(|link| self.links.get(link)).any(is_busy)
        {
            return true;
        }
        // Further copies would only lengthen the queue that has made this one late.
        if is_queued && cx.now - flight.since < cx.interval * 3 / 4 {
            return true;
        }
        flight.permits = 2 * flight.asked.len();
        let next = std::mem::take(&mut flight.spare);
        next.iter().for_each(|&link| self.ask_next(link, key));
        !next.is_empty()
    }

    fn fill_window(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        patience: Duration,
        is_needed: impl Fn(&K) -> bool,
    ) -> Vec<K> {
        let Some(supplier) = self.links.get_mut(&link) else { return Vec::new() };
        let most = if cx.is_source() { WINDOW_MAX.1 } else { WINDOW_MAX.0 };
        let unqueued = supplier.bulk.window(cx).clamp(WINDOW_FIRST, most);
        let (before, most) =
            (supplier.owed.len(), if self.avoids_queues { unqueued } else { most });
        let window = most.min(WINDOW_FIRST + supplier.delivered);
        let (limit, waiting) = match supplier.first.len() {
            0 => (window.min(supplier.bulk.window(cx)), supplier.later.len()),
            urgent => (window, urgent),
        };
        if cx.is_source() && before + waiting.min(limit / BATCHES) > limit {
            return Vec::new();
        }
        while supplier.owed.len() < window
            && let Some(key) = supplier.next(cx)
        {
            if !is_needed(&key) || supplier.owed.contains(&key) {
                continue;
            }
            let flight = self.flights.entry(key).or_insert_with(|| {
                let due = cx.now + patience;
                self.timers.insert((due, key));
                Flight { since: cx.now, due, asked: Vec::new(), permits: 1, spare: Vec::new() }
            });
            if flight.permits > 0 {
                flight.permits -= usize::from(!supplier.is_mute(cx));
                if supplier.answers == Answers::Unasked {
                    supplier.answers = Answers::NoneSince(cx.now);
                }
                flight.asked.push(link);
                supplier.owed.push(key);
                supplier.asked_at.push(cx.now);
            } else if !flight.spare.contains(&link) {
                flight.spare.push(link);
            }
        }
        if before == 0 {
            supplier.moved_at = cx.now;
        }
        supplier.owed[before..].to_vec()
    }
}

impl<K: Ord> Supplier<K> {
    fn new() -> Self {
        Self {
            first: VecDeque::new(),
            later: Vec::new(),
            is_first: BTreeSet::new(),
            owed: Vec::new(),
            asked_at: Vec::new(),
            crossed: BTreeSet::new(),
            delivered: 0,
            answers: Answers::Unasked,
            bulk: Bulk::default(),
            moved_at: Time::ZERO,
            filled: None,
        }
    }

    /// Gives back the room of queues that have drained, and returns how much they hold.
    fn trim(&mut self) -> usize {
        self.first.shrink_to(2 * self.first.len());
        self.later.shrink_to(2 * self.later.len());
        if self.first.is_empty() && self.owed.is_empty() {
            // A tree that has been emptied keeps its root.
            self.is_first.clear();
            (self.owed, self.asked_at) = Default::default();
        }
        self.first.len() + self.later.len()
    }

    fn is_mute(&self, cx: &Context) -> bool {
        matches!(self.answers, Answers::NoneSince(at) if cx.now - at > cx.interval / 4)
    }

    fn next(&mut self, cx: &mut Context) -> Option<K> {
        self.first.pop_front().inspect(|key| _ = self.is_first.remove(key)).or_else(|| {
            let len = self.later.len();
            let may_ask = len > 0 && self.owed.len() < self.bulk.window(cx);
            may_ask.then(|| self.later.swap_remove(cx.rng.evidence.random_range(0..len)))
        })
    }
}

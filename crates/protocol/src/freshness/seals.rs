//! The nonce exchange that proves a key was still secret when a block arrived.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use patchswarm_trust::{ChainId, Digest, NonceBatch, NoncePath, Stamp};

use super::{Authority, Clock, Keyring, Routes, StatedTime};
use crate::context::Context;
use crate::store::Nonce;
use crate::time::Allowance;
use crate::wire::{Message, StampReply};
use crate::{Fault, LinkId, Role, Time};

/// An honest child sends about one seal to each of our batches. More are ignored.
const SEALS_PER_LINK: usize = 4;

/// Over two intervals of batches at a seeder's pace.
const BATCHES_MAX: usize = 128;

/// Leaves room below the verifier's limit for our own steps, so that a forwarder cannot pad a path
/// until our children reject it and blame us.
const PATH_STEPS_MAX: usize = 96;

/// A longer path has probably been padded, so that it is too long for our children or theirs. It
/// serves us, but its sender is a last resort, and a shorter one is passed on as well.
const PATH_STEPS_USUAL: usize = PATH_STEPS_MAX / 2;

/// One late stamp is only a full queue somewhere.
const UNANSWERED_MAX: u32 = 2;

/// A player that has passed on so many stamps in an interval answers each seal only once.
const STAMPS_PER_INTERVAL: u32 = 48;

/// A peer with no stamp asks for haste with so many of its seals. More would fill the lines that delay them.
const OWN_HURRIED: usize = 2;

/// Seals of its children that a peer hurries in an interval, whoever asks.
const HURRIED_PER_INTERVAL: u32 = 4;

/// Added to the lead, for timers and scheduling.
const MARGIN: Duration = Duration::from_millis(15);

pub(crate) struct Seals {
    /// Children's seals that wait for the next batch.
    waiting: BTreeMap<LinkId, Vec<Digest>>,
    /// At an origin, those that came before the open query to its time servers left.
    held: BTreeMap<LinkId, Vec<Digest>>,
    /// Oldest first.
    batches: VecDeque<Batch>,
    sent_at: Option<Time>,
    /// Set when a batch has gone unanswered by every parent.
    retry: bool,
    /// The last batch had nobody to go to.
    stranded: bool,
    /// The children that have asked for haste since the last batch.
    hurried: Vec<LinkId>,
    hurries: Allowance,
    /// Batches in a row that no parent has answered in time.
    unanswered: u32,
    /// A slowly falling maximum of the time that a stamp takes.
    round_trip: Duration,
    passed_down: Allowance,
}

/// Which of its children's seals an origin answers.
#[derive(Clone, Copy)]
pub(crate) enum Queue {
    /// Those that the open query to the time servers covers.
    Held,
    /// Those that have come since.
    Waiting,
    /// All of one link's.
    Link(LinkId),
}

/// Every batch has a nonce of our own as its first leaf, so forwarding seals us as well.
struct Batch {
    tree: NonceBatch,
    nonce: Nonce,
    members: Vec<(LinkId, Digest)>,
    /// The members that asked for haste.
    hurried: Vec<LinkId>,
    sent_at: Time,
    parents: Vec<LinkId>,
    answers: Vec<(LinkId, ChainId)>,
    overdue: bool,
    /// Every path that has come is longer than usual.
    padded: bool,
    /// Every stamp that has come abstains.
    untimed: bool,
}

impl Seals {
    pub(crate) fn new() -> Self {
        let round_trip = Duration::from_millis(50);
        Self {
            waiting: BTreeMap::new(),
            held: BTreeMap::new(),
            batches: VecDeque::new(),
            sent_at: None,
            retry: false,
            stranded: false,
            hurried: Vec::new(),
            hurries: Allowance::default(),
            unanswered: 0,
            round_trip,
            passed_down: Allowance::default(),
        }
    }

    /// How long to wait for anything that comes from an origin before asking someone else.
    pub(crate) fn patience(&self, cx: &Context) -> Duration {
        (self.round_trip * 2).clamp(cx.interval / 6, cx.interval / 2) + cx.workload.grace()
    }

    /// Whether we need other parents. This holds even if our clock stood still as they went.
    pub(crate) fn is_failing(&self) -> bool {
        self.stranded || self.unanswered >= UNANSWERED_MAX
    }

    pub(crate) fn forward(&mut self, link: LinkId, seal: Digest) {
        let seals = self.waiting.entry(link).or_default();
        seals.extend((seals.len() < SEALS_PER_LINK).then_some(seal));
    }

    /// Somebody at or below this child can check no block, nor its own clock, until its next seal is answered.
    pub(crate) fn hurry_for(&mut self, cx: &Context, link: LinkId) {
        if !self.hurried.contains(&link)
            && self.hurries.take(cx.now, HURRIED_PER_INTERVAL, cx.interval)
        {
            self.hurried.push(link);
        }
    }

    /// The children whose hurried seals have no stamp yet.
    pub(crate) fn hurried_children(&self) -> impl Iterator<Item = LinkId> {
        let unanswered = self.batches.iter().filter(|it| it.answers.is_empty());
        unanswered.flat_map(|it| &it.hurried).chain(&self.hurried).copied()
    }

    /// Whether no seal has had a parent to go to in the last few intervals.
    pub(crate) fn has_sent_none(&self) -> bool {
        self.batches.is_empty()
    }

    pub(crate) fn has_any_from(&self, link: LinkId) -> bool {
        self.held.contains_key(&link) || self.waiting.contains_key(&link)
    }

    pub(crate) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// A query to the time servers is leaving, and the last one's seals have been answered.
    pub(crate) fn hold(&mut self) {
        self.held = std::mem::take(&mut self.waiting);
    }

    /// A neighbour with a route has turned up, or our clocks may have slipped.
    pub(crate) fn hurry(&mut self) {
        self.retry = true;
        self.sent_at = self.sent_at.filter(|_| !self.stranded);
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.waiting.remove(&link);
        self.held.remove(&link);
        self.hurried.retain(|it| *it != link);
        self.batches.iter_mut().for_each(|batch| batch.parents.retain(|parent| *parent != link));
    }

    /// When the next batch goes. An overloaded peer spaces out those that no child waits for.
    pub(crate) fn due_at(&self, cx: &Context, keyring: &Keyring) -> Option<Time> {
        let (at, pause) = (self.wanted_at(cx, keyring)?, cx.workload.grace().min(cx.interval));
        let own = self.sent_at.filter(|_| self.waiting.is_empty());
        Some(own.map_or(at, |sent_at| at.max(sent_at + pause)))
    }

    fn wanted_at(&self, cx: &Context, keyring: &Keyring) -> Option<Time> {
        let gap = match cx.role {
            Role::Origin => Duration::from_millis(4),
            Role::Seeder => cx.interval / 50,
            Role::Player if !self.hurried.is_empty() => cx.interval / 50,
            // Slow stamps are waiting in a queue, which more seals would only lengthen.
            Role::Player => (self.round_trip / 2).clamp(cx.interval / 16, cx.interval / 4),
        };
        let Some(sent_at) = self.sent_at else { return Some(cx.now) };
        if !self.waiting.is_empty() || self.retry {
            return Some(sent_at + gap);
        }
        if cx.role == Role::Origin {
            return None;
        }
        // As late as is safe: blocks that arrive after the seal wait a whole interval more.
        let lead = (self.round_trip * 5 / 4 + MARGIN).min(cx.interval);
        let Some(key_at) = keyring.next_key_at(cx) else {
            // With nothing new to seal, a crowd of newcomers would only fill a slow line with stamps.
            let is_done =
                |it: &Batch| !it.answers.is_empty() && cx.serials.is_latest(it.nonce.serial());
            let is_idle = !self.stranded && self.batches.back().is_some_and(is_done);
            return Some(sent_at + if is_idle { cx.interval } else { cx.interval / 6 });
        };
        let seal_at = Time::ZERO + key_at.since_start().saturating_sub(lead);
        Some(match () {
            // A newcomer's last seal may be long before its first key. With no stamp until the second, it
            // would think its route lost, and call the origins.
            () if sent_at + lead / 4 < seal_at => seal_at.min(sent_at + cx.interval * 9 / 8),
            // Sealed, and waiting for the key. If it does not come, look for another origin.
            () => sent_at.max(key_at) + cx.interval / 6,
        })
    }

    /// Sends the next batch to our parents. We last said that we were `said` from an origin.
    ///
    /// Children's seals only go nearer, or by the way that has proved quickest. One that came back to us would start the next batch,
    /// and so on for ever, and the stamps for them all would fill our uplink. Only a seal of our
    /// own tries the neighbours that are further off, when the nearer ones fail.
    pub(crate) fn send(
        &mut self,
        cx: &mut Context,
        routes: &Routes,
        said: Option<u8>,
        clock: &Clock,
    ) {
        let parents = |nearer_than| routes.parents(cx, nearer_than, clock.wants_all_origins(cx));
        let (mut anywhere, retry) = (parents(u8::MAX), self.retry);
        // After a cut the best claims may all be from links that are dead, and each pair takes a wait to rule out.
        anywhere
            .extend(routes.key_bringer().filter(|it| self.is_failing() && !anywhere.contains(it)));
        let nearer = parents(routes.distance(cx).or(said).unwrap_or(0));
        if nearer.is_empty() {
            self.hurried.clear();
            if !std::mem::take(&mut self.waiting).is_empty() && !retry {
                return;
            }
        }
        if !self.waiting.is_empty() {
            let is_enough = !retry || nearer == anywhere;
            self.send_up(cx, routes, nearer);
            if is_enough {
                return;
            }
        }
        self.send_up(cx, routes, anywhere);
    }

    /// The plea for haste goes first, since a parent may forward the seal the moment that it comes.
    fn send_up(&mut self, cx: &mut Context, routes: &Routes, parents: Vec<LinkId>) {
        let is_first =
            self.batches.len() < OWN_HURRIED && self.batches.iter().all(|it| it.answers.is_empty());
        if is_first || !self.hurried.is_empty() {
            let forwarders = parents.iter().filter(|&&it| !routes.is_origin(it));
            forwarders.for_each(|&link| cx.send(link, Message::Hurry));
        }
        self.send_batch(cx, parents);
    }

    pub(crate) fn send_batch(&mut self, cx: &mut Context, parents: Vec<LinkId>) {
        let waiting = std::mem::take(&mut self.waiting);
        let batch = Batch { parents, ..self.close_batch(cx, waiting) };
        if batch.parents.is_empty() {
            self.stranded = true;
            return;
        }
        for &parent in &batch.parents {
            cx.send(parent, Message::Seal(batch.tree.root()));
        }
        if self.batches.len() == BATCHES_MAX {
            self.batches.pop_front();
        }
        self.batches.push_back(batch);
    }

    /// An origin answers the batch itself.
    pub(crate) fn answer(
        &mut self,
        cx: &mut Context,
        routes: &mut Routes,
        authority: &Authority,
        queue: Queue,
        time: StatedTime,
        word: (patchswarm_trust::Word, u32),
    ) {
        let seals = match queue {
            Queue::Held => std::mem::take(&mut self.held),
            Queue::Waiting => std::mem::take(&mut self.waiting),
            Queue::Link(link) => {
                let both = [self.held.remove(&link), self.waiting.remove(&link)];
                BTreeMap::from([(link, both.into_iter().flatten().flatten().collect())])
            }
        };
        let batch = self.close_batch(cx, seals);
        if !batch.members.is_empty() {
            let stamp = authority.stamp(cx, batch.tree.root(), time, word);
            batch.pass_down(cx, routes, &stamp, &NoncePath::default(), authority.newest());
        }
    }

    /// If the stamp is true and answers a seal of ours, says when that was drawn.
    pub(crate) fn stamped(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        reply: &StampReply,
        routes: &mut Routes,
        keyring: &mut Keyring,
        clock: &mut Clock,
    ) -> Option<Time> {
        let StampReply { seal, path, stamp } = reply;
        let asked =
            |batch: &&mut Batch| batch.tree.root() == *seal && batch.parents.contains(&link);
        let batch = self.batches.iter_mut().rev().find(asked)?;
        if path.steps.len() > PATH_STEPS_MAX || batch.answers.contains(&(link, stamp.chain)) {
            return None;
        }
        let Ok(cover) = batch.nonce.stamped(&cx.manifest, stamp, &batch.tree.path(0).then(path))
        else {
            cx.blame(link, Fault::Forgery);
            return None;
        };

        routes.supplied(cx, link, stamp.chain);
        self.unanswered = 0;
        if batch.answers.is_empty() {
            routes.came_first(link, &batch.parents);
            let took = (cx.now - batch.sent_at).min(cx.interval * 2);
            self.round_trip = took.max(self.round_trip * 7 / 8 + took / 8);
        }
        let is_padded = path.steps.len() > PATH_STEPS_USUAL;
        if is_padded {
            routes.missed_pages(cx, link);
        }
        let is_first = batch.answers.is_empty()
            || (batch.padded && !is_padded)
            || (batch.untimed && !stamp.abstains());
        batch.padded &= is_padded;
        batch.untimed &= stamp.abstains();
        if is_first || !batch.answers.iter().any(|&(_, chain)| chain == stamp.chain) {
            keyring.stamped(cx, cover);
            clock.stamped(cx, stamp, batch.sent_at);
            // One stamp is enough. Stamps go ahead of evidence, and must leave it a slow uplink.
            let mut has_room = || self.passed_down.take(cx.now, STAMPS_PER_INTERVAL, cx.interval);
            let has_room = cx.is_source() || batch.members.iter().all(|_| has_room());
            // Unless the first may have been a wrong origin's, which would refuse our children.
            if is_first || has_room || clock.wants_all_origins(cx) {
                batch.pass_down(cx, routes, stamp, path, keyring.newest(stamp.chain));
            }
        }
        batch.answers.push((link, stamp.chain));
        Some(batch.sent_at)
    }

    /// When [`Self::tick`] will find a batch late.
    pub(crate) fn late_at(&self, cx: &Context) -> Option<Time> {
        let is_awaited = |it: &&Batch| !it.overdue && it.answers.len() < it.parents.len().max(1);
        self.batches.iter().find(is_awaited).map(|it| it.sent_at + self.patience(cx))
    }

    pub(crate) fn tick(&mut self, cx: &Context, routes: &mut Routes) {
        let patience = self.patience(cx);
        let newest = self.sent_at;
        let late = |batch: &&mut Batch| !batch.overdue && cx.now - batch.sent_at > patience;
        for batch in self.batches.iter_mut().filter(late) {
            batch.overdue = true;
            // Were every late batch sent again, a queue of stamps would keep itself full for ever.
            self.retry |= batch.answers.is_empty() && Some(batch.sent_at) == newest;
            self.unanswered += u32::from(batch.answers.is_empty());
            for &parent in &batch.parents {
                if !batch.answers.iter().any(|&(link, _)| link == parent) {
                    routes.missed_stamp(cx, parent);
                }
            }
        }
        self.batches.retain(|batch| cx.now - batch.sent_at < cx.interval * 2 + patience * 2);
    }

    fn close_batch(&mut self, cx: &mut Context, seals: BTreeMap<LinkId, Vec<Digest>>) -> Batch {
        (self.sent_at, self.retry, self.stranded) = (Some(cx.now), false, false);
        let waiting = seals.into_iter();
        let members: Vec<_> =
            waiting.flat_map(|(link, seals)| seals.into_iter().map(move |it| (link, it))).collect();
        let nonce = Nonce::draw(&mut cx.serials, &mut cx.rng.freshness);
        let leaves: Vec<Digest> =
            [nonce.value()].into_iter().chain(members.iter().map(|&(_, seal)| seal)).collect();
        Batch {
            tree: NonceBatch::new(&leaves),
            nonce,
            members,
            hurried: std::mem::take(&mut self.hurried),
            sent_at: cx.now,
            parents: Vec::new(),
            answers: Vec::new(),
            overdue: false,
            padded: true,
            untimed: true,
        }
    }
}

impl Batch {
    /// A child that is new to the chain gets its newest key as well, to try its blocks against.
    fn pass_down(
        &self,
        cx: &mut Context,
        routes: &mut Routes,
        stamp: &Stamp,
        above: &NoncePath,
        newest: Option<patchswarm_trust::KeyRelease>,
    ) {
        for (leaf, &(link, seal)) in (1..).zip(&self.members) {
            let reply =
                StampReply { seal, path: self.tree.path(leaf).then(above), stamp: stamp.clone() };
            cx.send(link, Message::Stamp(Box::new(reply)));
            if routes.followed(cx, link, stamp.chain)
                && let Some(key) = newest.clone()
            {
                cx.send(link, Message::Key(key));
            }
        }
    }
}

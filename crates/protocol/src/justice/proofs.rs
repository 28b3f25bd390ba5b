//! How proofs move. Origins and seeders fetch every one. A player fetches those that it needs, and
//! collects the others while they are new, or while it is idle.
//!
//! A proof whose culprit no log lists goes up the routes at once, and to every neighbour if it stays
//! unlisted: parents may collude, and the origins may be out of reach. A proof that is wanted is asked
//! of the nearest sources, and then of everyone. One that is asked and lacks it wants it too.

mod collecting;
mod collectors;
mod fetching;
mod lacked;
mod offers;
mod proxy_fetches;
mod spreading;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use patchswarm_pacing::SlimMap;
use patchswarm_trust::PeerId;

use self::collecting::Collection;
use self::collectors::Collectors;
use self::offers::Offers;
use self::proxy_fetches::ProxyFetches;
use super::Culprits;
use super::fetcher::Fetcher;
use super::pool::Pool;
use crate::context::Context;
use crate::freshness::Routes;
use crate::time::Allowance;
use crate::wire::{LIST_MAX, Message};
use crate::{Fault, LinkId, Output, Role, Time};

/// About the length of a proof.
const PROOF_LEN: usize = 3 << 10;

/// Proofs in an interval that go up unasked, which saves a round trip. A player may be the only way up
/// for those below it. A source's parents get the same proofs from hundreds of others.
const PUSHES_PER_INTERVAL: (u32, u32) = (16, 6);

/// Neighbours that are asked for a wanted proof before all the others are.
const LIKELY_MAX: usize = 6;

/// Proofs in an interval that we start to ask everyone for, of those that nobody is waiting for.
const SEARCHES_PER_INTERVAL: u32 = 256;

/// Proofs that are sent on request in this time: by an origin, and by any other peer. Each takes a turn
/// of the thread that answers seals, so a source that falls behind sheds this work first.
const SERVED: (u32, u32, Duration) = (128, 512, Duration::from_millis(50));

/// Players that get the same proof at their first request, in two intervals: at least so many, and
/// one for each so many bytes that our uplink carries in one. A culprit calls everyone at once, and a
/// slow uplink that answered them all would hold back the next proof. The others are offered it
/// again half an interval later, by when most have had it from each other.
const COPIES: (u32, usize) = (4, 32 << 10);

/// With many culprits even those copies would fill a slow uplink. So once a culprit is listed, all but the first
/// take only one part in so many of it. While that is spent, the others are put off for a whole interval.
const LINE_PER_COPIES: u32 = 6;

/// Unlisted culprits whose proofs one neighbour may have beyond those copies.
const FAVOURED_MAX: usize = 128;

/// Unless it claims a route, it has those only while all our answers take under one part in so many of the uplink.
const LINE_PER_ANSWERS: u32 = 2;

/// Answers to players in an interval that go on the control lane, ahead of tag pages and suspects.
const URGENT_PER_INTERVAL: u32 = 6;

/// Requests of one neighbour's that wait: for us to send a proof, and for us to get it.
const WAITING_MAX: (usize, usize) = (128, 16_384);

/// A source that lacks more proofs than this says which are waited for. Fewer soon come anyway.
const BEHIND_MIN: usize = 16;

/// Unlisted culprits from before a link began that are named on it in one go, at least and at most.
const BACKLOG: (usize, usize) = (16, 1024);

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Urgency {
    /// A source keeps every proof, and has 16 intervals to get it.
    Archive,
    /// The same, but the nearest sources have not sent it, so everyone is asked.
    Missing,
    /// A player waits for it, and has two.
    Owed,
}

impl Urgency {
    /// Its place in [`Proofs::searches`].
    fn search(self) -> usize {
        usize::from(self == Self::Owed)
    }
}

#[derive(Default)]
pub(crate) struct Proofs {
    links: SlimMap<LinkId, Neighbour>,
    fetcher: Fetcher<PeerId>,
    wanted: BTreeMap<PeerId, Urgency>,
    proxy_fetches: ProxyFetches,
    collection: Collection,
    collectors: Collectors,
    /// For the archive, and for those that are owed: since when each wanted proof has been waited for, before everyone is asked.
    searches: [VecDeque<(Time, PeerId)>; 2],
    /// Those that have waited long enough, but that an origin is about to send.
    due_from_origins: Vec<(Time, PeerId)>,
    /// When a proof last came.
    got_at: Time,
    /// Culprits that were unlisted when we got their proofs, with the neighbours that know of them.
    held_back: VecDeque<(Time, PeerId, Vec<LinkId>)>,
    /// Those that then stayed unlisted, oldest first.
    announced: Vec<PeerId>,
    /// One of those, and since when. It shows whether our routes carry proofs.
    unheard: Option<(PeerId, Time)>,
    to_send: VecDeque<(LinkId, PeerId)>,
    copies: BTreeMap<PeerId, Allowance>,
    /// Requests beyond [`COPIES`], oldest first. Once offered again, they are in `waits_for`.
    put_off: VecDeque<(Time, LinkId, PeerId)>,
    /// For those, and for every neighbour's `waits_for`.
    waiting: Pool,
    has_news: bool,
    has_offers: bool,
    pace: Pace,
}

#[derive(Default)]
struct Pace {
    pushes: Allowance,
    urgent: Allowance,
    searches: Allowance,
    served: Allowance,
    copies: Allowance,
    rewards: Allowance,
    witnessed: Allowance,
    news: Allowance,
    offers: Allowance,
    line: Allowance,
}

impl Pace {
    fn take_copy(&mut self, cx: &Context) -> bool {
        let time = cx.upload_time(PROOF_LEN).unwrap_or_default();
        self.copies.spend(cx.now, time * LINE_PER_COPIES, cx.interval)
    }
}

#[derive(Default)]
struct Neighbour {
    is_source: bool,
    is_origin: bool,
    /// Proofs that it has asked for and that we lack.
    waits_for: BTreeSet<PeerId>,
    /// How many of its requests are in `to_send`.
    queued: usize,
    /// Proofs that it is about to be told of.
    news: Vec<PeerId>,
    offers: Offers,
    offered_at: Time,
    /// It has brought us a new proof, or new word of a culprit.
    has_helped: bool,
    /// It has not been told of so many of the oldest in `announced`.
    backlog: usize,
    /// Unlisted culprits whose proofs it has had beyond [`COPIES`].
    favoured: BTreeSet<PeerId>,
    /// Its part of the collectors' trickle.
    own_part: Allowance,
}

impl Neighbour {
    /// Until a log lists the culprit, only the proof shuts it out. So everyone is owed one copy, and no more.
    fn is_owed_a_copy(&mut self, name: PeerId, culprits: &Culprits) -> bool {
        if self.favoured.len() == FAVOURED_MAX {
            self.favoured.retain(|it| !culprits.is_listed(it));
        }
        !culprits.is_listed(&name)
            && self.favoured.len() < FAVOURED_MAX
            && self.favoured.insert(name)
    }
}

impl Proofs {
    pub(crate) fn new(unlisted: Vec<PeerId>) -> Self {
        Self { announced: unlisted, ..Self::default() }
    }

    pub(crate) fn linked(&mut self, link: LinkId, role: Role, culprits: &Culprits) {
        let (is_source, backlog) = (role != Role::Player, self.announced.len());
        let is_origin = role == Role::Origin;
        self.links.insert(link, Neighbour { is_source, is_origin, backlog, ..Default::default() });
        self.tell_backlog(link, BACKLOG.0, culprits);
        self.fetcher.linked(link);
        for (&culprit, &urgency) in &self.wanted {
            if is_source || urgency > Urgency::Archive {
                self.fetcher.offer(link, culprit, urgency == Urgency::Owed);
            }
        }
    }

    pub(crate) fn unlinked(&mut self, cx: &Context, link: LinkId) {
        self.links.remove(&link);
        self.proxy_fetches.unlinked(link);
        self.collectors.unlinked(link);
        self.fetcher.unlinked(cx, link);
    }

    /// A neighbour asks for proofs. One whose culprit we have not heard of is answered when the log
    /// entry or the proof comes, so that invented names draw nothing from us.
    /// A player always waits for them, and a source if it `is_hurried`.
    /// Our uplink has lately carried so many `blocks` in an interval.
    pub(crate) fn asked(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        (names, is_hurried): (&[PeerId], bool),
        culprits: &Culprits,
        (routes, blocks): (&Routes, u32),
    ) {
        let neighbours = self.links.len();
        let Some(neighbour) = self.links.get_mut(&link) else { return };
        let copies = COPIES.0.max((blocks as usize * cx.block_cost / COPIES.1) as u32);
        // Our parents may be colluders, and so may those who have had the first copies.
        let may_lead_up = routes.claims_route(link) && !routes.is_child(cx, link);
        let (mut lacked, mut put_off) = (Vec::new(), Vec::new());
        let is_waited_for = is_hurried || !neighbour.is_source;
        for &name in names {
            if !culprits.is_proven(&name) {
                lacked.extend(culprits.is_listed(&name).then_some(name));
                let len = neighbour.waits_for.len();
                // A source's other requests must leave room for those that somebody waits for.
                let most = WAITING_MAX.1 * (1 + usize::from(is_hurried));
                let has_room = len < most && self.waiting.admits(len);
                neighbour.waits_for.extend(has_room.then_some(name));
                continue;
            }
            self.collectors.yield_to(cx, &mut neighbour.own_part, neighbours);
            // The first copy lets the others have theirs from each other, however long our queues are.
            let is_first = !self.copies.contains_key(&name);
            let has_room = self.pace.line.debt(cx.now) < cx.interval / 4;
            let urgent_max = cx.interval / if is_first { 1 } else { 2 };
            if !culprits.is_listed(&name)
                && routes.is_nearer(cx, link)
                && self.pace.pushes.take(cx.now, PUSHES_PER_INTERVAL.0, cx.interval)
            {
                cx.outputs.push_back(Output::SendUrgentProof(link, name));
            } else if !neighbour.is_source
                && !neighbour.waits_for.remove(&name)
                && !((may_lead_up || has_room) && neighbour.is_owed_a_copy(name, culprits))
                && !(self.copies.entry(name).or_default().take(cx.now, copies, cx.interval * 2)
                    && (is_first || !culprits.is_listed(&name) || self.pace.take_copy(cx)))
                && !(cx.is_source() && self.collectors.spend_ahead(cx))
            {
                let has_room = self.waiting.admits(self.put_off.len());
                self.put_off.extend(has_room.then_some((cx.now, link, name)));
                put_off.push(name);
                continue;
            } else if is_waited_for
                && self.pace.urgent.spend(cx.now, cx.interval / URGENT_PER_INTERVAL, urgent_max)
            {
                cx.outputs.push_back(Output::SendUrgentProof(link, name));
            } else if neighbour.queued < WAITING_MAX.0 {
                neighbour.queued += 1;
                match !is_waited_for && culprits.is_listed(&name) {
                    true => self.to_send.push_back((link, name)),
                    false => self.to_send.push_front((link, name)),
                }
            }
            let time = cx.upload_time(PROOF_LEN).unwrap_or_default();
            self.pace.line.charge(cx.now, time * LINE_PER_ANSWERS);
            self.pace.line.forgive_beyond(cx.now, cx.interval);
        }
        if !put_off.is_empty() {
            cx.send(link, Message::LackProofs(put_off));
        }
        self.look_for(cx, link, &lacked, is_hurried);
    }

    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        culprits: &Culprits,
        routes: &Routes,
        (patience, is_downlink_full, is_uplink_busy): (Duration, bool, bool),
    ) {
        self.fetcher.is_downlink_full = is_downlink_full;
        self.collectors.is_uplink_busy = is_uplink_busy;
        self.run_proxy_fetches(cx, culprits, routes);
        let wanted = &self.wanted;
        for (link, names) in self.fetcher.poll(cx, patience, |it| is_needed(wanted, culprits, it)) {
            let is_behind = cx.is_source() && wanted.len() > BEHIND_MIN;
            let is_hurried = |name: &_| is_behind && wanted.get(name) == Some(&Urgency::Owed);
            let (hurried, others): (Vec<_>, Vec<_>) = names.into_iter().partition(is_hurried);
            if !hurried.is_empty() {
                cx.send(link, Message::HurryProofs(hurried));
            }
            if !others.is_empty() {
                cx.send(link, Message::GetProofs(others));
            }
        }
        let most = if cx.role == Role::Origin { SERVED.0 } else { SERVED.1 };
        while !self.to_send.is_empty()
            && self.pace.served.take(cx.now, most, SERVED.2)
            && let Some((link, culprit)) = self.to_send.pop_front()
        {
            self.links.entry(link).and_modify(|neighbour| neighbour.queued -= 1);
            cx.outputs.push_back(Output::SendProof(link, culprit));
        }
        if self.to_send.is_empty() {
            self.collectors.serve(cx);
        }
        self.make_offers(cx, culprits, routes);
        if self.has_news && self.pace.news.take(cx.now, 8, cx.interval / 4) {
            self.has_news = false;
            for (&link, neighbour) in &mut self.links {
                for names in std::mem::take(&mut neighbour.news).chunks(LIST_MAX) {
                    cx.send(link, Message::HaveProofs(names.to_vec()));
                }
            }
        }
    }

    /// Whether a proof is awaited, or waits to be offered or sent.
    pub(crate) fn is_under_way(&self) -> bool {
        let is_quiet = self.wanted.is_empty()
            && self.held_back.is_empty()
            && self.put_off.is_empty()
            && self.to_send.is_empty();
        !is_quiet || self.has_news || self.has_offers
    }

    /// Each wait here is longer while what it waits for is evidently on its way.
    pub(crate) fn tick(
        &mut self,
        cx: &mut Context,
        culprits: &Culprits,
        patience: Duration,
        logs_grew_at: Option<Time>,
    ) {
        let (now, interval) = (cx.now, cx.interval);
        let has_waited = |since: Time, moved_at: Time, (quiet, most)| {
            now - since > most || now - since.max(moved_at) > quiet
        };
        self.unheard.take_if(|(it, at)| culprits.is_listed(it) || now - *at > interval * 16);
        self.postpone_proxy_fetches(cx);
        self.copies.retain(|_, copies| !copies.has(now, 1, interval));
        let pause = interval / if self.pace.copies.debt(now) > interval / 2 { 1 } else { 2 };
        let due = self.put_off.partition_point(|it| now - it.0 > pause);
        for (_, link, name) in self.put_off.drain(..due) {
            let Some(neighbour) = self.links.get_mut(&link) else { continue };
            self.has_news |= neighbour.waits_for.insert(name);
            neighbour.news.push(name);
        }
        let waiting = self.links.values().map(|it| it.waits_for.len());
        self.waiting.recount(waiting.chain([self.put_off.len()]));
        let grew_at = logs_grew_at.unwrap_or_default();
        let wait = (patience, interval / 2);
        let waited = self.held_back.partition_point(|it| has_waited(it.0, grew_at, wait));
        for (_, culprit, informed) in self.held_back.drain(..waited).collect::<Vec<_>>() {
            if !culprits.is_listed(&culprit) {
                self.announce(cx, culprit, &informed);
            }
        }
        self.make_overdue_offers(cx, culprits);

        let waits = [(interval, interval * 8), (patience, interval / 2)];
        for (urgency, wait) in [Urgency::Archive, Urgency::Owed].into_iter().zip(waits) {
            while let Some(&(since, name)) = self.searches[urgency.search()].front() {
                let is_wanted = self.wanted.contains_key(&name);
                if is_wanted
                    && !(has_waited(since, self.got_at, wait) && self.may_search(cx, urgency))
                {
                    break;
                }
                self.searches[urgency.search()].pop_front();
                self.due_from_origins.extend(is_wanted.then_some((since, name)));
            }
        }
        self.search(cx);
        self.refill(cx);
        for (link, name) in self.fetcher.forget_silent(cx) {
            if !culprits.is_known(&name) {
                cx.blame(link, Fault::Useless);
            } else if self.wanted.contains_key(&name) {
                // It may be the only way to the proof, and may have failed to read it just then.
                self.fetcher.offer(link, name, false);
            }
        }
    }
}

/// Without the proof we would not shut this peer out, or somebody wants it.
fn is_needed(wanted: &BTreeMap<PeerId, Urgency>, culprits: &Culprits, name: &PeerId) -> bool {
    wanted.contains_key(name) || !culprits.is_known(name)
}

//! Who is expelled, and the gossip that brings every proof to every peer.
//!
//! A new proof is pushed towards the origins, and announced on every other link until a notice
//! names its culprit. Neighbours also compare tallies, which catches up a peer that was away.

mod announcing;
mod fetching;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use patchswarm_trust::{Conviction, PeerId};

use super::Suspensions;
use super::outbox::{Need, Outbox};
use crate::allowance::Allowance;
use crate::context::Context;
use crate::freshness::Routes;
use crate::rations::History;
use crate::wire::{LIST_MAX, Message, Tally};
use crate::{Event, Fault, LinkId, Output, Role, Time};

/// Names that one neighbour may have us remember before it has shown their proofs.
const CLAIMS_MAX: usize = 8 * LIST_MAX;

/// The same at an origin. The average link names 1,200 in a full launch's mass conviction, and a
/// name that is dropped is not heard again until the lists are compared, long after the deadline.
const ORIGIN_CLAIMS_MAX: usize = 64 * LIST_MAX;

/// Pages of our list that may wait for one neighbour: a whole launch's culprits, twice over.
const WANTED_PAGES_MAX: usize = 256;

/// Pushing saves a round trip a hop but sends most proofs twice, so in a mass conviction only the
/// first few of an interval are pushed.
const PUSHES_PER_INTERVAL: u32 = 6;

/// So many proofs on their way to us, while we relay one, are a backlog.
const RUSH_MIN: usize = 4;

/// Intervals between backlogs, so that attackers with tickets to spare cannot stop a download.
const RUSH_REST: u32 = 8;

pub(crate) struct Ledger {
    culprits: BTreeSet<PeerId>,
    /// The same, in the order that we list them.
    log: Vec<PeerId>,
    tally: Tally,
    /// How much of the log has been announced.
    announced: usize,
    /// How much of it is from earlier runs.
    inherited: usize,
    links: BTreeMap<LinkId, Gossip>,
    /// When each missing proof was first asked for, and of how many neighbours so far.
    asked: BTreeMap<PeerId, (Time, u32)>,
    listings: Allowance,
    glances: Allowance,
    delivered_at: Option<Time>,
    /// When we last began to relay a backlog.
    rushed_at: Option<Time>,
    pushes: Allowance,
    outbox: Outbox,
    /// Some neighbour was not told of a culprit, so it should soon see our tally.
    held_back: bool,
    /// Something changed that may let us ask or announce.
    stirred: bool,
    rest_until: Time,
}

#[derive(Default)]
struct Gossip {
    tally: Tally,
    /// When that last changed.
    tallied_at: Time,
    /// How much of its list we have seen.
    listed: u32,
    /// Whether we have also had a look at its end.
    glanced: bool,
    /// Culprits that it says it has proofs for.
    claims: VecDeque<PeerId>,
    owed: Vec<(PeerId, Time)>,
    delivered: usize,
    served: usize,
    /// Where the pages of our list that it waits for begin.
    wanted_pages: BTreeSet<u32>,
    listings: Allowance,
    announcements: Allowance,
}

impl Ledger {
    pub(crate) fn new(convicted: &[PeerId]) -> Self {
        let mut ledger = Self {
            culprits: BTreeSet::new(),
            log: Vec::new(),
            tally: Tally::default(),
            announced: 0,
            inherited: 0,
            links: BTreeMap::new(),
            asked: BTreeMap::new(),
            listings: Allowance::default(),
            glances: Allowance::default(),
            delivered_at: None,
            rushed_at: None,
            pushes: Allowance::default(),
            outbox: Outbox::default(),
            held_back: false,
            stirred: false,
            rest_until: Time::ZERO,
        };
        for &culprit in convicted {
            ledger.enter(culprit);
        }
        (ledger.announced, ledger.inherited) = (ledger.log.len(), ledger.log.len());
        ledger
    }

    pub(crate) fn contains(&self, peer: &PeerId) -> bool {
        self.culprits.contains(peer)
    }

    /// Whether we are the way out for a backlog of proofs, so that all else should wait.
    pub(crate) fn is_rushed(&self, cx: &Context) -> bool {
        self.rushed_at.is_some_and(|at| cx.now - at < cx.interval * 3 / 4)
    }

    pub(crate) fn tally(&self) -> Tally {
        self.tally
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.links.remove(&link);
        self.outbox.unlinked(link);
    }

    /// The only way to expel: it takes a verified proof. Says whether the culprit is news.
    /// One that `is_relayed` for those below us is pushed however many there are.
    pub(crate) fn convict(
        &mut self,
        cx: &mut Context,
        conviction: Conviction,
        push_to: &[LinkId],
        is_relayed: bool,
    ) -> bool {
        let culprit = conviction.culprit();
        if !self.enter(culprit) {
            return false;
        }
        if !push_to.is_empty()
            && (is_relayed || self.pushes.take(cx.now, PUSHES_PER_INTERVAL, cx.interval))
        {
            for &link in push_to {
                if self.links.get(&link).is_some_and(|gossip| !gossip.claims.contains(&culprit)) {
                    self.outbox.push(link, culprit, Need::Upward);
                }
            }
        }
        let has_rested = self.rushed_at.is_none_or(|at| cx.now - at > cx.interval * RUSH_REST);
        if is_relayed && !push_to.is_empty() && self.asked.len() >= RUSH_MIN && has_rested {
            self.rushed_at = Some(cx.now);
        }
        cx.outputs.push_back(Output::KeepProof(Box::new(conviction)));
        cx.report(Event::Expelled { culprit });
        true
    }

    /// This neighbour has sent a proof against `culprit`, whether or not we still needed it.
    pub(crate) fn delivered(&mut self, cx: &Context, link: LinkId, culprit: PeerId) {
        let Some(gossip) = self.links.get_mut(&link) else { return };
        if let Some(at) = gossip.owed.iter().position(|&(owed, _)| owed == culprit) {
            gossip.owed.remove(at);
            gossip.delivered += 1;
            // A slow uplink may owe much, and is at fault only if it stands still.
            gossip.owed.iter_mut().for_each(|(_, since)| *since = cx.now);
            self.delivered_at = Some(cx.now);
            self.stirred = true;
        }
        if !self.culprits.contains(&culprit) && gossip.claims.len() < CLAIMS_MAX {
            gossip.claims.push_front(culprit);
        }
    }

    /// Whether this neighbour has named many culprits, and proved none.
    pub(crate) fn is_swamped_by(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|it| it.claims.len() >= 2 * LIST_MAX && it.delivered == 0)
    }

    /// The newest of those that we do not shut out yet are asked for first.
    pub(crate) fn claimed(
        &mut self,
        cx: &Context,
        link: LinkId,
        culprits: Vec<PeerId>,
        suspensions: &Suspensions,
    ) {
        let Some(gossip) = self.links.get_mut(&link) else { return };
        let most = if cx.role == Role::Origin { ORIGIN_CLAIMS_MAX } else { CLAIMS_MAX };
        let room = most - gossip.claims.len();
        for peer in culprits.into_iter().filter(|peer| !self.culprits.contains(peer)).take(room) {
            match suspensions.holds(&peer) {
                true => gossip.claims.push_back(peer),
                false => gossip.claims.push_front(peer),
            }
        }
        self.stirred = true;
    }

    pub(crate) fn tallied(&mut self, cx: &Context, link: LinkId, tally: Tally) {
        if let Some(gossip) = self.links.get_mut(&link) {
            if std::mem::replace(&mut gossip.tally, tally) != tally {
                gossip.tallied_at = cx.now;
            }
            self.stirred |= tally != self.tally || gossip.listed != tally.count;
        }
    }

    pub(crate) fn list(&mut self, cx: &mut Context, link: LinkId, from: u32) {
        let pages = 2 + (self.log.len() / LIST_MAX) as u32;
        if let Some(gossip) = self.links.get_mut(&link)
            && gossip.wanted_pages.len() < WANTED_PAGES_MAX
            && gossip.listings.take(cx.now, pages, cx.interval)
        {
            gossip.wanted_pages.insert(from);
            self.send_pages(cx);
        }
    }

    /// The oldest link goes first, since attackers who keep coming back always ask for everything.
    fn send_pages(&mut self, cx: &mut Context) {
        for (&link, gossip) in &mut self.links {
            while cx.uplink.has(cx.now, History::Names)
                && let Some(from) = gossip.wanted_pages.pop_last()
            {
                let page = self.log.iter().skip(from as usize).take(LIST_MAX);
                let culprits: Vec<PeerId> = page.copied().collect();
                cx.uplink.spend(History::Names, size_of_val(&culprits[..]));
                cx.send(link, Message::Convicted(culprits));
            }
        }
    }

    /// Nobody needs a proof more than twice, so asking again and again cannot fill our uplink.
    pub(crate) fn serve(
        &mut self,
        link: LinkId,
        culprit: PeerId,
        suspensions: &Suspensions,
        (is_nearer, origins): (bool, &[LinkId]),
    ) {
        let Some(gossip) = self.links.get_mut(&link) else { return };
        if self.culprits.contains(&culprit) && gossip.served < 2 * self.log.len() {
            gossip.served += 1;
            let need = match suspensions.is_named(&culprit) {
                true => Need::Named,
                // Origins tell each other, so one of them is enough.
                false
                    if is_nearer
                        && !origins.iter().any(|&to| self.outbox.has_sent(to, &culprit)) =>
                {
                    Need::Upward
                }
                false => Need::Unnamed,
            };
            self.outbox.push(link, culprit, need);
        }
    }

    /// Our uplink carries so many `blocks` an interval.
    pub(crate) fn send_proofs(&mut self, cx: &mut Context, blocks: u32) {
        self.outbox.send(cx, blocks);
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        for (&link, gossip) in &self.links {
            if gossip.owed.first().is_some_and(|&(_, at)| cx.now - at > cx.interval * 6) {
                cx.blame(link, Fault::Useless);
            }
        }
        self.send_pages(cx);
        self.asked.retain(|_, &mut (at, _)| cx.now - at < cx.interval * 4);
        self.stirred = true;
    }

    /// Announces and asks, with a downlink on which packets `queue` for so long.
    /// Says whether neighbours should hear our new tally soon.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        routes: &Routes,
        suspensions: &Suspensions,
        queue: Duration,
    ) -> bool {
        if self.due_at().is_none_or(|due| cx.now < due) {
            return false;
        }
        self.stirred = false;
        self.announce(cx, routes, suspensions);
        self.ask(cx, suspensions, queue);
        self.compare_lists(cx, routes, suspensions);
        !self.is_catching_up(cx) && std::mem::take(&mut self.held_back)
    }

    /// When [`Self::advance`] next has something to do.
    pub(crate) fn due_at(&self) -> Option<Time> {
        self.stirred.then_some(self.rest_until)
    }

    fn enter(&mut self, culprit: PeerId) -> bool {
        if !self.culprits.insert(culprit) {
            return false;
        }
        self.log.push(culprit);
        self.asked.remove(&culprit);
        self.tally.count += 1;
        let hash = blake3::hash(&culprit.0);
        self.tally.sum.iter_mut().zip(hash.as_bytes()).for_each(|(sum, byte)| *sum ^= byte);
        self.stirred = true;
        true
    }
}

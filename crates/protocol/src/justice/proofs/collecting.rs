//! A player collects the proofs that nobody is waiting for, so that no later partition or lost disk
//! can make it let a culprit in again.
//!
//! It asks for one at a time, and only while its line and its processor are idle. A few new proofs
//! cannot wait for that, since so few disks hold them. They are collected eagerly.
//! A request is only a wish: nothing is owed or searched for on its account.

use patchswarm_trust::PeerId;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Proofs;
use super::lacked::Lacked;
use crate::context::Context;
use crate::freshness::Routes;
use crate::justice::Culprits;
use crate::random::jitter;
use crate::time::Allowance;
use crate::wire::Message;
use crate::{LinkId, Time};

/// A player collects until it holds so many proofs: a whole launch's, in 50 MB. Where tickets are
/// free, so are proofs, and they must not fill its disk.
const COLLECTED_MAX: usize = 16_384;

/// Proofs that may be collected eagerly: so many at once, and one more for each interval. That is
/// whether or not the downlink is full, of an origin first, and again of another after a quarter of an interval.
const EAGER_MAX: u32 = 32;

/// For how many intervals after a culprit is listed.
const EAGER_INTERVALS: u32 = 4;

/// After so many requests in vain, an eager player asks a neighbour that is nearer to the origins: it may
/// be the only way there for all the others. It does not always ask those, since they may be colluders.
const MISSES_MAX: u8 = 2;

#[derive(Default)]
pub(super) struct Collection {
    lacked: Lacked,
    ask_at: Time,
    /// The last two neighbours that we asked, the latest first, and the proof that we named to each.
    asked: [Option<(LinkId, PeerId)>; 2],
    /// One of those that has sent it since. It is asked again, so the quicker of two keeps its turn.
    giver: Option<LinkId>,
    /// Requests in a row that have not been answered, counted from the last to a nearer neighbour.
    misses: u8,
    /// The neighbour that brought the latest word of a culprit. Of the nearer ones it is asked first:
    /// anyone can claim a short route, but this one has shown that evidence comes through it.
    informant: Option<LinkId>,
    eager: Allowance,
    eager_until: Time,
}

impl Collection {
    /// The newest go first: theirs are the proofs that few disks hold yet.
    pub(super) fn listed(&mut self, cx: &Context, names: &[PeerId], from: Option<LinkId>) {
        if !names.is_empty() {
            self.informant = from;
        }
        self.eager_until = cx.now + cx.interval * EAGER_INTERVALS;
        if self.lacked.len() == 0 || self.is_eager(cx) {
            self.ask_at = cx.now;
        }
        let room = COLLECTED_MAX - self.lacked.len();
        names.iter().take(room).for_each(|&name| self.lacked.push_front(cx, name));
    }

    fn is_eager(&self, cx: &Context) -> bool {
        cx.now < self.eager_until && self.eager.has(cx.now, EAGER_MAX, cx.interval * EAGER_MAX)
    }

    /// Only a proof that has come counts as eager, or colluders could use that up by sending none.
    pub(super) fn received(
        &mut self,
        cx: &Context,
        link: LinkId,
        culprit: PeerId,
        is_collected: bool,
    ) {
        if is_collected && self.is_eager(cx) {
            self.eager.charge(cx.now, cx.interval);
        }
        let heeded = if self.is_eager(cx) { &self.asked[..] } else { &self.asked[..1] };
        if heeded.contains(&Some((link, culprit))) {
            self.giver = Some(link);
        }
    }
}

impl Proofs {
    /// Asks a neighbour for a proof that we lack. If that does not come, it comes up again later, for another.
    pub(crate) fn collect(
        &mut self,
        cx: &mut Context,
        culprits: &Culprits,
        routes: &Routes,
        is_idle: bool,
    ) {
        let is_eager = self.collection.is_eager(cx);
        let Collection { lacked, ask_at, asked, giver, misses, informant, .. } =
            &mut self.collection;
        let is_due = cx.now >= *ask_at || (giver.is_some() && self.wanted.is_empty());
        if !(is_due && (is_eager || is_idle)) || culprits.count_proven() >= COLLECTED_MAX {
            return;
        }
        let name = loop {
            let Some(name) = lacked.pop_due(cx) else { return };
            if !culprits.is_proven(&name) {
                // It may be on its way for an interval, but hardly ever is.
                lacked.push_back(cx, name, cx.now + cx.interval / if is_eager { 4 } else { 1 });
                if !self.wanted.contains_key(&name) {
                    break name;
                }
            }
        };
        let last_asked = asked[0].map(|(link, _)| link);
        let giver = giver.take();
        // Sources have every proof, but seeders may be colluders, and an origin may be busy.
        let others = self.links.iter().filter(|(link, _)| Some(**link) != last_asked);
        let origins = others.clone().filter(|(_, it)| it.is_origin && is_eager).map(|it| *it.0);
        let sources = others.clone().filter(|(_, it)| it.is_source && is_eager).map(|it| *it.0);
        let looks_up = is_eager && *misses >= MISSES_MAX;
        let nearer = others.map(|it| *it.0).filter(|&it| looks_up && routes.is_nearer(cx, it));
        let mut nearer = Vec::from_iter(nearer);
        if let Some(informant) = informant.take_if(|it| giver.is_none() && nearer.contains(it)) {
            nearer = vec![informant];
        }
        let link = giver
            .or_else(|| origins.choose(&mut cx.rng.evidence))
            .or_else(|| nearer.choose(&mut cx.rng.evidence).copied())
            .or_else(|| sources.choose(&mut cx.rng.evidence).filter(|_| cx.rng.evidence.random()))
            .or_else(|| self.links.keys().copied().choose(&mut cx.rng.evidence));
        *misses = if giver.is_some() || looks_up { 1 } else { misses.saturating_add(1) };
        *ask_at = cx.now + jitter(&mut cx.rng.evidence, cx.interval / if is_eager { 4 } else { 2 });
        *asked = [link.map(|link| (link, name)), asked[usize::from(link == last_asked)]];
        link.into_iter().for_each(|link| cx.send(link, Message::CollectProofs(vec![name])));
    }
}

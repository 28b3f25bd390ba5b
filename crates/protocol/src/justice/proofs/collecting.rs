//! A player collects the proofs that nobody is waiting for, so that no later partition or lost disk
//! can make it let a culprit in again.
//!
//! Both ends give this a small share of their lines, and every other proof comes out of that share
//! first. Where both lines and our processor have room, proofs also follow each other one at a time.
//! A few new proofs cannot wait for that, since so few disks hold them. They are collected eagerly.
//! A request is only a wish: nothing is owed or searched for on its account.

use patchswarm_trust::PeerId;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Proofs;
use super::lacked::Lacked;
use super::share::Share;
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

/// The most proofs in one request, of which there are two in an interval.
pub(super) const WISHES_MAX: usize = 64;

/// Proofs that may be asked for eagerly: so many at once, and one more for each interval. That is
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
    /// The neighbour that we last asked, and the last proof that we named to it.
    asked: Option<(LinkId, PeerId)>,
    /// That proof has come.
    is_answered: bool,
    /// Requests in a row that have not been answered, counted from the last to a nearer neighbour.
    misses: u8,
    /// The neighbour that brought the latest word of a culprit. Of the nearer ones it is asked first:
    /// anyone can claim a short route, but this one has shown that evidence comes through it.
    informant: Option<LinkId>,
    downlink: Share,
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

    /// Only a new proof counts, or a neighbour could use up the share by repeating one.
    pub(super) fn received(&mut self, cx: &Context, link: LinkId, culprit: PeerId) {
        self.downlink.charge(cx);
        self.is_answered |= self.asked == Some((link, culprit));
    }
}

impl Proofs {
    pub(crate) fn collects_eagerly(&self, cx: &Context) -> bool {
        self.collection.is_eager(cx)
    }

    /// Asks a neighbour for some of the proofs that we lack. Those that it does not send come up
    /// again later, for another. Our downlink has lately carried so many `blocks` in an interval.
    /// If that or our processor `is_busy`, we keep to the share.
    pub(crate) fn collect(
        &mut self,
        cx: &mut Context,
        culprits: &Culprits,
        routes: &Routes,
        blocks: u32,
        is_busy: bool,
    ) {
        let is_eager = self.collection.is_eager(cx);
        let Collection {
            lacked,
            ask_at,
            asked,
            is_answered,
            misses,
            informant,
            downlink,
            eager,
            ..
        } = &mut self.collection;
        downlink.set_carried(cx, blocks);
        let goes_on = *is_answered && (is_eager || !is_busy) && self.wanted.is_empty();
        if (cx.now < *ask_at && !goes_on) || culprits.count_proven() >= COLLECTED_MAX {
            return;
        }
        let room = downlink.room(cx).max(usize::from(goes_on || is_eager));
        let mut names = Vec::new();
        while names.len() < room.min(WISHES_MAX)
            && let Some(name) = lacked.pop_due(cx)
        {
            if !culprits.is_proven(&name) {
                // It may be on its way for an interval, but hardly ever is.
                lacked.push_back(cx, name, cx.now + cx.interval / if is_eager { 4 } else { 1 });
                names.extend((!self.wanted.contains_key(&name)).then_some(name));
            }
        }
        let Some(&last) = names.last() else { return };
        if is_eager {
            eager.charge(cx.now, cx.interval * names.len() as u32);
            eager.forgive_beyond(cx.now, cx.interval * EAGER_MAX);
        }
        let last_asked = asked.map(|(link, _)| link);
        let giver = last_asked.filter(|_| std::mem::take(is_answered));
        // Sources have every proof, but seeders may be colluders, and an origin may be busy.
        let others = self.links.iter().filter(|(link, _)| Some(**link) != last_asked);
        let origins = others.clone().filter(|(_, it)| it.is_origin && is_eager).map(|it| *it.0);
        let sources = others.clone().filter(|(_, it)| it.is_source).map(|it| *it.0);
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
        *asked = link.map(|link| (link, last));
        link.into_iter().for_each(|link| cx.send(link, Message::CollectProofs(names.clone())));
    }
}

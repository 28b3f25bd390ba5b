//! Players behind one router share a downlink, so each fetches its own part of the patch through it,
//! and takes the rest from the others.
//!
//! Each generation puts the housemates in an order of its own, and the first fetches it. Those who
//! have begun it lead, and the rest is drawn from their keys. So they agree without a word, and one that comes or goes moves only its own part.
//! A player waits for the others only while they bring it more than it got from outside. Otherwise it
//! takes on the generations for which it is second, then up to fourth, and so on. A housemate that
//! is slow or hostile thus costs a few intervals, and only one of the rest steps in for it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_pacing::SlimMap;
use patchswarm_trust::{Manifest, PeerId};

use super::FULL;
use super::recent::Recent;
use super::supplier::Supplier;
use crate::context::Context;
use crate::{LinkId, Time, lots};

/// A housemate can offer a block within so many intervals of getting it: one for the key, and one to say so.
const PATIENCE_INTERVALS: u32 = 2;

/// In a party it is also given the time that a generation takes us from outside, up to so many intervals.
const GENERATION_INTERVALS_MAX: u32 = 30;

/// With so many housemates, only whole generations are taken from them. Each fetches so slowly that
/// every block would otherwise need a request and a tag page of its own, and the pages cross the router.
const PARTY_MIN: usize = 4;

/// Lots make uneven parts. So one whose part is done begins any for which it is among the first so many.
const HELPERS: usize = 8;

/// An honest housemate seldom has nothing new for so many requests in a row.
const MISSES_MAX: u32 = 8;

#[derive(Default)]
pub(super) struct Household {
    own: u64,
    /// In a game's swarm, where housemates may number the objects differently.
    catalogue: Option<Arc<Manifest>>,
    /// Those that we count on, and what each one's lots are drawn from.
    housemates: Vec<(LinkId, u64)>,
    /// Those that owed or refused us blocks while we were kept waiting.
    slow: BTreeSet<LinkId>,
    /// How often we have doubled our part, and when we last did or lived alone.
    doublings: u32,
    doubled_at: Time,
    /// The rest would come sooner from outside than a housemate could pass it on.
    is_ending: bool,
    /// Somebody outside owes us blocks.
    is_fetching: bool,
    from_housemates: Recent,
    /// Blocks from outside, and for how long any have been owed.
    from_outside: (u32, Duration),
    /// How long a housemate may take over a generation.
    generation_time: Duration,
    ticked_at: Time,
}

impl Household {
    pub(super) fn count_block(&mut self, now: Time, sender: &Supplier) {
        match sender.is_local {
            true => self.from_housemates.add(now),
            false => self.from_outside.0 = self.from_outside.0.saturating_add(1),
        }
    }

    /// Says whether our part may have grown, if so many blocks are `missing`.
    pub(super) fn tick(
        &mut self,
        cx: &Context,
        suppliers: &SlimMap<LinkId, Supplier>,
        missing: u32,
    ) -> bool {
        let is_fetching =
            suppliers.values().any(|it| !it.is_local && it.owed() > 0 && !it.is_cancelled());
        let span = cx.now - std::mem::replace(&mut self.ticked_at, cx.now);
        self.from_outside.1 += span * u32::from(is_fetching);
        let (blocks, time) = self.from_outside;
        self.generation_time =
            (time * FULL.into() / blocks.max(1)).min(cx.interval * GENERATION_INTERVALS_MAX);
        let patience = cx.interval * PATIENCE_INTERVALS + self.pause();
        self.from_housemates.keep(cx.now, patience);
        let from_outside_in =
            |span: Duration| f64::from(blocks) * span.div_duration_f64(time.max(cx.interval / 20));

        if self.housemates.is_empty() || missing == 0 {
            self.doubled_at = cx.now;
        }
        let is_kept_waiting = !is_fetching
            && cx.now - self.doubled_at >= patience
            && f64::from(self.from_housemates.count()) <= from_outside_in(patience);
        if is_kept_waiting {
            self.doublings = self.doublings.saturating_add(1);
            self.doubled_at = cx.now;
            let is_slow = |it: &Supplier| it.is_local && (it.owed() > 0 || it.misses >= MISSES_MAX);
            self.slow.extend(suppliers.iter().filter(|(_, it)| is_slow(it)).map(|(link, _)| link));
        }
        self.slow.retain(|link| suppliers.contains_key(link));

        let counted = suppliers.iter().filter(|(link, it)| {
            it.is_local && it.serving && it.stalls == 0 && !self.slow.contains(link)
        });
        let housemates = Vec::from_iter(counted.map(|(&link, it)| (link, seed(&it.peer))));
        let is_ending = f64::from(missing) <= from_outside_in(cx.interval);
        let has_changed = is_kept_waiting
            || housemates != self.housemates
            || (is_ending, is_fetching) != (self.is_ending, self.is_fetching);
        let was_shared = !self.housemates.is_empty();
        self.catalogue =
            (cx.manifest.has_game_swarm() && !housemates.is_empty()).then(|| cx.manifest.clone());
        (self.own, self.housemates) = (seed(&cx.id), housemates);
        (self.is_ending, self.is_fetching) = (is_ending, is_fetching);
        has_changed && was_shared
    }

    /// For how long no blocks may come though all is well.
    pub(super) fn pause(&self) -> Duration {
        self.generation_time * u32::from(self.is_party())
    }

    fn is_party(&self) -> bool {
        self.housemates.len() >= PARTY_MIN && self.places() <= PARTY_MIN
    }

    fn places(&self) -> usize {
        1 << self.doublings.min(u16::BITS)
    }

    /// What this supplier may be asked for, in the order to try. `None` stands for anything.
    pub(super) fn parts(&self, supplier: &Supplier) -> impl Iterator<Item = Option<Part<'_>>> {
        let outside =
            |places, untouched| Part::Outside { household: self, places: (places, untouched) };
        let (count, places) = (self.housemates.len(), self.places());
        let helpers = if self.is_fetching { 1 } else { HELPERS };
        let last = match supplier.is_local {
            _ if self.is_ending => None,
            true => self.is_party().then_some(Part::Whole),
            false => (places <= 2 * count).then(|| outside(places, places.max(helpers))),
        };
        let has_first = !supplier.is_local && count > 0;
        has_first.then(|| Some(outside(1, 1))).into_iter().chain([last])
    }
}

/// Some of the generations.
#[derive(Clone, Copy)]
pub(super) enum Part<'a> {
    /// Those that no housemate holds whole, and for which we are in one of the first so many places.
    /// The second figure is for those that nobody has begun.
    Outside { household: &'a Household, places: (usize, usize) },
    /// Those that the supplier holds whole.
    Whole,
}

impl Part<'_> {
    /// Whether to ask this supplier for the generation, which we may have `begun`.
    pub(super) fn contains(
        self,
        suppliers: &SlimMap<LinkId, Supplier>,
        supplier: &Supplier,
        generation: u32,
        begun: bool,
    ) -> bool {
        let Self::Outside { household: Household { own, housemates, catalogue, .. }, places } =
            self
        else {
            return supplier.rank(generation) == FULL;
        };
        let object = catalogue.as_ref().and_then(|it| it.object(generation));
        let lot = object.map_or(generation.into(), |it| lots::first_word(&it.hash.0));
        let place = |seed: u64, begun: bool| (!begun, lots::mix(seed ^ lot));
        let (own, mut ahead, mut is_begun) = (place(*own, begun), 0, begun);
        housemates.iter().all(|(link, seed)| {
            let rank = suppliers.get(link).map_or(0, |it| it.rank(generation));
            ahead += usize::from(place(*seed, rank > 0) < own);
            is_begun |= rank > 0;
            rank < FULL && ahead < if is_begun { places.0 } else { places.1 }
        })
    }
}

fn seed(peer: &PeerId) -> u64 {
    lots::first_word(&peer.0)
}

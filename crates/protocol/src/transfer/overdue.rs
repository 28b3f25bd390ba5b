//! Blocks that no key judges in time: which are put to a holder, and what gives if they fill the memory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::partial::Waiting;
use super::{BUDGET_MIB, FULL, Gate, Inventory};
use crate::context::Context;
use crate::store::Held;
use crate::{Arrival, Event, Time, Unjudged, Verdict};

/// Eighths of an interval after which a block is overdue. A key is due within eight. One that came just
/// after the block may have been public, so then the next is needed. While none come, a block waits only
/// for others to share its audit.
const PATIENCE: u32 = 9;
const PATIENCE_ONCE_TRIED: u32 = 11;
const PATIENCE_WITHOUT_KEYS: u32 = 2;

/// Eighths of an interval after the last key, from which we take it that none come.
const KEYLESS_AFTER: u32 = 10;

/// Intervals with keys after which nobody can have the release of a block that we no longer want, and that has no verdict.
const UNSERVED_INTERVALS: u32 = 4;

/// How long a block may wait: before it has been tried against a key, and afterwards.
fn patience(cx: &Context, key_age: Duration) -> [Duration; 2] {
    let span = |eighths| cx.interval / 8 * eighths + cx.workload.grace();
    match key_age > span(KEYLESS_AFTER) {
        true => [PATIENCE_WITHOUT_KEYS; 2].map(span),
        false => [PATIENCE, PATIENCE_ONCE_TRIED].map(span),
    }
}

impl Gate {
    /// When the first of the blocks that wait will be overdue, or was, unless keys stop coming.
    pub(crate) fn overdue_at(
        &self,
        cx: &Context,
        inventory: &Inventory,
        key_age: Duration,
    ) -> Option<Time> {
        let (unvetted, mut oldest) =
            (self.auditable(inventory).filter(|it| !it.is_vetted), [None; 2]);
        for it in unvetted {
            let oldest: &mut Option<Time> = &mut oldest[usize::from(it.was_tried())];
            *oldest = Some(oldest.map_or(it.since, |since| since.min(it.since)));
        }
        let due = oldest.into_iter().zip(patience(cx, key_age));
        due.filter_map(|(since, patience)| Some(since? + patience)).min()
    }

    /// The generations in which a block is overdue, with all that wait there and whether each is.
    pub(crate) fn overdue<'a>(
        &'a self,
        cx: &Context,
        inventory: &'a Inventory,
        key_age: Duration,
    ) -> BTreeMap<u32, Vec<(&'a Held, bool)>> {
        let patience = patience(cx, key_age);
        let is_overdue = |it: &Waiting| {
            cx.now - it.since > patience[usize::from(it.was_tried())] && !it.is_vetted
        };
        let generation = |it: &Waiting| it.held.header().generation();
        let late = self.auditable(inventory).filter(|it| is_overdue(it)).map(generation);
        let (late, mut overdue) = (BTreeSet::from_iter(late), BTreeMap::<u32, Vec<_>>::new());
        if !late.is_empty() {
            for it in self.auditable(inventory).filter(|it| late.contains(&generation(it))) {
                overdue.entry(generation(it)).or_default().push((&it.held, is_overdue(it)));
            }
        }
        overdue
    }

    /// The waiting blocks that a proof could be made of.
    pub(crate) fn answerable<'a>(
        &'a self,
        inventory: &'a Inventory,
    ) -> impl Iterator<Item = &'a Held> {
        self.auditable(inventory).map(|it| &it.held)
    }

    /// What we read of this block is wrong: as it `was_signed`, or else because it has rotted.
    pub(crate) fn refuted(
        &mut self,
        cx: &mut Context,
        (generation, arrival): (u32, Arrival),
        was_signed: bool,
        inventory: &mut Inventory,
    ) {
        if inventory.open.get(&generation).is_some_and(|partial| partial.locked) {
            return;
        }
        if was_signed && self.remove(generation, arrival, inventory) {
            let (arrivals, gate) = (vec![arrival], crate::Gate::Source);
            cx.report(Event::Check { arrivals, gate, verdict: Verdict::Fail });
        }
        // One that has left its slot meanwhile may be sound, and another's bytes were read.
        let slotted = inventory.partial(generation).into_iter().flat_map(|it| it.waiting());
        if slotted.map(|it| it.held.arrival()).any(|it| it == arrival) {
            self.remove(generation, arrival, inventory);
            cx.report(Event::Drop { arrival, why: Unjudged::Rotted });
        }
    }

    /// A block that we asked for waits for its verdict, and requests wait for room. But only more blocks
    /// can finish the download, or clear good blocks that add nothing. So if spares have held it up for
    /// an interval while a neighbour `has_offers`, some go to the shelf. They go by lot, so that no signer
    /// can choose which are lost if that is full too.
    pub(crate) fn make_room(
        &mut self,
        cx: &mut Context,
        inventory: &mut Inventory,
        has_offers: bool,
    ) {
        while self.is_crowded(cx)
            && let Some(unasked) = self.spares.iter().rfind(|it| !it.asked)
        {
            self.drop_spare(cx, unasked.held.arrival());
        }
        let is_held_up = has_offers
            && self.is_crowded(cx)
            && (self.in_memory() > cx.blocks_in_mib(BUDGET_MIB) * 3 / 4
                || inventory.open.values().any(|partial| partial.mismatched));
        self.held_up_since = is_held_up.then(|| self.held_up_since.unwrap_or(cx.now));
        if !self.shelf.is_busy && self.held_up_since.is_some_and(|at| cx.now - at > cx.interval) {
            let (now, age_min, excess) = (cx.now, cx.interval * 2, self.excess_spares(cx));
            let may_go = self
                .spares
                .iter()
                .filter(|it| now - it.since > age_min && !self.hash.is_evidence(it.held.arrival()));
            let chosen = may_go.map(|it| it.held.clone()).sample(&mut cx.rng.download, excess);
            self.shelve(cx, chosen, inventory);
        }
    }

    /// Lets go of the blocks that we no longer want, once neither pages nor holders are to be had for them.
    /// Without keys that cannot be told, so they stay, unless they leave the download no generation to open.
    pub(crate) fn give_up_unserved(&mut self, cx: &mut Context, inventory: &mut Inventory) {
        if cx.lacks_keys {
            self.keyless_at = cx.now;
        }
        let is_old = |since| cx.now - since > cx.interval * UNSERVED_INTERVALS;
        let name = |it: &Waiting| (it.held.header().generation(), it.held.arrival());
        let may_go = |it: &&Waiting| {
            is_old(it.since) && !it.on_trial && !self.deferred.contains(&it.held.arrival())
        };
        let (lost, why): (Vec<_>, _) = if is_old(self.keyless_at) {
            let spares = self.spares.iter().filter(|it| inventory.is_left_out(name(it).0));
            (
                inventory.in_retired().chain(spares).filter(may_go).map(name).collect(),
                Unjudged::Unserved,
            )
        } else if inventory.is_at_the_cap() {
            (
                inventory.in_retired().filter(may_go).take(FULL.into()).map(name).collect(),
                Unjudged::OverQuota,
            )
        } else {
            return;
        };
        for (generation, arrival) in lost {
            self.remove(generation, arrival, inventory);
            cx.report(Event::Drop { arrival, why });
        }
    }

    pub(super) fn drop_spare(&mut self, cx: &mut Context, arrival: Arrival) {
        if self.spares.extract_if(.., |it| it.held.arrival() == arrival).next().is_some() {
            cx.report(Event::Drop { arrival, why: Unjudged::OverQuota });
        }
    }

    /// An origin's blocks are left out, since nothing convicts one.
    fn auditable<'a>(&'a self, inventory: &'a Inventory) -> impl Iterator<Item = &'a Waiting> {
        inventory.slotted().chain(&self.spares).filter(|it| it.held.header().ticket().is_some())
    }
}

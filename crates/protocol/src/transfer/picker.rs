//! Which generation to ask a neighbour for.

use patchswarm_pacing::SlimMap;
use rand::RngExt;

use super::household::{Household, Part};
use super::partial::Partial;
use super::supplier::{Supplier, are_sources_scarce};
use super::{FULL, Inventory};
use crate::context::Context;
use crate::{LinkId, Role};

/// Untouched generations compared when looking for the rarest.
const RARITY_SAMPLE: usize = 48;

/// With this many generations unfinished, a source is asked to finish one, not to start another.
const UNFINISHED_MAX: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct Picker<'a> {
    pub(super) inventory: &'a Inventory,
    pub(super) suppliers: &'a SlimMap<LinkId, Supplier>,
    /// For each generation, the sum of the ranks of neighbours that hold part of the patch.
    pub(super) supply: &'a [u32],
    /// A generation that the hash gate wants from one sender only.
    pub(super) reserved: Option<u32>,
    /// If it is set, only our own part of the patch is picked.
    pub(super) part: Option<Part<'a>>,
    /// Fewer blocks than this are asked of a partial holder only if it has nothing better.
    pub(super) least: u8,
}

/// Up to this many blocks of this generation.
#[derive(Clone, Copy)]
pub(super) struct Pick {
    pub(super) generation: u32,
    pub(super) blocks: u8,
}

impl Picker<'_> {
    pub(super) fn pick(
        &self,
        cx: &mut Context,
        supplier: &Supplier,
        household: &Household,
    ) -> Option<Pick> {
        household.parts(supplier).find_map(|part| {
            let picker = Picker { part, ..*self };
            let any = (self.least > 1).then_some(Picker { least: 1, ..picker });
            picker.best(cx, supplier).or_else(|| any?.best(cx, supplier))
        })
    }

    /// Finishes what is started where it can. A source's uplink is the only way in for what the
    /// neighbourhood lacks, so it goes to that first.
    fn best(&self, cx: &mut Context, supplier: &Supplier) -> Option<Pick> {
        let unfinished =
            || self.inventory.open.iter().filter(|(_, partial)| partial.covered() < FULL);
        if let Some(pick) = self.unsent(supplier) {
            return Some(pick);
        }
        if let Some(pick) = self.warm(cx, supplier, unfinished().count()) {
            return Some(pick);
        }
        let helped = unfinished().filter_map(|(&generation, partial)| {
            let blocks = self.gain(supplier, generation, partial);
            let scarce = self.supply[generation as usize] <= u32::from(partial.filled());
            let is_enough =
                blocks >= self.least || (blocks > 0 && supplier.rank(generation) == FULL);
            is_enough.then_some(((scarce, partial.covered()), Pick { generation, blocks }))
        });
        let Some(((scarce, _), started)) = helped.max_by_key(|&(key, _)| key) else {
            return self.rarest(cx, supplier);
        };
        let source = supplier.role != Role::Player && supplier.whole;
        let players_have_all =
            || self.suppliers.values().any(|s| s.whole && s.role == Role::Player);
        if source && !scarce && unfinished().count() < UNFINISHED_MAX && !players_have_all() {
            let unseen =
                self.rarest(cx, supplier).filter(|pick| self.supply[pick.generation as usize] == 0);
            return unseen.or(Some(started));
        }
        Some(started)
    }

    /// What a source says that nobody has yet, if that is what the neighbourhood is short of.
    fn unsent(&self, supplier: &Supplier) -> Option<Pick> {
        let (generation, unsent) = supplier.unsent?;
        if !are_sources_scarce(self.suppliers) {
            return None;
        }
        let room = self.room(supplier, generation);
        Some(Pick { generation, blocks: room.min(unsent) }).filter(|pick| pick.blocks > 0)
    }

    /// A generation that the supplier can mix without going to its disk: one that we have started
    /// if there is one, and a new one only while few are `unfinished`.
    fn warm(&self, cx: &Context, supplier: &Supplier, unfinished: usize) -> Option<Pick> {
        let picks = supplier.warm.at(cx.now).iter().filter_map(|&generation| {
            let covered = self.inventory.open.get(&generation).map(Partial::covered);
            let blocks = self.room(supplier, generation);
            let is_wanted = blocks > 0 && (covered.is_some() || unfinished < UNFINISHED_MAX);
            is_wanted.then_some((covered, Pick { generation, blocks }))
        });
        picks.max_by_key(|&(covered, _)| covered).map(|(_, pick)| pick)
    }

    /// How many blocks the supplier might add to a generation that it has named, open or not.
    fn room(&self, supplier: &Supplier, generation: u32) -> u8 {
        match self.inventory.open.get(&generation) {
            Some(partial) => self.gain(supplier, generation, partial),
            None if self.inventory.may_open() && self.is_new(supplier, generation) => {
                supplier.rank(generation)
            }
            None => 0,
        }
    }

    fn is_new(&self, supplier: &Supplier, generation: u32) -> bool {
        self.inventory.is_untouched(generation) && self.may_pick(supplier, generation, 0)
    }

    /// We hold, or have asked for, so many of its blocks.
    fn may_pick(&self, supplier: &Supplier, generation: u32, held: u8) -> bool {
        self.reserved != Some(generation)
            && (!self.inventory.is_doubted(generation) || supplier.rank(generation) == FULL)
            && self
                .part
                .is_none_or(|part| part.contains(self.suppliers, supplier, generation, held > 0))
    }

    /// How many blocks the supplier might add to an open generation.
    fn gain(&self, supplier: &Supplier, generation: u32, partial: &Partial) -> u8 {
        let rank = supplier.rank(generation);
        if rank == 0 || !self.may_pick(supplier, generation, partial.covered()) {
            return 0;
        }
        // A mix from a larger space than all that we have and expect is sure to be new.
        let sure = rank.saturating_sub(partial.covered());
        if rank == FULL {
            return sure;
        }
        // Otherwise it depends on the subspaces, which the request's gaps let the sender compare.
        // They say nothing of blocks still on their way from another partial holder.
        let untried = rank.saturating_sub(supplier.drained.get(&generation).copied().unwrap_or(0));
        let is_idle_guess = rank <= partial.filled() && supplier.no_guess_until.is_some();
        // Housemates mostly hold the very same blocks, and trying all of them would be most of the work.
        let is_in_vain = supplier.is_local && supplier.misses > 0;
        if untried <= sure || is_idle_guess || is_in_vain || self.is_recoding(generation) {
            return sure;
        }
        // Each gap is 32 bytes, so one that has just had nothing is asked for little.
        let most = if supplier.misses > 0 { sure.max(2) } else { FULL };
        untried.min(FULL - partial.covered()).min(most)
    }

    fn is_recoding(&self, generation: u32) -> bool {
        let mut requests = self.suppliers.values().flat_map(|supplier| &supplier.requests);
        requests.any(|request| request.generation == generation && request.recoded)
    }

    fn rarest(&self, cx: &mut Context, supplier: &Supplier) -> Option<Pick> {
        if !self.inventory.may_open() {
            return None;
        }
        let count = cx.generations();
        let start = cx.rng.download.random_range(0..count);
        let candidates = (start..count).chain(0..start).filter(|&generation| {
            supplier.rank(generation) >= self.least && self.is_new(supplier, generation)
        });
        // Ties are broken by chance: the first after a long gap would be everyone's choice.
        let rarity =
            |&generation: &u32| (self.supply[generation as usize], cx.rng.download.random::<u8>());
        let generation = candidates.take(RARITY_SAMPLE).min_by_key(rarity)?;
        Some(Pick { generation, blocks: supplier.rank(generation) })
    }
}

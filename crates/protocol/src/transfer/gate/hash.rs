//! Releasing generations by their hash when keys do not come, and what follows if the hash fails.

use bytes::Bytes;
use patchswarm_trust::PeerId;

use super::{Consequence, Gate};
use crate::context::Context;
use crate::store::{Haste, Held, Place, Solved, Task};
use crate::transfer::partial::{Partial, Waiting};
use crate::transfer::picker::Pick;
use crate::transfer::supplier::Supplier;
use crate::transfer::{FULL, Inventory};
use crate::{Arrival, Event, Time, Unjudged, Verdict};

/// A refetch that nobody can supply in this many intervals makes way for the next.
const REFETCH_LIFE: u32 = 8;

#[derive(Default)]
pub(in crate::transfer) struct HashGate {
    refetch: Option<Refetch>,
}

/// A set of blocks failed the hash, and we cannot tell whose fault it is. They are kept aside
/// while the generation is fetched from one sender at a time; the true one then convicts.
///
/// There is one refetch at a time, which bounds the memory. Its conviction usually clears the rest.
struct Refetch {
    generation: u32,
    /// The blocks of the first set that failed. They are kept until they are judged.
    evidence: Vec<Arrival>,
    turn: Turn,
}

/// Who sends the generation of a refetch. The download chooses.
pub(in crate::transfer) struct Turn {
    pub(in crate::transfer) sender: Option<PeerId>,
    /// When the sender changed, or last added a block.
    pub(in crate::transfer) moved_at: Time,
}

impl HashGate {
    pub(in crate::transfer) fn admits(&self, generation: u32, signer: &PeerId) -> bool {
        let reserved = self.refetch.as_ref().filter(|refetch| refetch.generation == generation);
        reserved.is_none_or(|refetch| refetch.turn.sender == Some(*signer))
    }

    /// A block has added to the rank of this generation.
    pub(in crate::transfer) fn progressed(&mut self, cx: &Context, generation: u32) {
        if let Some(refetch) = self.refetch.as_mut().filter(|it| it.generation == generation) {
            refetch.turn.moved_at = cx.now;
        }
    }

    pub(in crate::transfer) fn is_evidence(&self, arrival: Arrival) -> bool {
        self.refetch.as_ref().is_some_and(|refetch| refetch.evidence.contains(&arrival))
    }
}

impl Gate {
    pub(in crate::transfer) fn reserved(&self) -> Option<u32> {
        self.hash.refetch.as_ref().map(|refetch| refetch.generation)
    }

    pub(in crate::transfer) fn refetch_turn(&mut self) -> Option<(u32, &mut Turn)> {
        self.hash.refetch.as_mut().map(|refetch| (refetch.generation, &mut refetch.turn))
    }

    /// The refetch's generation, if this supplier is its one sender and has lately added to it.
    pub(in crate::transfer) fn pick_reserved(
        &self,
        cx: &Context,
        supplier: &Supplier,
        inventory: &Inventory,
    ) -> Option<Pick> {
        let &Refetch { generation, ref turn, .. } = self.hash.refetch.as_ref()?;
        let blocks = FULL - inventory.open.get(&generation).map_or(0, Partial::covered);
        // An import is writing the very bytes in which the blocks would wait.
        let is_lacking = inventory.held_if_lacking(generation).is_some();
        let has_turn = turn.sender == Some(supplier.peer) && cx.now - turn.moved_at <= cx.interval;
        (is_lacking && has_turn && blocks > 0 && supplier.rank(generation) == FULL)
            .then_some(Pick { generation, blocks })
    }

    /// Decodes full sets whose keys are not coming, and starts a refetch if one is needed.
    /// Says whether there may be something new to ask for.
    pub(crate) fn try_hashes(
        &mut self,
        cx: &mut Context,
        inventory: &mut Inventory,
        keyless: bool,
    ) -> bool {
        let overdue = |partial: &Partial| {
            partial.waiting().any(|waiting| keyless || cx.now - waiting.since > cx.interval * 3)
        };
        let full = inventory
            .open
            .iter()
            .filter(|(_, partial)| partial.filled() == FULL && overdue(partial));
        let full: Vec<u32> = full.map(|(&generation, _)| generation).collect();
        for &generation in &full {
            inventory.solve(cx, generation, Haste::Later);
        }

        let lapsed = |Refetch { turn, .. }: &mut Refetch| {
            turn.sender.is_none() && cx.now - turn.moved_at > cx.interval * REFETCH_LIFE
        };
        let changed = self.hash.refetch.take_if(lapsed).is_some();
        let failed = |generation: &u32| {
            let partial = &inventory.open[generation];
            partial.mismatched
                && partial.rows().is_some()
                && self.reserved().is_none_or(|g| g == *generation)
        };
        if let Some(generation) = full.into_iter().find(failed).filter(|_| !self.is_crowded(cx)) {
            self.recall(cx, generation, inventory);
        }
        changed || self.hash.refetch.is_some()
    }

    pub(crate) fn solved(
        &mut self,
        cx: &mut Context,
        generation: u32,
        solved: Solved,
        inventory: &mut Inventory,
    ) {
        let Some(partial) = inventory.open.get_mut(&generation) else { return };
        partial.locked = false;
        let arrivals: Vec<Arrival> =
            partial.waiting().map(|waiting| waiting.held.arrival()).collect();
        let leftovers: Vec<Arrival> = partial.leftovers().collect();
        match solved {
            Solved::Whole => {
                if !arrivals.is_empty() {
                    cx.report(Event::Check {
                        arrivals,
                        gate: crate::Gate::Hash,
                        verdict: Verdict::Pass,
                    });
                }
                self.completed(cx, generation, inventory);
            }
            // No sender may be blamed while a block that nobody answers for could be the bad one.
            Solved::Mismatch if !leftovers.is_empty() => {
                inventory.remove(generation, &leftovers);
                self.stirred = true;
            }
            // Checked blocks cannot be wrong, so our disk is.
            Solved::Mismatch if arrivals.is_empty() => inventory.damage(cx, generation),
            Solved::Mismatch => {
                partial.mismatched = true;
                self.stirred = true;
            }
        }
    }

    /// The true generation is on disk.
    pub(in crate::transfer) fn completed(
        &mut self,
        cx: &mut Context,
        generation: u32,
        inventory: &mut Inventory,
    ) {
        inventory.set_whole(cx, generation);
        self.hash.refetch.take_if(|refetch| refetch.generation == generation);
        self.judge_spares(cx, generation);
        self.consequences.push(Consequence::Whole(generation));
    }

    /// A generation that we no longer fetch needs no refetch.
    pub(crate) fn end_idle_refetch(&mut self, inventory: &Inventory) {
        self.hash.refetch.take_if(|it| inventory.is_left_out(it.generation));
    }

    /// The generation is whole.
    pub(crate) fn judge_spares(&mut self, cx: &mut Context, generation: u32) {
        let ours = |spare: &mut Waiting| spare.held.header().generation() == generation;
        for spare in self.spares.extract_if(.., ours).collect::<Vec<_>>() {
            self.judge_spare(cx, spare);
        }
    }

    pub(crate) fn recalled(
        &mut self,
        cx: &mut Context,
        generation: u32,
        blocks: Vec<(Held, Option<Bytes>)>,
        inventory: &mut Inventory,
    ) {
        let Some(partial) = inventory.open.get_mut(&generation) else { return };
        partial.locked = false;
        let mut signers = blocks.iter().map(|(held, _)| held.header().signer());
        let first = signers.next();
        let lone = first.filter(|&first| signers.all(|signer| signer == first));
        if let Some(signer) = lone.filter(|_| blocks.iter().all(|(_, payload)| payload.is_some())) {
            // Unless one of our checked blocks has rotted: so those go too, and the next lone
            // sender has nobody to share the blame with.
            match partial.checked().count() {
                0 => self.consequences.push(Consequence::Cut(signer)),
                _ => inventory.damage(cx, generation),
            }
        }

        let arrivals: Vec<Arrival> = blocks.iter().map(|(held, _)| held.arrival()).collect();
        inventory.remove(generation, &arrivals);
        self.keep_recalled(cx, blocks, inventory);
    }

    /// Blocks that have been read out of their slots wait in memory for a verdict.
    pub(crate) fn keep_recalled(
        &mut self,
        cx: &mut Context,
        blocks: Vec<(Held, Option<Bytes>)>,
        inventory: &Inventory,
    ) {
        for (mut held, payload) in blocks {
            let Some(payload) = payload else {
                cx.report(Event::Drop { arrival: held.arrival(), why: Unjudged::Rotted });
                continue;
            };
            held.place = Place::Spare(payload);
            self.keep_spare(cx, Waiting::again(held, cx.now), inventory);
        }
    }

    fn recall(&mut self, cx: &mut Context, generation: u32, inventory: &mut Inventory) {
        let Some(partial) = inventory.open.get_mut(&generation) else { return };
        partial.locked = true;
        let blocks = partial.waiting().map(|waiting| waiting.held.clone()).collect();
        cx.work(Task::Recall { generation, blocks });
        let refetch = self.hash.refetch.get_or_insert_with(|| Refetch {
            generation,
            evidence: partial.waiting().map(|waiting| waiting.held.arrival()).collect(),
            turn: Turn { sender: None, moved_at: cx.now },
        });
        // A sender whose set another may have spoiled has not had its turn yet.
        let is_shared = |sender: &PeerId| {
            partial.waiting().any(|waiting| waiting.held.header().signer() != *sender)
        };
        refetch.turn = Turn { sender: refetch.turn.sender.filter(is_shared), moved_at: cx.now };
    }
}

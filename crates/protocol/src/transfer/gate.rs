//! The quarantine: every signed block waits here for a verdict, and leaves by one.

mod hash;
mod leftovers;
mod shelf;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use patchswarm_trust::{Block, PeerId, Ticket};

use self::hash::HashGate;
pub(super) use self::hash::Turn;
use self::shelf::Shelf;
use super::partial::Waiting;
use super::recent::Recent;
use super::{BUDGET_MIB, FULL, Inventory, SPARES_MAX};
use crate::conduct::UPLINK_PER_UNREQUESTED;
use crate::context::Context;
use crate::justice::FailedBlock;
use crate::store::{Arrived, Held, Place, Source, Task};
use crate::{Arrival, Event, Fault, Kept, LinkId, Time, Unjudged, Verdict};

/// Spares beyond these take their room from the blocks that we may ask for.
const SPARES_FREE: usize = 2 * FULL as usize;

/// Nothing is judged before it is written, so only what the disk has taken in this part of an interval may
/// wait for it, and so much more.
const BACKLOG_PARTS: u32 = 8;
const BACKLOG_MIB: usize = 2;
const BACKLOG_BLOCKS: u32 = 8;

#[derive(Default)]
pub(crate) struct Gate {
    /// Blocks whose signatures are being verified.
    arriving: BTreeMap<Arrival, Arriving>,
    /// When those before them were done.
    written: Recent,
    last_block_at: Option<Time>,
    /// Blocks that have no slot, oldest first.
    pub(super) spares: Vec<Waiting>,
    /// Since when they have left the download no room to go on.
    pub(super) held_up_since: Option<Time>,
    /// When keys were last found to have stopped.
    pub(super) keyless_at: Time,
    /// Spares that are being compared with their decoded generation.
    pub(super) judging: u32,
    pub(super) shelf: Shelf,
    pub(super) checks_running: u32,
    /// Whether any block has passed the MAC yet.
    pub(super) has_passed: bool,
    /// Generations that were decoded early so that we had something to upload.
    pub(super) head_starts: u32,
    /// A key, stamp or page has come, so some block may be ready for a check.
    pub(crate) stirred: bool,
    /// Blocks that failed a check while there was no place for their accusations.
    pub(super) deferred: BTreeSet<Arrival>,
    pub(super) hash: HashGate,
    /// Generations from elsewhere that wait for a job to finish writing to their slots.
    pub(crate) imports: Vec<patchswarm_trust::Generation>,
    /// What the rest of the node must act on.
    pub(crate) consequences: Vec<Consequence>,
}

struct Arriving {
    link: LinkId,
    generation: u32,
    checks_early: bool,
    asked: bool,
    is_judged: bool,
    slot: Option<u8>,
    at: Time,
    record_us: u64,
}

/// Who sent a block.
pub(crate) struct Sender {
    pub(crate) link: LinkId,
    pub(crate) peer: PeerId,
    /// Its blocks are also tried against the last key disclosed, which can pass none,
    /// but catches at once a polluter that does not forge.
    pub(crate) checks_early: bool,
    /// Stays with the block, whose sender may be gone by the time that a proof needs it.
    pub(crate) ticket: Option<Arc<Ticket>>,
}

pub(crate) enum Consequence {
    /// The signer sent a bad block, or set of blocks.
    Cut(PeerId),
    /// This block is bad, unless its tags were. Only a proof can tell.
    Suspect(Box<FailedBlock>),
    Whole(u32),
}

impl Gate {
    pub(super) fn in_memory(&self) -> u32 {
        let evidence = self.spares.len().saturating_sub(SPARES_FREE);
        (self.arriving.len() + evidence) as u32 + self.judging
    }

    /// How many more spares would take no room from requests.
    pub(super) fn free_spares(&self) -> usize {
        SPARES_FREE.saturating_sub(self.spares.len())
    }

    /// How many more blocks may be on their way to us, if they come faster than the disk takes them.
    pub(super) fn room_on_disk(&self, cx: &Context) -> Option<u32> {
        let written = self.written.count_within(cx.now, cx.interval / BACKLOG_PARTS);
        let most = written + cx.blocks_in_mib(BACKLOG_MIB).max(BACKLOG_BLOCKS);
        let waiting = self.arriving.len() as u32;
        (waiting > most / 4).then(|| most.saturating_sub(waiting))
    }

    /// How many blocks an interval brings, at the rate at which they have lately been written.
    pub(super) fn blocks_per_interval(&self, cx: &Context) -> u32 {
        self.written.count_within(cx.now, cx.interval / BACKLOG_PARTS) * BACKLOG_PARTS
    }

    pub(crate) fn has_lately_had_blocks(&self, cx: &Context) -> bool {
        self.last_block_at.is_some_and(|at| cx.now - at < cx.interval)
    }

    /// Those of generations that we no longer fetch are no part of our progress.
    pub(crate) fn spare_bytes(&self, cx: &Context, inventory: &Inventory) -> u64 {
        let spares =
            self.spares.iter().filter(|it| !inventory.is_left_out(it.held.header().generation()));
        ((spares.count() + self.shelf.len()) * cx.manifest.layout().block_len()) as u64
    }

    /// A player of one payload has only the next key to judge a spare of another by.
    pub(crate) fn is_judging(&self) -> bool {
        self.judging > 0 || !self.arriving.is_empty() || self.spares.len() + self.shelf.len() > 0
    }

    pub(crate) fn is_checking(&self) -> bool {
        self.checks_running > 0
    }

    /// Takes in a block that has arrived whole. Says whether it was of no use, though there was
    /// room for it.
    pub(crate) fn arrive(
        &mut self,
        cx: &mut Context,
        Sender { link, peer: signer, ticket, checks_early }: Sender,
        block: Block,
        asked: bool,
        inventory: &mut Inventory,
    ) -> bool {
        let (generation, coefficients) = (block.generation, block.coefficients);
        let arrived = Arrived::now(&mut cx.serials, block);
        let arrival = arrived.arrival();
        self.last_block_at = Some(cx.now);
        let welcome = asked && self.hash.admits(generation, &signer);
        // From the first block on, those who hold only a part may be asked too.
        if welcome && inventory.is_doubted(generation) {
            inventory.reopened.insert(generation);
        }
        let partial = inventory
            .open
            .get_mut(&generation)
            .filter(|p| welcome && !p.locked && p.filled() < FULL);
        let placed = partial.map(|partial| partial.place(arrival, coefficients));
        let slot = placed.flatten();
        if slot.is_some() {
            self.hash.progressed(cx, generation);
        }
        let price = cx.upload_time(UPLINK_PER_UNREQUESTED).unwrap_or_default();
        self.arriving.insert(
            arrival,
            Arriving {
                link,
                checks_early,
                asked,
                is_judged: asked || cx.conduct.judges_unrequested(cx.now, signer, price),
                generation,
                slot,
                at: cx.now,
                record_us: cx.record_us,
            },
        );
        cx.work(Task::Receive { arrived, sender: (signer, ticket), slot });
        inventory.forget_requested(generation, 0);
        placed == Some(None)
    }

    pub(crate) fn received(
        &mut self,
        cx: &mut Context,
        arrival: Arrival,
        held: Option<Held>,
        inventory: &mut Inventory,
    ) {
        let Some(Arriving {
            link,
            checks_early,
            asked,
            is_judged,
            generation,
            slot,
            at,
            record_us,
        }) = self.arriving.remove(&arrival)
        else {
            return;
        };
        self.written.keep(cx.now, cx.interval / BACKLOG_PARTS);
        self.written.add(cx.now);
        let Some(held) = held else {
            inventory.remove(generation, &[arrival]);
            return cx.blame(link, Fault::Garbage);
        };
        let header = held.header();
        let age_us = cx.record_us.saturating_sub(record_us);
        let (from, kept) = (header.signer(), slot.map_or(Kept::Memory, |_| Kept::Slot));
        cx.report(Event::Recv { from, arrival, age_us, block: header.into(), kept });
        if !is_judged {
            return cx.report(Event::Drop { arrival, why: Unjudged::OverQuota });
        }

        let waiting = Waiting {
            held,
            since: at,
            screened_at: at,
            tried: if checks_early { 0 } else { arrival },
            on_trial: false,
            asked,
            is_vetted: false,
        };
        match (slot, inventory.open.get_mut(&generation)) {
            (Some(slot), Some(partial)) => partial.written(slot, waiting),
            _ => self.keep_spare(cx, waiting, inventory),
        }
        // A seal or a key may have come while it was being written.
        self.stirred |= cx.serials.last_freshness() > arrival || checks_early;
    }

    pub(super) fn keep_spare(&mut self, cx: &mut Context, waiting: Waiting, inventory: &Inventory) {
        if inventory.is_whole(waiting.held.header().generation()) {
            return self.judge_spare(cx, waiting);
        }
        if !waiting.asked && self.spares.len() >= SPARES_MAX {
            let arrival = waiting.held.arrival();
            return cx.report(Event::Drop { arrival, why: Unjudged::OverQuota });
        }
        self.spares.push(waiting);
    }

    /// Whether spares have taken half of the room for requests.
    pub(super) fn is_crowded(&self, cx: &Context) -> bool {
        self.excess_spares(cx) > 0
    }

    pub(super) fn excess_spares(&self, cx: &Context) -> usize {
        self.spares.len().saturating_sub(SPARES_FREE + cx.blocks_in_mib(BUDGET_MIB) as usize / 2)
    }

    pub(super) fn judge_spare(&mut self, cx: &mut Context, waiting: Waiting) {
        if let Place::Spare(payload) = waiting.held.place.clone() {
            let header = waiting.held.header().clone();
            self.judging += 1;
            cx.work(Task::Judge { source: Source::Spare(Box::new(waiting.held)), header, payload });
        }
    }

    /// A spare was compared with its generation. Without a verdict, our copy had rotted.
    pub(crate) fn judged(
        &mut self,
        cx: &mut Context,
        held: Held,
        verdict: Option<Verdict>,
        inventory: &Inventory,
    ) {
        self.judging -= 1;
        let arrival = held.arrival();
        match verdict {
            Some(verdict) => cx.report(Event::Check {
                arrivals: vec![arrival],
                gate: crate::Gate::Source,
                verdict,
            }),
            None => self.keep_spare(cx, Waiting::again(held, cx.now), inventory),
        }
    }

    /// Lets go of an expelled peer's blocks: they need no verdict, and must not be given a pass.
    pub(crate) fn purge(
        &mut self,
        cx: &mut Context,
        inventory: &mut Inventory,
        expelled: impl Fn(&PeerId) -> bool,
    ) {
        self.purge_shelf(cx, &expelled);
        let slotted = inventory
            .open
            .values()
            .filter(|partial| !partial.locked)
            .flat_map(|partial| partial.waiting())
            .chain(inventory.in_retired());
        let doomed =
            slotted.chain(&self.spares).filter(|waiting| expelled(&waiting.held.header().signer()));
        let doomed: Vec<_> = doomed
            .map(|waiting| (waiting.held.header().generation(), waiting.held.arrival()))
            .collect();
        for (generation, arrival) in doomed {
            self.remove(generation, arrival, inventory);
            cx.report(Event::Drop { arrival, why: Unjudged::SignerExpelled });
        }
    }

    pub(super) fn remove(
        &mut self,
        generation: u32,
        arrival: Arrival,
        inventory: &mut Inventory,
    ) -> bool {
        self.deferred.remove(&arrival);
        let spare = self.spares.iter().position(|waiting| waiting.held.arrival() == arrival);
        spare.map(|at| self.spares.remove(at)).is_some() || inventory.remove(generation, &[arrival])
    }
}

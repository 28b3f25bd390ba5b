//! A witness that is restarted is still a witness, if nothing has happened to its disk (4f).

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_coding::{Coefficients, GENERATION_BLOCKS};
use patchswarm_protocol::{Gate, Kept, Verdict};
use patchswarm_trust::{Digest, PeerId};

use super::{Fate, Findings, Flow, Owed, Received, answer};
use crate::Promise;
use crate::spans::{Span, Time};

/// What a peer's earlier runs received, and what they asked for and did not record.
#[derive(Default)]
pub(super) struct Earlier {
    blocks: BTreeSet<(PeerId, u32, Coefficients, Digest)>,
    owed: Owed,
}

impl Received {
    fn name(&self) -> (PeerId, u32, Coefficients, Digest) {
        (self.from, self.generation, self.coefficients, self.hash)
    }
}

impl Flow<'_> {
    /// Tells the next run what may lie on its disk.
    pub(in crate::local) fn bequeath(&mut self, next: &mut Self) {
        next.earlier = std::mem::take(&mut self.earlier);
        next.earlier.blocks.extend(self.received.values().map(Received::name));
        for (&request, blocks) in &self.owed {
            *next.earlier.owed.entry(request).or_default() += blocks;
        }
    }

    /// An object that was closed for another release's sake may be wanted again, and its blocks found again.
    pub(in crate::local) fn change_lead(&mut self) {
        self.earlier.blocks.extend(self.received.values().map(Received::name));
    }

    /// The bad blocks that a run which starts at `next` must judge, as if they had arrived then.
    pub(in crate::local) fn outlasting(&self, next: Time) -> Vec<Received> {
        let mut slots = BTreeMap::<u32, usize>::new();
        for block in self.received.values().filter(|block| block.kept != Kept::Memory) {
            let stays = matches!(
                block.fate,
                Fate::Waiting | Fate::Judged(_, Verdict::Pass | Verdict::Redundant)
            );
            *slots.entry(block.generation).or_default() += usize::from(stays);
        }
        let life = self.case.life;
        let outlasts = |block: &&Received| {
            let needed = Span::new(block.arrived, next + 2 * self.case.key_interval());
            // A generation that is whole, or has had its slots filled twice, is written over the block.
            let is_overwritten = slots.get(&block.generation) > Some(&GENERATION_BLOCKS)
                || self
                    .whole
                    .get(&block.generation)
                    .is_some_and(|it| it.last() >= Some(&block.arrived));
            let is_copied =
                |since| life.running.lasts_from(since) > since + self.case.key_interval() / 4;
            !is_overwritten
                && block.in_memory.is_none_or(is_copied)
                && !life.erasures.iter().any(|it| block.arrived < it.until && it.until <= next)
                && !life.rots.iter().any(|&at| needed.contains(at))
        };
        let is_evidence = |block: &&Received| {
            !block.good && matches!(block.fate, Fate::Waiting | Fate::Judged(Gate::Mac { .. }, _))
        };
        self.received
            .values()
            .filter(is_evidence)
            .filter(outlasts)
            .map(|&block| Received { arrived: next, ..block })
            .collect()
    }

    pub(in crate::local) fn inherit(&mut self, blocks: Vec<Received>) {
        self.inherited = blocks;
    }

    /// One that was found, and rotted later, is excused like any other block.
    pub(super) fn still_inherited(&self) -> impl Iterator<Item = &Received> {
        let name = |block: &Received| (block.from, block.generation, block.coefficients);
        self.inherited.iter().filter(move |block| {
            !self.received.values().any(|it| it.fate == Fate::Rotted && name(it) == name(block))
        })
    }

    /// A block is written before it is recorded, so a kill can leave one that no line tells of. That one
    /// counts as received now, and needs a request of an earlier run. Otherwise a peer could call any
    /// block a leftover.
    pub(super) fn find_again(&mut self, out: &mut Findings, block: &Received) {
        if !self.restarted && !self.earlier.blocks.contains(&block.name()) {
            out.breach(Promise::Record, block.arrived, "its first run has a leftover");
        }
        if self.earlier.blocks.insert(block.name()) {
            let asked = answer(&mut self.earlier.owed, (block.from.into(), block.generation));
            self.count(out, &Received { asked, ..*block });
        }
    }
}

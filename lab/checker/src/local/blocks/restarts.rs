//! A witness that is restarted is still a witness, if nothing has happened to its disk (4f).

use std::collections::BTreeMap;

use patchswarm_coding::GENERATION_BLOCKS;
use patchswarm_protocol::{Gate, Kept, Verdict};

use super::{Fate, Findings, Flow, Received};
use crate::Promise;
use crate::spans::{Span, Time};

impl Flow<'_> {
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

    /// Otherwise a peer could call any block a leftover, and need not have asked for it.
    pub(super) fn find_again(&self, out: &mut Findings, block: &Received) {
        let dealings = out.conduct.neighbour(block.from);
        if !block.good {
            dealings.first_bad.get_or_insert(block.arrived);
        }
        if !self.restarted {
            out.breach(Promise::Record, block.arrived, "its first run has a leftover");
        }
    }
}

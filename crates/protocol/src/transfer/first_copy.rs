//! Getting one whole copy out of a source without repeats.
//!
//! Until a source has sent 32 blocks of a generation, each further one is new to the whole swarm.
//! Players see only their own neighbourhood, and left to themselves ask a lone source for the
//! same generations again and again. So it names, with each batch, one that it still owes.

use patchswarm_trust::Numbering;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::FULL;
use crate::context::Context;

/// Generations named in turn. Enough for all the requests that stand at once, and few
/// enough that the first are decoded, and safe from a crash, long before the last are sent.
const NAMED_AT_ONCE: usize = 24;

pub(super) struct FirstCopy {
    /// Generations and the blocks of each that are still unsent. The last few are being named.
    unsent: Vec<(u32, u8)>,
    turn: usize,
}

impl FirstCopy {
    pub(super) fn new(cx: &mut Context) -> Self {
        let count = if cx.is_source() { cx.generations() } else { 0 };
        // Each source starts somewhere else.
        let start = cx.rng.upload.random_range(0..=count);
        let unsent = (start..count).chain(0..start).map(|generation| (generation, FULL)).collect();
        Self { unsent, turn: 0 }
    }

    /// Only the lead's objects are named, and first those that the `former` lead lacks.
    pub(super) fn lead_changed(&mut self, cx: &mut Context, former: &Numbering) {
        let Some(lead) = cx.reaches.own.first().filter(|_| cx.is_source()) else { return };
        self.unsent.retain(|&(it, _)| lead.numbering.generation(it).is_some());
        let mut new =
            Vec::from_iter(lead.numbering.numbers().filter(|&it| former.generation(it).is_none()));
        new.shuffle(&mut cx.rng.upload);
        self.unsent.extend(new.into_iter().map(|it| (it, FULL)));
    }

    /// The next generation to name, and how many of its blocks would be new.
    pub(super) fn next(&mut self) -> Option<(u32, u8)> {
        self.turn = (self.turn + 1).checked_rem(self.unsent.len().min(NAMED_AT_ONCE))?;
        self.unsent.iter().rev().nth(self.turn).copied()
    }

    /// Only blocks that are really made count, or asking in vain would use up the names.
    pub(super) fn sent(&mut self, generation: u32, blocks: u8) {
        let Some(at) = self.unsent.iter().rposition(|&(unsent, _)| unsent == generation) else {
            return;
        };
        self.unsent[at].1 = self.unsent[at].1.saturating_sub(blocks);
        if self.unsent[at].1 == 0 {
            self.unsent.remove(at);
        }
    }
}

//! Attackers who keep coming back under new keys, to take our uplink. Whether we take their blocks
//! is for the mesh to say.
//!
//! Each key is soon convicted, but the next one starts with a clean record, so together they can
//! have most of a link for good. What they cannot show is age. While much of a peer's upload turns
//! out to have gone to short-lived culprits, the keys that it meets are put on probation.

use std::collections::BTreeMap;

use patchswarm_trust::PeerId;

use crate::Time;
use crate::context::Context;

/// A block traded with a culprit is made up for by this many in all, so a siege lasts while over a
/// quarter are wasted.
const WASTE: u32 = 4;

/// Blocks that count against one key. A few culprits are no siege, however much they traded.
const BLOCKS_MAX: u32 = 4;

/// The debt at which a siege begins, and the most that is remembered.
const DEBT: (u32, u32) = (64, 256);

/// In intervals: a probation, which is twice an injector's life, and how long a key counts as new.
const PROBATION: u32 = 4;
const YOUTH: u32 = 16;

const NEWCOMERS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Siege {
    newcomers: BTreeMap<PeerId, Newcomer>,
    debt: u32,
    since: Option<Time>,
}

struct Newcomer {
    met_at: Time,
    blocks: u32,
}

impl Siege {
    pub(super) fn met(&mut self, cx: &Context, peer: PeerId) {
        self.newcomers.retain(|_, newcomer| cx.now - newcomer.met_at < cx.interval * YOUTH);
        if self.newcomers.len() < NEWCOMERS_MAX {
            self.newcomers.entry(peer).or_insert(Newcomer { met_at: cx.now, blocks: 0 });
        }
    }

    pub(super) fn traded(&mut self, peer: &PeerId) {
        if let Some(newcomer) = self.newcomers.get_mut(peer) {
            newcomer.blocks = BLOCKS_MAX.min(newcomer.blocks + 1);
        }
        self.debt = self.debt.saturating_sub(1);
        self.since = self.since.filter(|_| self.debt > 0);
    }

    pub(super) fn shut_out(&mut self, cx: &Context, culprit: &PeerId) {
        let Some(newcomer) = self.newcomers.remove(culprit) else { return };
        self.debt = DEBT.1.min(self.debt + WASTE * newcomer.blocks);
        if self.debt >= DEBT.0 {
            self.since.get_or_insert(cx.now);
        }
    }

    pub(super) fn distrusts(&self, cx: &Context, peer: &PeerId) -> bool {
        self.since.is_some_and(|since| {
            self.newcomers.get(peer).is_some_and(|&Newcomer { met_at, .. }| {
                met_at >= since && cx.now - met_at < cx.interval * PROBATION
            })
        })
    }
}

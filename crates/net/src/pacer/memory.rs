//! One budget for the frames that all links keep in memory, coming and going.
//!
//! Each link has limits of its own, but they are generous enough for a fast one, and a seeder's
//! thousands could pin tens of gigabytes within them. Over the budget, the links that hold the most
//! beyond what they have lately moved are closed.

use std::cmp::Reverse;

use super::Pacer;

/// The budget for each link or handshake that there may be: one block of the largest usual length.
const PER_LINK: usize = 256 << 10;
/// The least budget. It is more than the honest links of a player or an origin ever hold.
const BUDGET_MIN: usize = 384 << 20;

pub(super) struct Memory {
    held: usize,
    budget: usize,
}

/// One link's part.
#[derive(Default)]
pub(super) struct Holding {
    held: usize,
    /// The bytes that it had delivered at the last two sweeps, the older first.
    delivered: [u64; 2],
}

impl Memory {
    pub(super) fn for_links(links_max: usize) -> Self {
        Self { held: 0, budget: BUDGET_MIN.max(links_max * PER_LINK) }
    }

    pub(super) fn update(&mut self, link: &mut Holding, held: usize) {
        self.held = self.held + held - std::mem::replace(&mut link.held, held);
    }
}

impl Holding {
    pub(super) fn on_sweep(&mut self, delivered: u64) {
        self.delivered = [self.delivered[1], delivered];
    }
}

impl Pacer {
    /// Frees a sixteenth of the budget besides the excess, so that the search is rare.
    pub(super) fn keep_within_memory(&mut self) {
        if self.memory.held <= self.memory.budget {
            return;
        }
        let untrusted = self.links.iter().filter(|(_, state)| !state.room.is_trusted());
        let stuck = untrusted.map(|(&link, state)| {
            let Holding { held, delivered } = state.holding;
            let moved = state.channel.traffic().delivered_bytes - delivered[0];
            (Reverse(held as i64 - moved as i64), link)
        });
        let mut stuck: Vec<_> = stuck.collect();
        stuck.sort_unstable();
        for (_, link) in stuck {
            if self.memory.held <= self.memory.budget / 16 * 15 {
                return;
            }
            tracing::debug!(link, "closing the link that pins the most memory");
            self.remove(link);
        }
    }
}

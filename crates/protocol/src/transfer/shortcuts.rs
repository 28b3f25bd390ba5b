//! When a full set of blocks is decoded at once, since its hash says now what a key would say later.
//!
//! The MAC is the rule, because it names a polluter and the hash does not. A set that fails the hash
//! stays in its slots, and the next key judges each block as if nothing had been tried.

use super::gate::Gate;
use super::inventory::OPEN_MAX;
use super::{FULL, Inventory};
use crate::context::Context;
use crate::store::Haste;

/// A newcomer's uplink would idle until its first key, so this many generations skip the wait,
/// if they are at most this share of the patch.
const HEAD_START: (u32, u32) = (2, 32);

/// A line that brings more than this in an interval does not wait for keys. So many waiting blocks would
/// leave a small computer's cache, and each would cost its disk one more write and two more reads.
const INTERVAL_MIB_MAX: usize = 512;

/// With this many generations open, requests would soon have to wait for a key.
const OPEN_NEARLY_MAX: usize = 224;
const _: () = assert!(OPEN_NEARLY_MAX < OPEN_MAX);

impl Gate {
    /// A block of `generation` has been written or checked. So many more are likely to come `before_key`.
    pub(crate) fn try_shortcuts(
        &mut self,
        cx: &mut Context,
        inventory: &mut Inventory,
        generation: u32,
        before_key: u32,
    ) {
        let is_held_up = self.blocks_per_interval(cx) > cx.blocks_in_mib(INTERVAL_MIB_MAX)
            || inventory.slotted_generations() >= OPEN_NEARLY_MAX
            || inventory.room() == 0
            || inventory.missing().0 <= before_key;
        if is_held_up {
            inventory.solve(cx, generation, Haste::InTurn);
        }
        let head_starts =
            if self.has_passed { 0 } else { HEAD_START.0.min(cx.wanted / HEAD_START.1) };
        if !is_held_up && self.head_starts >= head_starts {
            return;
        }
        let full = inventory.open.iter().filter(|(_, it)| it.filled() == FULL && !it.locked);
        for generation in Vec::from_iter(full.map(|(&generation, _)| generation)) {
            if is_held_up || self.head_starts < head_starts {
                self.head_starts += u32::from(inventory.solve(cx, generation, Haste::Later));
            }
        }
    }
}

//! A fast and long path must be asked for more blocks than the common budget holds.
//!
//! Such a link earns room of its own. It keeps that room for as long as it owes the blocks, so a
//! neighbour that delivers a burst and then sits on its requests takes no more from the others.

use std::time::Duration;

use super::Download;
use crate::Role;
use crate::context::Context;
use crate::transfer::inventory::OPEN_MAX;
use crate::transfer::supplier::Supplier;
use crate::transfer::{BUDGET_MIB, Gate, Inventory, PATHS_MIB};

/// A link earns room for what it has delivered in so many round trips and [`MIX_TIME`], or in this long if that is
/// less, since a neighbour can make its round trip seem long.
const PATH_SPAN: (u32, Duration) = (4, Duration::from_millis(250));

/// A request also waits for its mix, and for the mixes before it, however near the sender is.
const MIX_TIME: Duration = Duration::from_millis(30);

impl Download {
    /// Half of the common budget counts first, so a line of up to 500 Mbit/s gets no such room. Nor does
    /// a quarantine that is half full, whose cap must hold even if all these blocks add nothing.
    pub(super) fn set_path_rooms(&mut self, cx: &Context, inventory: &Inventory) {
        let earned = |it: &Supplier| match it.role {
            // Origins have a budget of their own.
            Role::Origin => 0,
            _ => it
                .delivered
                .count_within(cx.now, (it.round_trip * PATH_SPAN.0 + MIX_TIME).min(PATH_SPAN.1)),
        };
        let (mut wanted, mut taken) = (0, 0);
        for supplier in self.suppliers.values_mut() {
            supplier.path_room = supplier.path_room.min(supplier.owed());
            (wanted, taken) = (wanted + earned(supplier), taken + supplier.path_room);
        }
        if inventory.open.len() >= OPEN_MAX / 2 {
            return;
        }
        let wanted = wanted.saturating_sub(cx.blocks_in_mib(BUDGET_MIB) / 2);
        let mut free = wanted.min(cx.blocks_in_mib(PATHS_MIB)).saturating_sub(taken);
        for supplier in self.suppliers.values_mut() {
            let more = earned(supplier).saturating_sub(supplier.path_room).min(free);
            supplier.path_room += more;
            free -= more;
        }
    }
}

/// How many more blocks a link may be asked for in its own room. None while those that have come pile up.
pub(super) fn free_path_room(cx: &Context, supplier: &Supplier, gate: &Gate) -> u32 {
    match gate.in_memory() < cx.blocks_in_mib(BUDGET_MIB) / 2 {
        true => supplier.path_room.saturating_sub(supplier.owed()),
        false => 0,
    }
}

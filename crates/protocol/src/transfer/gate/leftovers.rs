//! Taking on the blocks that an earlier run left in their slots, or in the backup.
//!
//! Those that somebody has signed go back into the quarantine, or a restart would free a polluter.

use std::collections::BTreeMap;

use patchswarm_trust::SignedHeader;

use crate::context::Context;
use crate::store::{BackedUp, Held, Leftover, Place};
use crate::transfer::partial::Waiting;
use crate::transfer::{Gate, Inventory};
use crate::{Arrival, Event, Kept};

impl Gate {
    /// The generation has just been inspected.
    pub(crate) fn adopt(
        &mut self,
        cx: &mut Context,
        generation: u32,
        leftovers: Vec<Leftover>,
        inventory: &mut Inventory,
    ) {
        inventory.reopen(generation);
        for Leftover { slot, coefficients, signed } in leftovers {
            let name = cx.serials.next();
            let partial = inventory.open.get_mut(&generation);
            let home = partial.and_then(|it| it.adopt(name, slot, coefficients).then_some(it));
            let Some((header, payload)) = signed else { continue };
            let mut waiting = find_again(cx, header, Place::Slot(slot));
            if let Some(partial) = home {
                partial.written(slot, waiting);
            } else {
                // No room was set aside for it in memory.
                (waiting.held.place, waiting.asked) = (Place::Spare(payload), false);
                self.keep_spare(cx, waiting, inventory);
            }
        }
        inventory.forget_requested(generation, 0);
    }

    /// Returns which block each place holds.
    pub(crate) fn adopt_spares(
        &mut self,
        cx: &mut Context,
        backed_up: Vec<BackedUp>,
        inventory: &Inventory,
    ) -> BTreeMap<u32, Arrival> {
        let adopt = |(place, header, payload)| {
            let waiting = find_again(cx, header, Place::Spare(payload));
            let arrival = waiting.held.arrival();
            self.keep_spare(cx, waiting, inventory);
            (place, arrival)
        };
        backed_up.into_iter().map(adopt).collect()
    }

    /// The blocks that wait in memory, those that we asked for first.
    pub(crate) fn spares(&self) -> impl Iterator<Item = &Held> {
        let those = |asked| self.spares.iter().filter(move |it| it.asked == asked);
        those(true).chain(those(false)).map(|it| &it.held)
    }
}

pub(in crate::transfer) fn find_again(
    cx: &mut Context,
    header: SignedHeader,
    place: Place,
) -> Waiting {
    let (from, block) = (header.signer(), (&header).into());
    let held = Held::leftover(&mut cx.serials, header, place);
    cx.report(Event::Recv {
        from,
        arrival: held.arrival(),
        age_us: 0,
        block,
        kept: Kept::Leftover,
    });
    Waiting::again(held, cx.now)
}

impl Inventory {
    /// A key that was secret when this leftover was found agrees with it. Says whether it has a slot.
    pub(in crate::transfer) fn clear(&mut self, held: &Held) -> bool {
        self.partial_mut(held.header().generation()).is_some_and(|partial| partial.clear(held))
    }
}

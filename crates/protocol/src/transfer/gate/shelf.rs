//! Blocks that wait for a verdict on disk alone, because memory has no room for them.
//!
//! With neither a key nor an honest holder in reach, nothing tells a bad block from a good one, and the
//! download must go on. They come back as memory frees up, or when their generation is whole.

use std::collections::BTreeMap;

use bytes::Bytes;
use patchswarm_trust::{PeerId, SignedHeader};

use super::leftovers::find_again;
use crate::context::Context;
use crate::store::{Held, Place, Task};
use crate::transfer::inventory::OPEN_MAX;
use crate::transfer::partial::Waiting;
use crate::transfer::{FULL, Gate, Inventory, backup};
use crate::{Arrival, Event, Unjudged};

/// What one job brings back into memory.
const BATCH_MIB: usize = 4;

#[derive(Default)]
pub(in crate::transfer) struct Shelf {
    /// What each place holds, without its payload. `None` needs no verdict, and is only to be erased.
    places: BTreeMap<u32, Option<Waiting>>,
    /// Jobs run in any order, so there is one at a time.
    pub(in crate::transfer) is_busy: bool,
}

impl Shelf {
    pub(in crate::transfer) fn len(&self) -> usize {
        self.places.values().flatten().count()
    }
}

impl Gate {
    /// Moves these spares to the shelf, as far as it has room. It takes that from the cap on open generations.
    pub(in crate::transfer) fn shelve(
        &mut self,
        cx: &mut Context,
        chosen: Vec<Held>,
        inventory: &mut Inventory,
    ) {
        let room = (OPEN_MAX.saturating_sub(inventory.slotted_generations()) * usize::from(FULL))
            .saturating_sub(self.shelf.places.len());
        let free =
            backup::shelf_places(cx).filter(|it| !self.shelf.places.contains_key(it)).take(room);
        let mut chosen = chosen.into_iter();
        let blocks = Vec::from_iter(free.zip(chosen.by_ref()));
        chosen.for_each(|held| self.drop_spare(cx, held.arrival()));
        if !blocks.is_empty() {
            self.shelf.places.extend(blocks.iter().map(|&(place, _)| (place, None)));
            (self.shelf.is_busy, inventory.shelved) = (true, self.shelf.places.len());
            cx.work(Task::Shelve(blocks));
        }
    }

    /// Each has stayed in memory until now, and may have had its verdict meanwhile.
    pub(crate) fn shelved(&mut self, cx: &mut Context, blocks: Vec<(u32, Arrival, bool)>) {
        self.shelf.is_busy = false;
        for (place, arrival, is_written) in blocks {
            let is_idle = |it: &Waiting| it.held.arrival() == arrival && !it.on_trial;
            if !is_written {
                self.drop_spare(cx, arrival);
            } else if let Some(at) = self.spares.iter().position(is_idle) {
                let mut waiting = self.spares.remove(at);
                waiting.held.place = Place::Spare(Bytes::new());
                self.deferred.remove(&arrival);
                self.shelf.places.insert(place, Some(waiting));
            }
        }
    }

    /// Brings back those that can be judged now, or that memory has room for.
    pub(crate) fn unshelve(&mut self, cx: &mut Context, inventory: &Inventory) {
        if self.shelf.is_busy || self.shelf.places.is_empty() || self.judging > 0 {
            return;
        }
        let mut room = 0..self.free_spares();
        let due = self.shelf.places.iter().filter(|(_, it)| {
            it.as_ref().is_none_or(|it| inventory.is_whole(it.held.header().generation()))
                || room.next().is_some()
        });
        let due = Vec::from_iter(due.map(|it| *it.0).take(cx.blocks_in_mib(BATCH_MIB) as usize));
        if !due.is_empty() {
            self.shelf.is_busy = true;
            cx.work(Task::Unshelve(due));
        }
    }

    /// Each place has been emptied, and held this block unless that has rotted.
    pub(crate) fn unshelved(
        &mut self,
        cx: &mut Context,
        found: Vec<(u32, Option<(SignedHeader, Bytes)>)>,
        inventory: &mut Inventory,
    ) {
        for (place, block) in found {
            let Some(Waiting { mut held, since, .. }) = self.shelf.places.remove(&place).flatten()
            else {
                continue;
            };
            // A disk that was rolled back may hold an earlier block there.
            let is_same = |(header, _): &(SignedHeader, _)| {
                header.to_block(Bytes::new()) == held.header().to_block(Bytes::new())
            };
            match block.filter(is_same) {
                Some((_, payload)) => {
                    held.place = Place::Spare(payload);
                    self.keep_spare(cx, Waiting::again(held, since), inventory);
                }
                None => cx.report(Event::Drop { arrival: held.arrival(), why: Unjudged::Rotted }),
            }
        }
        (self.shelf.is_busy, inventory.shelved) = (false, self.shelf.places.len());
        self.stirred = true;
    }

    /// An earlier run left these on the shelf.
    pub(crate) fn adopt_shelf(
        &mut self,
        cx: &mut Context,
        found: Vec<(u32, SignedHeader)>,
        inventory: &mut Inventory,
    ) {
        for (place, header) in found {
            let waiting = find_again(cx, header, Place::Spare(Bytes::new()));
            self.shelf.places.insert(place, Some(waiting));
        }
        inventory.shelved = self.shelf.places.len();
    }

    pub(in crate::transfer) fn purge_shelf(
        &mut self,
        cx: &mut Context,
        expelled: impl Fn(&PeerId) -> bool,
    ) {
        for place in self.shelf.places.values_mut() {
            if let Some(it) = place.take_if(|it| expelled(&it.held.header().signer())) {
                cx.report(Event::Drop {
                    arrival: it.held.arrival(),
                    why: Unjudged::SignerExpelled,
                });
            }
        }
    }
}

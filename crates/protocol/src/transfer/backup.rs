//! Keeping a copy on disk of each block that waits in memory for a verdict or a proof.
//!
//! Otherwise a polluter whose bad block adds nothing, or has just failed, is freed by a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{BUDGET_MIB, PATHS_MIB, SPARES_MAX};
use crate::context::Context;
use crate::store::{Held, Place, Task};
use crate::{Arrival, Stored};

/// However small the blocks are. A restart looks at every place.
const PLACES_MAX: u32 = 4096;

/// The most blocks on the shelf, and the most of the disk that they may take.
const SHELVED_MAX: u32 = 2048;
const SHELF_MIB: usize = 512;

#[derive(Default)]
pub(crate) struct Backup {
    /// Nothing may be written until we know what an earlier run left.
    is_unread: bool,
    /// Which block each place holds, or is being given.
    holds: BTreeMap<u32, Arrival>,
    /// Jobs run in any order, so each place has one at a time.
    busy: BTreeSet<u32>,
}

impl Backup {
    pub(crate) fn new(cx: &mut Context, stored: Stored) -> Self {
        let is_unread = matches!(stored, Stored::Unknown | Stored::OnlyLabels);
        if is_unread {
            cx.work(Task::Resume { places: places(cx), shelf: shelf_places(cx) });
        }
        Self { is_unread, ..Self::default() }
    }

    pub(crate) fn found(&mut self, holds: BTreeMap<u32, Arrival>) {
        (self.is_unread, self.holds) = (false, holds);
    }

    pub(crate) fn is_unread(&self) -> bool {
        self.is_unread
    }

    /// The backup may lie in another file from now on, so all is written again.
    pub(crate) fn moved(&mut self) {
        self.holds.clear();
    }

    pub(crate) fn written(&mut self, place: u32) {
        self.busy.remove(&place);
    }

    /// Makes the backup hold these blocks, the first ones if there is no room for all, and no others.
    pub(crate) fn update<'a>(&mut self, cx: &mut Context, blocks: impl Iterator<Item = &'a Held>) {
        if self.is_unread {
            return;
        }
        let blocks = Vec::from_iter(blocks.filter(|held| held.header().ticket().is_some()));
        let wanted = BTreeSet::from_iter(blocks.iter().map(|held| held.arrival()));
        let is_spent =
            |place: &u32, it: &mut Arrival| !wanted.contains(it) && !self.busy.contains(place);
        for (place, _) in Vec::from_iter(self.holds.extract_if(.., is_spent)) {
            self.busy.insert(place);
            cx.work(Task::BackUp { place, block: None });
        }
        let (kept, mut places) = (BTreeSet::from_iter(self.holds.values().copied()), 0..places(cx));
        for held in blocks.into_iter().filter(|held| !kept.contains(&held.arrival())) {
            let is_free =
                |place: &u32| !self.holds.contains_key(place) && !self.busy.contains(place);
            if let Place::Spare(payload) = &held.place
                && let Some(place) = places.find(is_free)
            {
                self.holds.insert(place, held.arrival());
                self.busy.insert(place);
                cx.work(Task::BackUp {
                    place,
                    block: Some((held.header().clone(), payload.clone())),
                });
            }
        }
    }
}

/// As many as the quarantine may have in memory.
fn places(cx: &Context) -> u32 {
    (SPARES_MAX as u32)
        .saturating_add(cx.blocks_in_mib(BUDGET_MIB * 3 / 2 + PATHS_MIB))
        .min(PLACES_MAX)
}

/// Those of [the shelf](super::shelf) follow.
pub(super) fn shelf_places(cx: &Context) -> Range<u32> {
    places(cx)..places(cx) + cx.blocks_in_mib(SHELF_MIB).min(SHELVED_MAX)
}

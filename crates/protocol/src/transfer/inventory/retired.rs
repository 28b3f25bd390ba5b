//! Generations that are no longer fetched, and whose blocks await a verdict.
//!
//! Those are judged in the slots where they lie, or a polluter could escape by a promotion. They cost no memory,
//! and count towards the cap on open generations, but not towards any download.

use super::{Inventory, OPEN_MAX};
use crate::transfer::FULL;
use crate::transfer::partial::{Partial, Waiting};

impl Inventory {
    /// Every block that waits in a slot.
    pub(in crate::transfer) fn slotted(&self) -> impl Iterator<Item = &Waiting> {
        self.open.values().chain(self.retired.values()).flat_map(Partial::waiting)
    }

    pub(in crate::transfer) fn in_retired(&self) -> impl Iterator<Item = &Waiting> {
        self.retired.values().flat_map(Partial::waiting)
    }

    /// The generations that have slots, open or retired.
    pub(in crate::transfer) fn partials_mut(&mut self) -> impl Iterator<Item = &mut Partial> {
        self.open.values_mut().chain(self.retired.values_mut())
    }

    pub(in crate::transfer) fn partial(&self, generation: u32) -> Option<&Partial> {
        self.open.get(&generation).or_else(|| self.retired.get(&generation))
    }

    pub(in crate::transfer) fn partial_mut(&mut self, generation: u32) -> Option<&mut Partial> {
        self.open.get_mut(&generation).or_else(|| self.retired.get_mut(&generation))
    }

    /// The generations that have blocks in their slots.
    pub(crate) fn unfinished(&self) -> Vec<u32> {
        self.open.keys().chain(self.retired.keys()).copied().collect()
    }

    /// Those of them that are no longer fetched.
    pub(crate) fn unwanted_and_unfinished(&self) -> impl Iterator<Item = u32> {
        let retiring = self.retiring.iter().filter(|it| self.open.contains_key(it));
        retiring.chain(self.retired.keys()).copied()
    }

    /// How many generations have slots.
    pub(in crate::transfer) fn slotted_generations(&self) -> usize {
        self.open.len() + self.retired.len()
    }

    pub(in crate::transfer) fn is_at_the_cap(&self) -> bool {
        self.slotted_generations() + self.shelved.div_ceil(FULL.into()) >= OPEN_MAX
    }
}

//! A player that is short of disk holds only a few generations at a time.

use super::{Inventory, State};
use crate::Output;
use crate::context::Context;

impl Inventory {
    /// How many more generations the disk has room for.
    pub(crate) fn room(&self) -> usize {
        let Some(held_max) = self.held_max else { return usize::MAX };
        let is_coming =
            |&&it: &&u32| self.held_if_lacking(it).is_some() && !self.open.contains_key(&it);
        let coming = self.reserved.iter().filter(is_coming).count() + self.importing;
        // What has yet to be looked for may be there.
        let unread = self.unread.len() + self.inspecting;
        let held =
            self.open.len() + coming + unread + (self.whole - self.freed - self.kept.0) as usize;
        (held_max.get() as usize).saturating_sub(held)
    }

    pub(in crate::transfer) fn may_open(&self) -> bool {
        !self.is_at_the_cap() && self.room() > 0
    }

    /// Gives up a decoded generation for good. Once all have come, the room is of no use to us,
    /// and neighbours have been told for the last time what we hold.
    pub(crate) fn free(&mut self, cx: &mut Context, generation: u32) {
        if self.is_whole(generation) && !self.is_complete() {
            self.deleted(cx, generation);
            cx.outputs.push_back(Output::Free(generation));
        }
    }

    pub(crate) fn deleted(&mut self, cx: &Context, generation: u32) {
        if !self.lose_if_kept(cx, generation)
            && self.is_whole(generation)
            && !self.is_borrowed(generation)
        {
            self.generations[generation as usize].state = State::Freed;
            self.generations[generation as usize].epoch += 1;
            self.freed += 1;
            self.changed.insert(generation);
            self.reopened.insert(generation);
        }
    }
}

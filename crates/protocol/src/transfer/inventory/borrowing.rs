//! Generations that a lingering player wants only for a while, on a neighbour's behalf.

use super::{Inventory, State};
use crate::context::Context;

impl Inventory {
    /// We neither hold it nor mean to fetch it.
    pub(in crate::transfer) fn is_left_out(&self, generation: u32) -> bool {
        matches!(self.state(generation), Some(State::Unwanted | State::Freed))
    }

    pub(in crate::transfer) fn borrow(&mut self, generation: u32) {
        self.generations[generation as usize].state = State::Unwanted;
        self.wanted += u32::from(self.borrowed.insert(generation));
        // Nothing more goes to the disk.
        self.held_max = None;
    }

    pub(in crate::transfer) fn is_borrowed(&self, generation: u32) -> bool {
        self.borrowed.contains(&generation)
    }

    /// Says whether it was borrowed.
    pub(in crate::transfer) fn stop_borrowing(&mut self, generation: u32) -> bool {
        let was_borrowed = self.borrowed.remove(&generation);
        self.wanted -= u32::from(was_borrowed);
        was_borrowed
    }

    /// The bytes of those that are whole. They are no part of our own progress.
    pub(super) fn borrowed_bytes(&self, cx: &Context) -> u64 {
        let whole = self.borrowed.iter().filter(|&&it| self.is_whole(it));
        whole.map(|&it| cx.manifest.layout().file_len(it) as u64).sum()
    }
}

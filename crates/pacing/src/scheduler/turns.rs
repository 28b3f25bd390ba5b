//! Whose turn it is in Control, or in Evidence.

use std::collections::VecDeque;

use crate::flat_set::FlatSet;

/// The links with something to send. Favoured ones have every other turn between them, so however
/// many of either kind wait, those of the other kind have half of the turns.
#[derive(Debug, Default)]
pub(super) struct Turns {
    /// The usual links and the favoured, each in the order of their turns.
    rows: [VecDeque<u64>; 2],
    queued: FlatSet<u64>,
    /// The row that goes next.
    next: usize,
}

impl Turns {
    pub(super) fn wake(&mut self, link: u64, is_favoured: bool) {
        self.rows[usize::from(is_favoured)].extend(self.queued.insert(link).then_some(link));
    }

    /// Returns the row that the link was in.
    pub(super) fn sleep(&mut self, link: u64) -> Option<usize> {
        self.queued.remove(&link).then_some(())?;
        // It is nearly always the one whose turn it was, and the favoured are few.
        let place = |row: usize| Some((row, self.rows[row].iter().position(|&it| it == link)?));
        let (row, at) = place(1).or_else(|| place(0))?;
        self.rows[row].remove(at);
        Some(row)
    }

    pub(super) fn end_turn(&mut self, link: u64) {
        self.next = self.sleep(link).map_or(self.next, |row| 1 - row);
    }

    pub(super) fn is_waiting(&self) -> bool {
        !self.queued.is_empty()
    }

    pub(super) fn in_order(&self) -> impl Iterator<Item = u64> {
        self.rows[self.next].iter().chain(&self.rows[1 - self.next]).copied()
    }
}

//! Part of the room for requests is kept for those who have delivered, in proportion.
//!
//! Credit is earned in a second, and the room that it takes can be sat on for half a minute. Arrears
//! do not stop a neighbour that then changes its key. But to take this part, each new key would have
//! to deliver more than the honest links have in all their time.

use crate::transfer::supplier::Supplier;

/// A part is at most so many times its owner's credit, so that one who has slowed down wastes little.
const CREDITS_MAX: u32 = 2;

pub(super) struct Reserve {
    blocks: u32,
    /// The merit of all who have a part.
    merit: u64,
    /// How many blocks they are not using.
    unused: u32,
}

impl Reserve {
    /// Shares out so many `blocks` among those that `can_use` them now.
    pub(super) fn new<'a>(
        blocks: u32,
        suppliers: impl Iterator<Item = &'a Supplier> + Clone,
        can_use: impl Fn(&Supplier) -> bool + Copy,
    ) -> Self {
        let owners = suppliers.filter(move |it| can_use(it));
        let merit = owners.clone().map(|it| u64::from(it.merit())).sum();
        let reserve = Self { blocks, merit, unused: 0 };
        Self { unused: owners.map(|it| reserve.unused_by(it)).sum(), ..reserve }
    }

    /// How much of the `free` room is open to one of those. If the others' parts leave it less than
    /// the `least` that it is asked for, it gets none, so that they do not wait behind it.
    pub(super) fn room_for(&self, supplier: &Supplier, free: u32, least: u32) -> u32 {
        let room = free.min(free.saturating_sub(self.unused) + self.unused_by(supplier));
        if room < least.min(free) { 0 } else { room }
    }

    fn unused_by(&self, supplier: &Supplier) -> u32 {
        let part = u64::from(self.blocks) * u64::from(supplier.merit()) / self.merit.max(1);
        (part as u32).min(supplier.credit() * CREDITS_MAX).saturating_sub(supplier.owed())
    }
}

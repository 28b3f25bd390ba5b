//! Turns, for when asking whoever looks best has stopped working.
//!
//! A neighbour can look as good as it likes, and a new link always does. So it is the time since its
//! last turn that counts here, and a new link starts at the back. Each turn ends in bounded time,
//! so every holder that stays linked gets one, however the others' turns end. Only a useful block buys
//! a request out of turn, so there are no more of those than the download has blocks.

use super::Download;
use crate::context::Context;
use crate::transfer::gate::Turn;
use crate::transfer::supplier::Supplier;
use crate::transfer::{FULL, Gate, Inventory};
use crate::{LinkId, Role};

/// Each request that comes to nothing is a letdown, and each useful block makes up for one. Past
/// the first figure, neighbours are asked in turn. The second lets that last for two generations.
const LETDOWNS: (u32, u32) = (8, 8 + 2 * FULL as u32);

/// A neighbour makes up for a block that it took on in vain by delivering this many.
const ARREARS_PER_BLOCK: u32 = 4;
const ARREARS_MAX: u32 = 1024;

/// How often the wait for a refetch's block doubles, for a holder that is only slow.
const DOUBLINGS_MAX: u32 = 10;

/// Idle links that are kept because a slow block may be on its way.
const SLOW_LINKS_KEPT: usize = 2;

/// A download that has decoded nothing for so many intervals may be kept from its only honest holder.
const HELD_UP_INTERVALS: u32 = 4;

impl Download {
    pub(crate) fn is_held_up(&self, cx: &Context) -> bool {
        cx.now - self.gained_at > cx.interval * HELD_UP_INTERVALS
    }

    pub(super) fn is_by_turns(&self) -> bool {
        self.letdowns > LETDOWNS.0
    }

    /// A request has come to nothing, and this neighbour had held room for so many `blocks`.
    pub(super) fn let_down(&mut self, link: LinkId, blocks: u32) {
        self.letdowns = LETDOWNS.1.min(self.letdowns + 1);
        self.update(link, |supplier| {
            supplier.arrears = ARREARS_MAX.min(supplier.arrears + blocks * ARREARS_PER_BLOCK);
        });
    }

    /// A block that was asked for has added something.
    pub(crate) fn useful(&mut self, link: LinkId) {
        self.letdowns = self.letdowns.saturating_sub(1);
        self.update(link, |supplier| {
            (supplier.arrears, supplier.has_refused) = (supplier.arrears.saturating_sub(1), false);
            supplier.has_helped = true;
        });
    }

    /// Chooses the one sender of a generation that has failed the hash.
    pub(super) fn pass_refetch_on(&mut self, cx: &Context, gate: &mut Gate, inventory: &Inventory) {
        let Some((generation, turn)) = gate.refetch_turn() else { return };
        if turn.sender.is_some() {
            // The wait for the hash is not the sender's doing.
            if inventory.held_if_lacking(generation).is_none_or(|held| held == FULL) {
                turn.moved_at = cx.now;
            }
            if self.suppliers.values().any(|it| keeps_turn(cx, it, generation, turn)) {
                return;
            }
            for sender in self.suppliers.values_mut().filter(|it| turn.sender == Some(it.peer)) {
                sender.has_refused |= !sender.is_cancelled();
            }
            *turn = Turn { sender: None, moved_at: cx.now };
        }
        // Those that cannot be asked just now are waited for a little, and keep their places.
        let waits = (cx.now - turn.moved_at).div_duration_f64(cx.interval / 4) as u32;
        let holders = self.suppliers.iter().filter(|(_, it)| it.rank(generation) == FULL);
        let mut line = Vec::from_iter(holders);
        line.sort_by_key(|(_, it)| it.refetched_at);
        line.truncate(2_usize.saturating_pow(waits));
        if let Some((&link, next)) = line.into_iter().find(|(_, it)| self.may_ask(cx, it)) {
            *turn = Turn { sender: Some(next.peer), moved_at: cx.now };
            self.update(link, |it| {
                (it.refetched_at, it.refetches, it.dry) = (cx.now, it.refetches + 1, false);
            });
        }
    }

    /// Whether this neighbour's turn is still to come, or is going well. Nobody can keep that up
    /// without being asked, and then bringing the download on. One stall may be a slow block, and a
    /// slow holder may need several turns at a refetch.
    pub(crate) fn has_turn_coming(
        &self,
        cx: &Context,
        link: LinkId,
        gate: &Gate,
        inventory: &Inventory,
    ) -> bool {
        let Some(supplier) = self.suppliers.get(&link) else { return false };
        let holds = |generation: &u32| supplier.rank(*generation) == FULL;
        let is_holder = || match gate.reserved() {
            Some(generation) => holds(&generation) && supplier.refetches <= DOUBLINGS_MAX + 1,
            None => supplier.whole || inventory.open.keys().any(holds),
        };
        let is_willing = supplier.serving && !supplier.has_refused && supplier.stalls <= 1;
        is_willing && self.has_use_for(cx, supplier) && is_holder()
    }

    /// Whether an idle link is worth keeping all the same: it would lose its place in the turns, or
    /// the block that it is slowly sending. Or it is a source that we spare, and may need at any moment.
    pub(crate) fn awaits(
        &self,
        cx: &Context,
        link: LinkId,
        gate: &Gate,
        inventory: &Inventory,
    ) -> bool {
        let Some(supplier) = self.suppliers.get(&link) else { return false };
        if supplier.owed() > 0 {
            let is_older = |&(&id, it): &(&LinkId, &Supplier)| {
                it.owed() > 0 && (it.moved_at, id) < (supplier.moved_at, link)
            };
            return self.suppliers.iter().filter(is_older).count() < SLOW_LINKS_KEPT;
        }
        if supplier.role != Role::Player && self.paid.is_sparing() {
            return !supplier.has_failed();
        }
        let holds = |generation: &u32| supplier.rank(*generation) == FULL;
        let is_in_line = (self.is_by_turns() && inventory.open.keys().any(holds))
            || gate.reserved().as_ref().is_some_and(holds);
        is_in_line && !supplier.has_failed() && self.may_ask(cx, supplier)
    }
}

/// A request is no progress, since it may be refused, but one that stands is cancelled in time.
/// A sender that may have a block on its way gets twice as long at each of its turns, so a slow
/// one is enough in the end, and only after all the others have had as many.
fn keeps_turn(cx: &Context, supplier: &Supplier, generation: u32, turn: &Turn) -> bool {
    if turn.sender != Some(supplier.peer) {
        return false;
    }
    let stands = supplier.requests.iter().any(|it| it.generation == generation && !it.cancelled);
    let doublings = if supplier.is_cancelled() { supplier.refetches.saturating_sub(1) } else { 0 };
    stands || cx.now - turn.moved_at <= cx.interval * (1 << doublings.min(DOUBLINGS_MAX))
}

//! A downlink that is slow, or has a low limit, takes only a few senders at once.
//!
//! They share it evenly, so with many no block would be finished before its link is given up.

use std::time::Duration;

use patchswarm_trust::PeerId;

use super::Download;
use crate::Time;
use crate::context::Context;
use crate::transfer::supplier::Supplier;

/// Bits a second for each sender. That is over twice the least at which the transport waits for a block.
const SENDER_SPEED: u64 = 100_000;

/// Those few may be slow, so while the downlink has room another is let in this often.
const SENDER_PAUSE: Duration = Duration::from_secs(1);

/// Up to this many bits a second the senders are so few that attackers could be all of them. So
/// neighbours are asked in turn, for one block each.
const NARROW_SPEED: u64 = 750_000;

/// A sender can make the downlink seem full, so another is let in all the same once it could have
/// carried this many blocks. With one, blocks could be asked for as fast as they come, and pile up.
const BLOCKS_PER_PAUSE: u32 = 2;

#[derive(Default)]
pub(crate) struct Narrows {
    /// See [`crate::Input::DownlinkLimit`].
    pub(crate) limit: Option<u64>,
    /// See [`crate::Input::SlowDownlink`].
    pub(crate) measured: Option<u64>,
    /// When we last asked a neighbour that owed nothing.
    joined_at: Time,
    /// Whose turn it is at a refetch. It would lose that if it had to wait for a place.
    pub(super) refetcher: Option<PeerId>,
}

impl Narrows {
    /// Whether this neighbour's blocks must pass it. A housemate's count only against a limit.
    fn holds(&self, supplier: &Supplier) -> bool {
        self.limit.is_some_and(|it| Some(it) == self.speed()) || !supplier.is_local
    }

    /// This neighbour is about to be asked.
    pub(super) fn asks(&mut self, now: Time, supplier: &Supplier) {
        if supplier.owed() == 0 && self.holds(supplier) {
            self.joined_at = now;
        }
    }

    /// Whether this neighbour may be asked even though no other sender is let in.
    pub(super) fn has_place_for(&self, supplier: &Supplier) -> bool {
        supplier.owed() > 0 || !self.holds(supplier) || self.refetcher == Some(supplier.peer)
    }

    /// Whether this neighbour may owe only one block.
    pub(super) fn takes_one_block_of(&self, supplier: &Supplier) -> bool {
        self.is_narrow() && self.holds(supplier)
    }

    fn is_narrow(&self) -> bool {
        self.speed().is_some_and(|speed| speed <= NARROW_SPEED)
    }

    fn speed(&self) -> Option<u64> {
        self.limit.into_iter().chain(self.measured).min()
    }
}

impl Download {
    /// Whether a neighbour that owes nothing may be asked.
    pub(super) fn takes_another_sender(&self, cx: &Context) -> bool {
        let Some(speed) = self.narrows.speed() else { return true };
        let waited = cx.now - self.narrows.joined_at;
        let has_room = !self.is_full(cx)
            || (self.narrows.is_narrow() && waited >= block_time(cx, speed) * BLOCKS_PER_PAUSE);
        u64::from(self.senders()) < (speed / SENDER_SPEED).max(1)
            || (has_room && waited >= SENDER_PAUSE)
    }

    /// Whether no block has come for longer than the downlink's speed explains.
    pub(crate) fn is_starved(&self, cx: &Context) -> bool {
        let speed = self.narrows.speed().filter(|_| self.is_full(cx));
        let on_the_line = speed.map_or(Duration::ZERO, |it| block_time(cx, it) * self.senders());
        cx.now - self.fed_at > cx.interval * 2 + on_the_line
    }

    fn senders(&self) -> u32 {
        let is_sending = |it: &&Supplier| it.owed() > 0 && !it.is_cancelled();
        self.suppliers.values().filter(is_sending).filter(|it| self.narrows.holds(it)).count()
            as u32
    }
}

fn block_time(cx: &Context, speed: u64) -> Duration {
    Duration::from_millis(cx.block_cost as u64 * 8000 / speed.max(1))
}

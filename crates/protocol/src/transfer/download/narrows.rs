//! A downlink that is slow, or has a low limit, takes only a few senders at once.
//!
//! They share it evenly, so with many no block would be finished before its link is given up.

use std::time::Duration;

use patchswarm_trust::PeerId;

use super::Download;
use crate::context::Context;
use crate::transfer::supplier::Supplier;
use crate::{LinkId, Time};

/// Bits a second for each sender. That is over twice the least at which the transport waits for a block.
const SENDER_SPEED: u64 = 100_000;

/// Those few may be slow, so while the downlink has room another is let in this often.
const SENDER_PAUSE: Duration = Duration::from_secs(1);

/// Up to this many bits a second the places are so few that attackers could hold them all. So a
/// newcomer is asked for one block, and a place is kept only by delivering. Under [`SENDER_SPEED`] that
/// is left out: beside a newcomer, neither block would come in time.
const NARROW_SPEED: u64 = 750_000;

/// It is lost if a block takes this many times as long as the place's part of the downlink explains.
const PLACE_PATIENCE: u32 = 2;

/// A sender can make the downlink seem full, so another is let in all the same once it could have
/// carried this many blocks for each sender in a place. Growing so, the pause lets no blocks pile up.
const BLOCKS_PER_PAUSE: u32 = 3;

#[derive(Default)]
pub(crate) struct Narrows {
    /// See [`crate::Input::DownlinkLimit`].
    pub(crate) limit: Option<u64>,
    /// See [`crate::Input::SlowDownlink`].
    pub(crate) measured: Option<u64>,
    /// When we last let a sender in.
    pub(super) joined_at: Time,
    /// Who last kept its place on a narrow downlink, and when. It is asked again in that moment.
    keeper: Option<(PeerId, Time)>,
    /// Whose turn it is at a refetch. It would lose that if it had to wait for a place.
    pub(super) refetcher: Option<PeerId>,
}

impl Narrows {
    /// Whether this neighbour may owe only one block. One that keeps its place has its usual credit,
    /// which a long path needs, and with which a line that has become fast can show that.
    pub(super) fn takes_one_block_of(&self, now: Time, supplier: &Supplier) -> bool {
        self.narrow_speed().is_some()
            && self.holds(supplier)
            && self.keeper != Some((supplier.peer, now))
    }

    /// Whether this neighbour may be asked even though no other sender is let in.
    pub(super) fn has_place_for(&self, now: Time, supplier: &Supplier) -> bool {
        supplier.owed() > 0
            || self.keeper == Some((supplier.peer, now))
            || self.refetcher == Some(supplier.peer)
            || !self.holds(supplier)
    }

    /// Whether this neighbour's blocks must pass it. A housemate's count only against a limit.
    fn holds(&self, supplier: &Supplier) -> bool {
        self.limit.is_some_and(|it| Some(it) == self.speed()) || !supplier.is_local
    }

    fn narrow_speed(&self) -> Option<u64> {
        self.speed().filter(|speed| (SENDER_SPEED..=NARROW_SPEED).contains(speed))
    }

    fn speed(&self) -> Option<u64> {
        self.limit.into_iter().chain(self.measured).min()
    }
}

impl Download {
    /// Whether a neighbour that owes nothing may be asked.
    pub(super) fn takes_another_sender(&self, cx: &Context) -> bool {
        let Some(speed) = self.narrows.speed() else { return true };
        let (waited, senders) = (cx.now - self.narrows.joined_at, self.senders().count() as u32);
        let blocks = BLOCKS_PER_PAUSE * senders.div_ceil(places(speed));
        let is_due = |speed| waited >= block_time(cx, speed) * blocks;
        let has_room = !self.is_full(cx) || self.narrows.narrow_speed().is_some_and(is_due);
        senders < places(speed) || (has_room && waited >= SENDER_PAUSE)
    }

    /// A block is about to be counted. On a full downlink its sender keeps its place only if it was
    /// prompt, and not too many others are.
    pub(super) fn review_place(&mut self, cx: &Context, link: LinkId) {
        let Some(speed) = self.narrows.narrow_speed() else { return };
        let Some(supplier) = self.suppliers.get(&link) else { return };
        let time_max = block_time(cx, speed) * places(speed) * PLACE_PATIENCE;
        let is_prompt = |it: &&Supplier| cx.now - it.moved_at <= time_max;
        let prompt = self.senders().filter(is_prompt).count() as u32;
        let keeps = !self.is_full(cx) || (is_prompt(&supplier) && prompt <= places(speed));
        self.narrows.keeper = keeps.then_some((supplier.peer, cx.now));
    }

    /// Whether no block has come for longer than the downlink's speed explains.
    pub(crate) fn is_starved(&self, cx: &Context) -> bool {
        let speed = self.narrows.speed().filter(|_| self.is_full(cx));
        let on_the_line = |speed| block_time(cx, speed) * self.senders().count() as u32;
        let own_doing =
            self.household.pause() + cx.workload.pause(cx.interval) + cx.workload.grace();
        cx.now - self.fed_at
            > cx.interval * 2 + speed.map_or(Duration::ZERO, on_the_line) + own_doing
    }

    fn senders(&self) -> impl Iterator<Item = &Supplier> {
        let is_sending = |it: &&Supplier| it.owed() > 0 && !it.is_cancelled();
        self.suppliers.values().filter(is_sending).filter(|it| self.narrows.holds(it))
    }
}

fn places(speed: u64) -> u32 {
    (speed / SENDER_SPEED).clamp(1, u32::MAX.into()) as u32
}

fn block_time(cx: &Context, speed: u64) -> Duration {
    Duration::from_millis(cx.block_cost as u64 * 8000 / speed.max(1))
}

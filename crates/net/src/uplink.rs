//! What a line's pacers have in common, when [shards](crate::shards) have one each: the budget, and
//! whose turn it is to spend it.

use std::{
    ops::{Deref, DerefMut},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use patchswarm_pacing::{CommonOrder, Lane, Scheduler};

use crate::{
    budget::{Budget, Epoch},
    locks::lock,
};

/// One pacer's handle.
pub(crate) struct Uplink {
    common: Arc<Mutex<Common>>,
    shard: usize,
    epoch: Epoch,
    /// The [`Common::probes`] that this pacer has sent.
    probes: Probes,
}

/// Its lock is the last to be taken, and is held for a few sums.
pub(crate) struct Common {
    budget: Budget,
    order: CommonOrder,
    /// How often the estimator has wanted each kind. Any shard may have the links that can tell it.
    pub(crate) probes: Probes,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Probes {
    /// For the path with no queue on it.
    pub(crate) after_drains: u64,
    /// For other links' word on a queue that one has reported.
    pub(crate) for_witnesses: u64,
}

impl Uplink {
    pub(crate) fn new(now: Instant) -> Self {
        let (budget, (order, probes)) = (Budget::new(now), Default::default());
        let epoch = budget.epoch();
        Self {
            common: Arc::new(Mutex::new(Common { budget, order, probes })),
            shard: 0,
            epoch,
            probes,
        }
    }

    pub(crate) fn for_shard(&self, shard: usize) -> Self {
        Self { common: self.common.clone(), shard, ..*self }
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Common> {
        lock(&self.common)
    }

    /// How long each lane must wait before its next chunk. Out of turn, Bulk looks again after `retry`.
    pub(crate) fn waits(
        &self,
        scheduler: &mut Scheduler,
        retry: Duration,
        now: Instant,
    ) -> [Duration; 3] {
        let Common { budget, order, .. } = &mut *self.lock();
        let mut waits = Lane::ALL.map(|lane| budget.wait(lane, now));
        if !order.is_in_turn(self.seconds(now), self.shard, scheduler) && !budget.is_left_unused() {
            waits[Lane::Bulk as usize] = waits[Lane::Bulk as usize].max(retry);
        }
        waits
    }

    /// See [`Budget::pay`].
    pub(crate) fn pay(&self, lane: Lane, bytes: usize) {
        let Common { budget, order, .. } = &mut *self.lock();
        budget.pay(bytes);
        order.sent(self.shard, lane, bytes);
    }

    /// Whether a drain has ended, and whether witnesses have been wanted, since the last call.
    pub(crate) fn take_probes(&mut self) -> (bool, bool) {
        let wanted = self.lock().probes;
        let sent = std::mem::replace(&mut self.probes, wanted);
        (sent.after_drains < wanted.after_drains, sent.for_witnesses < wanted.for_witnesses)
    }
}

/// Telling the time takes no lock.
impl Deref for Uplink {
    type Target = Epoch;

    fn deref(&self) -> &Epoch {
        &self.epoch
    }
}

impl Deref for Common {
    type Target = Budget;

    fn deref(&self) -> &Budget {
        &self.budget
    }
}

impl DerefMut for Common {
    fn deref_mut(&mut self) -> &mut Budget {
        &mut self.budget
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_pacing::Sent;

    use super::*;

    const CHUNK: usize = 10_000;
    const RETRY: Duration = Duration::from_millis(3);

    /// The chunks that each link sends in 10 s, of 1,000 a second. The first shard has three links and the second
    /// one. They wake in the milliseconds that `is_awake` says.
    fn chunks(is_awake: fn(usize, u64) -> bool) -> [u32; 4] {
        let start = Instant::now();
        let first = Uplink::new(start);
        first.lock().set_limit(Some(8_000 * CHUNK as u64), start);
        let mut shards =
            [(first.for_shard(1), Scheduler::default()), (first, Scheduler::default())];
        (0..4).for_each(|link| shards[link as usize / 3].1.wake(link, Lane::Bulk));
        let mut chunks = [0; 4];
        for (ms, number) in (0..10_000).flat_map(|ms| [(ms, 1), (ms, 0)]) {
            let ((uplink, scheduler), now) =
                (&mut shards[number], start + Duration::from_millis(ms));
            uplink.lock().advance(0, 0, now);
            while is_awake(number, ms)
                && uplink.waits(scheduler, RETRY, now)[Lane::Bulk as usize].is_zero()
            {
                let (link, lane) = scheduler.next(0.0, Lane::Bulk, |_, _| true).unwrap();
                scheduler.sent(
                    0.0,
                    link,
                    lane,
                    Sent { bytes: CHUNK, ends_frame: true, has_more: true },
                );
                uplink.pay(lane, CHUNK);
                uplink.lock().advance(CHUNK, 0, now);
                chunks[link as usize] += 1;
            }
        }
        chunks
    }

    #[test]
    fn a_full_uplink_is_shared_by_links_and_not_by_shards() {
        let chunks = chunks(|shard, ms| shard == 1 || ms % 3 == 0);
        assert!(chunks.iter().all(|it| it.abs_diff(2_500) < 25), "{chunks:?}");
    }

    #[test]
    fn a_shard_that_stalls_in_its_turn_leaves_the_uplink_to_the_others() {
        let chunks = chunks(|shard, ms| shard == 1 || ms < 100);
        assert!(chunks.iter().sum::<u32>().abs_diff(10_000) < 25, "{chunks:?}");
    }
}

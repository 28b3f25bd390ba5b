//! A player whose uplink is full serves its takers in turns of a whole batch.
//!
//! Served all at once, each of twenty takers would get a block every few seconds. So it would ask for one or
//! two at a time, each mix would read a whole generation for those, and many would be cancelled once mixed.
//! Instead a taker is told to wait after each batch, and has no request standing until it is called again.
//! `journal/whole-batches-in-turns.md` has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::transfer::BATCH_WANTED;
use crate::wire::Message;
use crate::{LinkId, Time};

/// The uplink is kept for a taker's request this long after its call. One that comes later is still served.
const CALL_TIME: Duration = Duration::from_millis(200);

/// Requests that cross the word to wait are served in the same turn, until that has had so many blocks.
pub(super) const TURN_MAX: u32 = 2 * BATCH_WANTED;

#[derive(Default)]
pub(super) struct Rota {
    waiting: BTreeMap<LinkId, Place>,
    /// Those that have been called and have not asked yet, and until when they are expected.
    called: BTreeMap<LinkId, Time>,
    /// Blocks that have left since the last call, while somebody has waited.
    left_since_call: u32,
}

#[derive(Default)]
struct Place {
    /// The blocks of its last turn.
    served: u32,
    /// How many of those it has yet to wait for.
    debt: f64,
}

impl Rota {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn is_waiting(&self, link: LinkId) -> bool {
        self.waiting.contains_key(&link)
    }

    /// How many takers are about to ask.
    pub(super) fn expected(&self) -> usize {
        self.called.len()
    }

    /// Whether nothing more may be mixed for this link before its next turn.
    pub(super) fn holds_back(&self, link: LinkId) -> bool {
        self.waiting.get(&link).is_some_and(|place| place.served >= TURN_MAX)
    }

    pub(super) fn asked(&mut self, link: LinkId) {
        self.called.remove(&link);
    }

    /// So many blocks are being mixed for this link, which must now wait for them.
    pub(super) fn charge(&mut self, cx: &mut Context, link: LinkId, blocks: u32) {
        let place = self.waiting.entry(link).or_insert_with(|| {
            cx.send(link, Message::Wait);
            Place::default()
        });
        place.served += blocks;
        place.debt += f64::from(blocks);
    }

    /// Calls whoever first pays off its debt, if each does so at the rate of its present share.
    pub(super) fn call_next(
        &mut self,
        cx: &mut Context,
        share: impl Fn(LinkId) -> f64,
    ) -> Option<LinkId> {
        let times = self.waiting.iter().map(|(&link, place)| (link, place.debt / share(link)));
        let (next, time) = times.min_by(|a, b| a.1.total_cmp(&b.1))?;
        self.waiting.remove(&next);
        self.waiting.iter_mut().for_each(|(&link, place)| place.debt -= time * share(link));
        self.called.insert(next, cx.now + CALL_TIME);
        self.left_since_call = 0;
        cx.send(next, Message::Turn);
        Some(next)
    }

    pub(super) fn block_left(&mut self) {
        self.left_since_call = if self.is_empty() { 0 } else { self.left_since_call + 1 };
    }

    /// A new link is served without waiting, so callers could keep the uplink too busy for anybody's turn.
    pub(super) fn is_overdue(&self) -> bool {
        self.left_since_call >= TURN_MAX
    }

    pub(super) fn age(&mut self, now: Time) {
        self.called.retain(|_, until| now < *until);
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.waiting.remove(&link);
        self.called.remove(&link);
    }
}

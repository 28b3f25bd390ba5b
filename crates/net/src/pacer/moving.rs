//! Hands a link to the pacer of another [shard](crate::shards).

use std::sync::Arc;

use patchswarm_pacing::Lane;

use super::{Pacer, Shared};
use crate::{bell::Bell, path::Path};

impl Pacer {
    /// An empty one that shares our uplink and our memory.
    pub(crate) fn for_shard(&self, shard: usize, bell: Arc<Bell>) -> Self {
        let shared = Shared { bell, ..self.shared.clone() };
        Self::sharing(shared, self.budget.for_shard(shard), self.memory.for_shard(), self.sweep_at)
    }

    pub(crate) fn has(&self, link: u64) -> bool {
        self.links.contains_key(&link)
    }

    /// Whether the link should follow packets that have come `from` there.
    ///
    /// One that we download from stays with the controller of the downlink, and its pools. Frames that the owner
    /// has yet to take will be receipted to this pacer, so their link waits for that.
    pub(crate) fn can_hand_over(&self, link: u64, from: &Path) -> bool {
        self.links.get(&link).is_some_and(|it| {
            !it.channel.is_caller()
                && it.closes_at.is_none()
                && it.room.is_empty()
                && it.channel.held_incoming() == 0
                && it.route.leads_to(from)
        })
    }

    /// The `other` must have no link with the same id.
    pub(crate) fn hand_over(&mut self, link: u64, other: &mut Self) {
        self.scheduler.hand_over(link, &mut other.scheduler);
        let Some(mut state) = self.take_out(link) else { return };
        let told = &mut state.told;
        (told.is_awake, told.is_repairing, told.timer) = ([false; Lane::ALL.len()], false, None);
        other.arrived_at = other.arrived_at.max(self.arrived_at);
        other.ids.insert(state.channel.id(), link);
        other.put_in(link, state);
        other.settle(link);
    }
}

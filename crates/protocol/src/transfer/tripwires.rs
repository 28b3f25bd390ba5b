//! Failing blocks between keys, as tripwires come in.

use std::collections::BTreeMap;

use patchswarm_trust::PageId;

use super::Inventory;
use super::gate::Gate;
use crate::context::Context;
use crate::freshness::{Keyring, Pages};
use crate::store::{Screening, Task};

impl Gate {
    /// Tries every waiting block against the newest tripwire that has come since it was last tried.
    /// One is not enough: a forger may have learned of it sooner than we did.
    pub(super) fn screen(
        &mut self,
        cx: &mut Context,
        inventory: &mut Inventory,
        keyring: &Keyring,
        pages: &Pages,
    ) {
        let mut jobs = BTreeMap::new();
        let unlocked = inventory.partials_mut().filter(|partial| !partial.locked);
        let slotted = unlocked.flat_map(|partial| partial.waiting_mut());
        for waiting in slotted.chain(&mut self.spares) {
            let is_deferred = self.deferred.contains(&waiting.held.arrival());
            if waiting.on_trial || waiting.is_vetted || is_deferred {
                continue;
            }
            let generation = waiting.held.header().generation();
            let untried = keyring.tripwires().filter(|(_, came_at)| *came_at > waiting.screened_at);
            let usable = untried.filter_map(|(tripwire, came_at)| {
                let (chain, index) = (tripwire.release().chain, tripwire.release().index);
                Some((*came_at, tripwire, pages.get(&PageId { chain, index, generation })?))
            });
            let Some((came_at, tripwire, page)) = usable.max_by_key(|it| it.0) else { continue };
            (waiting.on_trial, waiting.screened_at) = (true, came_at);
            let new =
                || Screening { tripwire: tripwire.clone(), page: page.clone(), blocks: Vec::new() };
            jobs.entry(page.id()).or_insert_with(new).blocks.push(waiting.held.clone());
        }
        for screening in jobs.into_values() {
            self.checks_running += 1;
            cx.work(Task::Screen(screening));
        }
    }
}

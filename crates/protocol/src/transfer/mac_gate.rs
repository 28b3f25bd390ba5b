//! Releasing blocks by their MAC, as keys, stamps and tag pages come in.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use patchswarm_trust::{Grounds, PageId};

use super::Inventory;
use super::gate::{Consequence, Gate};
use crate::context::Context;
use crate::freshness::{Keyring, Learned, Pages};
use crate::justice::FailedBlock;
use crate::store::{Finding, Held, Place, Task, Trial};
use crate::{Arrival, Event, Time, Unjudged, Verdict};

/// The pages that one block wants, as a rule.
const LATEST_COMPARED: usize = 3;

impl Gate {
    /// The pages that waiting blocks need now, and those that they will need at the next key.
    ///
    /// Only the primary chain's are fetched, unless it has fallen silent or a block has waited too long.
    pub(crate) fn wanted_pages(
        &self,
        cx: &Context,
        inventory: &Inventory,
        keyring: &Keyring,
    ) -> BTreeSet<PageId> {
        // Blocks of one generation come together, and mostly want the same few pages.
        let mut wanted = Vec::new();
        let mut want = |id| {
            if !wanted.iter().rev().take(LATEST_COMPARED).any(|it| *it == id) {
                wanted.push(id);
            }
        };
        let keys = keyring.newest_keys().map(|it| (it, Some(it.mac.chain()) == keyring.primary()));
        let keys = Vec::from_iter(keys);
        let coming = keyring.coming(cx);
        for waiting in inventory.slotted().chain(&self.spares).filter(|waiting| !waiting.on_trial) {
            let generation = waiting.held.header().generation();
            let overdue = cx.now - waiting.since > cx.interval * 9 / 8;
            let mut released = false;
            for &(key, _) in keys.iter().filter(|(_, is_primary)| overdue || *is_primary) {
                let fresh = keyring.cover(&waiting.held, &key.mac).is_some();
                released |= fresh;
                if fresh || key.serial > waiting.tried {
                    want(page_for(key, generation));
                }
            }
            for &(chain, index) in coming.iter().flatten().filter(|_| !released) {
                want(PageId { chain, index, generation });
            }
        }
        wanted.into_iter().collect()
    }

    /// Tries every block that a key can say something new about.
    ///
    /// A pass needs a stamp, and is withheld while we may not `release`. A failure needs neither,
    /// so a block that missed the seal is still caught by the first key after it.
    pub(crate) fn check(
        &mut self,
        cx: &mut Context,
        inventory: &mut Inventory,
        keyring: &Keyring,
        pages: &Pages,
        release: bool,
    ) {
        if !std::mem::take(&mut self.stirred) {
            return;
        }
        let mut jobs: BTreeMap<PageId, (&Learned, Vec<Trial>)> = BTreeMap::new();
        // The keys that have a page for the last block's generation.
        let (mut looked_up, mut usable) = (None, Vec::new());
        let unlocked = inventory.partials_mut().filter(|partial| !partial.locked);
        let slotted = unlocked.flat_map(|partial| partial.waiting_mut());
        for waiting in slotted.chain(&mut self.spares).filter(|waiting| !waiting.on_trial) {
            if self.deferred.contains(&waiting.held.arrival()) {
                continue;
            }
            let generation = waiting.held.header().generation();
            if looked_up.replace(generation) != Some(generation) {
                usable.clear();
                usable.extend(
                    keyring.keys().filter(|it| pages.get(&page_for(it, generation)).is_some()),
                );
            }
            let fresh = |key: &Learned| keyring.cover(&waiting.held, &key.mac).filter(|_| release);
            let telling = usable
                .iter()
                .map(|&key| (key, fresh(key)))
                .filter(|(key, fresh)| fresh.is_some() || key.serial > waiting.tried);
            let Some((key, fresh)) =
                telling.max_by_key(|(key, fresh)| (fresh.is_some(), key.serial))
            else {
                continue;
            };
            (waiting.on_trial, waiting.tried) = (true, waiting.tried.max(key.serial));
            waiting.is_vetted |= !release && keyring.cover(&waiting.held, &key.mac).is_some();
            let (_, trials) = jobs.entry(page_for(key, generation)).or_insert((key, Vec::new()));
            let sealed = fresh.and_then(|cover| cover.seal(&waiting.held, &key.mac));
            trials
                .push(sealed.map_or_else(|| Trial::Unsealed(waiting.held.clone()), Trial::Sealed));
        }
        for (id, (key, trials)) in jobs {
            let page = pages.get(&id).expect("only keys with a page were chosen").clone();
            self.checks_running += 1;
            cx.work(Task::Check { key: key.mac.clone(), secret: key.secret, page, trials });
        }
        self.screen(cx, inventory, keyring, pages);
    }

    /// There are so many `places` for accusations. A block that fails beyond them keeps the room that
    /// was set aside when it was requested, and fails again later.
    pub(crate) fn checked(
        &mut self,
        cx: &mut Context,
        grounds: &Arc<Grounds>,
        findings: Vec<(Held, Finding)>,
        mut places: usize,
        inventory: &mut Inventory,
    ) {
        self.checks_running -= 1;
        let page = grounds.page.id;
        let generation = page.generation;
        let (mut passed, mut redundant, mut failed) = (Vec::new(), Vec::new(), Vec::new());
        for (held, finding) in findings {
            let arrival = held.arrival();
            match finding {
                Finding::Passed(checked) => {
                    let partial = inventory.partial_mut(generation);
                    passed.extend(
                        partial.is_some_and(|partial| partial.pass(checked)).then_some(arrival),
                    );
                }
                Finding::Undecided => self.adjourn(generation, arrival, inventory),
                Finding::Failed(_) if places == 0 => {
                    self.consequences.push(Consequence::Cut(held.header().signer()));
                    self.deferred.insert(arrival);
                    self.adjourn(generation, arrival, inventory);
                }
                Finding::Redundant if held.is_leftover() && inventory.clear(&held) => {
                    redundant.push(arrival);
                }
                // It was let go, or judged another way, while the check ran.
                _ if !self.remove(generation, arrival, inventory) => {}
                Finding::Redundant => redundant.push(arrival),
                Finding::Rotted => cx.report(Event::Drop { arrival, why: Unjudged::Rotted }),
                Finding::Failed(payload) => {
                    let header = held.header().clone();
                    failed.push(arrival);
                    places -= 1;
                    self.consequences.push(Consequence::Cut(header.signer()));
                    let mut own = held;
                    own.place = Place::Spare(payload.clone());
                    let (grounds, own) = (grounds.clone(), Some(own));
                    let failed_block = FailedBlock { header, payload, grounds, own };
                    self.consequences.push(Consequence::Suspect(Box::new(failed_block)));
                }
            }
        }
        if !passed.is_empty() {
            inventory.changed.insert(generation);
            self.has_passed = true;
        }
        let gate = crate::Gate::Mac { chain: page.chain, index: page.index };
        for (arrivals, verdict) in
            [(passed, Verdict::Pass), (redundant, Verdict::Redundant), (failed, Verdict::Fail)]
        {
            if !arrivals.is_empty() {
                cx.report(Event::Check { arrivals, gate, verdict });
            }
        }
        inventory.solve_if_ripe(cx, generation);
    }

    /// Has as many of the deferred blocks tried again as there are now `places` for.
    pub(crate) fn resume_if_room(
        &mut self,
        inventory: &mut Inventory,
        places: impl FnOnce() -> usize,
    ) {
        if self.deferred.is_empty() || self.is_checking() {
            return;
        }
        let resumed = BTreeSet::from_iter((0..places()).map_while(|_| self.deferred.pop_first()));
        if resumed.is_empty() {
            return;
        }
        let slotted = inventory.partials_mut().flat_map(|partial| partial.waiting_mut());
        let waiting = slotted.chain(&mut self.spares);
        for waiting in waiting.filter(|it| resumed.contains(&it.held.arrival())) {
            (waiting.tried, waiting.screened_at) = (0, Time::ZERO);
        }
        self.stirred = true;
    }

    fn adjourn(&mut self, generation: u32, arrival: Arrival, inventory: &mut Inventory) {
        let slotted =
            inventory.partial_mut(generation).into_iter().flat_map(|partial| partial.waiting_mut());
        if let Some(waiting) =
            slotted.chain(&mut self.spares).find(|waiting| waiting.held.arrival() == arrival)
        {
            waiting.on_trial = false;
            self.stirred = true;
        }
    }
}

fn page_for(key: &Learned, generation: u32) -> PageId {
    PageId { chain: key.mac.chain(), index: key.mac.index(), generation }
}

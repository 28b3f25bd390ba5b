//! Asking neighbours for blocks, and keeping track of what each owes.
//!
//! Requests stand at the sender until its uplink has room for them. Each link may have as many
//! standing as its own deliveries have earned, so its credit follows its own speed and round trip.
//! The transport, not this module, keeps the downlink's queue short.

mod far;
mod few_senders;
mod long_paths;
mod narrows;
mod outlook;
mod overdue;
mod paid;
mod relays;
mod requests;
mod reserve;
mod turns;

use std::time::Duration;

use patchswarm_pacing::SlimMap;

use super::household::Household;
use super::supplier::{Pending, Supplier};
use super::warm::Hint;
use super::{FULL, Inventory, lag};
use crate::context::Context;
use crate::mesh::Neighbour;
use crate::reach::Reach;
use crate::{Fault, LinkId, Role, Time};
use outlook::Outlook;
use relays::DirectSupply;

/// Senders hear of a lag late, credit grows slowly, and the last blocks need repairs. All that takes
/// about so many round trips, which is seconds on a satellite link.
const LAST_ROUND_TRIPS: u32 = 3;

/// A partial holder that has nothing new this often in a row is asked less.
const MISSES_BY_CHANCE: u32 = 4;

/// A good block wears off one demerit, and the link is cut at [`DEMERITS_MAX`].
const USELESS: u32 = 12;
const DEMERITS_MAX: u32 = 48;

pub(crate) struct Download {
    suppliers: SlimMap<LinkId, Supplier>,
    /// See [`super::picker::Picker::supply`].
    supply: Vec<u32>,
    outlook: Outlook,
    household: Household,
    pub(crate) narrows: narrows::Narrows,
    few_senders: few_senders::FewSenders,
    pub(crate) paid: paid::Paid,
    /// How long a request may take a player, and a source, if it is to be made larger.
    horizons: [Duration; 2],
    direct: DirectSupply,
    /// When a block last came, or we began to need one.
    pub(crate) fed_at: Time,
    /// When a generation was last decoded, or we began to need one.
    pub(crate) gained_at: Time,
    cheated_at: Option<Time>,
    /// See [`Self::is_by_turns`].
    letdowns: u32,
    sparing: far::Sparing,
    /// Anybody can say [`crate::wire::Message::Wait`] for ever, so it is heeded only while the download goes well.
    heeds_waits: bool,
    /// What we tell the senders that we ask.
    pub(crate) expected_wait_ms: u32,
}

impl Download {
    pub(crate) fn new(cx: &Context) -> Self {
        let supply = vec![0; cx.generations() as usize];
        Self {
            suppliers: SlimMap::new(),
            supply,
            outlook: Outlook::new(),
            household: Household::default(),
            narrows: Default::default(),
            few_senders: Default::default(),
            paid: Default::default(),
            horizons: Default::default(),
            direct: DirectSupply::new(cx.now),
            fed_at: cx.now,
            gained_at: cx.now,
            cheated_at: None,
            letdowns: 0,
            sparing: Default::default(),
            heeds_waits: true,
            expected_wait_ms: 0,
        }
    }

    pub(crate) fn linked(&mut self, cx: &Context, link: LinkId, neighbour: Neighbour) {
        let mut supplier = Supplier::new(neighbour, cx.now);
        supplier.demerits = cx.conduct.demerits(&neighbour.peer);
        supplier.arrears = cx.conduct.arrears(&neighbour.peer);
        self.suppliers.insert(link, supplier);
    }

    pub(crate) fn unlinked(&mut self, cx: &mut Context, link: LinkId, inventory: &mut Inventory) {
        self.forget_ranks(link);
        if let Some(supplier) = self.suppliers.get(&link).filter(|it| it.leaves_us_short()) {
            self.let_down(link, supplier.owed());
        }
        let Some(supplier) = self.suppliers.remove(&link) else { return };
        if supplier.arrears != cx.conduct.arrears(&supplier.peer) {
            cx.conduct.set_arrears(supplier.peer, supplier.arrears);
        }
        for request in supplier.requests {
            self.release(&request, inventory);
        }
    }

    pub(crate) fn has_all(&mut self, link: LinkId) {
        self.forget_ranks(link);
        self.update(link, |supplier| (supplier.whole, supplier.dry) = (true, false));
    }

    /// Says whether the neighbour was whole until now.
    pub(crate) fn has(&mut self, cx: &mut Context, link: LinkId, ranks: &[(u32, u8)]) -> bool {
        let Some(supplier) = self.suppliers.get_mut(&link) else { return false };
        let was_whole = std::mem::take(&mut supplier.whole);
        if was_whole {
            let rank = |generation| FULL * u8::from(supplier.reach.contains(generation));
            supplier.ranks = (0..self.supply.len() as u32).map(rank).collect();
            self.supply
                .iter_mut()
                .zip(&supplier.ranks)
                .for_each(|(sum, &rank)| *sum += u32::from(rank));
        }
        supplier.ranks.resize(self.supply.len(), 0);
        for &(generation, rank) in ranks {
            let Some(old) = supplier.ranks.get_mut(generation as usize) else {
                cx.blame(link, Fault::Garbage);
                break;
            };
            if rank < *old {
                supplier.drained.remove(&generation);
            }
            let supply = &mut self.supply[generation as usize];
            *supply = *supply - u32::from(std::mem::replace(old, rank)) + u32::from(rank);
        }
        supplier.dry = false;
        was_whole
    }

    pub(crate) fn set_reach(&mut self, link: LinkId, reach: Reach) {
        self.update(link, |supplier| (supplier.reach, supplier.dry) = (reach, false));
    }

    /// The catalogue may have grown, and we may want other generations.
    pub(crate) fn reselected(&mut self, cx: &Context) {
        self.supply.resize(cx.generations() as usize, 0);
        self.look_again();
    }

    pub(crate) fn set_serving(&mut self, link: LinkId, serving: bool) {
        self.update(link, |supplier| supplier.serving = serving);
    }

    pub(crate) fn set_waiting(&mut self, link: LinkId, is_waiting: bool) {
        self.update(link, |supplier| supplier.is_waiting = is_waiting);
    }

    pub(crate) fn set_round_trip(&mut self, link: LinkId, time: Duration) {
        self.update(link, |supplier| supplier.set_round_trip(time));
    }

    pub(crate) fn unsent(&mut self, link: LinkId, generation: u32, blocks: u8) {
        self.update(link, |supplier| {
            supplier.unsent = (supplier.role != Role::Player).then_some((generation, blocks));
        });
    }

    pub(crate) fn hinted(&mut self, cx: &Context, link: LinkId, generations: Vec<u32>) {
        self.update(link, |supplier| supplier.warm = Hint { generations, heard_at: cx.now });
    }

    /// How many blocks may come in `span`, at the best rate that they lately have.
    pub(crate) fn blocks_in(&self, span: Duration) -> u32 {
        self.outlook.speed.blocks_in(span)
    }

    /// How long the rest takes at that rate.
    pub(crate) fn time_left_at_best(&self, inventory: &Inventory) -> Duration {
        let seconds = f64::from(inventory.missing().0) / self.outlook.speed.rate();
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }

    pub(crate) fn set_downlink_speed(&mut self, cx: &Context, bits_per_s: u64) {
        self.outlook.set_line(bits_per_s as f64 / 8.0 / cx.block_cost as f64);
    }

    pub(crate) fn downlink_full(&mut self, cx: &Context) {
        self.outlook.full_at = Some(cx.now);
    }

    /// Whether blocks are coming, and the downlink has not been full for an interval.
    pub(crate) fn has_room(&self, cx: &Context) -> bool {
        self.outlook.speed.rate() > 0.0 && !self.is_full(cx)
    }

    /// Whether the downlink has been full within an interval.
    pub(crate) fn is_full(&self, cx: &Context) -> bool {
        self.outlook.full_at.is_some_and(|at| cx.now - at <= cx.interval)
    }

    /// How long the whole patch takes on our full downlink, or zero if we do not know.
    pub(crate) fn solo_wait(&self, cx: &Context) -> Duration {
        let blocks = f64::from(cx.patch_generations) * f64::from(FULL);
        self.outlook
            .capacity(cx.now)
            .map_or(Duration::ZERO, |rate| Duration::from_secs_f64(blocks / rate))
    }

    /// The whole wait to expect, having `waited` so far. Senders even this out among neighbours.
    pub(crate) fn expected_wait(
        &self,
        cx: &Context,
        waited: Duration,
        linger: Duration,
        inventory: &Inventory,
    ) -> Duration {
        let progress = self.outlook.progress(inventory.missing().0, cx.wanted * u32::from(FULL));
        let nearest = self.suppliers.values().map(|it| it.round_trip).min().unwrap_or_default();
        let wait = progress.expected_wait(waited.as_secs_f64(), linger.as_secs_f64())
            + (nearest * LAST_ROUND_TRIPS).as_secs_f64();
        let players = self.suppliers.values().filter(|it| it.role == Role::Player && !it.relayed);
        let wait = wait * lag::allowance_for_links(players.count());
        // As if for the whole patch, or a small update would be held back for the new installs.
        let wait = wait * (f64::from(cx.patch_generations) / f64::from(cx.wanted.max(1)));
        Duration::try_from_secs_f64(wait).unwrap_or(Duration::MAX)
    }

    pub(super) fn any_lacks(&self, generation: u32) -> bool {
        self.suppliers.values().any(|supplier| supplier.rank(generation) < FULL)
    }

    /// Neighbours that say they can judge a block of this generation, the most reliable first.
    pub(crate) fn holders(&self, generation: u32) -> Vec<LinkId> {
        let mut holders: Vec<_> =
            self.suppliers.iter().filter(|(_, s)| s.rank(generation) == FULL).collect();
        holders.sort_by_key(|(_, s)| {
            (s.role != Role::Origin, s.demerits + s.stalls > 0, std::cmp::Reverse(s.credit()))
        });
        holders.into_iter().map(|(&link, _)| link).collect()
    }

    /// The generations that some neighbour who is serving says it holds whole.
    pub(crate) fn offered(&self) -> Vec<u32> {
        let is_offered =
            |&it: &u32| self.suppliers.values().any(|s| s.serving && s.rank(it) == FULL);
        (0..self.supply.len() as u32).filter(is_offered).collect()
    }

    /// Whether any neighbour has said that it has blocks.
    pub(crate) fn has_offers(&self) -> bool {
        self.suppliers.values().any(|it| it.whole || !it.ranks.is_empty())
    }

    /// A block has come. Says whether it was asked for, and if so whether we still counted on it.
    pub(crate) fn delivered(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        generation: u32,
        inventory: &mut Inventory,
    ) -> Option<bool> {
        self.review_place(cx, link);
        let supplier = self.suppliers.get_mut(&link)?;
        let before = supplier.requests.len();
        let request = supplier.settle(generation, 1)?;
        let kept = supplier.requests.len() < before;
        supplier.deliver(cx.now);
        self.household.count_block(cx.now, supplier);
        if !supplier.relayed {
            self.direct.count(cx.now, cx.blocks_in_mib(1));
        }
        self.outlook.count_block(cx.now, supplier.role != Role::Player);
        self.fed_at = cx.now;
        if let Some(partial) = inventory.open.get_mut(&generation).filter(|_| !request.cancelled) {
            partial.requested = partial.requested.saturating_sub(1);
        }
        if request.cancelled {
            inventory.reopen(generation);
        }
        if kept && request.recoded {
            self.look_again();
        }
        Some(!request.cancelled)
    }

    /// A block that was asked for added nothing. Honest senders do that about once in 256
    /// generations.
    pub(crate) fn useless(&mut self, cx: &mut Context, link: LinkId) {
        self.demerit(cx, link, USELESS);
        self.look_again();
        self.let_down(link, 1);
        self.update(link, |supplier| supplier.has_refused = true);
    }

    pub(crate) fn fell_short(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        generation: u32,
        blocks: u8,
        inventory: &mut Inventory,
    ) {
        let (mut left, is_fed) = (blocks, !self.is_starved(cx));
        while let Some(supplier) = self.suppliers.get_mut(&link).filter(|_| left > 0) {
            let Some(request) = supplier.settle(generation, left) else {
                return cx.blame(link, Fault::Garbage);
            };
            left -= request.left;
            supplier.has_refused |= !request.cancelled;
            let is_miss = request.recoded && supplier.serving;
            // A neighbour that has stopped serving says so first, and then refuses what stands.
            if !request.cancelled && supplier.serving {
                supplier.drained.insert(generation, supplier.rank(generation));
                // A partial holder may truly have nothing new, and is only asked less often. A
                // whole one has no excuse, unless it has said that its copy has rotted.
                supplier.misses += 1;
                let is_partial = request.recoded || supplier.rank(generation) < FULL;
                supplier.demerits += if is_partial { 0 } else { USELESS };
                let misses =
                    if request.recoded { supplier.misses / MISSES_BY_CHANCE } else { u32::MAX };
                supplier.rest_until = cx.now + cx.interval / 8 * misses.min(4);
                if request.recoded && is_fed {
                    supplier.pause_guesses(cx.now, cx.interval);
                }
            }
            if !request.cancelled && !is_miss {
                self.let_down(link, request.left.into());
            }
            self.release(&request, inventory);
        }
        self.demerit(cx, link, 0);
    }

    /// Forgets what neighbours could add to a generation that is decoded, or has lost blocks.
    pub(crate) fn reconsider(&mut self, generation: u32) {
        self.suppliers.values_mut().for_each(|supplier| _ = supplier.drained.remove(&generation));
        self.look_again();
    }

    fn release(&mut self, request: &Pending, inventory: &mut Inventory) {
        if !request.cancelled {
            inventory.forget_requested(request.generation, request.left);
        }
        self.look_again();
    }

    fn demerit(&mut self, cx: &mut Context, link: LinkId, points: u32) {
        let Some(supplier) = self.suppliers.get_mut(&link) else { return };
        supplier.demerits += points;
        cx.conduct.set_demerits(supplier.peer, supplier.demerits);
        if supplier.demerits >= DEMERITS_MAX {
            cx.blame(link, Fault::Useless);
        }
    }

    pub(crate) fn look_again(&mut self) {
        self.suppliers.values_mut().for_each(|supplier| supplier.dry = false);
    }

    fn forget_ranks(&mut self, link: LinkId) {
        let Some(supplier) = self.suppliers.get_mut(&link) else { return };
        for (supply, rank) in self.supply.iter_mut().zip(std::mem::take(&mut supplier.ranks)) {
            *supply -= u32::from(rank);
        }
    }

    fn update(&mut self, link: LinkId, change: impl FnOnce(&mut Supplier)) {
        if let Some(supplier) = self.suppliers.get_mut(&link) {
            change(supplier);
        }
    }
}

//! What a lingering player does about generations that it cannot serve from its disk.
//!
//! They have rotted in its saved patch, or belong to a payload that it never fetched. It may not write
//! there, but it may be the only way to them for those behind it. So it fetches into memory what a
//! neighbour needs, a few generations at a time.

use std::collections::{BTreeMap, VecDeque};

use rand::seq::IteratorRandom;

use super::{Download, FULL, Inventory};
use crate::context::Context;
use crate::store::Task;
use crate::{LinkId, Time};

/// Memory for such generations. There is always room for one.
const CARRIED_MIB: usize = 32;

/// After so many intervals a generation makes way even if a neighbour still lacks it, or says so.
const STAY_INTERVALS: u32 = 32;

/// A plea counts for so many intervals.
const PLEA_LIFE: u32 = 3;

/// A borrowed generation makes way sooner only for so many blocks served, so that naming them is
/// no cheap way to have us download without end.
const BLOCKS_SERVED_MIN: u32 = 8;

#[derive(Default)]
pub(crate) struct Carrier {
    /// Those that have rotted and have no room, in the order of their turns.
    waiting: VecDeque<u32>,
    /// What each neighbour last named, and when.
    pleas: BTreeMap<LinkId, (Vec<u32>, Time)>,
    /// Those that have room, and since when. The oldest is first.
    carried: Vec<(u32, Time)>,
    /// See [`BLOCKS_SERVED_MIN`].
    served: u32,
    /// Room is made by one job at a time, since jobs finish in any order.
    is_making_room: bool,
}

impl Carrier {
    /// Nothing is asked for of a damaged generation until its blocks have somewhere else to go.
    pub(crate) fn damaged(&mut self, cx: &Context, generation: u32, inventory: &mut Inventory) {
        if !self.is_carried(generation) && inventory.held_if_lacking(generation).is_some() {
            inventory.give_up(cx, generation);
            self.waiting.push_back(generation);
        }
    }

    pub(crate) fn pleaded(&mut self, cx: &Context, link: LinkId, generations: Vec<u32>) {
        self.pleas.insert(link, (generations, cx.now));
    }

    pub(crate) fn mixed(&mut self, generation: u32, blocks: usize, inventory: &Inventory) {
        if inventory.is_borrowed(generation) {
            self.served = self.served.saturating_add(blocks as u32);
        }
    }

    pub(crate) fn has_room_for(&mut self, generation: u32, inventory: &mut Inventory) {
        self.is_making_room = false;
        inventory.want_again(generation);
    }

    /// A player that has another download to make writes to its disk again, and carries nothing until it has saved that.
    pub(crate) fn wind_up(&mut self, cx: &mut Context, inventory: &mut Inventory) {
        if !self.is_making_room {
            self.carried.retain(|&(it, _)| !inventory.stop_carrying(cx, it));
            self.waiting.retain(|&it| !inventory.stop_carrying(cx, it));
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.carried.is_empty() && self.waiting.is_empty()
    }

    /// Whether a generation has room and is not whole yet.
    pub(crate) fn is_fetching(&self, inventory: &Inventory) -> bool {
        self.carried.iter().any(|&(generation, _)| inventory.held_if_lacking(generation).is_some())
    }

    /// Only a player that has saved, and is serving, `heeds_pleas`.
    pub(crate) fn tick(
        &mut self,
        cx: &mut Context,
        inventory: &mut Inventory,
        others: &Download,
        heeds_pleas: bool,
    ) {
        self.pleas.retain(|_, &mut (_, at)| heeds_pleas && cx.now - at < cx.interval * PLEA_LIFE);
        if self.is_making_room || (self.waiting.is_empty() && self.pleas.is_empty()) {
            return;
        }
        let room = (cx.blocks_in_mib(CARRIED_MIB) / u32::from(FULL)).max(1) as usize;
        let is_full = self.carried.len() >= room;
        let may_go = |&carried: &(u32, Time)| self.may_go(cx, carried, inventory, others);
        let leaver = self.carried.iter().position(may_go).filter(|_| is_full);
        if is_full && leaver.is_none() {
            return;
        }
        let Some(generation) = self.take_next(cx, inventory, others) else { return };
        let given_up = leaver.map(|at| self.carried.remove(at).0);
        if let Some(old) = given_up {
            inventory.give_up(cx, old);
            match inventory.stop_borrowing(old) {
                true => self.served = self.served.saturating_sub(BLOCKS_SERVED_MIN),
                false => self.waiting.push_back(old),
            }
        }
        self.carried.push((generation, cx.now));
        self.is_making_room = true;
        cx.work(Task::Carry { generation, given_up });
    }

    /// Blocks that wait for their verdicts are never thrown away.
    fn may_go(
        &self,
        cx: &Context,
        (generation, since): (u32, Time),
        inventory: &Inventory,
        others: &Download,
    ) -> bool {
        let is_named = || self.pleas.values().any(|(named, _)| named.contains(&generation));
        let is_spent = || match inventory.is_borrowed(generation) {
            true => self.served >= BLOCKS_SERVED_MIN && !is_named(),
            false => !others.any_lacks(generation),
        };
        !inventory.open.contains_key(&generation)
            && (cx.now - since > cx.interval * STAY_INTERVALS || is_spent())
    }

    /// What has rotted comes first. Neighbours that plead have equal chances.
    fn take_next(
        &mut self,
        cx: &mut Context,
        inventory: &mut Inventory,
        others: &Download,
    ) -> Option<u32> {
        if let Some(at) = self.waiting.iter().position(|&generation| others.any_lacks(generation)) {
            return self.waiting.remove(at);
        }
        let is_new = |&&it: &&u32| {
            inventory.is_left_out(it)
                && inventory.partial(it).is_none()
                && !self.waiting.contains(&it)
        };
        let firsts = self.pleas.values().filter_map(|(named, _)| named.iter().find(is_new));
        let &generation = firsts.choose(&mut cx.rng.download)?;
        inventory.borrow(generation);
        Some(generation)
    }

    fn is_carried(&self, generation: u32) -> bool {
        self.carried.iter().any(|&(it, _)| it == generation)
    }
}

//! What a lingering player does about rot in its saved patch.
//!
//! It may not write there, but it may be the only way to the patch for those behind it. So it
//! fetches again into memory what a neighbour lacks, a few generations at a time.

use std::collections::VecDeque;

use super::{Download, FULL, Inventory};
use crate::Time;
use crate::context::Context;
use crate::store::Task;

/// Memory for such generations. There is always room for one.
const CARRIED_MIB: usize = 32;

/// After so many intervals a generation makes way even if a neighbour still lacks it, or says so.
const STAY_INTERVALS: u32 = 32;

#[derive(Default)]
pub(crate) struct Carrier {
    /// Those that have rotted and have no room, in the order of their turns.
    waiting: VecDeque<u32>,
    /// Those that have room, and since when. The oldest is first.
    carried: Vec<(u32, Time)>,
    /// Room is made by one job at a time, since jobs finish in any order.
    is_making_room: bool,
}

impl Carrier {
    /// Nothing is asked for of a damaged generation until its blocks have somewhere else to go.
    pub(crate) fn damaged(&mut self, cx: &Context, generation: u32, inventory: &mut Inventory) {
        let is_carried = self.carried.iter().any(|&(it, _)| it == generation);
        if !is_carried && inventory.held_if_lacking(generation).is_some() {
            inventory.give_up(cx, generation);
            self.waiting.push_back(generation);
        }
    }

    pub(crate) fn has_room_for(&mut self, generation: u32, inventory: &mut Inventory) {
        self.is_making_room = false;
        inventory.want_again(generation);
    }

    /// Whether a generation has room and is not whole yet.
    pub(crate) fn is_fetching(&self, inventory: &Inventory) -> bool {
        self.carried.iter().any(|&(generation, _)| inventory.held_if_lacking(generation).is_some())
    }

    pub(crate) fn tick(&mut self, cx: &mut Context, inventory: &mut Inventory, others: &Download) {
        if self.is_making_room || self.waiting.is_empty() {
            return;
        }
        let room = (cx.blocks_in_mib(CARRIED_MIB) / u32::from(FULL)).max(1) as usize;
        // Blocks that wait for their verdicts are never thrown away.
        let may_go = |&(generation, since): &(u32, Time)| {
            let has_stayed = cx.now - since > cx.interval * STAY_INTERVALS;
            !inventory.open.contains_key(&generation)
                && (has_stayed || !others.any_lacks(generation))
        };
        let leaver = self.carried.iter().position(may_go).filter(|_| self.carried.len() >= room);
        if self.carried.len() >= room && leaver.is_none() {
            return;
        }
        let next = self.waiting.iter().position(|&generation| others.any_lacks(generation));
        let Some(generation) = next.and_then(|at| self.waiting.remove(at)) else { return };
        let given_up = leaver.map(|at| self.carried.remove(at).0);
        if let Some(old) = given_up {
            inventory.give_up(cx, old);
            self.waiting.push_back(old);
        }
        self.carried.push((generation, cx.now));
        self.is_making_room = true;
        cx.work(Task::Carry { generation, given_up });
    }
}

//! A source's generations that were whole, and seem damaged.
//!
//! The disk may have failed only for a moment, and the few blocks that others hold would be written over
//! what may be the only copy. So each is read again, until a neighbour that has it whole delivers a block.
//! A claim alone changes nothing: that neighbour's disk may have the same fault.

use std::collections::{BTreeMap, BTreeSet};

use super::{INSPECTIONS_MAX, Inventory, State};
use crate::Time;
use crate::context::Context;
use crate::store::Task;

#[derive(Default)]
pub(super) struct Doubts {
    /// When each was last read.
    read_at: BTreeMap<u32, Time>,
    reading: BTreeSet<u32>,
}

impl Inventory {
    pub(crate) fn doubt(&mut self, cx: &Context, generation: u32) {
        self.doubts.read_at.insert(generation, cx.now);
    }

    /// Whether no block has been written over it yet, so that only a whole holder may be asked.
    pub(in crate::transfer) fn is_doubted(&self, generation: u32) -> bool {
        self.doubts.read_at.contains_key(&generation) && self.held_if_lacking(generation) == Some(0)
    }

    pub(crate) fn is_being_read(&self, generation: u32) -> bool {
        self.doubts.reading.contains(&generation)
    }

    /// Reads each once an interval.
    pub(crate) fn tend_doubts(&mut self, cx: &mut Context) {
        self.doubts.read_at.retain(|&it, _| self.generations[it as usize].state != State::Whole);
        let Doubts { read_at, reading } = &self.doubts;
        let is_due = |&(&generation, &at): &(&u32, &Time)| {
            cx.now - at >= cx.interval
                && self.is_doubted(generation)
                && !reading.contains(&generation)
        };
        if reading.len() < INSPECTIONS_MAX
            && let Some((&generation, _)) = read_at.iter().filter(is_due).min_by_key(|it| *it.1)
        {
            self.doubts.read_at.insert(generation, cx.now);
            self.doubts.reading.insert(generation);
            cx.work(Task::Inspect { generation });
        }
    }

    /// False if this inspection was not of a doubted generation.
    pub(crate) fn read_again(&mut self, cx: &mut Context, generation: u32, intact: bool) -> bool {
        let was_doubted = self.doubts.reading.remove(&generation);
        if was_doubted && intact && self.is_doubted(generation) {
            self.set_whole(cx, generation);
        }
        was_doubted
    }
}

//! A source's damaged generations that no neighbour has whole.
//!
//! The few blocks that others hold could not mend one, and would be written over what may be the only
//! copy. The disk may even have failed only for a moment. So it is left alone, and read again.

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

    pub(super) fn is_doubted(&self, generation: u32) -> bool {
        self.doubts.read_at.contains_key(&generation)
    }

    pub(crate) fn is_being_read(&self, generation: u32) -> bool {
        self.doubts.reading.contains(&generation)
    }

    /// Lets those be fetched that a neighbour now `has_whole`, and reads each of the others once an interval.
    pub(crate) fn tend_doubts(&mut self, cx: &mut Context, has_whole: impl Fn(u32) -> bool) {
        let Self { doubts: Doubts { read_at, reading }, generations, reopened, .. } = self;
        let is_settled = |&generation: &u32, _: &mut Time| {
            let is_lacking = generations[generation as usize].state == State::Lacking;
            !reading.contains(&generation) && (!is_lacking || has_whole(generation))
        };
        reopened.extend(read_at.extract_if(.., is_settled).map(|(generation, _)| generation));
        let is_due =
            |it: &(&u32, &mut Time)| cx.now - *it.1 >= cx.interval && !reading.contains(it.0);
        if reading.len() < INSPECTIONS_MAX
            && let Some((&generation, at)) =
                read_at.iter_mut().filter(is_due).min_by_key(|it| *it.1)
        {
            *at = cx.now;
            reading.insert(generation);
            cx.work(Task::Inspect { generation });
        }
    }

    /// False if this inspection was not of a doubted generation.
    pub(crate) fn read_again(&mut self, cx: &mut Context, generation: u32, intact: bool) -> bool {
        let was_doubted = self.doubts.reading.remove(&generation);
        let is_lacking = self.held_if_lacking(generation).is_some();
        if was_doubted && intact && is_lacking && !self.open.contains_key(&generation) {
            self.doubts.read_at.remove(&generation);
            self.set_whole(cx, generation);
        }
        was_doubted
    }
}

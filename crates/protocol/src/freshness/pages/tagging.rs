//! The pages that an origin has yet to make.
//!
//! A job cannot be taken back from the workers, so pages wait here, and their keys are chosen only
//! when a worker is nearly free. However far behind the workers fall, no page is made twice at
//! once, and those whose keys have passed out of reach are not made at all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use patchswarm_trust::PageId;

use crate::context::Context;
use crate::freshness::Authority;

/// Jobs that are with the workers. It is four times as many as there can be mixes, which wait in
/// the same line, so tags get four fifths of the workers if they need them.
const JOBS_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Tagging {
    /// By generation. Only keys in reach are added, and those that pass out of it are dropped.
    wanted: BTreeMap<u32, BTreeSet<PageId>>,
    /// The generations that have pages wanted and no job, oldest first.
    queue: VecDeque<u32>,
    /// Those that have a job.
    running: BTreeSet<u32>,
}

impl Tagging {
    /// Says whether the page is ours to make.
    pub(super) fn want(&mut self, id: PageId, authority: &Authority) -> bool {
        if !authority.can_tag(id) {
            return false;
        }
        if !self.is_pending(id.generation) {
            self.queue.push_back(id.generation);
        }
        let wanted = self.wanted.entry(id.generation).or_default();
        wanted.retain(|&id| authority.can_tag(id));
        wanted.insert(id);
        true
    }

    pub(super) fn is_pending(&self, generation: u32) -> bool {
        self.running.contains(&generation) || self.wanted.contains_key(&generation)
    }

    /// This generation's job has ended, with pages or without.
    pub(super) fn ended(&mut self, generation: u32) {
        if self.running.remove(&generation) && self.wanted.contains_key(&generation) {
            self.queue.push_back(generation);
        }
    }

    pub(super) fn start_jobs(
        &mut self,
        cx: &mut Context,
        authority: &mut Authority,
        is_made: impl Fn(&PageId) -> bool,
    ) {
        while self.running.len() < JOBS_MAX
            && let Some(generation) = self.queue.pop_front()
        {
            let mut wanted = self.wanted.remove(&generation).unwrap_or_default();
            wanted.retain(|id| authority.can_tag(*id) && !is_made(id));
            let Some(first) = wanted.pop_first() else { continue };
            authority.tag(cx, first).iter().for_each(|id| _ = wanted.remove(id));
            self.running.insert(generation);
            if !wanted.is_empty() {
                self.wanted.insert(generation, wanted);
            }
        }
    }
}

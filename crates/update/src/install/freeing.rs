//! Lets go of each object once it has been applied, so that a game fits a disk of about its own size.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;

use patchswarm_trust::Layout;

use super::plan::Plan;
use super::step::Step;

/// With fewer objects on their way, the line would wait for the disk and the disk for the line.
pub(super) const WINDOW_MIN: u64 = 4;

/// How many steps are still to read each generation.
pub(super) struct Readers<'a> {
    layout: &'a Layout,
    left: BTreeMap<u32, usize>,
    /// A rewrite in place reads these again.
    kept: BTreeSet<u32>,
    /// These may come first, and then wait for an earlier round.
    late: BTreeSet<u32>,
}

impl<'a> Readers<'a> {
    pub(super) fn of(plan: &Plan, layout: &'a Layout) -> Self {
        let (left, kept, late) = Default::default();
        let mut readers = Self { layout, left, kept, late };
        for step in &plan.steps {
            let is_kept = step.writes.iter().any(|write| plan.in_place.contains(&write.to.file));
            for generation in step.generations(layout) {
                *readers.left.entry(generation).or_default() += 1;
                readers.kept.extend(is_kept.then_some(generation));
                readers.late.extend((step.round > 0).then_some(generation));
            }
        }
        readers
    }

    /// Whether its steps wait for no others, and nothing reads it after them.
    pub(super) fn may_go_first(&self, generation: u32) -> bool {
        !self.kept.contains(&generation) && !self.late.contains(&generation)
    }

    /// Returns the generations that nothing will read again.
    pub(super) fn end(&mut self, step: &Step) -> Vec<u32> {
        let generations = step.generations(self.layout);
        let is_last = |generation: &u32| {
            let left = self.left.get_mut(generation).expect("it is one of the plan's steps");
            *left -= 1;
            *left == 0 && !self.kept.contains(generation)
        };
        generations.filter(is_last).collect()
    }

    /// The least disk that the download can do with. `None` for a release in one file, whose segments
    /// may each need two generations at once.
    pub(super) fn least_bytes(&self) -> Option<u64> {
        let objects = self.kept.union(&self.late).count() as u64 + WINDOW_MIN;
        self.layout.has_objects().then(|| objects * self.largest())
    }

    /// The part of that without which the download is only slower.
    pub(super) fn dispensable_bytes(&self) -> u64 {
        WINDOW_MIN / 2 * self.largest()
    }

    /// How many objects it may hold in this much.
    pub(super) fn objects_in(&self, bytes: u64) -> Option<NonZero<u32>> {
        NonZero::new(bytes.checked_div(self.largest())?.try_into().unwrap_or(u32::MAX))
    }

    fn largest(&self) -> u64 {
        self.left.keys().map(|&it| self.layout.file_len(it) as u64).max().unwrap_or(0)
    }
}

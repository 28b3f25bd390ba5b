//! Counts the blocks that have lately moved on one link, or to the disk.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// The times at which they moved, oldest first.
#[derive(Default)]
pub(super) struct Recent(VecDeque<Time>);

impl Recent {
    pub(super) fn add(&mut self, now: Time) {
        self.0.push_back(now);
    }

    /// Forgets those that are older than `span`.
    pub(super) fn keep(&mut self, now: Time, span: Duration) {
        while self.0.front().is_some_and(|&at| now - at > span) {
            self.0.pop_front();
        }
    }

    pub(super) fn count(&self) -> u32 {
        self.0.len() as u32
    }

    pub(super) fn count_within(&self, now: Time, span: Duration) -> u32 {
        self.count() - self.0.partition_point(|&at| now - at > span) as u32
    }

    pub(super) fn clear(&mut self) {
        self.0.clear();
    }
}

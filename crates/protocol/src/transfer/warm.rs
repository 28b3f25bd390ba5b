//! Steering requests to what the disk has just delivered.
//!
//! A mix reads its whole generation however few blocks it makes, so a sender whose patch does not
//! fit in its memory would read several bytes for each one that it uploads. Such a sender
//! suggests a generation to the neighbour that caused its read, until 32 blocks have come of it.
//! If that neighbour does not come back for them, the generation is suggested to all.
//!
//! A sender that finds everything in its cache suggests nothing.

use std::collections::VecDeque;
use std::time::Duration;

use super::FULL;
use crate::wire::WARM_MAX;
use crate::{LinkId, Time};

/// A generation is kept for its first asker until it has gone unused for this long. Everyone who
/// starts it will want all of it, so sharing it at once would spend a scarce uplink on copies.
const SHARED_AFTER: Duration = Duration::from_millis(500);

/// An asker goes by a sender's suggestions for this long.
const HINT_LIFE: Duration = Duration::from_secs(1);

/// Generations that were fetched from the disk, and have not been worth it yet. Oldest first.
#[derive(Default)]
pub(super) struct Warm(VecDeque<Fetched>);

struct Fetched {
    generation: u32,
    asker: LinkId,
    mixed_at: Time,
    blocks_to_go: u8,
}

impl Warm {
    /// A mix for `asker` had to go to the disk.
    pub(super) fn fetched(&mut self, now: Time, asker: LinkId, generation: u32) {
        self.0.retain(|fetched| fetched.generation != generation);
        if self.0.len() == WARM_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Fetched { generation, asker, mixed_at: now, blocks_to_go: FULL });
    }

    pub(super) fn mixed(&mut self, now: Time, generation: u32, blocks: u8) {
        for fetched in self.0.iter_mut().filter(|fetched| fetched.generation == generation) {
            fetched.mixed_at = now;
            fetched.blocks_to_go = fetched.blocks_to_go.saturating_sub(blocks);
        }
        self.0.retain(|fetched| fetched.blocks_to_go > 0);
    }

    pub(super) fn suggestions(&self, now: Time, link: LinkId) -> Vec<u32> {
        // Once reads come faster than they pay, none would stay listed for long enough to be shared.
        let is_behind = self.0.len() > WARM_MAX / 2;
        let is_for_it =
            |f: &&Fetched| is_behind || f.asker == link || now - f.mixed_at >= SHARED_AFTER;
        self.0.iter().filter(is_for_it).map(|fetched| fetched.generation).collect()
    }
}

/// What a neighbour last suggested. The generations need not exist.
#[derive(Default)]
pub(super) struct Hint {
    pub(super) generations: Vec<u32>,
    pub(super) heard_at: Time,
}

impl Hint {
    pub(super) fn at(&self, now: Time) -> &[u32] {
        if now - self.heard_at < HINT_LIFE { &self.generations } else { &[] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ASKER: LinkId = LinkId(1);
    const OTHER: LinkId = LinkId(2);

    #[test]
    fn the_asker_is_reminded_until_a_whole_generation_has_been_sent() {
        let (mut warm, now) = (Warm::default(), Time::ZERO);
        warm.mixed(now, 6, 4);
        warm.fetched(now, ASKER, 7);
        warm.mixed(now, 7, FULL - 1);
        assert_eq!(warm.suggestions(now, ASKER), [7]);
        warm.mixed(now, 7, 4);
        assert!(warm.suggestions(now, ASKER).is_empty());
    }

    #[test]
    fn others_hear_only_of_what_the_asker_has_left() {
        let mut warm = Warm::default();
        warm.fetched(Time::ZERO, ASKER, 7);
        assert!(warm.suggestions(Time::ZERO, OTHER).is_empty());
        assert_eq!(warm.suggestions(Time::ZERO + SHARED_AFTER, OTHER), [7]);
    }

    #[test]
    fn a_sender_that_is_behind_suggests_its_latest_to_everyone() {
        let mut warm = Warm::default();
        (0..100).for_each(|generation| warm.fetched(Time::ZERO, ASKER, generation));
        let latest = Vec::from_iter(100 - WARM_MAX as u32..100);
        assert_eq!(warm.suggestions(Time::ZERO, OTHER), latest);
    }
}

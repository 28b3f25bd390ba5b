//! The links that wait for memory to mix in, when a peer has more askers than memory for batches.
//!
//! A mix reads its whole generation, so a seeder that mixed one block at a time for each of 2,000
//! links would spend its processor on reading. Instead they take turns at whole batches. Nobody waits
//! unless the uplink or the workers have enough to do, so those who do not read hold up nobody.
//!
//! Those who want the same generation go one after another, so that it is read from the processor's cache.

use std::collections::{BTreeMap, BTreeSet};

use crate::LinkId;

/// Steps of virtual time in a block at the usual share.
const BLOCK: f64 = 1024.0;
/// A link may go this far ahead of its turn for that, which is a batch at the usual share.
const AHEAD_MAX: u64 = 8 * BLOCK as u64;

#[derive(Default)]
pub(super) struct Queue {
    /// By the virtual time at which each has earned a block.
    waiting: BTreeMap<(u64, LinkId), Option<u32>>,
    /// The same by the generation that each wants, if it is to follow others, and the one that was last wanted.
    wanting: BTreeSet<(u32, u64, LinkId)>,
    last_wanted: Option<u32>,
    /// That time for those who wait, and for the others when their last batch is paid for.
    times: BTreeMap<LinkId, u64>,
    now: u64,
}

impl Queue {
    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Does nothing if the link waits already.
    pub(super) fn join(&mut self, link: LinkId, share: f64, wants: Option<u32>) {
        let time = self.times.entry(link).or_default();
        if !self.waiting.contains_key(&(*time, link)) {
            *time = self.now.max(*time) + (BLOCK / share) as u64;
            self.waiting.insert((*time, link), wants);
            self.wanting.extend(wants.map(|it| (it, *time, link)));
        }
    }

    pub(super) fn next(&mut self) -> Option<LinkId> {
        let follower = self.last_wanted.and_then(|it| {
            self.wanting.range((it, 0, LinkId(0))..(it, self.now + AHEAD_MAX, LinkId(0))).next()
        });
        let (time, link) = match follower {
            Some(&(_, time, link)) => (time, link),
            None => *self.waiting.keys().next().inspect(|(time, _)| self.now = *time)?,
        };
        self.last_wanted = self.remove(time, link);
        Some(link)
    }

    /// The link's turn has brought it so many blocks. It paid for one by waiting.
    pub(super) fn charge(&mut self, link: LinkId, blocks: u32, share: f64) {
        let cost = f64::from(blocks.saturating_sub(1)) * BLOCK / share;
        self.times.entry(link).and_modify(|time| *time += cost as u64);
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.times.remove(&link).map(|time| self.remove(time, link));
    }

    /// Returns what it wanted.
    fn remove(&mut self, time: u64, link: LinkId) -> Option<u32> {
        self.waiting
            .remove(&(time, link))?
            .inspect(|&it| _ = self.wanting.remove(&(it, time, link)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_follow_the_shares_whatever_the_batches() {
        let (mut queue, mut blocks) = (Queue::default(), [0; 3]);
        let terms = [(1.0, 8), (1.0, 2), (0.25, 4)];
        for _ in 0..1000 {
            (0..).zip(terms).for_each(|(link, (share, _))| queue.join(LinkId(link), share, None));
            let link = queue.next().unwrap();
            let (share, batch) = terms[link.0 as usize];
            queue.charge(link, batch, share);
            blocks[link.0 as usize] += batch;
        }
        assert!(blocks[0].abs_diff(blocks[1]) <= 16 && blocks[0].abs_diff(4 * blocks[2]) <= 32);
    }

    #[test]
    fn askers_of_one_generation_go_together_and_gain_no_blocks_by_it() {
        let (mut queue, mut order) = (Queue::default(), Vec::new());
        let terms = [(1.0, 7), (1.0, 8), (1.0, 7), (0.25, 7)];
        for _ in 0..1300 {
            (0..)
                .zip(terms)
                .for_each(|(link, (share, wants))| queue.join(LinkId(link), share, Some(wants)));
            let link = queue.next().unwrap();
            queue.charge(link, 8, terms[link.0 as usize].0);
            order.push(link.0);
        }
        assert_eq!(order[..4], [0, 2, 3, 1]);
        let turns = [0, 1, 2, 3].map(|link| order.iter().filter(|it| **it == link).count());
        assert!(
            turns.iter().zip([400, 400, 400, 100]).all(|(got, due)| got.abs_diff(due) <= 3),
            "{turns:?}"
        );
    }
}

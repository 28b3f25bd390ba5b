//! The links that wait for memory to mix in, when a peer has more askers than memory for batches.
//!
//! A mix reads its whole generation, so a seeder that mixed one block at a time for each of 2,000
//! links would spend its processor on reading. Instead they take turns at whole batches. Nobody waits
//! unless the uplink or the workers have enough to do, so those who do not read hold up nobody.

use std::collections::{BTreeMap, BTreeSet};

use crate::LinkId;

/// Steps of virtual time in a block at the usual share.
const BLOCK: f64 = 1024.0;

#[derive(Default)]
pub(super) struct Queue {
    /// By the virtual time at which each has earned a block.
    waiting: BTreeSet<(u64, LinkId)>,
    /// That time for those who wait, and for the others when their last batch is paid for.
    times: BTreeMap<LinkId, u64>,
    now: u64,
}

impl Queue {
    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Does nothing if the link waits already.
    pub(super) fn join(&mut self, link: LinkId, share: f64) {
        let time = self.times.entry(link).or_default();
        if !self.waiting.contains(&(*time, link)) {
            *time = self.now.max(*time) + (BLOCK / share) as u64;
            self.waiting.insert((*time, link));
        }
    }

    pub(super) fn next(&mut self) -> Option<LinkId> {
        let (time, link) = self.waiting.pop_first()?;
        self.now = time;
        Some(link)
    }

    /// The link's turn has brought it so many blocks. It paid for one by waiting.
    pub(super) fn charge(&mut self, link: LinkId, blocks: u32, share: f64) {
        let cost = f64::from(blocks.saturating_sub(1)) * BLOCK / share;
        self.times.entry(link).and_modify(|time| *time += cost as u64);
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.times.remove(&link).map(|time| self.waiting.remove(&(time, link)));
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
            (0..).zip(terms).for_each(|(link, (share, _))| queue.join(LinkId(link), share));
            let link = queue.next().unwrap();
            let (share, batch) = terms[link.0 as usize];
            queue.charge(link, batch, share);
            blocks[link.0 as usize] += batch;
        }
        assert!(blocks[0].abs_diff(blocks[1]) <= 16 && blocks[0].abs_diff(4 * blocks[2]) <= 32);
    }
}

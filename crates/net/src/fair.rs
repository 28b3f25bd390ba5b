//! How anything that strangers can use up is shared among the addresses that they come from.
//!
//! Keys cost nothing, so everything is counted by [`Source`](crate::path::Source) or by
//! [`subscriber`](crate::path::subscriber). What is held for a while goes in [`Holdings`]: places for
//! handshakes, a relay's connections and bytes, entries in a register, and calls taken. What is spent
//! goes in [`Debts`]: time on the uplink for handshakes and answers, and the probes that permits allow.
//! What waits goes in [`Turns`]: calls for their answers, and a relay's frames for their receiver.

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
    num::NonZero,
    time::Instant,
};

use lru::LruCache;
use patchswarm_pacing::Bucket;

/// How much each address holds. One that holds nothing takes no memory.
pub(crate) struct Holdings<K> {
    held: HashMap<K, usize>,
    total: usize,
}

/// What each address has spent and not yet earned back. One that owes nothing soon takes no memory.
pub(crate) struct Debts<K>(LruCache<K, Bucket<Instant>>);

/// A queue that takes the addresses in turn, so a newcomer waits for one item of each at most.
/// Its user must limit what goes in.
pub(crate) struct Turns<K, T> {
    waiting: HashMap<K, VecDeque<T>>,
    /// Each address that has anything waiting.
    order: VecDeque<K>,
}

impl<K, T> Default for Turns<K, T> {
    fn default() -> Self {
        Self { waiting: HashMap::new(), order: VecDeque::new() }
    }
}

impl<K: Hash + Eq + Copy, T> Turns<K, T> {
    pub(crate) fn push(&mut self, address: K, item: T) {
        let queue = self.waiting.entry(address).or_default();
        if queue.is_empty() {
            self.order.push_back(address);
        }
        queue.push_back(item);
    }

    pub(crate) fn pop(&mut self) -> Option<T> {
        let address = self.order.pop_front()?;
        let queue = self.waiting.get_mut(&address)?;
        let item = queue.pop_front();
        match queue.is_empty() {
            true => drop(self.waiting.remove(&address)),
            false => self.order.push_back(address),
        }
        item
    }
}

impl<K> Default for Holdings<K> {
    fn default() -> Self {
        Self { held: HashMap::new(), total: 0 }
    }
}

impl<K: Hash + Eq> Holdings<K> {
    pub(crate) fn of(&self, address: &K) -> usize {
        self.held.get(address).copied().unwrap_or(0)
    }

    pub(crate) fn total(&self) -> usize {
        self.total
    }

    /// An address may hold no more than is still `free`. So it leaves half for the next, and a crowd
    /// from any number of addresses leaves something.
    pub(crate) fn has_room(&self, address: &K, more: usize, free: usize) -> bool {
        self.of(address) + more <= free
    }

    pub(crate) fn add(&mut self, address: K, amount: usize) {
        *self.held.entry(address).or_default() += amount;
        self.total += amount;
    }

    /// Takes back what was added.
    pub(crate) fn remove(&mut self, address: &K, amount: usize) {
        let Some(held) = self.held.get_mut(address) else { return };
        (*held, self.total) = (*held - amount, self.total - amount);
        if *held == 0 {
            self.held.remove(address);
        }
    }
}

impl<K: Hash + Eq> Debts<K> {
    /// Beyond the `most` addresses, the one that has been quiet longest is forgiven, so that no crowd
    /// can lock a newcomer out.
    pub(crate) fn new(most: usize) -> Self {
        Self(LruCache::sparse(NonZero::new(most).unwrap_or(NonZero::<usize>::MIN)))
    }

    /// The address's bucket, to look at or to charge.
    pub(crate) fn of(&mut self, address: K, now: Instant) -> &mut Bucket<Instant> {
        // Each call may add one, so dropping two is enough to keep up.
        for _ in 0..2 {
            if self.0.peek_lru().is_some_and(|(_, bucket)| bucket.debt(now).is_zero()) {
                self.0.pop_lru();
            }
        }
        self.0.get_or_insert_mut(address, || Bucket::new(now))
    }

    /// How many addresses owe anything.
    pub(crate) fn count(&self, now: Instant) -> usize {
        self.0.iter().filter(|(_, bucket)| !bucket.debt(now).is_zero()).count()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_address_leaves_half_for_the_next_and_nothing_is_kept_of_those_that_have_left() {
        let mut holdings = Holdings::default();
        let taken = [1, 2, 3].map(|address| {
            while holdings.has_room(&address, 1, 64 - holdings.total()) {
                holdings.add(address, 1);
            }
            holdings.of(&address)
        });
        assert_eq!(taken, [32, 16, 8]);
        (1..).zip(taken).for_each(|(address, amount)| holdings.remove(&address, amount));
        assert!(holdings.held.is_empty() && holdings.total() == 0);
    }

    #[test]
    fn debts_are_bounded_and_forgotten_once_they_are_paid() {
        let (mut debts, now, second) = (Debts::new(100), Instant::now(), Duration::from_secs(1));
        (0..1_000).for_each(|address| debts.of(address, now).charge(now, second));
        assert_eq!((debts.count(now), debts.of(999, now).debt(now)), (100, second));
        (0..100).for_each(|_| _ = debts.of(0, now + second));
        assert_eq!(debts.0.len(), 1);
    }
}

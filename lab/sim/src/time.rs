//! True time, which no peer can read, and things that wait for it.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;

/// A span, or the time since release. A small packet crosses a fast link in under a microsecond.
pub(crate) type Nanos = u64;

pub(crate) const MICROSECOND: Nanos = 1_000;
pub(crate) const MILLISECOND: Nanos = 1_000_000;
pub(crate) const SECOND: Nanos = 1_000_000_000;
pub(crate) const NEVER: Nanos = Nanos::MAX;

/// The release, in milliseconds of the Unix epoch. Any date will do.
pub(crate) const RELEASE_MS: i64 = 1_800_000_000_000;

pub(crate) fn seconds(time: Nanos) -> f64 {
    time as f64 / SECOND as f64
}

pub(crate) fn nanos(seconds: f64) -> Nanos {
    (seconds * SECOND as f64) as Nanos
}

/// Things to do, earliest first. Ties go in the order of their adding, so that a seed replays.
/// Items are moved about, so they should be small.
pub(crate) struct Agenda<T> {
    entries: BinaryHeap<Entry<T>>,
    added: u64,
}

/// Its time and number, and the item.
struct Entry<T>(Reverse<(Nanos, u64)>, T);

impl<T> Agenda<T> {
    pub(crate) fn new() -> Self {
        Self { entries: BinaryHeap::new(), added: 0 }
    }

    pub(crate) fn add(&mut self, at: Nanos, item: T) {
        self.entries.push(Entry(Reverse((at, self.added)), item));
        self.added += 1;
    }

    pub(crate) fn next_at(&self) -> Nanos {
        self.entries.peek().map_or(NEVER, |&Entry(Reverse((at, _)), _)| at)
    }

    /// The earliest item, and when it was due.
    pub(crate) fn pop(&mut self) -> Option<(Nanos, T)> {
        self.entries.pop().map(|Entry(Reverse((at, _)), item)| (at, item))
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.entries.retain(|Entry(_, item)| keep(item));
    }

    /// Gives back the room that a burst took.
    pub(crate) fn shrink(&mut self) {
        self.entries.shrink_to(2 * self.entries.len());
    }
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.cmp(&other.0)
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<T> Eq for Entry<T> {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ties_keep_their_order() {
        let mut agenda = Agenda::new();
        agenda.add(1, 'a');
        agenda.add(2, 'b');
        assert_eq!((agenda.pop(), agenda.pop()), (Some((1, 'a')), Some((2, 'b'))));
        for (at, item) in [(5, 'd'), (5, 'e'), (3, 'c')] {
            agenda.add(at, item);
        }
        let rest: String = std::iter::from_fn(|| agenda.pop()).map(|(_, item)| item).collect();
        assert_eq!((rest.as_str(), agenda.next_at()), ("cde", NEVER));
    }
}

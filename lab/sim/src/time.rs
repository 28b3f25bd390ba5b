//! True time, which no peer can read, and things that wait for it.

use std::cmp::Ordering;
use std::collections::{BinaryHeap, VecDeque};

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
///
/// Those of a kind that mostly come in order can wait in one of `ROWS` rows, which is cheaper than the heap.
pub(crate) struct Agenda<T, const ROWS: usize = 0> {
    heap: BinaryHeap<Entry<T>>,
    rows: [VecDeque<Entry<T>>; ROWS],
    added: u64,
    /// The earliest item's rank, and its row. The heap counts as the last.
    first: (Rank, usize),
}

/// An item's time, and then its number.
type Rank = u128;

struct Entry<T>(Rank, T);

impl<T, const ROWS: usize> Agenda<T, ROWS> {
    pub(crate) fn new() -> Self {
        let rows = std::array::from_fn(|_| VecDeque::new());
        Self { heap: BinaryHeap::new(), rows, added: 0, first: (Rank::MAX, ROWS) }
    }

    pub(crate) fn add(&mut self, at: Nanos, item: T) {
        let rank = self.rank(at, ROWS);
        self.heap.push(Entry(rank, item));
    }

    pub(crate) fn add_to_row(&mut self, row: usize, at: Nanos, item: T) {
        if self.rows[row].back().is_some_and(|last| at < time_of(last.0)) {
            return self.add(at, item);
        }
        let rank = self.rank(at, row);
        self.rows[row].push_back(Entry(rank, item));
    }

    /// These may come in any order.
    pub(crate) fn sort_into_row(&mut self, row: usize, items: impl Iterator<Item = (Nanos, T)>) {
        for (at, item) in items {
            let rank = self.rank(at, row);
            self.rows[row].push_back(Entry(rank, item));
        }
        self.rows[row].make_contiguous().sort_unstable_by_key(|it| it.0);
    }

    pub(crate) fn next_at(&self) -> Nanos {
        time_of(self.first.0)
    }

    /// The earliest item, and when it was due.
    pub(crate) fn pop(&mut self) -> Option<(Nanos, T)> {
        let Entry(rank, item) = match self.rows.get_mut(self.first.1) {
            Some(row) => row.pop_front(),
            None => self.heap.pop(),
        }?;
        self.find_first();
        Some((time_of(rank), item))
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.heap.retain(|it| keep(&it.1));
        self.rows.iter_mut().for_each(|row| row.retain(|it| keep(&it.1)));
        self.find_first();
    }

    /// Gives back the room that a burst took.
    pub(crate) fn shrink(&mut self) {
        self.heap.shrink_to(2 * self.heap.len());
        self.rows.iter_mut().for_each(|row| row.shrink_to(2 * row.len()));
    }

    /// That of a new item in this row.
    fn rank(&mut self, at: Nanos, row: usize) -> Rank {
        let rank = Rank::from(at) << Nanos::BITS | Rank::from(self.added);
        self.added += 1;
        if rank < self.first.0 {
            self.first = (rank, row);
        }
        rank
    }

    fn find_first(&mut self) {
        let rank = |entry: Option<&Entry<T>>| entry.map_or(Rank::MAX, |it| it.0);
        self.first = (rank(self.heap.peek()), ROWS);
        for (row, entries) in self.rows.iter().enumerate() {
            if rank(entries.front()) < self.first.0 {
                self.first = (rank(entries.front()), row);
            }
        }
    }
}

fn time_of(rank: Rank) -> Nanos {
    (rank >> Nanos::BITS) as Nanos
}

/// The earliest is the greatest, as a heap needs it.
impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.cmp(&self.0)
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
        let mut agenda = Agenda::<_>::new();
        agenda.add(1, 'a');
        agenda.add(2, 'b');
        assert_eq!((agenda.pop(), agenda.pop()), (Some((1, 'a')), Some((2, 'b'))));
        for (at, item) in [(5, 'd'), (5, 'e'), (3, 'c')] {
            agenda.add(at, item);
        }
        let rest: String = std::iter::from_fn(|| agenda.pop()).map(|(_, item)| item).collect();
        assert_eq!((rest.as_str(), agenda.next_at()), ("cde", NEVER));
    }

    #[test]
    fn rows_change_nothing_of_the_order() {
        let (mut plain, mut rowed) = (Agenda::<_>::new(), Agenda::<_, 2>::new());
        for step in 0..3000_u32 {
            let at = Nanos::from(step / 8 + (step.wrapping_mul(2_654_435_761) >> 29));
            let items = [(at + 1, step), (at, step + 1)];
            let items = &items[..if step % 3 == 0 { 2 } else { 1 }];
            items.iter().for_each(|&(at, item)| plain.add(at, item));
            match step % 3 {
                0 => rowed.sort_into_row(0, items.iter().copied()),
                1 => rowed.add_to_row(1, at + 1, step),
                _ => rowed.add(at + 1, step),
            }
            for _ in 0..if step % 10 == 0 { 13 } else { 0 } {
                assert_eq!((rowed.next_at(), rowed.pop()), (plain.next_at(), plain.pop()));
            }
        }
    }
}

//! A set of numbers that mostly come in order.

use std::ops::Range;

/// Sorted, and with a gap between each range and the next. Its users limit how many there are.
#[derive(Debug, Default)]
pub(super) struct Ranges(Vec<Range<u32>>);

impl Ranges {
    pub(super) fn as_slice(&self) -> &[Range<u32>] {
        &self.0
    }

    pub(super) fn contains(&self, number: u32) -> bool {
        let after = self.0.partition_point(|range| range.end <= number);
        self.0.get(after).is_some_and(|range| range.start <= number)
    }

    /// Whether inserting `new` would add a range, and not extend one.
    pub(super) fn is_apart(&self, new: &Range<u32>) -> bool {
        self.touching(new).is_empty()
    }

    pub(super) fn insert(&mut self, new: Range<u32>) {
        if let Some(last) = self.0.last_mut().filter(|last| last.end == new.start) {
            last.end = new.end;
            return;
        }
        let touching = self.touching(&new);
        let hull = |all: Range<u32>, it: &Range<u32>| all.start.min(it.start)..all.end.max(it.end);
        let merged = self.0[touching.clone()].iter().fold(new, hull);
        self.0.splice(touching, [merged]);
    }

    /// Takes in the lowest gap, as if its numbers had come.
    pub(super) fn close_lowest_gap(&mut self) {
        if let [lowest, next, ..] = &self.0[..] {
            self.insert(lowest.end..next.start);
        }
    }

    /// The lowest number that is not in the set.
    pub(super) fn first_missing(&self) -> u32 {
        self.0.first().filter(|range| range.start == 0).map_or(0, |range| range.end)
    }

    fn touching(&self, new: &Range<u32>) -> Range<usize> {
        self.0.partition_point(|range| range.end < new.start)
            ..self.0.partition_point(|range| range.start <= new.end)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_set() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let (mut ranges, mut plain) = (Ranges::default(), [false; 70]);
            for _ in 0..20 {
                let start = rng.random_range(0..60);
                let new = start..start + rng.random_range(1..6);
                new.clone().for_each(|number| plain[number as usize] = true);
                ranges.insert(new);
                assert!((0..70).all(|number| ranges.contains(number) == plain[number as usize]));
                assert!(ranges.0.windows(2).all(|pair| pair[0].end < pair[1].start));
                assert_eq!(
                    plain.iter().position(|&has| !has),
                    Some(ranges.first_missing() as usize)
                );
            }
        }
    }
}

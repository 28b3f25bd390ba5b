//! Which chunks a segment makes.
//!
//! Each segment is compressed alone. So a new asset that a build has twice, as in two levels' paks, is
//! paid for twice unless both copies are in one segment.

use std::collections::{BTreeMap, BTreeSet};

use crate::format::Piece;

/// A chunk leaves its row only if a segment has at least one part in this of it already. Rows keep
/// the index short, and a segment's reads and writes close together.
const SHARED_PART: u32 = 64;

/// A short stretch of a chunk, which the old build has nowhere.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Novelty {
    pub(super) hash: [u32; 2],
    /// The chunk's place among those to be made.
    pub(super) chunk: u32,
    pub(super) len: u32,
}

/// Groups of at most `made_max` bytes, which no chunk exceeds. Chunks are taken in a row, but each brings
/// along those with which it shares `novelties`.
pub(super) fn alike_together(
    chunks: &[Piece],
    novelties: Vec<Novelty>,
    made_max: usize,
) -> Vec<Vec<Piece>> {
    let shared = shared_bytes(chunks.len(), novelties);
    let (mut left, mut groups) = (BTreeSet::from_iter(0..chunks.len()), Vec::new());
    while !left.is_empty() {
        let (mut group, mut room) = (BTreeSet::new(), made_max);
        // What each chunk that is left shares with the group, and those that share enough, by that.
        let (mut gains, mut called) = (BTreeMap::<usize, u32>::new(), BTreeSet::new());
        while let Some(next) = called.pop_last().map(|(_, it)| it).or(left.first().copied())
            && let Some(rest) = room.checked_sub(chunks[next].len as usize)
        {
            room = rest;
            left.remove(&next);
            group.insert(next);
            for (&other, bytes) in shared[next].iter().filter(|(it, _)| left.contains(it)) {
                let gain = gains.entry(other).or_default();
                called.remove(&(*gain, other));
                *gain += bytes;
                if *gain >= chunks[other].len / SHARED_PART {
                    called.insert((*gain, other));
                }
            }
        }
        groups.push(group.into_iter().map(|place| chunks[place]).collect());
    }
    groups
}

/// For each chunk, how many new bytes each other has too. Those that have the same stretch are joined
/// in a chain, so a very common one costs no more than its count.
fn shared_bytes(chunks: usize, mut novelties: Vec<Novelty>) -> Vec<BTreeMap<usize, u32>> {
    novelties.sort_unstable();
    novelties.dedup();
    let mut shared = vec![BTreeMap::new(); chunks];
    for pair in novelties.windows(2).filter(|pair| pair[0].hash == pair[1].hash) {
        let (one, other) = (pair[0].chunk as usize, pair[1].chunk as usize);
        *shared[one].entry(other).or_default() += pair[0].len;
        *shared[other].entry(one).or_default() += pair[0].len;
    }
    shared
}

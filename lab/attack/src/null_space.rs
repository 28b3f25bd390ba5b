//! Errors that disclosed keys cannot see.
//!
//! A key is eight linear equations in a block's bytes, and a tripwire two. Whatever solves many
//! can be added to a true payload, and the sum passes under every one of them.

use patchswarm_coding::{Coefficients, field, recode};
use rand::{Rng, RngExt};

/// Errors lie within this many bytes at a block's start, which is room for 511 keys: more than a
/// lab run discloses. The work for each key grows with the square of this.
const WIDTH_MAX: usize = 4096;

/// The coder's unit of length.
const ROW_LEN: usize = 64;

/// The keys' equations, in echelon form.
///
/// Where two equations want the same pivot the newer one keeps it. The newest keys' equations
/// then span just what those keys do, for any number of keys and any prefix of the columns, so
/// nothing is solved again when old keys must give way or a block is short.
pub(crate) struct NullSpace {
    /// By pivot.
    equations: Vec<Option<Equation>>,
    keys: u64,
}

struct Equation {
    /// Counts keys from 1, so higher is newer.
    key: u64,
    /// Zero before the pivot.
    weights: Vec<u8>,
}

impl NullSpace {
    pub(crate) fn new(block_len: usize) -> Self {
        Self { equations: (0..block_len.min(WIDTH_MAX)).map(|_| None).collect(), keys: 0 }
    }

    /// How many keys an error can pass under at once.
    pub(crate) fn capacity(&self) -> usize {
        (self.equations.len() - 1) / 8
    }

    /// Adds the newest key or tripwire. Its equations are read off the tags of the unit vectors.
    pub(crate) fn add<const N: usize>(&mut self, tag: impl Fn(&[u8]) -> [u8; N]) {
        let width = self.equations.len();
        let mut unit = vec![0; width];
        let mut columns = Vec::with_capacity(width);
        for at in 0..width {
            unit[at] = 1;
            columns.push(tag(&unit[..(at + 1).next_multiple_of(ROW_LEN)]));
            unit[at] = 0;
        }
        self.keys += 1;
        for byte in 0..N {
            let weights = columns.iter().map(|tag| tag[byte]).collect();
            self.insert(Equation { key: self.keys, weights });
        }
    }

    /// A nonzero error, of at most `block_len` bytes, for as many of the newest keys as fit.
    pub(crate) fn error(&self, block_len: usize, rng: &mut impl Rng) -> Vec<u8> {
        let equations = &self.equations[..block_len.min(self.equations.len())];
        // A column without an equation, or else the one whose equation is the oldest.
        let free = (0..equations.len())
            .min_by_key(|&at| equations[at].as_ref().map(|equation| equation.key))
            .expect("no block is empty");
        let mut error = vec![0; free + 1];
        error[free] = rng.random_range(1..=u8::MAX);
        for pivot in (0..free).rev() {
            let Some(Equation { weights, .. }) = &equations[pivot] else { continue };
            let terms = weights[pivot..].iter().zip(&error[pivot..]);
            let rest = terms.fold(0, |sum, (&weight, &byte)| sum ^ field::mul(weight, byte));
            error[pivot] = field::mul(rest, field::inv(weights[pivot]));
        }
        error
    }

    fn insert(&mut self, mut new: Equation) {
        let mut reduced = vec![0; self.equations.len()];
        for (pivot, place) in self.equations.iter_mut().enumerate() {
            if new.weights[pivot] == 0 {
                continue;
            }
            let Some(kept) = place else {
                *place = Some(new);
                return;
            };
            if kept.key < new.key {
                std::mem::swap(kept, &mut new);
            }
            let mut mix = Coefficients::unit(0);
            mix.0[1] = field::mul(new.weights[pivot], field::inv(kept.weights[pivot]));
            let start = pivot / ROW_LEN * ROW_LEN;
            let rows = [&new.weights[start..], &kept.weights[start..]];
            recode(&rows, &[mix], &mut [&mut reduced[start..]]);
            new.weights[start..].copy_from_slice(&reduced[start..]);
        }
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_coding::Tag;

    use super::*;
    use crate::fixture::Launch;

    #[test]
    fn a_short_block_is_blind_to_as_many_of_the_newest_keys_as_it_has_room_for() {
        let mut launch = Launch::new(256);
        let keys: Vec<_> =
            (1..=40).map(|at| launch.chain.key(at).expand(&launch.manifest)).collect();
        let mut space = NullSpace::new(256);
        keys.iter().for_each(|key| space.add(|block| key.tag(block).0));
        for (block_len, room) in [(64, 7), (128, 15), (256, 31)] {
            let mut error = space.error(block_len, &mut launch.rng);
            error.resize(block_len, 0);
            let blind = keys.iter().rev().take_while(|key| key.tag(&error) == Tag::default());
            assert_eq!(blind.count(), room);
        }
    }
}

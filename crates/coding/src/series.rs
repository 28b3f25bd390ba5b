//! Random vectors whose mixes are cheap to make together.
//!
//! The first is random, and each further one is the last times [`POINTS`], weight by weight. So each is
//! as random as the first, and any run of them spans a generalised Reed-Solomon code. Such a run adds as much
//! to a receiver's subspace as unrelated vectors would, whatever that subspace is, but for a like chance of
//! about one in 255. Sparse or binary vectors would be cheaper still, but a neighbour could then fill a victim's
//! subspace so that honest blocks add nothing, and their senders are blamed.

use std::iter::successors;
use std::num::NonZeroU8;

use rand::RngExt;

use crate::{Coefficients, GENERATION_BLOCKS, field};

/// A Cantor basis of the field: it begins with 1, and `x² + x` takes each to the one before it.
const BASIS: [u8; 6] = {
    let (mut basis, mut at) = ([1; 6], 1);
    while at < basis.len() {
        while field::mul_bitwise(basis[at], basis[at]) ^ basis[at] != basis[at - 1] {
            basis[at] += 1;
        }
        at += 1;
    }
    basis
};

/// Distinct, and none is zero.
const POINTS: [u8; GENERATION_BLOCKS] = {
    let (mut points, mut at) = ([0; GENERATION_BLOCKS], 0);
    while at < GENERATION_BLOCKS {
        points[at] = element(GENERATION_BLOCKS + at);
        at += 1;
    }
    points
};

/// Which polynomials of the transform's basis add up to each power of `x`.
///
/// With `s(x) = x² + x`, polynomial `l` is the product of `s` applied `b` times, for each bit `b` of `l`. It has
/// degree `l` and only 0 and 1 for coefficients, so a `u32` holds it.
pub(crate) const POWERS: [u32; GENERATION_BLOCKS] = {
    let (mut basis, mut powers, mut l) = ([1u32; GENERATION_BLOCKS], [1; GENERATION_BLOCKS], 1);
    while l < GENERATION_BLOCKS {
        let top = 1 << l.ilog2();
        basis[l] = match l {
            1 => 0b10,
            _ if l == top => carryless_product(basis[l / 2], basis[l / 2] ^ 1),
            _ => carryless_product(basis[top], basis[l - top]),
        };
        // Its own leading term is the power, and its other terms are earlier ones.
        let mut term = 0;
        powers[l] = 1 << l;
        while term < l {
            powers[l] ^= powers[term] * (basis[l] >> term & 1);
            term += 1;
        }
        l += 1;
    }
    powers
};

/// The sum of the [`BASIS`] elements that these bits name.
pub(crate) const fn element(bits: usize) -> u8 {
    match bits {
        0 => 0,
        _ => BASIS[bits.trailing_zeros() as usize] ^ element(bits & (bits - 1)),
    }
}

const fn carryless_product(a: u32, b: u32) -> u32 {
    match b {
        0 => 0,
        _ => (a << b.trailing_zeros()) ^ carryless_product(a, b & (b - 1)),
    }
}

impl Coefficients {
    /// Endless random vectors with no zero in them, of which any 32 in a row are independent.
    ///
    /// [`encode_onto`](crate::encode_onto) and [`recode`](crate::recode) make a run of them several times
    /// faster than as many unrelated ones.
    pub fn series<R: rand::Rng>(rng: &mut R) -> impl Iterator<Item = Self> + use<R> {
        let first = Self(std::array::from_fn(|_| rng.random::<NonZeroU8>().get()));
        successors(Some(first), |it| Some(it.next_in_series()))
    }

    pub(crate) fn is_series(vectors: &[Self]) -> bool {
        vectors.windows(2).all(|pair| pair[0].next_in_series() == pair[1])
    }

    fn next_in_series(&self) -> Self {
        Self(std::array::from_fn(|at| field::mul(self.0[at], POINTS[at])))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::index::sample;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Span;

    /// How many of 4,000 receivers get a useless block, when series of `each` fill what they `hold`.
    fn useless(each: usize, hold: impl Fn(&mut ChaCha8Rng) -> Vec<Coefficients>) -> usize {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let is_unlucky = |_: &_| {
            let (mut rows, mut span) = (hold(rng), Span::default());
            while rows.len() < GENERATION_BLOCKS {
                rows.extend(Coefficients::series(rng).take(each));
            }
            !rows[..GENERATION_BLOCKS].iter().all(|it| span.insert(it))
        };
        (0..4_000).filter(is_unlucky).count()
    }

    /// Unrelated vectors would leave about 16.
    #[test]
    fn a_series_is_as_useful_as_unrelated_vectors_whatever_the_receiver_holds() {
        assert_eq!(useless(32, |_| Vec::new()), 0);
        for each in [1, 2, 8, 11] {
            assert!(useless(each, |_| Vec::new()) < 32, "{each}");
            for held in [16, 24, 30] {
                let units = |rng: &mut ChaCha8Rng| {
                    sample(rng, 32, held).into_iter().map(Coefficients::unit)
                };
                assert!(
                    useless(each, |rng| units(rng).collect()) < 32,
                    "{each} for {held} source blocks"
                );
                let own_series =
                    |rng: &mut ChaCha8Rng| Coefficients::series(rng).take(held).collect();
                assert!(useless(each, own_series) < 32, "{each} for a series of {held}");
            }
        }
    }
}

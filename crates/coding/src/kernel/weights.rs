//! The two orders in which a product's weights are stored.

use crate::{Coefficients, GENERATION_BLOCKS};

/// A matrix with a weight for each pair of output and input.
pub(super) trait Weights {
    /// Whether the product is added to the outputs, instead of replacing them.
    const ACCUMULATE: bool;

    fn outputs(&self) -> usize;
    fn inputs(&self) -> usize;
    fn get(&self, output: usize, input: usize) -> u8;
}

/// A coefficient vector for each output, of which the first `inputs` entries count.
pub(super) struct ByOutput<'a> {
    pub(super) vectors: &'a [Coefficients],
    pub(super) inputs: usize,
}

impl Weights for ByOutput<'_> {
    const ACCUMULATE: bool = false;

    #[inline(always)]
    fn outputs(&self) -> usize {
        self.vectors.len()
    }

    #[inline(always)]
    fn inputs(&self) -> usize {
        // The limit lets the compiler drop the bounds checks in the inner loop.
        self.inputs.min(GENERATION_BLOCKS)
    }

    #[inline(always)]
    fn get(&self, output: usize, input: usize) -> u8 {
        self.vectors[output].0[input]
    }
}

/// `N` weights for each input: a band of the MAC's matrix A.
pub(super) struct ByInput<'a, const N: usize>(pub(super) &'a [[u8; N]]);

impl<const N: usize> Weights for ByInput<'_, N> {
    const ACCUMULATE: bool = true;

    #[inline(always)]
    fn outputs(&self) -> usize {
        N
    }

    #[inline(always)]
    fn inputs(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    fn get(&self, output: usize, input: usize) -> u8 {
        self.0[input][output]
    }
}

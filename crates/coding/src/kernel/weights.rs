//! The two orders in which a product's weights are stored.

use crate::{Coefficients, GENERATION_BLOCKS};

/// A matrix with a weight for each pair of output and input.
pub(super) trait Weights {
    /// Whether the product is added to the outputs, instead of replacing them.
    const ACCUMULATE: bool;

    fn outputs(&self) -> usize;
    fn inputs(&self) -> usize;

    /// # Safety
    /// Both must exist. Checking that would take a third of the inner loop's instructions.
    unsafe fn get(&self, output: usize, input: usize) -> u8;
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
        self.inputs.min(GENERATION_BLOCKS)
    }

    #[inline(always)]
    unsafe fn get(&self, output: usize, input: usize) -> u8 {
        // SAFETY: the caller vouches for both, and `inputs` is within a vector.
        unsafe { *self.vectors.get_unchecked(output).0.get_unchecked(input) }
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
    unsafe fn get(&self, output: usize, input: usize) -> u8 {
        // SAFETY: the caller vouches for both.
        unsafe { *self.0.get_unchecked(input).get_unchecked(output) }
    }
}

//! Mixing blocks, and solving mixes for the source.

use crate::kernel::Kernel;
use crate::{Coefficients, GENERATION_BLOCKS};

/// Overwrites each of `out`, at most 32, with the mix of the generation that its vector describes.
///
/// A call reads the whole generation however few blocks it makes, so batches are much cheaper.
pub fn encode(generation: &[u8], coefficients: &[Coefficients], out: &mut [&mut [u8]]) {
    Kernel::chosen().encode(generation, coefficients, out);
}

/// Like [`encode`], but appends each mix. New blocks then need no zeros first, which cost a third as
/// much as mixing.
pub fn encode_onto(generation: &[u8], coefficients: &[Coefficients], out: &mut [Vec<u8>]) {
    Kernel::chosen().encode_onto(generation, coefficients, out);
}

/// Overwrites each of `out`, at most 32, with a mix of 1 to 32 coded rows. Weights past the last
/// row are ignored.
pub fn recode(rows: &[&[u8]], weights: &[Coefficients], out: &mut [&mut [u8]]) {
    Kernel::chosen().recode(rows, weights, out);
}

/// Writes a generation in file order, given 32 coded rows and the [inverse](crate::invert) of
/// their vectors.
pub fn decode(
    rows: &[&[u8]; GENERATION_BLOCKS],
    inverse: &[Coefficients; GENERATION_BLOCKS],
    generation: &mut [u8],
) {
    Kernel::chosen().decode(rows, inverse, generation);
}

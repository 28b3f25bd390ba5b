//! Safe operations on whole blocks. Each checks its buffers' shapes, then runs a [`Product`].

use std::ptr;

use super::Kernel;
use super::layout::{Interleaved, Layout, Packed, Separate, band_rows};
use super::product::Product;
use super::series::{self, Series};
use super::weights::{ByInput, ByOutput};
use crate::{Coefficients, GENERATION_BLOCKS};

impl Kernel {
    /// See [`crate::encode`].
    pub(crate) fn encode(self, generation: &[u8], vectors: &[Coefficients], out: &mut [&mut [u8]]) {
        assert_eq!(vectors.len(), out.len(), "each vector needs one output");
        let len = block_len(generation);
        let inputs = Interleaved(generation.as_ptr().cast_mut());
        let outputs = writable(out, len);
        // SAFETY: the generation has 32 rows of `len` bytes, and each vector has an output.
        unsafe { self.mix(vectors, (inputs, GENERATION_BLOCKS), &outputs, len) };
    }

    /// See [`crate::encode_onto`].
    pub(crate) fn encode_onto(
        self,
        generation: &[u8],
        vectors: &[Coefficients],
        out: &mut [Vec<u8>],
    ) {
        assert_eq!(vectors.len(), out.len(), "each vector needs one output");
        let len = block_len(generation);
        let inputs = Interleaved(generation.as_ptr().cast_mut());
        let room = |row: &mut Vec<u8>| {
            row.reserve(len);
            ptr::slice_from_raw_parts_mut(row.spare_capacity_mut().as_mut_ptr().cast(), len)
        };
        let outputs = Separate::new(out.iter_mut().map(room), len);
        // SAFETY: as in `encode`. Mixing reads no output, and writes every
        // byte of each.
        unsafe {
            self.mix(vectors, (inputs, GENERATION_BLOCKS), &outputs, len);
            out.iter_mut().for_each(|row| row.set_len(row.len() + len));
        }
    }

    /// See [`crate::recode`].
    pub(crate) fn recode(self, rows: &[&[u8]], vectors: &[Coefficients], out: &mut [&mut [u8]]) {
        assert_eq!(vectors.len(), out.len(), "each vector needs one output");
        let len = rows.first().expect("recoding needs at least one row").len();
        let (inputs, outputs) = (readable(rows, len), writable(out, len));
        // SAFETY: every row and output has `len` bytes, and each vector has an output.
        unsafe { self.mix(vectors, (&inputs, rows.len()), &outputs, len) };
    }

    /// # Safety
    /// So many `inputs` must be readable, and an output for each vector writable, for `len` bytes.
    unsafe fn mix(
        self,
        vectors: &[Coefficients],
        (inputs, count): (impl Layout, usize),
        outputs: &Separate,
        len: usize,
    ) {
        // SAFETY: the caller vouches for the rows.
        unsafe {
            if series::pays(count, vectors.len()) && Coefficients::is_series(vectors) {
                self.run(Series::new(&vectors[0], (inputs, count), (outputs, vectors.len()), len));
            } else {
                self.run(Product::new(ByOutput { vectors, inputs: count }, inputs, outputs, len));
            }
        }
    }

    /// See [`crate::decode`].
    pub(crate) fn decode(
        self,
        rows: &[&[u8]; GENERATION_BLOCKS],
        inverse: &[Coefficients; GENERATION_BLOCKS],
        generation: &mut [u8],
    ) {
        let len = block_len(generation);
        let weights = ByOutput { vectors: inverse, inputs: GENERATION_BLOCKS };
        let inputs = readable(rows, len);
        let outputs = Interleaved(generation.as_mut_ptr());
        // SAFETY: both sides have 32 rows of `len` bytes.
        self.run(unsafe { Product::new(weights, &inputs, outputs, len) });
    }

    /// Adds `A · y` to `folded`, where `y` is `data` cut into rows of `LEN` bytes and `a` has a column for each.
    pub(crate) fn fold<const LEN: usize, const N: usize>(
        self,
        a: &[[u8; N]],
        data: &[u8],
        folded: &mut [[u8; LEN]; N],
    ) {
        let (rows, rest) = data.as_chunks::<LEN>();
        assert!(rest.is_empty(), "block lengths are multiples of 64");
        assert!(rows.len() <= a.len(), "the block is longer than this key was made for");
        for (band, a) in rows.chunks(band_rows(LEN)).zip(a.chunks(band_rows(LEN))) {
            let weights = ByInput(&a[..band.len()]);
            let inputs = Packed::<LEN>(band.as_ptr().cast_mut().cast());
            let outputs = Packed::<LEN>(folded.as_mut_ptr().cast());
            // SAFETY: the band has a row for each column of weights, and `folded` has `N`.
            self.run(unsafe { Product::new(weights, inputs, outputs, LEN) });
        }
    }
}

fn block_len(generation: &[u8]) -> usize {
    assert!(generation.len().is_multiple_of(GENERATION_BLOCKS), "pad the generation to 32 blocks");
    generation.len() / GENERATION_BLOCKS
}

fn readable(rows: &[&[u8]], len: usize) -> Separate {
    Separate::new(rows.iter().map(|&row| ptr::from_ref(row).cast_mut()), len)
}

fn writable(rows: &mut [&mut [u8]], len: usize) -> Separate {
    Separate::new(rows.iter_mut().map(|row| ptr::from_mut(&mut **row)), len)
}

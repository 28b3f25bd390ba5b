//! The one loop behind coding and the MAC: a small matrix of weights times long rows.
//!
//! It works a tile at a time: two registers' width of several outputs, summed over all inputs
//! without leaving the registers. Each output byte is stored once, and each input is loaded once
//! for several outputs.

use std::mem::MaybeUninit;

use super::lanes::{Lanes, Lanes32, Task};
use super::layout::{Copied, Layout};
use super::weights::Weights;
use crate::{BLOCK_ALIGN, GENERATION_BLOCKS, STRIPE_LEN};

const CACHE_LINE: usize = 64;

/// `outputs = weights · inputs`, on rows of `len` bytes.
pub(super) struct Product<W, I, O> {
    weights: W,
    inputs: I,
    outputs: O,
    len: usize,
}

impl<W: Weights, I: Layout, O: Layout> Product<W, I, O> {
    /// # Safety
    /// Until the product has run, `inputs` must be readable and `outputs` writable, for `len`
    /// bytes of as many rows as `weights` has.
    #[inline(always)]
    pub(super) unsafe fn new(weights: W, inputs: I, outputs: O, len: usize) -> Self {
        assert!(len.is_multiple_of(BLOCK_ALIGN), "block lengths are multiples of 64, not {len}");
        assert!(
            !I::ROWS_MAY_COLLIDE || weights.inputs() <= GENERATION_BLOCKS,
            "too many inputs for `strip` to copy"
        );
        Self { weights, inputs, outputs, len }
    }

    /// Computes `WIDTH` registers at `offset` of every output.
    ///
    /// # Safety
    /// The processor must support `L`, and the registers must end within the rows.
    #[inline(always)]
    unsafe fn strip<L: Lanes, const WIDTH: usize>(&self, offset: usize) {
        let outputs = self.weights.outputs();
        let mut first = 0;
        // SAFETY: `first` is an output whenever a tile starts there. The scratch space has room
        // for every input, and the first tile fills it before the others read it.
        unsafe {
            if I::ROWS_MAY_COLLIDE && outputs > L::OUTPUTS_AT_ONCE {
                let mut scratch = MaybeUninit::<[[L; WIDTH]; GENERATION_BLOCKS]>::uninit();
                let copy = Copied::<[L; WIDTH]>(scratch.as_mut_ptr().cast());
                first += self.tallest_tile(&self.inputs, first, offset, Some(&copy));
                while first < outputs {
                    first += self.tallest_tile::<L, WIDTH>(&copy, first, offset, None);
                }
            } else {
                while first < outputs {
                    first += self.tallest_tile::<L, WIDTH>(&self.inputs, first, offset, None);
                }
            }
        }
    }

    /// Computes as many outputs from `first` as fit in one tile, and returns how many.
    ///
    /// # Safety
    /// As for `tile`, with a height of one.
    #[inline(always)]
    unsafe fn tallest_tile<L: Lanes, const WIDTH: usize>(
        &self,
        inputs: &impl Layout,
        first: usize,
        offset: usize,
        copy: Option<&Copied<[L; WIDTH]>>,
    ) -> usize {
        // SAFETY: no arm takes more outputs than remain.
        unsafe {
            match (self.weights.outputs() - first).min(L::OUTPUTS_AT_ONCE) {
                8.. => self.tile::<L, WIDTH, 8, _>(inputs, first, offset, copy),
                7 => self.tile::<L, WIDTH, 7, _>(inputs, first, offset, copy),
                6 => self.tile::<L, WIDTH, 6, _>(inputs, first, offset, copy),
                5 => self.tile::<L, WIDTH, 5, _>(inputs, first, offset, copy),
                4 => self.tile::<L, WIDTH, 4, _>(inputs, first, offset, copy),
                3 => self.tile::<L, WIDTH, 3, _>(inputs, first, offset, copy),
                2 => self.tile::<L, WIDTH, 2, _>(inputs, first, offset, copy),
                _ => self.tile::<L, WIDTH, 1, _>(inputs, first, offset, copy),
            }
        }
    }

    /// Computes `WIDTH` registers at `offset` of `HEIGHT` outputs from `first`, and returns
    /// `HEIGHT`. What it reads from `inputs` it also saves in `copy`, if there is one.
    ///
    /// # Safety
    /// As for `strip`. The outputs must exist, and `inputs` must be ours or a copy of the strip.
    #[inline(always)]
    unsafe fn tile<L: Lanes, const WIDTH: usize, const HEIGHT: usize, S: Layout>(
        &self,
        inputs: &S,
        first: usize,
        offset: usize,
        copy: Option<&Copied<[L; WIDTH]>>,
    ) -> usize {
        let stripes = L::BYTES / STRIPE_LEN;
        // SAFETY: the tile lies within the rows, for which the caller of `new` vouched.
        unsafe {
            let mut sums = [[L::zero(); WIDTH]; HEIGHT];
            let (at, count) = ((first, offset), self.weights.inputs());
            let paired = if L::ADDS_TWO_AT_ONCE { count / 2 * 2 } else { 0 };
            for pair in 0..paired / 2 {
                self.add_inputs::<L, WIDTH, HEIGHT, 2, S>(&mut sums, (inputs, 2 * pair), at, copy);
            }
            for input in paired..count {
                self.add_inputs::<L, WIDTH, HEIGHT, 1, S>(&mut sums, (inputs, input), at, copy);
            }
            for (k, sums) in sums.iter().enumerate() {
                for (i, &sum) in sums.iter().enumerate() {
                    let to = self.outputs.at(first + k, offset).add(i * stripes * O::GAP);
                    let sum = if W::ACCUMULATE { sum.add(L::load(to, O::GAP)) } else { sum };
                    sum.store(to, O::GAP);
                    if let Some(ahead) = O::WRITE_AHEAD {
                        L::prefetch(to.wrapping_add(ahead));
                    }
                }
            }
        }
        HEIGHT
    }

    /// Adds `COUNT` inputs from `start` to a tile's `sums`.
    ///
    /// # Safety
    /// As for `tile`. The inputs must exist.
    #[inline(always)]
    unsafe fn add_inputs<
        L: Lanes,
        const WIDTH: usize,
        const HEIGHT: usize,
        const COUNT: usize,
        S: Layout,
    >(
        &self,
        sums: &mut [[L; WIDTH]; HEIGHT],
        (inputs, start): (&S, usize),
        (first, offset): (usize, usize),
        copy: Option<&Copied<[L; WIDTH]>>,
    ) {
        let stripes = L::BYTES / STRIPE_LEN;
        // SAFETY: as in `tile`.
        unsafe {
            let mut operands = [[L::zero().operand(); WIDTH]; COUNT];
            for (input, operands) in (start..).zip(&mut operands) {
                if let Some(upcoming) = inputs.upcoming(input, offset, WIDTH * L::BYTES) {
                    for line in 0..WIDTH * L::BYTES / CACHE_LINE {
                        L::prefetch(upcoming.wrapping_add(line * CACHE_LINE));
                    }
                }
                let from = inputs.at(input, offset);
                for (i, operand) in operands.iter_mut().enumerate() {
                    let bytes = L::load(from.add(i * stripes * S::GAP), S::GAP);
                    if let Some(copy) = copy {
                        bytes.store(copy.at(input, offset).add(i * L::BYTES), STRIPE_LEN);
                    }
                    *operand = bytes.operand();
                }
            }
            for (k, sums) in sums.iter_mut().enumerate() {
                for (input, operands) in (start..).zip(&operands) {
                    let factor = L::factor(self.weights.get(first + k, input));
                    for (sum, &operand) in sums.iter_mut().zip(operands) {
                        *sum = sum.add(L::scale(factor, operand));
                    }
                }
            }
        }
    }
}

impl<W: Weights, I: Layout, O: Layout> Task for Product<W, I, O> {
    type Output = ();

    #[inline(always)]
    unsafe fn run<Wide: Lanes, Narrow: Lanes32>(self) {
        let step = 2 * Wide::BYTES;
        // SAFETY: `len` is a multiple of 64, so whole steps leave nothing or one 64-byte register.
        unsafe {
            for strip in 0..self.len / step {
                self.strip::<Wide, 2>(strip * step);
            }
            if step > BLOCK_ALIGN && !self.len.is_multiple_of(step) {
                self.strip::<Wide, 1>(self.len - Wide::BYTES);
            }
        }
    }
}

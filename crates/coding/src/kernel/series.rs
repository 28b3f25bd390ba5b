//! Makes a [series](crate::Coefficients::series) of mixes by a fast Fourier transform.
//!
//! Output `i` is `Σ POINTS[j]^i · y[j]`, where `y[j]` is input `j` times its first weight. That is the transposed
//! evaluation of a polynomial at 32 points. Ours are a coset of a subspace with a Cantor basis, so the additive
//! transform of Lin, Chung and Han does it, and its basis turns into plain powers by additions alone.
//! For 8, 16 and 32 outputs it takes 80, 96 and 112 multiplications, where a product takes 256, 512 and 1,024.

use super::lanes::{Lanes, Lanes32, Task};
use super::layout::Layout;
use crate::series::{POWERS, element};
use crate::{BLOCK_ALIGN, Coefficients, GENERATION_BLOCKS, STRIPE_LEN};

/// Inputs that go through the first three levels together, in registers.
const GROUP: usize = 8;

/// What the butterflies multiply by. The one for the inputs from `j` at `level` is at `(32 + j) >> level`, halved.
const TWIDDLES: [u8; GENERATION_BLOCKS] = {
    let mut twiddles = [0; GENERATION_BLOCKS];
    let mut at = 0;
    while at < GENERATION_BLOCKS {
        twiddles[at] = element(2 * at);
        at += 1;
    }
    twiddles
};

/// Repeats the body with a constant, so that all which depends on that is settled when it is compiled.
macro_rules! unrolled {
    ($name:ident in [$($value:literal)*] $body:block) => {
        $({
            const $name: usize = $value;
            $body
        })*
    };
}

/// `outputs = series · inputs`, on rows of `len` bytes.
pub(super) struct Series<'a, I, O> {
    first: &'a Coefficients,
    /// With how many rows each has.
    inputs: (I, usize),
    outputs: (O, usize),
    len: usize,
}

/// The same bytes of every row.
type Column<L> = [L; GENERATION_BLOCKS];
type Factors<L> = [<L as Lanes>::Factor; GENERATION_BLOCKS];

/// Whether the transform is cheaper than the product. Its multiplications share no operands, so each costs nearly two.
pub(super) fn pays(inputs: usize, outputs: usize) -> bool {
    inputs * outputs > 2 * (inputs.next_multiple_of(GROUP) * 5 / 2)
}

impl<'a, I: Layout, O: Layout> Series<'a, I, O> {
    /// # Safety
    /// Until it has run, `inputs` must be readable and `outputs` writable, for `len` bytes of so many rows.
    #[inline(always)]
    pub(super) unsafe fn new(
        first: &'a Coefficients,
        inputs: (I, usize),
        outputs: (O, usize),
        len: usize,
    ) -> Self {
        assert!(len.is_multiple_of(BLOCK_ALIGN), "block lengths are multiples of 64, not {len}");
        Self { first, inputs, outputs, len }
    }

    /// Reads a group of inputs at `offset`, and takes them through the first three levels.
    ///
    /// # Safety
    /// The processor must support `L`, and the register must end within the rows.
    #[inline(always)]
    unsafe fn read<L: Lanes>(
        &self,
        (group, offset): (usize, usize),
        (weights, twiddles): &(Factors<L>, Factors<L>),
    ) -> [L; GROUP] {
        let (inputs, count) = &self.inputs;
        // SAFETY: only rows that exist are read.
        unsafe {
            let mut rows = [L::zero(); GROUP];
            unrolled!(AT in [0 1 2 3 4 5 6 7] {
                let input = group * GROUP + AT;
                if input < *count {
                    let bytes = L::load(inputs.at(input, offset), I::GAP);
                    rows[AT] = L::scale(weights[input], bytes.operand());
                }
            });
            unrolled!(LEVEL in [0 1 2] {
                unrolled!(AT in [0 1 2 3 4 5 6 7] {
                    if AT >> LEVEL & 1 == 0 {
                        let twiddle = twiddles[(GENERATION_BLOCKS + group * GROUP + AT) >> (LEVEL + 1)];
                        let pair = [AT, AT | 1 << LEVEL];
                        [rows[pair[0]], rows[pair[1]]] = butterfly(rows[pair[0]], rows[pair[1]], twiddle);
                    }
                });
            });
            rows
        }
    }

    /// The last two levels, as far as there are outputs for them.
    ///
    /// # Safety
    /// The processor must support `L`.
    #[inline(always)]
    unsafe fn join<L: Lanes>(&self, column: &mut Column<L>, twiddles: &Factors<L>) {
        for at in 0..GROUP {
            let [a, b, c, d] = [column[at], column[at + 8], column[at + 16], column[at + 24]];
            // SAFETY: the caller vouches for `L`.
            unsafe {
                if self.outputs.1 <= at + 8 {
                    column[at] = a.add(b).add(c.add(d));
                    continue;
                }
                let ([a, b], [c, d]) = (butterfly(a, b, twiddles[2]), butterfly(c, d, twiddles[3]));
                if self.outputs.1 <= at + 16 {
                    [column[at], column[at + 8]] = [a.add(c), b.add(d)];
                    continue;
                }
                [column[at], column[at + 16]] = butterfly(a, c, twiddles[1]);
                [column[at + 8], column[at + 24]] = butterfly(b, d, twiddles[1]);
            }
        }
    }

    /// Changes to plain powers, and writes a cache line of each output.
    ///
    /// # Safety
    /// The processor must support `L`, and the line must end within the rows.
    #[inline(always)]
    unsafe fn write<L: Lanes>(&self, columns: &[Column<L>], offset: usize) {
        let (outputs, count) = &self.outputs;
        // SAFETY: only rows that exist are written.
        unsafe {
            unrolled!(OUTPUT in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31] {
                if OUTPUT == *count {
                    return;
                }
                let to = outputs.at(OUTPUT, offset);
                for (part, column) in columns.iter().enumerate() {
                    let to = to.add(part * L::BYTES / STRIPE_LEN * O::GAP);
                    sum_of::<L, { POWERS[OUTPUT] }>(column).store(to, O::GAP);
                }
                if let Some(ahead) = O::WRITE_AHEAD {
                    L::prefetch(to.wrapping_add(ahead));
                }
            });
        }
    }
}

/// # Safety
/// The processor must support `L`.
#[inline(always)]
unsafe fn butterfly<L: Lanes>(a: L, b: L, twiddle: L::Factor) -> [L; 2] {
    // SAFETY: the caller vouches for `L`.
    unsafe {
        let sum = a.add(b);
        [sum, b.add(L::scale(twiddle, sum.operand()))]
    }
}

/// Adds the rows whose bits are set.
///
/// # Safety
/// The processor must support `L`.
#[inline(always)]
unsafe fn sum_of<L: Lanes, const ROWS: u32>(column: &Column<L>) -> L {
    // SAFETY: the caller vouches for `L`.
    unsafe {
        let mut sum = L::zero();
        unrolled!(ROW in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31] {
            if const { ROWS >> ROW & 1 == 1 } {
                sum = sum.add(column[ROW]);
            }
        });
        sum
    }
}

impl<I: Layout, O: Layout> Task for Series<'_, I, O> {
    type Output = ();

    #[inline(always)]
    unsafe fn run<Wide: Lanes, Narrow: Lanes32>(self) {
        let (inputs, count) = &self.inputs;
        // SAFETY: `len` is a multiple of 64, which is one register or two.
        unsafe {
            let mut factors: (Factors<Wide>, Factors<Wide>) =
                ([Wide::factor(0); GENERATION_BLOCKS], [Wide::factor(0); GENERATION_BLOCKS]);
            for (at, twiddle) in TWIDDLES.into_iter().enumerate() {
                (factors.0[at], factors.1[at]) =
                    (Wide::factor(self.first.0[at]), Wide::factor(twiddle));
            }
            let mut columns = [[Wide::zero(); GENERATION_BLOCKS]; 2];
            let columns = &mut columns[..BLOCK_ALIGN / Wide::BYTES];
            for offset in (0..self.len).step_by(BLOCK_ALIGN) {
                unrolled!(NUMBER in [0 1 2 3] {
                    unrolled!(AT in [0 1 2 3 4 5 6 7] {
                        let input = NUMBER * GROUP + AT;
                        if input < *count && let Some(upcoming) = inputs.upcoming(input, offset, BLOCK_ALIGN) {
                            Wide::prefetch(upcoming);
                        }
                    });
                    for (part, column) in columns.iter_mut().enumerate() {
                        column.as_chunks_mut().0[NUMBER] = match NUMBER * GROUP < *count {
                            true => self.read((NUMBER, offset + part * Wide::BYTES), &factors),
                            false => [Wide::zero(); GROUP],
                        };
                    }
                });
                for column in columns.iter_mut() {
                    self.join(column, &factors.1);
                }
                self.write(columns, offset);
            }
        }
    }
}

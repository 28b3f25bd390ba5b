//! Lanes for processors that multiply in our field with one instruction.

#![allow(unsafe_op_in_unsafe_fn, reason = "each body is intrinsics, under the trait's contract")]

use std::arch::x86_64::*;

use super::lanes::{Lanes, Lanes32, Task};

/// Each byte, four times over. Broadcasting 32 bits from memory is a plain load, whereas
/// broadcasting a byte takes a vector port from the arithmetic.
static REPEATED: [i32; 256] = {
    let mut table = [0; 256];
    let mut byte = 0;
    while byte < 256 {
        table[byte] = i32::from_ne_bytes([byte as u8; 4]);
        byte += 1;
    }
    table
};

pub(super) fn has_256() -> bool {
    is_x86_feature_detected!("gfni") && is_x86_feature_detected!("avx2")
}

pub(super) fn has_512() -> bool {
    has_256() && is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")
}

#[target_feature(enable = "gfni,avx2")]
pub(super) fn run_256<T: Task>(task: T) -> T::Output {
    // SAFETY: this function has the features that the lanes need.
    unsafe { task.run::<Gfni256, Gfni256>() }
}

#[target_feature(enable = "gfni,avx2,avx512f,avx512bw")]
pub(super) fn run_512<T: Task>(task: T) -> T::Output {
    // SAFETY: this function has the features that the lanes need.
    unsafe { task.run::<Gfni512, Gfni256>() }
}

#[derive(Clone, Copy)]
struct Gfni256(__m256i);

impl Lanes for Gfni256 {
    const BYTES: usize = 32;
    const OUTPUTS_AT_ONCE: usize = 4;

    type Operand = Self;
    type Factor = Self;

    #[inline(always)]
    unsafe fn zero() -> Self {
        Self(_mm256_setzero_si256())
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        Self(_mm256_xor_si256(self.0, other.0))
    }

    #[inline(always)]
    unsafe fn operand(self) -> Self {
        self
    }

    #[inline(always)]
    unsafe fn factor(weight: u8) -> Self {
        Self(_mm256_set1_epi32(REPEATED[usize::from(weight)]))
    }

    #[inline(always)]
    unsafe fn scale(factor: Self, operand: Self) -> Self {
        factor.mul(operand)
    }

    #[inline(always)]
    unsafe fn load(from: *const u8, _gap: usize) -> Self {
        Self(_mm256_loadu_si256(from.cast()))
    }

    #[inline(always)]
    unsafe fn store(self, to: *mut u8, _gap: usize) {
        _mm256_storeu_si256(to.cast(), self.0);
    }

    #[inline(always)]
    unsafe fn prefetch(address: *const u8) {
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
}

impl Lanes32 for Gfni256 {
    #[inline(always)]
    unsafe fn mul(self, other: Self) -> Self {
        Self(_mm256_gf2p8mul_epi8(self.0, other.0))
    }
}

#[derive(Clone, Copy)]
struct Gfni512(__m512i);

impl Lanes for Gfni512 {
    const BYTES: usize = 64;
    const OUTPUTS_AT_ONCE: usize = 8;
    const ADDS_TWO_AT_ONCE: bool = true;

    type Operand = Self;
    type Factor = Self;

    #[inline(always)]
    unsafe fn zero() -> Self {
        Self(_mm512_setzero_si512())
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        Self(_mm512_xor_si512(self.0, other.0))
    }

    #[inline(always)]
    unsafe fn operand(self) -> Self {
        self
    }

    #[inline(always)]
    unsafe fn factor(weight: u8) -> Self {
        Self(_mm512_set1_epi32(REPEATED[usize::from(weight)]))
    }

    #[inline(always)]
    unsafe fn scale(factor: Self, operand: Self) -> Self {
        Self(_mm512_gf2p8mul_epi8(factor.0, operand.0))
    }

    #[inline(always)]
    unsafe fn load(from: *const u8, gap: usize) -> Self {
        if gap == 32 {
            return Self(_mm512_loadu_si512(from.cast()));
        }
        let low = _mm512_castsi256_si512(_mm256_loadu_si256(from.cast()));
        Self(_mm512_inserti64x4::<1>(low, _mm256_loadu_si256(from.add(gap).cast())))
    }

    #[inline(always)]
    unsafe fn store(self, to: *mut u8, gap: usize) {
        if gap == 32 {
            return _mm512_storeu_si512(to.cast(), self.0);
        }
        _mm256_storeu_si256(to.cast(), _mm512_castsi512_si256(self.0));
        _mm256_storeu_si256(to.add(gap).cast(), _mm512_extracti64x4_epi64::<1>(self.0));
    }

    #[inline(always)]
    unsafe fn prefetch(address: *const u8) {
        Gfni256::prefetch(address);
    }
}

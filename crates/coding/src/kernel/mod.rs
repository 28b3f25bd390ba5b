//! The field arithmetic in bulk, on the best instructions that the processor has.
//!
//! `product`, `series` and `vectors` hold the loops, written once over the `lanes` trait, which `gfni`,
//! `avx2`, `neon` and `portable` implement. Everything that this module exports is safe to call.

#![allow(unsafe_code, reason = "SIMD intrinsics, and inner loops without bounds checks")]

#[cfg(target_arch = "x86_64")]
mod avx2;
mod blocks;
#[cfg(target_arch = "x86_64")]
mod gfni;
#[cfg(test)]
mod known_answers;
mod lanes;
mod layout;
#[cfg(target_arch = "aarch64")]
mod neon;
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod nibbles;
mod portable;
mod product;
mod series;
#[cfg(test)]
mod tests;
mod vectors;
mod weights;

use std::sync::LazyLock;

use crate::{Coefficients, GENERATION_BLOCKS};
use lanes::Task;

/// Names a slower kernel to use, to measure how an older processor would fare.
const OVERRIDE_VARIABLE: &str = "PATCHSWARM_KERNEL";

/// An instruction set that this processor has. The private field keeps that true.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Kernel(InstructionSet);

#[derive(Clone, Copy, Debug)]
enum InstructionSet {
    #[cfg(target_arch = "x86_64")]
    Gfni512,
    #[cfg(target_arch = "x86_64")]
    Gfni256,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "aarch64")]
    Neon,
    Portable,
}

impl Kernel {
    /// The kernel that this process uses.
    pub(crate) fn chosen() -> Self {
        static CHOSEN: LazyLock<Kernel> = LazyLock::new(|| {
            let wanted = std::env::var(OVERRIDE_VARIABLE).unwrap_or_default();
            let available = Kernel::available();
            *available.iter().find(|kernel| kernel.name() == wanted).unwrap_or(&available[0])
        });
        *CHOSEN
    }

    /// Every kernel that can run here, fastest first. Never empty.
    pub(crate) fn available() -> Vec<Self> {
        let candidates = [
            #[cfg(target_arch = "x86_64")]
            (InstructionSet::Gfni512, gfni::has_512()),
            #[cfg(target_arch = "x86_64")]
            (InstructionSet::Gfni256, gfni::has_256()),
            #[cfg(target_arch = "x86_64")]
            (InstructionSet::Avx2, avx2::is_supported()),
            #[cfg(target_arch = "aarch64")]
            (InstructionSet::Neon, neon::is_supported()),
            (InstructionSet::Portable, true),
        ];
        candidates.into_iter().filter_map(|(set, here)| here.then_some(Self(set))).collect()
    }

    pub(crate) fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Gfni512 => "gfni-512",
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Gfni256 => "gfni-256",
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2 => "avx2",
            #[cfg(target_arch = "aarch64")]
            InstructionSet::Neon => "neon",
            InstructionSet::Portable => "portable",
        }
    }

    fn run<T: Task>(self, task: T) -> T::Output {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: only `available` makes a `Kernel`, after detecting its instructions.
            InstructionSet::Gfni512 => unsafe { gfni::run_512(task) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            InstructionSet::Gfni256 => unsafe { gfni::run_256(task) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            InstructionSet::Avx2 => unsafe { avx2::run(task) },
            #[cfg(target_arch = "aarch64")]
            // SAFETY: only `available` makes a `Kernel`, after detecting its instructions.
            InstructionSet::Neon => unsafe { neon::run(task) },
            InstructionSet::Portable => portable::run(task),
        }
    }
}

impl Coefficients {
    /// The inner product.
    pub fn dot(&self, other: &Self) -> u8 {
        Kernel::chosen().dot(&[self.0], &[other.0])
    }

    /// The sum of `weights[j] * rows[j]` over at most 32 rows: the vector of the block that
    /// [`recode`](crate::recode) makes with the same weights.
    pub fn combine(weights: &Coefficients, rows: &[Coefficients]) -> Self {
        assert!(rows.len() <= GENERATION_BLOCKS, "more rows than weights");
        Kernel::chosen().combine(weights, rows)
    }
}

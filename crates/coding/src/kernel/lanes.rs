//! What a kernel needs from an instruction set.

/// A register of field elements. The loops in this module are written once, over this trait.
///
/// # Safety
/// Every method needs a processor with the implementation's instructions. Methods must be inlined
/// into a function that enables those, which rules out calling them from a closure.
pub(super) trait Lanes: Copy {
    /// 32 or 64.
    const BYTES: usize;
    /// How many outputs, two registers each, can be summed without spilling.
    const OUTPUTS_AT_ONCE: usize;
    /// Whether one instruction adds two products to a sum, and there are registers for two inputs.
    const ADDS_TWO_AT_ONCE: bool = false;

    /// An input, prepared once and then multiplied by a factor for each output.
    type Operand: Copy;
    /// A weight, prepared once and then applied to several operands.
    type Factor: Copy;

    unsafe fn zero() -> Self;
    unsafe fn add(self, other: Self) -> Self;
    unsafe fn operand(self) -> Self::Operand;
    unsafe fn factor(weight: u8) -> Self::Factor;
    unsafe fn scale(factor: Self::Factor, operand: Self::Operand) -> Self;

    /// Reads 32 bytes at `from` and, if the register holds 64, the rest at `from + gap`.
    unsafe fn load(from: *const u8, gap: usize) -> Self;
    /// Writes the bytes that [`Lanes::load`] would read.
    unsafe fn store(self, to: *mut u8, gap: usize);
    /// Hints that `address`, which need not be valid, will be read soon.
    unsafe fn prefetch(address: *const u8);
}

/// Lanes of exactly 32 bytes, the size of a coefficient vector.
pub(super) trait Lanes32: Lanes {
    /// Multiplies lane by lane.
    unsafe fn mul(self, other: Self) -> Self;

    #[inline(always)]
    unsafe fn from_bytes(bytes: &[u8; 32]) -> Self {
        // SAFETY: the array is as long as the register.
        unsafe { Self::load(bytes.as_ptr(), 0) }
    }

    #[inline(always)]
    unsafe fn to_bytes(self) -> [u8; 32] {
        let mut bytes = [0; 32];
        // SAFETY: the array is as long as the register.
        unsafe { self.store(bytes.as_mut_ptr(), 0) };
        bytes
    }
}

/// A computation that can run on any instruction set.
pub(super) trait Task {
    type Output;

    /// # Safety
    /// The processor must support `Wide` and `Narrow`.
    unsafe fn run<Wide: Lanes, Narrow: Lanes32>(self) -> Self::Output;
}

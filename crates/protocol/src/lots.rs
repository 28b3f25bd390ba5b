//! Lots that every peer draws alike from keys and signatures, where a hash would cost too much.

/// SplitMix64's finalizer.
pub(crate) fn mix(mut word: u64) -> u64 {
    for multiplier in [0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb] {
        word = (word ^ (word >> 30)).wrapping_mul(multiplier);
    }
    word ^ (word >> 31)
}

/// The first eight bytes of a key or a signature.
pub(crate) fn first_word(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| bytes[at]))
}

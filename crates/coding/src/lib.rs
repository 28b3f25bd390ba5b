//! Random linear network coding over GF(2^8), and a MAC that survives mixing.
//!
//! A *generation* is a run of the file, zero padded to 32 blocks of equal length. Its source
//! blocks are interleaved: block `i` is bytes `32 * i..32 * (i + 1)` of every KiB. One BLAKE3
//! chunk of the file is then one column of the code, which keeps proofs of cheating small.
//! Generations are passed in file order, and nothing here makes an interleaved copy.
//!
//! Block lengths are multiples of 64 bytes. A buffer of the wrong shape is the caller's bug and
//! panics, so check the length of what a peer sends before passing it in.
//!
//! ```
//! use patchswarm_coding::{Coefficients, LinearMac, Tag, encode};
//! use rand::Rng;
//!
//! let generation = b"32 blocks of 64B".repeat(128);
//! let secret = |key: &mut [u8]| rand::rng().fill_bytes(key);
//! let mac = LinearMac::new(64, secret, secret);
//! let source_tags = mac.source_tags(&generation);
//!
//! let (mix, mut block) = (Coefficients::random(&mut rand::rng()), [0; 64]);
//! encode(&generation, &[mix], &mut [&mut block]);
//! assert_eq!(mac.tag(&block), Tag::combine(&mix, &source_tags));
//!
//! block[7] ^= 1;
//! assert_ne!(mac.tag(&block), Tag::combine(&mix, &source_tags));
//! ```

mod bytes_or_hex;
mod coefficients;
pub mod field;
mod kernel;
mod mac;
mod mix;
#[cfg(test)]
mod reference;
mod series;
mod span;

pub use coefficients::Coefficients;
pub use mac::{LinearMac, Mac, SourceTagger, Tag};
pub use mix::{decode, encode, encode_onto, recode};
pub use span::{Span, invert};

/// Source blocks in a generation. Decoding costs this many multiplications for each byte.
pub const GENERATION_BLOCKS: usize = 32;

/// The bytes that one source block takes from each column.
const STRIPE_LEN: usize = 32;
/// A stripe of every block, and one BLAKE3 chunk of the file.
const COLUMN_LEN: usize = GENERATION_BLOCKS * STRIPE_LEN;
/// Block lengths are multiples of this: the widest register, and one row to the MAC.
const BLOCK_ALIGN: usize = 64;

/// The kernel in use: `gfni-512`, `gfni-256`, `avx2`, `neon` or `portable`.
///
/// It is the fastest that the processor can run, unless the environment variable
/// `PATCHSWARM_KERNEL` names another that it can run. All give the same bytes.
pub fn kernel_name() -> &'static str {
    kernel::Kernel::chosen().name()
}

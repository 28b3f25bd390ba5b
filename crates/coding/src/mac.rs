//! A MAC that is linear in the block, so that the tag of a mix is the same mix of tags.
//!
//! With a block `y` seen as rows of 64 bytes, `mac(y) = M · vec(A · y)` for secret random
//! matrices A (8 × rows) and M (8 × 512). A forger must add an error `e` and guess `mac(e)`.
//! `A · e` vanishes with probability at most 2^-64, and otherwise `mac(e)` is uniform, so a try
//! succeeds with probability at most 2^-63. A MAC of `N` bytes has `N` rows in A and in M, and a try
//! then succeeds with probability at most 2^(1-8N).
//!
//! That holds only while the forger has seen no tag under the key. Linearity lets known tags be
//! combined into a forgery, so tags must travel masked.

use std::fmt;
use std::ops::BitXor;

use serde::{Deserialize, Serialize};

use crate::kernel::Kernel;
use crate::{BLOCK_ALIGN, COLUMN_LEN, Coefficients, GENERATION_BLOCKS, STRIPE_LEN};

const TAG_LEN: usize = 8;
const ROW_LEN: usize = BLOCK_ALIGN;
const STRIPES_PER_ROW: usize = ROW_LEN / STRIPE_LEN;

/// Two columns of the file hold the same row of all 32 blocks, and share its weights. So a
/// generation folds as if it were one block with rows this wide, and only the result is unpicked.
const WIDE_ROW_LEN: usize = STRIPES_PER_ROW * COLUMN_LEN;

/// `vec(A · y)`, or a row of M.
type Folded<const N: usize> = [[u8; ROW_LEN]; N];

/// The MAC that is long enough to pass a block.
pub type LinearMac = Mac<TAG_LEN>;

/// The MAC of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
#[serde(bound(
    serialize = "[u8; N]: Serialize",
    deserialize = "[u8; N]: Deserialize<'de> + hex::FromHex<Error = hex::FromHexError>"
))]
pub struct Tag<const N: usize = TAG_LEN>(#[serde(with = "crate::bytes_or_hex")] pub [u8; N]);

impl Default for Tag {
    fn default() -> Self {
        Self([0; TAG_LEN])
    }
}

impl<const N: usize> Tag<N> {
    /// The tag of the mix, with these weights, of at most 32 blocks that have these tags.
    pub fn combine(weights: &Coefficients, tags: &[Self]) -> Self {
        assert!(tags.len() <= GENERATION_BLOCKS, "more tags than weights");
        let mut padded = [[0; TAG_LEN]; GENERATION_BLOCKS];
        for (slot, tag) in padded.iter_mut().zip(tags) {
            slot[..N].copy_from_slice(&tag.0);
        }
        let repeated = weights.0.map(|weight| [weight; TAG_LEN]);
        let (a, b) = (repeated.as_flattened(), padded.as_flattened());
        let sums = Kernel::chosen().dot8(a.as_chunks().0, b.as_chunks().0);
        Self(std::array::from_fn(|at| sums[at]))
    }
}

impl<const N: usize> BitXor for Tag<N> {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Tag(std::array::from_fn(|i| self.0[i] ^ other.0[i]))
    }
}

/// One key of the MAC.
#[derive(Clone)]
pub struct Mac<const N: usize> {
    /// A column at a time, so that a shorter block uses a prefix.
    a: Box<[[u8; N]]>,
    /// A row at a time.
    m: Box<[Folded<N>; N]>,
}

impl<const N: usize> Mac<N> {
    /// A key for blocks of up to `max_block_len` bytes. Each closure fills its buffer with secret
    /// random bytes: `N * max_block_len / 64` for A, and `64 * N * N` for M.
    pub fn new(
        max_block_len: usize,
        fill_a: impl FnOnce(&mut [u8]),
        fill_m: impl FnOnce(&mut [u8]),
    ) -> Self {
        let mut a = vec![[0; N]; max_block_len.div_ceil(ROW_LEN)].into_boxed_slice();
        let mut m = Box::new([[[0; ROW_LEN]; N]; N]);
        fill_a(a.as_flattened_mut());
        fill_m(m.as_flattened_mut().as_flattened_mut());
        Self { a, m }
    }

    /// The key whose tag is the tags of all these `parts` end to end, from one pass over the data.
    pub fn join<const PART: usize>(parts: &[Mac<PART>]) -> Self {
        assert_eq!(parts.len() * PART, N, "the parts must fill a tag");
        let column = |row: usize| std::array::from_fn(|at| parts[at / PART].a[row][at % PART]);
        let mut m = Box::new([[[0; ROW_LEN]; N]; N]);
        for (at, row) in m.iter_mut().enumerate() {
            row[at / PART * PART..][..PART].copy_from_slice(&parts[at / PART].m[at % PART]);
        }
        Self { a: (0..parts[0].a.len()).map(column).collect(), m }
    }

    /// The tag of one block.
    pub fn tag(&self, block: &[u8]) -> Tag<N> {
        self.tag_with(Kernel::chosen(), block)
    }

    /// The tags of a generation's source blocks, in one pass over it in file order.
    pub fn source_tags(&self, generation: &[u8]) -> [Tag<N>; GENERATION_BLOCKS] {
        self.source_tags_with(Kernel::chosen(), generation)
    }

    /// Like [`source_tags`](Self::source_tags), for a generation that comes in pieces.
    pub fn source_tagger(&self) -> SourceTagger<'_, N> {
        let folded = Sums([[0; WIDE_ROW_LEN]; N]);
        SourceTagger { mac: self, kernel: Kernel::chosen(), bytes_added: 0, folded }
    }

    pub(crate) fn tag_with(&self, kernel: Kernel, block: &[u8]) -> Tag<N> {
        let mut folded = [[0; ROW_LEN]; N];
        kernel.fold(&self.a, block, &mut folded);
        self.compress(kernel, folded.as_flattened().as_chunks().0)
    }

    pub(crate) fn source_tags_with(
        &self,
        kernel: Kernel,
        generation: &[u8],
    ) -> [Tag<N>; GENERATION_BLOCKS] {
        let mut tagger = SourceTagger { kernel, ..self.source_tagger() };
        tagger.add(generation);
        tagger.finish()
    }

    /// Multiplies by M.
    fn compress(&self, kernel: Kernel, folded: &[[u8; STRIPE_LEN]]) -> Tag<N> {
        Tag(self.m.each_ref().map(|row| kernel.dot(row.as_flattened().as_chunks().0, folded)))
    }
}

/// Gathers the tags of a generation's source blocks, without holding the generation.
pub struct SourceTagger<'a, const N: usize = TAG_LEN> {
    mac: &'a Mac<N>,
    kernel: Kernel,
    bytes_added: usize,
    folded: Sums<N>,
}

/// Aligned, so that no register of them lies across two cache lines.
#[repr(align(64))]
struct Sums<const N: usize>([[u8; WIDE_ROW_LEN]; N]);

impl<const N: usize> SourceTagger<'_, N> {
    /// Takes the next piece. All but the last must be multiples of 2 KiB; padding is optional.
    pub fn add(&mut self, piece: &[u8]) {
        assert!(self.bytes_added.is_multiple_of(WIDE_ROW_LEN), "only the last piece may be short");
        let (rows, rest) = piece.as_chunks::<WIDE_ROW_LEN>();
        let first_row = self.bytes_added / WIDE_ROW_LEN;
        self.fold(first_row, rows.as_flattened());
        if !rest.is_empty() {
            let mut padded = [0; WIDE_ROW_LEN];
            padded[..rest.len()].copy_from_slice(rest);
            self.fold(first_row + rows.len(), &padded);
        }
        self.bytes_added += piece.len();
    }

    /// The tags, with zeros for whatever was not added.
    pub fn finish(self) -> [Tag<N>; GENERATION_BLOCKS] {
        std::array::from_fn(|block| {
            let own: [[_; STRIPES_PER_ROW]; N] = self.folded.0.each_ref().map(|row| {
                std::array::from_fn(|column| row.as_chunks().0[column * GENERATION_BLOCKS + block])
            });
            self.mac.compress(self.kernel, own.as_flattened())
        })
    }

    fn fold(&mut self, first_row: usize, rows: &[u8]) {
        self.kernel.fold(&self.mac.a[first_row..], rows, &mut self.folded.0);
    }
}

/// Shows nothing of the key, so that it cannot reach a log.
impl<const N: usize> fmt::Debug for Mac<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Mac").finish_non_exhaustive()
    }
}

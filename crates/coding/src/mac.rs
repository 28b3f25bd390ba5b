//! A MAC that is linear in the block, so that the tag of a mix is the same mix of tags.
//!
//! With a block `y` seen as rows of 64 bytes, `mac(y) = M · vec(A · y)` for secret random
//! matrices A (8 × rows) and M (8 × 512). A forger must add an error `e` and guess `mac(e)`.
//! `A · e` vanishes with probability at most 2^-64, and otherwise `mac(e)` is uniform, so a try
//! succeeds with probability at most 2^-63.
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

/// `vec(A · y)`, or a row of M: 512 bytes.
type Folded = [[u8; STRIPE_LEN]; TAG_LEN * STRIPES_PER_ROW];

/// The MAC of a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Tag(#[serde(with = "crate::bytes_or_hex")] pub [u8; TAG_LEN]);

impl Tag {
    /// The tag of the mix, with these weights, of at most 32 blocks that have these tags.
    pub fn combine(weights: &Coefficients, tags: &[Tag]) -> Tag {
        assert!(tags.len() <= GENERATION_BLOCKS, "more tags than weights");
        let mut padded = [[0; TAG_LEN]; GENERATION_BLOCKS];
        for (slot, tag) in padded.iter_mut().zip(tags) {
            *slot = tag.0;
        }
        let repeated = weights.0.map(|weight| [weight; TAG_LEN]);
        let (a, b) = (repeated.as_flattened(), padded.as_flattened());
        Tag(Kernel::chosen().dot8(a.as_chunks().0, b.as_chunks().0))
    }
}

impl BitXor for Tag {
    type Output = Tag;

    fn bitxor(self, other: Tag) -> Tag {
        Tag(std::array::from_fn(|i| self.0[i] ^ other.0[i]))
    }
}

/// One key of the MAC.
#[derive(Clone)]
pub struct LinearMac {
    /// A column at a time, so that a shorter block uses a prefix.
    a: Box<[[u8; TAG_LEN]]>,
    /// A row at a time.
    m: Box<[Folded; TAG_LEN]>,
}

impl LinearMac {
    /// A key for blocks of up to `max_block_len` bytes. Each closure fills its buffer with secret
    /// random bytes: `max_block_len / 8` for A, and 4,096 for M.
    pub fn new(
        max_block_len: usize,
        fill_a: impl FnOnce(&mut [u8]),
        fill_m: impl FnOnce(&mut [u8]),
    ) -> Self {
        let mut a = vec![[0; TAG_LEN]; max_block_len.div_ceil(ROW_LEN)].into_boxed_slice();
        let mut m = Box::new([Folded::default(); TAG_LEN]);
        fill_a(a.as_flattened_mut());
        fill_m(m.as_flattened_mut().as_flattened_mut());
        Self { a, m }
    }

    /// The tag of one block.
    pub fn tag(&self, block: &[u8]) -> Tag {
        self.tag_with(Kernel::chosen(), block)
    }

    /// The tags of a generation's source blocks, in one pass over it in file order.
    pub fn source_tags(&self, generation: &[u8]) -> [Tag; GENERATION_BLOCKS] {
        self.source_tags_with(Kernel::chosen(), generation)
    }

    /// Like [`source_tags`](Self::source_tags), for a generation that comes in pieces.
    pub fn source_tagger(&self) -> SourceTagger<'_> {
        let folded = [[0; WIDE_ROW_LEN]; TAG_LEN];
        SourceTagger { mac: self, kernel: Kernel::chosen(), bytes_added: 0, folded }
    }

    pub(crate) fn tag_with(&self, kernel: Kernel, block: &[u8]) -> Tag {
        let mut folded = [[0; ROW_LEN]; TAG_LEN];
        kernel.fold(&self.a, block, &mut folded);
        self.compress(kernel, folded.as_flattened().as_chunks().0)
    }

    pub(crate) fn source_tags_with(
        &self,
        kernel: Kernel,
        generation: &[u8],
    ) -> [Tag; GENERATION_BLOCKS] {
        let mut tagger = SourceTagger { kernel, ..self.source_tagger() };
        tagger.add(generation);
        tagger.finish()
    }

    /// Multiplies by M.
    fn compress(&self, kernel: Kernel, folded: &[[u8; STRIPE_LEN]]) -> Tag {
        Tag(self.m.each_ref().map(|row| kernel.dot(row, folded)))
    }
}

/// Gathers the tags of a generation's source blocks, without holding the generation.
pub struct SourceTagger<'a> {
    mac: &'a LinearMac,
    kernel: Kernel,
    bytes_added: usize,
    folded: [[u8; WIDE_ROW_LEN]; TAG_LEN],
}

impl SourceTagger<'_> {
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
    pub fn finish(self) -> [Tag; GENERATION_BLOCKS] {
        let stripes = self.folded.as_flattened().as_chunks().0;
        std::array::from_fn(|block| {
            let own: Folded = std::array::from_fn(|i| stripes[i * GENERATION_BLOCKS + block]);
            self.mac.compress(self.kernel, &own)
        })
    }

    fn fold(&mut self, first_row: usize, rows: &[u8]) {
        self.kernel.fold(&self.mac.a[first_row..], rows, &mut self.folded);
    }
}

/// Shows nothing of the key, so that it cannot reach a log.
impl fmt::Debug for LinearMac {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("LinearMac").finish_non_exhaustive()
    }
}

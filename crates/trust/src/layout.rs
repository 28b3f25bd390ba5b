//! How a patch is cut into generations and blocks.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::Arc;

use patchswarm_coding::GENERATION_BLOCKS;

use crate::{Digest, OBJECT_LEN_MAX, Object};

/// The MAC reads a block as rows of this many bytes.
const ROW_LEN: usize = 64;

/// A generation is then 32 MiB, the most that we ask a peer to decode at once.
pub(crate) const BLOCK_LEN_MAX: usize = 1 << 20;

/// Keeps a manifest under 32 MiB, and still allows 8 TiB in blocks of 256 KiB.
pub(crate) const GENERATIONS_MAX: u64 = 1 << 20;

/// The offset and the length of each of a patch's generations.
///
/// Generations start a fixed [stride](Self::stride) apart. In a file or a folder only the last is
/// shorter than that. In a list of objects any may be, and the offsets after its end hold nothing.
///
/// A generation past the end has no bytes, so a number from a peer can cause no panic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    size: u64,
    block_len: usize,
    object_lens: Option<Arc<[u32]>>,
}

/// Why a size and a block length cannot go together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// Only a power of two makes each generation a subtree of the file's BLAKE3 tree.
    #[error("blocks cannot have {0} bytes; choose a power of two from 64 bytes to 1 MiB")]
    BlockLen(usize),
    /// The manifest would be too large.
    #[error("{0} generations are more than the {GENERATIONS_MAX} allowed; choose larger blocks")]
    TooManyGenerations(u64),
    /// An object is empty, or too long.
    #[error(
        "an object cannot have {0} bytes; it has at least one, and at most 32 blocks and 16 MiB"
    )]
    ObjectLen(u32),
    /// Two generations would be downloaded into one file.
    #[error("the object {0} is listed twice")]
    RepeatedObject(Digest),
}

impl Object {
    /// The length of its blocks, in any release.
    pub(crate) fn block_len(&self) -> usize {
        block_len_for(self.len as usize)
    }
}

fn block_len_for(len: usize) -> usize {
    len.div_ceil(GENERATION_BLOCKS).next_multiple_of(ROW_LEN)
}

impl Layout {
    /// `block_len` must be a power of two from 64 bytes to 1 MiB.
    pub fn new(size: u64, block_len: usize) -> Result<Self, LayoutError> {
        if !block_len.is_power_of_two() || !(ROW_LEN..=BLOCK_LEN_MAX).contains(&block_len) {
            return Err(LayoutError::BlockLen(block_len));
        }
        let layout = Self { size, block_len, object_lens: None };
        match size.div_ceil(layout.stride()) {
            ..=GENERATIONS_MAX => Ok(layout),
            generations => Err(LayoutError::TooManyGenerations(generations)),
        }
    }

    /// Generation `g` is `objects[g]`.
    pub fn of_objects(objects: &[Object], block_len: usize) -> Result<Self, LayoutError> {
        let len_max = Self::new(0, block_len)?.stride().min(OBJECT_LEN_MAX as u64);
        if objects.len() as u64 > GENERATIONS_MAX {
            return Err(LayoutError::TooManyGenerations(objects.len() as u64));
        }
        let mut seen = HashSet::new();
        for object in objects {
            if !(1..=len_max).contains(&object.len.into()) {
                return Err(LayoutError::ObjectLen(object.len));
            }
            if !seen.insert(object.hash) {
                return Err(LayoutError::RepeatedObject(object.hash));
            }
        }
        let lens = || objects.iter().map(|object| object.len);
        Ok(Self {
            size: lens().map(u64::from).sum(),
            block_len,
            object_lens: Some(lens().collect()),
        })
    }

    /// Whether each generation is a file of its own.
    pub fn has_objects(&self) -> bool {
        self.object_lens.is_some()
    }

    /// Aims at 4,096 blocks, so that peers have different generations to trade. Below 16 KiB the
    /// signatures cost too much, and above 256 KiB a generation takes too much memory.
    pub fn default_block_len(size: u64) -> usize {
        (size / 4096).next_power_of_two().clamp(16 << 10, 256 << 10) as usize
    }

    /// The bytes of all generations together.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The length of a block in a full generation.
    pub fn block_len(&self) -> usize {
        self.block_len
    }

    /// How many generations there are; none for an empty patch.
    pub fn generations(&self) -> u32 {
        match &self.object_lens {
            Some(lens) => lens.len() as u32,
            None => self.size.div_ceil(self.stride()) as u32,
        }
    }

    /// Where the generation starts in the file.
    pub fn offset(&self, generation: u32) -> u64 {
        u64::from(generation) * self.stride()
    }

    /// The generation to which an offset belongs, if the patch is that long.
    pub fn generation_at(&self, offset: u64) -> u32 {
        (offset / self.stride()).try_into().unwrap_or(u32::MAX)
    }

    /// How many bytes of the file the generation holds.
    pub fn file_len(&self, generation: u32) -> usize {
        match &self.object_lens {
            Some(lens) => lens.get(generation as usize).map_or(0, |&len| len as usize),
            None => self.size.saturating_sub(self.offset(generation)).min(self.stride()) as usize,
        }
    }

    /// The length of the generation's blocks. A short one's are trimmed, to a multiple of 64.
    pub fn block_len_of(&self, generation: u32) -> usize {
        block_len_for(self.file_len(generation))
    }

    /// The length of the generation with its zero padding: 32 blocks.
    pub fn padded_len(&self, generation: u32) -> usize {
        GENERATION_BLOCKS * self.block_len_of(generation)
    }

    /// No generation is longer than this, with its padding.
    pub fn padded_len_max(&self) -> usize {
        (self.size.min(self.stride()) as usize).next_multiple_of(GENERATION_BLOCKS * ROW_LEN)
    }

    /// The generation as the coder needs it. No hash covers the padding, so we never rely on a
    /// caller's being zero. Returns `None` if `bytes` lacks part of the generation.
    pub(crate) fn pad<'a>(&self, generation: u32, bytes: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let mut padded = Cow::Borrowed(bytes.get(..self.file_len(generation))?);
        if padded.len() < self.padded_len(generation) {
            padded.to_mut().resize(self.padded_len(generation), 0);
        }
        Some(padded)
    }

    /// The length of a full generation.
    pub fn stride(&self) -> u64 {
        (GENERATION_BLOCKS * self.block_len) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::SHAPES;

    #[test]
    fn generations_tile_the_file_with_less_than_a_row_of_padding_to_a_block() {
        for (size, block_len) in SHAPES {
            let layout = Layout::new(size as u64, block_len).unwrap();
            let mut end = 0;
            for generation in 0..layout.generations() {
                assert_eq!(layout.offset(generation), end as u64);
                end += layout.file_len(generation);
                assert_eq!(layout.block_len_of(generation) % 64, 0);
                assert!(layout.padded_len(generation) - layout.file_len(generation) < 32 * 64);
            }
            assert_eq!(end, size);
            assert_eq!(layout.padded_len(layout.generations()), 0);
            assert_eq!(layout.padded_len(u32::MAX), 0);
        }
        assert_eq!(Layout::new(0, 64).unwrap().generations(), 0);
    }

    #[test]
    fn ranges_are_enforced() {
        for block_len in [0, 32, 192, 2 << 20] {
            assert_eq!(Layout::new(1, block_len), Err(LayoutError::BlockLen(block_len)));
        }
        assert!(Layout::new(2 << 30, 64).is_ok());
        assert!(matches!(Layout::new((2 << 30) + 1, 64), Err(LayoutError::TooManyGenerations(_))));
        assert!(matches!(Layout::new(u64::MAX, 1 << 20), Err(LayoutError::TooManyGenerations(_))));
    }

    #[test]
    fn default_blocks_grow_with_the_patch() {
        let sizes = [0, 64 << 20, 256 << 20, 40_000_000_000, u64::MAX];
        assert_eq!(sizes.map(|size| Layout::default_block_len(size) >> 10), [16, 16, 64, 256, 256]);
    }
}

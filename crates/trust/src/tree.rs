//! Subtrees of BLAKE3's own Merkle tree, and paths from one chunk to the top of a subtree.

use blake3::CHUNK_LEN;
use blake3::hazmat::{self, HasherExt, Mode};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, Layout};

/// One BLAKE3 chunk, with the values that tie it to a known hash.
///
/// It does not say where the chunk lies or on which side each value goes. The verifier works that
/// out, so a chunk cannot be passed off as another (design rule 6).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// 1 KiB, or less at the end of the hashed bytes.
    pub chunk: Bytes,
    /// The values of the sibling subtrees, nearest the chunk first.
    pub path: Vec<Digest>,
}

/// The place of a subtree in a hashed input.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Subtree {
    offset: u64,
    len: u64,
    /// BLAKE3 finishes the root differently, so its value is the plain hash.
    is_root: bool,
}

/// Hashes a generation that comes in pieces.
pub struct Matcher {
    subtree: Subtree,
    hasher: blake3::Hasher,
    expected: Option<Digest>,
}

impl Matcher {
    /// Takes the next piece. Padding is not looked at.
    pub fn add(&mut self, piece: &[u8]) {
        let missing = self.subtree.len - self.hasher.count();
        self.hasher.update(&piece[..piece.len().min(missing as usize)]);
    }

    /// Whether the pieces began with the generation's part of the file.
    pub fn matches(&self) -> bool {
        let is_whole = self.hasher.count() == self.subtree.len;
        self.expected.is_some_and(|it| is_whole && it == self.subtree.finish(&self.hasher))
    }
}

impl Subtree {
    pub(crate) fn whole(len: u64) -> Self {
        Self { offset: 0, len, is_root: true }
    }

    pub(crate) fn generation(layout: &Layout, generation: u32) -> Self {
        if layout.has_objects() {
            return Self::whole(layout.file_len(generation) as u64);
        }
        Self {
            offset: layout.offset(generation),
            len: layout.file_len(generation) as u64,
            is_root: layout.generations() == 1,
        }
    }

    /// The subtree's value, given exactly its bytes.
    pub(crate) fn value(self, bytes: &[u8]) -> Digest {
        self.finish(self.hasher().update(bytes))
    }

    /// Compares the subtree's value with `expected`, if there is one, once its bytes have come.
    pub(crate) fn matcher(self, expected: Option<Digest>) -> Matcher {
        Matcher { subtree: self, hasher: self.hasher(), expected }
    }

    fn hasher(self) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new();
        hasher.set_input_offset(self.offset);
        hasher
    }

    fn finish(self, hasher: &blake3::Hasher) -> Digest {
        Digest(if self.is_root { hasher.finalize().into() } else { hasher.finalize_non_root() })
    }

    /// The subtree's value, given the values of the generations that make it up.
    pub(crate) fn value_of_generations(self, values: &[Digest]) -> Digest {
        match values {
            [] => self.value(&[]),
            [only] => *only,
            _ => {
                let (left, right) = self.split();
                let (first, rest) = values.split_at(values.len().next_power_of_two() / 2);
                self.join(left.value_of_generations(first), right.value_of_generations(rest))
            }
        }
    }

    /// Opens the chunk that holds byte `at` of `bytes`, which are exactly the subtree's.
    pub(crate) fn open(self, bytes: &[u8], at: usize) -> Opening {
        if self.is_chunk() {
            return Opening { chunk: Bytes::copy_from_slice(bytes), path: Vec::new() };
        }
        let (left, right) = self.split();
        let (first, rest) = bytes.split_at(left.len as usize);
        let (mut opening, sibling) = match at.checked_sub(first.len()) {
            None => (left.open(first, at), right.value(rest)),
            Some(at) => (right.open(rest, at), left.value(first)),
        };
        opening.path.push(sibling);
        opening
    }

    /// The value that the subtree has if `opening` is of the chunk that holds its byte `at`.
    /// Returns `None` unless the chunk and the path have just the lengths that this place gives.
    pub(crate) fn value_from(self, opening: &Opening, at: usize) -> Option<Digest> {
        self.climb(&opening.chunk, &opening.path, at as u64)
    }

    fn climb(self, chunk: &[u8], path: &[Digest], at: u64) -> Option<Digest> {
        if self.is_chunk() {
            let fits = at < self.len && chunk.len() as u64 == self.len && path.is_empty();
            return fits.then(|| self.value(chunk));
        }
        let (left, right) = self.split();
        let (&sibling, below) = path.split_last()?;
        Some(match at.checked_sub(left.len) {
            None => self.join(left.climb(chunk, below, at)?, sibling),
            Some(at) => self.join(sibling, right.climb(chunk, below, at)?),
        })
    }

    fn is_chunk(self) -> bool {
        self.len <= CHUNK_LEN as u64
    }

    fn split(self) -> (Self, Self) {
        let left = hazmat::left_subtree_len(self.len);
        (
            Self { offset: self.offset, len: left, is_root: false },
            Self { offset: self.offset + left, len: self.len - left, is_root: false },
        )
    }

    fn join(self, left: Digest, right: Digest) -> Digest {
        Digest(if self.is_root {
            hazmat::merge_subtrees_root(&left.0, &right.0, Mode::Hash).into()
        } else {
            hazmat::merge_subtrees_non_root(&left.0, &right.0, Mode::Hash)
        })
    }
}

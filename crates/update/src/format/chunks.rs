//! Cuts files where their content says, so that bytes which have only moved keep their hashes.
//!
//! An install is checked by pieces, which can be hashed in any order and with no search. A release
//! is stored and fetched by chunks.

use std::collections::BTreeMap;
use std::ops::Range;

use fastcdc::v2020::FastCDC;
use patchswarm_trust::Digest;
use serde::{Deserialize, Serialize};

use super::{Build, Entry, Piece};

/// A chunk that does not end its file has at least a piece's length divided by this.
const PER_PIECE_MAX: usize = 16;

/// Longer chunks would often be cut at the limit of one piece, which does not move with the content.
const PER_PIECE: usize = 4;

/// Some bytes of a file, wherever they lie. There are at most as many as a piece has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Chunk {
    /// Of its bytes.
    pub hash: Digest,
    /// How many there are.
    pub len: u32,
}

/// The chunks of files, by the hash of their pieces' hashes. Any other file's chunks are its pieces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts(BTreeMap<Digest, Vec<Chunk>>);

/// Cuts bytes that it is given a few at a time.
pub(crate) struct Cutter {
    piece_len: usize,
    uncut: Vec<u8>,
    chunks: Vec<Chunk>,
}

impl Piece {
    /// Its bytes, without their place.
    pub fn chunk(&self) -> Chunk {
        Chunk { hash: self.hash, len: self.len }
    }

    /// The places in its file of the pieces that it overlaps.
    pub(crate) fn places(&self, piece_len: u32) -> Range<usize> {
        let (step, end) = (u64::from(piece_len), self.offset + u64::from(self.len));
        (self.offset / step) as usize..end.div_ceil(step) as usize
    }
}

impl Cuts {
    /// Every file's chunks, in order. A segment reads an old build as these, end to end.
    pub fn of<'a>(&'a self, build: &'a Build) -> impl Iterator<Item = Piece> {
        (0..build.entries().len()).flat_map(|entry| self.of_entry(build, entry))
    }

    /// The chunks of the entry at this place.
    pub(crate) fn of_entry(&self, build: &Build, entry: usize) -> Vec<Piece> {
        let Some(chunks) = self.get(&build.entries()[entry]) else {
            return build.pieces_of(entry).collect();
        };
        let placed = with_starts(chunks.iter().copied());
        placed.map(|(offset, Chunk { hash, len })| Piece { hash, len, entry, offset }).collect()
    }

    pub(crate) fn get(&self, file: &Entry) -> Option<&[Chunk]> {
        self.0.get(&key(file)?).map(Vec::as_slice)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn insert(&mut self, file: &Entry, chunks: Vec<Chunk>) {
        self.0.extend(key(file).map(|key| (key, chunks)));
    }

    /// Those of these builds' files alone.
    pub(crate) fn only_of<'a>(&self, builds: impl IntoIterator<Item = &'a Build>) -> Self {
        let keys = builds.into_iter().flat_map(Build::entries).filter_map(|it| key(it));
        let used = BTreeMap::from_iter(keys.filter_map(|key| self.0.get_key_value(&key)));
        Self(used.into_iter().map(|(key, chunks)| (*key, chunks.clone())).collect())
    }

    /// Whether each file's chunks add up to it, and are neither too long nor too many.
    pub(super) fn fit(&self, build: &Build) -> bool {
        let fits = |file: &Entry, chunks: &[Chunk]| {
            chunks.len() <= PER_PIECE_MAX * file.hashes().len()
                && chunks.iter().all(|it| (1..=build.piece_len()).contains(&it.len))
                && chunks.iter().map(|it| u64::from(it.len)).sum::<u64>() == file.size()
        };
        (self.is_empty() || build.piece_len().is_power_of_two())
            && build.entries().iter().all(|file| self.get(file).is_none_or(|it| fits(file, it)))
    }
}

/// A file of one piece is never cut.
fn key(file: &Entry) -> Option<Digest> {
    let hashes = Some(file.hashes()).filter(|it| it.len() > 1)?;
    Some(Digest::of(&Vec::from_iter(hashes.iter().flat_map(|hash| hash.0))))
}

/// Each chunk, after the sum of the lengths before it.
pub(crate) fn with_starts(
    chunks: impl IntoIterator<Item = Chunk>,
) -> impl Iterator<Item = (u64, Chunk)> {
    chunks
        .into_iter()
        .scan(0, |end, chunk| Some((std::mem::replace(end, *end + u64::from(chunk.len)), chunk)))
}

impl Cutter {
    pub(crate) fn new(piece_len: u32) -> Self {
        Self { piece_len: piece_len as usize, uncut: Vec::new(), chunks: Vec::new() }
    }

    pub(crate) fn add(&mut self, bytes: &[u8]) {
        self.uncut.extend_from_slice(bytes);
        self.cut_while(self.piece_len);
    }

    pub(crate) fn finish(mut self) -> Vec<Chunk> {
        self.cut_while(1);
        self.chunks
    }

    fn cut_while(&mut self, bytes_left: usize) {
        let (longest, mut start) = (self.piece_len, 0);
        let cdc = FastCDC::new(&self.uncut, longest / PER_PIECE_MAX, longest / PER_PIECE, longest);
        while self.uncut.len() - start >= bytes_left {
            let bytes = &self.uncut[start..cdc.cut(start, self.uncut.len() - start).1];
            self.chunks.push(Chunk { hash: Digest::of(bytes), len: bytes.len() as u32 });
            start += bytes.len();
        }
        self.uncut.drain(..start);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A release shares its base's objects, and a player finds its own bytes, only if all cut alike.
    #[test]
    fn cuts_depend_on_the_bytes_alone_and_never_change() {
        let mut bytes = [0; 6000];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        for step in [1, 777, bytes.len()] {
            let mut cutter = Cutter::new(2048);
            bytes.chunks(step).for_each(|some| cutter.add(some));
            assert_eq!(
                Vec::from_iter(cutter.finish().iter().map(|it| it.len)),
                [684, 972, 866, 398, 660, 852, 653, 915]
            );
        }
    }
}

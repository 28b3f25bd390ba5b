//! Chooses a segment's reference: the parts of the old build, anywhere, that it most resembles.
//!
//! The old build is cut into short chunks by content, and an *anchor* remembers where each one is.
//! A segment is cut likewise, and each chunk that it shares votes for that place and its surroundings.

use std::collections::BTreeMap;
use std::ops::Range;

use fastcdc::v2020::FastCDC;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::Progress;
use super::tree::Tree;
use crate::Error;
use crate::format::Piece;
use crate::format::segment::READS_MAX;

/// Chunks are made longer until there are about this many, which take 200 MB.
const ANCHORS_WANTED: u64 = 16 << 20;

/// The shortest that the chunker can cut, on average.
const CHUNK_MIN: u64 = 256;

/// A reference is made of blocks of this length, or of an eighth of a piece if that is less.
const BLOCK_MAX: u64 = 16 << 10;

/// A vote also counts, less and less, for this many blocks on either side. Changed code shares few
/// whole chunks with the old, but lies near some that it does.
const REACH: u64 = 48;

/// The old build is read in spans of this length, one to a thread.
const SPAN: u64 = 8 << 20;

pub(super) struct Anchors<'a> {
    old: &'a Tree,
    chunk_len: usize,
    pub(super) block_len: u64,
    /// Sorted by hash.
    anchors: Vec<Anchor>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Anchor {
    hash: [u32; 2],
    block: u32,
}

impl<'a> Anchors<'a> {
    pub(super) fn new(old: &'a Tree, progress: &Progress) -> Result<Self, Error> {
        let size = old.build.size();
        let chunk_len = (size / ANCHORS_WANTED).next_power_of_two().max(CHUNK_MIN) as usize;
        let block_len = BLOCK_MAX.min(u64::from(old.build.piece_len()) / 8);
        let mut this = Self { old, chunk_len, block_len, anchors: Vec::new() };
        let of_span = |span: u64| {
            let range = span * SPAN..size.min((span + 1) * SPAN);
            let bytes = old.read(std::slice::from_ref(&range))?;
            progress.add(bytes.len() as u64);
            let anchor = |(hash, chunk): (_, Range<usize>)| Anchor {
                hash,
                block: ((range.start + chunk.start as u64) / block_len) as u32,
            };
            Ok(this.chunks(&bytes).map(anchor).collect())
        };
        let spans: Result<Vec<Vec<_>>, Error> =
            (0..size.div_ceil(SPAN)).into_par_iter().map(of_span).collect();
        this.anchors = spans?.into_iter().flatten().collect();
        this.anchors.par_sort_unstable();
        Ok(this)
    }

    /// The ranges of the old build in which to look for `made`, which is `pieces` of `new`. They
    /// keep out of the `barred` ones, which rise.
    pub(super) fn reference(
        &self,
        made: &[u8],
        pieces: &[Piece],
        new: &Tree,
        barred: &[Range<u64>],
    ) -> Vec<Range<u64>> {
        let mut votes: BTreeMap<u64, f32> = BTreeMap::new();
        let mut last = 0;
        for (hash, chunk) in self.chunks(made) {
            if let Some(block) = self.find(hash, last) {
                last = block;
                let blocks =
                    u64::from(block)..=u64::from(block) + chunk.len() as u64 / self.block_len;
                blocks.for_each(|block| *votes.entry(block).or_default() += chunk.len() as f32);
            }
        }
        // The same place in the file of the same name is a good guess.
        for piece in pieces {
            let entry = &new.build.entries()[piece.entry];
            let Some(file) = self.old.range_of(&entry.path) else { continue };
            let scale = (file.end - file.start) as f64 / entry.size() as f64;
            let block = |offset| (file.start + (offset as f64 * scale) as u64) / self.block_len;
            for block in block(piece.offset)..=block(piece.offset + u64::from(piece.len)) {
                *votes.entry(block).or_default() += self.block_len as f32 / 16.0;
            }
        }

        let blocks = self.old.build.size().div_ceil(self.block_len);
        let mut scores: BTreeMap<u64, f32> = BTreeMap::new();
        for (&voted, &count) in &votes {
            for block in voted.saturating_sub(REACH)..blocks.min(voted + REACH + 1) {
                let distance = 1.0 + block.abs_diff(voted) as f32;
                *scores.entry(block).or_default() += count / (distance * distance);
            }
        }
        let mut best: Vec<_> = scores.into_iter().collect();
        best.retain(|(block, _)| {
            let range = block * self.block_len..(block + 1) * self.block_len;
            let next = barred.get(barred.partition_point(|it| it.end <= range.start));
            next.is_none_or(|it| range.end <= it.start) && self.old.has(range)
        });
        best.sort_by(|a, b| b.1.total_cmp(&a.1));
        best.truncate(READS_MAX / self.block_len as usize);
        self.ranges(best.into_iter().map(|(block, _)| block).collect())
    }

    /// These blocks, with neighbours joined.
    pub(super) fn ranges(&self, mut blocks: Vec<u64>) -> Vec<Range<u64>> {
        blocks.sort_unstable();
        let size = self.old.build.size();
        let range = |run: &[u64]| {
            run[0] * self.block_len..size.min((run[run.len() - 1] + 1) * self.block_len)
        };
        blocks.chunk_by(|a, b| b - a <= 1).map(range).collect()
    }

    /// Of the blocks that hold this chunk, the one that is nearest to the `last` that was found.
    fn find(&self, hash: [u32; 2], last: u32) -> Option<u32> {
        let place = self.anchors.partition_point(|anchor| *anchor < Anchor { hash, block: last });
        let around = &self.anchors[place.saturating_sub(1)..self.anchors.len().min(place + 1)];
        let blocks = around.iter().filter(|anchor| anchor.hash == hash).map(|anchor| anchor.block);
        blocks.min_by_key(|block| block.abs_diff(last))
    }

    fn chunks(&self, bytes: &[u8]) -> impl Iterator<Item = ([u32; 2], Range<usize>)> {
        let len = self.chunk_len;
        FastCDC::new(bytes, len / 4, len, len * 4).map(|chunk| {
            let range = chunk.offset..chunk.offset + chunk.length;
            let hash = xxh3_64(&bytes[range.clone()]);
            ([(hash >> 32) as u32, hash as u32], range)
        })
    }
}

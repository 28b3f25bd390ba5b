//! Encodes one payload on all cores, with one segment in memory for each.

use std::ops::Range;

use rayon::prelude::*;

use super::anchors::Anchors;
use super::packer::Packer;
use super::tree::Tree;
use super::{Progress, matcher};
use crate::Error;
use crate::format::segment::{self, Cover};
use crate::format::{Piece, Segment};

/// Segments for each thread between two writes. More would keep the threads a little busier, and
/// take more memory.
const SEGMENTS_PER_THREAD: usize = 4;

pub(super) struct Encoder<'a> {
    pub(super) new: &'a Tree,
    /// With the ranges of it that may not be read. Absent for the whole build.
    pub(super) old: Option<(&'a Tree, &'a Anchors<'a>, Vec<Range<u64>>)>,
    /// The most that a segment makes.
    pub(super) segment_len: usize,
    pub(super) level: i32,
}

impl Encoder<'_> {
    pub(super) fn write(
        &self,
        chunks: &[Piece],
        packer: &mut Packer,
        progress: &Progress,
    ) -> Result<Vec<Segment>, Error> {
        let (groups, len_max) = (group(chunks, self.segment_len), packer.object_len_max());
        for batch in groups.chunks(SEGMENTS_PER_THREAD * rayon::current_num_threads()) {
            let encode = |chunks: &&[Piece]| self.encode_within(len_max, chunks, progress);
            let encoded: Result<Vec<_>, _> = batch.par_iter().with_max_len(1).map(encode).collect();
            for (segment, body) in encoded?.into_iter().flatten() {
                packer.add(segment, &body)?;
            }
        }
        packer.end_payload()
    }

    /// One segment, or several if one would be longer than an object. A single chunk never is.
    fn encode_within(
        &self,
        len_max: usize,
        chunks: &[Piece],
        progress: &Progress,
    ) -> Result<Vec<(Segment, Vec<u8>)>, Error> {
        let (segment, body) = self.encode(chunks)?;
        if body.len() <= len_max {
            progress.add(segment.made());
            return Ok(vec![(segment, body)]);
        }
        let made_max = segment.made() * len_max as u64 / body.len() as u64;
        let mut encoded = Vec::new();
        for fewer in group(chunks, made_max as usize) {
            encoded.extend(self.encode_within(len_max, fewer, progress)?);
        }
        Ok(encoded)
    }

    fn encode(&self, chunks: &[Piece]) -> Result<(Segment, Vec<u8>), Error> {
        let made = self.new.read_pieces(chunks)?;
        let (mut reads, mut reference, mut covers) = Default::default();
        if let Some((old, anchors, barred)) = &self.old {
            let searched = anchors.reference(&made, chunks, self.new, barred);
            covers = matcher::covers(&made, &old.read(&searched)?);
            (reads, covers) = narrow(anchors, &searched, covers);
            reference = old.read(&reads)?;
        }
        let body = segment::encode(&made, &reference, &covers, self.level);
        let decoded = segment::decode(&body, &reference, made.len());
        assert!(decoded.is_ok_and(|decoded| decoded == made), "a segment must decode");
        if body.len() == made.len() {
            reads.clear();
        }
        let makes = chunks.iter().map(Piece::chunk).collect();
        Ok((Segment { offset: 0, len: body.len() as u32, makes, reads, key: None }, body))
    }
}

/// Rows of at most `made_max` bytes, which no chunk exceeds.
fn group(mut chunks: &[Piece], made_max: usize) -> Vec<&[Piece]> {
    let mut groups = Vec::new();
    while !chunks.is_empty() {
        let mut made = 0;
        let fits = |chunk: &&Piece| {
            made += chunk.len as usize;
            made <= made_max
        };
        groups.extend(chunks.split_off(..chunks.iter().take_while(fits).count()));
    }
    groups
}

/// Leaves out the blocks that no cover uses. The player then reads less, and damage to them does
/// not matter. Returns the ranges that are left, and the covers as they lie in those.
fn narrow(
    anchors: &Anchors,
    searched: &[Range<u64>],
    mut covers: Vec<Cover>,
) -> (Vec<Range<u64>>, Vec<Cover>) {
    let step = anchors.block_len as usize;
    let blocks = searched.iter().flat_map(|range| range.clone().step_by(step));
    let blocks: Vec<u64> = blocks.map(|start| start / anchors.block_len).collect();
    let mut used: Vec<usize> =
        covers.iter().flat_map(|it| it.old / step..=(it.old + it.len - 1) / step).collect();
    used.sort_unstable();
    used.dedup();
    for cover in &mut covers {
        cover.old = used.partition_point(|&it| it < cover.old / step) * step + cover.old % step;
    }
    (anchors.ranges(used.into_iter().map(|place| blocks[place]).collect()), covers)
}

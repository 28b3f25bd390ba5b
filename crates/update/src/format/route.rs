//! Chooses the segments that lead most cheaply from the chunks that a player has to those it wants.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use patchswarm_trust::Layout;

use super::{Build, Chunk, Index, Segment, with_starts};

/// What a player starts from.
pub(crate) struct Start<'a> {
    pub(crate) has: &'a dyn Fn(&Chunk) -> bool,
    /// Whether it has fetched this generation already.
    pub(crate) holds: &'a dyn Fn(u32) -> bool,
    /// The offsets of the deltas' segments that have not made what they should.
    pub(crate) failed: &'a BTreeSet<u64>,
}

pub(crate) struct Route<'a> {
    /// The place among the payloads of the delta with which it begins, or 0.
    pub(crate) payload: usize,
    pub(crate) legs: Vec<Leg<'a>>,
    pub(crate) generations: BTreeSet<u32>,
    /// Of those that the player does not hold.
    pub(crate) download_bytes: u64,
}

/// One segment on a route.
#[derive(Clone)]
pub(crate) struct Leg<'a> {
    pub(crate) segment: &'a Segment,
    /// It reads only what the player has, and what legs of lower rounds make.
    pub(crate) round: u8,
    /// The segment's reference, as parts of chunks.
    pub(crate) reads: Vec<(Chunk, Range<u32>)>,
    /// Those of the segment's chunks for which the route needs it.
    pub(crate) makes: HashSet<Chunk>,
}

/// A build's chunks, each after its start, with the files end to end.
pub(crate) struct Placed(Vec<(u64, Chunk)>);

impl Index {
    /// Tries the chain of deltas from each old build, and the whole build alone.
    pub(crate) fn route(&self, start: &Start, wanted: &[Chunk], layout: &Layout) -> Route<'_> {
        self.cheapest(0..self.payloads.len(), start, wanted, layout)
    }

    fn cheapest(
        &self,
        firsts: Range<usize>,
        start: &Start,
        wanted: &[Chunk],
        layout: &Layout,
    ) -> Route<'_> {
        let len = |&generation: &u32| layout.file_len(generation) as u64;
        let routes = firsts.map(|payload| {
            let legs = self.legs(payload, start, wanted);
            let generations =
                BTreeSet::from_iter(legs.iter().flat_map(|it| it.segment.generations(layout)));
            let download_bytes =
                generations.iter().filter(|&&it| !(start.holds)(it)).map(len).sum();
            Route { payload, legs, generations, download_bytes }
        });
        let price = |it: &Route| (it.download_bytes, it.generations.iter().map(len).sum::<u64>());
        routes.min_by_key(price).expect("the whole build is a payload")
    }

    /// The route for a player who has exactly this build, or nothing. If the index does not list the
    /// build, a search of its files may find a cheaper one.
    pub(crate) fn route_from(&self, old: Option<&Build>, layout: &Layout) -> Route<'_> {
        self.route_between(0..self.payloads.len(), old, &self.build, layout)
    }

    /// The same for some of the `new` files, beginning with one of these payloads.
    pub(crate) fn route_between(
        &self,
        firsts: Range<usize>,
        old: Option<&Build>,
        new: &Build,
        layout: &Layout,
    ) -> Route<'_> {
        let pieces = || old.into_iter().flat_map(Build::pieces);
        let hashes: HashSet<_> = pieces().map(|it| it.hash).collect();
        let is_whole = |(file, chunk): &(&super::Entry, super::Piece)| {
            file.hashes()[chunk.places(self.build.piece_len())].iter().all(|it| hashes.contains(it))
        };
        let chunks = self.chunks_across_pieces().filter(is_whole).map(|(_, chunk)| chunk);
        let had: HashSet<_> = chunks.chain(pieces()).map(|it| it.chunk()).collect();
        let start = Start { has: &|it| had.contains(it), holds: &|_| false, failed: &[].into() };
        self.cheapest(
            firsts,
            &start,
            &Vec::from_iter(self.cuts.of(new).map(|it| it.chunk())),
            layout,
        )
    }

    /// What the deltas cannot make, as when their old bytes are damaged, comes from the whole build.
    fn legs(&self, first: usize, start: &Start, wanted: &[Chunk]) -> Vec<Leg<'_>> {
        let (mut usable, mut makers) = (Vec::<Leg>::new(), HashMap::<Chunk, usize>::new());
        let next = |&place: &usize| (place > 0).then(|| self.payloads[place].to);
        for place in std::iter::successors(Some(first), next) {
            let payload = &self.payloads[place];
            let old = Placed::new(self, &payload.from);
            for segment in &payload.segments {
                let reads = old.parts(&segment.reads);
                let round =
                    reads.iter().try_fold(0, |round, (chunk, _)| match (start.has)(chunk) {
                        true => Some(round),
                        false => {
                            Some(usable[*makers.get(chunk)?].round.saturating_add(1).max(round))
                        }
                    });
                let has_failed = place > 0 && start.failed.contains(&segment.offset);
                let Some(round) = round.filter(|_| !has_failed) else { continue };
                for chunk in segment.makes.iter().filter(|it| !(start.has)(it)) {
                    makers.entry(*chunk).or_insert(usable.len());
                }
                usable.push(Leg { segment, round, reads, makes: HashSet::new() });
            }
        }

        let (mut legs, mut needed) = (BTreeMap::new(), wanted.to_vec());
        while let Some(chunk) = needed.pop() {
            let Some(maker) = makers.remove(&chunk) else { continue };
            let leg = legs.entry(maker).or_insert_with(|| {
                needed.extend(usable[maker].reads.iter().map(|(chunk, _)| *chunk));
                usable[maker].clone()
            });
            leg.makes.insert(chunk);
        }
        legs.into_values().collect()
    }
}

impl Placed {
    pub(crate) fn new(index: &Index, build: &Build) -> Self {
        Self(with_starts(index.cuts.of(build).map(|it| it.chunk())).collect())
    }

    /// These ranges of the build, as parts of its chunks.
    pub(crate) fn parts(&self, ranges: &[Range<u64>]) -> Vec<(Chunk, Range<u32>)> {
        let mut parts = Vec::new();
        for range in ranges {
            let first = self.0.partition_point(|(start, _)| *start <= range.start) - 1;
            for &(start, chunk) in self.0[first..].iter().take_while(|it| it.0 < range.end) {
                let end = (range.end - start).min(chunk.len.into());
                parts.push((chunk, range.start.saturating_sub(start) as u32..end as u32));
            }
        }
        parts
    }
}

//! Works out the cheapest way from what is on the disk to the new build.
//!
//! A piece is known by its hash, wherever it lies. So a renamed file costs nothing, and an install
//! that is damaged, modded or of an unknown version is planned for like any other.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use patchswarm_trust::{Digest, Layout};

use super::found::Found;
use super::step::{Body, PlanFile, Span, Step, Write};
use super::survey::Survey;
use crate::format::segment::MADE_MAX;
use crate::format::{Index, Payload, Piece};
use crate::{Error, Release};

pub(super) struct Plan {
    pub(super) files: Vec<PlanFile>,
    pub(super) steps: Vec<Step>,
    /// Files that are rewritten where they lie. Their steps write to the installed file.
    pub(super) in_place: BTreeSet<u32>,
    /// The place of the delta that is used among the payloads, or 0.
    pub(super) payload: usize,
    pub(super) generations: BTreeSet<u32>,
}

/// Where each piece can be read, and where each that is missing must be written.
struct Pieces {
    files: Vec<PlanFile>,
    in_place: BTreeSet<u32>,
    present: HashMap<Digest, Span>,
    wanted: BTreeMap<Digest, Vec<Span>>,
}

/// Segments that make the wanted pieces that are present nowhere.
#[derive(Default)]
struct Route {
    steps: Vec<Step>,
    made: HashSet<Digest>,
}

impl Plan {
    /// `in_place` are listed paths. The segments at the offsets in `failed` are not used. The
    /// generations in `held`, which rise, have been fetched already.
    pub(super) fn new(
        release: &Release,
        survey: &Survey,
        in_place: &BTreeSet<&str>,
        failed: &BTreeSet<u64>,
        held: &[u32],
    ) -> Result<Self, Error> {
        let (index, layout) = (release.index(), release.manifest().layout());
        let pieces = Pieces::new(index, survey, in_place);
        let route = |payload: usize| {
            let mut route = Route::default();
            // What a delta cannot make, as when its old bytes are damaged, comes from the whole build.
            if payload > 0 {
                route.add(index, &index.payloads[payload], &pieces, failed);
            }
            route.add(index, &index.payloads[0], &pieces, &BTreeSet::new());
            let bodies = route.steps.iter().flat_map(|step| &step.body);
            let generations: BTreeSet<u32> = bodies.flat_map(|it| it.generations(layout)).collect();
            let more = generations.iter().copied().filter(|it| held.binary_search(it).is_err());
            let price = (bytes_of(&more.collect(), layout), bytes_of(&generations, layout));
            (price, payload, generations, route.steps)
        };
        let cheapest = (0..index.payloads.len()).map(route).min_by_key(|(price, ..)| *price);
        let (_, payload, generations, mut steps) = cheapest.ok_or(Error::NeverMatches)?;

        for (&hash, places) in &pieces.wanted {
            let Some(&source) = pieces.present.get(&hash) else { continue };
            let copy = |&to| Step {
                body: None,
                reads: vec![source],
                writes: vec![Write { from: 0, hash, to }],
            };
            steps.extend(places.iter().map(copy));
        }
        steps.sort_by_key(|step| step.writes.first().map(|it| (it.to.file, it.to.offset)));
        Ok(Self { files: pieces.files, steps, in_place: pieces.in_place, payload, generations })
    }
}

impl Body {
    pub(super) fn generations(&self, layout: &Layout) -> Range<u32> {
        let stride = layout.stride();
        (self.bytes.start / stride) as u32..self.bytes.end.div_ceil(stride) as u32
    }
}

pub(super) fn bytes_of(generations: &BTreeSet<u32>, layout: &Layout) -> u64 {
    generations.iter().map(|&generation| layout.file_len(generation) as u64).sum()
}

impl Pieces {
    fn new(index: &Index, survey: &Survey, in_place: &BTreeSet<&str>) -> Self {
        let step = u64::from(index.build.piece_len());
        let (mut files, mut numbers, mut present) = (Vec::new(), HashMap::new(), HashMap::new());
        for (path, found) in &survey.installed {
            let Found::File(found) = found else { continue };
            let file = files.len() as u32;
            numbers.insert(path.as_str(), file);
            files.push(PlanFile { path: path.clone(), is_staged: false, len: found.len });
            for (&hash, offset) in found.pieces.iter().zip((0..).map(|place| place * step)) {
                let len = step.min(found.len - offset) as u32;
                present.entry(hash).or_insert(Span { file, offset, len });
            }
        }

        let in_place = in_place.iter().map(|path| numbers[path]).collect();
        let mut this = Self { files, in_place, present, wanted: BTreeMap::new() };
        for (place, entry) in index.build.entries().iter().enumerate() {
            if entry.size() == 0 || survey.has(entry) {
                continue;
            }
            let (file, target) =
                match numbers.get(&*entry.path).filter(|it| this.in_place.contains(it)) {
                    Some(&file) => (file, survey.file(&entry.path)),
                    None => {
                        let (path, len) = (entry.path.clone(), entry.size());
                        this.files.push(PlanFile { path, is_staged: true, len });
                        (this.files.len() as u32 - 1, survey.staged_file(&entry.path))
                    }
                };
            for (number, Piece { hash, len, offset, .. }) in
                index.build.pieces_of(place).enumerate()
            {
                let span = Span { file, offset, len };
                if target.and_then(|target| target.pieces.get(number)) == Some(&hash) {
                    this.present.insert(hash, span);
                } else {
                    this.wanted.entry(hash).or_default().push(span);
                }
            }
        }
        this
    }

    /// Where these ranges of an old build are on the disk, if they all are. `old` has each of its
    /// pieces, and where it starts.
    fn locate(&self, reads: &[Range<u64>], old: &[(u64, Piece)]) -> Option<Vec<Span>> {
        let mut spans: Vec<Span> = Vec::new();
        for read in reads {
            let first = old.partition_point(|(start, _)| *start <= read.start) - 1;
            for &(start, piece) in old[first..].iter().take_while(|(start, _)| *start < read.end) {
                let Span { file, offset, .. } = *self.present.get(&piece.hash)?;
                let (from, to) =
                    (read.start.max(start), read.end.min(start + u64::from(piece.len)));
                let (offset, len) = (offset + from - start, (to - from) as u32);
                match spans.last_mut() {
                    Some(last)
                        if (last.file, last.offset + u64::from(last.len)) == (file, offset) =>
                    {
                        last.len += len;
                    }
                    _ => spans.push(Span { file, offset, len }),
                }
            }
        }
        Some(spans)
    }
}

impl Route {
    fn add(&mut self, index: &Index, payload: &Payload, pieces: &Pieces, failed: &BTreeSet<u64>) {
        let with_start = |end: &mut u64, piece: Piece| {
            Some((std::mem::replace(end, *end + u64::from(piece.len)), piece))
        };
        let old: Vec<_> = payload.from.pieces().scan(0, with_start).collect();
        let lacking = Index::pieces_lacking(&index.build, &payload.from);
        let (mut rest, mut end) = (lacking.into_iter(), payload.offset);
        for segment in &payload.segments {
            let bytes = end..end + u64::from(segment.len);
            end = bytes.end;
            let (mut writes, mut made) = (Vec::new(), 0);
            for Piece { hash, len, .. } in rest.by_ref().take(segment.pieces as usize) {
                let is_missing = !pieces.present.contains_key(&hash) && !self.made.contains(&hash);
                let places = pieces.wanted.get(&hash).filter(|_| is_missing).into_iter().flatten();
                writes.extend(places.map(|&to| Write { from: made, hash, to }));
                made += len;
            }
            let is_usable = !writes.is_empty() && !failed.contains(&bytes.start);
            let Some(reads) = is_usable.then(|| pieces.locate(&segment.reads, &old)).flatten()
            else {
                continue;
            };
            self.made.extend(writes.iter().map(|write| write.hash));
            // One piece may be wanted in thousands of places, and a step must stay small.
            let mut written = 0;
            let is_same_step = |last: &Write, _: &Write| {
                written += last.to.len as usize;
                written < MADE_MAX || std::mem::take(&mut written) == 0
            };
            self.steps.extend(writes.chunk_by(is_same_step).map(|writes| Step {
                body: Some(Body { bytes: bytes.clone(), made }),
                reads: reads.clone(),
                writes: writes.into(),
            }));
        }
    }
}

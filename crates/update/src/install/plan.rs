//! Works out the cheapest way from what is on the disk to the new build.
//!
//! A chunk is known by its hash, wherever it lies. So a renamed file costs nothing, and an install
//! that is damaged, modded or of an unknown version is planned for like any other.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use patchswarm_trust::{Digest, Layout};

use super::found::Found;
use super::scan::Scan;
use super::search::{Find, own_path};
use super::step::{Body, PlanFile, Span, Step, Write};
use crate::Release;
use crate::format::segment::MADE_MAX;
use crate::format::{Chunk, Entry, Index, Leg, Piece, Route, Start, with_starts};

pub(super) struct Plan {
    pub(super) files: Vec<PlanFile>,
    /// In the order of their rounds.
    pub(super) steps: Vec<Step>,
    /// Files that are rewritten where they lie. Their steps write to the installed file.
    pub(super) in_place: BTreeSet<u32>,
    /// The place of the first delta that is used among the payloads, or 0.
    pub(super) payload: usize,
    pub(super) generations: BTreeSet<u32>,
    /// Of those that have yet to be fetched.
    pub(super) download_bytes: u64,
}

/// Where each chunk can be read, and where each that is missing must be written.
#[derive(Default)]
struct Chunks {
    files: Vec<PlanFile>,
    /// The places in `files`, by their paths and whether they are staged.
    numbers: HashMap<(String, bool), u32>,
    in_place: BTreeSet<u32>,
    /// Its bytes may lie in pieces of several files.
    present: HashMap<Chunk, Vec<Span>>,
    /// Every file and offset at which a chunk lies whole.
    lying: HashSet<(Chunk, u32, u64)>,
    wanted: BTreeMap<Chunk, Vec<Span>>,
}

impl Plan {
    /// `in_place` are listed paths. The segments at the offsets in `failed` are not used. The
    /// generations in `held`, which rise, have been fetched already.
    pub(super) fn new(
        release: &Release,
        (scan, finds): (&Scan, &[Find]),
        in_place: &BTreeSet<&str>,
        failed: &BTreeSet<u64>,
        held: &[u32],
    ) -> Self {
        let (index, mut chunks) = (release.index(), Chunks::default());
        chunks.add_installed(index, scan);
        finds.iter().for_each(|find| chunks.add_find(index, find));
        chunks.add_wanted(index, scan, in_place);
        let start = Start {
            has: &|chunk| chunks.present.contains_key(chunk),
            holds: &|generation| held.binary_search(&generation).is_ok(),
            failed,
        };
        let wanted = Vec::from_iter(chunks.wanted.keys().copied());
        let route = index.route(&start, &wanted, release.manifest().layout());

        let mut steps = chunks.copies();
        chunks.add_between(&route.legs);
        steps.extend(route.legs.iter().flat_map(|leg| chunks.steps(leg)));
        steps.sort_by_key(|it| (it.round, it.writes.first().map(|it| (it.to.file, it.to.offset))));
        let Route { payload, generations, download_bytes, .. } = route;
        let Chunks { files, in_place, .. } = chunks;
        Self { files, steps, in_place, payload, generations, download_bytes }
    }

    /// The steps that read each of these generations, which rise.
    pub(super) fn steps_reading(
        &self,
        generations: &[u32],
        layout: &Layout,
    ) -> BTreeMap<u32, Vec<&Step>> {
        let mut steps = BTreeMap::<_, Vec<_>>::new();
        for step in &self.steps {
            let read = step.generations(layout).filter(|it| generations.binary_search(it).is_ok());
            read.for_each(|generation| steps.entry(generation).or_default().push(step));
        }
        steps
    }
}

impl Chunks {
    /// The number of this file, which then has this length.
    fn file(&mut self, path: &str, is_staged: bool, len: u64) -> u32 {
        let number = *self.numbers.entry((path.into(), is_staged)).or_insert_with(|| {
            self.files.push(PlanFile { path: path.into(), is_staged, len });
            self.files.len() as u32 - 1
        });
        self.files[number as usize].len = len;
        number
    }

    fn add(&mut self, chunk: Chunk, spans: Vec<Span>) {
        if let [Span { file, offset, .. }] = spans[..] {
            self.lying.insert((chunk, file, offset));
        }
        self.present.entry(chunk).or_insert(spans);
    }

    /// The install has a chunk if it has each piece that the chunk overlaps in some version of a file.
    fn add_installed(&mut self, index: &Index, scan: &Scan) {
        let (step, mut pieces) = (u64::from(scan.piece_len), HashMap::<Digest, Span>::new());
        for (path, found) in &scan.installed {
            let Found::File(found) = found else { continue };
            let file = self.file(path, false, found.len);
            for (&hash, offset) in found.pieces.iter().zip((0..).map(|place| place * step)) {
                let span = Span { file, offset, len: step.min(found.len - offset) as u32 };
                pieces.entry(hash).or_insert(span);
                self.add(Chunk { hash, len: span.len }, vec![span]);
            }
        }
        for (version, chunk) in index.chunks_across_pieces() {
            let own =
                self.numbers.get(&(version.path.clone(), false)).zip(scan.file(&version.path));
            let part = |place: usize| {
                let (hash, start) = (version.hashes()[place], place as u64 * step);
                let (file, offset) = match own.filter(|(_, it)| it.pieces.get(place) == Some(&hash))
                {
                    Some((&file, _)) => (file, start),
                    None => pieces.get(&hash).map(|it| (it.file, it.offset))?,
                };
                let from = chunk.offset.max(start);
                let to = (chunk.offset + u64::from(chunk.len)).min(start + step);
                Some(Span { file, offset: offset + from - start, len: (to - from) as u32 })
            };
            if let Some(spans) = chunk.places(scan.piece_len).map(part).collect() {
                self.add(chunk.chunk(), joined(spans));
            }
        }
    }

    /// A file that is being staged is read only where it is right, since the rest is written over.
    fn add_find(&mut self, index: &Index, Find { path, is_staged, len, chunks }: &Find) {
        let file = self.file(path, *is_staged, *len);
        let is_written = *is_staged && index.build.find(path).is_some();
        for &(offset, chunk) in chunks {
            match is_written {
                true => _ = self.lying.insert((chunk, file, offset)),
                false => self.add(chunk, vec![Span { file, offset, len: chunk.len }]),
            }
        }
    }

    fn add_wanted(&mut self, index: &Index, scan: &Scan, in_place: &BTreeSet<&str>) {
        let is_unfinished = |entry: &Entry| entry.size() > 0 && !scan.has(entry);
        for (place, entry) in
            index.build.entries().iter().enumerate().filter(|it| is_unfinished(it.1))
        {
            let rewritten = scan.file(&entry.path).filter(|_| in_place.contains(&*entry.path));
            let (file, target) = match rewritten {
                Some(target) => (self.file(&entry.path, false, target.len), rewritten),
                None => (self.file(&entry.path, true, entry.size()), scan.staged_file(&entry.path)),
            };
            self.in_place.extend(rewritten.map(|_| file));
            for placed @ Piece { len, offset, .. } in index.cuts.of_entry(&index.build, place) {
                let (chunk, span) = (placed.chunk(), Span { file, offset, len });
                let places = placed.places(scan.piece_len);
                let found = target.and_then(|it| it.pieces.get(places.clone()));
                if found == Some(&entry.hashes()[places])
                    || self.lying.contains(&(chunk, file, offset))
                {
                    self.present.insert(chunk, vec![span]);
                } else {
                    self.wanted.entry(chunk).or_default().push(span);
                }
            }
        }
    }

    fn copies(&self) -> Vec<Step> {
        let mut steps = Vec::new();
        for (chunk, places) in &self.wanted {
            let Some(reads) = self.present.get(chunk) else { continue };
            steps.extend(places.iter().map(|&to| Step {
                round: 0,
                body: None,
                reads: reads.clone(),
                writes: vec![Write { from: 0, hash: chunk.hash, to }],
            }));
        }
        steps
    }

    /// What one delta makes for the next to read gets a place in a staged file of its own. It could not
    /// wait in a file that is rewritten, even if the new build has it there.
    fn add_between(&mut self, legs: &[Leg]) {
        let (path, mut end) = (own_path("between two deltas"), 0);
        for &(chunk, _) in legs.iter().flat_map(|leg| &leg.reads) {
            if !self.present.contains_key(&chunk) {
                let offset = end;
                end += u64::from(chunk.len);
                let span = Span { file: self.file(&path, true, end), offset, len: chunk.len };
                self.present.insert(chunk, vec![span]);
                self.wanted.entry(chunk).or_default().push(span);
            }
        }
    }

    fn steps(&self, Leg { segment, round, reads, makes }: &Leg) -> Vec<Step> {
        let reads =
            reads.iter().flat_map(|(chunk, part)| part_of(&self.present[chunk], part.clone()));
        let reads = joined(reads.collect());
        let own = with_starts(segment.makes.iter().copied()).filter(|(_, it)| makes.contains(it));
        let writes = Vec::from_iter(own.flat_map(|(from, chunk)| {
            self.wanted[&chunk].iter().map(move |&to| Write {
                from: from as u32,
                hash: chunk.hash,
                to,
            })
        }));
        // One chunk may be wanted in thousands of places, and a step must stay small.
        let mut written = 0;
        let is_same_step = |last: &Write, _: &Write| {
            written += last.to.len as usize;
            written < MADE_MAX || std::mem::take(&mut written) == 0
        };
        let bytes = segment.offset..segment.offset + u64::from(segment.len);
        let body = Some(Body { bytes, made: segment.made() as u32, key: segment.key });
        let step = |writes: &[Write]| Step {
            round: *round,
            body: body.clone(),
            reads: reads.clone(),
            writes: writes.into(),
        };
        writes.chunk_by(is_same_step).map(step).collect()
    }
}

/// This range of the bytes that the spans have end to end.
fn part_of(spans: &[Span], range: Range<u32>) -> impl Iterator<Item = Span> {
    let mut end = 0;
    spans.iter().filter_map(move |span| {
        let start = end;
        end += span.len;
        let (from, to) = (range.start.max(start), range.end.min(end));
        (from < to).then(|| Span {
            offset: span.offset + u64::from(from - start),
            len: to - from,
            ..*span
        })
    })
}

/// With neighbours made one, which is then read in one call.
fn joined(mut spans: Vec<Span>) -> Vec<Span> {
    spans.dedup_by(|next, last| {
        let follows = (last.file, last.offset + u64::from(last.len)) == (next.file, next.offset);
        last.len += if follows { next.len } else { 0 };
        follows
    });
    spans
}

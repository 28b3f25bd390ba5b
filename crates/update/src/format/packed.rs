//! An index as bytes. docs/spec/formats.md gives them.

use std::borrow::Borrow;
use std::collections::{BTreeMap, HashMap};
use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use patchswarm_trust::{Additions, ENTRIES_MAX, Layout};
use serde::{Deserialize, Serialize};

use super::limits::{PATTERNS_MAX, at_most};
use super::segment::MADE_MAX;
use super::{
    Ancestry, Borrowed, Build, Chunk, Cuts, DELTAS_MAX, Entry, FormatError, Index, Payload,
    Segment, SegmentKey, Wishes, ensure,
};

/// The most lists of dropped files: one for each release, weekly for twenty years.
pub(crate) const DROPPED_MAX: usize = 1024;

/// The first byte of an index, once it is decompressed. Format 1 has only a [`Packed`].
const VERSION: u8 = 2;

/// Room for the longest listing, and for a terabyte's hashes.
pub(crate) const UNPACKED_MAX: usize = 64 << 20;

/// A chunk that left the game and came back may be made by a second segment of the same payload. On
/// average none has this many.
const MAKERS_MAX: usize = 4;

/// The tags of the additions: the encrypted segments' keys by their offsets, [`PartPatterns`], [`Wishes`],
/// [`Ancestry`], [`Borrowed`] and [`Index::mends`].
const KEYS: u32 = 1;
const PATTERNS: u32 = 2;
const WISHES: u32 = 3;
const ANCESTRY: u32 = 4;
const BORROWED: u32 = 5;
const MENDS: u32 = 6;

const NEWER: &str = "its index is for a newer patchswarm";
const LEAVES_OUT: &str = "the whole build leaves chunks out";

const GARBLED: FormatError = FormatError::Malformed("its index is garbled or too long");
const MISCOUNTED: FormatError = FormatError::Malformed("a segment's chunks are miscounted");

/// `S` is a segment, and `L` tells where a delta lies in format 1, and where it leads in format 2.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "S: Deserialize<'de>, L: Deserialize<'de>"))]
struct Packed<S, L> {
    version_of_format: u8,
    product: String,
    version: String,
    number: u64,
    piece_len: u32,
    #[serde(deserialize_with = "at_most::<ENTRIES_MAX, _, _>")]
    entries: Vec<Arc<Entry>>,
    whole: Vec<S>,
    #[serde(deserialize_with = "at_most::<DELTAS_MAX, _, _>")]
    deltas: Vec<(OldBuild, L, Vec<S>)>,
}

/// It is told by how it differs from the new one.
#[derive(Serialize, Deserialize)]
struct OldBuild {
    name: String,
    /// For each of the new build's entries, whether the old one has the very same.
    shares: Vec<bool>,
    #[serde(deserialize_with = "at_most::<ENTRIES_MAX, _, _>")]
    others: Vec<Arc<Entry>>,
}

#[derive(Serialize, Deserialize)]
struct PackedSegment {
    offset: u64,
    len: u32,
    /// Places in the [`Table`].
    makes: Vec<Range<usize>>,
    reads: Vec<Range<u64>>,
}

/// In format 1 a payload's segments lie end to end, and make the pieces that its old build lacks in order.
#[derive(Deserialize)]
struct FirstSegment {
    pieces: usize,
    len: u32,
    reads: Vec<Range<u64>>,
}

/// Follows [`Packed`].
#[derive(Serialize, Deserialize)]
struct PackedFiles {
    cuts: Cuts,
    /// What segments make besides, since they were made for an earlier release.
    unused: Vec<Chunk>,
    #[serde(deserialize_with = "at_most::<{ u8::MAX as usize }, _, _>")]
    parts: Vec<String>,
    /// For each of the new build's entries, its part, and whether it is written only if absent.
    marks: Vec<(u8, bool)>,
}

/// Follows [`PackedFiles`].
#[derive(Serialize, Deserialize)]
struct PackedHistory<'a> {
    /// For each build of dropped or replaced files, the length of its pieces and how many entries it has.
    #[serde(deserialize_with = "at_most::<DROPPED_MAX, _, _>")]
    builds: Vec<(u32, usize)>,
    /// Those builds' entries, end to end, so that one limit holds for all.
    #[serde(deserialize_with = "at_most::<ENTRIES_MAX, _, _>")]
    entries: Vec<Arc<Entry>>,
    /// For each of them, whether its path is among [`Index::unproven`].
    are_unproven: Vec<bool>,
    #[serde(borrow, deserialize_with = "at_most::<{ u8::MAX as usize }, _, _>")]
    additions: Additions<'a>,
}

#[derive(Deserialize)]
struct PartPatterns(
    #[serde(deserialize_with = "at_most::<PATTERNS_MAX, _, _>")] Vec<(String, String)>,
);

/// Numbers each chunk the first time that it occurs: in the new build, and then in each old one.
#[derive(Default)]
struct Table {
    chunks: Vec<Chunk>,
    places: HashMap<Chunk, usize>,
    /// How many of the chunks the new build has.
    of_the_new_build: usize,
}

/// For each payload, the `L` and the segments of a [`Packed`].
type Contents<S, L> = Vec<(L, Vec<S>)>;

impl Index {
    /// Reads the index of a patch with this layout.
    pub fn from_bytes(bytes: &[u8], layout: &Layout) -> Result<Self, FormatError> {
        let unpacked = decompress(bytes, UNPACKED_MAX)?;
        let index = match unpacked.first() {
            Some(1) => Self::of_format_1(decode(&unpacked)?)?,
            Some(&VERSION) => Self::of_format_2(decode(&unpacked)?)?,
            _ => return Err(FormatError::Malformed(NEWER)),
        };
        index.check(layout).map(|()| index)
    }

    /// The index as a manifest holds it.
    pub fn to_bytes(&self) -> Vec<u8> {
        zstd::bulk::compress(&self.unpacked(), 19).expect("compressing in memory does not fail")
    }

    /// The least that an index of these builds takes before it is compressed. Their entries are in
    /// order. Until they are hashed, a file that has kept its length counts as unchanged.
    pub(crate) fn least_len<E: Borrow<Entry>>(new: &[E], old: &[&[E]], piece_len: u32) -> usize {
        let len = |entry: &E| entry.borrow().packed_len(piece_len);
        let is_shared = |entry: &&E| {
            let entry: &Entry = (*entry).borrow();
            let place = new.binary_search_by(|it| it.borrow().path.cmp(&entry.path));
            place.is_ok_and(|place| new[place].borrow() == entry)
        };
        let others = old.iter().copied().flatten().filter(|entry| !is_shared(entry));
        new.iter().chain(others).map(len).sum::<usize>() + new.len() * old.len()
    }

    /// How many more bytes it may take before it is compressed.
    pub(crate) fn room(&self) -> usize {
        UNPACKED_MAX.saturating_sub(self.unpacked().len())
    }

    pub(crate) fn unpacked(&self) -> Vec<u8> {
        let mut table = Table::of(self);
        let used = table.chunks.len();
        let mut pack =
            |payload: &Payload| payload.segments.iter().map(|it| table.pack(it)).collect();
        let packed = Packed {
            version_of_format: VERSION,
            product: self.product.clone(),
            version: self.version.clone(),
            number: self.number,
            piece_len: self.build.piece_len(),
            entries: self.build.entries().to_vec(),
            whole: pack(&self.payloads[0]),
            deltas: (self.payloads[1..].iter())
                .map(|delta| (OldBuild::of(delta, &self.build), delta.to, pack(delta)))
                .collect(),
        };
        let mark = |Entry { path, .. }: &Entry| {
            (self.part_of.get(path).copied().unwrap_or(0), self.kept.contains(path))
        };
        let files = PackedFiles {
            cuts: self.cuts.only_of(self.builds()),
            unused: table.chunks.split_off(used),
            parts: self.parts.clone(),
            marks: self.build.entries().iter().map(|it| mark(it)).collect(),
        };
        let earlier = || self.history().flat_map(Build::entries);
        let additions = self.additions();
        let history = PackedHistory {
            builds: self.history().map(|it| (it.piece_len(), it.entries().len())).collect(),
            entries: earlier().cloned().collect(),
            are_unproven: earlier().map(|it| self.unproven.contains(&it.path)).collect(),
            additions: additions.iter().map(|(tag, bytes)| (*tag, &bytes[..])).collect(),
        };
        postcard::to_stdvec(&(packed, files, history)).expect("an index is plain data")
    }

    fn additions(&self) -> Vec<(u32, Vec<u8>)> {
        let segments = self.payloads.iter().flat_map(|it| &it.segments);
        let keys = BTreeMap::from_iter(segments.filter_map(|it| Some((it.offset, it.key?))));
        let all = [
            addition(KEYS, &keys, keys.is_empty()),
            addition(PATTERNS, &self.part_patterns, self.part_patterns.is_empty()),
            addition(WISHES, &self.wishes, self.wishes == Wishes::default()),
            addition(ANCESTRY, &self.ancestry, self.ancestry == Ancestry::default()),
            addition(BORROWED, &self.borrowed, self.borrowed == Borrowed::default()),
            addition(MENDS, &self.mends, self.mends.is_empty()),
        ];
        all.into_iter().flatten().collect()
    }

    fn of_format_1(packed: Packed<FirstSegment, u64>) -> Result<Self, FormatError> {
        let (mut index, contents) = packed.into_builds()?;
        for (place, (mut offset, segments)) in contents.into_iter().enumerate() {
            let lacking = index.chunks_lacking(&index.payloads[place]);
            let mut rest = &lacking[..];
            for FirstSegment { pieces, len, reads } in segments {
                let own = rest.split_off(..pieces).ok_or(MISCOUNTED)?;
                let makes = own.iter().map(|it| it.chunk()).collect();
                let segment = Segment { offset, len, makes, reads, key: None };
                index.payloads[place].segments.push(segment);
                offset = offset.saturating_add(len.into());
            }
        }
        ensure(index.chunks_lacking(&index.payloads[0]).is_empty(), LEAVES_OUT).map(|()| index)
    }

    fn of_format_2(
        (packed, files, history): (Packed<PackedSegment, usize>, PackedFiles, PackedHistory),
    ) -> Result<Self, FormatError> {
        let (mut index, contents) = packed.into_builds()?;
        let mut keys = BTreeMap::<u64, SegmentKey>::new();
        for &(tag, bytes) in &history.additions {
            match tag {
                KEYS => keys = decode(bytes)?,
                PATTERNS => PartPatterns(index.part_patterns) = decode(bytes)?,
                WISHES => index.wishes = decode(bytes)?,
                ANCESTRY => index.ancestry = decode(bytes)?,
                BORROWED => index.borrowed = decode(bytes)?,
                MENDS => index.mends = decode(bytes)?,
                _ => return Err(FormatError::Malformed(NEWER)),
            }
        }
        (index.cuts, index.parts) = (files.cuts.only_of(index.builds()), files.parts);
        ensure(index.builds().all(|it| index.cuts.fit(it)), "a file's chunks do not fit it")?;
        ensure(files.marks.len() == index.build.entries().len(), "its marks are miscounted")?;
        for (entry, (part, is_kept)) in index.build.entries().iter().zip(files.marks) {
            index.part_of.extend((part > 0).then(|| (entry.path.clone(), part)));
            index.kept.extend(is_kept.then(|| entry.path.clone()));
        }

        let Table { chunks: mut table, of_the_new_build, .. } = Table::of(&index);
        table.extend(files.unused);
        ensure(covers(&contents[0].1, of_the_new_build), LEAVES_OUT)?;
        for (payload, (to, segments)) in index.payloads.iter_mut().zip(contents) {
            // A few bytes could otherwise list the whole table a million times.
            let mut left = MAKERS_MAX * table.len();
            for PackedSegment { offset, len, makes: places, reads } in segments {
                let mut makes = Vec::new();
                for places in places {
                    left = left.checked_sub(places.len()).ok_or(MISCOUNTED)?;
                    makes.extend(table.get(places).ok_or(MISCOUNTED)?);
                }
                let key = keys.get(&offset).copied();
                payload.segments.push(Segment { offset, len, makes, reads, key });
            }
            payload.to = to;
        }

        let marked = history.entries.iter().zip(&history.are_unproven).filter(|(_, it)| **it);
        index.unproven = marked.map(|(entry, _)| entry.path.clone()).collect();
        let stays =
            |old: &Build| old.entries().iter().all(|it| index.build.find(&it.path).is_some());
        (index.replaced, index.dropped) = history.into_builds()?.into_iter().partition(stays);
        Ok(index)
    }
}

/// Whether the segments make each of the table's first `count` chunks.
fn covers(segments: &[PackedSegment], count: usize) -> bool {
    let mut runs = Vec::from_iter(segments.iter().flat_map(|it| &it.makes));
    runs.sort_by_key(|run| run.start);
    runs.iter().fold(0, |end, run| if run.start <= end { end.max(run.end) } else { end }) >= count
}

fn addition(tag: u32, value: &impl Serialize, is_empty: bool) -> Option<(u32, Vec<u8>)> {
    (!is_empty).then(|| (tag, postcard::to_stdvec(value).expect("it is plain data")))
}

pub(super) fn decompress(bytes: &[u8], len_max: usize) -> Result<Vec<u8>, FormatError> {
    let mut unpacked = Vec::new();
    let decoder = zstd::Decoder::with_buffer(bytes).map_err(|_| GARBLED)?;
    decoder.take(len_max as u64).read_to_end(&mut unpacked).map_err(|_| GARBLED)?;
    Ok(unpacked)
}

pub(super) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, FormatError> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(GARBLED),
    }
}

impl<S, L: Default> Packed<S, L> {
    /// An index whose payloads have no segments yet.
    fn into_builds(self) -> Result<(Index, Contents<S, L>), FormatError> {
        let Self { product, version, number, piece_len, entries, whole, deltas, .. } = self;
        check_piece_len(piece_len)?;
        let mut index =
            Index { product, version, number, ..Index::of(Build::new(entries, piece_len)?) };
        let mut contents = vec![(L::default(), whole)];
        for (OldBuild { name, shares, others }, place, segments) in deltas {
            index.payloads.push(Payload::new(name, index.build.varied(&shares, others)?));
            contents.push((place, segments));
        }
        Ok((index, contents))
    }
}

impl OldBuild {
    fn of(Payload { name, from, .. }: &Payload, new: &Build) -> Self {
        let has = |build: &Build, entry: &Entry| build.find(&entry.path) == Some(entry);
        Self {
            name: name.clone(),
            shares: new.entries().iter().map(|entry| has(from, entry)).collect(),
            others: from.entries().iter().filter(|entry| !has(new, entry)).cloned().collect(),
        }
    }
}

impl Table {
    fn of(index: &Index) -> Self {
        let (new, places) = (&index.build, HashMap::with_capacity(index.build.entries().len()));
        let mut table = Self { places, ..Self::default() };
        index.cuts.of(new).for_each(|it| _ = table.place(it.chunk()));
        table.of_the_new_build = table.chunks.len();
        for old in index.builds().skip(1) {
            let mut find = new.finder();
            let is_shared =
                |it: &Arc<Entry>| find(&it.path).is_some_and(|at| new.entries()[at] == *it);
            let others = old.entries().iter().map(is_shared).enumerate().filter(|it| !it.1);
            let chunks = others.flat_map(|(place, _)| index.cuts.of_entry(old, place));
            chunks.for_each(|it| _ = table.place(it.chunk()));
        }
        table
    }

    fn place(&mut self, chunk: Chunk) -> usize {
        *self.places.entry(chunk).or_insert_with(|| {
            self.chunks.push(chunk);
            self.chunks.len() - 1
        })
    }

    fn pack(&mut self, segment: &Segment) -> PackedSegment {
        let places = Vec::from_iter(segment.makes.iter().map(|&chunk| self.place(chunk)));
        let runs = places.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[0] + run.len());
        let Segment { offset, len, .. } = *segment;
        PackedSegment { offset, len, makes: runs.collect(), reads: segment.reads.clone() }
    }
}

impl PackedHistory<'_> {
    fn into_builds(self) -> Result<Vec<Build>, FormatError> {
        let (mut rest, miscounted) = (&self.entries[..], "its dropped files are miscounted");
        let build = |&(piece_len, count): &(u32, usize)| {
            check_piece_len(piece_len)?;
            let entries = rest.split_off(..count).ok_or(FormatError::Malformed(miscounted))?;
            Build::new(entries.to_vec(), piece_len)
        };
        let builds = self.builds.iter().map(build).collect::<Result<_, _>>()?;
        ensure(rest.is_empty() && self.are_unproven.len() == self.entries.len(), miscounted)
            .map(|()| builds)
    }
}

fn check_piece_len(piece_len: u32) -> Result<(), FormatError> {
    ensure((1024..=MADE_MAX).contains(&(piece_len as usize)), "its pieces have a bad length")
}

//! The signed description of a release: its build, and where its payloads lie in the patch.

use std::borrow::Borrow;
use std::collections::{BTreeSet, HashSet};
use std::io::Read;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use patchswarm_trust::{Additions, ENTRIES_MAX, Layout};
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::segment::{MADE_MAX, READS_MAX};
use super::{Build, Entry, FormatError, Piece, ensure};

/// The most older builds in one release.
pub const DELTAS_MAX: usize = 16;

/// The most lists of dropped files: one for each release, weekly for twenty years.
pub(crate) const DROPPED_MAX: usize = 1024;

/// The first byte of an index, once it is decompressed. Format 1 lacks [`PackedHistory`].
const VERSION: u8 = 2;

/// Room for the longest listing, and for terabytes of hashes.
pub(crate) const UNPACKED_MAX: usize = 64 << 20;

const NEWER: &str = "its index is for a newer patchswarm";

/// A release, checked against the layout of its patch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Index {
    /// Names the game, so that another of the same publisher's is never taken for an update.
    pub product: String,
    /// For people.
    pub version: String,
    /// Rises from one release to the next.
    pub number: u64,
    /// What an install must hold.
    pub build: Build,
    /// The whole build first, and then the deltas.
    pub payloads: Vec<Payload>,
    /// What earlier releases had at paths that `build` lacks, newest first, each with the folders
    /// that lead to it. By these an install that has lost its record tells the game's old files.
    pub dropped: Vec<Build>,
    /// Likewise, the earlier forms of paths that `build` has. They join `dropped` if their path goes.
    pub replaced: Vec<Build>,
    /// The paths in `dropped` at which only an old build with no record had a file or a link. That
    /// build may have been a played copy, and they its saves.
    pub unproven: BTreeSet<String>,
}

/// What makes the pieces of the new build that `from` lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    /// For people: the name of the old build's folder.
    pub name: String,
    /// Empty for the whole build.
    pub from: Build,
    /// Where its first segment starts in the patch. The others follow without a gap.
    pub offset: u64,
    /// They make the [`Index::pieces_lacking`] in order.
    pub segments: Vec<Segment>,
}

/// See [`segment`](super::segment).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// How many pieces it makes.
    pub pieces: u32,
    /// Its bytes in the patch.
    pub len: u32,
    /// What it needs of the old build's files, taken end to end. Rising, and apart.
    pub reads: Vec<Range<u64>>,
}

#[derive(Serialize, Deserialize)]
struct Packed {
    version_of_format: u8,
    product: String,
    version: String,
    number: u64,
    piece_len: u32,
    #[serde(deserialize_with = "at_most::<ENTRIES_MAX, _, _>")]
    entries: Vec<Arc<Entry>>,
    whole: Vec<Segment>,
    #[serde(deserialize_with = "at_most::<DELTAS_MAX, _, _>")]
    deltas: Vec<PackedDelta>,
}

/// Follows [`Packed`].
#[derive(Default, Serialize, Deserialize)]
struct PackedHistory<'a> {
    /// For each build of dropped or replaced files, the length of its pieces and how many entries it has.
    #[serde(deserialize_with = "at_most::<DROPPED_MAX, _, _>")]
    builds: Vec<(u32, usize)>,
    /// Those builds' entries, end to end, so that one limit holds for all.
    #[serde(deserialize_with = "at_most::<ENTRIES_MAX, _, _>")]
    entries: Vec<Arc<Entry>>,
    /// For each of them, whether its path is among [`Index::unproven`].
    are_unproven: Vec<bool>,
    /// One may give a value for each of the new build's entries, such as its part.
    #[serde(borrow, deserialize_with = "at_most::<{ u8::MAX as usize }, _, _>")]
    additions: Additions<'a>,
}

/// An old build is told by how it differs from the new one.
#[derive(Serialize, Deserialize)]
struct PackedDelta {
    name: String,
    /// For each of the new build's entries, whether the old one has the very same.
    shares: Vec<bool>,
    #[serde(deserialize_with = "at_most::<ENTRIES_MAX, _, _>")]
    others: Vec<Arc<Entry>>,
    offset: u64,
    segments: Vec<Segment>,
}

impl Index {
    /// Reads the index of a patch with this layout.
    pub fn from_bytes(bytes: &[u8], layout: &Layout) -> Result<Self, FormatError> {
        let garbled = || FormatError::Malformed("its index is garbled or too long");
        let mut unpacked = Vec::new();
        let decoder = zstd::Decoder::with_buffer(bytes).map_err(|_| garbled())?;
        decoder.take(UNPACKED_MAX as u64).read_to_end(&mut unpacked).map_err(|_| garbled())?;
        ensure(matches!(unpacked.first(), Some(1..=VERSION)), NEWER)?;
        let (packed, rest) =
            postcard::take_from_bytes::<Packed>(&unpacked).map_err(|_| garbled())?;
        let history = match packed.version_of_format {
            1 => Ok((PackedHistory::default(), rest)),
            _ => postcard::take_from_bytes(rest),
        };
        let Ok((history, [])) = history else { return Err(garbled()) };
        ensure(history.additions.is_empty(), NEWER)?;
        let marked = history.entries.iter().zip(&history.are_unproven).filter(|(_, it)| **it);
        let unproven = marked.map(|(entry, _)| entry.path.clone()).collect();
        let history = history.into_builds()?;
        drop(unpacked);

        let Packed { product, version, number, piece_len, entries, whole, deltas, .. } = packed;
        check_piece_len(piece_len)?;
        let (build, nothing) = (Build::new(entries, piece_len)?, Build::new(vec![], piece_len)?);
        let mut payloads =
            vec![Payload { name: String::new(), from: nothing, offset: 0, segments: whole }];
        for PackedDelta { name, shares, mut others, offset, segments } in deltas {
            let shared = build.entries().iter().zip(shares).filter(|(_, is_shared)| *is_shared);
            others.extend(shared.map(|(entry, _)| entry.clone()));
            others.sort_by(|a, b| a.path.cmp(&b.path));
            payloads.push(Payload { name, from: Build::new(others, piece_len)?, offset, segments });
        }
        let is_kept = |old: &Build| old.entries().iter().all(|it| build.find(&it.path).is_some());
        let (replaced, dropped) = history.into_iter().partition(is_kept);
        let index = Self { product, version, number, build, payloads, dropped, replaced, unproven };
        let names = index.payloads.iter().map(|payload| &payload.name);
        let are_short_texts =
            names.chain([&index.product, &index.version]).all(|it| Self::is_name(it));
        ensure(are_short_texts, "a name is too long, or has a control character")?;
        index.payloads.iter().try_for_each(|payload| index.check(payload, layout))?;
        Ok(index)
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

    pub(crate) fn unpacked(&self) -> Vec<u8> {
        let pack = |payload: &Payload| {
            let has = |build: &Build, entry: &Entry| build.find(&entry.path) == Some(entry);
            let others = payload.from.entries().iter().filter(|entry| !has(&self.build, entry));
            PackedDelta {
                name: payload.name.clone(),
                shares: self.build.entries().iter().map(|it| has(&payload.from, it)).collect(),
                others: others.cloned().collect(),
                offset: payload.offset,
                segments: payload.segments.clone(),
            }
        };
        let packed = Packed {
            version_of_format: VERSION,
            product: self.product.clone(),
            version: self.version.clone(),
            number: self.number,
            piece_len: self.build.piece_len(),
            entries: self.build.entries().to_vec(),
            whole: self.payloads.iter().take(1).flat_map(|it| it.segments.clone()).collect(),
            deltas: self.payloads.iter().skip(1).map(pack).collect(),
        };
        let earlier = || self.history().flat_map(Build::entries);
        let history = PackedHistory {
            builds: self.history().map(|it| (it.piece_len(), it.entries().len())).collect(),
            entries: earlier().cloned().collect(),
            are_unproven: earlier().map(|it| self.unproven.contains(&it.path)).collect(),
            additions: Additions::new(),
        };
        postcard::to_stdvec(&(packed, history)).expect("an index is plain data")
    }

    /// The parts of earlier builds that it lists.
    pub(crate) fn history(&self) -> impl Iterator<Item = &Build> {
        self.dropped.iter().chain(&self.replaced)
    }

    /// Whether a release is known to have had a file or a link at this dropped path.
    pub(crate) fn once_had(&self, path: &str) -> bool {
        !self.unproven.contains(path) && self.dropped.iter().any(|it| it.has_leaf(path))
    }

    /// Whether this may be a product, a version or a payload's name.
    pub(crate) fn is_name(text: &str) -> bool {
        text.len() <= 255 && !text.contains(char::is_control)
    }

    /// The pieces of `new` that `old` has nowhere, each only the first time that it occurs.
    pub(crate) fn pieces_lacking(new: &Build, old: &Build) -> Vec<Piece> {
        let mut known: HashSet<_> = old.pieces().map(|piece| piece.hash).collect();
        new.pieces().filter(|piece| known.insert(piece.hash)).collect()
    }

    fn check(&self, payload: &Payload, layout: &Layout) -> Result<(), FormatError> {
        let (pieces, old_size) =
            (Self::pieces_lacking(&self.build, &payload.from), payload.from.size());
        let mut rest = &pieces[..];
        for Segment { pieces, len, reads } in &payload.segments {
            let (own, later) = rest.split_at_checked(*pieces as usize).unwrap_or_default();
            let made: u64 = own.iter().map(|piece| u64::from(piece.len)).sum();
            let fits = (1..=made).contains(&u64::from(*len)) && made <= MADE_MAX as u64;
            ensure(fits, "a segment has the wrong size")?;
            let is_ordered = reads.iter().all(|read| read.start < read.end && read.end <= old_size)
                && reads.windows(2).all(|pair| pair[0].end < pair[1].start);
            ensure(is_ordered, "a segment reads outside the old build")?;
            let read: u64 = reads.iter().map(|read| read.end - read.start).sum();
            ensure(read <= READS_MAX as u64, "a segment reads too much")?;
            rest = later;
        }
        ensure(rest.is_empty(), "a payload leaves pieces out")?;
        let end = payload.offset.checked_add(payload.size());
        ensure(end.is_some_and(|end| end <= layout.size()), "a payload lies outside the patch")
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

impl Payload {
    /// Its bytes in the patch.
    pub fn size(&self) -> u64 {
        self.segments.iter().map(|segment| u64::from(segment.len)).sum()
    }
}

/// Refuses a long list before it is read. An entry takes forty times more room in memory than in an
/// index, and a few compressed bytes could list millions.
fn at_most<'de, const MAX: usize, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct List<const MAX: usize, T>(PhantomData<T>);
    impl<'de, const MAX: usize, T: Deserialize<'de>> Visitor<'de> for List<MAX, T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(f, "at most {MAX} items")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
            match items.size_hint() {
                Some(len) if len <= MAX => {
                    std::iter::from_fn(|| items.next_element().transpose()).collect()
                }
                len => Err(de::Error::invalid_length(len.unwrap_or(usize::MAX), &self)),
            }
        }
    }
    deserializer.deserialize_seq(List::<MAX, T>(PhantomData))
}

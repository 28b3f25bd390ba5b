//! The signed description of a release: its build, and where its payloads lie in the patch.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;

use patchswarm_trust::{Digest, ENTRIES_MAX, Layout, PatchId};
use serde::{Deserialize, Serialize};

use super::limits::{PATTERNS_MAX, at_most};
use super::segment::{MADE_MAX, READS_MAX};
use super::{Build, Chunk, Cuts, Entry, FormatError, Kind, Piece, SegmentKey, ensure};

/// The most older builds in one release.
pub const DELTAS_MAX: usize = 16;

/// The most builds in a list. The oldest join all branches of a game, and the newest are those which a
/// studio still gives to `--from`, so those between are forgotten.
pub(super) const ANCESTORS_MAX: usize = 64;

/// A release, checked against the layout of its patch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Index {
    /// Names the game, so that another of the same publisher's is never taken for an update.
    pub product: String,
    /// For people.
    pub version: String,
    /// Rises from one release to the next.
    pub number: u64,
    /// Tells an install whether this is the same game.
    pub ancestry: Ancestry,
    /// The releases that were sealed, and from whose builds it has a delta. A pre-load knows its release only by the id.
    pub mends: Vec<PatchId>,
    /// What an install must hold.
    pub build: Build,
    /// The chunks of its files, and of the old builds'.
    pub cuts: Cuts,
    /// The files that are written only if they are absent, since the game changes them.
    pub kept: BTreeSet<String>,
    /// What it has of `--keep` only from a release on another branch.
    pub borrowed: Borrowed,
    /// What the next release inherits besides the parts.
    pub wishes: Wishes,
    /// The names of the build's parts, such as languages, in the order in which they are installed.
    pub parts: Vec<String>,
    /// Each pattern that made a part, after that part's name. The next release takes them over.
    pub part_patterns: Vec<(String, String)>,
    /// For each entry that is in a part, that part's place in `parts`, counted from 1.
    pub part_of: BTreeMap<String, u8>,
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

/// The builds from which a release descends, each by the hash of its paths and contents. The oldest come first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// The builds of which `release` found this one, or one of these, to be the next version.
    #[serde(deserialize_with = "at_most::<ANCESTORS_MAX, _, _>")]
    pub(super) line: Vec<Digest>,
    /// The lines that it ended: by `--force`, or by dropping their program.
    #[serde(deserialize_with = "at_most::<ANCESTORS_MAX, _, _>")]
    pub(super) replaced: Vec<Digest>,
}

/// The patterns that a release was made with. Players go by the marks on its entries instead.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wishes {
    /// Those of `--keep`.
    #[serde(deserialize_with = "at_most::<PATTERNS_MAX, _, _>")]
    pub keep: Vec<String>,
    /// Those of `--executable`.
    #[serde(deserialize_with = "at_most::<PATTERNS_MAX, _, _>")]
    pub executable: Vec<String>,
    /// Whether it had any of `--exclude`. Those stay with the studio.
    pub excludes: bool,
}

/// Marks that a release has for the sake of players who come from a beta, say. The studio has not asked for them
/// on this branch, so they must never hold a change back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Borrowed {
    /// Patterns of `--keep`.
    #[serde(deserialize_with = "at_most::<PATTERNS_MAX, _, _>")]
    pub patterns: Vec<String>,
    /// Some of [`Index::kept`].
    #[serde(deserialize_with = "at_most::<ENTRIES_MAX, _, _>")]
    pub paths: Vec<String>,
}

/// What makes the chunks of a later build that `from` lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    /// For people: the name of the old build's folder, or of its release.
    pub name: String,
    /// Empty for the whole build.
    pub from: Build,
    /// 0 if it leads to the new build. A delta that was made for an earlier release leads to the old
    /// build of the payload at this place, which comes before it.
    pub to: usize,
    /// The whole build's make all of its chunks.
    pub segments: Vec<Segment>,
}

/// See [`segment`](super::segment).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    /// Where it starts in the patch.
    pub offset: u64,
    /// Its bytes there.
    pub len: u32,
    /// What it makes, end to end.
    pub makes: Vec<Chunk>,
    /// What it needs of the old build's files, taken end to end. Rising, and apart.
    pub reads: Vec<Range<u64>>,
    /// It is encrypted if it was made for a sealed release.
    pub key: Option<SegmentKey>,
}

impl Index {
    /// It has no names, no history and no segments yet.
    pub(crate) fn of(build: Build) -> Self {
        let nothing = Build::new(Vec::new(), build.piece_len()).expect("pieces have a length");
        let payloads = vec![Payload::new(String::new(), nothing)];
        let (product, version, number, cuts, kept, parts, part_of) = Default::default();
        let (part_patterns, dropped, replaced, unproven) = Default::default();
        Self {
            product,
            version,
            number,
            build,
            cuts,
            kept,
            ancestry: Ancestry::default(),
            mends: Vec::new(),
            borrowed: Borrowed::default(),
            wishes: Wishes::default(),
            parts,
            part_patterns,
            part_of,
            payloads,
            dropped,
            replaced,
            unproven,
        }
    }

    /// The deltas that lead straight to the new build.
    pub fn direct_deltas(&self) -> impl Iterator<Item = &Payload> {
        self.payloads.iter().skip(1).filter(|delta| delta.to == 0)
    }

    /// The segments of the payload at this place, and of the deltas that lead on from it to the new build.
    pub(crate) fn chain(&self, place: usize) -> impl Iterator<Item = &Segment> {
        let next = |it: &&Payload| (it.to > 0).then(|| &self.payloads[it.to]);
        std::iter::successors(self.payloads.get(place), next).flat_map(|it| &it.segments)
    }

    /// The new build, and then the old ones.
    pub(crate) fn builds(&self) -> impl Iterator<Item = &Build> {
        [&self.build].into_iter().chain(self.payloads.iter().skip(1).map(|delta| &delta.from))
    }

    /// The chunks of those files of any build that are cut by their content.
    pub(crate) fn chunks_across_pieces(&self) -> impl Iterator<Item = (&Entry, Piece)> {
        let mut seen = HashSet::new();
        let files = self.builds().flat_map(|build| {
            build.entries().iter().enumerate().map(move |(place, file)| (build, place, &**file))
        });
        let files = files.filter(move |&(.., it)| self.cuts.get(it).is_some() && seen.insert(it));
        files.flat_map(|(build, place, file)| {
            self.cuts.of_entry(build, place).into_iter().map(move |chunk| (file, chunk))
        })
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

    /// The chunks of the new build that the payload's old build has nowhere, and that none of its
    /// segments makes. Each is given only the first time that it occurs.
    pub(crate) fn chunks_lacking(&self, payload: &Payload) -> Vec<Piece> {
        let mut known: HashSet<_> = self.cuts.of(&payload.from).map(|it| it.chunk()).collect();
        known.extend(payload.segments.iter().flat_map(|segment| &segment.makes));
        self.cuts.of(&self.build).filter(|it| known.insert(it.chunk())).collect()
    }

    pub(super) fn check(&self, layout: &Layout) -> Result<(), FormatError> {
        let names = self.payloads.iter().map(|payload| &payload.name).chain(&self.parts);
        let are_short_texts =
            names.chain([&self.product, &self.version]).all(|it| Self::is_name(it));
        ensure(are_short_texts, "a name is too long, or has a control character")?;
        let is_named = |part: &u8| usize::from(*part) <= self.parts.len();
        ensure(self.part_of.values().all(is_named), "an entry's part is not listed")?;
        let mut kept = self.kept.iter().filter_map(|path| self.build.find(path));
        ensure(kept.all(|it| matches!(it.kind, Kind::File { .. })), "only a file can be kept")?;
        for (place, payload) in self.payloads.iter().enumerate() {
            ensure(payload.to < place.max(1), "its deltas lead in a circle")?;
            let old_size = payload.from.size();
            payload.segments.iter().try_for_each(|segment| segment.check(old_size, layout))?;
        }
        Ok(())
    }
}

impl Payload {
    /// It leads to the new build, and has no segments yet.
    pub(crate) fn new(name: String, from: Build) -> Self {
        Self { name, from, to: 0, segments: Vec::new() }
    }

    /// Its bytes in the patch.
    pub fn size(&self) -> u64 {
        self.segments.iter().map(|segment| u64::from(segment.len)).sum()
    }
}

impl Segment {
    /// How many bytes it makes.
    pub fn made(&self) -> u64 {
        self.makes.iter().map(|chunk| u64::from(chunk.len)).sum()
    }

    /// There is one, unless the release is of the kind that has all its payloads in one file.
    pub(crate) fn generations(&self, layout: &Layout) -> Range<u32> {
        let last = layout.generation_at(self.offset + u64::from(self.len) - 1);
        layout.generation_at(self.offset)..last + 1
    }

    fn check(&self, old_size: u64, layout: &Layout) -> Result<(), FormatError> {
        let (Self { offset, reads, .. }, len) = (self, u64::from(self.len));
        let fits = (1..=self.made()).contains(&len) && self.made() <= MADE_MAX as u64;
        ensure(fits, "a segment has the wrong size")?;
        let is_ordered = reads.iter().all(|read| read.start < read.end && read.end <= old_size)
            && reads.windows(2).all(|pair| pair[0].end < pair[1].start);
        ensure(is_ordered, "a segment reads outside the old build")?;
        let read = reads.iter().map(|read| read.end - read.start).fold(0, u64::saturating_add);
        ensure(read <= READS_MAX as u64, "a segment reads too much")?;
        let generation = layout.generation_at(*offset);
        let end = match layout.has_objects() {
            true => layout.offset(generation) + layout.file_len(generation) as u64,
            false => layout.size(),
        };
        ensure(offset.saturating_add(len) <= end, "a segment lies outside the patch")
    }
}

//! What a release takes over from its base: objects, deltas, and the build to make a delta from.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use patchswarm_runtime::files::{self, FileContext, Readers, if_present};
use patchswarm_trust::{Manifest, Object};
use rayon::prelude::*;

use super::Progress;
use super::packer::Packer;
use super::parts::Ownership;
use super::tree::{Extent, Tree};
use crate::format::{
    Build, Chunk, Cuts, DELTAS_MAX, Entry, Index, Payload, Placed, Segment, ensure, segment,
    with_starts,
};
use crate::{Error, Release};

/// A newcomer fetches at most one byte of old versions for this many that it needs. A stricter limit
/// would have each release store more of the game again.
const NEEDED_PER_WASTED: u64 = 8;

/// Every player fetches the index, so the old builds that are carried on may take this much of it,
/// or as much as the new build does.
const CARRIED_LEN_MAX: usize = 4 << 20;

/// So many of the base's objects are read at once, which hides a distant store's round trips.
const READS_AT_ONCE: usize = 8;

/// Holds a base's objects that are on no disk here, as a bucket does.
pub trait ObjectSource: std::fmt::Debug + Send + Sync {
    /// The bytes of this generation's object, unchecked, or `None` if it is missing.
    fn read(&self, manifest: &Manifest, generation: u32) -> Result<Option<Vec<u8>>, Error>;
}

/// A release that the servers have already.
#[derive(Clone, Debug)]
pub struct Base {
    /// The new release lists those of its objects that are still of use.
    pub release: Release,
    /// Folders of objects. Only those are read that hold what the new build has changed or dropped.
    pub folders: Vec<PathBuf>,
}

/// A file on the studio's disk, and an offset in it, for each chunk.
type Places = HashMap<Chunk, (Arc<Path>, u64)>;

impl Base {
    pub(super) fn has_object_folders(&self) -> bool {
        let manifest = self.release.manifest();
        (0..manifest.layout().generations()).any(|it| !manifest.object_folder(it).is_empty())
    }

    /// Its build. What none of the `others` holds is unpacked into the file `scratch`.
    pub(super) fn tree<'a>(
        &self,
        others: impl Iterator<Item = &'a Tree>,
        cuts: &Cuts,
        source: Option<&dyn ObjectSource>,
        scratch: &Path,
        progress: &Progress,
    ) -> Result<Tree, Error> {
        let Index { build, version, .. } = self.release.index();
        let mut places = Places::new();
        for tree in others {
            places.extend(cuts.of(&tree.build).map(|it| (it.chunk(), (tree.file(&it), it.offset))));
        }
        let chunks = || cuts.of(build).map(|it| it.chunk());
        let mut lacking: HashSet<_> = chunks().filter(|it| !places.contains_key(it)).collect();
        places.extend(self.unpack(&mut lacking, source, scratch, progress)?);
        if !lacking.is_empty() {
            tracing::warn!(
                "the delta from {version} may be {} bytes larger than need be, since objects of that \
                 release are missing or damaged; give --base a folder that also has its own base's",
                lacking.iter().map(|it| u64::from(it.len)).sum::<u64>()
            );
        }
        let extent = |(start, chunk)| Extent { start, place: places.get(&chunk).cloned() };
        Ok(Tree::of_release(version, build, with_starts(chunks()).map(extent).collect()))
    }

    /// Takes out of `lacking` those that it finds.
    fn unpack(
        &self,
        lacking: &mut HashSet<Chunk>,
        source: Option<&dyn ObjectSource>,
        scratch: &Path,
        progress: &Progress,
    ) -> Result<Places, Error> {
        let (layout, path) = (self.release.manifest().layout(), Arc::<Path>::from(scratch));
        // The base may be sealed, and a kill leaves this file behind.
        files::write_durably(scratch, &[], Readers::OwnerOnly)?;
        let mut file = File::options().write(true).open(scratch).to("open", scratch)?;
        let (mut places, mut end) = (Places::new(), 0);
        let is_needed = |segment: &Segment, lacking: &HashSet<Chunk>| {
            segment.makes.iter().any(|chunk| lacking.contains(chunk))
        };
        let mut objects = self.whole_by_generation().into_iter();
        loop {
            let passed = objects.by_ref().inspect(|it| progress.add(layout.file_len(it.0) as u64));
            let needed = passed.filter(|it| it.1.iter().any(|it| is_needed(it, lacking)));
            let batch = Vec::from_iter(needed.take(READS_AT_ONCE));
            if batch.is_empty() {
                return Ok(places);
            }
            let read = batch.par_iter().with_max_len(1).map(|it| self.read(it.0, source));
            for (object, (_, segments)) in
                read.collect::<Result<Vec<_>, _>>()?.into_iter().zip(batch)
            {
                let Some(mut object) = object else { continue };
                for segment in segments {
                    if !is_needed(segment, lacking) {
                        continue;
                    }
                    let made = decode(segment, &mut object, layout.stride())?;
                    for (start, chunk) in with_starts(segment.makes.iter().copied()) {
                        if lacking.remove(&chunk) {
                            let bytes = &made[start as usize..][..chunk.len as usize];
                            file.write_all(bytes).to("write", scratch)?;
                            places.insert(chunk, (path.clone(), end));
                            end += u64::from(chunk.len);
                        }
                    }
                }
            }
        }
    }

    /// The first sound copy.
    fn read(
        &self,
        generation: u32,
        source: Option<&dyn ObjectSource>,
    ) -> Result<Option<Vec<u8>>, Error> {
        let manifest = self.release.manifest();
        let object = manifest.object(generation).expect("an index's segments lie in its patch");
        for path in self.folders.iter().map(|folder| folder.join(object.path())) {
            let bytes = if_present(fs::read(&path)).to("read", &path)?;
            if bytes.as_deref().map(Object::of) == Some(object) {
                return Ok(bytes);
            }
        }
        let bytes = source.map_or(Ok(None), |it| it.read(manifest, generation))?;
        Ok(bytes.filter(|it| Object::of(it) == object))
    }

    /// The segments of its whole build that go on making these chunks. The objects that have the least
    /// of them are left out, until little enough is wasted. So are those that would now mix parts.
    pub(super) fn whole(&self, needed: &Ownership, packer: &mut Packer) -> Vec<Segment> {
        let (layout, mut claimed) = (self.release.manifest().layout(), HashSet::new());
        let mut objects = Vec::new();
        for (generation, mut segments) in self.whole_by_generation() {
            let owners = segments.iter().flat_map(|it| &it.makes).filter_map(|it| needed.of(it));
            if owners.collect::<HashSet<_>>().len() > 1 {
                continue;
            }
            let mut used = 0;
            segments.retain(|segment| {
                let own = segment
                    .makes
                    .iter()
                    .filter(|&it| needed.of(it).is_some() && claimed.insert(*it));
                let bytes: u64 = own.map(|it| u64::from(it.len)).sum();
                used += u64::from(segment.len) * bytes / segment.made();
                bytes > 0
            });
            let len = used.max(layout.file_len(generation) as u64);
            objects.extend((!segments.is_empty()).then_some((used, len, segments)));
        }
        objects.sort_by(|(a, a_len, _), (b, b_len, _)| (b * a_len).cmp(&(a * b_len)));
        let mut spare = objects.iter().map(|(used, ..)| used).sum::<u64>() / NEEDED_PER_WASTED;
        let kept = objects.into_iter().map_while(|(used, len, segments)| {
            spare = spare.checked_sub(len - used)?;
            Some(segments)
        });
        let mut kept = Vec::from_iter(kept.flatten());
        kept.sort_by_key(|segment| segment.offset);
        kept.into_iter().map(|segment| self.listed(segment, packer)).collect()
    }

    /// Adds its deltas to those of `index`, which has one from its build. Each keeps the segments that
    /// make what the new build has, or what a later delta reads.
    pub(super) fn carry_deltas(&self, index: &mut Index, packer: &mut Packer) {
        let (base, new) = (self.release.index(), index.build.clone());
        let len = |entry: &Arc<Entry>| entry.packed_len(new.piece_len());
        let mut room =
            CARRIED_LEN_MAX.max(new.entries().iter().map(len).sum()).min(index.room() / 8);
        let mut needed: HashSet<_> = index.cuts.of(&new).map(|it| it.chunk()).collect();
        let reads = |index: &Index, payload: &Payload| {
            let old = Placed::new(index, &payload.from);
            let parts = payload.segments.iter().flat_map(|it| old.parts(&it.reads));
            Vec::from_iter(parts.map(|(chunk, _)| chunk))
        };
        needed.extend(index.payloads.iter().flat_map(|payload| reads(index, payload)));

        for delta in &base.payloads[1..] {
            let place_of = |build: &Build| match *build == new {
                true => Some(0),
                false => (1..index.payloads.len()).find(|&it| index.payloads[it].from == *build),
            };
            let target = if delta.to == 0 { &base.build } else { &base.payloads[delta.to].from };
            let (None, Some(to)) = (place_of(&delta.from), place_of(target)) else { continue };
            let others = delta.from.entries().iter().filter(|it| new.find(&it.path) != Some(it));
            let left = room.checked_sub(others.map(len).sum());
            let Some(left) = left.filter(|_| index.payloads.len() <= DELTAS_MAX) else { continue };
            let is_needed = |it: &&Segment| it.makes.iter().any(|chunk| needed.contains(chunk));
            let segments =
                delta.segments.iter().filter(is_needed).map(|it| self.listed(it, packer));
            let (name, from) = (delta.name.clone(), delta.from.clone());
            let carried = Payload { name, from, to, segments: segments.collect() };
            needed.extend(reads(index, &carried));
            index.payloads.push(carried);
            room = left;
        }
    }

    /// The same segment, at its offset in the new release.
    pub(super) fn listed(&self, segment: &Segment, packer: &mut Packer) -> Segment {
        let inside = segment.offset % self.release.manifest().layout().stride();
        Segment { offset: packer.list(self.object_of(segment)) + inside, ..segment.clone() }
    }

    fn object_of(&self, segment: &Segment) -> Object {
        let manifest = self.release.manifest();
        let generation = manifest.layout().generation_at(segment.offset);
        manifest.object(generation).expect("an index's segments lie in its patch")
    }

    fn whole_by_generation(&self) -> BTreeMap<u32, Vec<&Segment>> {
        let (layout, mut all) = (self.release.manifest().layout(), BTreeMap::<_, Vec<_>>::new());
        for segment in &self.release.index().payloads[0].segments {
            all.entry(layout.generation_at(segment.offset)).or_default().push(segment);
        }
        all
    }
}

/// Decrypts one segment of the whole build in its `object`, and returns what the segment makes.
fn decode(segment: &Segment, object: &mut [u8], stride: u64) -> Result<Vec<u8>, Error> {
    let body = &mut object[(segment.offset % stride) as usize..][..segment.len as usize];
    ensure(segment.key.is_none_or(|key| key.decrypt(body)), "a segment's key is wrong")?;
    Ok(segment::decode(body, &[], segment.made() as usize)?)
}

//! Turns hashed builds into objects: the whole build, and a delta from each old one.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;

use super::anchors::Anchors;
use super::packer::Packer;
use super::parts::{Ownership, Partition};
use super::payload::Encoder;
use super::tree::Tree;
use super::{Base, Progress, Recipe, Watcher};
use crate::Error;
use crate::format::segment::MADE_MAX;
use crate::format::{Cuts, DELTAS_MAX, Index, Payload, Piece};

/// A delta is small and many players fetch it, so it is worth zstd's best.
const DELTA_LEVEL: i32 = 19;

/// A build and its older versions, hashed.
pub(super) struct Maker<'a> {
    pub(super) recipe: &'a Recipe,
    pub(super) new: Tree,
    pub(super) old: Vec<Tree>,
    pub(super) parts: &'a Partition,
    pub(super) packer: Packer<'a>,
    pub(super) watcher: Watcher<'a>,
}

impl Maker<'_> {
    /// Gives the index its chunks and payloads. What is needed of the base is unpacked to `scratch`.
    pub(super) fn pack(&mut self, mut index: Index, scratch: &Path) -> Result<Index, Error> {
        let base = &self.recipe.base;
        index.cuts = self.cut()?;
        let earlier = base.as_ref().filter(|it| it.release.index().product == index.product);
        let is_given =
            |base: &Base| self.old.iter().any(|it| it.build == base.release.index().build);
        if let Some(base) = earlier.filter(|it| !is_given(it)) {
            if self.old.len() == DELTAS_MAX {
                return Err(Error::TooManyDeltas);
            }
            let size = base.release.index().payloads[0].size();
            let progress = Progress::new("unpacking the base".into(), size, self.watcher);
            let others = self.old.iter().chain([&self.new]);
            let source = self.recipe.base_source.as_deref();
            self.old.push(base.tree(others, &index.cuts, source, scratch, &progress)?);
        }
        let owners = self.parts.ownership(&index.cuts, &index.build, &BTreeSet::new());
        self.pack_whole(&mut index, &owners)?;
        self.pack_deltas(&mut index, &owners)?;
        earlier.inspect(|base| base.carry_deltas(&mut index, &mut self.packer));
        Ok(index)
    }

    fn cut(&self) -> Result<Cuts, Error> {
        let known = self.recipe.base.as_ref().map(|it| it.release.index().cuts.clone());
        let (mut cuts, trees) = (known.unwrap_or_default(), self.old.iter().chain([&self.new]));
        let total = trees.clone().map(|it| it.build.size()).sum();
        let progress = Progress::new("cutting the builds".into(), total, self.watcher);
        trees.into_iter().try_for_each(|tree| tree.cut(&mut cuts, &progress))?;
        Ok(cuts)
    }

    /// A segment makes no more than a piece, so that a repair or a hotfix touches little besides.
    fn pack_whole(&mut self, index: &mut Index, owners: &Ownership) -> Result<(), Error> {
        if let Some(base) = &self.recipe.base {
            index.payloads[0].segments = base.whole(owners, &mut self.packer);
        }
        let chunks = index.chunks_lacking(&index.payloads[0]);
        let progress =
            Progress::new("compressing the build".into(), size_of_all(&chunks), self.watcher);
        let segment_len = self.new.build.piece_len() as usize;
        let encoder = Encoder { new: &self.new, old: None, segment_len, level: self.recipe.level };
        for chunks in owners.groups(chunks).values() {
            index.payloads[0].segments.extend(encoder.write(
                chunks,
                &mut self.packer,
                &progress,
            )?);
        }
        Ok(())
    }

    /// A part's delta reads only what the players of that part have, and no file that the game changes.
    pub(super) fn pack_deltas(
        &mut self,
        index: &mut Index,
        owners: &Ownership,
    ) -> Result<(), Error> {
        for old @ Tree { name, build, .. } in &self.old {
            let mut delta = Payload::new(name.clone(), build.clone());
            let (had, mut seen) =
                (self.parts.ownership(&index.cuts, build, &index.kept), HashSet::new());
            let mut groups =
                owners.groups(index.cuts.of(&index.build).filter(|it| seen.insert(it.chunk())));
            groups.retain(|parts, chunks| {
                chunks.retain(|it| !had.is_had_by(parts, &it.chunk()));
                !chunks.is_empty()
            });
            if !groups.is_empty() {
                let progress =
                    Progress::new(format!("indexing {name}"), build.size(), self.watcher);
                let anchors = Anchors::new(old, &progress)?;
                let segment_len = MADE_MAX.min(16 * build.piece_len() as usize);
                let total = groups.values().map(|it| size_of_all(it)).sum();
                let progress = Progress::new(format!("delta from {name}"), total, self.watcher);
                for (parts, chunks) in groups {
                    let old = Some((old, &anchors, had.lacked_by(parts, &index.cuts, build)));
                    let encoder = Encoder { new: &self.new, old, segment_len, level: DELTA_LEVEL };
                    delta.segments.extend(encoder.write(&chunks, &mut self.packer, &progress)?);
                }
            }
            index.payloads.push(delta);
        }
        Ok(())
    }
}

fn size_of_all(chunks: &[Piece]) -> u64 {
    chunks.iter().map(|chunk| u64::from(chunk.len)).sum()
}

//! The delta back from a release to an earlier one, by which a rollback costs a player about what the update did.
//!
//! The earlier manifest is signed already, so the delta goes in a second manifest of the same build.

use std::collections::BTreeSet;
use std::path::Path;

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_trust::{Identity, Manifest, Terms};

use super::maker::Maker;
use super::packer::Packer;
use super::parts::Partition;
use super::tree::Tree;
use super::{Base, Progress, Recipe, Watcher};
use crate::format::DELTAS_MAX;
use crate::{Error, Release};

impl Recipe {
    /// Signs the `earlier` release again, with a delta from the one that this recipe has `made`, and writes that
    /// delta's objects into `output`. `None` if the two share no objects or products, or if either is still secret.
    pub fn make_way_back(
        &self,
        (made, earlier): (&Release, &Base),
        output: &Path,
        terms: Terms,
        publisher: &Identity,
        watcher: Watcher,
    ) -> Result<Option<Release>, Error> {
        let (layout, mut index) =
            (earlier.release.manifest().layout(), earlier.release.index().clone());
        if made.is_secret()
            || earlier.release.is_secret()
            || !layout.has_objects()
            || layout.block_len() != made.manifest().layout().block_len()
            || index.product != made.index().product
            || index.build == made.index().build
        {
            return Ok(None);
        }
        // No delta leads to a later one in the list.
        index.payloads.truncate(DELTAS_MAX);
        let mut later = Tree::in_folder(self.build.clone(), made.index().build.clone());
        later.name.clone_from(&made.index().version);
        for file in later.build.entries() {
            made.index().cuts.get(file).inspect(|it| index.cuts.insert(file, it.to_vec()));
        }

        let on_servers = earlier.release.manifest().objects().collect();
        let mut packer = Packer::new(output, layout.stride(), on_servers, false);
        for segment in index.payloads.iter_mut().flat_map(|it| &mut it.segments) {
            *segment = earlier.listed(segment, &mut packer);
        }
        let scratch = self.scratch.as_deref().unwrap_or(output).join("earlier.unpacked");
        let progress =
            Progress::new("unpacking the way back".into(), index.payloads[0].size(), watcher);
        let source = self.base_source.as_deref();
        let new = earlier.tree([&later].into_iter(), &index.cuts, source, &scratch, &progress)?;
        let parts = &Partition::new(index.part_patterns.clone())?;
        let owners = parts.ownership(&index.cuts, &index.build, &BTreeSet::new());
        let mut maker = Maker { recipe: self, new, old: vec![later], parts, packer, watcher };
        let packed = maker.pack_deltas(&mut index, &owners);
        files::if_present(std::fs::remove_file(&scratch)).to("delete", &scratch)?;
        let objects = packed.and_then(|()| maker.packer.finish())?;

        self.check_index_len(index.unpacked().len())?;
        let (index, salt) = (index.to_bytes(), rand::random());
        let manifest =
            Manifest::sign_objects(&objects, &index, salt, layout.block_len(), terms, publisher)?;
        Release::new(manifest).map(Some)
    }
}

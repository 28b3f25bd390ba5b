//! A manifest together with its index.

use std::collections::BTreeSet;
use std::sync::Arc;

use patchswarm_trust::Manifest;

use crate::Error;
use crate::format::Index;

/// A release whose signature and index have been checked. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Release {
    manifest: Manifest,
    index: Arc<Index>,
}

impl Release {
    /// The name of the manifest in a release's public folder.
    pub const MANIFEST: &str = "release.manifest";
    /// The name of the folder beside it that holds the objects. To the swarm, this is the patch.
    pub const OBJECTS: &str = "objects";
    /// The one file that a release of an earlier patchswarm has instead.
    pub const PAYLOADS: &str = "release.payloads";

    /// Reads the manifest's index.
    pub fn new(manifest: Manifest) -> Result<Self, Error> {
        let bytes = manifest.index().ok_or(Error::NotARelease)?;
        let index = Arc::new(Index::from_bytes(bytes, manifest.layout())?);
        Ok(Self { manifest, index })
    }

    /// [`OBJECTS`](Self::OBJECTS) or [`PAYLOADS`](Self::PAYLOADS).
    pub fn patch_name(manifest: &Manifest) -> &'static str {
        if manifest.layout().has_objects() { Self::OBJECTS } else { Self::PAYLOADS }
    }

    /// The URL on a mirror of the patch of this [name](Self::patch_name), which may be given as that of
    /// the public folder. One that cannot be parsed is left as it is, for whoever uses it to refuse.
    pub fn patch_url(name: &str, mirror: &str) -> String {
        match patchswarm_trust::WebUrl::parse(mirror) {
            Ok(url) if url.file_name() == name => mirror.into(),
            Ok(url) if url.file_name() == Self::PAYLOADS => {
                mirror.replacen(Self::PAYLOADS, name, 1)
            }
            Ok(url) => url.inside(name).to_string(),
            Err(_) => mirror.into(),
        }
    }

    /// The bytes that the swarm carries for the payload at this place, and for the deltas that lead on
    /// from it to the new build.
    pub fn chain_size(&self, place: usize) -> u64 {
        let (payloads, layout) = (&self.index.payloads, self.manifest.layout());
        let chain =
            std::iter::successors(payloads.get(place), |it| (it.to > 0).then(|| &payloads[it.to]));
        let generations = chain.flat_map(|it| &it.segments).flat_map(|it| it.generations(layout));
        BTreeSet::from_iter(generations).into_iter().map(|it| layout.file_len(it) as u64).sum()
    }

    /// What the swarm knows of it.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Its build and its payloads.
    pub fn index(&self) -> &Index {
        &self.index
    }
}

//! A manifest together with its index.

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

    /// The URL of the payloads on a mirror, which may be given as that of the public folder. One
    /// that cannot be parsed is left as it is, for whoever uses it to refuse.
    pub fn payloads_url(mirror: &str) -> String {
        match patchswarm_trust::WebUrl::parse(mirror) {
            Ok(url) if url.file_name() != Self::PAYLOADS => url.inside(Self::PAYLOADS).to_string(),
            _ => mirror.into(),
        }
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

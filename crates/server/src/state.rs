//! The layout of a server's state folder.

use std::path::{Path, PathBuf};

use patchswarm_trust::Manifest;

/// Holds a state folder for each release, but for one that is given as MANIFEST.
pub(crate) const INNER: &str = "also";

pub(crate) fn inner_state(top: &Path, manifest: &Manifest) -> PathBuf {
    top.join(INNER).join(format!("{:.16}", manifest.id()))
}

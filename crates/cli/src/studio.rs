//! A studio's folders. Each release has an `--out` of its own, so what one command has left beside a key,
//! another may have to find beside the next.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files;
use patchswarm_trust::Manifest;

/// This folder of keys, and then those beside it. They only add to what is known, so any that cannot be
/// listed are left out.
pub(crate) fn folders_around(keys: &Path) -> Vec<PathBuf> {
    let Ok(own) = keys.join(".").canonicalize() else { return Vec::new() };
    let entries = own.parent().and_then(|it| it.read_dir().ok()).into_iter().flatten().flatten();
    let mut others =
        Vec::from_iter(entries.map(|it| it.path()).filter(|it| *it != own && it.is_dir()));
    others.sort();
    [vec![own], others].concat()
}

/// That of the launch in this `--out`, as it was published.
pub(crate) fn manifest_in(out: &Path) -> Option<Manifest> {
    let paths = ["public/release.manifest", "patch.manifest"].map(|name| out.join(name));
    paths.iter().filter(|it| it.is_file()).find_map(|it| files::read_manifest(it).ok())
}

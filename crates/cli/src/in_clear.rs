//! The objects that a sealed release has from an open base. Its manifest does not show which those are, and the
//! base's may be gone. So `release` notes them in `--out`.

use std::collections::BTreeSet;
use std::path::Path;

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_trust::Digest;
use patchswarm_update::Release;

/// It has a line for the hash of each.
pub(crate) const NOTE: &str = "in-clear.txt";

/// The `release` must have its whole index, as when it has just been made.
pub(crate) fn note(out: &Path, release: &Release) -> Result<(), Error> {
    let (manifest, payloads) = (release.manifest(), &release.index().payloads);
    let open = payloads.iter().flat_map(|it| &it.segments).filter(|it| it.key.is_none());
    let objects = open.filter_map(|it| manifest.object(manifest.layout().generation_at(it.offset)));
    let lines = BTreeSet::from_iter(objects.map(|it| format!("{}\n", it.hash)));
    files::write_durably(out.join(NOTE), String::from_iter(lines).as_bytes(), Readers::Anyone)
}

/// Whether the note in this `out` has any of these.
pub(crate) fn has_any(out: &Path, hashes: &BTreeSet<Digest>) -> Result<bool, Error> {
    let path = out.join(NOTE);
    let note = files::if_present(std::fs::read(&path)).to("read", &path)?.unwrap_or_default();
    let hashes = BTreeSet::from_iter(hashes.iter().map(Digest::to_string));
    Ok(files::text(&note).lines().any(|it| hashes.contains(it)))
}

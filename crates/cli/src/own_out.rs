//! Finding a release's own `--out` from the folder of a key. Its note of copies lies there, and `vouch` and a
//! new origin go by its statements.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, Readers};
use patchswarm_trust::{Manifest, PatchId};
use patchswarm_update::Release;

use crate::studio::{folders_around, manifest_at, manifest_in, note_in, real_path, unless_barred};
use crate::ways;

/// It is this folder of `keys`, or lies beside it, or is [noted](note) in one of those.
pub(crate) fn find(keys: &Path, release: PatchId) -> Result<Option<PathBuf>, Error> {
    Ok(find_all(keys, release)?.into_iter().next())
}

/// With any backups of it, which cannot be told from it.
pub(crate) fn find_all(keys: &Path, release: PatchId) -> Result<Vec<PathBuf>, Error> {
    let is_it = |out: &Path| {
        Ok(has_keys(out)?
            && manifest_at(&out.join("public").join(Release::MANIFEST))?
                .is_some_and(|it| it.id() == release))
    };
    let (folders, mut outs) = (folders_around(keys)?, Vec::new());
    for out in &folders {
        if is_it(out)? {
            outs.push(out.clone());
        }
    }
    for folder in &folders {
        let note = note_in(&folder.join(name(release)))?;
        for out in note.lines().flat_map(|it| ways::places(folder, it)) {
            if unless_barred(is_it(&out))? {
                outs.extend(real_path(&out)?);
            }
        }
    }
    Ok(outs)
}

/// The manifest there, as it was published.
pub(crate) fn manifest(keys: &Path, release: PatchId) -> Result<Option<Manifest>, Error> {
    find(keys, release)?.map_or(Ok(None), |out| manifest_in(&out))
}

/// Leaves the way to this `out` among these `keys`, if they lie apart from it. Their folder may be read-only.
pub(crate) fn note(keys: &Path, out: &Path, release: &Manifest) {
    let write = || {
        let above =
            |it: &Path| Ok::<_, Error>(real_path(&it.join("."))?.map(|it| it.with_file_name("")));
        if above(keys)? == above(out)? {
            return Ok(());
        }
        let line = ways::line(keys, out)? + "\n";
        files::write_durably(keys.join(name(release.id())), line.as_bytes(), Readers::Anyone)
    };
    if let Err(error) = write() {
        tracing::warn!(%error, "the release's folder is not noted beside the key, so give `withdraw` the manifest in it");
    }
}

/// Whether this folder is an `--out`, and no copy of what is public.
pub(crate) fn has_keys(out: &Path) -> Result<bool, Error> {
    ["publisher.key", "admission.key", "origin-0.key", "unlock.key"]
        .iter()
        .try_fold(false, |has_one, it| Ok(has_one || files::exists(&out.join(it))?))
}

fn name(release: PatchId) -> String {
    format!("{release:.16}.out")
}

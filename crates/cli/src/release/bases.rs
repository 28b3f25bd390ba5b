//! Finds a release's base, and the folders in which that one's objects lie.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_update::{Base, Release};

use crate::failure::Failure;

/// A file in `--out` with a line for the objects of each release beneath this one, since a hotfix's own
/// folder has only what was new.
const NOTE: &str = "bases.txt";

/// `given` is a public folder, the manifest in it, or the `--out` around it.
pub(super) fn read(given: &Path, earlier_out: Option<&Path>) -> Result<Base, Failure> {
    let given = given.canonicalize().to("read", given)?;
    let manifest = match given.join("public").join(Release::MANIFEST) {
        _ if given.is_file() => given,
        inner if inner.exists() => inner,
        _ => given.join(Release::MANIFEST),
    };
    let release = Release::new(files::read_manifest(&manifest)?)?;
    let mut candidates = vec![manifest.with_file_name(Release::OBJECTS)];
    for out in manifest.ancestors().nth(2).into_iter().chain(earlier_out) {
        let note = files::if_present(std::fs::read(out.join(NOTE))).to("read", &out.join(NOTE))?;
        candidates.push(out.join("public").join(Release::OBJECTS));
        candidates.extend(files::text(&note.unwrap_or_default()).lines().map(PathBuf::from));
    }
    let mut folders = Vec::new();
    for folder in candidates.iter().filter_map(|it| it.canonicalize().ok()) {
        let has_any = || release.manifest().objects().any(|it| folder.join(it.path()).exists());
        if !folders.contains(&folder) && has_any() {
            folders.push(folder);
        }
    }
    Ok(Base { release, folders })
}

pub(super) fn note(out: &Path, base: Option<&Base>) -> Result<(), Failure> {
    let Some(Base { folders, .. }) = base else { return Ok(()) };
    let text = String::from_iter(folders.iter().map(|it| format!("{}\n", it.display())));
    Ok(files::write_durably(out.join(NOTE), text.as_bytes(), Readers::Anyone)?)
}

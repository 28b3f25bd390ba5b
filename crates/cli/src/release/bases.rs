//! Finds a release's base, and the folders in which that one's objects lie.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{Error, Manifest};
use patchswarm_update::{Base, Release};

use crate::failure::Failure;
use crate::statement_files::{places_in, signed_at};

/// The secret of a sealed release, in its `--out`.
pub(super) const UNLOCK_KEY: &str = "unlock.key";

/// A file in `--out` with a line for the objects of each release beneath this one, since a hotfix's own
/// folder has only what was new.
const NOTE: &str = "bases.txt";

/// `given` is a public folder, the manifest in it, or the `--out` around it.
pub(crate) fn read(given: &Path, earlier_out: Option<&Path>) -> Result<Base, Failure> {
    let given = given.canonicalize().to("read", given)?;
    let manifest = match given.join("public").join(Release::MANIFEST) {
        _ if given.is_file() => given,
        inner if inner.exists() => inner,
        _ => given.join(Release::MANIFEST),
    };
    let outs = Vec::from_iter(manifest.ancestors().nth(2).into_iter().chain(earlier_out));
    let release = open(with_its_statements(&manifest, &outs)?, &outs)?;
    Ok(Base { folders: folders(&manifest, release.manifest(), &outs)?, release })
}

/// Those that have any of the objects of the manifest at `path`, by the notes in these `--out` folders.
pub(crate) fn folders(
    path: &Path,
    manifest: &Manifest,
    outs: &[&Path],
) -> Result<Vec<PathBuf>, Error> {
    let mut candidates = vec![path.with_file_name(Release::OBJECTS)];
    for out in outs {
        let note = files::if_present(std::fs::read(out.join(NOTE))).to("read", &out.join(NOTE))?;
        candidates.push(out.join("public").join(Release::OBJECTS));
        candidates.extend(files::text(&note.unwrap_or_default()).lines().map(PathBuf::from));
    }
    let mut folders = Vec::new();
    for folder in candidates.iter().filter_map(|it| it.canonicalize().ok()) {
        let has_any = || manifest.objects().any(|it| folder.join(it.path()).exists());
        if !folders.contains(&folder) && has_any() {
            folders.push(folder);
        }
    }
    Ok(folders)
}

/// They tell whether it has been unlocked. A damaged file of them is no reason not to release.
pub(super) fn with_its_statements(path: &Path, outs: &[&Path]) -> Result<Manifest, Error> {
    let manifest = files::read_manifest(path)?;
    let places = outs.iter().flat_map(|out| places_in(out, &manifest)).chain([path.into()]);
    let statements =
        Vec::from_iter(places.flat_map(|it| signed_at(&it, &manifest).unwrap_or_default()));
    Ok(manifest.amended_by_any(&statements))
}

/// One that is still sealed is opened if one of these folders has the secret.
pub(super) fn open(manifest: Manifest, outs: &[&Path]) -> Result<Release, Failure> {
    let keys = outs.iter().filter_map(|out| files::read_unlock_key(&out.join(UNLOCK_KEY)).ok());
    let mut tries = keys.filter_map(|key| Release::maybe_sealed(manifest.clone(), Some(key)).ok());
    Ok(tries
        .find(|it| !it.is_sealed())
        .map_or_else(|| Release::maybe_sealed(manifest.clone(), None), Ok)?)
}

pub(super) fn note(out: &Path, base: Option<&Base>) -> Result<(), Failure> {
    let Some(Base { folders, .. }) = base else { return Ok(()) };
    let text = String::from_iter(folders.iter().map(|it| format!("{}\n", it.display())));
    Ok(files::write_durably(out.join(NOTE), text.as_bytes(), Readers::Anyone)?)
}

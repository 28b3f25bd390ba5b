//! The note in a release's `--out` of where the objects of its bases lie.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Manifest;
use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_update::{Base, Release};

use crate::Error;
use crate::paths::{real_path, unless_forbidden};

/// A file in `--out` with a line for the objects of each release beneath this one, since a hotfix's own
/// folder has only what was new.
const NOTE: &str = "bases.txt";

/// Those that have any of the objects of the manifest at `path`, by the notes in these `--out` folders.
pub(crate) fn folders(
    path: &Path,
    manifest: &Manifest,
    outs: &[&Path],
) -> Result<Vec<PathBuf>, Error> {
    let has_any = |folder: &Path| {
        let mut looks = manifest.objects().map(|it| files::exists(&folder.join(it.path())));
        let mut first = || looks.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false));
        unless_forbidden(files::is_folder(folder).and_then(|is_one| Ok(is_one && first()?)))
    };
    let mut candidates = vec![path.with_file_name(Release::OBJECTS)];
    for out in outs {
        let Some(out) = real_path(&out.join("."))? else { continue };
        let note = files::if_present(std::fs::read(out.join(NOTE))).to("read", &out.join(NOTE))?;
        candidates.push(out.join("public").join(Release::OBJECTS));
        for noted in files::text(&note.unwrap_or_default()).lines().map(Path::new) {
            match has_any(noted)? {
                true => candidates.push(noted.into()),
                false => candidates.extend(after_a_move(noted, &out)),
            }
        }
    }
    let mut folders = Vec::new();
    for folder in candidates {
        if let Some(folder) = real_path(&folder)?
            && !folders.contains(&folder)
            && has_any(&folder)?
        {
            folders.push(folder);
        }
    }
    Ok(folders)
}

/// Where a `noted` folder lies if any folder around both it and `out` has moved. An object is named by its
/// hash, so a wrong place does no harm.
fn after_a_move<'a>(noted: &'a Path, out: &'a Path) -> impl Iterator<Item = PathBuf> {
    let ends = noted.ancestors().skip(1).filter_map(|it| noted.strip_prefix(it).ok());
    ends.flat_map(|end| out.ancestors().map(move |it| it.join(end)))
}

pub(crate) fn write(out: &Path, base: Option<&Base>) -> Result<(), Error> {
    let Some(Base { folders, .. }) = base else { return Ok(()) };
    let text = String::from_iter(folders.iter().map(|it| format!("{}\n", it.display())));
    Ok(files::write_durably(out.join(NOTE), text.as_bytes(), Readers::Anyone)?)
}

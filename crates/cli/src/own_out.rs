//! Finding a release's own `--out` from the folder of a key. Its note of copies lies there, and `vouch` and a
//! new origin go by its statements.
//!
//! A backup of that folder cannot be told from it. So each that is found counts as the release's own, whichever
//! of them has the key that was given. Only [one that is read-only](read_only_backups) counts for less.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_trust::{Manifest, PatchId};
use patchswarm_update::Release;

use crate::studio::{folders_around, manifest_at, manifest_in, note_in, real_path, unless_barred};
use crate::ways;

/// A file in a release's `--out`, with [a line](ways) for each folder that `promote --copy` has made of it.
pub(crate) const COPIES_NOTE: &str = "copies.txt";

/// Of a note of the way to a release's `--out`.
const EXTENSION: &str = "out";

/// A file in a release's `--out`, with the whole path at which that was made.
const MADE_IN: &str = "made-in.txt";

/// It is this folder of `keys`, or lies beside it, or is [noted](note) in one of those.
pub(crate) fn find(keys: &Path, release: PatchId) -> Result<Option<PathBuf>, Error> {
    Ok(find_all(keys, release)?.into_iter().next())
}

/// With any backups of it. Folders that are not side by side note their neighbours, so those notes are followed.
pub(crate) fn find_all(keys: &Path, release: PatchId) -> Result<Vec<PathBuf>, Error> {
    let (mut left, mut seen, mut parents) =
        (vec![keys.join(".")], BTreeSet::new(), BTreeSet::new());
    while let Some(folder) = left.pop() {
        let Some(folder) = real_path(&folder)?.filter(|it| seen.insert(it.clone())) else {
            continue;
        };
        if parents.insert(folder.with_file_name("")) {
            let outs = around(&folder, release)?;
            if !outs.is_empty() {
                return Ok(outs);
            }
        }
        for note in unless_barred(files::children(&folder))? {
            if note.extension().is_some_and(|it| it == EXTENSION) && is_an_id(note.file_stem()) {
                left.extend(unless_barred(noted(&note, &has_keys))?);
            }
        }
    }
    Ok(Vec::new())
}

fn around(keys: &Path, release: PatchId) -> Result<Vec<PathBuf>, Error> {
    let (folders, mut outs) = (folders_around(keys)?, Vec::new());
    for out in &folders {
        if is_of(out, release)? {
            outs.push(out.clone());
        }
    }
    for folder in &folders {
        outs.extend(noted(&folder.join(name(release)), &|it| is_of(it, release))?);
    }
    Ok(outs)
}

/// The first place in this `note` that `is_one`, so that a copy of the studio's whole tree stays within itself.
fn noted(
    note: &Path,
    is_one: &dyn Fn(&Path) -> Result<bool, Error>,
) -> Result<Option<PathBuf>, Error> {
    for out in note_in(note)?.lines().flat_map(|it| ways::places(&note.with_file_name(""), it)) {
        if unless_barred(is_one(&out))? {
            return real_path(&out);
        }
    }
    Ok(None)
}

fn is_an_id(name: Option<&OsStr>) -> bool {
    name.and_then(OsStr::to_str)
        .is_some_and(|it| it.len() == 16 && u64::from_str_radix(it, 16).is_ok())
}

/// The folder of which this `out` is a backup, if that is still where `release` made it.
pub(crate) fn original_of(out: &Path, release: PatchId) -> Result<Option<PathBuf>, Error> {
    let note = note_in(&out.join(MADE_IN))?;
    let Some(original) = note.lines().next().map(Path::new) else { return Ok(None) };
    match unless_barred(is_of(original, release))? {
        true => real_path(original),
        false => Ok(None),
    }
}

/// Notes in a new `out` where it lies, for the sake of its backups.
pub(crate) fn note_its_place(out: &Path) -> Result<(), Error> {
    let line = format!("{}\n", out.canonicalize().to("read", out)?.display());
    files::write_durably(out.join(MADE_IN), line.as_bytes(), Readers::Anyone)
}

/// Those of these `folders` that hold the release and may not be written, if another holds all of it and may. They are
/// read like any other, but no statement is written there, and no site is waited for on their word alone.
pub(crate) fn read_only_backups(folders: &BTreeSet<PathBuf>, release: PatchId) -> Vec<PathBuf> {
    let outs = folders.iter().filter(|it| is_of(it, release).unwrap_or(false)).cloned();
    let (read_only, others): (Vec<_>, Vec<_>) = outs.partition(|it| {
        is_read_only(Some(it.join("public")).filter(|it| it.is_dir()).as_ref().unwrap_or(it))
    });
    if others.iter().any(|it| it.join("public").is_dir()) { read_only } else { Vec::new() }
}

#[cfg(unix)]
fn is_read_only(folder: &Path) -> bool {
    use rustix::fs::{Access, access};
    use rustix::io::Errno;
    matches!(access(folder, Access::WRITE_OK), Err(Errno::ROFS | Errno::ACCESS | Errno::PERM))
}

/// A folder's attributes do not tell here, so this tries.
#[cfg(not(unix))]
fn is_read_only(folder: &Path) -> bool {
    use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
    let trial = folder.join(format!("{:016x}.trial", rand::random::<u64>()));
    let made = std::fs::File::create_new(&trial).map(drop);
    std::fs::remove_file(&trial).ok();
    made.is_err_and(|it| matches!(it.kind(), PermissionDenied | ReadOnlyFilesystem))
}

/// Whether this is the release's `--out`. If its manifest has rotted or is gone, its note of copies still tells.
pub(crate) fn is_of(out: &Path, release: PatchId) -> Result<bool, Error> {
    if !has_keys(out)? {
        return Ok(false);
    }
    let is_its = |line: &str| Path::new(line).ends_with(format!("{release:.16}"));
    match manifest_at(&out.join("public").join(Release::MANIFEST))? {
        Some(found) => Ok(found.id() == release),
        None => Ok(note_in(&out.join(COPIES_NOTE))?.lines().any(is_its)),
    }
}

/// The manifest there, as it was published.
pub(crate) fn manifest(keys: &Path, release: PatchId) -> Result<Option<Manifest>, Error> {
    find_all(keys, release)?.iter().find_map(|out| manifest_in(out).transpose()).transpose()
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

/// Whether it may have a file that servers are not given.
pub(crate) fn is_a_studios(out: &Path) -> bool {
    ["publisher.key", "admission.key", "unlock.key", COPIES_NOTE, MADE_IN]
        .iter()
        .any(|it| files::exists(&out.join(it)).unwrap_or(true))
}

fn name(release: PatchId) -> String {
    format!("{release:.16}.{EXTENSION}")
}

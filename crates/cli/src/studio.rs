//! A studio's folders. Each release has an `--out` of its own, so what one command has left beside a key,
//! another may have to find beside the next.

use std::fs::File;
use std::io;
use std::io::ErrorKind::{
    InvalidFilename, InvalidInput, NotADirectory, NotConnected, NotFound, PermissionDenied,
    StaleNetworkFileHandle,
};
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_runtime::{
    Controls, Error, LoadedChannel, Miss, file_name_of, is_url, load_channel,
};
use patchswarm_trust::{Channel, Manifest};

const MANIFESTS: [&str; 2] = ["public/release.manifest", "patch.manifest"];

/// This folder of keys, and then those beside it. They may be strangers', as in `/home`, so
/// one that is closed to this user, or whose mount is dead, is left out.
pub(crate) fn folders_around(keys: &Path) -> Result<Vec<PathBuf>, Error> {
    let Some(own) = real_path(&keys.join("."))? else { return Ok(Vec::new()) };
    let mut folders = vec![own.clone()];
    for path in unless_barred(own.parent().map_or(Ok(Vec::new()), files::children))? {
        if path != own && unless_barred(is_open(&path))? {
            folders.push(path);
        }
    }
    folders[1..].sort();
    Ok(folders)
}

/// A key's `file` and, if that is a link, the one to which it leads. Notes may lie beside either.
pub(crate) fn with_its_target(file: &Path) -> Result<Vec<PathBuf>, Error> {
    let target = if file.is_symlink() { real_path(file)? } else { None };
    Ok([file.into()].into_iter().chain(target).collect())
}

/// Whether it is a folder. Fails if one of its manifests cannot be opened.
fn is_open(path: &Path) -> Result<bool, Error> {
    let is_folder = match files::is_folder(path) {
        Err(_) if is_mount_point(path) => false,
        is_folder => is_folder?,
    };
    for manifest in MANIFESTS.map(|it| path.join(it)) {
        if is_folder && files::is_file(&manifest)? {
            files::if_present(File::open(&manifest)).to("read", &manifest)?;
        }
    }
    Ok(is_folder)
}

/// A dead share may answer just as a failing disk does. This asks no server.
#[cfg(target_os = "linux")]
fn is_mount_point(path: &Path) -> bool {
    use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
    statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

#[cfg(not(target_os = "linux"))]
fn is_mount_point(_: &Path) -> bool {
    false
}

fn is_barred(reason: &io::Error) -> bool {
    #[cfg(unix)]
    if rustix::io::Errno::from_io_error(reason) == Some(rustix::io::Errno::LOOP) {
        return true;
    }
    matches!(
        reason.kind(),
        PermissionDenied | NotConnected | StaleNetworkFileHandle | InvalidFilename | InvalidInput
    )
}

/// For a place that may not be the studio's, or no longer. Only a fault that may pass is an error.
pub(crate) fn unless_barred<T: Default>(read: Result<T, Error>) -> Result<T, Error> {
    match read {
        Err(Error::File { reason, .. }) if is_barred(&reason) => Ok(T::default()),
        read => read,
    }
}

/// Where a path leads. `None` for a URL, for what is not there, and past a folder that is closed to this user.
pub(crate) fn real_path(path: &Path) -> Result<Option<PathBuf>, Error> {
    let found = if is_url(path) { Ok(None) } else { files::if_present(path.canonicalize()) };
    unless_barred(found.to("read", path))
}

/// `None` if the file is absent, or holds something else. One that cannot be read is still an error.
pub(crate) fn if_sound<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(error) if is_unread(&error) => Err(error),
        read => Ok(read.ok()),
    }
}

/// Whether this leaves it unknown what a file holds, or whether there is one.
pub(crate) fn is_unread(error: &Error) -> bool {
    match error {
        Error::File { reason, .. } => !matches!(reason.kind(), NotFound | NotADirectory),
        Error::Fetch { reason, .. } => reason.miss() != Miss::Absent,
        _ => false,
    }
}

/// The text of a note, which is empty if there is none.
pub(crate) fn note_in(path: &Path) -> Result<String, Error> {
    let bytes = files::is_file(path)?.then(|| files::read_small(path)).transpose()?;
    Ok(files::text(&bytes.unwrap_or_default()))
}

/// A site's channels. Those that are damaged are left out.
pub(crate) fn channels_in(site: &Path) -> Result<Vec<LoadedChannel>, Error> {
    let mut channels = Vec::new();
    for path in files::children(&site.join("."))? {
        if file_name_of(&path).ends_with(Channel::SUFFIX) && files::is_file(&path)? {
            match load_channel(&path, None, &Controls::default()) {
                Err(error @ Error::File { .. }) => return Err(error),
                loaded => channels.extend(loaded),
            }
        }
    }
    Ok(channels)
}

/// That of the launch in this `--out`, as it was published.
pub(crate) fn manifest_in(out: &Path) -> Result<Option<Manifest>, Error> {
    let [release, patch] = MANIFESTS.map(|it| out.join(it));
    match manifest_at(&release)? {
        None => manifest_at(&patch),
        found => Ok(found),
    }
}

/// `None` if nothing lies there, or something else than a sound manifest.
pub(crate) fn manifest_at(path: &Path) -> Result<Option<Manifest>, Error> {
    let bytes = files::is_file(path)?.then(|| files::read_small(path)).transpose()?;
    Ok(bytes.and_then(|it| Manifest::from_bytes(&it).ok()))
}

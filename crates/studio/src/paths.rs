//! Paths on the studio's disk, and reading what may be absent there.

use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
use std::path::{Component, Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_runtime::{Error, Miss, is_url, without_password};
use patchswarm_trust::{Game, Manifest};
use patchswarm_update::Release;

/// The name of a plain patch's manifest in `--out`.
pub(crate) const PATCH_MANIFEST: &str = "patch.manifest";
/// The folder in a release's `--out` that web servers may hold.
pub(crate) const PUBLIC: &str = "public";
/// Ends the name of the ledger's copy beside a key.
pub(crate) const KEY_COPY_EXTENSION: &str = "ledger";

/// Where the copy of this game's ledger lies in a folder of keys.
pub(crate) fn key_copy_in(folder: &Path, game: &Game) -> PathBuf {
    folder.join(format!("{:.16}.{KEY_COPY_EXTENSION}", game.id()))
}

/// Fails if a file or a folder is named by a URL of any scheme, which would otherwise become a folder such as `s3:`.
pub(crate) fn ensure_local(path: &Path) -> Result<(), crate::Error> {
    let text = path.to_string_lossy();
    let is_scheme = |it: &str| {
        it.len() > 1 && it.bytes().all(|it| it.is_ascii_alphanumeric() || b"+.-".contains(&it))
    };
    match text.split_once("://").is_some_and(|(scheme, _)| is_scheme(scheme)) {
        true => Err(crate::Error::NotAPath(without_password(&text))),
        false => Ok(()),
    }
}

/// Like [`ensure_local`], for a manifest or a channel, which may also be read from the web.
pub(crate) fn ensure_readable(location: &Path) -> Result<(), crate::Error> {
    if is_url(location) { Ok(()) } else { ensure_local(location) }
}

/// The folder that holds a file, which is never the empty path.
pub(crate) fn folder_of(file: &Path) -> PathBuf {
    file.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref()).into()
}

/// Where a path leads. `None` for a URL, for what is absent, and past a folder that is closed to this user.
pub(crate) fn real_path(path: &Path) -> Result<Option<PathBuf>, Error> {
    let found = if is_url(path) { Ok(None) } else { files::if_present(path.canonicalize()) };
    unless_forbidden(found.to("read", path))
}

/// Takes what this user may not read for absent.
pub(crate) fn unless_forbidden<T: Default>(read: Result<T, Error>) -> Result<T, Error> {
    match read {
        Err(Error::File { reason, .. }) if reason.kind() == PermissionDenied => Ok(T::default()),
        read => read,
    }
}

/// `None` if the file is absent, or holds something else. A file that cannot be read is still an error.
pub(crate) fn if_sound<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(error) if is_unread(&error) => Err(error),
        read => Ok(read.ok()),
    }
}

/// Whether an error leaves it unknown what a file holds, or whether there is one.
pub(crate) fn is_unread(error: &Error) -> bool {
    match error {
        Error::File { reason, .. } => !matches!(reason.kind(), NotFound | NotADirectory),
        Error::Fetch { reason, .. } => reason.miss() != Miss::Absent,
        _ => false,
    }
}

/// A small file's bytes. `None` for anything but a file, since a pipe would never answer.
pub(crate) fn read_if_file(path: &Path) -> Result<Option<Vec<u8>>, Error> {
    files::is_file(path)?.then(|| files::read_small(path)).transpose()
}

/// Whether a folder is an `--out`, and no mere copy of what is public.
pub(crate) fn has_keys(out: &Path) -> Result<bool, Error> {
    ["publisher.key", "admission.key", "origin-0.key", "unlock.key"]
        .iter()
        .try_fold(false, |has_one, it| Ok(has_one || files::exists(&out.join(it))?))
}

/// Where a release's manifest lies in its `--out`.
pub(crate) fn public_manifest(out: &Path) -> PathBuf {
    out.join(PUBLIC).join(Release::MANIFEST)
}

/// The manifest of the launch in an `--out`, as it was published.
pub(crate) fn manifest_in(out: &Path) -> Result<Option<Manifest>, Error> {
    match manifest_at(&public_manifest(out))? {
        None => manifest_at(&out.join(PATCH_MANIFEST)),
        found => Ok(found),
    }
}

/// `None` if nothing lies there, or something other than a sound manifest.
pub(crate) fn manifest_at(path: &Path) -> Result<Option<Manifest>, Error> {
    Ok(read_if_file(path)?.and_then(|it| Manifest::from_bytes(&it).ok()))
}

/// The relative path from a folder to a file, with `/` between the names. The path goes through the links that were
/// named, as a web server would, unless that leads to another file.
pub(crate) fn path_from(folder: &Path, file: &Path) -> Result<Option<String>, Error> {
    let real = |path: &Path| path.canonicalize().to("read", path);
    let named = |path: &Path| std::path::absolute(path).to("find", path);
    let between = |folder: PathBuf, file: PathBuf| {
        let shared = folder.components().zip(file.components()).take_while(|(a, b)| a == b).count();
        let up = folder.components().skip(shared).map(|_| Some(".."));
        let down = file.components().skip(shared).map(|it| match it {
            Component::Normal(name) => name.to_str(),
            _ => None,
        });
        Some(up.chain(down).collect::<Option<Vec<_>>>()?.join("/"))
    };
    let leads_there = |way: &String| real(&folder.join(way)).ok() == real(file).ok();
    let by_name = between(named(folder)?, named(file)?).filter(leads_there);
    Ok(by_name.or(between(real(folder)?, real(file)?)))
}

/// Where `revoke` puts the successor of the release `old`, whose manifest is this file.
pub(crate) fn reissued_beside(manifest: &Path, old: patchswarm_trust::PatchId) -> PathBuf {
    manifest.with_file_name(format!("after-{old:.16}.manifest"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_of_any_scheme_is_no_path() {
        for url in ["s3://bucket/live.channel", "gs://b", "https://cdn/a", "git+ssh://host/x"] {
            assert!(ensure_local(url.as_ref()).is_err(), "{url}");
        }
        for path in ["www/live.channel", "C://games/out", "./s3://kept", "a:b"] {
            assert!(ensure_local(path.as_ref()).is_ok(), "{path}");
        }
    }
}

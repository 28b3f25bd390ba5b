//! Opens the patch as what the manifest says it is: a file or a folder.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use patchswarm_protocol::store::Disk;
use patchswarm_trust::Manifest;

use super::aside::Aside;
use super::file::PatchFile;
use super::folder::PatchFolder;
use super::names::{Names, Past, exists};
use super::storage::Storage;
use crate::files::{self, FileContext, Lock};
use crate::{Error, platform};

type Opened = Result<Arc<dyn Storage>, Error>;

/// An origin's or a seeder's copy, read-only. If it is to be repaired, it may be missing.
pub(super) fn source(path: &Path, manifest: &Manifest, repair: bool, aside: &Arc<Aside>) -> Opened {
    let create = repair && !exists(path)?;
    let Some(listing) = manifest.listing() else {
        if create {
            files::create_folder(files::folder_of(path))?;
            File::create_new(path).to("create", path)?;
            files::sync_folder_of(path)?;
        }
        return Ok(Arc::new(PatchFile::read_only(path, None)?));
    };
    if create {
        files::create_folder(path)?;
    }
    Ok(Arc::new(PatchFolder::read_only(path, listing, None, aside)?))
}

/// An output that exists, locked and read-only.
pub(super) fn output(output: &Path, manifest: &Manifest, aside: &Arc<Aside>) -> Opened {
    let found = files::if_present(output.metadata()).to("read", output)?;
    let lock = || locked(output, output).map(Some);
    match (manifest.listing(), found) {
        (None, Some(found)) if found.is_file() => {
            Ok(Arc::new(PatchFile::read_only(output, lock()?)?))
        }
        (Some(listing), Some(found)) if found.is_dir() => {
            Ok(Arc::new(PatchFolder::read_only(output, listing, lock()?, aside)?))
        }
        _ => Err(Error::OutputTaken(output.into())),
    }
}

/// A download, made if need be, locked and writable. What the patch does not list stays in a folder
/// that was the output, or that is this patch's download, and is otherwise set aside.
pub(super) fn partial(
    names: &Names,
    manifest: &Manifest,
    past: Past,
    aside: &Arc<Aside>,
) -> Opened {
    let Names { output, partial, .. } = names;
    let lock = || match locked(partial, output)? {
        // Another download may have renamed its copy to the output since we looked.
        _ if exists(output)? => Err(Error::OutputInUse(output.clone())),
        lock => Ok(Some(lock)),
    };
    let found = files::if_present(partial.symlink_metadata()).to("read", partial)?;
    let is_folder = manifest.listing().is_some();
    match &found {
        // Writing through a link would overwrite somebody's files.
        Some(found) if !(if is_folder { found.is_dir() } else { found.is_file() }) => {
            return Err(Error::OutputTaken(partial.clone()));
        }
        // Another download has made it since we looked.
        Some(_) if past == Past::None => return Err(Error::OutputInUse(output.clone())),
        _ => {}
    }
    let Some(listing) = manifest.listing() else {
        let file = files::open_own(partial).to("create", partial)?;
        files::ensure_own(partial, &file.metadata().to("read", partial)?)?;
        return Ok(Arc::new(PatchFile::writable(file, partial, lock()?)?));
    };
    match found {
        // Its owner could put a link in a folder's place just after we had looked.
        Some(_) => files::create_own_folder(partial)?,
        None => fs::create_dir_all(partial).to("create", partial)?,
    }
    let folder = PatchFolder::read_only(partial, listing, lock()?, aside)?;
    folder.allow_writes(partial)?;
    if matches!(past, Past::Unknown | Past::Download { is_this_patch: false }) {
        folder.set_strays_aside()?;
    }
    Ok(Arc::new(folder))
}

fn locked(path: &Path, output: &Path) -> Result<Lock, Error> {
    let lock = platform::lock_for(path, output).and_then(Lock::on).to("lock", path)?;
    lock.ok_or_else(|| Error::OutputInUse(output.into()))
}

/// A download can do without its labels, so this is no reason to stop it.
pub(super) fn labels(path: &Path) -> Option<Arc<dyn Disk>> {
    let file = files::open_own(path).to("open", path);
    let file = file.and_then(|file| PatchFile::writable(file, path, None));
    let file =
        file.inspect_err(|error| tracing::warn!(%error, "a restart will lose unfinished parts"));
    Some(Arc::new(file.ok()?))
}

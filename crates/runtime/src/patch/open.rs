//! Opens the patch as what the manifest says it is: a file or a folder.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use patchswarm_protocol::store::Disk;
use patchswarm_trust::Manifest;

use super::file::PatchFile;
use super::folder::PatchFolder;
use super::storage::Storage;
use crate::files::{self, FileContext, Lock};
use crate::{Error, platform};

type Opened = Result<Arc<dyn Storage>, Error>;

/// An origin's or a seeder's copy, read-only. If it is to be repaired, it may be missing.
pub(super) fn source(path: &Path, manifest: &Manifest, repair: bool) -> Opened {
    let create = repair && !path.exists();
    let Some(listing) = manifest.listing() else {
        if create {
            File::create_new(path).to("create", path)?;
        }
        return Ok(Arc::new(PatchFile::read_only(path, None)?));
    };
    if create {
        files::create_folder(path)?;
    }
    Ok(Arc::new(PatchFolder::read_only(path, listing, None)?))
}

/// An output that exists, locked and read-only.
pub(super) fn output(output: &Path, manifest: &Manifest) -> Opened {
    match manifest.listing() {
        None if output.is_file() => {
            Ok(Arc::new(PatchFile::read_only(output, Some(locked(output, output)?))?))
        }
        Some(listing) if output.is_dir() => {
            Ok(Arc::new(PatchFolder::read_only(output, listing, Some(locked(output, output)?))?))
        }
        _ => Err(Error::OutputTaken(output.into())),
    }
}

/// A download, made if need be, locked and writable. Unless it is `known` to be this patch's,
/// a folder is cleared of what would otherwise end up in the output.
pub(super) fn partial(partial: &Path, output: &Path, manifest: &Manifest, known: bool) -> Opened {
    let lock = || match locked(partial, output)? {
        // Another download may have renamed its copy to the output since we looked.
        _ if output.exists() => Err(Error::OutputInUse(output.into())),
        lock => Ok(Some(lock)),
    };
    let Some(listing) = manifest.listing() else {
        // Writing through a link would overwrite somebody's file.
        if partial.symlink_metadata().is_ok_and(|found| !found.is_file()) {
            return Err(Error::OutputTaken(partial.into()));
        }
        let mut options = File::options();
        platform::follow_no_link(&mut options);
        options.write(true).create(true).truncate(false);
        let file = files::patiently(|| options.open(partial)).to("create", partial)?;
        return Ok(Arc::new(PatchFile::writable(file, partial, lock()?)?));
    };
    match partial.symlink_metadata() {
        Ok(found) if found.is_dir() => {}
        // Clearing what a link points to would delete somebody's files.
        Ok(_) => return Err(Error::OutputTaken(partial.into())),
        Err(_) => fs::create_dir_all(partial).to("create", partial)?,
    }
    let folder = PatchFolder::read_only(partial, listing, lock()?)?;
    folder.allow_writes(partial)?;
    if !known {
        folder.remove_strays()?;
    }
    Ok(Arc::new(folder))
}

fn locked(path: &Path, output: &Path) -> Result<Lock, Error> {
    let lock = platform::lock_for(path, output).and_then(Lock::on).to("lock", path)?;
    lock.ok_or_else(|| Error::OutputInUse(output.into()))
}

/// A download can do without its labels, so this is no reason to stop it.
pub(super) fn labels(path: &Path) -> Option<Arc<dyn Disk>> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
    let file = file.to("open", path).and_then(|file| PatchFile::writable(file, path, None));
    let file =
        file.inspect_err(|error| tracing::warn!(%error, "a restart will lose unfinished parts"));
    Some(Arc::new(file.ok()?))
}

//! Opens the patch as what the manifest says it is: a file, a folder or objects.

use std::path::Path;
use std::sync::Arc;

use patchswarm_trust::{Manifest, PeerId};

use super::aside::Aside;
use super::file::PatchFile;
use super::folder::PatchFolder;
use super::names::{Names, Past, exists};
use super::objects::{ObjectFolder, Owner};
use super::storage::Storage;
use crate::Error;
use crate::files::{self, Access, FileContext, Lock, Place};

type Opened = Result<Arc<dyn Storage>, Error>;

/// An origin's or a seeder's copy, read-only. If it is to be repaired, it may be missing.
pub(super) fn source(
    path: &Path,
    (manifest, server): (&Manifest, PeerId),
    repair: bool,
    aside: &Arc<Aside>,
) -> Opened {
    let create = repair && !exists(path)?;
    if manifest.listing().is_none() && !manifest.layout().has_objects() {
        if create {
            files::create_folder(files::folder_of(path))?;
            Place::from(path).open(Access::CreateNew).to("create", path)?;
            files::sync_folder_of(path)?;
        }
        return Ok(Arc::new(PatchFile::read_only(path, None)?));
    }
    if create {
        files::create_folder(path)?;
    }
    let root = Place::root(path).to("read", path)?;
    let number = u64::from_le_bytes(std::array::from_fn(|at| server.0[at] ^ manifest.id().0[at]));
    let all = || (0..manifest.layout().generations()).collect();
    Ok(match manifest.listing() {
        Some(listing) => Arc::new(PatchFolder::read_only(root, listing, None, aside)?),
        None => Arc::new(ObjectFolder::read_only(root, Owner::Source(number), manifest, all())?),
    })
}

/// An output that exists, locked and read-only. Unless it `is_linked`, no link is followed to it.
pub(super) fn output(
    names: &Names,
    is_linked: bool,
    manifest: &Manifest,
    aside: &Arc<Aside>,
) -> Opened {
    let output = &names.output;
    let found = files::if_present(output.metadata()).to("read", output)?;
    let lock = || locked(output, names).map(Some);
    match (manifest.listing(), found) {
        (None, Some(found)) if found.is_file() && is_linked => {
            Ok(Arc::new(PatchFile::read_only(output, lock()?)?))
        }
        (None, Some(found)) if found.is_file() => {
            let (lock, reader) = (lock()?, output.open(Access::Read).to("read", output)?);
            Ok(Arc::new(PatchFile::reading(reader, output.clone(), lock)))
        }
        (Some(listing), Some(found)) if found.is_dir() => {
            let (lock, root) =
                (lock()?, if is_linked { Place::root(output) } else { output.hold() });
            Ok(Arc::new(PatchFolder::read_only(root.to("read", output)?, listing, lock, aside)?))
        }
        _ => Err(Error::OutputTaken(output.to_path_buf())),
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
    let lock = || match locked(partial, names)? {
        // Another download may have renamed its copy to the output since we looked.
        _ if exists(output)? => Err(Error::OutputInUse(output.to_path_buf())),
        lock => Ok(Some(lock)),
    };
    let found = files::if_present(partial.symlink_metadata()).to("read", partial)?;
    let is_folder = manifest.listing().is_some();
    match &found {
        // Writing through a link would overwrite somebody's files.
        Some(found) if !(if is_folder { found.is_dir() } else { found.is_file() }) => {
            return Err(Error::OutputTaken(partial.to_path_buf()));
        }
        // Another download has made it since we looked.
        Some(_) if past == Past::None => return Err(Error::OutputInUse(output.to_path_buf())),
        _ => {}
    }
    let Some(listing) = manifest.listing() else {
        let file = files::open_own(partial).to("create", partial)?;
        files::ensure_own(partial, &file)?;
        return Ok(Arc::new(PatchFile::writable(file, partial, lock()?)?));
    };
    if found.is_none() {
        // Its name is synced with the output's. Whatever goes wrong here is met again at once.
        partial.make_folder().ok();
    }
    let folder =
        PatchFolder::read_only(files::create_own_folder(partial)?, listing, lock()?, aside)?;
    folder.allow_writes(partial)?;
    if matches!(past, Past::Unknown | Past::Download { is_this_patch: false }) {
        folder.set_strays_aside()?;
    }
    Ok(Arc::new(folder))
}

fn locked(path: &Path, names: &Names) -> Result<Lock, Error> {
    names.lock(path)?.ok_or_else(|| Error::OutputInUse(names.output.to_path_buf()))
}

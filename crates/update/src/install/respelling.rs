//! A folder or a kept file that the new version only spells differently, on a disk that tells `Data` from `data`.
//!
//! It is renamed with whatever the player has in it, so that the game finds its saves, as it does on
//! a disk to which both names are one.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use super::changes::Changes;
use super::context::Install;
use super::disk::split_name;
use super::pace::Report;
use super::reading::{children, is_folder, is_present, metadata, walk};
use crate::Error;

/// Moves what is left in the old folders to the new ones. What finds its name taken stays, and the player is told.
pub(super) fn merge_folders(install: &mut Install, changes: &Changes) -> Result<(), Error> {
    let disk = install.disk;
    // Backwards, so that a folder comes after what it holds.
    for (old, new) in changes.merged.iter().rev() {
        if disk.reaches(&format!("{old}/"))? && disk.reaches(&format!("{new}/"))? {
            leave_folder(install, &disk.listed(old))?;
            merge(install, old, &disk.listed(old), &disk.listed(new))?;
        }
    }
    Ok(())
}

fn merge(install: &Install, path: &str, old: &Path, new: &Path) -> Result<(), Error> {
    for child in children(old)? {
        let name = child.file_name().unwrap_or_default();
        let (path, to) = (format!("{path}/{}", name.display()), new.join(name));
        if is_folder(&child)? && is_folder(&to)? {
            merge(install, &path, &child, &to)?;
        } else if !install.disk.try_rename(&child, &to)? {
            (install.pace.tell)(Report::Left { path });
        }
    }
    // The new names must be safe before the old ones are gone.
    install.disk.sync(new)?;
    install.disk.sync(old)?;
    install.disk.remove_if_empty(old)
}

/// Afterwards no scan finds the old paths, so the game's files must be out of them for good.
fn leave_folder(install: &mut Install, old: &Path) -> Result<(), Error> {
    install.disk.sync_aside()?;
    install.disk.sync_all(&walk(old)?.0.into_iter().collect())?;
    install.note_begun()
}

/// Where a folder, or else a file, lies under an old name, once its parent has the new spelling.
fn under_old_name(
    new: &Path,
    spellings: Option<&BTreeSet<String>>,
    is_a_folder: bool,
) -> Result<Option<PathBuf>, Error> {
    for old in spellings.into_iter().flatten().map(|old| new.with_file_name(split_name(old).1)) {
        if metadata(&old)?.is_some_and(|it| it.is_dir() == is_a_folder) {
            return Ok(Some(old));
        }
    }
    Ok(None)
}

/// Places the player's own file if that has an old name, and else the staged one. Whatever has the
/// name by now stays.
pub(super) fn place_kept(
    install: &mut Install,
    path: &str,
    changes: &Changes,
) -> Result<bool, Error> {
    let (disk, new) = (install.disk, install.disk.listed(path));
    if !is_present(&new)? {
        let own = under_old_name(&new, changes.respelled.get(path), false)?;
        if own.is_some() {
            install.note_begun()?;
        }
        disk.try_rename(&own.unwrap_or_else(|| disk.staged(path)), &new)?;
    }
    Ok(!is_folder(&new)?)
}

/// Makes a folder, of the old one if that is still there. Returns false if the name is taken.
pub(super) fn place_folder(
    install: &mut Install,
    path: &str,
    changes: &Changes,
) -> Result<bool, Error> {
    let (disk, new, spellings) =
        (install.disk, install.disk.listed(path), changes.respelled.get(path));
    // The folder has come along with its parent.
    if spellings.is_some() && is_folder(&new)? {
        return Ok(true);
    }
    if let Some(old) = under_old_name(&new, spellings, true)? {
        return leave_folder(install, &old).and_then(|()| disk.try_rename(&old, &new));
    }
    // A folder that the build leaves empty may be the player's own link to anywhere.
    let leads_to_a_folder =
        |it: &PathBuf| patchswarm_runtime::files::is_folder(it).unwrap_or(false);
    let link = under_old_name(&new, spellings, false)?.filter(leads_to_a_folder);
    match link.filter(|_| install.build().inside(path).is_empty()) {
        Some(link) => install.note_begun().and_then(|()| disk.try_rename(&link, &new)),
        None => disk.make_folder(&new),
    }
}

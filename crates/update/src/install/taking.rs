//! Takes a pak out of the game, to be rewritten in place.
//!
//! It reaches the stage only once it has been hashed out of the player's reach. So whatever a crash
//! leaves in the stage is the game's, and whatever it leaves unjudged is still looked at.

use std::path::Path;

use patchswarm_runtime::files::FileContext;

use super::disk::Disk;
use super::found::{self, Found, FoundFile};
use super::mapping;
use super::pace::Pace;
use super::reading::{self, is_present};
use crate::Error;
use crate::platform::{SOME_PROGRAM, Sight};

/// Returns false if the file is no longer `old`, and fails if it is in use.
pub(super) fn take(
    disk: &Disk,
    path: &str,
    old: &FoundFile,
    piece_len: u32,
) -> Result<bool, Error> {
    let (listed, unjudged, staged) = (disk.listed(path), disk.unjudged(path), disk.staged(path));
    let in_use = |user| Error::FileInUse { path: listed.clone(), user };
    // A power cut in a rename may leave both names.
    for (from, to) in [(&unjudged, &staged), (&listed, &staged), (&listed, &unjudged)] {
        if are_one_file(from, to)? {
            disk.remove(to)?;
        }
    }
    // If an earlier run moved it, the commit deals with whatever has taken its place.
    if !is_present(&staged)? {
        if !is_present(&unjudged)? {
            let is_file = reading::metadata(&listed)?.is_some_and(|found| found.is_file());
            if !is_file || !disk.take_out(path)? {
                return Ok(false);
            }
        }
        if let Some((_, user)) = disk.lasting_users(&[unjudged.clone()].into())?.pop_first() {
            return Err(in_use(user));
        }
        match found::hashed(&unjudged, old.len, piece_len, &Pace::unwatched())? {
            Some(Found::File(now)) if now.pieces == old.pieces && now.is_rewritable => {}
            _ => return Ok(false),
        }
        if disk.sight == Sight::AllButMappings {
            disk.sync_way_to(unjudged.parent().unwrap_or(disk.root()))?;
            sync_folders(disk, [&listed])?;
            if mapping::is_mapped(disk, path, old.len)? {
                return Err(in_use(SOME_PROGRAM.into()));
            }
        }
        disk.rename(&unjudged, &staged)?;
    }
    sync_folders(disk, [&staged, &unjudged, &listed])?;
    Ok(true)
}

/// Undoes [`take`], however far that came, unless something else is at the path by now.
pub(super) fn put_back(disk: &Disk, path: &str) -> Result<(), Error> {
    let listed = disk.listed(path);
    for from in [disk.unjudged(path), disk.staged(path)] {
        if is_present(&from)? && disk.reaches(path)? && disk.try_rename(&from, &listed)? {
            sync_folders(disk, [&listed, &from])?;
        }
    }
    Ok(())
}

/// In this order, since a file's new name must be safe before its old one is gone.
fn sync_folders<const N: usize>(disk: &Disk, paths: [&Path; N]) -> Result<(), Error> {
    for folder in paths.into_iter().filter_map(Path::parent) {
        if reading::is_folder(folder)? {
            disk.sync(folder)?;
        }
    }
    Ok(())
}

fn are_one_file(path: &Path, other: &Path) -> Result<bool, Error> {
    let is_file = |path| reading::metadata(path).map(|it| it.is_some_and(|found| found.is_file()));
    Ok(is_file(path)?
        && is_file(other)?
        && same_file::is_same_file(path, other).to("read", path)?)
}

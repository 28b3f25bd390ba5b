//! Takes paks out of the game, to be rewritten in place.
//!
//! Each reaches the stage only once it has been hashed out of the player's reach. So whatever a crash
//! leaves in the stage is the game's, and whatever it leaves unjudged is still looked at.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use patchswarm_runtime::files::FileContext;

use super::disk::Disk;
use super::found::{self, Found, FoundFile, Trusted};
use super::mapping;
use super::pace::{Pace, Phase};
use super::reading::{self, is_present};
use crate::Error;
use crate::platform::{SOME_PROGRAM, Sight};

/// Returns false if a file is no longer what the scan found, and fails if one is in use. They
/// are taken together, since it is slow to look for a file's users, or to sync a folder.
pub(super) fn take(
    disk: &Disk,
    (paks, trusted): (&[(&str, &FoundFile)], &Trusted),
    piece_len: u32,
    pace: &Pace,
) -> Result<bool, Error> {
    let mut unjudged = BTreeMap::new();
    for &(path, old) in paks {
        drop_second_names(disk, path)?;
        // If an earlier run moved it, the commit deals with whatever has taken its place.
        if is_present(&disk.staged(path))? {
            continue;
        }
        if !is_present(&disk.unjudged(path))? {
            let is_file = reading::metadata(&disk.listed(path))?.is_some_and(|it| it.is_file());
            if !is_file || !disk.take_out(path)? {
                return Ok(false);
            }
        }
        unjudged.insert(disk.unjudged(path), (path, old));
    }
    let in_use = |path, user| Error::FileInUse { path: disk.listed(path), user };
    if let Some((file, user)) =
        disk.lasting_users(&unjudged.keys().cloned().collect(), pace)?.pop_first()
    {
        return Err(in_use(unjudged[&file].0, user));
    }
    for (file, &(path, old)) in &unjudged {
        let mut now = match found::look(file)? {
            Some(Found::File(now)) if now.len == old.len && now.is_rewritable => {
                Arc::unwrap_or_clone(now)
            }
            _ => return Ok(false),
        };
        if let Some(pieces) = trusted.get(path).filter(|_| now.inherit_after_a_move(old)) {
            now.pieces.clone_from(pieces);
        } else {
            disk.guards.add(&disk.place(file), old.len, disk.staged(path));
        }
        let pace = pace.untold();
        found::hash_files(
            vec![(file.clone(), &mut now)],
            piece_len,
            &pace.start(Phase::Checking, 0),
        )?;
        if now.pieces != old.pieces {
            return Ok(false);
        }
        if disk.sight == Sight::AllButMappings {
            disk.sync_way_to(file.parent().unwrap_or(disk.root()))?;
            sync_folders(disk, [disk.listed(path)])?;
            if mapping::is_mapped(disk, path, old.len)? {
                return Err(in_use(path, SOME_PROGRAM.into()));
            }
        }
    }
    // Only now, since those syncs would make an earlier pak's old name go before its new one is safe.
    for (file, &(path, _)) in &unjudged {
        disk.rename(file, &disk.staged(path))?;
    }
    let places = [Disk::staged, Disk::unjudged, Disk::listed].into_iter();
    sync_folders(disk, places.flat_map(|place| paks.iter().map(move |pak| place(disk, pak.0))))?;
    Ok(true)
}

/// A power cut in a rename may leave both names.
fn drop_second_names(disk: &Disk, path: &str) -> Result<(), Error> {
    let (listed, unjudged, staged) = (disk.listed(path), disk.unjudged(path), disk.staged(path));
    for (from, to) in [(&unjudged, &staged), (&listed, &staged), (&listed, &unjudged)] {
        if are_one_file(from, to)? {
            disk.remove(to)?;
        }
    }
    Ok(())
}

/// Undoes [`take`], however far that came, unless something else is at the path by now.
pub(super) fn put_back(disk: &Disk, path: &str, old: &FoundFile) -> Result<(), Error> {
    let (listed, staged) = (disk.listed(path), disk.staged(path));
    if reading::metadata(&staged)?.is_some_and(|found| found.len() > old.len) {
        disk.open(&staged, old.len)?;
        disk.sync(&staged)?;
    }
    for from in [disk.unjudged(path), staged] {
        if is_present(&from)? && disk.reaches(path)? && disk.try_rename(&from, &listed)? {
            sync_folders(disk, [listed.clone(), from])?;
        }
    }
    Ok(())
}

/// In this order, since a file's new name must be safe before its old one is gone.
fn sync_folders(disk: &Disk, paths: impl IntoIterator<Item = PathBuf>) -> Result<(), Error> {
    let mut synced = BTreeSet::new();
    for path in paths {
        let folder = path.parent().unwrap_or(disk.root());
        if synced.insert(folder.to_owned()) && reading::is_folder(folder)? {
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

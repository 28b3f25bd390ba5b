//! Finds out what would stop a commit halfway, before anything is fetched or changed.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Instant;

use patchswarm_runtime::files::FileContext;

use super::changes::Changes;
use super::context::Install;
use super::disk::{Disk, SET_ASIDE, UNJUDGED, split_name};
use super::found::Found;
use super::ownership::Fate;
use super::pace::Pace;
use super::reading::{check_readable, children, is_folder, is_present, metadata, open};
use super::scan::{Earlier, Presume, Scan};
use crate::format::Kind;
use crate::{Error, platform};

pub(super) fn check(changes: &Changes, scan: &Scan) -> Result<(), Error> {
    let disk = scan.disk;
    for path in changes.placed.iter().filter(|it| it.kind == Kind::Folder).map(|it| &it.path) {
        // The player has moved a folder to another disk, perhaps with saves in it.
        if matches!(scan.installed.get(path), Some(Found::Link(_)))
            && changes.cleared[path] != Fate::Delete
        {
            return Err(Error::InTheWay(disk.listed(path)));
        }
    }
    if let Some((_, theirs)) =
        changes.strangers(scan)?.into_iter().find(|it| !changes.junk.contains(&it.0))
    {
        return Err(Error::InTheWay(theirs));
    }
    check_folders(changes, disk)?;
    for path in changes.vacated.iter().chain(&changes.junk) {
        check_movable(&disk.listed(path))?;
        // The file is hashed once it has been moved, and the search for its users does not open it.
        if scan.installed.get(path).is_some_and(Found::has_other_names) {
            open(&disk.listed(path)).to("read", &disk.listed(path))?;
        }
    }
    check_respelling(changes, disk)?;
    match changes.placed.iter().find(|entry| matches!(entry.kind, Kind::Link { .. })) {
        Some(link) if !can_link(disk)? => Err(Error::NoLinks(disk.listed(&link.path))),
        _ => Ok(()),
    }
}

/// Reads only the files that have changed since they were verified.
pub(super) fn check_by_the_record(install: &Install) -> Result<(), Error> {
    if install.record.state.held().is_none() {
        return Ok(());
    }
    let mut scan = install.look_knowing(Presume::AllForAPlan, Earlier::default())?;
    scan.staged.clear();
    let scan = scan.hash()?;
    check(&Changes::find(install, &scan)?, &scan)
}

/// Each folder in which a name changes must take the change, and then a sync.
fn check_folders(changes: &Changes, disk: &Disk) -> Result<(), Error> {
    let parent = |path: &str| disk.listed(split_name(path).0);
    let ours = [disk.own(SET_ASIDE), disk.own(UNJUDGED), disk.stage()];
    let ours = ours.into_iter().filter(|_| !changes.is_empty());
    let leaving = changes.vacated.iter().chain(changes.cleared.keys());
    let left: BTreeSet<_> = leaving.map(|it| parent(it)).chain(ours.clone()).collect();
    check_readable(disk.root())?;
    for folder in changes.paths().map(parent).chain(ours).collect::<BTreeSet<_>>() {
        if is_folder(&folder)? {
            check_folder(disk, &folder, left.contains(&folder))?;
        }
    }
    Ok(())
}

/// For a folder that gains a name, or that `is_left` by one.
fn check_folder(disk: &Disk, folder: &Path, is_left: bool) -> Result<(), Error> {
    check_readable(folder)?;
    if !platform::can_write_in(folder).to("read", folder)?
        || (is_left && !platform::can_change(folder).to("read", folder)?)
    {
        return Err(Error::ReadOnly(folder.into()));
    }
    match platform::are_on_one_mount(&disk.place(&disk.own("")), &disk.place(folder))
        .to("read", folder)?
    {
        true => Ok(()),
        false => Err(Error::OtherDisk(folder.into())),
    }
}

/// Fails if one of the [renames](super::respelling) would.
fn check_respelling(changes: &Changes, disk: &Disk) -> Result<(), Error> {
    for (new, spellings) in &changes.respelled {
        // An earlier run may have renamed the parent. With the same name, a path only comes along with that.
        let (parent, name) = new.split_at(new.len() - split_name(new).1.len());
        let renamed = spellings.iter().filter(|old| split_name(old).1 != name);
        for old in renamed.flat_map(|old| [format!("{parent}{}", split_name(old).1), old.clone()]) {
            if disk.reaches(&old)? && is_present(&disk.listed(&old))? {
                check_movable(&disk.listed(&old))?;
                check_folder(disk, &disk.listed(split_name(&old).0), true)?;
                check_all_readable(&disk.listed(&old))?;
            }
        }
    }
    for (old, new) in &changes.merged {
        check_movable(&disk.listed(old))?;
        check_all_readable(&disk.listed(old))?;
        check_merge(disk, &disk.listed(old), &disk.listed(new))?;
    }
    Ok(())
}

fn check_merge(disk: &Disk, old: &Path, new: &Path) -> Result<(), Error> {
    let held = children(old)?;
    check_readable(new)?;
    if !held.is_empty() {
        check_folder(disk, old, true)?;
        check_folder(disk, new, false)?;
    }
    for child in held {
        let to = new.join(child.file_name().unwrap_or_default());
        check_movable(&child)?;
        match (is_folder(&child)?, is_folder(&to)?) {
            (true, true) => check_merge(disk, &child, &to)?,
            // A folder that gets another parent is written to.
            (true, false) => check_folder(disk, &child, false)?,
            _ => {}
        }
    }
    Ok(())
}

/// If this is a folder, it and all below it are synced before they are left.
fn check_all_readable(path: &Path) -> Result<(), Error> {
    if !is_folder(path)? {
        return Ok(());
    }
    check_readable(path)?;
    children(path)?.iter().try_for_each(|child| check_all_readable(child))
}

/// To be asked once the disk is known to have modes.
pub(super) fn check_markable(changes: &Changes, disk: &Disk) -> Result<(), Error> {
    for path in changes.marked.iter().map(|(path, _)| disk.listed(path)) {
        if metadata(&path)?.is_some_and(|found| !platform::has_owners_rights(&found))
            || !platform::can_change(&path).to("read", &path)?
        {
            return Err(Error::ReadOnly(path));
        }
    }
    Ok(())
}

/// A game that is running must not have its files changed under it.
pub(super) fn check_unused(changes: &Changes, Scan { disk, pace, .. }: &Scan) -> Result<(), Error> {
    check_paths_unused(disk, pace, changes.vacated.iter().map(String::as_str))?;
    // On Windows a program can keep a folder from being synced, as a dropped one is once its files have left.
    let mut dropped = BTreeSet::new();
    for path in changes.cleared.keys().filter(|_| cfg!(windows)) {
        dropped.extend(disk.reaches(&format!("{path}/"))?.then(|| disk.listed(path)));
    }
    disk.sync_all(&dropped)
}

pub(super) fn check_paths_unused<'p>(
    disk: &Disk,
    pace: &Pace,
    paths: impl Iterator<Item = &'p str>,
) -> Result<(), Error> {
    let (mut users, since) =
        (disk.users(&paths.map(|path| disk.listed(path)).collect(), pace)?, Instant::now());
    while !users.is_empty() && since.elapsed() < disk.scanners_look {
        pace.go_on()?;
        std::thread::sleep(disk.scanners_look / 40);
        users = (disk.find_users)(&users.into_keys().collect())?;
    }
    users.pop_first().map_or(Ok(()), |(path, user)| Err(Error::FileInUse { path, user }))
}

fn can_link(disk: &Disk) -> Result<bool, Error> {
    let trial = disk.clear_trial()?;
    match disk.make_link(&trial, "nowhere", false) {
        Err(error) if error.is_unsupported() => {}
        made => _ = made?,
    }
    let is_made = is_present(&trial)?;
    disk.remove(&trial).map(|()| is_made)
}

fn check_movable(path: &Path) -> Result<(), Error> {
    let can_move =
        platform::can_move(path).to("read", path)? && !platform::is_stuck(path).to("read", path)?;
    if can_move { Ok(()) } else { Err(Error::Immovable(path.into())) }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_file_that_is_open_for_a_moment_is_asked_about_again() {
        static LOOKS: AtomicUsize = AtomicUsize::new(0);
        let folder = tempfile::tempdir().unwrap();
        let mut disk = Disk::new(folder.path()).unwrap();
        disk.find_users = |paths| {
            let is_open = LOOKS.fetch_add(1, Ordering::SeqCst) < 2;
            Ok(paths
                .iter()
                .filter(|_| is_open)
                .map(|it| (it.clone(), "a scanner".into()))
                .collect())
        };
        for (patience_s, is_refused) in [(0, true), (10, false)] {
            LOOKS.store(0, Ordering::SeqCst);
            disk.scanners_look = Duration::from_secs(patience_s);
            let checked = check_paths_unused(&disk, &Pace::unwatched(), ["game.exe"].into_iter());
            assert_eq!(matches!(checked, Err(Error::FileInUse { .. })), is_refused);
        }
    }
}

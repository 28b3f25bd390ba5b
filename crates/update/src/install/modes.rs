//! Executable bits: whether the disk has any, and which of them the player has set.
//!
//! A build that was made on Windows has no such marks, and its players must set them.

use std::collections::BTreeSet;

use patchswarm_runtime::files::FileContext;
use patchswarm_trust::folded;

use super::context::Install;
use super::disk::Disk;
use super::reading::is_present;
use super::scan::Scan;
use super::state::{Commit, Intent};
use crate::format::{Build, Entry, Kind};
use crate::{Error, platform};

/// Kept while the install is on a disk that has no modes, such as exFAT. The note names the kind of file
/// system, so that it lapses when the install is copied to another.
const MODELESS: &str = "modeless";

/// Tries whether this disk can mark one file as a program and another not. The answer is kept
/// for `verify`, which writes nothing.
pub(super) fn learn(disk: &Disk) -> Result<bool, Error> {
    if cfg!(windows) {
        return Ok(false);
    }
    let trial = disk.clear_trial()?;
    disk.open(&trial, 0)?;
    let has_modes = disk.set_executable(&trial, true)? && disk.set_executable(&trial, false)?;
    disk.remove(&trial)?;
    if has_modes && is_present(&disk.own(MODELESS))? {
        disk.forget(MODELESS)?;
    } else if !has_modes && recall_modes(disk)? {
        disk.keep(MODELESS, &file_system_kind(disk)?)?;
    }
    Ok(has_modes)
}

/// What [`learn`] last found.
pub(super) fn recall_modes(disk: &Disk) -> Result<bool, Error> {
    Ok(disk.recall(MODELESS)? != Some(file_system_kind(disk)?))
}

fn file_system_kind(disk: &Disk) -> Result<u64, Error> {
    Ok(platform::file_system_kind(disk.root()).to("read", disk.root())?)
}

/// The paths, folded, of the game's files that are executable though no build says so.
pub(super) fn made_runnable(install: &Install, scan: &Scan) -> BTreeSet<String> {
    let state = &install.record.state;
    let mut builds = if state.is_unrecorded() { install.versions() } else { state.builds() };
    builds.extend(install.record.leftovers.iter().chain([install.build()]));
    let noted = state.commit().into_iter().flat_map(|it| it.runnable.clone());
    noted.chain(runnable_despite(&builds, scan).into_iter().map(folded)).collect()
}

/// The player's executable files that this release is the first to mark, folded.
pub(super) fn marked_by_the_player_first(install: &Install, scan: &Scan) -> Vec<String> {
    let mut paths = runnable_despite(&install.record.state.builds(), scan);
    if install.record.state.is_unrecorded() {
        // Any older version may be the one that the game turns back to.
        paths.extend(install.versions().iter().flat_map(|&it| runnable_despite(&[it], scan)));
    }
    paths.retain(|it| install.build().find(it).and_then(mark) == Some(true));
    paths.into_iter().map(folded).collect()
}

/// The programs that an untouched commit may have placed before the player edited them. Their bits are not the player's.
pub(super) fn edited_programs<'i>(
    commit: &Commit,
    intent: &'i Intent,
    scan: &Scan,
) -> Vec<&'i str> {
    let earlier = Vec::from_iter(commit.earlier());
    let is_edited_program = |path: &&str| {
        commit.to.build.find(path).and_then(mark) == Some(true)
            && scan.file(path).is_some_and(|it| it.executable == Some(true))
            && !commit.runnable.contains(&folded(path))
            && !scan.entries_at(path, &earlier).any(|it| scan.installed[*path].is(it))
    };
    intent.listable().map(|it| &*it.path).filter(is_edited_program).collect()
}

/// For a game that turns back to this `build`. A bit that stayed would later be taken for the player's.
pub(super) fn put_back(build: &Build, commit: &Commit, scan: &Scan) -> Result<(), Error> {
    let (disk, begun) = (scan.disk, Vec::from_iter(commit.begun()));
    for entry in build.entries().iter().filter(|it| !scan.is_the_players(it)) {
        let path = scan.spelled(&entry.path);
        if let Some((executable, found)) = mark(entry).zip(scan.installed.get(path))
            && !found.has_mode_of(entry)
            && (executable || !commit.runnable.contains(&folded(path)))
            && !found.has_other_names()
            && scan.entries_at(path, &begun).any(|it| found.is(it) && found.has_mode_of(it))
            && disk.reaches(path)?
            && disk.set_executable(&disk.listed(path), executable)?
        {
            disk.sync(&disk.listed(path))?;
        }
    }
    Ok(())
}

/// The files that are executable, though they are listed and none of these builds says so.
fn runnable_despite<'s>(builds: &[&Build], scan: &'s Scan) -> Vec<&'s str> {
    let is_unmarked =
        |path: &&str| scan.entries_at(path, builds).filter_map(mark).max() == Some(false);
    let files = scan.installed.iter().filter_map(|(path, it)| Some((&**path, it.as_file()?)));
    files.filter(|it| it.1.executable == Some(true)).map(|it| it.0).filter(is_unmarked).collect()
}

fn mark(entry: &Entry) -> Option<bool> {
    if let Kind::File { executable, .. } = entry.kind { Some(executable) } else { None }
}

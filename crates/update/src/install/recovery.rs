//! Clears up after a run that was cut short, and takes its update back where the game can be played without it.

use std::collections::BTreeSet;

use patchswarm_runtime::files::{self, FileContext};

use super::context::Install;
use super::download::Supply;
use super::found::{self, Trusted};
use super::judging::{judge, strays};
use super::planner::Finding;
use super::reading::{is_folder, is_present};
use super::rewrite::Rewrite;
use super::scan::Scan;
use super::state::{Commit, Held, Progress, Record, Start, State, Times, Was};
use super::{aside, migrate, modes, obstacles, parking};
use crate::Error;
use crate::format::{Build, Entry, Kind};

/// Before a run looks at the game.
pub(super) fn recover(install: &mut Install, supply: &mut dyn Supply) -> Result<(), Error> {
    let disk = install.disk;
    if !install.record.state.is_unrecorded()
        && let Err(error) = install.record.repair(disk)
    {
        tracing::warn!(%error, "the record of what is installed is kept only once");
    }
    // Another release's rewrite is given up unasked, since this run cannot learn whether that is withdrawn.
    if !install.is_committing() {
        give_up_rewrite(install)?;
    }
    if let Some(rewrite) = Rewrite::unfinished(disk)? {
        finish_rewrite(install, &rewrite, supply)?;
    }
    migrate::unpack_download(disk, install.manifest())?;
    aside::judge_taken(install)?;
    let has_only_added = |it: &Commit| it.only_adds() && it.earlier().next().is_some();
    if !install.is_committing() {
        if install.record.state.intent().is_some() {
            take_back_if_untouched(install)?;
        }
        put_back_staged(install)?;
    } else if install.record.state.half_done().is_some_and(has_only_added)
        && !is_confirmed_promptly(install, supply)?
    {
        turn_back(install)?;
    }
    parking::take_the_stage(install)
}

/// Otherwise a game that could be played must not stay on record as half updated while the update waits.
fn is_confirmed_promptly(install: &Install, supply: &mut dyn Supply) -> Result<bool, Error> {
    match install.pace.wait_for(|| supply.prompt_clearance()) {
        Err(Error::ChannelExpired | Error::Runtime(patchswarm_runtime::Error::Unconfirmed)) => {
            Ok(false)
        }
        cleared => cleared.map(|_| true),
    }
}

/// Unless the rewrite has taken a pak from the game.
fn give_up_rewrite(Install { disk, record, .. }: &Install) -> Result<(), Error> {
    match Rewrite::unfinished(disk)? {
        // No update leaves a journal beside such a record. The player has put a backup over the game.
        Some(_) if record.state.held().is_some() => Rewrite::abandon(disk),
        Some(rewrite) if rewrite.has_spared_the_game(disk)? => rewrite.give_up(disk),
        _ => Ok(()),
    }
}

/// A journal too is written before anything changes, so its first change may be still to come.
fn finish_rewrite(
    install: &mut Install,
    rewrite: &Rewrite,
    supply: &mut dyn Supply,
) -> Result<(), Error> {
    let Install { disk, pace, .. } = *install;
    if rewrite.has_spared_the_game(disk)? {
        let is_partial = install.record.state.intent().is_none() && {
            let scan = install.scan_for(install.build())?;
            judge(install, &scan)? == Finding::Partial
        };
        if !is_partial && !is_confirmed_promptly(install, supply)? {
            return rewrite.give_up(disk);
        }
    }
    obstacles::check_paths_unused(disk, pace, rewrite.paths())?;
    rewrite.finish(disk, &Trusted::new(), pace).map(drop)
}

/// If another release's update is partial, its finished files are put where it meant them
/// to be. One of them may be the only copy of a pak, from which this release has a delta.
fn put_back_staged(Install { disk, pace, record, .. }: &Install) -> Result<(), Error> {
    let Some(Commit { to, progress: Progress::Begun, .. }) = record.state.commit() else {
        return Ok(());
    };
    for entry in to.build.entries().iter().filter(|it| matches!(it.kind, Kind::File { .. })) {
        let (staged, listed) = (disk.staged(&entry.path), disk.listed(&entry.path));
        if !is_present(&staged)? || !disk.reaches(&entry.path)? || is_present(&listed)? {
            continue;
        }
        disk.sync(&staged)?;
        files::forget_cached(&staged).to("read", &staged)?;
        if found::holds(&staged, entry, to.build.piece_len(), pace)?
            && disk.try_rename(&staged, &listed)?
        {
            disk.sync(listed.parent().unwrap_or(disk.root()))?;
        }
    }
    Ok(())
}

/// For a commit that is not to go on, whichever release's it is. A partial update stays as it is.
pub(super) fn turn_back(install: &mut Install) -> Result<(), Error> {
    give_up_rewrite(install)?;
    if Rewrite::unfinished(install.disk)?.is_some() {
        return Ok(());
    }
    aside::judge_taken(install)?;
    match take_back_if_untouched(install)? {
        Some((Finding::Whole(build), scan)) => return_to(install, &build, &scan),
        _ => Ok(()),
    }
}

fn take_back_if_untouched<'a>(
    install: &mut Install<'a>,
) -> Result<Option<(Finding, Scan<'a>)>, Error> {
    let Some(commit) = install.record.state.commit() else { return Ok(None) };
    let scan = install.scan_for(&commit.to.build)?;
    let finding = judge(install, &scan)?;
    if finding == Finding::Untouched {
        take_back(install, &scan)?;
    }
    Ok(Some((finding, scan)))
}

/// For an untouched game. Says whether a folder was made again, which makes the scan untrue.
pub(super) fn take_back(install: &mut Install, scan: &Scan) -> Result<bool, Error> {
    let Record { state, leftovers } = &install.record;
    let Some((commit, intent)) = state.commit().zip(state.intent()) else { return Ok(false) };
    // Nothing shows whether the update has removed an empty folder.
    let emptied =
        Vec::from_iter(intent.listable().filter(|it| it.was == Was::Folder).map(|it| &*it.path));
    let is_remade = make_folders(scan, &emptied)?;

    let mut leftovers = leftovers.clone();
    let strays = [strays(commit, intent, scan), modes::edited_programs(commit, intent, scan)];
    let strays = commit.to.build.part(strays.concat())?;
    leftovers.extend(strays.filter(|it| !leftovers.contains(it)));
    let mut state = commit.clone().taken_back(intent.last.clone());
    if let State::Holds(held) = &mut state {
        held.times = times_as_scanned(held, scan)?;
    }
    install.set_record(Record { state, leftovers }).map(|()| is_remade)
}

/// Removes what the unfinished releases have added to this `build`.
fn return_to(install: &mut Install, build: &Build, scan: &Scan) -> Result<(), Error> {
    let Some(commit) = install.record.state.commit().cloned() else { return Ok(()) };
    let mut added = BTreeSet::new();
    for (other, entry) in
        commit.begun().flat_map(|it| it.entries().iter().map(move |entry| (it, entry)))
    {
        let path = scan.spelled(&entry.path);
        let has_a_folders_place =
            |it: &Entry| it.kind == Kind::Folder && entry.kind != Kind::Folder;
        if scan.entry_at(path, build).is_none_or(has_a_folders_place) && scan.holds(entry, other)? {
            added.insert(path);
        }
    }
    // Backwards, so that a folder comes after what it holds.
    added.iter().rev().try_for_each(|path| aside::clear_path(scan, path).map(drop))?;
    aside::judge_taken(install)?;
    modes::put_back(build, &commit, scan)?;
    // A whole build may lack its empty folders. Only a record would let a later update clear those away again.
    let is_held = install.record.state.last_held().is_some_and(|it| it.build == *build);
    let folders =
        build.entries().iter().filter(|it| is_held && it.kind == Kind::Folder).map(|it| &*it.path);
    let gone = Vec::from_iter(folders.filter(|it| !scan.has_folder(scan.spelled(it))));
    make_folders(scan, &gone)?;

    let mut leftovers = install.record.leftovers.clone();
    let state = match commit.from {
        Start::Held(held) if held.build == *build => {
            State::Holds(Held { times: times_as_scanned(&held, scan)?, ..held })
        }
        // No record names that version. Files of the one that was on record may be beside it.
        Start::Held(held) => {
            leftovers.extend(held.build.part(held.build.paths_not_in(build))?);
            State::Unrecorded(Some(held.version))
        }
        Start::Like(_) => State::Unrecorded(None),
    };
    install.set_record(Record { state, leftovers })
}

/// Makes those of these folders whose names are free, and says whether there were any. Then it syncs all folders,
/// since a killed run may have put a file back.
fn make_folders(scan: &Scan, wanted: &[&str]) -> Result<bool, Error> {
    let (disk, mut folders, mut has_made_any) = (scan.disk, BTreeSet::new(), false);
    for &path in wanted {
        let is_free = disk.reaches(path)? && !is_present(&disk.listed(path))?;
        has_made_any |= is_free && disk.make_folder(&disk.listed(path))?;
    }
    for path in scan.folders().chain(wanted.iter().copied()).chain([""]) {
        if disk.reaches(path)? && is_folder(&disk.listed(path))? {
            folders.insert(disk.listed(path));
        }
    }
    disk.sync_all(&folders).map(|()| has_made_any)
}

/// A game in which a run has seen corruption is no longer called ready, however that run ends.
pub(super) fn note_times(install: &mut Install, scan: &Scan) -> Result<(), Error> {
    let state = &install.record.state;
    let Some(held) = state.playable() else { return Ok(()) };
    let times = times_as_scanned(held, scan)?;
    if times == held.times {
        return Ok(());
    }
    let held = Held { times, ..held.clone() };
    install.set_state(match state.commit().cloned() {
        Some(it) => State::Committing(Box::new(Commit { from: Start::Held(held), ..it })),
        None => State::Holds(held),
    })
}

/// The time of each file that the scan found right, and none for those that it found wrong.
/// A file that is absent, or behind a link, keeps its time.
fn times_as_scanned(Held { build, times, .. }: &Held, scan: &Scan) -> Result<Times, Error> {
    let (mut times, mut unsynced) = (times.clone(), BTreeSet::new());
    times.resize(build.entries().len(), None);
    let files =
        build.entries().iter().zip(&mut times).filter(|it| matches!(it.0.kind, Kind::File { .. }));
    for (entry, time) in files {
        let Some(file) = scan.file(scan.spelled(&entry.path)) else { continue };
        // Pieces of another length cannot be compared, and the game is not hashed twice for that.
        if build.piece_len() != scan.piece_len && file.time() == *time {
            continue;
        }
        let is_right = scan.holds(entry, build)?;
        if is_right && file.time() != *time {
            unsynced.insert(scan.disk.listed(&entry.path));
        }
        *time = file.time().filter(|_| is_right);
    }
    // Those files may have been copied here a moment ago.
    scan.disk.sync_all(&unsynced).map(|()| times)
}

//! Announces a commit, and tells afterwards what one that was cut short has done to the game.
//!
//! The state says "committing" before the first change, so it may say so of a game that is untouched.
//! Such a game can be played, and a withdrawal must still keep the release out. So it must if the
//! player has put an earlier version back.
//!
//! The player may have done anything since. So only the paths that the update was to change count,
//! and there only what the update would have left: something of the release, or an old file that
//! has reached the updater's folder.
//!
//! A game that the player has deleted is no partial update. But a rewrite takes its paks out of the folder, and a
//! small game may have nothing else. Where the disk cannot tell who emptied the folder, the update is finished,
//! unless its release is known to be withdrawn.

use std::collections::BTreeSet;

use patchswarm_trust::PatchId;

use super::changes::Changes;
use super::context::Install;
use super::disk::SET_ASIDE;
use super::download::Supply;
use super::found::{Found, FoundFile};
use super::modes;
use super::notes::Note;
use super::ownership::{Fate, earlier_builds};
use super::pace::Report;
use super::permit::{Permit, Seen};
use super::planner::{Finding, Goal};
use super::reading::is_present;
use super::rewrite::Rewrite;
use super::scan::Scan;
use super::state::{Commit, Intent, Planned, Progress, State, Target, Was};
use super::web_place::WebPlace;
use crate::Error;
use crate::format::{Build, Entry};

/// The note that names the last release whose commit could leave the folder with no file of the game.
pub(super) const EMPTYING: &str = "emptying";

/// To be called before the first change to the game. The state then lists both the old paths and
/// the new, so that whichever release comes next can clear up after this one. `paks` are rewritten first.
pub(super) fn announce(
    install: &mut Install,
    _: Permit,
    Seen { scan, changes, .. }: &Seen,
    paks: &BTreeSet<&str>,
) -> Result<(), Error> {
    let state = &install.record.state;
    let mut commit = match state.commit().filter(|_| install.is_committing()) {
        Some(commit) => commit.clone(),
        None => {
            let to = Target {
                version: install.version(),
                build: install.build().clone(),
                manifest: None,
            };
            let like = earlier_builds(install, scan).into_iter().cloned().collect();
            state.clone().announce(to, intent(install, changes, scan)?, like)
        }
    };
    // The folder has changed since, and the intent would hide what this plan does to it.
    if commit.only_adds() && changes.paths().any(|path| scan.installed.contains_key(path)) {
        commit.progress = Progress::Begun;
    }
    if let Progress::Announced(Intent { paths, .. }) = &mut commit.progress {
        paths.iter_mut().filter(|it| paks.contains(&*it.path)).for_each(|it| it.was = Was::Pak);
    }
    let place = install.wishes.fetched_from.clone().or(commit.to.manifest.take().map(|it| it.0));
    commit.to.manifest = Some((place.unwrap_or(WebPlace::NOWHERE), install.manifest().to_bytes()));
    if install.record.state.half_done().is_none() && commit.extended().is_none() {
        (install.pace.tell)(Report::Changing);
        // A launcher that has just started the game has stopped the update.
        if install.pace.controls.is_stopped() {
            return Err(Error::Stopped);
        }
    }
    if may_empty_the_folder(install.build(), changes, paks, scan) {
        install.disk.keep(EMPTYING, &install.id())?;
    }
    commit.runnable.extend(changes.runnable.iter().map(|path| patchswarm_trust::folded(path)));
    commit.runnable.extend(modes::marked_by_the_player_first(install, scan));
    install.set_state(State::Committing(Box::new(commit)))
}

fn intent(install: &Install, changes: &Changes, scan: &Scan) -> Result<Intent, Error> {
    let planned = |path: &str| {
        let was = match scan.installed.get(path) {
            None => Was::Nothing,
            Some(Found::Folder) => Was::Folder,
            _ if changes.cleared.get(path) == Some(&Fate::SetAside) => Was::Theirs,
            _ => Was::Other,
        };
        Planned { path: path.into(), was, nearness: nearness(path, install.build(), scan) }
    };
    let (last, aside) = (install.record.state.version().cloned(), install.disk.unused_aside()?);
    Ok(Intent { last, aside, paths: changes.paths_and_modes().map(planned).collect() })
}

fn may_empty_the_folder(
    build: &Build,
    changes: &Changes,
    paks: &BTreeSet<&str>,
    scan: &Scan,
) -> bool {
    let is_swapped = |path: &str| {
        scan.file(path).is_some() && !paks.contains(path) && !changes.cleared.contains_key(path)
    };
    // Swapped files are away one at a time.
    changes.placed.iter().filter(|it| is_swapped(&it.path)).count() <= 1
        && !build.leaves().any(|it| !scan.kept.contains(&it.path) && scan.has(it))
        && !is_bare(scan)
}

/// Of the commit on record, for whose build the `scan` was taken. Notes the first change that it finds.
pub(super) fn judge(install: &mut Install, scan: &Scan) -> Result<Finding, Error> {
    let Some(commit) = install.record.state.commit() else { return Ok(Finding::Untouched) };
    if let Progress::Announced(intent) = &commit.progress {
        let Some(path) = first_change(commit, intent, scan)? else {
            let mut files = intent.paths.iter().filter_map(|it| scan.file(&it.path));
            // Another release's run clears strays away itself, and need not call the game ready with them.
            let has_strays = (install.goal == Goal::Finish || !install.is_committing())
                && !strays(commit, intent, scan).is_empty();
            let is_in_doubt = has_strays || files.any(FoundFile::has_unreadable_piece);
            return Ok(if is_in_doubt { Finding::InDoubt } else { Finding::Untouched });
        };
        if commit.only_adds() {
            let held = install.record.state.last_held().map(|it| &it.build);
            let before = whole_build(install, commit, scan)?.or(held);
            return Ok(before.cloned().map_or(Finding::InDoubt, Finding::Whole));
        }
        install.note_change_at(&path)?;
    }
    judge_begun(install, scan)
}

fn judge_begun(install: &Install, scan: &Scan) -> Result<Finding, Error> {
    Ok(match install.record.state.commit() {
        Some(commit) if !is_deleted(commit, scan)? => {
            whole_build(install, commit, scan)?.cloned().map_or(Finding::Partial, Finding::Whole)
        }
        _ => Finding::InDoubt,
    })
}

/// The other release that an update to this one would finish first. This writes nothing.
pub(super) fn release_to_finish<'i>(install: &'i Install) -> Result<Option<&'i Target>, Error> {
    let other =
        install.record.state.commit().filter(|it| !it.only_adds() && !install.is_committing());
    let Some(commit) = other.filter(|it| it.to.manifest.is_some()) else { return Ok(None) };
    let (scan, mut has_begun) = (install.scan_for(&commit.to.build)?, true);
    if let Progress::Announced(intent) = &commit.progress {
        has_begun = first_change(commit, intent, &scan)?.is_some();
        // The next run will note that such a path has lost its file.
        for path in
            intent.listable().map(|it| &it.path).filter(|it| !scan.installed.contains_key(*it))
        {
            has_begun = has_begun || is_present(&install.disk.unjudged(path))?;
        }
    }
    Ok((has_begun && judge_begun(install, &scan)? == Finding::Partial).then_some(&commit.to))
}

/// A path that the update has changed.
fn first_change(commit: &Commit, intent: &Intent, scan: &Scan) -> Result<Option<String>, Error> {
    for planned in intent.listable() {
        let aside = scan.disk.own(&format!("{SET_ASIDE}/{}/{}", intent.aside, planned.path));
        let is_aside = planned.was == Was::Theirs && is_present(&aside)?;
        if is_our_work(planned, is_aside, commit, scan) {
            return Ok(Some(planned.path.clone()));
        }
    }
    Ok(None)
}

/// Another version than the one that is being committed, if all its files are here.
fn whole_build<'i>(
    install: &'i Install,
    commit: &'i Commit,
    scan: &Scan,
) -> Result<Option<&'i Build>, Error> {
    // What is left of the game may happen to be an older version that had fewer files, or only other modes and empty folders.
    let is_within = |part: &Build, whole: &Build| {
        part.leaves()
            .all(|entry| whole.find(&entry.path).is_some_and(|it| it.has_contents_of(entry)))
    };
    let is_a_remnant = |build: &Build| {
        commit.earlier().any(|it| is_within(build, it))
            || is_within(build, &commit.to.build) && is_within(&commit.to.build, build)
    };
    let older = install.index().payloads.iter().map(|payload| &payload.from);
    for build in commit.earlier().chain(older.filter(|it| !is_a_remnant(it))) {
        if build.size() > 0 && *build != commit.to.build && scan.has_all(build)? {
            return Ok(Some(build));
        }
    }
    Ok(None)
}

/// For the start of a run. An empty folder counts as deleted from now on if its release has been withdrawn,
/// unless the update has taken every old file itself.
pub(super) fn doubt_emptying(install: &Install, supply: &dyn Supply) -> Result<(), Error> {
    let (disk, commit) = (install.disk, install.record.state.commit());
    let Some(commit) = commit.filter(|_| install.is_committing()) else { return Ok(()) };
    if !is_present(&disk.own(EMPTYING))? || supply.withdrawal()?.is_none() {
        return Ok(());
    }
    let (scan, rewrite) = (install.scan_for(install.build())?, Rewrite::unfinished(disk)?);
    let old = commit.earlier().flat_map(Build::leaves).map(|it| it.path.as_str());
    let old = BTreeSet::from_iter(old.filter(|it| !scan.kept.contains(*it)));
    let paks = BTreeSet::from_iter(rewrite.iter().flat_map(Rewrite::paths));
    let is_taken = |path: &&str| paks.contains(path) && scan.staged.contains_key(*path);
    // The first change is on record, so a lone old file was the update's to take.
    let has_taken_all = old.len() == 1 || old.iter().all(is_taken);
    if is_bare(&scan) && !has_taken_all { disk.forget(EMPTYING) } else { Ok(()) }
}

fn is_deleted(Commit { to, .. }: &Commit, scan: &Scan) -> Result<bool, Error> {
    let mut files = to.build.leaves().filter(|it| it.size() > 0 && !scan.kept.contains(&it.path));
    Ok(is_bare(scan)
        && match scan.disk.read_note::<PatchId>(EMPTYING)? {
            Note::Present(release) if release != to.version.release => true,
            Note::Absent => true,
            // Once a file has left the stage, the update had begun to fill the folder again.
            Note::Present(_) | Note::Unknown => files.any(|it| !scan.staged.contains_key(&it.path)),
        })
}

/// Whether only folders and the player's own files were found.
fn is_bare(scan: &Scan) -> bool {
    scan.installed.iter().all(|(path, it)| it.is_folder() || scan.kept.contains(path))
}

/// The empty files and folders of an untouched game that the update may have made.
pub(super) fn strays<'i>(commit: &Commit, intent: &'i Intent, scan: &Scan) -> Vec<&'i str> {
    let added = intent.paths.iter().filter(|it| it.was == Was::Nothing).map(|it| &*it.path);
    let is_ours = |it: &Entry| scan.has(it) && !scan.is_the_players(it);
    added.filter(|path| commit.to.build.find(path).is_some_and(is_ours)).collect()
}

fn is_our_work(planned: &Planned, is_aside: bool, commit: &Commit, scan: &Scan) -> bool {
    let (Planned { path, was, .. }, new) = (planned, &commit.to.build);
    let Some(found) = scan.installed.get(path) else {
        return is_aside || (*was == Was::Pak && scan.staged.contains_key(path));
    };
    // The player or the old game may well have made one, and it does that game no harm.
    let is_empty = found.is_folder() || found.as_file().is_some_and(|it| it.len == 0);
    if *was == Was::Nothing && is_empty {
        return false;
    }
    let is_new = new.find(path).is_some_and(|new| found.is(new));
    let mut old = commit.earlier().filter_map(|build| scan.entry_at(path, build));
    nearness(path, new, scan) > planned.nearness
        && !old.any(|old| found.is(old) && found.has_mode_of(old))
        && (*was != Was::Theirs || is_aside || is_new)
}

/// How many of the release's pieces are in place, one more if all is, and one more for its mode.
/// Whatever an update puts at a path is nearer to the release, and a player's edit is not.
fn nearness(path: &str, new: &Build, scan: &Scan) -> usize {
    let Some((new, found)) = new.find(path).zip(scan.installed.get(path)) else { return 0 };
    let whole = if found.is(new) { 1 + usize::from(found.has_mode_of(new)) } else { 0 };
    whole + found.as_file().map_or(0, |file| file.pieces_agreeing(new))
}

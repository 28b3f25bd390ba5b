//! Reads the record's format 1, which spread an install's state over several notes.

use std::collections::BTreeSet;
use std::sync::Arc;

use patchswarm_trust::PatchId;
use serde::Deserialize;

use crate::Error;
use crate::format::{Build, Entry};
use crate::install::disk::Disk;
use crate::install::found;
use crate::install::reading::{is_present, metadata};
use crate::install::state::{
    Commit, Held, Intent, Planned, Progress, Record, Start, State, Target, Version,
};
use crate::install::web_place::WebPlace;

const BEFORE: [&str; 2] = ["before", "before.copy"];
const MANIFEST: &str = "manifest";
const STRAYS: &str = "strays";
/// It said that files were gone, which the tree now says.
const MISSING: &str = "missing";

#[derive(Deserialize)]
struct Installed {
    version: Version,
    is_ready: bool,
    /// The last is the version's own.
    builds: Vec<Build>,
}

/// It lay beside a record that was not ready, until the game was known to have changed.
#[derive(Deserialize)]
struct Before {
    release: PatchId,
    record: Option<Installed>,
    last: Option<(Version, bool)>,
    aside: u64,
    paths: Vec<(Planned, Vec<Arc<Entry>>)>,
}

/// `body` is that of the note with this `name`.
pub(in crate::install) fn record(
    disk: &Disk,
    name: &str,
    body: &[u8],
) -> Result<Option<Record>, Error> {
    let Ok(installed) = postcard::from_bytes::<Installed>(body) else { return Ok(None) };
    let Some(mut state) = state_of(disk, installed, name)? else { return Ok(None) };
    if let State::Committing(commit) = &mut state {
        commit.to.manifest = disk.recall::<(WebPlace, Vec<u8>)>(MANIFEST)?;
        if let Some((before, name)) = before(disk, commit.to.version.release)? {
            let earlier = before.record.map(|it| state_of(disk, it, name)).transpose()?.flatten();
            let last = before.last.map(|(version, _)| version);
            let paths = before.paths.into_iter().map(|(planned, _)| planned).collect();
            let intent = Intent { last, aside: before.aside, paths };
            let like = commit.earlier().cloned().collect();
            **commit = earlier.unwrap_or(State::Unrecorded(None)).announce(
                commit.to.clone(),
                intent,
                like,
            );
        }
    }
    Ok(Some(Record { state, leftovers: disk.recall(STRAYS)?.unwrap_or_default() }))
}

/// Once format 2 is written.
pub(in crate::install) fn clear_away_record(disk: &Disk) -> Result<(), Error> {
    let mut notes = BEFORE.into_iter().chain([MANIFEST, STRAYS, MISSING]);
    notes.try_for_each(|name| disk.remove(&disk.own(name)))
}

fn state_of(disk: &Disk, installed: Installed, note: &str) -> Result<Option<State>, Error> {
    let Installed { version, is_ready, mut builds } = installed;
    let Some(build) = builds.pop() else { return Ok(None) };
    if !is_ready {
        return Ok(Some(State::Committing(Box::new(Commit {
            from: Start::Like(builds),
            unfinished: Vec::new(),
            to: Target { version, build, manifest: None },
            progress: Progress::Begun,
            runnable: BTreeSet::new(),
        }))));
    }
    // No times were kept. But a file that is younger than the note is not the one that was verified.
    let noted_at = metadata(&disk.own(note))?.and_then(|it| found::time_of(&it));
    let times = found::look_at_each(build.entries(), |entry| found::time_now(disk, entry))?;
    let times = times.map(|time| time.filter(|_| time <= noted_at)).collect();
    Ok(Some(State::Holds(Held { version, build, times, kept: [].into() })))
}

/// With the name of the note that it came from. The copy meant nothing once the first was gone.
fn before(disk: &Disk, release: PatchId) -> Result<Option<(Before, &'static str)>, Error> {
    if is_present(&disk.own(BEFORE[0]))? {
        for name in BEFORE {
            if let Some(before) = disk.recall_vital::<Before>(name)? {
                return Ok((before.release == release).then_some((before, name)));
            }
        }
    }
    Ok(None)
}

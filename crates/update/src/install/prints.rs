//! The names by which a sealed release may know the installed build.
//!
//! The record alone is not enough. It lists only the chosen parts, and the game may have had hotfixes since
//! the sealed release was made.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use patchswarm_trust::{Digest, ENTRIES_MAX, PatchId};
use serde::{Deserialize, Serialize};

use super::context::Install;
use super::notes::unless_full;
use crate::format::{Holding, OWN_FOLDER, Outline, Prints, Segment};
use crate::{Error, Parts};

const NOTE: &str = "prints";

/// An old build stands in for the installed one if at most one byte in so many has changed since. What
/// its delta then cannot make is fetched after the unlock, in place of the whole game before it.
const CHANGED_MAX: u64 = 32;

/// About a second's work.
const PATHS_HASHED_MAX: usize = 10_000_000;

#[derive(Serialize, Deserialize)]
struct Note {
    release: PatchId,
    /// Of its whole build, and of those that are nearly the same, the nearest first.
    prints: Vec<Prints>,
    /// The names of its parts that the install lacks.
    absent: Vec<String>,
}

/// Once the release is installed.
pub(super) fn keep(install: &Install) -> Result<(), Error> {
    let (release, whole) = (install.id(), install.release.whole());
    let absent = &install.release.numbers(&Parts::All) - &whole.parts_in(install.build());
    let absent = whole.names_of(&absent);
    if install
        .disk
        .recall::<Note>(NOTE)?
        .is_some_and(|it| it.release == release && it.absent == absent)
    {
        return Ok(());
    }
    let changed = |place| whole.chain(place).map(Segment::made).sum::<u64>();
    let mut near = Vec::from_iter((1..whole.payloads.len()).map(|it| (changed(it), it)));
    near.retain(|(bytes, _)| *bytes <= whole.build.size() / CHANGED_MAX);
    near.sort_unstable();
    if near.is_empty() && whole.parts.is_empty() {
        return Ok(());
    }
    let builds = [&whole.build].into_iter().chain(near.iter().map(|it| &whole.payloads[it.1].from));
    let note = Note { release, prints: builds.map(Prints::of).collect(), absent };
    unless_full(install.disk.keep(NOTE, &note))
}

pub(super) fn as_outlined(install: &Install, outline: &Outline) -> Result<Holding, Error> {
    let Some(held) = install.record.state.playable() else {
        return Ok(Holding {
            names: files_in_the_folder(install).as_ref().map(shapes_of).unwrap_or_default(),
            ..Holding::default()
        });
    };
    let id = held.version.release;
    let (prints, absent) = match install.disk.recall::<Note>(NOTE)?.filter(|it| it.release == id) {
        Some(Note { prints, absent, .. }) => (prints, absent),
        None => (vec![Prints::of(&held.build)], Vec::new()),
    };
    let name = |it: &Prints| if it.piece_len == outline.piece_len { it.contents } else { it.shape };
    Ok(Holding {
        names: [Digest(id.0)].into_iter().chain(prints.iter().map(name)).collect(),
        absent: install.release.numbers(&Parts::Only(absent)),
    })
}

/// For a game that came by other means. No file is opened.
fn files_in_the_folder(install: &Install) -> Option<Files> {
    let (mut files, mut unread, mut left) = (BTreeMap::new(), vec![String::new()], ENTRIES_MAX);
    while let Some(folder) = unread.pop() {
        for child in install.disk.root().join(&folder).read_dir().ok()? {
            let child = child.ok()?;
            let path = format!("{folder}{}", child.file_name().to_str()?);
            left = left.checked_sub(1)?;
            match child.metadata().ok()? {
                found if found.is_dir() && path != OWN_FOLDER => unread.push(path + "/"),
                found if found.is_file() && found.len() > 0 => {
                    _ = files.insert(path, (found.len(), found.modified().ok()))
                }
                _ => {}
            }
        }
    }
    Some(files)
}

/// The length and the time of each that is not empty.
type Files = BTreeMap<String, (u64, Option<SystemTime>)>;

/// What the folder is, and what it was before each pause in its growth, the longest first. Saves come after the
/// game, so one of these is its name.
fn shapes_of(files: &Files) -> Vec<Digest> {
    let times = Vec::from_iter(BTreeSet::from_iter(files.values().map(|it| it.1)));
    let pause_after = |at: usize| (*times.get(at + 1)?)?.duration_since(times[at]?).ok();
    let mut places = Vec::from_iter(0..times.len());
    places.sort_by_key(|&at| pause_after(at).unwrap_or(Duration::MAX));
    let shape = |at: usize| {
        Prints::shape(files.iter().filter(|it| it.1.1 <= times[at]).map(|(path, it)| (path, it.0)))
    };
    places
        .into_iter()
        .rev()
        .take(PATHS_HASHED_MAX.div_ceil(files.len().max(1)))
        .map(shape)
        .collect()
}

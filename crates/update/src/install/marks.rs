//! Which of a release's marks of `--keep` hold for this install.
//!
//! A borrowed mark is there for players who come from a release that had it, such as a beta. For anybody else the
//! file is the game's, and is repaired like any other.

use std::collections::{BTreeSet, HashSet};

use patchswarm_trust::folded;

use super::disk::Disk;
use super::reading::is_present;
use super::state::{Start, State};
use crate::{Error, Release};

pub(super) fn kept(
    disk: &Disk,
    release: &Release,
    state: &State,
) -> Result<BTreeSet<String>, Error> {
    let (index, mut kept) = (release.index(), release.index().kept.clone());
    let held = match state.commit() {
        None => state.playable(),
        // The record does not say what a release that was cut short keeps.
        Some(it)
            if !it.unfinished.is_empty() || it.to.version.release != release.manifest().id() =>
        {
            None
        }
        Some(it) => {
            if let Start::Held(held) = &it.from {
                Some(held)
            } else {
                None
            }
        }
    };
    let before = held.map(|it| HashSet::<_>::from_iter(it.kept.iter().map(|it| folded(it))));
    for path in &index.borrowed.paths {
        let is_needed = match held.zip(before.as_ref()) {
            Some((_, before)) if before.contains(&folded(path)) => true,
            Some((held, _)) if held.build.has_leaf(path) => false,
            _ => is_present(&disk.listed(path))?,
        };
        if !is_needed {
            kept.remove(path);
        }
    }
    Ok(kept)
}

//! A quick update of a large game that needs none takes one look at each file, and keeps nothing of it.
//!
//! No second look is needed, since the record stays as it is. Anything unusual is left to a [scan](super::scan).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::context::Install;
use super::download::Supply;
use super::flushes::{self, Fingerprint};
use super::found::{self, Found};
use super::pace::Phase;
use super::reading::{changed_at, is_present};
use super::state::{Held, Record};
use crate::Error;
use crate::format::Entry;

/// Says whether the game is the release, as it was verified and synced, and has no dropped path.
pub(super) fn confirm(install: &Install, supply: &mut dyn Supply) -> Result<bool, Error> {
    let (disk, build, version) = (install.disk, install.build(), install.version());
    let is_the_release =
        |it: &&Held| (&it.version, &it.build, &it.kept) == (&version, build, &install.kept);
    let held = install
        .record
        .state
        .held()
        .filter(is_the_release)
        .filter(|_| install.record.leftovers.is_empty());
    let (Some(held), Some(synced_at)) =
        (held, changed_at(&disk.own(flushes::NOTE))?.filter(|_| cfg!(unix)))
    else {
        return Ok(false);
    };
    install.pace.start(Phase::Checking, 0).add(0)?;
    // The fingerprint of an entry that is as on record, and whether it must be synced all the same.
    let look = |&(entry, time): &(&Arc<Entry>, &Option<Duration>)| {
        let path = disk.listed(&entry.path);
        Ok(match found::look(&path)? {
            Some(Found::File(_)) if held.kept.contains(&entry.path) => {
                Some((Fingerprint::default(), false))
            }
            Some(found) if !found.is_shaped_like(entry) || !found.has_mode_of(entry) => None,
            Some(Found::File(file)) if file.time() != *time => None,
            Some(Found::File(file)) if file.len > 0 => Some((Fingerprint::of(&file), false)),
            Some(_) => Some((Fingerprint::default(), changed_at(&path)? >= Some(synced_at))),
            None => None,
        })
    };
    let (entries, mut sum, mut unsynced) = (
        Vec::from_iter(build.entries().iter().zip(&held.times)),
        Fingerprint::default(),
        BTreeSet::new(),
    );
    let Ok(looks) = found::look_at_each(&entries, look) else { return Ok(false) };
    for ((entry, _), looked) in entries.iter().zip(looks) {
        let Some((print, is_due)) = looked else { return Ok(false) };
        sum = sum.and(print);
        unsynced.extend(is_due.then(|| disk.listed(&entry.path)));
    }
    let known = install.known_builds();
    let mut dropped = known.iter().filter(|it| **it != build).flat_map(|it| it.paths_not_in(build));
    let is_as_verified = entries.len() == build.entries().len()
        && sum.is_noted(disk)?
        && dropped.all(|path| matches!(is_present(&disk.listed(path)), Ok(false)))
        && disk.sync_all(&unsynced).is_ok();
    if is_as_verified {
        supply.ensure_current()?;
        Record::sync(disk)?;
    }
    Ok(is_as_verified)
}

//! The objects that a launcher keeps between updates, to share them.
//!
//! They lie in the download's folder under their own names, with no selection on record. To an update they are
//! leftovers, which it uses or frees. What has been fetched ahead is never deleted here.

use std::collections::BTreeSet;
use std::path::Path;

use patchswarm_runtime::PARTIAL;
use patchswarm_runtime::files::FileContext;
use patchswarm_trust::{Manifest, PatchId};
use rand::seq::SliceRandom;

use super::disk::Disk;
use super::download::{Download, NOTE, delete, files_held, unreserved};
use super::pace::Pace;
use super::reading::{metadata, read_from};
use super::record::Record;
use crate::{Error, Release};

/// Deletes all of the download but the whole objects of this release.
pub(super) fn keep(disk: &Disk, release: &Manifest) -> Result<(), Error> {
    let found = unreserved(disk)?;
    let listed = BTreeSet::from_iter(release.objects().map(|it| Download::path_of(disk, it)));
    if found.is_disjoint(&listed) {
        Download::discard(disk)
    } else {
        delete(disk, &found - &listed)
    }
}

/// Deletes objects until the rest fit in `bytes_max`. They are drawn at random, so that the players together still
/// have them all. The download of any but the `ready` release is unfinished, and stays whole.
pub(crate) fn trim(disk: &Disk, ready: Option<PatchId>, bytes_max: u64) -> Result<(), Error> {
    let mut found = Vec::from_iter(unreserved(disk)?);
    let is_needed = disk.recall::<Download>(NOTE)?.is_some_and(|it| Some(it.patch) != ready);
    if found.is_empty() || is_needed || found.iter().any(|it| is_partial(it)) {
        return Ok(());
    }
    // An update on a short disk leaves no selection, and its release may be withdrawn by now.
    if Record::read_commit(disk)?.is_some() {
        return Ok(());
    }
    found.shuffle(&mut rand::rng());
    let (mut room, mut surplus) = (bytes_max, BTreeSet::new());
    for path in &found {
        match room.checked_sub(metadata(path)?.map_or(0, |it| it.len())) {
            Some(rest) => room = rest,
            None => _ = surplus.insert(path.clone()),
        }
    }
    match surplus.len() {
        0 => Ok(()),
        all if all == found.len() => Download::discard(disk),
        _ => delete(disk, surplus),
    }
}

pub(crate) fn is_any_here(disk: &Disk) -> Result<bool, Error> {
    Ok(!files_held(disk)?.is_empty())
}

/// Whether there are objects, and no download is unfinished. A peer with another selection would forget its blocks.
pub(crate) fn are_ready_to_serve(disk: &Disk) -> Result<bool, Error> {
    let found = files_held(disk)?;
    Ok(!found.is_empty() && !found.iter().any(|it| is_partial(it)))
}

/// What is here of this release, as a download that is complete. The peer hashes each object before it offers it.
pub(crate) fn of(disk: &Disk, release: &Release) -> Result<Option<Download>, Error> {
    let (manifest, found) = (release.manifest(), files_held(disk)?);
    let is_here = |(_, object): &(u32, _)| found.contains(&Download::path_of(disk, *object));
    let held = BTreeSet::from_iter((0..).zip(manifest.objects()).filter(is_here).map(|it| it.0));
    // Players of one payload are introduced to each other.
    let overlap = |payload: &usize| release.chain(*payload).intersection(&held).count();
    let payload = (0..release.index().payloads.len()).rev().max_by_key(overlap).unwrap_or(0);
    Ok((!held.is_empty()).then(|| Download::new(manifest, payload, Vec::from_iter(held))))
}

/// The `objects` that match their hashes, since a peer would download the others again. It deletes those, unless they
/// were fetched ahead.
pub(crate) fn sound(
    disk: &Disk,
    manifest: &Manifest,
    objects: &Download,
    pace: &Pace,
) -> Result<Option<Download>, Error> {
    let (spare, mut sound, mut bytes) = (unreserved(disk)?, Vec::new(), Vec::new());
    for (&generation, &object) in objects.generations.iter().zip(&objects.objects) {
        pace.go_on()?;
        let path = Download::path_of(disk, object);
        let place = disk.place(&path);
        bytes.resize(object.len as usize, 0);
        if metadata(&path)?.is_some_and(|it| it.len() == u64::from(object.len))
            && read_from(&place, 0, &mut bytes).to("read", &place)?
            && manifest.matches(generation, &bytes)
        {
            sound.push(generation);
        } else if spare.contains(&path) {
            disk.remove_own(&path)?;
        }
    }
    Ok((!sound.is_empty()).then(|| Download::new(manifest, objects.payload, sound)))
}

fn is_partial(path: &Path) -> bool {
    path.as_os_str().as_encoded_bytes().ends_with(PARTIAL.as_bytes())
}

//! What decides which of its channel's releases an install takes.

use std::path::Path;

use patchswarm_trust::Cohort;

use super::disk::Disk;
use super::profile::Profile;
use super::record::Record;
use crate::Error;

/// The cohort of the game in this folder.
pub(crate) fn cohort_of(install: &Path) -> Result<Cohort, Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(Cohort::default()) };
    let Profile { cohort_seed: seed, last, .. } = Profile::read(&disk)?;
    // The record is far longer. One that cannot be read is met again by the update.
    let last = last.or_else(|| Record::read(&disk).ok()??.state.version().cloned());
    Ok(Cohort { seed, holds: last.map(|it| it.release) })
}

/// Gives the install this seed for good. The caller holds its lock.
pub(crate) fn keep_seed(disk: &Disk, seed: [u8; 16]) -> Result<(), Error> {
    Profile::change(disk, |it| it.cohort_seed = Some(seed))
}

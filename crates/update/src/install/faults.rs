//! What `verify` has found wrong with a game whose lengths and times are as on record.
//!
//! `verify` takes no lock, so it leaves the record alone and writes a note of its own.

use std::time::Duration;

use super::disk::Disk;
use super::found;
use super::notes::Note;
use super::reading::{is_present, metadata};
use crate::Error;
use crate::format::is_listable;

const NOTE: &str = "faults";

/// Each path, with the modification time of the file that was found there.
pub(super) type Faults = Vec<(String, Option<Duration>)>;

pub(super) fn keep(disk: &Disk, faults: &Faults) -> Result<(), Error> {
    // A full disk usually has room for an empty file, and a note that cannot be read counts as damage.
    disk.keep(NOTE, faults).or_else(|_| disk.open(&disk.own(NOTE), 0).map(drop))
}

/// Whether one of those files is still there.
pub(super) fn still_stand(disk: &Disk) -> Result<bool, Error> {
    let faults = match disk.read_note::<Faults>(NOTE)? {
        Note::Present(faults) => faults,
        Note::Absent => return Ok(false),
        Note::Unknown => return Ok(true),
    };
    for (path, time) in faults.iter().filter(|(path, _)| is_listable(path)) {
        if metadata(&disk.listed(path))?.is_some_and(|it| found::time_of(&it) == *time) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Once an update has hashed the whole game.
pub(super) fn forget(disk: &Disk) -> Result<(), Error> {
    if are_noted(disk)? { disk.forget(NOTE) } else { Ok(()) }
}

pub(super) fn are_noted(disk: &Disk) -> Result<bool, Error> {
    is_present(&disk.own(NOTE))
}

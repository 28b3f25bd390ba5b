//! The lengths and times of a game's files, as the game would see them.

use std::fs::Metadata;
use std::time::Duration;

use patchswarm_runtime::files::{FileContext, if_present};

use super::disk::Disk;
use super::found;
use crate::format::{Build, Entry, Kind};
use crate::{Error, platform};

/// For each entry, the time of the file at its path, if that has its length.
pub(super) fn times_now(disk: &Disk, build: &Build) -> Result<Vec<Option<Duration>>, Error> {
    build.entries().iter().map(|entry| time_now(disk, entry)).collect()
}

pub(super) fn time_now(disk: &Disk, entry: &Entry) -> Result<Option<Duration>, Error> {
    let Kind::File { len, .. } = entry.kind else { return Ok(None) };
    let file = seen_by_the_game(disk, &entry.path)?.filter(|it| it.is_file() && it.len() == len);
    Ok(file.and_then(|file| found::time_of(&file)))
}

/// The game follows links, though a survey does not.
pub(super) fn seen_by_the_game(disk: &Disk, path: &str) -> Result<Option<Metadata>, Error> {
    let path = disk.listed(path);
    match path.metadata() {
        Err(error) if platform::is_loop(&error) => Ok(None),
        found => Ok(if_present(found).to("read", &path)?),
    }
}

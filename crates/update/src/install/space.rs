//! How much of the disk an update may take, and the errors for too little.

use patchswarm_runtime::files::FileContext;

use super::context::Install;
use super::disk::Disk;
use super::download::Download;
use super::freeing::WINDOW_MIN;
use super::measuring::{Fitted, most_bytes_of_the_peer};
use super::notes::note_len;
use super::planner::Goal;
use super::reading;
use crate::Error;
use crate::format::Build;

const MIB: u64 = 1 << 20;

/// For a file's time, and for what an update means to do there.
const NOTED_PER_PATH: u64 = 16;

/// For the updater's own notes and folders.
const SPARE_INODES: u64 = 32;

/// What the peer is left for copies of blocks and for proofs, if the download can do with less.
pub(super) const SLACK: u64 = 64 * MIB;

/// What one way of carrying out a plan needs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Need {
    /// Of the disk that is free now, the updater's notes included.
    pub(super) free: u64,
    /// Of the player's limit, which is on the download and the new files, with those of earlier runs.
    pub(super) allowed: u64,
}

pub(super) fn room(disk: &Disk) -> Result<u64, Error> {
    Ok((disk.room)(disk.root()).to("read", disk.root())?)
}

pub(super) fn staged_bytes(disk: &Disk) -> Result<u64, Error> {
    reading::children(&disk.stage())?.iter().map(|it| reading::bytes_held(it)).sum()
}

pub(super) fn free_bytes(install: &Install) -> Result<u64, Error> {
    Ok(room(install.disk)?.saturating_sub(bytes_of_notes(install)).min(install.wishes.disk_max))
}

fn bytes_of_a_copy(install: &Install) -> u64 {
    install.build().size() + install.build().entries().len() as u64 * install.disk.file_overhead()
}

/// Whether a copy, a download, their notes and the peer's files all fit. The game then need not be read to know.
pub(super) fn is_plenty(install: &Install) -> Result<bool, Error> {
    Ok(3 * bytes_of_a_copy(install) + most_bytes_of_the_peer(install) <= free_bytes(install)?)
}

/// Corruption needs room of its own. So it must be known before the download, unless the whole game could be made afresh.
pub(super) fn hashes_first(install: &Install) -> Result<bool, Error> {
    let (copy, layout) = (bytes_of_a_copy(install), install.manifest().layout());
    let download = if layout.has_objects() { copy.min(WINDOW_MIN * layout.stride()) } else { copy };
    Ok(!install.wishes.quick && copy + download > free_bytes(install)?)
}

/// Whether the plan fits, and keeps to the player's limit, even if no object that is here is deleted.
pub(super) fn spares_the_held(install: &Install, fitted: &Fitted) -> Result<bool, Error> {
    let (Fitted { download, made_bytes, noted_bytes, .. }, disk) = (fitted, install.disk);
    let (more, limit) = (made_bytes + download.bytes_to_come(disk)?, install.wishes.disk_max);
    Ok(download.held_max.is_none()
        && more + noted_bytes + bytes_of_notes(install) + SLACK <= room(disk)?
        && (limit == u64::MAX || more + staged_bytes(disk)? + download.bytes_here(disk)? <= limit))
}

/// The record, its copy and their draft each list both builds, and each path once more. A game
/// that is half updated has those already.
pub(super) fn bytes_of_notes(install: &Install) -> u64 {
    if install.is_committing() {
        return 0;
    }
    let listed = |build: &Build| {
        note_len(build)
            + build.entries().iter().map(|it| it.path.len() as u64 + NOTED_PER_PATH).sum::<u64>()
    };
    let old = match &install.record.state {
        state if !state.is_unrecorded() => state.builds().into_iter().map(listed).sum(),
        _ => install.index().payloads.iter().map(|it| listed(&it.from)).max().unwrap_or(0),
    };
    let (new, manifest) = (listed(install.build()), install.manifest().to_bytes().len() as u64);
    // A later stage writes its notes beside those that the earlier ones have left.
    let left = 5 * new + SPARE_INODES * install.disk.file_overhead();
    3 * (old + new + manifest) + if install.goal == Goal::Weigh { left } else { 0 }
}

/// Something else may have filled the disk during the download.
pub(super) fn check_left(install: &Install, rewrite_bytes: u64) -> Result<(), Error> {
    check(install, Need { free: rewrite_bytes + bytes_of_notes(install), allowed: 0 })
}

/// For a pre-load, which frees so many bytes first.
pub(super) fn check_for(install: &Install, download: &Download, freed: u64) -> Result<(), Error> {
    check(
        install,
        Need {
            free: download.bytes_to_come(install.disk)?.saturating_sub(freed),
            allowed: download.size(),
        },
    )
}

fn check(install: &Install, need: Need) -> Result<(), Error> {
    let room = room(install.disk)?;
    let fits = need.free <= room && need.allowed <= install.wishes.disk_max;
    if fits { Ok(()) } else { Err(too_little(install, need, room)) }
}

/// Names whichever is short: the disk, or else the player's own limit.
pub(super) fn too_little(Install { disk, wishes, .. }: &Install, need: Need, room: u64) -> Error {
    let is_own_limit = need.free <= room;
    let (needed, free) =
        if is_own_limit { (need.allowed, wishes.disk_max) } else { (need.free, room) };
    // Some disks count their clusters as inodes, and would then be refused again.
    let needed_mib = (needed + SPARE_INODES * disk.grain().bytes).div_ceil(MIB);
    Error::NoSpace { install: disk.root().into(), needed_mib, free_mib: free / MIB, is_own_limit }
}

pub(super) fn check_inodes(disk: &Disk, new: u64) -> Result<(), Error> {
    let needed = new + SPARE_INODES;
    let free = disk.grain().free_inodes.filter(|&free| new > 0 && free < needed);
    free.map_or(Ok(()), |free| Err(Error::NoInodes { install: disk.root().into(), needed, free }))
}

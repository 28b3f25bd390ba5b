//! Making files, and the names in folders, survive a power cut.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::thread;

use same_file::Handle;

use super::{Access, FileContext, Kind, Place, folder_of, patiently};
use crate::{Error, platform, workers};

/// Each sync waits for the disk, so beyond this many, one of the whole file system comes first.
const SEPARATE_SYNCS_MAX: usize = 64;

/// This many wait for the disk together.
const SYNC_THREADS: usize = 8;

/// Syncs a file's contents, even if it is read-only.
pub fn sync_file(place: &Place) -> io::Result<()> {
    place.open(Access::Sync)?.sync_all()
}

/// The same, but it does nothing if something else than a file is there.
pub(crate) fn sync_if_file(place: &Place) -> io::Result<()> {
    match place.open(Access::Sync) {
        Err(_) if place.kind().is_ok_and(|found| found != Kind::File) => Ok(()),
        file => file?.sync_all(),
    }
}

/// Syncs the names in a folder, on any disk that can be asked to.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    patiently(|| platform::sync_folder(path))
}

/// Syncs the creation or renaming of `path`.
pub(crate) fn sync_folder_of(path: &Path) -> Result<(), Error> {
    sync_folder(folder_of(path)).to("sync", folder_of(path))
}

/// The same for a folder that we have just made.
pub(super) fn sync_new_folder(path: &Path) -> Result<(), Error> {
    match platform::sync_folder(folder_of(path)) {
        // Windows lets a user make a folder in `C:\`, but not open that to sync it. Syncing the new
        // folder writes out the same log.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => sync_folder(path),
        result => result,
    }
    .to("sync", folder_of(path))
}

/// Calls `sync` for all that is `due`, on several threads. If that is much, it first calls `at_once`,
/// which is to [sync the file system](sync_file_system).
pub fn sync_many<T: Sync, E: Send>(
    due: &[T],
    at_once: impl FnOnce() -> Result<(), E>,
    sync: impl Fn(&T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    if due.len() > SEPARATE_SYNCS_MAX {
        at_once()?;
    }
    let left = Mutex::new(due.iter());
    let next = || left.lock().unwrap_or_else(PoisonError::into_inner).next();
    let work = || std::iter::from_fn(next).try_for_each(&sync);
    thread::scope(|scope| {
        // If the system refuses a thread, the others do its share.
        let spawn = |_| thread::Builder::new().spawn_scoped(scope, work).ok();
        let others = Vec::from_iter((1..due.len().min(SYNC_THREADS)).filter_map(spawn));
        others.into_iter().map(workers::join).fold(work(), Result::and)
    })
}

/// Asks for all of the file system that holds `folder` to be synced. That only makes each file's own
/// sync quick: FUSE ignores it, and it may miss a failed write.
pub fn sync_file_system(folder: &Handle) -> io::Result<()> {
    platform::sync_file_system(folder.as_file())
}

//! What differs between Unix and Windows.

#[cfg(target_os = "linux")]
mod extents;
#[cfg(target_os = "linux")]
mod linux;
#[cfg(all(unix, any(test, not(target_os = "linux"))))]
mod lsof;
#[cfg(unix)]
mod unix;
mod watch;
#[cfg(windows)]
mod windows;

use std::collections::BTreeMap;
use std::path::PathBuf;

#[cfg(target_os = "linux")]
pub(crate) use extents::bytes_shared;
#[cfg(target_os = "linux")]
pub(crate) use linux::*;
#[cfg(all(unix, not(target_os = "linux")))]
pub(crate) use lsof::find_users;
#[cfg(unix)]
pub(crate) use unix::*;
pub(crate) use watch::{WATCHED_BYTES_MIN, WATCHED_MAX, Watch};
#[cfg(windows)]
pub(crate) use windows::*;

/// Only Linux is asked.
#[cfg(not(target_os = "linux"))]
pub(crate) fn bytes_shared(_: &std::fs::File) -> u64 {
    0
}

/// Likewise.
#[cfg(not(target_os = "linux"))]
pub(crate) fn can_change(_: &std::path::Path) -> std::io::Result<bool> {
    Ok(true)
}

/// Whether a program of another account could have this file open, unseen by `find_users`.
#[cfg(not(target_os = "linux"))]
pub(crate) fn hides_its_users(path: &std::path::Path) -> std::io::Result<bool> {
    let found = patchswarm_runtime::files::if_present(path.symlink_metadata())?;
    Ok(found.is_some_and(|it| it.is_file() && !has_owners_rights(&it)))
}

/// What a new file, folder or link takes besides its contents.
#[derive(Clone, Copy, Default)]
pub(crate) struct Grain {
    /// The least that a folder takes, or 0 if that is not known.
    pub(crate) bytes: u64,
    /// `None` where the disk does not count them.
    pub(crate) free_inodes: Option<u64>,
}

/// Paths that are in use, and by whom.
pub(crate) type Users = BTreeMap<PathBuf, String>;

/// For a user whose name the system does not give.
pub(crate) const SOME_PROGRAM: &str = "another program";

/// Which of a file's users `find_users` sees.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sight {
    All,
    /// A file that is mapped, with no handle left, shows only by refusing to be shortened.
    AllButMappings,
    /// Too few to rewrite a file in place.
    Some,
}

pub(crate) const SIGHT: Sight = if cfg!(target_os = "linux") {
    Sight::All
} else if cfg!(windows) {
    Sight::AllButMappings
} else {
    Sight::Some
};

/// For so long a file that must change may be open, before that counts as the game's doing. Scanners and indexers on
/// Windows look at what an update has just read.
pub(crate) const SCANNERS_LOOK: std::time::Duration =
    std::time::Duration::from_secs(if cfg!(windows) { 10 } else { 0 });

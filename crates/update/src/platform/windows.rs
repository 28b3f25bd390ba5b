//! Windows.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::windows::fs::{MetadataExt, OpenOptionsExt, symlink_dir, symlink_file};
use std::path::{Path, PathBuf};

const ERROR_SHARING_VIOLATION: i32 = 32;

pub(crate) fn change_mark(metadata: &Metadata) -> [u64; 3] {
    [metadata.creation_time(), metadata.last_write_time(), 0]
}

/// The standard library cannot count them here.
pub(crate) fn has_hard_links(_metadata: &Metadata) -> bool {
    false
}

pub(crate) fn link_target(path: &Path) -> io::Result<String> {
    Ok(fs::read_link(path)?.to_string_lossy().replace('\\', "/"))
}

/// Needs developer mode or an administrator.
pub(crate) fn make_link(path: &Path, target: &str, to_folder: bool) -> io::Result<()> {
    let target = target.replace('/', "\\");
    if to_folder { symlink_dir(target, path) } else { symlink_file(target, path) }
}

pub(crate) fn remove_link(path: &Path) -> io::Result<()> {
    fs::remove_file(path).or_else(|_| fs::remove_dir(path))
}

/// A folder's read-only mark means nothing here, and its access list shows only on writing.
pub(crate) fn can_write_in(_folder: &Path) -> bool {
    true
}

/// NTFS journals its folders in order, and cannot be asked to sync one.
pub(crate) fn sync_folder(_path: &Path) -> io::Result<()> {
    Ok(())
}

/// Only what is open for writing can be synced. A file that cannot be opened so is not one that we
/// have written.
pub(crate) fn sync_file(path: &Path) -> io::Result<()> {
    match File::options().write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        Err(error) if error.raw_os_error() == Some(ERROR_SHARING_VIOLATION) => Ok(()),
        file => file?.sync_all(),
    }
}

pub(crate) fn sync_file_system(_folder: &Path) -> io::Result<bool> {
    Ok(false)
}

pub(crate) fn find_user(paths: &BTreeSet<PathBuf>) -> Option<(PathBuf, String)> {
    let is_open = |path: &&PathBuf| {
        let alone = File::options().write(true).share_mode(0).open(path);
        alone.is_err_and(|error| error.raw_os_error() == Some(ERROR_SHARING_VIOLATION))
    };
    paths.iter().find(is_open).map(|path| (path.clone(), "another program".into()))
}

//! Unix. Only Linux can tell who has a file open, or sync a whole file system.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Differs once the file has been changed or replaced, whatever was done to its modification time.
pub(crate) fn change_mark(metadata: &Metadata) -> [u64; 3] {
    [metadata.ino(), metadata.ctime() as u64, metadata.ctime_nsec() as u64]
}

/// Whether the file has another name too, perhaps in a backup.
pub(crate) fn has_hard_links(metadata: &Metadata) -> bool {
    metadata.nlink() > 1
}

pub(crate) fn link_target(path: &Path) -> io::Result<String> {
    let target = fs::read_link(path)?.to_string_lossy().into_owned();
    Ok(target.strip_suffix('/').map_or(target.clone(), String::from))
}

pub(crate) fn make_link(path: &Path, target: &str, _to_folder: bool) -> io::Result<()> {
    std::os::unix::fs::symlink(target, path)
}

pub(crate) fn remove_link(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
}

pub(crate) fn can_write_in(folder: &Path) -> bool {
    rustix::fs::access(folder, rustix::fs::Access::WRITE_OK).is_ok()
}

pub(crate) fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub(crate) fn sync_file(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Syncs all of the file system that holds `folder`, or returns false if the system cannot.
pub(crate) fn sync_file_system(folder: &Path) -> io::Result<bool> {
    #[cfg(target_os = "linux")]
    rustix::fs::syncfs(File::open(folder)?)?;
    Ok(cfg!(target_os = "linux") && folder.is_dir())
}

/// One of these canonical paths that some process has open or mapped, and that process's name.
pub(crate) fn find_user(paths: &BTreeSet<PathBuf>) -> Option<(PathBuf, String)> {
    let of_process = |process: fs::DirEntry| {
        let id: u32 = process.file_name().to_str()?.parse().ok()?;
        let descriptors = fs::read_dir(process.path().join("fd")).ok()?.flatten();
        let open = descriptors.filter_map(|descriptor| fs::read_link(descriptor.path()).ok());
        let maps = fs::read_to_string(process.path().join("maps")).unwrap_or_default();
        let mapped = maps.lines().filter_map(|line| Some(PathBuf::from(&line[line.find('/')?..])));
        let path = open.chain(mapped).find(|path| paths.contains(path))?;
        let name = fs::read_to_string(process.path().join("comm")).unwrap_or_default();
        Some((path, format!("{} (process {id})", name.trim_end())))
    };
    fs::read_dir("/proc").ok().filter(|_| !paths.is_empty())?.flatten().find_map(of_process)
}

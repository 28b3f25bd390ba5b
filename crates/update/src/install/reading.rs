//! Reading files that may be gone, damaged, or no longer files. Any other error stops the update,
//! since it says nothing of what is there.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use patchswarm_runtime::files::{self, Access, FileContext, Kind, Place, if_present, patiently};

use crate::{Error, platform};

/// Together these make 10 s, which outlasts the reset of a disk.
const WAIT: Duration = Duration::from_millis(250);
const WAITS_MAX: u32 = 40;

/// What is at `path` itself, even if that is a link.
pub(super) fn metadata(path: &Path) -> Result<Option<Metadata>, Error> {
    match path.symlink_metadata() {
        // A link on the way leads in a circle, so nothing lies beneath it.
        Err(error) if platform::is_loop(&error) => Ok(None),
        found => Ok(if_present(found).to("read", path)?),
    }
}

pub(super) fn is_present(path: &Path) -> Result<bool, Error> {
    Ok(metadata(path)?.is_some())
}

/// A link to a folder is not one.
pub(super) fn is_folder(path: &Path) -> Result<bool, Error> {
    Ok(metadata(path)?.is_some_and(|found| found.is_dir()))
}

/// What a folder holds, or nothing if it is absent.
pub(super) fn children(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    let listed = if_present(fs::read_dir(folder)).to("read", folder)?.into_iter().flatten();
    Ok(listed.map(|child| Ok(child?.path())).collect::<io::Result<_>>().to("read", folder)?)
}

pub(super) type Walked = (Vec<PathBuf>, Vec<(String, PathBuf)>);

/// The folders from `top` down, each after its parent, and all else with its path from there.
pub(super) fn walk(top: &Path) -> Result<Walked, Error> {
    let (mut folders, mut files) = (Vec::new(), Vec::new());
    let mut unread = vec![(String::new(), top.to_path_buf())];
    while let Some((prefix, folder)) = unread.pop() {
        for child in children(&folder)? {
            let path = format!("{prefix}{}", child.file_name().unwrap_or_default().display());
            match is_folder(&child)? {
                true => unread.push((path + "/", child)),
                false => files.push((path, child)),
            }
        }
        folders.push(folder);
    }
    files.sort();
    Ok((folders, files))
}

/// A folder that may only be entered can be changed, but not opened to be synced.
pub(super) fn check_readable(folder: &Path) -> Result<(), Error> {
    match folder.read_dir() {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            Err(Error::Unreadable(folder.into()))
        }
        opened => Ok(opened.map(drop).to("read", folder)?),
    }
}

/// The change time of what is at `path`, which no program can set.
pub(super) fn changed_at(path: &Path) -> Result<Option<(i64, i64)>, Error> {
    let marks = metadata(path)?.map(|it| files::marks_at(path, &it)).transpose();
    Ok(marks.to("read", path)?.map(|it| it.changed))
}

/// The disk that a file takes, which is less than its length if it has holes.
pub(super) fn bytes_held(path: &Path) -> Result<u64, Error> {
    let held = |file: File| Ok(fs4::FileExt::allocated_size(&file)?.min(file.metadata()?.len()));
    Ok(open(path).and_then(|file| file.map_or(Ok(0), held)).to("read", path)?)
}

/// `None` if no plain file is there.
pub(super) fn open(path: &Path) -> io::Result<Option<File>> {
    let is_other = || path.symlink_metadata().is_ok_and(|found| !found.is_file());
    match files::open_plain(path, File::options().read(true)) {
        Err(_) if is_other() => Ok(None),
        opened => if_present(opened),
    }
}

/// The same, through no link. For bytes that may be written somewhere before any hash is checked.
pub(super) fn open_at(place: &Place) -> io::Result<Option<File>> {
    match place.open(Access::Read) {
        Err(_) if place.kind().is_ok_and(|kind| kind != Kind::File) => Ok(None),
        opened => if_present(opened),
    }
}

/// What a read leaves unfilled must not hold an earlier step's bytes.
pub(super) fn zeroed(buffer: &mut Vec<u8>, len: usize) -> &mut [u8] {
    buffer.clear();
    buffer.reserve_exact(len);
    buffer.resize(len, 0);
    buffer
}

/// Returns false for a bad sector. That, like what lies past the file's end, leaves the buffer
/// unfilled, and the caller checks a hash.
pub(super) fn read_at(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
    Ok(unless_damaged(|| fill(file, offset, buffer))?.is_some())
}

/// The same, and a file that has gone leaves the buffer unfilled too.
pub(super) fn read_from(place: &Place, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
    open_at(place)?.map_or(Ok(true), |file| read_at(&file, offset, buffer))
}

/// For bytes that are about to be overwritten, or that may not be had again. A disk that is cut off
/// for a moment looks like a bad sector.
#[derive(Default)]
pub(super) struct Patience {
    /// Since a read last came right by waiting. So many bad sectors cost no longer than one.
    waits: u32,
}

impl Patience {
    /// Repeats a `read` that returns false.
    pub(super) fn insist<E>(&mut self, mut read: impl FnMut() -> Result<bool, E>) -> Result<(), E> {
        let mut is_read = read()?;
        while !is_read && self.waits < WAITS_MAX {
            thread::sleep(WAIT);
            is_read = read()?;
            self.waits = if is_read { 0 } else { self.waits + 1 };
        }
        Ok(())
    }
}

/// `None` if the disk cannot give the bytes back. One such error alone may be a passing one.
pub(super) fn unless_damaged<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    for _ in 0..2 {
        match patiently(&mut read) {
            Err(error) if files::is_unreadable(&error) => {}
            result => return result.map(Some),
        }
    }
    Ok(None)
}

fn fill(mut file: &File, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
    file.seek(SeekFrom::Start(offset))?;
    while !buffer.is_empty() {
        match file.read(buffer) {
            Ok(0) => break,
            Ok(count) => buffer = &mut buffer[count..],
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

#[cfg(all(test, unix))]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn only_a_lasting_error_of_the_disk_is_damage() {
        let after = |errors: &[Errno]| {
            let mut errors = errors.iter();
            unless_damaged(|| errors.next().map_or(Ok(()), |&error| Err(error.into()))).ok()
        };
        assert_eq!(after(&[Errno::IO]), Some(Some(())));
        assert_eq!(after(&[Errno::IO, Errno::IO]), Some(None));
        assert_eq!(after(&[Errno::AGAIN, Errno::AGAIN]), None);
    }
}

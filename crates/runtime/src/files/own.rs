//! Our own files and folders. Others may have put anything there, so nothing is reached through a link.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Seek};
use std::path::Path;

use super::{
    Access, Kind, Place, SMALL_FILE_MAX, create_folder, if_present, patiently, remove_if_present,
};
use crate::Error;
use crate::error::FileContext;
use crate::platform::{self, Presence};

/// Keeps other processes out until it is dropped, or until this one ends, however it ends.
#[derive(Debug)]
pub struct Lock {
    file: File,
    /// Otherwise another program has the file's own lock, and only our processes are kept out.
    is_exclusive: bool,
    _presence: Option<Presence>,
}

impl Lock {
    /// Locks the file at `place`, which is made if need be and never written to. `None` if somebody
    /// else holds it.
    pub fn take(place: impl Into<Place>) -> Result<Option<Self>, Error> {
        let place = place.into();
        Self::on(place.open(Access::WriteOrCreate).to("create", &place)?).to("lock", &place)
    }

    /// Locks a folder that exists, and leaves no file in it. `None` if somebody else holds it.
    pub fn on_folder(path: &Path) -> Result<Option<Self>, Error> {
        let instead = Place::from(path.join("folder.patchswarm-lock"));
        instead.open_to_lock(path).and_then(Self::on).to("lock", path)
    }

    /// Locks what is open already. `None` if somebody else holds it.
    pub fn on(file: File) -> io::Result<Option<Self>> {
        Ok(try_lock(&file)?.then(|| Self { file, is_exclusive: true, _presence: None }))
    }

    /// The same for a download at `path`. Once that `is_output`, a game may hold a lock on it, which does not
    /// keep us from reading. Change nothing unless ours [is exclusive](Self::is_exclusive).
    pub(crate) fn among_ours(file: File, path: &Path, is_output: bool) -> io::Result<Option<Self>> {
        let presence = Presence::at(path);
        // Before the lock is tried, so that of two that start at once, the winner never yields.
        let is_alone = presence.as_ref().and_then(Presence::is_alone);
        let is_exclusive = try_lock(&file)?;
        if !is_alone.unwrap_or(is_exclusive) || !(is_exclusive || is_output) {
            return Ok(None);
        }
        presence.iter().for_each(Presence::show);
        Ok(Some(Self { file, is_exclusive, _presence: presence }))
    }

    pub(crate) fn is_exclusive(&self) -> bool {
        self.is_exclusive
    }

    /// Lets in those who only read, as some games say with a lock, and still keeps out a second
    /// one of ours. On Windows the lock is on a file of its own, and in nobody's way.
    pub(crate) fn share(&self) {
        if cfg!(unix) {
            self.file.try_lock_shared().ok();
        }
    }
}

impl Drop for Lock {
    /// Closing is not enough: a child of the launcher shares the lock from its fork until its exec.
    fn drop(&mut self) {
        self.file.unlock().ok();
    }
}

fn try_lock(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Opens a plain file, and refuses a link, a pipe or a device in its place. Links among the folders
/// above it are followed, so change nothing through it: that takes a [`Place`].
pub fn open_plain(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let refusal = || io::Error::other("it is a link or something else that is not a plain file");
    let is_other = || path.symlink_metadata().is_ok_and(|found| !found.is_file());
    // Windows has no flag for it that leaves compressed and cloud files readable.
    if cfg!(windows) && is_other() {
        return Err(refusal());
    }
    platform::follow_no_link(options);
    match patiently(|| options.open(path)) {
        Ok(file) if file.metadata()?.is_file() => Ok(file),
        Err(error) if !is_other() => Err(error),
        _ => Err(refusal()),
    }
}

/// Opens a file of ours to be read and written in place, made if need be and never truncated.
/// One that has other names is first replaced by a copy, so that what they hold stays as it is.
pub fn open_own(place: impl Into<Place>) -> io::Result<File> {
    let place = place.into();
    let mut file = place.open(Access::WriteOrCreate)?;
    if platform::marks_of(&file, &file.metadata()?)?.names <= 1 {
        return Ok(file);
    }
    let draft = place.with_name(format!("patchswarm-{:016x}.new", rand::random::<u64>()));
    // On Unix it gets the file's mode once it is whole. On Windows it takes its folder's list.
    let mut copy =
        draft.open(if cfg!(unix) { Access::CreatePrivate } else { Access::CreateNew })?;
    let replace = || {
        io::copy(&mut file, &mut copy)?;
        copy.set_permissions(file.metadata()?.permissions())?;
        drop(file);
        copy.sync_all()?;
        draft.replace(&place)
    };
    replace().inspect_err(|_| drop(draft.remove_file()))?;
    copy.rewind()?;
    Ok(copy)
}

/// Reads a small file of ours. `None` only if there is none.
pub fn read_own(place: impl Into<Place>) -> io::Result<Option<Vec<u8>>> {
    let file = if_present(place.into().open(Access::Read))?;
    file.map(|file| super::read_at_most(file, SMALL_FILE_MAX)).transpose()
}

/// Like [`create_folder`], but refuses a link in its place, and a folder of another user, who could
/// swap what is in it at any moment. Returns the very folder that it has judged, held open.
pub fn create_own_folder(place: impl Into<Place>) -> Result<Place, Error> {
    let place = place.into();
    match if_present(place.kind()).to("read", &place)? {
        None => create_folder(&place)?,
        Some(Kind::Link) => return Err(Error::NotOurs(place.to_path_buf())),
        Some(_) => {}
    }
    let held = place.hold().to("create the folder", &place)?;
    ensure_own(&held, &*held.folder().to("read", &place)?).map(|()| held)
}

/// Refuses a file or a folder of another user, who could change it after we have verified it.
pub(crate) fn ensure_own(place: &Place, file: &File) -> Result<(), Error> {
    let found = file.metadata().to("read", place)?;
    let name = format!("owner.{:016x}", rand::random::<u64>());
    let trial = if found.is_dir() { place.join(name) } else { place.with_name(name) };
    match is_ours(&trial, file).to("write in", super::folder_of(&trial))? {
        true => Ok(()),
        false => Err(Error::NotOurs(place.to_path_buf())),
    }
}

fn is_ours(trial: &Place, file: &File) -> io::Result<bool> {
    let Some(stranger) = platform::stranger(file)? else { return Ok(true) };
    // Disks such as exFAT show one owner for everything, even for what we have just made.
    let made = match trial.open(Access::CreateNew) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(false),
        made => platform::stranger(&made?),
    };
    remove_if_present(trial)?;
    Ok(made? == Some(stranger))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;

    use super::*;

    #[test]
    fn a_lock_ends_when_it_is_dropped_though_a_child_shares_its_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("lock");
        fs::write(&path, "kept").unwrap();
        let lock = Lock::take(&path).unwrap().unwrap();
        assert!(Lock::take(&path).unwrap().is_none());
        let _as_after_a_fork = lock.file.try_clone().unwrap();
        drop(lock);
        assert!(Lock::take(&path).unwrap().is_some());
        assert_eq!(fs::read(&path).unwrap(), b"kept");
    }

    #[test]
    #[cfg(unix)]
    fn nothing_of_ours_is_reached_through_a_link() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        fs::write(path("file"), "the victim's").unwrap();
        for (target, link) in [("file", "link"), ("absent", "dangling"), (".", "to-folder")] {
            std::os::unix::fs::symlink(target, path(link)).unwrap();
            assert!(Lock::take(path(link)).is_err() && open_own(path(link)).is_err());
            assert!(read_own(path(link)).is_err());
            assert!(matches!(create_own_folder(path(link).join("")), Err(Error::NotOurs(_))));
        }
        assert!(read_own(path("absent")).unwrap().is_none());
    }

    #[test]
    fn writing_our_file_leaves_its_other_names_alone() {
        let folder = tempfile::tempdir().unwrap();
        let (ours, other) = (folder.path().join("ours"), folder.path().join("other"));
        fs::write(&other, "old").unwrap();
        fs::hard_link(&other, &ours).unwrap();
        open_own(&ours).unwrap().write_all(b"n").unwrap();
        assert_eq!([fs::read(ours).unwrap(), fs::read(other).unwrap()], [b"nld", b"old"]);
    }
}

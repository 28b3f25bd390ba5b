//! Tells our own processes' use of a file from a game's, which a `flock` cannot.
//!
//! Each of ours holds a read lock on one byte of the file's folder, whose offset stands for the file. That
//! is in no other program's way, leaves nothing behind, and outlasts a rename.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_RDLCK, F_UNLCK, F_WRLCK, c_int, off_t};

#[derive(Debug)]
pub(crate) struct Presence {
    folder: File,
    offset: off_t,
}

impl Presence {
    /// It is not yet [shown](Self::show). `None` if the folder cannot be read.
    pub(crate) fn at(path: &Path) -> Option<Self> {
        let path = path.canonicalize().ok()?;
        let offset = path.metadata().map(|it| offset_of(it.dev(), it.ino())).ok()?;
        Some(Self { folder: File::open(path.parent()?).ok()?, offset })
    }

    /// Whether no other is shown for the same file. `None` if the disk does not tell.
    pub(crate) fn is_alone(&self) -> Option<bool> {
        let held = self.ask(F_OFD_GETLK, F_WRLCK)?;
        let is_free = c_int::from(held.l_type) == F_UNLCK;
        // A longer lock is another program's, and may hide one of ours.
        (is_free || held.l_len == 1).then_some(is_free)
    }

    pub(crate) fn show(&self) {
        self.ask(F_OFD_SETLK, F_RDLCK);
    }

    #[allow(unsafe_code, reason = "neither the standard library nor rustix wraps this call")]
    fn ask(&self, command: c_int, kind: c_int) -> Option<libc::flock> {
        // SAFETY: `flock` holds only integers, so zeros are valid, and it outlives the call.
        unsafe {
            let mut lock: libc::flock = std::mem::zeroed();
            (lock.l_type, lock.l_start, lock.l_len) = (kind as _, self.offset, 1);
            (libc::fcntl(self.folder.as_raw_fd(), command, &raw mut lock) == 0).then_some(lock)
        }
    }
}

/// Two volumes that are mounted side by side may give their roots the same number.
fn offset_of(device: u64, inode: u64) -> off_t {
    ((device.rotate_left(32) ^ inode) % off_t::MAX as u64) as off_t
}

impl Drop for Presence {
    /// Closing is not enough: a child of the launcher shares the lock from its fork until its exec.
    fn drop(&mut self) {
        self.ask(F_OFD_SETLK, F_UNLCK);
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{FlockOperation, fcntl_lock};

    use super::*;

    #[test]
    fn the_roots_of_two_volumes_are_told_apart() {
        assert_ne!(offset_of(0x801, 2), offset_of(0x802, 2));
    }

    #[test]
    fn another_programs_lock_on_the_folder_is_not_one_of_ours() {
        let folder = tempfile::tempdir().unwrap();
        let output = folder.path().join("output");
        File::create(&output).unwrap();
        let other = File::open(folder.path()).unwrap();
        fcntl_lock(&other, FlockOperation::LockShared).unwrap();
        assert_eq!(Presence::at(&output).unwrap().is_alone(), None);
    }
}

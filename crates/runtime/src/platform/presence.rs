//! Tells our own processes' use of a file from a game's, which a `flock` cannot.
//!
//! Each of ours holds a read lock on one byte of the file's folder, whose offset is the file's number. That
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
        let offset = (path.metadata().ok()?.ino() % off_t::MAX as u64) as off_t;
        Some(Self { folder: File::open(path.parent()?).ok()?, offset })
    }

    /// Whether no other is shown for the same file. `None` if the disk does not tell.
    pub(crate) fn is_alone(&self) -> Option<bool> {
        self.ask(F_OFD_GETLK, F_WRLCK).map(|held| held == F_UNLCK)
    }

    pub(crate) fn show(&self) {
        self.ask(F_OFD_SETLK, F_RDLCK);
    }

    #[allow(unsafe_code, reason = "neither the standard library nor rustix wraps this call")]
    fn ask(&self, command: c_int, kind: c_int) -> Option<c_int> {
        // SAFETY: `flock` holds only integers, so zeros are valid, and it outlives the call.
        unsafe {
            let mut lock: libc::flock = std::mem::zeroed();
            (lock.l_type, lock.l_start, lock.l_len) = (kind as _, self.offset, 1);
            (libc::fcntl(self.folder.as_raw_fd(), command, &raw mut lock) == 0)
                .then(|| lock.l_type.into())
        }
    }
}

impl Drop for Presence {
    /// Closing is not enough: a child of the launcher shares the lock from its fork until its exec.
    fn drop(&mut self) {
        self.ask(F_OFD_SETLK, F_UNLCK);
    }
}

//! `status` and `verify` read a game without its lock, and an update must not take them for the running game.
//!
//! They write nothing, so they show themselves by a shared lock on the game's folder. An update that finds a
//! file in use shuts a gate, which is a lock on its own folder, and looks again once they have left. Windows
//! cannot lock a folder, so there an update makes two empty files that stand for them.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::files::Access;

use super::disk::Disk;
use super::pace::{POLL, Pace};
use crate::Error;
use crate::platform::Users;

/// Long enough to hash a large game on a hard disk. Whoever holds a lock for longer may be frozen.
const WAIT_MAX: Duration = Duration::from_secs(600);

pub(super) struct FolderLock(File);

impl Disk {
    /// The caller holds the install's lock. Without those files, a reader is only taken for the game.
    pub(crate) fn make_room_for_readers(&self) {
        if cfg!(windows) {
            for path in [self.gate_for_readers(), self.room_for_readers()] {
                self.place(&path).open(Access::CreateNew).ok();
            }
        }
    }

    fn gate_for_readers(&self) -> PathBuf {
        self.own(if cfg!(windows) { "readers-gate" } else { "" })
    }

    fn room_for_readers(&self) -> PathBuf {
        if cfg!(windows) { self.own("readers") } else { self.root().into() }
    }

    /// To be held while the game's files are read without the install's lock.
    pub(super) fn look_on(&self, pace: &Pace) -> Option<FolderLock> {
        let _gate =
            FolderLock::wait_for(&self.gate_for_readers(), File::try_lock_shared, WAIT_MAX, pace);
        FolderLock::wait_for(&self.room_for_readers(), File::try_lock_shared, Duration::ZERO, pace)
    }

    /// Those of these files that any other program than such a reader has open.
    pub(super) fn users(&self, paths: &BTreeSet<PathBuf>, pace: &Pace) -> Result<Users, Error> {
        let users = (self.find_users)(paths)?;
        // An exclusive lock on the game's folder is some other program's.
        let can_share = || {
            FolderLock::wait_for(
                &self.room_for_readers(),
                File::try_lock_shared,
                Duration::ZERO,
                pace,
            )
            .is_some()
        };
        if users.is_empty() || !can_share() {
            return Ok(users);
        }
        let _gate = FolderLock::wait_for(&self.gate_for_readers(), File::try_lock, WAIT_MAX, pace);
        let _alone = FolderLock::wait_for(&self.room_for_readers(), File::try_lock, WAIT_MAX, pace);
        Ok((self.find_users)(paths)?)
    }
}

impl FolderLock {
    fn wait_for(
        folder: &Path,
        lock: fn(&File) -> Result<(), TryLockError>,
        patience: Duration,
        pace: &Pace,
    ) -> Option<Self> {
        let can_be_locked = if cfg!(windows) {
            patchswarm_runtime::files::is_file(folder)
        } else {
            patchswarm_runtime::files::is_folder(folder)
        }
        .unwrap_or(true);
        let (file, since) = (can_be_locked.then(|| File::open(folder))?.ok()?, Instant::now());
        loop {
            match lock(&file) {
                Ok(()) => return Some(Self(file)),
                Err(TryLockError::WouldBlock)
                    if since.elapsed() < patience && !pace.controls.is_stopped() =>
                {
                    thread::sleep(POLL)
                }
                Err(_) => return None,
            }
        }
    }
}

impl Drop for FolderLock {
    /// Closing is not enough: a child of the launcher shares the lock from its fork until its exec.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

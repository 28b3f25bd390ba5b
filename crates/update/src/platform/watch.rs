//! Tells whether anybody has touched some files, also while they were being renamed.

use std::fs::File;
use std::path::Path;

#[cfg(target_os = "linux")]
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

#[cfg(target_os = "linux")]
use super::linux::{EXEC_MAX, try_lease};

/// Less than this is hashed sooner than a watch is ended.
pub(crate) const WATCHED_BYTES_MIN: u64 = 1 << 20;

/// A user may have as few as 8,192 watches, for all programs.
pub(crate) const WATCHED_MAX: usize = 2048;

/// A write may hide behind a modification time that is put back, but putting it back is an event too.
#[cfg(target_os = "linux")]
pub(crate) struct Watch(std::os::fd::OwnedFd, WatchFlags);

#[cfg(target_os = "linux")]
impl Watch {
    pub(crate) fn for_writes() -> Option<Self> {
        Some(Self(Self::for_writers()?.0, WatchFlags::MODIFY))
    }

    /// Sees a write only once its handle is closed.
    pub(crate) fn for_writers() -> Option<Self> {
        let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
        Some(Self(queue, WatchFlags::empty()))
    }

    /// `None` if the system will not watch it.
    pub(crate) fn add(&self, file: &Path) -> Option<()> {
        let events = self.1 | WatchFlags::ATTRIB | WatchFlags::CLOSE_WRITE;
        inotify::add_watch(&self.0, file, events | WatchFlags::DONT_FOLLOW).ok().map(drop)
    }

    /// Whether the file is known to be open and mapped nowhere else.
    pub(crate) fn is_only_handle(&self, file: &File) -> bool {
        try_lease(file)
            .inspect_err(|_| std::thread::sleep(EXEC_MAX))
            .or_else(|_| try_lease(file))
            .is_ok()
    }

    pub(crate) fn has_seen_nothing(&self) -> bool {
        rustix::io::ioctl_fionread(&self.0) == Ok(0)
    }
}

/// Only Linux is asked.
#[cfg(not(target_os = "linux"))]
pub(crate) enum Watch {}

#[cfg(not(target_os = "linux"))]
impl Watch {
    pub(crate) fn for_writes() -> Option<Self> {
        None
    }

    pub(crate) fn for_writers() -> Option<Self> {
        None
    }

    pub(crate) fn add(&self, _: &Path) -> Option<()> {
        match *self {}
    }

    pub(crate) fn is_only_handle(&self, _: &File) -> bool {
        match *self {}
    }

    pub(crate) fn has_seen_nothing(&self) -> bool {
        match *self {}
    }
}

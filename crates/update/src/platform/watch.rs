//! Tells whether anybody has touched some files, also while they were being renamed.

use std::path::PathBuf;

/// A user may have as few as 8,192 watches, for all programs.
pub(crate) const WATCHED_MAX: usize = 2048;

/// A write may hide behind a modification time that is put back, but putting it back is an event too.
#[cfg(target_os = "linux")]
pub(crate) struct Watch(std::os::fd::OwnedFd);

#[cfg(target_os = "linux")]
impl Watch {
    /// `None` unless the system will watch them all.
    pub(crate) fn begin(files: impl Iterator<Item = PathBuf>) -> Option<Self> {
        use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
        let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
        let events = WatchFlags::MODIFY | WatchFlags::ATTRIB | WatchFlags::CLOSE_WRITE;
        for file in files {
            inotify::add_watch(&queue, file, events | WatchFlags::DONT_FOLLOW).ok()?;
        }
        Some(Self(queue))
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
    pub(crate) fn begin(_: impl Iterator<Item = PathBuf>) -> Option<Self> {
        None
    }

    pub(crate) fn has_seen_nothing(&self) -> bool {
        match *self {}
    }
}

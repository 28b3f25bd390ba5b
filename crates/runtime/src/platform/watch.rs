//! Tells other processes' writes to a file from our own, which its times cannot.

#![allow(unsafe_code, reason = "neither the standard library nor rustix wraps these calls")]

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::mem::offset_of;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use libc::fanotify_event_metadata as Event;

/// The file systems that only this kernel writes to: ext4, XFS, Btrfs, F2FS, ZFS, bcachefs and tmpfs.
const LOCAL: [u32; 7] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x2fc1_2fc1, 0xca45_1a4e, 0x0102_1994];

/// A write through a mapping has no event of its own, but the mapping's end closes the file.
const CHANGES: u64 = libc::FAN_MODIFY
    | libc::FAN_CLOSE_WRITE
    | libc::FAN_ATTRIB
    | libc::FAN_MOVE_SELF
    | libc::FAN_DELETE_SELF;

/// Another of our threads may be in the middle of a call on a handle that we have let go of.
const CLOSING_MAX: Duration = Duration::from_millis(200);

static IS_ALLOWED: AtomicBool = AtomicBool::new(false);

pub(crate) fn allow_watches() {
    IS_ALLOWED.store(true, Ordering::Relaxed);
}

/// Sees what other processes do to some files. It needs Linux 5.13, and no privilege.
pub struct Watch {
    events: File,
    /// The device and the number of the file that was at each path.
    watched: BTreeMap<PathBuf, (u64, u64)>,
    is_disturbed: bool,
}

impl Watch {
    /// `None` if the system refuses, or the program has not [asked for watches](crate::watch_downloads).
    pub fn new() -> Option<Self> {
        IS_ALLOWED.load(Ordering::Relaxed).then_some(())?;
        let flags = libc::FAN_REPORT_FID | libc::FAN_CLOEXEC | libc::FAN_NONBLOCK;
        // SAFETY: the call takes two integers, and nothing else owns the descriptor that it returns.
        let events = unsafe {
            let descriptor = libc::fanotify_init(flags, libc::O_RDONLY as u32);
            (descriptor >= 0).then(|| File::from_raw_fd(descriptor))?
        };
        Some(Self { events, watched: BTreeMap::new(), is_disturbed: false })
    }

    /// To be called before each read that is to count. `None` if the system will not watch this file.
    pub fn add(&mut self, file: &File, path: &Path) -> Option<()> {
        let found = identity(file).ok()?;
        if let Some(&watched) = self.watched.get(path) {
            self.is_disturbed |= watched != found;
            return Some(());
        }
        LOCAL.contains(&(rustix::fs::fstatfs(file).ok()?.f_type as u32)).then_some(())?;
        let (events, file) = (self.events.as_raw_fd(), file.as_raw_fd());
        // SAFETY: both descriptors stay open throughout, and with no path the call takes the second one's file.
        let added = unsafe {
            libc::fanotify_mark(events, libc::FAN_MARK_ADD, CHANGES, file, std::ptr::null())
        };
        (added == 0).then(|| _ = self.watched.insert(path.into(), found))
    }

    /// Whether another process is known to have changed a file since it was added, or events were lost.
    pub fn is_disturbed(&mut self) -> bool {
        let mut buffer = [0; 4096];
        while !self.is_disturbed {
            match self.events.read(&mut buffer) {
                Ok(len) => self.is_disturbed = are_all_ours(&buffer[..len]) != Some(true),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(_) => self.is_disturbed = true,
            }
        }
        self.is_disturbed
    }

    /// Whether each path that still has a file has the same one, and no other process can have written to it.
    /// We must have closed our own handles for writing.
    pub fn vouches(mut self) -> bool {
        let began = Instant::now();
        let is_quiet = |(path, watched): (&PathBuf, &(u64, u64))| -> io::Result<bool> {
            let file = match File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(true),
                opened => opened?,
            };
            while let Err(error) = try_lease(&file, libc::F_RDLCK) {
                if error.kind() != ErrorKind::WouldBlock || began.elapsed() > CLOSING_MAX {
                    return Err(error);
                }
                std::thread::sleep(CLOSING_MAX / 100);
            }
            Ok(identity(&file)? == *watched)
        };
        // In this order, since a writer that has gone before the lease has left an event.
        self.watched.iter().all(|it| is_quiet(it).unwrap_or(false)) && !self.is_disturbed()
    }
}

fn identity(file: &File) -> io::Result<(u64, u64)> {
    file.metadata().map(|it| (it.dev(), it.ino()))
}

/// The event that tells of lost ones names no process.
fn are_all_ours(mut events: &[u8]) -> Option<bool> {
    let field =
        |event: &[u8], at: usize| Some(u32::from_ne_bytes(*event.get(at..)?.first_chunk()?));
    loop {
        if field(events, offset_of!(Event, pid))? != std::process::id() {
            return Some(false);
        }
        let len = field(events, offset_of!(Event, event_len))? as usize;
        events = events.get(len.max(size_of::<Event>())..)?;
        if events.is_empty() {
            return Some(true);
        }
    }
}

/// Takes a lease of this `kind`, and gives it back. `F_RDLCK` is refused while anybody has the file open or
/// mapped for writing, and `F_WRLCK` while it has any other handle.
pub fn try_lease(file: &File, kind: libc::c_int) -> io::Result<()> {
    const F_SETSIG: libc::c_int = 10;
    // Whoever opens the file meanwhile sends us a signal. The usual one would end the process, and
    // this one is ignored.
    let steps =
        [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, kind), (libc::F_SETLEASE, libc::F_UNLCK)];
    for (command, argument) in steps {
        // SAFETY: these commands take one integer, and `file` keeps the descriptor open throughout.
        if unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

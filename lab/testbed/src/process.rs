//! One peer's process, watched without a thread of its own.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use mio::unix::{SourceFd, pipe};
use mio::{Interest, Registry, Token};
use patchswarm_trust::PeerId;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde::Deserialize;

use crate::sys::{self, Remains};

/// No event is anywhere near this long, and a peer cannot make the harness hold more.
const LINE_BYTES_MAX: usize = 1 << 16;

/// The lines of `--json` that the harness follows. They steer the run and its
/// display; the verdict rests on the records.
#[derive(Debug, PartialEq, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub(crate) enum News {
    Progress {
        done_bytes: u64,
        #[serde(default)]
        total_bytes: u64,
    },
    Saved {
        version: Option<String>,
    },
    NeedsTicket,
    Http {
        url: String,
    },
    Suspended {
        culprits: Vec<PeerId>,
    },
    Expelled {
        culprit: PeerId,
    },
    Refused {
        error_ms: i64,
    },
}

/// A child, which is killed if this is dropped before it has ended.
pub(crate) struct Process {
    pid: Pid,
    handle: OwnedFd,
    orders: pipe::Sender,
    output: pipe::Receiver,
    unfinished_line: Vec<u8>,
    reaped: bool,
    /// The most memory that it had used when we last looked.
    peak_seen: Cell<Option<u64>>,
}

impl Process {
    /// Starts `command`. Both its output and its end wake `registry` with `token`.
    pub(crate) fn spawn(
        mut command: Command,
        log: &Path,
        niceness: i32,
        (registry, token): (&Registry, Token),
    ) -> io::Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        // In a group of its own, so that Ctrl-C reaches only the harness.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).process_group(0);
        sys::start_tethered(&mut command, niceness);
        let mut child = command.spawn()?;
        let pid = Pid::from_child(&child);
        let mut process = Self {
            pid,
            handle: pidfd_open(pid, PidfdFlags::empty())?,
            orders: child.stdin.take().expect("it was piped").into(),
            output: child.stdout.take().expect("it was piped").into(),
            unfinished_line: Vec::new(),
            reaped: false,
            peak_seen: Cell::new(None),
        };
        process.orders.set_nonblocking(true)?;
        process.output.set_nonblocking(true)?;
        registry.register(&mut process.output, token, Interest::READABLE)?;
        registry.register(&mut SourceFd(&process.handle.as_raw_fd()), token, Interest::READABLE)?;
        Ok(process)
    }

    pub(crate) fn signal(&self, signal: Signal) {
        self.look_at_memory();
        // This fails only if the process has already ended, which `try_reap` will find.
        let _ = pidfd_send_signal(&self.handle, signal);
    }

    /// Gives it one of `--commands`. Says whether that could be done without waiting.
    pub(crate) fn order(&mut self, order: &serde_json::Value) -> bool {
        self.orders.write_all(format!("{order}\n").as_bytes()).is_ok()
    }

    /// What it has printed since the last call.
    pub(crate) fn news(&mut self) -> Vec<News> {
        self.look_at_memory();
        let mut text = std::mem::take(&mut self.unfinished_line);
        // Ends in `WouldBlock` while the process lives, with what there was appended.
        let _ = self.output.read_to_end(&mut text);
        let mut lines = text.split(|&byte| byte == b'\n');
        let unfinished = lines.next_back().filter(|line| line.len() <= LINE_BYTES_MAX);
        self.unfinished_line = unfinished.unwrap_or_default().to_vec();
        lines.filter_map(|line| serde_json::from_slice(line).ok()).collect()
    }

    /// Collects it, if it has ended.
    pub(crate) fn try_reap(&mut self) -> io::Result<Option<Remains>> {
        let mut watched = [PollFd::new(&self.handle, PollFlags::IN)];
        if rustix::io::retry_on_intr(|| poll(&mut watched, Some(&Timespec::default())))? == 0 {
            return Ok(None);
        }
        self.reaped = true;
        let mut remains = sys::reap(self.pid)?;
        // The kernel's figure starts from the lab's own size at the fork, so it is the peer's only
        // if it is larger than that.
        if peak_rss("self").is_some_and(|lab| remains.peak_rss_bytes <= lab) {
            remains.peak_rss_bytes = self.peak_seen.get().unwrap_or(remains.peak_rss_bytes);
        }
        Ok(Some(remains))
    }

    fn look_at_memory(&self) {
        if !self.reaped {
            self.peak_seen.set(peak_rss(self.pid.as_raw_pid()).or(self.peak_seen.get()));
        }
    }
}

/// The most memory that a living process has used since it began its program, in bytes.
fn peak_rss(process: impl std::fmt::Display) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}

impl Drop for Process {
    fn drop(&mut self) {
        if !self.reaped {
            self.signal(Signal::KILL);
            let _ = sys::reap(self.pid);
        }
    }
}

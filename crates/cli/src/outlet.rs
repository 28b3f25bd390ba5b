//! Standard output and standard error, each written by a thread of its own, so that a reader that
//! has stopped reading cannot keep a peer from obeying or from ending.
//!
//! Failures to write are ignored. A launcher that closed its pipe should not end a download.

use std::collections::VecDeque;
use std::io::{self, Write, stderr, stdout};
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use crate::blocking::Blocking;

pub(crate) static EVENTS: Outlet = Outlet::new(|line| write(stdout(), line));
pub(crate) static REMARKS: Outlet = Outlet::new(|line| write(stderr(), line));

/// Beyond this many lines a sender waits, so that reports pile up in the peer, which knows which of
/// them to leave out.
const BACKLOG: usize = 4;

/// Lines of those who cannot wait are lost beyond this many. A whole launch's expulsions fit.
const LINES_MAX: usize = 16_384;

/// Once the command has been told to stop, it waits this long for a reader to take the next line.
const READER_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Outlet {
    write: fn(&[u8]) -> io::Result<()>,
    queue: Mutex<Queue>,
    changed: Condvar,
    has_thread: OnceLock<bool>,
}

struct Queue {
    /// The first stays until it has been written.
    lines: VecDeque<Vec<u8>>,
    /// `None` until the command is told to stop.
    give_up_at: Option<Instant>,
    /// The last line has been sent.
    is_closed: bool,
}

fn write(stream: impl Write, line: &[u8]) -> io::Result<()> {
    let mut stream = Blocking(stream);
    stream.write_all(line).and_then(|()| stream.flush())
}

/// From now on, a reader that takes nothing is not waited for.
pub(crate) fn lose_patience() {
    for outlet in [&EVENTS, &REMARKS] {
        outlet.queue().give_up_at.get_or_insert(Instant::now() + READER_PATIENCE);
        outlet.changed.notify_all();
    }
}

/// Waits until all has been written. To be called before the process ends.
pub(crate) fn drain() {
    for outlet in [&EVENTS, &REMARKS] {
        drop(outlet.wait_for_fewer_than(1));
    }
}

impl Outlet {
    const fn new(write: fn(&[u8]) -> io::Result<()>) -> Self {
        let queue =
            Mutex::new(Queue { lines: VecDeque::new(), give_up_at: None, is_closed: false });
        Self { write, queue, changed: Condvar::new(), has_thread: OnceLock::new() }
    }

    /// Waits while the reader is behind.
    pub(crate) fn send(&'static self, line: &str) {
        self.push(&mut self.wait_for_fewer_than(BACKLOG), format!("{line}\n").into());
    }

    /// The same, and nothing follows it, whatever other threads still have to say.
    pub(crate) fn send_last(&'static self, line: &str) {
        let mut queue = self.wait_for_fewer_than(BACKLOG);
        self.push(&mut queue, format!("{line}\n").into());
        queue.is_closed = true;
    }

    /// Never waits. The line comes before any that is sent while `make` runs.
    pub(crate) fn offer(&'static self, make: impl FnOnce() -> Vec<u8>) {
        let mut queue = self.queue();
        self.push(&mut queue, make());
    }

    fn push(&'static self, queue: &mut Queue, line: Vec<u8>) {
        if queue.is_closed {
            return;
        }
        let start = || thread::Builder::new().name("output".into()).spawn(|| self.run()).is_ok();
        if !self.has_thread.get_or_init(start) {
            (self.write)(&line).ok();
        } else if queue.lines.len() < LINES_MAX {
            if queue.lines.is_empty() {
                queue.renew_patience();
            }
            queue.lines.push_back(line);
            self.changed.notify_all();
        }
    }

    fn run(&self) {
        loop {
            let queue = self.changed.wait_while(self.queue(), |queue| queue.lines.is_empty());
            let line = std::mem::take(&mut queue.unwrap_or_else(PoisonError::into_inner).lines[0]);
            (self.write)(&line).ok();
            let mut queue = self.queue();
            queue.lines.pop_front();
            queue.renew_patience();
            self.changed.notify_all();
        }
    }

    fn wait_for_fewer_than(&self, lines: usize) -> MutexGuard<'_, Queue> {
        let mut queue = self.queue();
        while queue.lines.len() >= lines {
            let left = |at: Instant| at.saturating_duration_since(Instant::now());
            let left = queue.give_up_at.map_or(Duration::MAX, left);
            if left.is_zero() {
                break;
            }
            queue =
                self.changed.wait_timeout(queue, left).unwrap_or_else(PoisonError::into_inner).0;
        }
        queue
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Queue {
    fn renew_patience(&mut self) {
        self.give_up_at = self.give_up_at.map(|_| Instant::now() + READER_PATIENCE);
    }
}

/// For a log, which any thread may write to, and one line at a time.
impl Write for &'static Outlet {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.offer(|| line.into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

//! Starts the write-back of finished generations from a thread of its own.
//!
//! Asking for it blocks while the disk's queue is full. A worker that asked would leave arriving
//! blocks in memory and generations undecoded, when the cache has room for both.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

use patchswarm_protocol::store::Disk;

/// Ranges that may wait. Any more are left to the system, or to the next sync.
const RANGES_MAX: usize = 1024;

pub(super) struct WriteBack {
    disk: Arc<dyn Disk>,
    /// Started at first use, since a seeder never writes. It is all a hint, so none is no error.
    helper: OnceLock<Option<Helper>>,
    closed: Arc<AtomicBool>,
}

struct Helper {
    ranges: SyncSender<(u64, usize)>,
    thread: JoinHandle<()>,
}

impl WriteBack {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, helper: OnceLock::new(), closed: Arc::default() }
    }

    fn start(&self) -> Option<Helper> {
        let (ranges, waiting) = mpsc::sync_channel(RANGES_MAX);
        let (disk, closed) = (self.disk.clone(), self.closed.clone());
        let work = move || {
            for (offset, len) in waiting.iter().take_while(|_| !closed.load(Ordering::Relaxed)) {
                disk.settle(offset, len);
            }
        };
        let thread = thread::Builder::new().name("write-back".into()).spawn(work).ok()?;
        Some(Helper { ranges, thread })
    }
}

impl Disk for WriteBack {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write(offset, bytes)
    }

    fn try_in_place(&self, offset: u64, len: usize, attempt: &mut dyn FnMut(&[u8]) -> bool) {
        self.disk.try_in_place(offset, len, attempt);
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        self.disk.fetch(offset, len)
    }

    fn settle(&self, offset: u64, len: usize) {
        if let Some(helper) = self.helper.get_or_init(|| self.start()) {
            helper.ranges.try_send((offset, len)).ok();
        }
    }
}

impl Drop for WriteBack {
    /// Waits for the range that has begun, so that the file's lock ends with the peer.
    fn drop(&mut self) {
        self.closed.store(true, Ordering::Relaxed);
        if let Some(Helper { ranges, thread }) = self.helper.take().flatten() {
            drop(ranges);
            thread.join().ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes a range only when the test does.
    struct Stuck(SyncSender<u64>);

    impl Disk for Stuck {
        fn read(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
            Ok(())
        }

        fn write(&self, _: u64, _: &[u8]) -> io::Result<()> {
            Ok(())
        }

        fn settle(&self, offset: u64, _: usize) {
            self.0.send(offset).ok();
        }
    }

    #[test]
    fn a_stuck_disk_holds_up_no_caller_and_gets_the_ranges_later() {
        let (sender, settled) = mpsc::sync_channel(0);
        let disk = WriteBack::new(Arc::new(Stuck(sender)));
        (0..2 * RANGES_MAX as u64).for_each(|offset| disk.settle(offset, 1));
        assert!(settled.into_iter().take(RANGES_MAX).eq(0..RANGES_MAX as u64));
    }
}

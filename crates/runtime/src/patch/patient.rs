//! Waits for a volume that has dropped out, at whichever call a job meets that: an open, a look or a write.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use patchswarm_protocol::store::Disk;

use super::sectors::{OUTAGE_MAX, OUTAGE_PAUSE};
use crate::platform;

pub(super) struct Patient(pub(super) Arc<dyn Disk>);

impl Disk for Patient {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        outlast(|| self.0.read(offset, buffer))
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        outlast(|| self.0.write(offset, bytes))
    }

    fn try_in_place(&self, offset: u64, len: usize, attempt: &mut dyn FnMut(&[u8]) -> bool) {
        self.0.try_in_place(offset, len, attempt);
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        self.0.fetch(offset, len)
    }

    fn settle(&self, offset: u64, len: usize) {
        self.0.settle(offset, len);
    }
}

/// Only the system's own errors are tried again. A repair's come wrapped, and may be a sync's, which must not be repeated.
///
/// The first try counts towards the time, since a read of an open file [has waited](super::sectors) by itself.
fn outlast(mut call: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    let since = Instant::now();
    loop {
        match call() {
            Err(error) if platform::is_unreadable(&error) && since.elapsed() < OUTAGE_MAX => {
                std::thread::sleep(OUTAGE_PAUSE)
            }
            result => return result,
        }
    }
}

//! The store's way to a download, which changes once the download is the player's own.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use patchswarm_protocol::store::Disk;

use super::names::Names;

pub(super) struct Lent {
    disk: Arc<dyn Disk>,
    names: Names,
    returned: AtomicBool,
    is_written: AtomicBool,
}

impl Lent {
    pub(super) fn new(disk: Arc<dyn Disk>, names: Names) -> Self {
        Self { disk, names, returned: false.into(), is_written: false.into() }
    }

    pub(super) fn is_written(&self) -> bool {
        self.is_written.load(Ordering::SeqCst)
    }

    /// From now on nothing is written, whatever slips elsewhere. And what cannot be read, as when
    /// the game has locked it, only stops being served.
    pub(super) fn give_back(&self) {
        self.returned.store(true, Ordering::SeqCst);
    }
}

impl Disk for Lent {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(offset, buffer).or_else(|error| {
            buffer.fill(0);
            if self.returned.load(Ordering::SeqCst) { Ok(()) } else { Err(error) }
        })
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if !self.is_written() {
            self.names.drop_note().map_err(io::Error::other)?;
            self.is_written.store(true, Ordering::SeqCst);
        }
        match self.returned.load(Ordering::SeqCst) {
            true => Err(io::Error::other("the output is saved, and held read-only")),
            false => self.disk.write(offset, bytes),
        }
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        self.disk.fetch(offset, len)
    }

    fn settle(&self, offset: u64, len: usize) {
        self.disk.settle(offset, len);
    }
}

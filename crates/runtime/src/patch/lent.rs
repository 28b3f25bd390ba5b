//! The store's way to a download, which depends on whose bytes may be in it.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, PoisonError, RwLock};

use patchswarm_protocol::store::Disk;
use patchswarm_trust::Generation;

use super::careful::Careful;
use super::names::Names;
use super::spool::Spool;
use super::storage::Storage;
use crate::Error;

pub(super) struct Lent {
    file: Arc<dyn Storage>,
    pub(super) spool: Spool,
    careful: Careful,
    names: Names,
    holds: RwLock<Holds>,
    is_written: AtomicBool,
}

#[derive(Clone, Copy, PartialEq)]
enum Holds {
    /// Nothing but what we downloaded, so blocks wait in the very bytes that they will become.
    OurBytes,
    /// Perhaps a saved patch or somebody's work, over which only verified generations are written.
    AnyBytes,
    /// The player's own output. Nothing is written, whatever slips elsewhere. And what cannot be
    /// read, as when the game has locked it, only stops being served.
    Output,
}

impl Lent {
    pub(super) fn new(
        file: Arc<dyn Storage>,
        spool: Spool,
        careful: Careful,
        names: Names,
    ) -> Self {
        let holds = RwLock::new(Holds::OurBytes);
        Self { file, spool, careful, names, holds, is_written: false.into() }
    }

    pub(super) fn is_written(&self) -> bool {
        self.is_written.load(Ordering::SeqCst)
    }

    /// From now on the download may hold somebody's work.
    pub(super) fn beware(&self) {
        *self.holds.write().unwrap_or_else(PoisonError::into_inner) = Holds::AnyBytes;
    }

    pub(super) fn holds_only_our_bytes(&self) -> bool {
        self.holds() == Holds::OurBytes
    }

    /// From now on it is the player's own.
    pub(super) fn give_back(&self) {
        *self.holds.write().unwrap_or_else(PoisonError::into_inner) = Holds::Output;
    }

    /// To be called before the patch is given its shape, which cuts off whatever is too long.
    pub(super) fn keep_tails(&self) -> Result<(), Error> {
        if self.holds_only_our_bytes() { Ok(()) } else { self.careful.keep_tails() }
    }

    /// To be called before the last hash, which must see the file and nothing laid over it.
    pub(super) fn empty_spool(&self) -> Result<(), Error> {
        self.spool.finish_all();
        let hand_on = |generation| self.spool.hand_on(generation, |it| self.write_verified(it));
        self.spool.finished().into_iter().try_for_each(hand_on)
    }

    fn write_verified(&self, generation: &Generation) -> Result<(), Error> {
        self.begin_writing()?;
        self.careful.write(generation, &|| {})
    }

    fn begin_writing(&self) -> Result<(), Error> {
        if !self.is_written() {
            self.names.drop_note()?;
            self.is_written.store(true, Ordering::SeqCst);
        }
        Ok(())
    }

    fn holds(&self) -> Holds {
        *self.holds.read().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Disk for Lent {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self.holds() {
            Holds::AnyBytes => self.spool.read(offset, buffer),
            Holds::OurBytes | Holds::Output => self.file.read(offset, buffer),
        }
        .or_else(|error| {
            buffer.fill(0);
            if self.holds() == Holds::Output { Ok(()) } else { Err(error) }
        })
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self.holds() {
            Holds::OurBytes => {
                self.begin_writing().map_err(io::Error::other)?;
                self.file.write(offset, bytes)?;
            }
            Holds::AnyBytes => match self.spool.as_generation(offset, bytes) {
                Some(generation) => {
                    self.write_verified(&generation).map_err(io::Error::other)?;
                    self.spool.discard(generation.index());
                }
                None => self.spool.keep_block(offset, bytes),
            },
            Holds::Output => return Err(io::Error::other("the output is saved, and read-only")),
        }
        Ok(())
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        self.file.fetch(offset, len)
    }

    fn settle(&self, offset: u64, len: usize) {
        self.file.settle(offset, len);
    }
}

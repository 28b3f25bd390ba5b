//! Lets a repair write to an origin's or a seeder's file only while nobody else has changed it.
//!
//! Rot leaves a file's fingerprint alone, and an edit does not. Our own writes change it too, so
//! the state folder says [`Ownership::Writing`] while they go on, and gets the new fingerprint as soon
//! as they pause. A repair that waits hours for a peer therefore still notices an edit.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use patchswarm_protocol::store::Disk;

use super::storage::Storage;
use crate::Error;
use crate::state::{Ownership, State};

pub(super) struct Guard {
    file: Arc<dyn Storage>,
    path: PathBuf,
    /// The user has asked for whatever is there to be overwritten.
    forced: bool,
    state: Arc<State>,
    /// Held during each write, so that no fingerprint is taken in the middle of one.
    activity: Mutex<Activity>,
}

#[derive(PartialEq)]
enum Activity {
    Idle,
    /// Something was written since the last tick.
    Writing,
    /// Nothing was, but the record of ownership does not say so yet.
    Pausing,
}

impl Guard {
    pub(super) fn new(
        file: Arc<dyn Storage>,
        path: PathBuf,
        forced: bool,
        state: Arc<State>,
    ) -> Self {
        Self { file, path, forced, state, activity: Mutex::new(Activity::Idle) }
    }

    /// Whether the file once matched, and nobody but us has written to it since.
    pub(super) fn is_ours(&self) -> Result<bool, Error> {
        let _no_writes = self.activity();
        self.ownership_holds()
    }

    /// Runs `write`, unless that could overwrite somebody's work.
    pub(super) fn change<T>(&self, write: impl FnOnce() -> T) -> Result<T, Error> {
        let mut activity = self.activity();
        if *activity == Activity::Idle {
            if !self.forced && !self.ownership_holds()? {
                return Err(Error::Mismatch(self.path.clone()));
            }
            self.state.set_ownership(&self.path, Ownership::Writing)?;
            // Or after a power cut our own writes would look like an edit.
            self.state.sync_ownership()?;
        }
        *activity = Activity::Writing;
        Ok(write())
    }

    /// To be called about once a second. It never waits for a write.
    pub(super) fn tick(&self) -> Result<(), Error> {
        let Ok(mut activity) = self.activity.try_lock() else { return Ok(()) };
        match *activity {
            Activity::Idle => {}
            Activity::Writing => *activity = Activity::Pausing,
            Activity::Pausing => self.close(&mut activity)?,
        }
        Ok(())
    }

    /// Notes the fingerprint now, because no more writes are expected.
    pub(super) fn rest(&self) -> Result<(), Error> {
        let mut activity = self.activity();
        if *activity == Activity::Idle { Ok(()) } else { self.close(&mut activity) }
    }

    fn close(&self, activity: &mut Activity) -> Result<(), Error> {
        *activity = Activity::Idle;
        self.state.set_ownership(&self.path, Ownership::Left(self.file.version()?.fingerprint))
    }

    fn ownership_holds(&self) -> Result<bool, Error> {
        Ok(match self.state.ownership_of(&self.path) {
            Some(Ownership::Left(fingerprint)) => self.file.version()?.fingerprint == fingerprint,
            Some(Ownership::Writing) => true,
            None => false,
        })
    }

    fn activity(&self) -> MutexGuard<'_, Activity> {
        self.activity.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Disk for Guard {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(|| self.file.write(offset, bytes)).map_err(io::Error::other)?
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        self.file.fetch(offset, len)
    }

    fn settle(&self, offset: u64, len: usize) {
        self.file.settle(offset, len);
    }
}

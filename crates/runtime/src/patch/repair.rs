//! The store's way to an origin's or a seeder's copy. Blocks go to the [`Spool`], and only a
//! generation that matches the manifest goes on to the copy, while nobody else has changed that.
//!
//! Rot leaves a file's fingerprint alone, and an edit does not. Our own writes change it too, so a
//! [`Claim`] is on record during each batch of them, and the new fingerprint straight after.
//! Objects need none of that: nobody edits one, and each is replaced in one step.
//! What the copy cannot take yet is served from the spool.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use patchswarm_protocol::store::Disk;
use patchswarm_trust::{Generation, Manifest};

use super::aside::Aside;
use super::careful::Careful;
use super::mapped::Mapped;
use super::scan::GiveUp;
use super::shared_record::{SharedRecord, Turn};
use super::spool::{Gathered, Spool};
use super::storage::{Storage, Version, ranges_of};
use crate::Error;
use crate::state::{Claim, Fingerprint, Ownership, State};

/// Finished generations are written once a second, or as soon as there are so many. A batch costs
/// several syncs, and a look at each of a folder's files.
const BATCH: usize = 16;

/// A copy that takes no writes is served through so many rotten generations.
pub(super) const WAITING_MAX: usize = 64;

/// A batch that failed is tried again after this long, or ten times as long as it took.
const RETRY_AFTER: Duration = Duration::from_millis(900);

pub(super) struct Repair {
    file: Arc<dyn Storage>,
    pub(super) spool: Spool,
    careful: Careful,
    mapped: Mapped,
    pub(super) manifest: Manifest,
    path: PathBuf,
    /// The user has asked for whatever is there to be overwritten. That holds for this run only,
    /// so nothing goes on record.
    forced: bool,
    state: Arc<State>,
    shared: SharedRecord,
    /// Held during each batch. If the last one failed, it says when to try again.
    retry_at: Mutex<Option<Instant>>,
    /// Of a hitch, since the copy last matched.
    has_warned: AtomicBool,
}

/// Why the copy was not changed.
enum Hitch {
    /// Another server is writing to it.
    NotOurTurn,
    /// It may pass, and the server goes on meanwhile.
    Passing(Error),
    Fatal(Error),
}

impl Repair {
    /// With no `aside` it is forced.
    pub(super) fn new(
        file: Arc<dyn Storage>,
        aside: Option<Arc<Aside>>,
        manifest: &Manifest,
        path: PathBuf,
        state: Arc<State>,
        gathered: Option<Arc<Gathered>>,
    ) -> Self {
        Self {
            spool: Spool::new(file.clone(), manifest, state.folder(), gathered),
            forced: aside.is_none(),
            careful: Careful::new(file.clone(), aside, manifest.layout()),
            shared: SharedRecord::beside(&path, manifest.id()),
            manifest: manifest.clone(),
            mapped: Mapped::default(),
            retry_at: Mutex::default(),
            has_warned: false.into(),
            file,
            path,
            state,
        }
    }

    /// Whether the copy once matched, and nothing but repairs has been written to it since. `None`
    /// while a server is writing a batch, which may take long. Each batch asks again.
    pub(super) fn is_ours(&self) -> Result<Option<bool>, Error> {
        let Ok(_no_batch) = self.retry_at.try_lock() else { return Ok(None) };
        let look = || {
            let turn = self.shared.turn_to_read();
            turn.map(|turn| Ok(self.is_vouched_for(&self.file.version()?, &turn))).transpose()
        };
        match look()? {
            // Another server may have begun the shared record, and a batch, since we looked for one.
            Some(false) => look(),
            answer => Ok(answer),
        }
    }

    /// The generation as the copy itself has it, if that matches.
    pub(super) fn read_from_copy(&self, generation: u32) -> Option<Generation> {
        let layout = self.manifest.layout();
        let mut bytes = vec![0; layout.file_len(generation)];
        if layout.has_objects() {
            // Another release, or another server, may have replaced the file that we hold open.
            self.file.prepare_write(layout.offset(generation), bytes.len()).ok()?;
        }
        self.file.read(layout.offset(generation), &mut bytes).ok()?;
        Generation::check(&self.manifest, generation, bytes)
    }

    /// Writes the finished generations to the copy. Says whether it could.
    pub(super) fn write_finished(&self, give_up: GiveUp) -> Result<bool, Error> {
        self.attempt(|| self.write_batch(give_up))
    }

    /// Gives the copy the patch's shape. Says whether it could.
    pub(super) fn trim(&self) -> Result<bool, Error> {
        let size = self.manifest.layout().size();
        self.attempt(|| {
            self.change(&[], |announce| {
                self.careful.keep_tails()?;
                announce();
                self.file.trim(size)
            })
        })
    }

    /// The copy has matched and was synced while it had this fingerprint.
    pub(super) fn finish(&self, matched: Fingerprint) -> Result<(), Error> {
        let _no_batch = self.wait_for_batch();
        self.has_warned.store(false, Ordering::Relaxed);
        if self.file.version()?.fingerprint == matched {
            self.record(Ownership::Left(matched));
        }
        Ok(())
    }

    /// No batch begins until the guard is dropped.
    pub(super) fn wait_for_batch(&self) -> MutexGuard<'_, Option<Instant>> {
        self.retry_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Synced if it can be: a power cut could leave a record that is only noted empty, and a half
    /// repaired copy would then need `--repair`.
    pub(super) fn record(&self, ownership: Ownership) {
        if self.state.keep_ownership(&self.path, ownership.clone()).is_err() {
            self.state.note_ownership(&self.path, ownership);
        }
    }

    fn attempt(&self, change: impl FnOnce() -> Result<(), Hitch>) -> Result<bool, Error> {
        let (mut retry_at, start) = (self.wait_for_batch(), Instant::now());
        if retry_at.is_some_and(|at| start < at) {
            return Ok(false);
        }
        match change() {
            Ok(()) => *retry_at = None,
            Err(Hitch::NotOurTurn) => return Ok(false),
            Err(Hitch::Fatal(error)) => return Err(error),
            Err(Hitch::Passing(error @ Error::Unrepairable { .. }))
                if self.spool.finished().len() > WAITING_MAX =>
            {
                return Err(error);
            }
            Err(Hitch::Passing(error)) => {
                if !self.has_warned.swap(true, Ordering::Relaxed) {
                    tracing::warn!(%error, "the repair is served from the state folder meanwhile");
                }
                *retry_at = Some(Instant::now() + RETRY_AFTER.max(start.elapsed() * 10));
            }
        }
        Ok(retry_at.is_none())
    }

    fn write_batch(&self, give_up: GiveUp) -> Result<(), Hitch> {
        // After an outage, or another server's repair, the copy has it already.
        let is_there = |generation: &u32| {
            let check = |_: &Generation| self.read_from_copy(*generation).map(drop).ok_or(());
            self.spool.hand_on(*generation, check).is_ok()
        };
        let batch = Vec::from_iter(self.spool.finished().into_iter().skip_while(is_there));
        if batch.is_empty() {
            return Ok(());
        }
        self.change(&batch, |announce| {
            let write = |generation: &Generation| self.careful.write(generation, announce);
            let mut wanted = batch.iter().take_while(|_| !give_up());
            wanted.try_for_each(|&generation| self.spool.hand_on(generation, write))
        })
    }

    /// Runs `write`, unless that could overwrite somebody's work. It is handed what keeps the claim
    /// from running out.
    fn change(
        &self,
        generations: &[u32],
        write: impl FnOnce(&dyn Fn()) -> Result<(), Error>,
    ) -> Result<(), Hitch> {
        if self.forced {
            return Ok(write(&|| {})?);
        }
        let allow_writes = || {
            let ranges = ranges_of(self.manifest.layout(), generations);
            self.file.check_writable(&self.path, &ranges, true)?;
            self.file.allow_writes(&self.path)
        };
        if self.manifest.layout().has_objects() {
            return Ok(allow_writes().and_then(|()| write(&|| {}))?);
        }
        let turn = self.shared.turn_to_write()?.ok_or(Hitch::NotOurTurn)?;
        let before = self.file.version()?;
        if !self.is_vouched_for(&before, &turn) {
            return Err(Hitch::Fatal(Error::Mismatch(self.path.clone())));
        }
        allow_writes()?;

        let claim = Cell::new(self.claim(&before, &turn).map_err(Hitch::Passing)?);
        // A claim that has run out costs nothing unless a kill follows, so a failure stops no write.
        let written = write(&|| {
            if !claim.get().is_young()
                && let Ok(renewed) = self.file.version().and_then(|it| self.claim(&it, &turn))
            {
                claim.set(renewed);
            }
        });
        let after = self.file.version().map_err(Hitch::Fatal)?;
        if after != before {
            self.sync_with_times().map_err(Hitch::Fatal)?;
        }
        // If these fail, the claim stands, and vouches for the same.
        turn.write(&Ownership::Paused(after.fingerprint)).ok();
        self.record(Ownership::Paused(after.fingerprint));
        Ok(written?)
    }

    /// Synced, or after a power cut our own writes would look like an edit.
    fn claim(&self, version: &Version, turn: &Turn) -> Result<Claim, Error> {
        let claim = Claim::from_now(version.files, version.fingerprint);
        self.state.keep_ownership(&self.path, Ownership::Claimed(claim))?;
        turn.write(&Ownership::Claimed(claim)).map(|()| claim)
    }

    /// The state folder may be on another disk, and must not outlast a power cut with a time that
    /// the copy then lacks.
    fn sync_with_times(&self) -> Result<(), Error> {
        self.file.sync()?;
        // A file's own sync leaves its times out.
        if cfg!(unix) && self.manifest.listing().is_none() {
            File::open(&self.path).and_then(|file| file.sync_all()).ok();
        }
        Ok(())
    }

    fn is_vouched_for(&self, found: &Version, turn: &Turn) -> bool {
        let vouches = |ownership: Ownership| match ownership {
            Ownership::Left(left) | Ownership::Paused(left) => left == found.fingerprint,
            Ownership::Claimed(it) => it.covers(found.files, found.fingerprint, found.last_change),
            Ownership::Downloading(_) | Ownership::Repairing { .. } | Ownership::Writing => false,
        };
        self.state.ownership_of(&self.path).is_some_and(vouches) || turn.read().is_some_and(vouches)
    }

    fn take(&self, generation: &Generation) -> Result<(), Error> {
        if self.forced {
            match self.careful.write(generation, &|| {}).map_err(Hitch::from) {
                Ok(()) => {
                    self.spool.discard(generation.index());
                    return Ok(());
                }
                Err(Hitch::Fatal(error)) => return Err(error),
                Err(_) => {}
            }
        }
        self.spool.keep_generation(generation);
        if self.spool.finished().len() >= BATCH
            && !self.write_finished(&|| false)?
            && self.spool.finished().len() > WAITING_MAX + 1
        {
            // It will be found damaged, and fetched again. The pause keeps that rare.
            self.spool.discard(generation.index());
            std::thread::sleep(RETRY_AFTER);
        }
        Ok(())
    }
}

impl From<Error> for Hitch {
    fn from(error: Error) -> Self {
        let is_refusal =
            |kind| matches!(kind, ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied);
        match error {
            Error::File { path, reason, .. } if is_refusal(reason.kind()) => {
                Self::Passing(Error::Unrepairable { path, reason })
            }
            Error::DiskFull { .. } | Error::Unrepairable { .. } => Self::Passing(error),
            _ => Self::Fatal(error),
        }
    }
}

impl Disk for Repair {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.spool.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self.spool.as_generation(offset, bytes) {
            Some(generation) => self.take(&generation).map_err(io::Error::other)?,
            None => self.spool.keep_block(offset, bytes),
        }
        Ok(())
    }

    fn try_in_place(&self, offset: u64, len: usize, attempt: &mut dyn FnMut(&[u8]) -> bool) {
        self.mapped.try_in_place(&*self.file, (offset, len), attempt);
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        self.file.fetch(offset, len)
    }

    fn settle(&self, offset: u64, len: usize) {
        self.file.settle(offset, len);
    }
}

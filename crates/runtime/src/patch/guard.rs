//! Lets a repair write to an origin's or a seeder's file only while nobody else has changed it.
//!
//! Rot leaves a file's fingerprint alone, and an edit does not. Our own writes change it too, so
//! while they go on the state folder holds a [`Claim`] on the damaged generations, and it gets the
//! new fingerprint as soon as they pause. A repair that waits hours for a peer therefore still
//! notices an edit, and so does the run after a kill.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use patchswarm_protocol::store::Disk;
use patchswarm_trust::Manifest;

use super::careful::Careful;
use super::scan::GiveUp;
use super::storage::{Storage, generation_at};
use crate::Error;
use crate::files::FileContext;
use crate::state::{Claim, Fingerprint, Ownership, Spell, State};

/// A file up to this size is hashed before it is served or repaired, in about a second at most. The
/// unit tests' files are of both kinds.
pub(super) const SMALL_MAX: u64 = if cfg!(test) { 64 << 10 } else { 256 << 20 };

/// A change that the disk has refused is tried again after ten of these. Each may end the wait.
const PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Guard {
    file: Arc<dyn Storage>,
    careful: Arc<Careful>,
    manifest: Manifest,
    path: PathBuf,
    /// The user has asked for whatever is there to be overwritten.
    forced: bool,
    state: Arc<State>,
    /// Held during each write, so that no fingerprint is taken in the middle of one.
    repair: Mutex<Repair>,
    /// Found since the last write.
    damaged: Mutex<BTreeSet<u32>>,
    is_closing: AtomicBool,
    has_warned: AtomicBool,
}

/// Why a change was not begun.
pub(super) enum Refusal {
    /// The state folder has not taken the claim.
    Unclaimed(Error),
    Other(Error),
}

#[derive(Default)]
struct Repair {
    activity: Activity,
    /// The generations that we may be writing to.
    claimed: BTreeSet<u32>,
    spell: Option<Spell>,
    /// The file as we left it, while a claim that failed may or may not have replaced the record.
    before_claim: Option<Fingerprint>,
}

#[derive(Default, PartialEq)]
enum Activity {
    #[default]
    Idle,
    /// Something was written since the last tick.
    Writing,
    /// Nothing was, but the record of ownership does not say so yet.
    Pausing,
}

impl Guard {
    /// Writes go through `careful`, which leads to `file`.
    pub(super) fn new(
        file: Arc<dyn Storage>,
        careful: Arc<Careful>,
        manifest: &Manifest,
        path: PathBuf,
        forced: bool,
        state: Arc<State>,
    ) -> Self {
        let (manifest, (repair, damaged)) = (manifest.clone(), Default::default());
        let (is_closing, has_warned) = Default::default();
        Self {
            file,
            careful,
            manifest,
            path,
            forced,
            state,
            repair,
            damaged,
            is_closing,
            has_warned,
        }
    }

    /// Whether the file once matched, and nobody but us has written to it since. It never waits for
    /// a write, which has asked the same.
    pub(super) fn is_ours(&self) -> Result<bool, Error> {
        match self.repair.try_lock() {
            Ok(repair) if repair.activity == Activity::Idle => self.is_as_we_left_it(&repair),
            _ => Ok(true),
        }
    }

    /// These generations are claimed before the next write.
    pub(super) fn note_damage(&self, generations: impl IntoIterator<Item = u32>) {
        self.damaged().extend(generations);
    }

    /// Like [`change`](Self::change), but it waits for room, and for a state folder that is failing.
    /// The server goes on with what is sound meanwhile.
    pub(super) fn change_patiently(
        &self,
        give_up: GiveUp,
        write: impl Fn() -> Result<(), Error>,
    ) -> Result<(), Error> {
        loop {
            let error = match self.change(&write) {
                Ok(Err(error @ Error::DiskFull { .. })) | Err(Refusal::Unclaimed(error)) => error,
                Ok(written) => return written,
                Err(Refusal::Other(error)) => return Err(error),
            };
            if !self.has_warned.swap(true, Ordering::SeqCst) {
                tracing::warn!(%error, "the repair waits, and is tried again each second");
            }
            // So that an edit during the wait is noticed.
            self.rest()?;
            for _ in 0..10 {
                if give_up() || self.is_closing.load(Ordering::SeqCst) {
                    return Err(error);
                }
                std::thread::sleep(PAUSE);
            }
        }
    }

    /// From now on no change waits.
    pub(super) fn stop_waiting(&self) {
        self.is_closing.store(true, Ordering::SeqCst);
    }

    /// Runs `write`, unless that could overwrite somebody's work.
    pub(super) fn change<T>(&self, write: impl FnOnce() -> T) -> Result<T, Refusal> {
        let mut repair = self.repair();
        let is_idle = repair.activity == Activity::Idle;
        if is_idle && !self.forced && !self.is_as_we_left_it(&repair)? {
            return Err(Error::Mismatch(self.path.clone()).into());
        }
        let mut claimed = repair.claimed.clone();
        // What the user asked for holds for this run only, and so gives the next no claim.
        if !self.forced {
            if is_idle && claimed.is_empty() {
                claimed.extend(self.damage_if_small().to("read", &self.path)?);
            }
            claimed.extend(self.damaged().iter());
        }
        let mut spell = repair.spell;
        let is_running_out = spell.is_some_and(|spell| !spell.is_young());
        if is_idle || is_running_out || claimed.len() > repair.claimed.len() {
            let version = self.file.version()?;
            let may_hide_rot = !self.forced && self.manifest.layout().size() > SMALL_MAX;
            spell = may_hide_rot.then(|| Spell::from_now(version.fingerprint));
            let claim = Claim { files: version.files, generations: claimed.clone(), spell };
            if is_idle && let Some(left) = self.fingerprint_as_left(&repair) {
                repair.before_claim = Some(left);
            }
            // Synced, or after a power cut our own writes would look like an edit.
            self.state
                .keep_ownership(&self.path, Ownership::Repairing(claim))
                .map_err(Refusal::Unclaimed)?;
        }
        self.damaged().retain(|it| !claimed.contains(it) && !self.forced);
        *repair = Repair { activity: Activity::Writing, claimed, spell, before_claim: None };
        Ok(write())
    }

    /// Whether [`tick`](Self::tick) has anything to do.
    pub(super) fn is_active(&self) -> bool {
        self.repair.try_lock().is_ok_and(|repair| repair.activity != Activity::Idle)
    }

    /// To be called about once a second. It never waits for a write, but may for a sync.
    pub(super) fn tick(&self) -> Result<(), Error> {
        let Ok(mut repair) = self.repair.try_lock() else { return Ok(()) };
        match repair.activity {
            Activity::Idle => {}
            Activity::Writing => repair.activity = Activity::Pausing,
            Activity::Pausing => self.pause(&mut repair)?,
        }
        Ok(())
    }

    /// Notes the fingerprint now, because no more writes are expected.
    pub(super) fn rest(&self) -> Result<(), Error> {
        let mut repair = self.repair();
        if repair.activity == Activity::Idle { Ok(()) } else { self.pause(&mut repair) }
    }

    /// The file has matched and is synced. That ends the repair, unless it was written to since it
    /// was last at rest as `paused`.
    pub(super) fn finish(&self, paused: Option<Ownership>) {
        let mut repair = self.repair();
        if let Some(Ownership::Paused(fingerprint)) = paused
            && self.state.ownership_of(&self.path) == paused
        {
            repair.claimed.clear();
            self.replace_record(Ownership::Left(fingerprint));
        }
    }

    fn pause(&self, repair: &mut Repair) -> Result<(), Error> {
        let fingerprint = self.file.version()?.fingerprint;
        if !self.forced {
            self.sync_with_times();
        }
        // On a failing disk the claim stands, and this is tried again at the next tick.
        if self.replace_record(Ownership::Paused(fingerprint)) {
            repair.activity = Activity::Idle;
        }
        Ok(())
    }

    /// The state folder may be on another disk, and must not outlast a power cut with a time that
    /// the file then lacks. A failure is remembered, and ends the save.
    fn sync_with_times(&self) {
        let is_synced = self.file.sync().is_ok();
        // A file's own sync leaves its times out.
        if is_synced && cfg!(unix) && self.manifest.listing().is_none() {
            File::open(&self.path).and_then(|file| file.sync_all()).ok();
        }
    }

    /// A power cut could leave a record that is only noted empty, and a half repaired file would then
    /// need `--repair`. Whoever gave that option gives it again anyway.
    fn replace_record(&self, ownership: Ownership) -> bool {
        (!self.forced && self.state.keep_ownership(&self.path, ownership.clone()).is_ok())
            || self.state.note_ownership(&self.path, ownership)
    }

    fn is_as_we_left_it(&self, repair: &Repair) -> Result<bool, Error> {
        let Some(left) = self.fingerprint_as_left(repair) else { return Ok(false) };
        Ok(self.file.version()?.fingerprint == left)
    }

    fn fingerprint_as_left(&self, repair: &Repair) -> Option<Fingerprint> {
        match self.state.ownership_of(&self.path) {
            Some(Ownership::Left(left) | Ownership::Paused(left)) => Some(left),
            Some(Ownership::Downloading(_) | Ownership::Repairing(_) | Ownership::Writing)
            | None => repair.before_claim,
        }
    }

    /// Damage that is not claimed would look like an edit after a kill.
    fn damage_if_small(&self) -> io::Result<Vec<u32>> {
        let (layout, mut damaged) = (self.manifest.layout(), Vec::new());
        for generation in (0..layout.generations()).filter(|_| layout.size() <= SMALL_MAX) {
            let mut bytes = vec![0; layout.file_len(generation)];
            self.file.read(layout.offset(generation), &mut bytes)?;
            damaged.extend((!self.manifest.matches(generation, &bytes)).then_some(generation));
        }
        Ok(damaged)
    }

    fn damaged(&self) -> MutexGuard<'_, BTreeSet<u32>> {
        self.damaged.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn repair(&self) -> MutexGuard<'_, Repair> {
        self.repair.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl Disk for Guard {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.note_damage([generation_at(self.manifest.layout(), offset)]);
        let write = || self.careful.write(offset, bytes).to("read or write", &self.path);
        self.change_patiently(&|| false, write).map_err(io::Error::other)
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        self.file.fetch(offset, len)
    }

    fn settle(&self, offset: u64, len: usize) {
        self.file.settle(offset, len);
    }
}

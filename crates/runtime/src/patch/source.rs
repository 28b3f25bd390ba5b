//! An origin's or a seeder's file. Somebody gave us its path, and may have given the wrong one,
//! so it is written to only if it has rotted since it was seen to be the patch, or if we were told to.
//! An object's name fixes its contents, so in a folder of those any mismatch is rot.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use patchswarm_protocol::Stored;
use patchswarm_trust::{Generation, Identity, Manifest};

use super::aside::Aside;
use super::file::PatchFile;
use super::repair::Repair;
use super::scan::GiveUp;
use super::spool::Gathered;
use super::storage::Version;
use super::{Attempt, Patch, open, working_len};
use crate::Error;
use crate::files::{FileContext, Place};
use crate::state::{Ownership, State};

/// A file up to this size is hashed before it is served, in about a second at most. The unit tests'
/// files are of both kinds.
pub(super) const SMALL_MAX: u64 = if cfg!(test) { 64 << 10 } else { 256 << 20 };

/// How often a save that waits for the copy to take writes asks whether to give up.
const PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Source {
    pub(super) patch: Patch,
    path: PathBuf,
    /// The user has asked for whatever is there to be overwritten.
    forced: bool,
    /// Whether a forced repair has begun.
    is_writable: AtomicBool,
    state: Arc<State>,
    pub(super) repair: Arc<Repair>,
    /// Whether the file is served on trust: no record says that it has matched as it is now.
    unconfirmed: bool,
    /// The generations that were found to have rotted while no peer ran.
    pub(super) rotten_at_start: Vec<u32>,
    /// Held while a save closes the spool, which must not cut into a later repair.
    closing: Mutex<()>,
}

impl Source {
    /// `None` if it gave up. It shares its spool with the releases that have `gathered` the same.
    pub(crate) fn open(
        path: &Path,
        forced: bool,
        manifest: &Manifest,
        identity: &Identity,
        state: &Arc<State>,
        gathered: Option<Arc<Gathered>>,
        give_up: GiveUp,
    ) -> Result<Option<(Self, Stored)>, Error> {
        let is_withdrawn = manifest.withdrawal().is_some();
        // So that nothing is set aside inside a folder that was given as `.`.
        let named: Place = match path.file_name() {
            Some(_) => path.into(),
            None => path.canonicalize().to("read", path)?.into(),
        };
        let aside = Arc::new(Aside::beside(&named, Some(state.spare_aside())));
        aside.keep_zeros();
        // A withdrawn source stays only to say so. It serves no block, and its file may be gone.
        let file = match is_withdrawn {
            true => Arc::new(PatchFile::read_only(state.lock_file(), None)?),
            false => open::source(path, (manifest, identity.id()), forced, &aside)?,
        };
        let keeping = (!forced).then(|| aside.clone());
        let repair =
            Repair::new(file.clone(), keeping, manifest, path.into(), state.clone(), gathered);
        let (repair, labels) = (Arc::new(repair), super::file::labels(&state.labels()));
        let mut source = Self {
            path: path.into(),
            forced,
            is_writable: false.into(),
            state: state.clone(),
            unconfirmed: false,
            patch: Patch::new(file, repair.clone(), labels, aside, manifest, identity),
            repair,
            rotten_at_start: Vec::new(),
            closing: Mutex::new(()),
        };
        if is_withdrawn {
            source.repair.spool.clear();
            return Ok(Some((source, Stored::Everything)));
        }
        Ok(source.examine(give_up)?.map(|stored| (source, stored)))
    }

    fn examine(&mut self, give_up: GiveUp) -> Result<Option<Stored>, Error> {
        let (file, path, size) = (&self.patch.file, &self.path, self.patch.layout.size());
        let found = file.version()?;
        // An earlier run has written to it, and its sync may have failed.
        let is_unfinished = self.take_over_unfinished_repair(&found)?;
        let (fits, verdict) = (found.fits(size), self.repair.is_ours()?);
        let is_ours = verdict.unwrap_or(true);
        let has_objects = self.patch.layout.has_objects();
        let may_mend = is_ours || self.forced || has_objects;
        if has_objects && !(fits || is_ours || self.forced) {
            self.ensure_objects_were_given(&found)?;
        }
        if !(fits || may_mend) {
            return Err(match found.misfit {
                Some(path) => Error::Mismatch(path),
                None => Error::WrongSize { path: path.clone(), actual: found.len, expected: size },
            });
        }
        if is_unfinished || (self.forced && !is_ours) {
            file.forget_cached(path)?;
        }
        // Only its hash can tell whether such a copy must be refused.
        let is_in_doubt =
            (is_unfinished && !may_mend) || (self.forced && fits && self.allow_repair().is_err());
        let is_whole = if size <= SMALL_MAX || is_in_doubt {
            let Some(damaged) = self.patch.scan(give_up, || Ok(()))? else { return Ok(None) };
            let is_whole = fits && damaged.is_empty();
            if !(is_whole || may_mend) {
                return Err(Error::Mismatch(path.clone()));
            }
            if is_whole && !is_unfinished {
                self.state.note_ownership(path, Ownership::Left(found.fingerprint));
            }
            // What a repair has yet to fetch says nothing about the disk.
            if !self.forced && !is_unfinished {
                self.rotten_at_start = damaged;
            }
            is_whole
        } else if fits && !is_ours && !self.forced {
            self.repair.spool.clear();
            self.unconfirmed = true;
            true
        } else {
            fits && !self.forced
        };
        // Even beside a whole copy, its blocks are owed a verdict.
        let has_spool = self.repair.spool.resume();
        if is_whole && !is_unfinished && !has_spool {
            return Ok(Some(Stored::Everything));
        }
        if self.forced {
            self.allow_repair()?;
            file.reserve(size)?;
        } else if verdict.is_some() {
            self.repair.record(Ownership::Paused(found.fingerprint));
        }
        Ok(Some(Stored::Unknown))
    }

    /// An object that is missing counts as rot only among others that have been served. Otherwise the
    /// folder is a hotfix's without its base, or has been emptied on purpose.
    fn ensure_objects_were_given(&self, found: &Version) -> Result<(), Error> {
        let was_served = self.state.ownership_of(&self.path).is_some() && found.len > 0;
        let mut paths = self.repair.manifest.objects().map(|it| self.path.join(it.path()));
        let missing = paths.find(|it| !was_served && !crate::files::may_exist(it));
        missing.map_or(Ok(()), |path| Err(Error::NoObject(path)))
    }

    /// Says whether there was one.
    fn take_over_unfinished_repair(&self, found: &Version) -> Result<bool, Error> {
        let layout = &self.patch.layout;
        let is_still_ours = match self.state.ownership_of(&self.path) {
            None | Some(Ownership::Left(_) | Ownership::Downloading(_)) => return Ok(false),
            Some(Ownership::Paused(paused)) => return Ok(paused == found.fingerprint),
            Some(Ownership::Claimed(_)) => return Ok(true),
            // The programs that left these two wrote blocks into the copy, and a little past its end.
            Some(Ownership::Writing) => true,
            Some(Ownership::Repairing { files }) => {
                let lens = layout.size()..=working_len(layout);
                files == found.files && found.misfit.is_none() && lens.contains(&found.len)
            }
        };
        if is_still_ours && !self.forced {
            self.state.keep_ownership(&self.path, Ownership::Paused(found.fingerprint))?;
        }
        Ok(true)
    }

    pub(crate) fn is_unconfirmed(&self) -> bool {
        self.unconfirmed
    }

    /// Hashes a file that is being served on trust. Returns the objects that have rotted, or `None` if it gave up.
    pub(crate) fn confirm(&self, give_up: GiveUp) -> Result<Option<Vec<u32>>, Error> {
        // Taken first, so that an edit during the hash is not claimed as ours.
        let ownership = Ownership::Left(self.patch.file.version()?.fingerprint);
        let has_objects = self.patch.layout.has_objects();
        let most = if has_objects { usize::MAX } else { 1 };
        let Some(damaged) = self.patch.scan_at_leisure(give_up, most)? else { return Ok(None) };
        if damaged.is_empty() {
            self.state.note_ownership(&self.path, ownership);
        } else if !has_objects {
            return Err(Error::Mismatch(self.path.clone()));
        }
        Ok(Some(damaged))
    }

    /// To be called on damage. It is an error if that may be somebody's edit.
    pub(crate) fn allow_repair(&self) -> Result<(), Error> {
        if !self.forced && self.patch.layout.has_objects() {
            // Unless the whole release has been deleted.
            return self.patch.file.ensure_at(&self.path);
        } else if !self.forced {
            return match self.repair.is_ours()? {
                Some(false) if !crate::files::exists(&self.path)? => {
                    Err(Error::Moved(self.path.clone()))
                }
                Some(false) => Err(Error::Mismatch(self.path.clone())),
                Some(true) | None => Ok(()),
            };
        }
        // Only once, since our own writes then look like an edit.
        if !self.is_writable.load(Ordering::SeqCst) {
            let is_rot = self.repair.is_ours()?.unwrap_or(true);
            self.patch.file.check_writable(&self.path, &[], is_rot)?;
            self.patch.file.allow_writes(&self.path)?;
            self.is_writable.store(true, Ordering::SeqCst);
        }
        Ok(())
    }

    /// To be called about once a second during a repair, off the loop. Writes what is finished, and
    /// returns those of the `lacking` generations that the copy has after all, as after an outage.
    pub(crate) fn tick(&self, lacking: &[u32], give_up: GiveUp) -> Result<Vec<Generation>, Error> {
        self.repair.write_finished(give_up)?;
        let lacking = lacking.iter().take_while(|_| !give_up());
        Ok(lacking.filter_map(|&generation| self.repair.read_from_copy(generation)).collect())
    }

    /// Leaves the objects that it has yet to write to the node's other releases.
    pub(crate) fn step_aside(&self) {
        self.repair.spool.step_aside();
    }

    /// Waits until nothing more is written. To be called once all work has been told to give up.
    pub(crate) fn close(&self) {
        drop(self.repair.wait_for_batch());
    }

    /// Ends a repair: writes the rest, trims the file, syncs it and checks it all. It waits for as
    /// long as the file takes no writes.
    pub(crate) fn save(&self, give_up: GiveUp) -> Result<Attempt, Error> {
        let (file, size) = (&self.patch.file, self.patch.layout.size());
        let closing = self.closing.lock().unwrap_or_else(PoisonError::into_inner);
        if !give_up() {
            self.repair.spool.finish_all();
        }
        drop(closing);
        // The hash must see the file, and nothing laid over it.
        let found = loop {
            if give_up() {
                return Ok(Attempt::Abandoned);
            }
            if self.repair.write_finished(give_up)? && !self.repair.spool.waits_for_another() {
                match file.version()? {
                    found if found.fits(size) => break found,
                    _ if self.repair.trim()? => break file.version()?,
                    _ => {}
                }
            }
            std::thread::sleep(PAUSE);
        };
        Ok(match self.patch.scan(give_up, || file.sync())? {
            None => Attempt::Abandoned,
            Some(damaged) if !damaged.is_empty() => Attempt::Damaged(damaged),
            Some(_) if give_up() => Attempt::Abandoned,
            Some(_) => {
                // We may have been repairing a file that has since lost its name.
                file.ensure_at(&self.path)?;
                self.repair.finish(found.fingerprint)?;
                Attempt::Matched
            }
        })
    }

    /// After this, a save that has been told to give up touches no block that arrives.
    pub(crate) fn unsave(&self) {
        drop(self.closing.lock());
    }
}

//! An origin's or a seeder's file. Somebody gave us its path, and may have given the wrong one,
//! so it is written to only if it has rotted since it was seen to be the patch, or if we were told to.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use patchswarm_protocol::Stored;
use patchswarm_trust::{Identity, Manifest};

use super::aside::Aside;
use super::careful::Careful;
use super::file::PatchFile;
use super::guard::{Guard, Refusal, SMALL_MAX};
use super::scan::GiveUp;
use super::storage::ranges_of;
use super::{Attempt, Patch, open, working_len};
use crate::Error;
use crate::files::{FileContext, Place};
use crate::state::{Claim, Ownership, State};

pub(crate) struct Source {
    pub(super) patch: Patch,
    path: PathBuf,
    repair: bool,
    state: Arc<State>,
    pub(super) guard: Arc<Guard>,
    careful: Arc<Careful>,
    /// Whether the file is served on trust: this state folder has not seen it match as it is now.
    unconfirmed: bool,
    /// The generations that were found to have rotted while no peer ran.
    pub(super) rotten_at_start: Vec<u32>,
    /// Held while a save truncates, which must not cut into a later repair.
    truncating: Mutex<()>,
}

impl Source {
    /// `None` if it gave up.
    pub(crate) fn open(
        path: &Path,
        repair: bool,
        manifest: &Manifest,
        identity: &Identity,
        state: &Arc<State>,
        give_up: GiveUp,
    ) -> Result<Option<(Self, Stored)>, Error> {
        let is_withdrawn = manifest.withdrawal().is_some();
        // So that nothing is set aside inside a folder that was given as `.`.
        let named: Place = match path.file_name() {
            Some(_) => path.into(),
            None => path.canonicalize().to("read", path)?.into(),
        };
        let aside = Arc::new(Aside::beside(&named, Some(state.spare_aside())));
        // A withdrawn source stays only to say so. It serves no block, and its file may be gone.
        let file = match is_withdrawn {
            true => Arc::new(PatchFile::read_only(state.lock_file(), None)?),
            false => open::source(path, manifest, repair, &aside)?,
        };
        let careful = Arc::new(Careful::new(file.clone(), aside.clone(), manifest.layout()));
        if !repair {
            careful.turn_on();
        }
        let guard =
            Guard::new(file.clone(), careful.clone(), manifest, path.into(), repair, state.clone());
        let guard = Arc::new(guard);
        let labels = open::labels(&state.labels());
        let mut source = Self {
            path: path.into(),
            repair,
            state: state.clone(),
            unconfirmed: !is_withdrawn && !guard.is_ours()? && manifest.layout().size() > SMALL_MAX,
            patch: Patch::new(file, guard.clone(), labels, aside, manifest, identity),
            guard,
            careful,
            rotten_at_start: Vec::new(),
            truncating: Mutex::new(()),
        };
        let stored =
            if is_withdrawn { Some(Stored::Everything) } else { source.examine(give_up)? };
        Ok(stored.map(|stored| (source, stored)))
    }

    fn examine(&mut self, give_up: GiveUp) -> Result<Option<Stored>, Error> {
        let (file, path, layout) = (&self.patch.file, &self.path, self.patch.layout);
        let (found, expected) = (file.version()?, layout.size());
        // The program that began this repair would have gone on too, and we set aside what we overwrite.
        if self.state.ownership_of(path) == Some(Ownership::Writing) && !self.repair {
            self.state.keep_ownership(path, Ownership::Paused(found.fingerprint))?;
        }
        let (fits, ownership) = (found.fits(expected), self.state.ownership_of(path));
        let claim = match &ownership {
            Some(Ownership::Repairing(claim)) => Some(claim).filter(|it| it.files == found.files),
            _ => None,
        };
        // Only our own repair changes the length, and only by the last generation's slots.
        let has_our_shape =
            found.misfit.is_none() && (expected..=working_len(layout)).contains(&found.len);
        if !(fits || self.repair || self.guard.is_ours()? || (claim.is_some() && has_our_shape)) {
            let wrong_size = Error::WrongSize { path: path.clone(), actual: found.len, expected };
            return Err(found.misfit.map_or(wrong_size, Error::Mismatch));
        }
        // An earlier run has written to it, and its sync may have failed.
        let is_unfinished =
            claim.is_some() || ownership == Some(Ownership::Paused(found.fingerprint));
        if is_unfinished {
            file.forget_cached(path)?;
        } else {
            self.patch.aside.keep_zeros();
        }
        if fits && expected > SMALL_MAX && !self.repair && !is_unfinished {
            return Ok(Some(Stored::Everything));
        }
        if expected <= SMALL_MAX || (is_unfinished && !self.repair) {
            let Some(damaged) = self.patch.scan(give_up, || Ok(()))? else { return Ok(None) };
            if fits && damaged.is_empty() && !is_unfinished {
                self.state.note_ownership(path, Ownership::Left(found.fingerprint));
                return Ok(Some(Stored::Everything));
            }
            let is_unedited = |claim: &Claim| {
                damaged.iter().all(|it| claim.generations.contains(it))
                    || claim
                        .spell
                        .is_some_and(|it| it.explains(found.fingerprint, found.last_change))
            };
            if claim.is_some_and(is_unedited) {
                self.state.keep_ownership(path, Ownership::Paused(found.fingerprint))?;
            }
            // What a repair has yet to fetch says nothing about the disk.
            if !self.repair && !is_unfinished {
                self.rotten_at_start.clone_from(&damaged);
            }
            self.guard.note_damage(damaged);
        }
        self.allow_repair(None)?;
        self.careful.keep_tails()?;
        match self.guard.change(|| file.reserve(expected)) {
            // Only its holes lack room, and a write to one of those waits until there is some.
            Ok(Err(Error::NoSpace { .. } | Error::DiskFull { .. }))
                if has_our_shape && !self.repair => {}
            Ok(reserved) => reserved?,
            // The first write claims it, and waits until it can.
            Err(Refusal::Unclaimed(_)) => {}
            Err(Refusal::Other(error)) => return Err(error),
        }
        self.guard.rest()?;
        Ok(Some(Stored::Unknown))
    }

    pub(crate) fn is_unconfirmed(&self) -> bool {
        self.unconfirmed
    }

    /// Hashes a file that is being served on trust. Returns false if it gave up.
    pub(crate) fn confirm(&self, give_up: GiveUp) -> Result<bool, Error> {
        // Taken first, so that an edit during the hash is not claimed as ours.
        let ownership = Ownership::Left(self.patch.file.version()?.fingerprint);
        match self.patch.matches_at_leisure(give_up)? {
            Some(true) => {
                self.state.note_ownership(&self.path, ownership);
                Ok(true)
            }
            Some(false) => Err(Error::Mismatch(self.path.clone())),
            None => Ok(false),
        }
    }

    /// To be called on damage, before any repair is written.
    pub(crate) fn allow_repair(&self, generation: Option<u32>) -> Result<(), Error> {
        let is_rot = self.guard.is_ours()?;
        if !self.repair && !is_rot {
            return Err(Error::Mismatch(self.path.clone()));
        }
        self.guard.note_damage(generation);
        let ranges = ranges_of(self.patch.layout, generation.as_slice());
        self.patch.file.check_writable(&self.path, &ranges, is_rot)?;
        self.patch.file.allow_writes(&self.path)
    }

    /// Whether [`tick`](Self::tick) has anything to do.
    pub(crate) fn is_active(&self) -> bool {
        self.guard.is_active()
    }

    /// To be called about once a second, off the loop.
    pub(crate) fn tick(&self) -> Result<(), Error> {
        self.guard.tick()
    }

    /// To be called before anything waits for the jobs to end.
    pub(crate) fn stop_waiting(&self) {
        self.guard.stop_waiting();
    }

    /// To be called once no job runs any more.
    pub(crate) fn close(&self) -> Result<(), Error> {
        self.guard.rest()
    }

    /// Ends a repair: trims the file, syncs it and checks it all.
    pub(crate) fn save(&self, give_up: GiveUp) -> Result<Attempt, Error> {
        let (file, size) = (&self.patch.file, self.patch.layout.size());
        let truncating = self.truncating.lock().unwrap_or_else(PoisonError::into_inner);
        if !give_up() && !file.version()?.fits(size) {
            let trim = || self.careful.keep_tails().and_then(|()| file.trim(size));
            self.guard.change_patiently(give_up, trim)?;
        }
        drop(truncating);
        self.guard.rest()?;
        let paused = self.state.ownership_of(&self.path);
        Ok(match self.patch.scan(give_up, || file.sync())? {
            None => Attempt::Abandoned,
            Some(damaged) if !damaged.is_empty() => Attempt::Damaged(damaged),
            Some(_) => {
                // We may have been repairing a file that has since lost its name.
                file.ensure_at(&self.path)?;
                self.guard.finish(paused);
                Attempt::Matched
            }
        })
    }

    /// After this, a save that has been told to give up changes nothing more.
    pub(crate) fn unsave(&self) {
        drop(self.truncating.lock());
    }
}

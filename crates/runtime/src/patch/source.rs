//! An origin's or a seeder's file. Somebody gave us its path, and may have given the wrong one,
//! so it is written to only if it has rotted since it was seen to be the patch, or if we were told to.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use patchswarm_protocol::Stored;
use patchswarm_trust::{Identity, Manifest};

use super::guard::Guard;
use super::scan::GiveUp;
use super::{Attempt, Patch, open, working_len};
use crate::Error;
use crate::state::{Ownership, State};

/// A file up to this size is hashed before it is served, which takes about a second at most.
const SMALL_MAX: u64 = 256 << 20;

pub(crate) struct Source {
    pub(super) patch: Patch,
    path: PathBuf,
    repair: bool,
    state: Arc<State>,
    guard: Arc<Guard>,
    /// Whether the file is served on trust: this state folder has not seen it match as it is now.
    unconfirmed: bool,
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
        let file = open::source(path, manifest, repair)?;
        let (found, expected) = (file.version()?, manifest.layout().size());
        let (actual, fits) = (found.len, found.fits(expected));
        let guard = Arc::new(Guard::new(file.clone(), path.into(), repair, state.clone()));
        let is_ours = guard.is_ours()?;
        // Only our own repair makes the file longer, and only by the last generation's slots.
        let half_repaired = is_ours && actual <= working_len(manifest.layout());
        if !fits && !repair && !half_repaired {
            let wrong_size = Error::WrongSize { path: path.into(), actual, expected };
            return Err(found.misfit.map_or(wrong_size, Error::Mismatch));
        }
        let was_writing = state.ownership_of(path) == Some(Ownership::Writing);
        let source = Self {
            patch: Patch::new(file, guard.clone(), None, manifest, identity),
            path: path.into(),
            repair,
            state: state.clone(),
            guard,
            unconfirmed: !is_ours && expected > SMALL_MAX,
            truncating: Mutex::new(()),
        };

        let suspect = if !fits {
            true
        } else if expected <= SMALL_MAX {
            let Some(damaged) = source.patch.scan(give_up, || Ok(()))? else { return Ok(None) };
            if damaged.is_empty() {
                state.set_ownership(path, Ownership::Left(found.fingerprint))?;
            }
            !damaged.is_empty()
        } else {
            repair || was_writing
        };
        if !suspect {
            return Ok(Some((source, Stored::Everything)));
        }
        source.allow_repair()?;
        source.guard.change(|| source.patch.file.reserve(expected))??;
        source.guard.rest()?;
        Ok(Some((source, Stored::Unknown)))
    }

    pub(crate) fn is_unconfirmed(&self) -> bool {
        self.unconfirmed
    }

    /// Hashes a file that is being served on trust. Returns false if it gave up.
    pub(crate) fn confirm(&self, give_up: GiveUp) -> Result<bool, Error> {
        // Taken first, so that an edit during the hash is not claimed as ours.
        let ownership = Ownership::Left(self.patch.file.version()?.fingerprint);
        match self.patch.matches_at_leisure(give_up)? {
            Some(true) => self.state.set_ownership(&self.path, ownership).map(|()| true),
            Some(false) => Err(Error::Mismatch(self.path.clone())),
            None => Ok(false),
        }
    }

    /// To be called on damage, before any repair is written.
    pub(crate) fn allow_repair(&self) -> Result<(), Error> {
        if !self.repair && !self.guard.is_ours()? {
            return Err(Error::Mismatch(self.path.clone()));
        }
        self.patch.file.allow_writes(&self.path)
    }

    /// To be called about once a second.
    pub(crate) fn tick(&self) -> Result<(), Error> {
        self.guard.tick()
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
            self.guard.change(|| file.trim(size))??;
        }
        drop(truncating);
        self.guard.rest()?;
        Ok(match self.patch.scan(give_up, || file.sync())? {
            None => Attempt::Abandoned,
            Some(damaged) if !damaged.is_empty() => Attempt::Damaged(damaged),
            Some(_) => Attempt::Matched,
        })
    }

    /// After this, a save that has been told to give up changes nothing more.
    pub(crate) fn unsave(&self) {
        drop(self.truncating.lock());
    }
}

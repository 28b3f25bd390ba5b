//! An origin's or a seeder's file. Somebody gave us its path, and may have given the wrong one,
//! so it is written to only once it has been seen to be the patch, or if we were told to.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use patchswarm_protocol::Stored;
use patchswarm_trust::{Identity, Manifest};

use super::scan::GiveUp;
use super::{Attempt, Patch, open, working_len};
use crate::Error;
use crate::state::State;

/// A file up to this size is hashed before it is served, which takes about a second at most.
const SMALL_MAX: u64 = 256 << 20;

pub(crate) struct Source {
    pub(super) patch: Patch,
    path: PathBuf,
    repair: bool,
    state: Arc<State>,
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
        let (patch, state) = (Patch::new(file, None, manifest, identity), state.clone());
        let source = Self { patch, path: path.into(), repair, state, truncating: Mutex::new(()) };

        // Rot does not make a file longer, so that is another file in the old one's place.
        let could_be_rot = source.is_claimed() && actual <= working_len(manifest.layout());
        if !fits && !could_be_rot && !repair {
            let wrong_size = Error::WrongSize { path: path.into(), actual, expected };
            return Err(found.misfit.map_or(wrong_size, Error::Mismatch));
        }
        let suspect = if !fits {
            true
        } else if expected <= SMALL_MAX {
            let Some(damaged) = source.patch.scan(give_up, || Ok(()))? else { return Ok(None) };
            if damaged.is_empty() {
                source.state.claim(path)?;
            }
            !damaged.is_empty()
        } else {
            repair
        };
        if !suspect {
            return Ok(Some((source, Stored::Everything)));
        }
        source.allow_repair()?;
        source.patch.file.reserve(expected)?;
        Ok(Some((source, Stored::Unknown)))
    }

    /// Whether this state folder has seen the file match.
    pub(crate) fn is_claimed(&self) -> bool {
        self.state.has_claimed(&self.path)
    }

    /// Hashes a file that is being served on trust. Returns false if it gave up.
    pub(crate) fn confirm(&self, give_up: GiveUp) -> Result<bool, Error> {
        match self.patch.matches_at_leisure(give_up)? {
            Some(true) => self.state.claim(&self.path).map(|()| true),
            Some(false) => Err(Error::Mismatch(self.path.clone())),
            None => Ok(false),
        }
    }

    /// To be called on damage, before any repair is written.
    pub(crate) fn allow_repair(&self) -> Result<(), Error> {
        if !self.repair && !self.is_claimed() {
            return Err(Error::Mismatch(self.path.clone()));
        }
        self.patch.file.allow_writes(&self.path)
    }

    /// Ends a repair: trims the file, syncs it and checks it all.
    pub(crate) fn save(&self, give_up: GiveUp) -> Result<Attempt, Error> {
        let (file, size) = (&self.patch.file, self.patch.layout.size());
        let truncating = self.truncating.lock().unwrap_or_else(PoisonError::into_inner);
        if !give_up() && !file.version()?.fits(size) {
            file.trim(size)?;
        }
        drop(truncating);
        Ok(match self.patch.scan(give_up, || file.sync())? {
            None => Attempt::Abandoned,
            Some(damaged) if !damaged.is_empty() => Attempt::Damaged(damaged),
            Some(_) => self.state.claim(&self.path).map(|()| Attempt::Matched)?,
        })
    }

    /// After this, a save that has been told to give up changes nothing more.
    pub(crate) fn unsave(&self) {
        drop(self.truncating.lock());
    }
}

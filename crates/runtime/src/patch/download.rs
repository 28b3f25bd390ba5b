//! A player's file or folder: `OUTPUT.partial` until it is verified and synced, and `OUTPUT` only then.
//!
//! Once the player has been told that it is saved, this run never moves it or writes to it again.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use patchswarm_trust::{Identity, Manifest};

use super::lent::Lent;
use super::scan::GiveUp;
use super::storage::Version;
use super::{Attempt, Patch, Selected, open, working_len};
use crate::Error;
use crate::files::{self, FileContext};
use crate::state::{Ownership, State};

/// A file's times move in steps, of up to 2 s on some file systems, so a write can hide in the
/// step of the one before. Setting the time back further than that makes every write show.
const BACKDATING: Duration = Duration::from_secs(3);

pub(crate) struct Download {
    pub(super) patch: Patch,
    lent: Arc<Lent>,
    output: PathBuf,
    partial: PathBuf,
    state: Arc<State>,
    /// Held across every rename and truncation, each of which first asks whether its save is
    /// still wanted.
    stage: Mutex<Stage>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The file is at `partial`.
    Partial,
    /// It is at `output`, but nobody has been told, so it may still be taken back.
    Renamed,
    /// It is at `output`, and the player's own.
    HandedOver,
}

/// What was on disk at the start.
#[derive(Debug)]
pub(crate) enum Found {
    Nothing,
    /// Something that an earlier run left.
    Leftovers,
    Output(Verified),
}

/// The file matched the manifest while these were its modification times.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Verified(u64);

impl Download {
    /// `None` if it gave up.
    pub(crate) fn open(
        output: &Path,
        selected: Option<Selected>,
        repair: bool,
        manifest: &Manifest,
        identity: &Identity,
        state: &Arc<State>,
        give_up: GiveUp,
    ) -> Result<Option<(Self, Found)>, Error> {
        files::create_folder(files::folder_of(output))?;
        let partial = files::with_suffix(output, ".partial");
        let in_place = output.try_exists().to("read", output)?;
        let file = match in_place {
            true => open::output(output, manifest)?,
            false => {
                open::partial(&partial, output, manifest, state.ownership_of(output).is_some())?
            }
        };
        let file = selected.iter().fold(file, |file, it| it.spread(file, manifest.layout()));
        let labels = open::labels(&state.labels());
        let lent = Arc::new(Lent::new(file.clone()));
        let patch =
            Patch { selected, ..Patch::new(file, lent.clone(), labels, manifest, identity) };
        let stage = Mutex::new(if in_place { Stage::HandedOver } else { Stage::Partial });
        let download =
            Self { patch, lent, output: output.into(), partial, state: state.clone(), stage };

        let found = match in_place {
            true => download.examine_output(repair, give_up)?,
            false if download.patch.file.version()?.len == 0 => Some(Found::Nothing),
            false => Some(Found::Leftovers),
        };
        let Some(found) = found else { return Ok(None) };
        if matches!(found, Found::Output(_)) {
            return Ok(Some((download, found)));
        }
        if let Err(error) = download.patch.file.reserve(working_len(manifest.layout())) {
            if matches!(found, Found::Nothing) {
                download.discard()?;
            }
            return Err(error);
        }
        state.set_ownership(output, Ownership::Writing)?;
        Ok(Some((download, found)))
    }

    /// Verifies and syncs the file, and makes it the output. Whoever makes `give_up` true and then
    /// calls [`unsave`](Self::unsave) knows that this save will touch nothing more.
    pub(crate) fn save(&self, give_up: GiveUp) -> Result<Attempt, Error> {
        let file = &self.patch.file;
        loop {
            let before = {
                let _stage = self.stage();
                if give_up() {
                    return Ok(Attempt::Abandoned);
                }
                self.finish_writing()?
            };
            match self.patch.scan(give_up, || file.sync())? {
                None => return Ok(Attempt::Abandoned),
                Some(damaged) if !damaged.is_empty() => return Ok(Attempt::Damaged(damaged)),
                Some(_) => {}
            }

            let mut stage = self.stage();
            if give_up() {
                return Ok(Attempt::Abandoned);
            }
            file.ensure_at(&self.partial)?;
            if self.output.try_exists().to("read", &self.output)? {
                return Err(Error::OutputTaken(self.output.clone()));
            }
            // A write since the hashing began may have hit a part that was already hashed.
            if file.version()? == before && before.fits(self.patch.layout.size()) {
                file.rename(&self.partial, &self.output)?;
                *stage = Stage::Renamed;
                drop(stage);
                files::sync_folder_of(&self.output)?;
                file.hand_over();
                return Ok(Attempt::Saved(Verified(before.modified)));
            }
        }
    }

    /// Makes the output the player's own, unless it was written to since it was verified. To be
    /// called just before a save is announced.
    pub(crate) fn hand_over(&self, verified: Verified) -> Result<bool, Error> {
        let version = self.patch.file.version()?;
        if version.modified != verified.0 {
            return Ok(false);
        }
        *self.stage() = Stage::HandedOver;
        self.lent.give_back();
        self.state.set_ownership(&self.output, Ownership::Left(version.fingerprint))?;
        Ok(true)
    }

    pub(crate) fn output(&self) -> &Path {
        &self.output
    }

    pub(crate) fn is_handed_over(&self) -> bool {
        *self.stage() == Stage::HandedOver
    }

    /// Takes back an output that has not been handed over. Repairs may be written once this returns.
    pub(crate) fn unsave(&self) -> Result<(), Error> {
        let mut stage = self.stage();
        match *stage {
            Stage::Partial => Ok(()),
            Stage::Renamed => self.take_back(&mut stage),
            Stage::HandedOver => Err(Error::OutputChanged(self.output.clone())),
        }
    }

    /// Deletes the download, unless it has become the output.
    pub(crate) fn discard(&self) -> Result<(), Error> {
        match *self.stage() {
            Stage::Partial => self.patch.file.delete(&self.partial),
            Stage::Renamed | Stage::HandedOver => Ok(()),
        }
    }

    fn finish_writing(&self) -> Result<Version, Error> {
        let (file, size) = (&self.patch.file, self.patch.layout.size());
        let finish = || {
            // Where this is refused, the change time is left to go by.
            file.finish_writing(&self.partial, SystemTime::now() - BACKDATING).ok();
            file.version()
        };
        // A folder has had its shape from the start, and each look at all its files takes a while.
        match finish()? {
            version if version.fits(size) => Ok(version),
            _ => file.trim(size).and_then(|()| finish()),
        }
    }

    fn take_back(&self, stage: &mut Stage) -> Result<(), Error> {
        self.patch.file.ensure_at(&self.output)?;
        self.patch.file.rename(&self.output, &self.partial)?;
        *stage = Stage::Partial;
        // Or a power cut could leave half a repair under the output's name.
        files::sync_folder_of(&self.output)?;
        self.patch.file.allow_writes(&self.partial)
    }

    /// An output that does not match is taken back if it has only rotted, or if we are to `repair` it.
    fn examine_output(&self, repair: bool, give_up: GiveUp) -> Result<Option<Found>, Error> {
        let file = &self.patch.file;
        loop {
            let before = file.version()?;
            if !before.fits(self.patch.layout.size()) {
                break;
            }
            // What we saved ourselves is synced, and the game may be running from it.
            let sync = || match self.state.ownership_of(&self.output) {
                Some(ownership) if ownership == Ownership::Left(before.fingerprint) => Ok(()),
                _ => self.sync_found_output(),
            };
            let Some(damaged) = self.patch.scan(give_up, sync)? else { return Ok(None) };
            if !damaged.is_empty() {
                break;
            }
            if file.version()? == before {
                file.hand_over();
                return Ok(Some(Found::Output(Verified(before.modified))));
            }
        }
        let as_it_is = Ownership::Left(file.version()?.fingerprint);
        match self.state.ownership_of(&self.output) {
            ownership if repair || ownership == Some(as_it_is) => {}
            Some(Ownership::Left(_)) => return Err(Error::OutputChanged(self.output.clone())),
            Some(Ownership::Writing) | None => return Err(Error::OutputTaken(self.output.clone())),
        }
        // A download that is not claimed would be cleared of the player's own files at a restart.
        self.state.set_ownership(&self.output, as_it_is)?;
        self.state.sync_ownership()?;
        self.take_back(&mut self.stage())?;
        Ok(Some(Found::Leftovers))
    }

    fn sync_found_output(&self) -> Result<(), Error> {
        // Windows syncs only what is open for writing. Elsewhere a read-only output will do.
        self.patch.file.allow_writes(&self.output).ok();
        self.patch.file.sync()?;
        // The run that renamed it may have died before it synced the folder.
        files::sync_folder_of(&self.output)
    }

    fn stage(&self) -> MutexGuard<'_, Stage> {
        self.stage.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests;

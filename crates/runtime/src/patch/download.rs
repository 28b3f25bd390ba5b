//! A player's file or folder: `OUTPUT.partial` until it is verified and synced, and `OUTPUT` only then.
//!
//! Once the player has been told that it is saved, this run never moves it or writes to it again.

mod examining;

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

use patchswarm_protocol::statements::Cleared;
use patchswarm_trust::{Identity, Manifest, PatchId};

use super::aside::Aside;
use super::careful::Careful;
use super::lent::Lent;
use super::names::{Names, Past, exists};
use super::saving::{BACKDATING, Clear, Found, Verified};
use super::scan::GiveUp;
use super::spool::Spool;
use super::storage::Version;
use super::volume::Volume;
use super::{Attempt, Patch, open, working_len};
use crate::Error;
use crate::files::{self, FileContext, Place};
use crate::state::{Ownership, State};

pub(crate) struct Download {
    pub(super) patch: Patch,
    pub(super) lent: Arc<Lent>,
    names: Names,
    volume: Volume,
    /// The user has asked for whatever is at the listed paths to be overwritten.
    repair: bool,
    state: Arc<State>,
    /// Held across every rename and truncation, each of which first asks whether its save is
    /// still wanted.
    stage: Mutex<Stage>,
    /// Whether this run found it as the output, or as an output to which no repair had written.
    was_output: bool,
    id: PatchId,
    is_folder: bool,
    /// The generations of the output that were found to have rotted while no peer ran.
    pub(super) rotten_at_start: Vec<u32>,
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

impl Download {
    /// `None` if it gave up.
    pub(crate) fn open(
        output: impl Into<Place>,
        repair: bool,
        manifest: &Manifest,
        identity: &Identity,
        state: &Arc<State>,
        give_up: GiveUp,
    ) -> Result<Option<(Self, Found)>, Error> {
        let output = output.into();
        files::create_folder_for(&output)?;
        let names = Names::new(output.pinned().to("find the folder of", &output)?);
        let (aside, layout) = (Arc::new(Aside::beside(&names.output, None)), manifest.layout());
        let found = files::if_present(output.symlink_metadata()).to("read", &output)?;
        let (in_place, is_linked) = (found.is_some(), found.is_some_and(|it| it.is_symlink()));
        let past = if in_place { Past::Output } else { names.past(state)? };
        if past == Past::None {
            names.unmark();
        }
        if past == Past::Output {
            aside.keep_zeros();
        }
        let file = match in_place {
            true => open::output(&names, is_linked, manifest, &aside)?,
            false => open::partial(&names, manifest, past, &aside)?,
        };
        let overwrites = repair && (in_place || !past.is_ours());
        let was_output = in_place || (!repair && names.is_unwritten(manifest.id())?);
        if !was_output && !overwrites {
            names.drop_note()?;
        }
        let labels = super::file::labels(&state.labels());
        let careful = Careful::new(file.clone(), (!repair).then(|| aside.clone()), layout);
        let spool = Spool::new(file.clone(), manifest, state.folder(), None);
        let lent = Arc::new(Lent::new(file.clone(), spool, careful, names.clone()));
        let patch = Patch::new(file, lent.clone(), labels, aside, manifest, identity);
        let mut download = Self {
            rotten_at_start: Vec::new(),
            patch,
            lent,
            volume: Volume::around(&names.output),
            names,
            repair,
            was_output,
            id: manifest.id(),
            is_folder: manifest.listing().is_some(),
            state: state.clone(),
            stage: Mutex::new(if in_place { Stage::HandedOver } else { Stage::Partial }),
        };

        let found = match in_place {
            true => download.examine_output(is_linked, give_up)?,
            false => Some(download.examine_partial(past)?),
        };
        let Some(found) = found else { return Ok(None) };
        if overwrites && !matches!(found, Found::Output(_)) {
            return Ok(Some((download, Found::ToOverwrite)));
        }
        download.make_ready(in_place, &found)?;
        Ok(Some((download, found)))
    }

    /// Follows [`Found::ToOverwrite`]. The store may be used once this returns.
    pub(crate) fn begin_overwriting(&self, _: Cleared) -> Result<(), Error> {
        let in_place = self.is_handed_over();
        if in_place {
            self.ensure_room_to_overwrite()?;
            self.patch.file.mend_modes(&|| Ok(()))?;
            self.take_back(&mut self.stage())?;
        } else {
            self.names.drop_note()?;
        }
        self.make_ready(in_place, &Found::Leftovers)
    }

    fn make_ready(&self, in_place: bool, found: &Found) -> Result<(), Error> {
        if !self.lent.holds_only_our_bytes() {
            self.hash_nothing_early();
        }
        if in_place || self.lent.holds_only_our_bytes() {
            self.lent.spool.clear();
        } else {
            self.lent.spool.resume();
        }
        if !matches!(found, Found::Output(_)) && (in_place || !self.was_reshaped()?) {
            self.lent.keep_tails()?;
            if let Err(error) = self.patch.file.reserve(working_len(&self.patch.layout)) {
                if matches!(found, Found::Nothing) {
                    self.discard()?;
                }
                return Err(error);
            }
        }
        Ok(())
    }

    /// Verifies and syncs the file, and makes it the output. Whoever makes `give_up` true and then
    /// calls [`unsave`](Self::unsave) knows that this save will touch nothing more.
    pub(crate) fn save(&self, give_up: GiveUp, clear: Clear) -> Result<Attempt, Error> {
        let file = &self.patch.file;
        loop {
            let before = {
                let _stage = self.stage();
                if give_up() {
                    return Ok(Attempt::Abandoned);
                }
                self.finish_writing()?
            };
            match self.patch.scan_the_rest(give_up, |look| self.unwritable(give_up, look))? {
                None => return Ok(Attempt::Abandoned),
                Some(damaged) if !damaged.is_empty() => return Ok(Attempt::Damaged(damaged)),
                Some(_) => {}
            }

            self.volume.comes_back();
            // After the hashing, which may have taken minutes, and a sleep.
            let is_cleared = clear()?.is_some();
            let mut stage = self.stage();
            if !is_cleared || give_up() {
                return Ok(Attempt::Abandoned);
            }
            file.ensure_at(&self.names.partial)?;
            // A write since the hashing began may have hit a part that was already hashed.
            if file.version()? == before && before.fits(self.patch.layout.size()) {
                file.rename(&self.names.partial, &self.names.output)?;
                *stage = Stage::Renamed;
                drop(stage);
                files::sync_folder_of(&self.names.output)?;
                file.hand_over()?;
                return Ok(Attempt::Saved(Verified(before.modified)));
            }
        }
    }

    fn unwritable(&self, give_up: GiveUp, look: impl FnOnce() -> bool) -> Result<bool, Error> {
        let _stage = self.stage();
        if give_up() {
            return Ok(false);
        }
        self.patch.file.close_writers();
        let seen = look();
        self.patch.file.ensure_at(&self.names.partial)?;
        self.patch.file.allow_writes(&self.names.partial).map(|()| seen)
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
        self.state.note_ownership(&self.names.output, Ownership::Left(version.fingerprint));
        self.names.unmark();
        Ok(true)
    }

    pub(crate) fn output(&self) -> &Path {
        &self.names.output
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
            Stage::HandedOver => Err(Error::OutputChanged(self.names.output.to_path_buf())),
        }
    }

    /// Deletes the download, unless it has become the output or may once have been.
    pub(crate) fn discard(&self) -> Result<(), Error> {
        match *self.stage() {
            Stage::Partial if self.lent.holds_only_our_bytes() => {
                self.patch.file.delete(&self.names.partial)
            }
            _ => Ok(()),
        }
    }

    /// The same, for a user who has asked for it and must be told if it stays. Looking would not
    /// tell: on Windows a deleted name is there for as long as we hold the file.
    pub(crate) fn cancel(&self) -> Result<(), Error> {
        self.discard()?;
        match *self.stage() == Stage::Partial && !self.lent.holds_only_our_bytes() {
            true => Err(Error::CancelledButKept(self.names.partial.to_path_buf())),
            false => Ok(()),
        }
    }

    fn finish_writing(&self) -> Result<Version, Error> {
        let (file, size) = (&self.patch.file, self.patch.layout.size());
        self.lent.empty_spool()?;
        if self.repair {
            file.mend_modes(&|| Ok(()))?;
        }
        let finish = || {
            // Where this is refused, the change time is left to go by.
            file.finish_writing(SystemTime::now() - BACKDATING).ok();
            file.version()
        };
        // A folder has had its shape from the start, and each look at all its files takes a while.
        match finish()? {
            version if version.fits(size) => Ok(version),
            _ => {
                self.lent.keep_tails()?;
                file.trim(size).and_then(|()| finish())
            }
        }
    }

    fn take_back(&self, stage: &mut Stage) -> Result<(), Error> {
        let (file, Names { output, partial, .. }) = (&self.patch.file, &self.names);
        file.ensure_at(output)?;
        self.lent.beware();
        self.hash_nothing_early();
        if exists(partial)? {
            self.patch.aside.take(partial, partial.file_name().unwrap_or_default().as_ref())?;
        }
        self.state.keep_ownership(output, Ownership::Left(file.version()?.fingerprint))?;
        self.names.mark(self.may_be_put_back().then_some(self.id))?;
        file.rename(output, partial)?;
        *stage = Stage::Partial;
        // Or a power cut could leave half a repair under the output's name.
        files::sync_folder_of(output)?;
        file.allow_writes(partial)
    }

    /// A repair's reads see the spool laid over the file, and the spool is written on to it unseen.
    fn hash_nothing_early(&self) {
        self.patch.early.with(|hashes, _| hashes.only_time_the_disk());
    }

    fn may_be_put_back(&self) -> bool {
        self.was_output && !self.repair && !self.lent.is_written()
    }

    fn stage(&self) -> MutexGuard<'_, Stage> {
        self.stage.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests;

//! What a start makes of the partial or the output that it finds.

use std::fs::File;
use std::sync::Arc;

use patchswarm_trust::Manifest;

use super::{Download, Found, Stage, Verified};
use crate::files::{self, FileContext, Place};
use crate::patch::names::{Names, Past, exists};
use crate::patch::scan::GiveUp;
use crate::patch::storage::{Version, ensure_room, ranges_of};
use crate::patch::working_len;
use crate::state::Ownership;
use crate::{Error, platform};

impl Download {
    pub(super) fn examine_partial(&self, past: Past) -> Result<Found, Error> {
        if past.is_ours() {
            self.state.note_ownership(&self.names.output, self.names.as_download()?);
            self.state.note_paths();
        } else {
            self.lent.beware();
        }
        if self.patch.file.version()?.len == 0 {
            return Ok(Found::Nothing);
        }
        self.patch.file.forget_cached(&self.names.partial)?;
        if self.lent.holds_only_our_bytes() && self.is_lost()? {
            tracing::warn!("nothing of the unfinished download can be read, so it begins again");
            self.patch.file.empty()?;
            return Ok(Found::Nothing);
        }
        Ok(Found::Leftovers)
    }

    /// Whether nothing of it can be read, as after a failed write-back. A volume that gives no reads for
    /// a while looks so too, so this fails unless a new file beside it can be read meanwhile.
    fn is_lost(&self) -> Result<bool, Error> {
        let first = self.patch.wanted_generations().first().map(|&it| self.patch.layout.offset(it));
        let failure =
            || self.patch.file.read(first?, &mut [0]).err().filter(platform::is_unreadable);
        match failure() {
            None => Ok(false),
            Some(_) if self.names.can_read_a_new_file()? => Ok(failure().is_some()),
            Some(error) => Err(error).to("read", &self.names.partial),
        }
    }

    /// An output that does not match is taken back if it seems only to have rotted, or later if we are to
    /// repair it. That is never done to one that `is_linked`, which was opened through a link.
    pub(super) fn examine_output(
        &mut self,
        is_linked: bool,
        give_up: GiveUp,
    ) -> Result<Option<Found>, Error> {
        let (file, output, layout) = (&self.patch.file, &self.names.output, &self.patch.layout);
        let ownership = self.state.ownership_of(output);
        let is_as_saved =
            |version: &Version| ownership == Some(Ownership::Left(version.fingerprint));
        let (mut synced, mut wants_modes) = (None, self.repair);
        let (version, damaged) = loop {
            let before = file.version()?;
            let fits = before.fits(layout.size());
            if !fits && !self.repair && !is_as_saved(&before) {
                break (before, Vec::new());
            }
            if !is_as_saved(&before) {
                file.forget_cached(output)?;
            }
            let Some(damaged) = self.patch.scan(give_up, || Ok(()))? else { return Ok(None) };
            if !fits || !damaged.is_empty() {
                break (file.version()?, damaged);
            }
            // Without `--repair` a mode may be the player's own doing, and is left.
            // Only once: where it has no effect, it still moves the change times.
            if std::mem::take(&mut wants_modes) {
                file.mend_modes(&|| self.open_if_changeable(is_linked).map(drop))?;
            }
            // On Windows the sync itself may move a change time, so it is not done over for that.
            let contents = Some((before.modified, before.files));
            if std::mem::replace(&mut synced, contents) != contents {
                self.sync_found_output(is_as_saved(&before))?;
            }
            if file.version()? == before {
                file.hand_over()?;
                return Ok(Some(Found::Output(Verified(before.modified))));
            }
        };
        let is_rot = is_as_saved(&version);
        match ownership {
            _ if self.repair || is_rot => {}
            Some(Ownership::Left(_)) => return Err(Error::OutputChanged(output.to_path_buf())),
            _ => return Err(Error::OutputTaken(output.to_path_buf())),
        }
        // The player keeps what they have unless the repair can be done.
        self.open_if_changeable(is_linked)?;
        let ranges = ranges_of(layout, &damaged);
        file.check_writable(output, &ranges, is_rot)?;
        if !self.repair {
            let len = ranges.iter().map(|range| range.end - range.start).sum();
            ensure_room(len, output)?;
            self.patch.aside.expect(len);
            self.take_back(&mut self.stage())?;
            self.rotten_at_start = damaged;
        }
        Ok(Some(Found::Leftovers))
    }

    pub(super) fn ensure_room_to_overwrite(&self) -> Result<(), Error> {
        let (opened, output) = (self.open_if_changeable(false)?, &self.names.output);
        let held = match self.is_folder {
            true => self.patch.file.version()?.held,
            false => fs4::FileExt::allocated_size(&*opened).to("read", output)?,
        };
        ensure_room(working_len(&self.patch.layout).saturating_sub(held), output)
    }

    /// Opens the output, unless it is a link, another user's, or locked by another program.
    fn open_if_changeable(&self, is_linked: bool) -> Result<Arc<File>, Error> {
        let output = &self.names.output;
        if self.patch.file.is_locked_by_another() {
            return Err(Error::OutputInUse(output.to_path_buf()));
        }
        let found = output.symlink_metadata().to("read", output)?;
        if is_linked || found.is_symlink() {
            return Err(Error::Linked(output.to_path_buf()));
        }
        let opened = if found.is_dir() {
            output.folder()
        } else {
            output.open(files::Access::Read).map(Into::into)
        };
        let opened = opened.to("read", output)?;
        files::ensure_own(output, &opened)?;
        Ok(opened)
    }

    /// A folder is read by its path, so in one that was replaced by a copy, all that we write would
    /// read back wrong for ever.
    pub(crate) fn can_be_replaced(&self) -> bool {
        self.is_folder && self.stage.try_lock().is_ok_and(|stage| *stage == Stage::Partial)
    }

    /// To be called about once a second while it [can be replaced](Self::can_be_replaced).
    pub(crate) fn ensure_in_place(&self) -> Result<(), Error> {
        let stage = self.stage();
        if *stage == Stage::Partial
            && let Err(moved @ Error::Moved(_)) = self.patch.file.ensure_at(&self.names.partial)
        {
            return Err(moved);
        }
        Ok(())
    }

    /// For a repair of rot that will never be made, and has written nothing: the player gets back
    /// what they had. To be called once no job runs any more.
    pub(crate) fn put_back(&self) -> Result<(), Error> {
        let (file, size, mut stage) = (&self.patch.file, self.patch.layout.size(), self.stage());
        if *stage != Stage::Partial || !self.may_be_put_back() {
            return Ok(());
        }
        file.ensure_at(&self.names.partial)?;
        // The room past the end is ours to take off. Any other shape is the player's doing.
        let version = file.version()?;
        if !version.fits(size) && !self.is_folder && version.fits(working_len(&self.patch.layout)) {
            self.lent.keep_tails()?;
            file.trim(size)?;
        }
        file.rename(&self.names.partial, &self.names.output)?;
        *stage = Stage::HandedOver;
        files::sync_folder_of(&self.names.output)?;
        self.names.unmark();
        self.lent.spool.clear();
        Ok(())
    }

    /// Whether the player has deleted or resized a file of an output that awaits its repair. It
    /// then gets its shape only as it is written to, so that until then it can be put back as it is.
    pub(super) fn was_reshaped(&self) -> Result<bool, Error> {
        let lens = [self.patch.layout.size(), working_len(&self.patch.layout)];
        let fits = |version: Version| lens.iter().any(|&len| version.fits(len));
        Ok(self.was_output && !fits(self.patch.file.version()?))
    }

    /// Whether an earlier run may have left something to [put back](Self::put_back).
    pub(crate) fn awaits_its_name(output: Place, manifest: &Manifest) -> Result<bool, Error> {
        Ok(Names::new(output.clone()).is_unwritten(manifest.id())? && !exists(&output)?)
    }

    fn sync_found_output(&self, is_as_saved: bool) -> Result<(), Error> {
        // What we saved ourselves is synced, and on Windows a game that runs from it forbids a sync.
        if cfg!(windows) && is_as_saved {
            return Ok(());
        }
        // The run that renamed it may have died before it synced the folder.
        let synced =
            self.patch.file.sync().and_then(|()| files::sync_folder_of(&self.names.output));
        synced.map_err(|error| match error {
            Error::HeldOpen { path, .. } => Error::OutputHeld(path),
            other => other,
        })
    }
}

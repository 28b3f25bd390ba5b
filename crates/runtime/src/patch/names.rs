//! The names that a download goes by, and what can be proved of whatever is at `OUTPUT.partial`.

use std::io::ErrorKind;
use std::path::Path;

use crate::Error;
use crate::files::{self, Access, FileContext, Kind, Lock, Place};
use crate::state::{Fingerprint, Ownership, State, ownership_in};

pub(super) struct Names {
    pub(super) output: Place,
    pub(super) partial: Place,
    /// An empty file that is there while `partial` is something that was once the output. It is not
    /// in the state folder, which may be lost, and it holds for every patch.
    mark: Place,
}

/// Where `OUTPUT.partial` comes from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Past {
    /// It is not there yet.
    None,
    /// We began it as a download, of this patch or of another, and it was never the output.
    Download { is_this_patch: bool },
    /// It was the output, so the player's own files and edits may be in it.
    Output,
    /// The state folder does not know it.
    Unknown,
}

/// For a download that is cancelled before it has its manifest. Deletes `OUTPUT.partial` if the state
/// folder proves that it is ours, and returns the error with which the download ends.
pub fn cancel_download(output: &Path, state: &Path) -> Error {
    let names = Names::new(output.into());
    let discard = || -> Result<bool, Error> {
        if !exists(&names.partial)? || !exists(state)? {
            return names.discard_file(None);
        }
        let (_lock, record) = ownership_in(state, output)?;
        names.discard_file(record)
    };
    match discard() {
        Ok(true) => Error::Cancelled,
        Ok(false) => Error::CancelledButKept(names.partial.to_path_buf()),
        Err(error) => error,
    }
}

impl Names {
    pub(super) fn new(output: Place) -> Self {
        Self {
            partial: output.with_suffix(".partial"),
            mark: output.with_suffix(".repairing"),
            output,
        }
    }

    pub(super) fn past(&self, state: &State) -> Result<Past, Error> {
        if !exists(&self.partial)? {
            return Ok(Past::None);
        }
        if exists(&self.mark)? {
            return Ok(Past::Output);
        }
        Ok(match state.ownership_for_any_patch(&self.output) {
            Some((record, is_this_patch)) if record == self.as_download()? => {
                Past::Download { is_this_patch }
            }
            Some((Ownership::Downloading(_), _)) | None => Past::Unknown,
            Some(_) => Past::Output,
        })
    }

    /// Deletes a partial that `record` shows to be a download of ours, and says whether none is left.
    /// A folder stays, since only its manifest tells our files from the player's.
    pub(super) fn discard_file(&self, record: Option<Ownership>) -> Result<bool, Error> {
        if !exists(&self.partial)? {
            return Ok(true);
        }
        let Some(_lock) = self.lock(&self.partial)? else { return Ok(false) };
        let is_ours = self.partial.kind().to("read", &self.partial)? == Kind::File
            && !exists(&self.mark)?
            && record == Some(self.as_download()?);
        if is_ours {
            files::remove_if_present(&self.partial).to("delete", &self.partial)?;
        }
        Ok(is_ours)
    }

    /// Locks what is at `path`, which is the output or will become it. `None` if that is in use.
    pub(super) fn lock(&self, path: &Path) -> Result<Option<Lock>, Error> {
        let instead = self.output.with_suffix(".patchswarm-lock");
        instead.open_to_lock(path).and_then(Lock::on).to("lock", path)
    }

    /// The record that vouches for what is at `partial` now, and for nothing that takes its place.
    pub(super) fn as_download(&self) -> Result<Ownership, Error> {
        let found = self.partial.symlink_metadata().to("read", &self.partial)?;
        Ok(Ownership::Downloading(Fingerprint::of_birth(&found)))
    }

    /// To be called before the output is renamed to `partial`.
    pub(super) fn mark(&self) -> Result<(), Error> {
        match self.mark.open(Access::CreateNew) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made.and_then(|file| file.sync_all()).to("create", &self.mark)?,
        }
        files::sync_folder_of(&self.mark)
    }

    /// A mark that stays only makes us more careful than we need be.
    pub(super) fn unmark(&self) {
        let is_ours = self.mark.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() == 0);
        if is_ours && matches!(exists(&self.partial), Ok(false)) {
            files::remove_if_present(&self.mark).ok();
        }
    }
}

impl Past {
    /// Whether the files that the patch lists hold nothing but what we wrote.
    pub(super) fn is_ours(self) -> bool {
        matches!(self, Self::None | Self::Download { .. })
    }
}

/// A link counts, wherever it leads.
pub(super) fn exists(path: &Path) -> Result<bool, Error> {
    Ok(files::if_present(path.symlink_metadata()).to("read", path)?.is_some())
}

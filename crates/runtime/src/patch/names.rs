//! The names that a download goes by, and what can be proved of whatever is at `OUTPUT.partial`.

use std::io::ErrorKind;
use std::path::Path;

use crate::Error;
use crate::files::{self, Access, FileContext, Place};
use crate::state::{Fingerprint, Ownership, State};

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

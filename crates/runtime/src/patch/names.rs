//! The names that a download goes by, and what can be proved of whatever is at `OUTPUT.partial`.

use std::fs::OpenOptions;
use std::io::{ErrorKind, Read, Write};
use std::path::Path;

use patchswarm_trust::PatchId;

use super::folder::remove_listed;
use crate::files::{self, Access, FileContext, Kind, Lock, Place};
use crate::state::{Fingerprint, Known, Ownership, State, known_in};
use crate::{Error, platform};

/// With a patch's id, the note in a mark: the partial is that patch's output, and no repair has
/// written to it yet.
const UNWRITTEN: &str = "no repair has been written to this copy of ";

#[derive(Clone)]
pub(super) struct Names {
    pub(super) output: Place,
    pub(super) partial: Place,
    /// A file that is there while `partial` is something that was once the output. It is not
    /// in the state folder, which may be lost, and it holds for every patch. It is empty, or has the
    /// note [`UNWRITTEN`].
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
            return names.discard(Known::default());
        }
        let (_lock, known) = known_in(state, output)?;
        names.discard(known)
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
            // Version 1 noted a download so too, and its unfinished files must not pass for the player's.
            Some((Ownership::Writing, false)) => Past::Unknown,
            Some(_) => Past::Output,
        })
    }

    /// Deletes a partial that is `known` to be a download of ours, and says whether none is left. In
    /// a folder, what the patch does not list stays.
    fn discard(&self, known: Known) -> Result<bool, Error> {
        let partial = &self.partial;
        if !exists(partial)? {
            return Ok(true);
        }
        let Some(lock) = self.lock(partial)? else { return Ok(false) };
        if exists(&self.mark)? || known.ownership != Some(self.as_download()?) {
            return Ok(false);
        }
        match (partial.kind().to("read", partial)?, known.paths) {
            (Kind::File, _) => files::remove_if_present(partial).to("delete", partial)?,
            (Kind::Folder, Some(paths)) => {
                let root = files::create_own_folder(partial)?;
                remove_listed(&root, partial, &|path| paths.contains(path))
                    .to("delete", partial)?;
            }
            _ => {}
        }
        drop(lock);
        Ok(!exists(partial)?)
    }

    /// Whether the volume itself, and not the system's cache, gives back a file that is written now.
    pub(super) fn can_read_a_new_file(&self) -> Result<bool, Error> {
        let (probe, mut bytes) = (self.output.with_suffix(".patchswarm-probe"), [1; 8192]);
        files::remove_if_present(&probe).to("delete", &probe)?;
        let write = |mut file: std::fs::File| file.write_all(&bytes).and_then(|()| file.sync_all());
        let written = probe.open(Access::CreateNew).and_then(write);
        let is_read = written.and_then(|()| files::forget_cached(&probe)).map(|()| {
            probe.open(Access::Read).and_then(|mut file| file.read_exact(&mut bytes)).is_ok()
        });
        files::remove_if_present(&probe).ok();
        is_read.to("write", &probe)
    }

    /// Locks what is at `path`, which is the output or will become it. `None` if that is in use.
    pub(super) fn lock(&self, path: &Path) -> Result<Option<Lock>, Error> {
        let instead = self.output.with_suffix(".patchswarm-lock");
        let lock = |file| Lock::among_ours(file, path, path == &*self.output);
        // Only where it must be: a program that is open for writing cannot be run.
        let as_writer = || files::open_plain(path, OpenOptions::new().read(true).write(true));
        match instead.open_to_lock(path).and_then(lock) {
            Err(error) if platform::lock_needs_a_writer(&error) => as_writer().and_then(lock),
            result => result,
        }
        .to("lock", path)
    }

    /// The record that vouches for what is at `partial` now, and for nothing that takes its place.
    pub(super) fn as_download(&self) -> Result<Ownership, Error> {
        let found = self.partial.symlink_metadata().to("read", &self.partial)?;
        Ok(Ownership::Downloading(Fingerprint::of_birth(&found)))
    }

    /// To be called before the output is renamed to `partial`. If it is `unwritten`, it may get its
    /// name back until the note is [dropped](Self::drop_note).
    pub(super) fn mark(&self, unwritten: Option<PatchId>) -> Result<(), Error> {
        self.unmark();
        let write = |mut file: std::fs::File| {
            // Without the note, only this run can give the name back.
            unwritten.map(|patch| file.write_all(format!("{UNWRITTEN}{patch}").as_bytes()));
            file.sync_all()
        };
        match self.mark.open(Access::CreateNew) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => self.drop_note()?,
            made => made.and_then(write).to("create", &self.mark)?,
        }
        files::sync_folder_of(&self.mark)
    }

    pub(super) fn is_unwritten(&self, patch: PatchId) -> Result<bool, Error> {
        Ok(self.note()? == Some(patch.to_string().into_bytes()) && exists(&self.partial)?)
    }

    /// To be called before anything is written to `partial`.
    pub(super) fn drop_note(&self) -> Result<(), Error> {
        if self.note()?.is_some() {
            let emptied = self.mark.open(Access::Write).and_then(|file| file.set_len(0));
            emptied.to("write", &self.mark)?;
        }
        // Even if it is empty: the run that emptied it may have died before it synced that.
        if files::if_present(self.mark.kind()).to("read", &self.mark)? == Some(Kind::File) {
            files::sync_file(&self.mark).to("sync", &self.mark)?;
        }
        Ok(())
    }

    /// What follows [`UNWRITTEN`] in the mark.
    fn note(&self) -> Result<Option<Vec<u8>>, Error> {
        let found = files::if_present(self.mark.symlink_metadata()).to("read", &self.mark)?;
        if !found.is_some_and(|it| it.is_file() && it.len() > 0) {
            return Ok(None);
        }
        let bytes = files::read_own(self.mark.clone()).to("read", &self.mark)?;
        Ok(bytes.and_then(|it| Some(it.strip_prefix(UNWRITTEN.as_bytes())?.to_vec())))
    }

    /// A mark that stays only makes us more careful than we need be.
    pub(super) fn unmark(&self) {
        let is_ours = self.mark.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() == 0)
            || matches!(self.note(), Ok(Some(_)));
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

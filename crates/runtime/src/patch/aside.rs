//! Where things go that are in our way and that we cannot prove to be ours. Nothing here is ever
//! deleted or replaced.

use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::files::{self, FileContext};
use crate::{Error, platform};

/// `PATH.set-aside`, with a numbered shelf for each run that needed one.
pub(crate) struct Aside {
    folder: PathBuf,
    /// For a server that may write to its file but not beside it.
    spare_folder: Option<PathBuf>,
    shelves: Mutex<Shelves>,
}

#[derive(Default)]
struct Shelves {
    current: Option<PathBuf>,
    untold: Vec<PathBuf>,
}

impl Aside {
    pub(super) fn beside(path: &Path, spare_folder: Option<PathBuf>) -> Self {
        let folder = files::with_suffix(path, ".set-aside");
        Self { folder, spare_folder, shelves: Mutex::default() }
    }

    /// The shelves that have been begun since the last call. It never waits for a copy.
    pub(crate) fn take_untold(&self) -> Vec<PathBuf> {
        std::mem::take(&mut self.shelves().untold)
    }

    /// Moves a file, a link or a whole folder, which goes under `name`.
    pub(super) fn take(&self, path: &Path, name: &Path) -> Result<(), Error> {
        let (place, ()) = self.put(name, |place| files::rename_new(path, place))?;
        // The new name first, so that no power cut finds it with neither.
        files::sync_folder_of(&place)?;
        files::sync_folder_of(path)
    }

    /// Copies the bytes that the file `name` had from `offset` on. They survive a power cut once
    /// this returns.
    pub(super) fn copy(&self, name: &Path, offset: u64, mut bytes: impl Read) -> Result<(), Error> {
        let name = match offset {
            0 => name.to_owned(),
            _ => Path::new(&format!("from-byte-{offset}")).join(name),
        };
        // They may have been for fewer eyes than a new file is.
        let (place, mut file) = self.put(&name, platform::create_private)?;
        let copied = io::copy(&mut bytes, &mut file).and_then(|_| file.sync_all());
        // The original is still whole, and half a copy for each try would fill the disk.
        copied.inspect_err(|_| drop(files::remove_if_present(&place))).to("write", &place)?;
        files::sync_folder_of(&place)
    }

    /// Runs `make` with a place for `name`, on a new shelf if that is taken on the present one.
    fn put<T>(
        &self,
        name: &Path,
        make: impl Fn(&Path) -> io::Result<T>,
    ) -> Result<(PathBuf, T), Error> {
        let is_free = |shelf: &PathBuf| -> io::Result<bool> {
            // A link that was set aside must not lead us on.
            for step in name.ancestors().skip(1) {
                let found = files::if_present(shelf.join(step).symlink_metadata())?;
                if found.is_some_and(|found| !found.is_dir()) {
                    return Ok(false);
                }
            }
            Ok(files::if_present(shelf.join(name).symlink_metadata())?.is_none())
        };
        let current = self.shelves().current.clone();
        let shelf = match current {
            Some(shelf) if is_free(&shelf).to("read", &shelf)? => shelf,
            _ => self.begin_shelf()?,
        };
        let place = shelf.join(name);
        files::create_folder(files::folder_of(&place))?;
        let made = make(&place).to("set something aside as", &place)?;
        Ok((place, made))
    }

    fn begin_shelf(&self) -> Result<PathBuf, Error> {
        let shelf =
            new_shelf(&self.folder).or_else(|error| match (&error, &self.spare_folder) {
                (Error::File { reason, .. }, Some(spare)) if is_refusal(reason) => new_shelf(spare),
                _ => Err(error),
            })?;
        let mut shelves = self.shelves();
        shelves.untold.push(shelf.clone());
        Ok(shelves.current.insert(shelf).clone())
    }

    fn shelves(&self) -> MutexGuard<'_, Shelves> {
        self.shelves.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn new_shelf(folder: &Path) -> Result<PathBuf, Error> {
    files::create_own_folder(folder)?;
    // A killed run may have made it and not synced that.
    files::sync_folder_of(folder)?;
    let mut number = 1;
    loop {
        let shelf = folder.join(number.to_string());
        match std::fs::create_dir(&shelf) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => number += 1,
            made => {
                made.to("create the folder", &shelf)?;
                return files::sync_folder_of(&shelf).map(|()| shelf);
            }
        }
    }
}

fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
}

//! Where things go that are in our way and that we cannot prove to be ours. Nothing here is ever
//! deleted or replaced.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use patchswarm_protocol::store::Disk;

use crate::Error;
use crate::files::{self, Access, FileContext, Place};

/// A file up to this length is copied whole, so that its owner can use it as it is. Of a longer one
/// only the parts that are overwritten are. The unit tests' small files are of both kinds.
const WHOLE_MAX: u64 = if cfg!(test) { 4096 } else { 32 << 20 };

/// `PATH.set-aside`, with a numbered subfolder for each run that needed one.
pub(crate) struct Aside {
    folder: Place,
    /// For a server that may write to its file but not beside it.
    spare_folder: Option<Place>,
    promised: AtomicU64,
    /// Otherwise zeros are taken for room in which nobody has written yet.
    keeps_zeros: AtomicBool,
    subfolders: Mutex<Subfolders>,
}

#[derive(Default)]
struct Subfolders {
    current: Option<Place>,
    untold: Vec<PathBuf>,
    /// Where each file is that was copied whole, by its name.
    wholes: BTreeMap<PathBuf, Place>,
    /// The last part that was copied, with its file and offset. A repair that fails after that comes back to it.
    last_part: Option<(PathBuf, u64, Place)>,
}

/// Where one file lies in a patch.
pub(super) struct Span<'a> {
    pub(super) disk: &'a dyn Disk,
    pub(super) range: Range<u64>,
}

impl Aside {
    pub(super) fn beside(place: &Place, spare_folder: Option<Place>) -> Self {
        let folder = place.with_suffix(".set-aside");
        let (promised, keeps_zeros, subfolders) = Default::default();
        Self { folder, spare_folder, promised, keeps_zeros, subfolders }
    }

    /// The patch has been whole, so even zeros in it may be an edit.
    pub(super) fn keep_zeros(&self) {
        self.keeps_zeros.store(true, Ordering::SeqCst);
    }

    /// The subfolders that have been begun since the last call. It never waits for a copy.
    pub(crate) fn take_untold(&self) -> Vec<PathBuf> {
        std::mem::take(&mut self.subfolders().untold)
    }

    /// Damaged parts of this length in all are about to be kept.
    pub(super) fn expect(&self, len: u64) {
        self.promised.store(len, Ordering::SeqCst);
    }

    /// Moves a file, a link or a whole folder, which goes under `name`.
    pub(super) fn take(&self, path: &Place, name: &Path) -> Result<(), Error> {
        let (place, ()) = self.put(name, |place| path.move_to(place))?;
        // The new name first, so that no power cut finds it with neither.
        files::sync_folder_of(&place)?;
        files::sync_folder_of(path)
    }

    /// Makes sure that there is a copy of these `bytes`, which the file `name` has at `offset`.
    pub(super) fn keep(
        &self,
        name: &Path,
        file: Span,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Error> {
        if is_blank(bytes) {
            if self.keeps_zeros.load(Ordering::SeqCst) && !bytes.is_empty() {
                // As a hole, which takes no room where the disk has those.
                self.make_copy(name, offset, |copy| copy.set_len(bytes.len() as u64))?;
            }
            return Ok(());
        }
        let mut whole = self.subfolders().wholes.get(name).cloned();
        let len = file.range.end - file.range.start;
        if whole.is_none() && len <= WHOLE_MAX && self.has_room_to_spare() {
            let place = whole.insert(self.copy(name, 0, file)?).clone();
            self.subfolders().wholes.insert(name.into(), place);
        }
        let part =
            self.subfolders().last_part.clone().filter(|it| (&*it.0, it.1) == (name, offset));
        let mut copies = whole.map(|it| (it, offset)).into_iter().chain(part.map(|it| (it.2, 0)));
        if !copies.any(|(place, at)| holds(&place, at, bytes).unwrap_or(false)) {
            let place = self.copy(name, offset, bytes)?;
            self.subfolders().last_part = Some((name.into(), offset, place));
        }
        Ok(())
    }

    /// Copies the bytes that the file `name` had from `offset` on, and says where to. They survive a
    /// power cut once this returns.
    pub(super) fn copy(
        &self,
        name: &Path,
        offset: u64,
        mut bytes: impl Read,
    ) -> Result<Place, Error> {
        self.make_copy(name, offset, |copy| io::copy(&mut bytes, copy).map(drop))
    }

    fn make_copy(
        &self,
        name: &Path,
        offset: u64,
        fill: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> Result<Place, Error> {
        let name = match offset {
            0 => name.to_owned(),
            _ => Path::new(&format!("from-byte-{offset}")).join(name),
        };
        // They may have been for fewer eyes than a new file is.
        let (place, mut file) = self.put(&name, |place| place.open(Access::CreatePrivate))?;
        let copied = fill(&mut file).and_then(|()| file.sync_all());
        // The original is still whole, and half a copy for each try would fill the disk.
        copied.inspect_err(|_| drop(files::remove_if_present(&place))).to("write", &place)?;
        files::sync_folder_of(&place).map(|()| place)
    }

    /// Whole copies are a courtesy, which must not take the room that the repair needs.
    fn has_room_to_spare(&self) -> bool {
        let needed = WHOLE_MAX + self.promised.load(Ordering::SeqCst);
        fs4::available_space(files::folder_of(&self.folder)).is_ok_and(|free| free >= needed)
    }

    /// Runs `make` with a place for `name`, in a new subfolder if that is taken in the present one.
    fn put<T>(
        &self,
        name: &Path,
        make: impl Fn(&Place) -> io::Result<T>,
    ) -> Result<(Place, T), Error> {
        let is_free = |subfolder: &Place| -> io::Result<bool> {
            // A link that was set aside must not lead us on.
            for step in name.ancestors().skip(1) {
                let found = files::if_present(subfolder.join(step).symlink_metadata())?;
                if found.is_some_and(|found| !found.is_dir()) {
                    return Ok(false);
                }
            }
            Ok(files::if_present(subfolder.join(name).symlink_metadata())?.is_none())
        };
        let current = self.subfolders().current.clone();
        let subfolder = match current {
            Some(subfolder) if is_free(&subfolder).to("read", &subfolder)? => subfolder,
            _ => self.begin_subfolder()?,
        };
        let place = subfolder.join(name);
        files::create_folder_for(&place)?;
        let made = make(&place).to("set something aside as", &place)?;
        Ok((place, made))
    }

    fn begin_subfolder(&self) -> Result<Place, Error> {
        let subfolder =
            new_subfolder(&self.folder).or_else(|error| match (&error, &self.spare_folder) {
                (Error::File { reason, .. }, Some(spare)) if is_refusal(reason) => {
                    new_subfolder(spare)
                }
                _ => Err(error),
            })?;
        let mut subfolders = self.subfolders();
        subfolders.untold.push(subfolder.to_path_buf());
        Ok(subfolders.current.insert(subfolder).clone())
    }

    fn subfolders(&self) -> MutexGuard<'_, Subfolders> {
        self.subfolders.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Read for Span<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = (self.range.end - self.range.start).min(buffer.len() as u64) as usize;
        self.disk.read(self.range.start, &mut buffer[..len])?;
        self.range.start += len as u64;
        Ok(len)
    }
}

/// Zeros are what a file holds where nobody has written.
pub(super) fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

fn holds(copy: &Place, offset: u64, bytes: &[u8]) -> io::Result<bool> {
    let (mut file, mut held) = (copy.open(Access::Read)?, vec![0; bytes.len()]);
    file.seek(SeekFrom::Start(offset))?;
    file.read_exact(&mut held).map(|()| held == bytes)
}

fn new_subfolder(folder: &Place) -> Result<Place, Error> {
    files::create_own_folder(folder)?;
    // A killed run may have made it and not synced that.
    files::sync_folder_of(folder)?;
    let mut number = 1;
    loop {
        let subfolder = folder.join(number.to_string());
        match subfolder.make_folder() {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => number += 1,
            made => {
                made.to("create the folder", &subfolder)?;
                return files::sync_folder_of(&subfolder).map(|()| subfolder);
            }
        }
    }
}

fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::patch::file::PatchFile;

    /// As when the write that follows finds the disk full, and is tried again.
    #[test]
    fn the_same_part_is_set_aside_once() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("patch");
        std::fs::write(&path, [1; 8192]).unwrap();
        let (disk, aside) =
            (PatchFile::read_only(&*path, None).unwrap(), Aside::beside(&path.into(), None));
        for byte in [1, 1, 1, 2] {
            aside
                .keep("patch".as_ref(), Span { disk: &disk, range: 0..8192 }, 64, &[byte; 64])
                .unwrap();
        }
        assert_eq!(aside.take_untold().len(), 2);
    }
}

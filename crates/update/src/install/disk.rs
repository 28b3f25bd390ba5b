//! Every change that an update makes to the disk. They all pass through here, so that a test can
//! stop the update at each one in turn.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, patiently, with_suffix};
use patchswarm_trust::Digest;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::format::OWN_FOLDER;
use crate::{Error, platform};

/// Past this many files and folders, one sync of the file system is quicker than one for each.
const SINGLE_SYNCS_MAX: usize = 64;

/// An install, and the updater's folder inside it.
pub(crate) struct Disk {
    /// Canonical.
    root: PathBuf,
    /// Asked before each change, which its error prevents.
    pub(super) gate: Option<Gate>,
    /// Looks through every process, which a test of thousands of updates has no time for.
    pub(super) find_user: FindUser,
}

type FindUser = fn(&BTreeSet<PathBuf>) -> Option<(PathBuf, String)>;

pub(super) type Gate = Box<dyn Fn(Change, &Path) -> io::Result<()> + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Change {
    Write,
    /// Making, renaming or deleting.
    Name,
    Sync,
    SyncAll,
}

impl Disk {
    pub(crate) fn new(root: &Path) -> Result<Self, Error> {
        Ok(Self {
            root: root.canonicalize().to("read", root)?,
            gate: None,
            find_user: platform::find_user,
        })
    }

    pub(super) fn root(&self) -> &Path {
        &self.root
    }

    /// Where a listed path is.
    pub(super) fn listed(&self, path: &str) -> PathBuf {
        path.split('/').fold(self.root.clone(), |folder, name| folder.join(name))
    }

    /// Whether the way to a listed path leads through folders alone, and through no link.
    pub(super) fn reaches(&self, path: &str) -> bool {
        let mut way = path.match_indices('/').map(|(at, _)| self.listed(&path[..at]));
        way.all(|folder| folder.symlink_metadata().is_ok_and(|found| found.is_dir()))
    }

    pub(crate) fn own(&self, name: &str) -> PathBuf {
        self.root.join(OWN_FOLDER).join(name)
    }

    pub(super) fn stage(&self) -> PathBuf {
        self.own("stage")
    }

    /// Where the new file for a listed path is put together. The names are flat and short, so that
    /// staging needs no folders and meets no limit on a path's length.
    pub(super) fn staged(&self, path: &str) -> PathBuf {
        self.stage().join(&Digest::of(path.as_bytes()).to_string()[..32])
    }

    /// Makes the file if need be, and gives it this length.
    pub(super) fn open(&self, path: &Path, len: u64) -> Result<File, Error> {
        self.change(Change::Write, "write", path, || {
            let file =
                patiently(|| File::options().write(true).create(true).truncate(false).open(path))?;
            let found = file.metadata()?.len();
            if found == 0 {
                files::begin_writing(&file, len);
            }
            if found != len {
                file.set_len(len)?;
            }
            Ok(file)
        })
    }

    pub(super) fn write(
        &self,
        (mut file, path): (&File, &Path),
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Error> {
        self.change(Change::Write, "write", path, || {
            file.seek(SeekFrom::Start(offset)).and_then(|_| file.write_all(bytes))
        })
    }

    pub(super) fn set_executable(&self, path: &Path, executable: bool) -> Result<(), Error> {
        self.change(Change::Write, "change", path, || files::set_executable(path, executable))
    }

    pub(super) fn make_folder(&self, path: &Path) -> Result<(), Error> {
        self.change(Change::Name, "create the folder", path, || fs::create_dir_all(path))
    }

    pub(super) fn make_link(
        &self,
        path: &Path,
        target: &str,
        to_folder: bool,
    ) -> Result<(), Error> {
        let make = || platform::make_link(path, target, to_folder);
        self.change(Change::Name, "create the link", path, make)
    }

    pub(super) fn rename(&self, from: &Path, to: &Path) -> Result<(), Error> {
        files::finish_writing(from);
        self.change(Change::Name, "move a file to", to, || patiently(|| fs::rename(from, to)))
    }

    /// Deletes a file, a link or an empty folder, if there is one.
    pub(super) fn remove(&self, path: &Path) -> Result<(), Error> {
        let Ok(found) = path.symlink_metadata() else { return Ok(()) };
        self.change(Change::Name, "delete", path, || match found.file_type() {
            kind if kind.is_symlink() => platform::remove_link(path),
            kind if kind.is_dir() => fs::remove_dir(path),
            _ => patiently(|| fs::remove_file(path)),
        })
    }

    /// Deletes one of the updater's own folders.
    pub(super) fn remove_own(&self, folder: &Path) -> Result<(), Error> {
        self.change(Change::Name, "delete", folder, || match fs::remove_dir_all(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        })
    }

    /// A file's contents, or the names in a folder.
    pub(super) fn sync(&self, path: &Path) -> Result<(), Error> {
        let sync = if path.is_dir() { platform::sync_folder } else { platform::sync_file };
        self.change(Change::Sync, "sync", path, || sync(path))
    }

    pub(super) fn sync_all(&self, paths: &BTreeSet<PathBuf>) -> Result<(), Error> {
        let at_once = || platform::sync_file_system(&self.root);
        let is_done = paths.len() > SINGLE_SYNCS_MAX
            && self.change(Change::SyncAll, "sync", &self.root, at_once)?;
        paths.iter().filter(|_| !is_done).try_for_each(|path| self.sync(path))
    }

    /// Syncs each folder from the root down to `folder`, so that a power cut leaves a way to it.
    pub(super) fn sync_way_to(&self, folder: &Path) -> Result<(), Error> {
        let way = folder.ancestors().take_while(|folder| folder.starts_with(&self.root));
        way.into_iter().try_for_each(|folder| self.sync(folder))
    }

    /// Replaces one of the updater's notes. After a power cut it is the old one or the new one, and
    /// once this returns it is the new one.
    pub(super) fn keep(&self, name: &str, note: &impl Serialize) -> Result<(), Error> {
        let body = postcard::to_stdvec(note).expect("a note is plain data");
        let (bytes, path) = ([&Digest::of(&body).0[..], &body].concat(), self.own(name));
        let draft = with_suffix(&path, ".new");
        self.write((&self.open(&draft, bytes.len() as u64)?, &draft), 0, &bytes)?;
        self.sync(&draft)?;
        self.rename(&draft, &path)?;
        self.sync_way_to(path.parent().unwrap_or(&self.root))
    }

    /// A note that is damaged counts as absent.
    pub(super) fn recall<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        let bytes = match fs::read(self.own(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.to("read", &self.own(name))?,
        };
        let intact = bytes.split_first_chunk().filter(|(hash, body)| Digest::of(body).0 == **hash);
        Ok(intact.and_then(|(_, body)| postcard::from_bytes(body).ok()))
    }

    fn change<T>(
        &self,
        change: Change,
        action: &'static str,
        path: &Path,
        make: impl FnOnce() -> io::Result<T>,
    ) -> Result<T, Error> {
        let allowed = self.gate.as_ref().map_or(Ok(()), |gate| gate(change, path));
        Ok(allowed.and_then(|()| make()).to(action, path)?)
    }
}

/// What lies past the file's end is left as it was. The caller checks a hash.
pub(super) fn read_at(mut file: &File, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
    file.seek(SeekFrom::Start(offset))?;
    while !buffer.is_empty() {
        match file.read(buffer) {
            Ok(0) => break,
            Ok(count) => buffer = &mut buffer[count..],
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

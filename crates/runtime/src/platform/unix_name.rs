//! One name in one open folder, and what can be done with it. If it is a link, that is not followed.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{self, AtFlags, CWD, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

use super::{Access, Kind};

/// On Linux this takes only the right to enter the folder, as a path does.
#[cfg(target_os = "linux")]
const FOLDER: OFlags = OFlags::PATH.union(OFlags::DIRECTORY);
#[cfg(not(target_os = "linux"))]
const FOLDER: OFlags = OFlags::DIRECTORY;

pub(crate) struct Name {
    /// Without one, `name` is a whole path.
    folder: Option<Arc<File>>,
    name: PathBuf,
}

/// Opens a folder so that names can be found in it, and follows any link on the way.
pub(crate) fn open_root(path: &Path) -> io::Result<File> {
    Ok(fs::openat(CWD, path, FOLDER | OFlags::CLOEXEC, Mode::empty())?.into())
}

impl Name {
    /// `name` is one step.
    pub(crate) fn inside(folder: Arc<File>, name: &OsStr) -> Self {
        Self { folder: Some(folder), name: name.into() }
    }

    /// Links among the folders of `path` are followed.
    pub(crate) fn at_end_of(path: &Path) -> io::Result<Self> {
        Ok(Self { folder: None, name: path.into() })
    }

    pub(crate) fn kind(&self) -> io::Result<Kind> {
        let found = fs::statat(self.folder(), &self.name, AtFlags::SYMLINK_NOFOLLOW)?;
        Ok(match FileType::from_raw_mode(found.st_mode) {
            FileType::RegularFile => Kind::File,
            FileType::Directory => Kind::Folder,
            FileType::Symlink => Kind::Link,
            _ => Kind::Other,
        })
    }

    /// Good for finding names in, and for its metadata. A link gives `NotADirectory`.
    pub(crate) fn open_folder(&self) -> io::Result<File> {
        match self.open_with(FOLDER, 0) {
            Err(Errno::LOOP) => Err(Errno::NOTDIR.into()),
            result => Ok(result?),
        }
    }

    /// Fails on a link, and does not wait for a pipe.
    pub(crate) fn open(&self, access: Access) -> io::Result<File> {
        let new = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL;
        let (flags, mode) = match access {
            Access::Read | Access::Sync => (OFlags::RDONLY, 0),
            Access::Write => (OFlags::RDWR, 0),
            Access::WriteOrCreate => (OFlags::RDWR | OFlags::CREATE, 0o666),
            Access::CreateNew => (new, 0o666),
            Access::CreatePrivate => (new, 0o600),
        };
        Ok(self.open_with(flags | OFlags::NONBLOCK, mode)?)
    }

    /// What to lock for the file or folder at `locked`. Windows makes a file of this name for that.
    pub(crate) fn open_to_lock(&self, locked: &Path) -> io::Result<File> {
        File::open(locked)
    }

    /// The names in this folder.
    pub(crate) fn children(&self) -> io::Result<Vec<OsString>> {
        let mut names = Vec::new();
        for child in Dir::new(self.open_with(OFlags::DIRECTORY, 0)?)? {
            names.push(OsStr::from_bytes(child?.file_name().to_bytes()).to_owned());
        }
        names.retain(|name| name != "." && name != "..");
        Ok(names)
    }

    pub(crate) fn make_folder(&self) -> io::Result<()> {
        Ok(fs::mkdirat(self.folder(), &self.name, Mode::from_raw_mode(0o777))?)
    }

    pub(crate) fn make_link(&self, target: &str, _to_folder: bool) -> io::Result<()> {
        Ok(fs::symlinkat(target, self.folder(), &self.name)?)
    }

    /// Never replaces anything. That is one step, except on the few file systems that have no such call.
    pub(crate) fn move_to(&self, to: &Self) -> io::Result<()> {
        #[cfg(any(target_os = "linux", target_vendor = "apple"))]
        {
            let flags = fs::RenameFlags::NOREPLACE;
            match fs::renameat_with(self.folder(), &self.name, to.folder(), &to.name, flags) {
                Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {}
                result => return Ok(result?),
            }
        }
        match to.kind() {
            Ok(_) => Err(ErrorKind::AlreadyExists.into()),
            Err(error) if error.kind() == ErrorKind::NotFound => self.replace(to),
            Err(error) => Err(error),
        }
    }

    pub(crate) fn replace(&self, to: &Self) -> io::Result<()> {
        Ok(fs::renameat(self.folder(), &self.name, to.folder(), &to.name)?)
    }

    /// Deletes a file or a link, and never a folder.
    pub(crate) fn remove_file(&self) -> io::Result<()> {
        Ok(fs::unlinkat(self.folder(), &self.name, AtFlags::empty())?)
    }

    /// Only an empty one.
    pub(crate) fn remove_folder(&self) -> io::Result<()> {
        Ok(fs::unlinkat(self.folder(), &self.name, AtFlags::REMOVEDIR)?)
    }

    /// Lets whoever may read a file run it, or lets nobody. Returns false if the disk ignores that.
    pub(crate) fn set_executable(&self, executable: bool) -> io::Result<bool> {
        let file = self.open(Access::Read)?;
        let mode = file.metadata()?.mode() & 0o7777;
        let wanted = if executable { mode | (mode & 0o444) >> 2 } else { mode & !0o111 };
        if wanted != mode {
            file.set_permissions(Permissions::from_mode(wanted))?;
        }
        Ok(super::is_executable(&file.metadata()?) == Some(executable))
    }

    fn open_with(&self, flags: OFlags, mode: fs::RawMode) -> Result<File, Errno> {
        let (flags, mode) = (flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::from_raw_mode(mode));
        rustix::io::retry_on_intr(|| fs::openat(self.folder(), &self.name, flags, mode))
            .map(File::from)
    }

    fn folder(&self) -> BorrowedFd<'_> {
        self.folder.as_ref().map_or(CWD, |folder| folder.as_fd())
    }
}

//! Changes a name through its folder, which is held open. So a link that takes the place of a folder
//! on the way redirects nothing, whenever it comes.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{self, AtFlags, CWD, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

/// A name in a folder of the install.
pub(crate) struct Place {
    folder: OwnedFd,
    name: OsString,
}

impl Place {
    /// `path` lies beneath `root`, and is reached through folders alone.
    pub(crate) fn find(root: &Path, path: &Path) -> io::Result<Self> {
        let mut names = path.strip_prefix(root).map_err(io::Error::other)?.iter();
        let name = names.next_back().ok_or(ErrorKind::InvalidInput)?.into();
        let folder = names.try_fold(open_folder(CWD, root.as_os_str())?, open_folder)?;
        Ok(Self { folder, name })
    }

    /// Never replaces anything. That is one step, except on the few file systems that have no such call.
    pub(crate) fn move_to(&self, to: &Self) -> io::Result<()> {
        let Self { folder, name } = self;
        #[cfg(any(target_os = "linux", target_vendor = "apple"))]
        match fs::renameat_with(folder, name, &to.folder, &to.name, fs::RenameFlags::NOREPLACE) {
            Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {}
            result => return Ok(result?),
        }
        match to.kind() {
            Ok(_) => Err(ErrorKind::AlreadyExists.into()),
            Err(Errno::NOENT) => Ok(fs::renameat(folder, name, &to.folder, &to.name)?),
            Err(error) => Err(error.into()),
        }
    }

    pub(crate) fn make_folder(&self) -> io::Result<()> {
        Ok(fs::mkdirat(&self.folder, &self.name, Mode::RWXU | Mode::RWXG | Mode::RWXO)?)
    }

    pub(crate) fn make_link(&self, target: &str, _to_folder: bool) -> io::Result<()> {
        Ok(fs::symlinkat(target, &self.folder, &self.name)?)
    }

    /// Lets whoever may read a file run it, or lets nobody. Returns false if the disk ignores that.
    pub(crate) fn set_executable(&self, executable: bool) -> io::Result<bool> {
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = File::from(fs::openat(&self.folder, &self.name, flags, Mode::empty())?);
        let mode = file.metadata()?.mode() & 0o7777;
        let wanted = if executable { mode | (mode & 0o444) >> 2 } else { mode & !0o111 };
        if wanted != mode {
            file.set_permissions(Permissions::from_mode(wanted))?;
        }
        Ok(patchswarm_runtime::files::is_executable(&file.metadata()?) == Some(executable))
    }

    /// Deletes a file or a link, and never a folder.
    pub(crate) fn remove_file(&self) -> io::Result<()> {
        Ok(fs::unlinkat(&self.folder, &self.name, AtFlags::empty())?)
    }

    /// Only an empty one.
    pub(crate) fn remove_folder(&self) -> io::Result<()> {
        Ok(fs::unlinkat(&self.folder, &self.name, AtFlags::REMOVEDIR)?)
    }

    /// With all that it holds.
    pub(crate) fn remove_all(&self) -> io::Result<()> {
        if self.kind()? != FileType::Directory {
            return self.remove_file();
        }
        let folder = open_folder(&self.folder, &self.name)?;
        let children = Dir::read_from(&folder)?.collect::<Result<Vec<_>, _>>()?;
        let mut inner = Self { folder, name: OsString::new() };
        for child in children {
            inner.name = OsStr::from_bytes(child.file_name().to_bytes()).into();
            if inner.name != "." && inner.name != ".." {
                patchswarm_runtime::files::if_present(inner.remove_all())?;
            }
        }
        self.remove_folder()
    }

    fn kind(&self) -> Result<FileType, Errno> {
        let found = fs::statat(&self.folder, &self.name, AtFlags::SYMLINK_NOFOLLOW)?;
        Ok(FileType::from_raw_mode(found.st_mode))
    }
}

fn open_folder(parent: impl AsFd, name: &OsStr) -> io::Result<OwnedFd> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(fs::openat(parent, name, flags, Mode::empty())?)
}

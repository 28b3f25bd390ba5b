//! `unix_name.rs` says what each function is for.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::windows::ffi::OsStringExt;
use std::os::windows::fs::{FileTypeExt, OpenOptionsExt, symlink_dir, symlink_file};
use std::os::windows::io::AsRawHandle;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use windows_sys::Win32::Storage::FileSystem::{
    FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_DELETE_ON_CLOSE, GetFinalPathNameByHandleW,
};

use super::{Access, Kind};

pub(crate) struct Name(PathBuf);

pub(crate) fn open_root(path: &Path) -> io::Result<File> {
    File::options().access_mode(0).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}

impl Name {
    #[allow(unsafe_code, reason = "the standard library does not wrap this call")]
    pub(crate) fn inside(folder: Arc<File>, name: &OsStr) -> Self {
        let (mut path, handle) = (vec![0; 1 << 15], folder.as_raw_handle());
        // SAFETY: the buffer has the length that the call is told.
        let len = unsafe { GetFinalPathNameByHandleW(handle, path.as_mut_ptr(), 1 << 15, 0) };
        Self(match path.get(..len as usize) {
            None | Some([]) => PathBuf::new(),
            Some(path) => Path::new(&OsString::from_wide(path)).join(name),
        })
    }

    pub(crate) fn at_end_of(path: &Path) -> io::Result<Self> {
        Ok(Self(path.into()))
    }

    pub(crate) fn kind(&self) -> io::Result<Kind> {
        Ok(match self.0.symlink_metadata()? {
            found if found.is_symlink() => Kind::Link,
            found if found.is_dir() => Kind::Folder,
            _ => Kind::File,
        })
    }

    pub(crate) fn open_folder(&self) -> io::Result<File> {
        match self.kind()? {
            Kind::Folder => open_root(&self.0),
            _ => Err(ErrorKind::NotADirectory.into()),
        }
    }

    pub(crate) fn open(&self, access: Access) -> io::Result<File> {
        let (path, mut options) = (&self.0, File::options());
        match access {
            Access::CreateNew => File::create_new(path),
            Access::CreatePrivate => super::windows_access::create_private(path),
            _ if self.kind().is_ok_and(|kind| kind != Kind::File) => Err(ErrorKind::Other.into()),
            Access::Read => File::open(path),
            Access::Sync => super::open_to_sync(path),
            Access::Write | Access::WriteOrCreate => {
                options.read(true).write(true).create(access != Access::Write).open(path)
            }
        }
    }

    /// A folder cannot be locked, and a file's lock would keep out the game and our own other handles.
    pub(crate) fn open_to_lock(&self, _locked: &Path) -> io::Result<File> {
        let mut options = File::options();
        options.write(true).create(true).truncate(false).custom_flags(FILE_FLAG_DELETE_ON_CLOSE);
        options.open(&self.0)
    }

    pub(crate) fn children(&self) -> io::Result<Vec<OsString>> {
        fs::read_dir(&self.0)?.map(|child| Ok(child?.file_name())).collect()
    }

    pub(crate) fn make_folder(&self) -> io::Result<()> {
        fs::create_dir(&self.0)
    }

    /// Needs developer mode or an administrator.
    pub(crate) fn make_link(&self, target: &str, to_folder: bool) -> io::Result<()> {
        let target = target.replace('/', "\\");
        if to_folder { symlink_dir(target, &self.0) } else { symlink_file(target, &self.0) }
    }

    pub(crate) fn move_to(&self, to: &Self) -> io::Result<()> {
        super::rename_new(&self.0, &to.0)
    }

    pub(crate) fn replace(&self, to: &Self) -> io::Result<()> {
        fs::rename(&self.0, &to.0)
    }

    /// A junction, like any link to a folder, is removed as a folder. What it points to stays.
    pub(crate) fn remove_file(&self) -> io::Result<()> {
        match self.0.symlink_metadata()?.file_type().is_symlink_dir() {
            true => fs::remove_dir(&self.0),
            false => fs::remove_file(&self.0),
        }
    }

    pub(crate) fn remove_folder(&self) -> io::Result<()> {
        fs::remove_dir(&self.0)
    }

    pub(crate) fn set_executable(&self, _executable: bool) -> io::Result<bool> {
        Ok(false)
    }
}

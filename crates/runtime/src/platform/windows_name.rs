//! One name in one open folder. `unix_name.rs` says what each function is for.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::windows::fs::{OpenOptionsExt, symlink_dir, symlink_file};
use std::path::Path;
use std::sync::Arc;

use windows_sys::Wdk::Storage::FileSystem::{
    FILE_CREATE, FILE_DELETE_ON_CLOSE, FILE_DIRECTORY_FILE, FILE_NON_DIRECTORY_FILE, FILE_OPEN,
    FILE_OPEN_IF, FILE_OPEN_REPARSE_POINT,
};
use windows_sys::Win32::Storage::FileSystem::{
    DELETE, FILE_FLAG_BACKUP_SEMANTICS, FILE_GENERIC_EXECUTE, FILE_GENERIC_READ,
    FILE_GENERIC_WRITE, FILE_LIST_DIRECTORY, FILE_SHARE_DELETE, FILE_SHARE_READ, FILE_SHARE_WRITE,
    FILE_WRITE_ATTRIBUTES, WRITE_DAC,
};

use super::windows_handles::{self as handles, Opening};
use super::{Access, Kind, windows_access};

const READ_WRITE: u32 = FILE_GENERIC_READ | FILE_GENERIC_WRITE;
const ANYONE: u32 = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE;

const FILE: Opening = Opening {
    access: READ_WRITE,
    sharing: ANYONE,
    disposition: FILE_OPEN,
    options: FILE_NON_DIRECTORY_FILE,
};
const NEW_FILE: Opening = Opening { disposition: FILE_CREATE, ..FILE };
const FOLDER: Opening =
    Opening { access: FILE_GENERIC_EXECUTE, options: FILE_DIRECTORY_FILE, ..FILE };

pub(crate) struct Name {
    folder: Arc<File>,
    name: OsString,
}

pub(crate) fn open_root(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.access_mode(FOLDER.access);
    let folder = options.custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)?;
    if folder.metadata()?.is_dir() { Ok(folder) } else { Err(ErrorKind::NotADirectory.into()) }
}

impl Name {
    pub(crate) fn inside(folder: Arc<File>, name: &OsStr) -> Self {
        Self { folder, name: name.into() }
    }

    /// A drive's root has no name, and an empty one stands for the folder itself.
    pub(crate) fn at_end_of(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let folder = open_root(path.parent().unwrap_or(&path))?;
        Ok(Self::inside(folder.into(), path.file_name().unwrap_or_default()))
    }

    pub(crate) fn kind(&self) -> io::Result<Kind> {
        kind_of(&self.open_itself(0)?)
    }

    pub(crate) fn open_folder(&self) -> io::Result<File> {
        self.open_unless_link(FOLDER)?.ok_or(ErrorKind::NotADirectory.into())
    }

    pub(crate) fn open(&self, access: Access) -> io::Result<File> {
        match access {
            Access::Read => self.open_file(Opening { access: FILE_GENERIC_READ, ..FILE }),
            Access::Sync => self.open_to_sync(),
            Access::Write => self.open_file(FILE),
            Access::WriteOrCreate => self.open_file(Opening { disposition: FILE_OPEN_IF, ..FILE }),
            Access::CreateNew => self.create(NEW_FILE),
            Access::CreatePrivate => {
                // Nobody can open it to read before it has its own list.
                let (access, sharing) = (READ_WRITE | WRITE_DAC, FILE_SHARE_DELETE);
                let file = self.create(Opening { access, sharing, ..NEW_FILE })?;
                windows_access::make_private(&file);
                Ok(file)
            }
        }
    }

    /// A folder cannot be locked, and a file's lock would keep out the game and our own other handles.
    pub(crate) fn open_to_lock(&self, _locked: &Path) -> io::Result<File> {
        self.open_file(passing(Opening { disposition: FILE_OPEN_IF, ..FILE }))
    }

    pub(crate) fn children(&self) -> io::Result<Vec<OsString>> {
        let folder = self.open_unless_link(Opening { access: FILE_LIST_DIRECTORY, ..FOLDER })?;
        handles::names_in(&folder.ok_or(ErrorKind::NotADirectory)?)
    }

    pub(crate) fn make_folder(&self) -> io::Result<()> {
        self.create(Opening { disposition: FILE_CREATE, ..FOLDER }).map(drop)
    }

    /// Needs developer mode or an administrator, and the call takes only a path. But while a file
    /// that nobody may delete is open in a folder, no folder above it can be moved or made a junction.
    pub(crate) fn make_link(&self, target: &str, to_folder: bool) -> io::Result<()> {
        let name = format!("patchswarm-{:016x}.new", rand::random::<u64>());
        let peg = Self::inside(self.folder.clone(), name.as_ref());
        let peg = peg.create(passing(Opening { sharing: 0, ..NEW_FILE }))?;
        let path = handles::path_of(&peg)?.with_file_name(&self.name);
        let target = target.replace('/', "\\");
        if to_folder { symlink_dir(target, path) } else { symlink_file(target, path) }
    }

    pub(crate) fn move_to(&self, to: &Self) -> io::Result<()> {
        handles::rename(&self.open_itself(DELETE)?, &to.folder, &to.name, false)
    }

    pub(crate) fn replace(&self, to: &Self) -> io::Result<()> {
        handles::rename(&self.open_itself(DELETE)?, &to.folder, &to.name, true)
    }

    /// Older systems and FAT delete nothing that has the read-only mark. It is shared by all of a
    /// file's names, so it is cleared only from the last.
    pub(crate) fn remove_file(&self) -> io::Result<()> {
        let file = self.open_itself(DELETE)?;
        let found = file.metadata()?;
        if found.is_dir() {
            return Err(ErrorKind::IsADirectory.into());
        }
        if found.permissions().readonly() && super::marks_of(&file, &found)?.names == 1 {
            set_read_only(&self.open_to_mark()?, false)?;
        }
        handles::delete(&file)
    }

    pub(crate) fn remove_folder(&self) -> io::Result<()> {
        let folder = self.open_itself(DELETE)?;
        match kind_of(&folder)? {
            Kind::Folder => handles::delete(&folder),
            _ => Err(ErrorKind::NotADirectory.into()),
        }
    }

    /// Files here have no such mark.
    pub(crate) fn set_executable(&self, _executable: bool) -> io::Result<bool> {
        Ok(false)
    }

    /// That takes the right to write. A read-only mark is lifted for as long as the opening takes.
    fn open_to_sync(&self) -> io::Result<File> {
        self.open_file(FILE).or_else(|error| {
            let marked = self.open_to_mark()?;
            let found = marked.metadata()?;
            if !found.is_file() || !found.permissions().readonly() {
                return Err(error);
            }
            set_read_only(&marked, false)?;
            let file = self.open_file(FILE);
            set_read_only(&marked, true).and(file)
        })
    }

    /// Wine refuses that right for a read-only file, but then does not ask for it.
    fn open_to_mark(&self) -> io::Result<File> {
        self.open_itself(FILE_WRITE_ATTRIBUTES).or_else(|_| self.open_itself(0))
    }

    /// Whatever has the name, even a link or a folder, gives `AlreadyExists`.
    fn create(&self, opening: Opening) -> io::Result<File> {
        let options = opening.options | FILE_OPEN_REPARSE_POINT;
        handles::open(&self.folder, &self.name, Opening { options, ..opening }).map_err(|error| {
            if self.kind().is_ok() { ErrorKind::AlreadyExists.into() } else { error }
        })
    }

    fn open_file(&self, opening: Opening) -> io::Result<File> {
        match self.open_unless_link(opening) {
            // The system says "access denied", which would pass for a file that somebody holds.
            Err(_) if self.kind().is_ok_and(|kind| kind == Kind::Folder) => {
                Err(ErrorKind::IsADirectory.into())
            }
            opened => opened?.ok_or_else(|| io::Error::other("it is a link")),
        }
    }

    fn open_unless_link(&self, opening: Opening) -> io::Result<Option<File>> {
        match handles::open(&self.folder, &self.name, opening) {
            Ok(file) => Ok((kind_of(&file)? != Kind::Link).then_some(file)),
            Err(_) if self.kind().is_ok_and(|kind| kind == Kind::Link) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// A file, a folder or a link. Not for reading, which would give the raw bytes of a compressed
    /// or a cloud file.
    fn open_itself(&self, access: u32) -> io::Result<File> {
        let opening = Opening { access, options: FILE_OPEN_REPARSE_POINT, ..FILE };
        handles::open(&self.folder, &self.name, opening)
    }
}

/// For a file that goes when it is closed.
fn passing(opening: Opening) -> Opening {
    let (access, options) = (opening.access | DELETE, opening.options | FILE_DELETE_ON_CLOSE);
    Opening { access, options, ..opening }
}

fn kind_of(file: &File) -> io::Result<Kind> {
    Ok(match file.metadata()?.file_type() {
        kind if kind.is_symlink() => Kind::Link,
        kind if kind.is_dir() => Kind::Folder,
        _ => Kind::File,
    })
}

fn set_read_only(file: &File, read_only: bool) -> io::Result<()> {
    let mut permissions = file.metadata()?.permissions();
    permissions.set_readonly(read_only);
    file.set_permissions(permissions)
}

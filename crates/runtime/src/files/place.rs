//! A path whose changes all go through folders that are held open. So a link that takes the place of
//! a folder on the way redirects nothing, whenever it comes.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Deref;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use super::{folder_of, if_present, patiently};
use crate::paths::with_suffix;
use crate::platform::{self, Access, Kind, Name};

/// A path in two parts. The first is the user's own choice, and may lead through links. In the rest
/// no link is followed. Of a place that is made [from](From) a path, the rest is the last name.
///
/// It reads as the whole path, for messages and for looking. Change nothing by that path.
#[derive(Clone, Debug)]
pub struct Place {
    path: PathBuf,
    /// The folder where the first part led when it was opened. Otherwise it is followed each time.
    root: Option<Arc<File>>,
    /// How many names the rest has.
    depth: usize,
}

impl Place {
    /// Opens a folder that the user has named, and holds it for all that is joined to it.
    pub fn root(folder: &Path) -> io::Result<Self> {
        let opened = if folder.as_os_str().is_empty() { Path::new(".") } else { folder };
        let root = Some(Arc::new(platform::open_root(opened)?));
        Ok(Self { path: folder.into(), root, depth: 0 })
    }

    /// A folder that the user has named, and that need not be there. For reading.
    pub(crate) fn named_folder(folder: &Path) -> Self {
        Self { path: folder.into(), root: None, depth: 0 }
    }

    /// `path` beneath this folder if it lies there, and otherwise as the user's own choice.
    pub fn find(&self, path: &Path) -> Self {
        match path.strip_prefix(&self.path) {
            Ok(rest) if rest.components().all(|step| matches!(step, Component::Normal(_))) => {
                self.join(rest)
            }
            _ => path.into(),
        }
    }

    /// `rest` is made of plain names. With anything else, such as `..`, every use fails.
    pub fn join(&self, rest: impl AsRef<Path>) -> Self {
        let mut place = self.clone();
        // Name by name, since Windows' long paths do not take `/`.
        for step in rest.as_ref().components().filter(|step| *step != Component::CurDir) {
            place.path.push(if let Component::Normal(name) = step { name } else { "..".as_ref() });
            place.depth += 1;
        }
        place
    }

    /// A neighbour, whose name is this one's and then `suffix`.
    pub fn with_suffix(&self, suffix: &str) -> Self {
        let path = with_suffix(&self.path, suffix);
        if self.depth == 0 { path.into() } else { Self { path, ..self.clone() } }
    }

    /// A neighbour of this name.
    pub fn with_name(&self, name: impl AsRef<OsStr>) -> Self {
        let path = self.path.with_file_name(name);
        if self.depth == 0 { path.into() } else { Self { path, ..self.clone() } }
    }

    /// The folder that holds it, unless that is part of the user's choice.
    pub(super) fn guarded_folder(&self) -> Option<Self> {
        let path = self.path.parent().filter(|_| self.depth > 1)?.into();
        Some(Self { path, root: self.root.clone(), depth: self.depth - 1 })
    }

    /// The folder that the user has named, unless that is held open.
    pub(crate) fn loose_folder(&self) -> Option<&Path> {
        (self.root.is_none() && self.depth == 1).then(|| folder_of(&self.path))
    }

    /// The same place, with its folder held open from now on.
    pub fn pinned(&self) -> io::Result<Self> {
        match (self.guarded_folder(), self.loose_folder()) {
            (Some(folder), _) => Ok(Self { path: self.path.clone(), depth: 1, ..folder.hold()? }),
            (_, Some(folder)) if self.path.file_name().is_some() => {
                Ok(Self { root: Self::root(folder)?.root, ..self.clone() })
            }
            _ => Ok(self.clone()),
        }
    }

    /// Opens this folder, and holds it for all that is joined to it, wherever it is moved.
    pub fn hold(&self) -> io::Result<Self> {
        Ok(Self { path: self.path.clone(), root: Some(self.folder()?), depth: 0 })
    }

    /// A folder that is held has been moved to `path`.
    pub(crate) fn moved_to(&mut self, path: &Path) {
        self.path = path.into();
    }

    /// This folder, opened so as to tell what it is, but not to be read or synced.
    pub fn folder(&self) -> io::Result<Arc<File>> {
        match &self.root {
            Some(root) if self.depth == 0 => Ok(root.clone()),
            _ => self.name()?.open_folder().map(Arc::new),
        }
    }

    /// What is there. A link on the way gives `NotADirectory`.
    pub fn kind(&self) -> io::Result<Kind> {
        if self.depth == 0 { Ok(Kind::Folder) } else { self.name()?.kind() }
    }

    /// Opens a plain file, and refuses a link, a pipe or a device in its place. It never truncates.
    pub fn open(&self, access: Access) -> io::Result<File> {
        let name = self.name()?;
        let is_other = || name.kind().is_ok_and(|kind| kind != Kind::File);
        match patiently(|| name.open(access)) {
            Ok(file) if file.metadata()?.is_file() => Ok(file),
            Err(error) if error.kind() == ErrorKind::AlreadyExists || !is_other() => Err(error),
            _ => Err(io::Error::other("it is a link or something else that is not a plain file")),
        }
    }

    /// The same, but it does not wait for another program to let go of it.
    pub fn open_at_once(&self, access: Access) -> io::Result<File> {
        self.name()?.open(access)
    }

    /// What to lock for the file or folder at `locked`. Where that cannot be itself, it is a file here.
    pub(crate) fn open_to_lock(&self, locked: &Path) -> io::Result<File> {
        self.name()?.open_to_lock(locked)
    }

    /// Fails if anything is there.
    pub fn make_folder(&self) -> io::Result<()> {
        self.name()?.make_folder()
    }

    /// `target` has `/` between its names.
    pub fn make_link(&self, target: &str, to_folder: bool) -> io::Result<()> {
        self.name()?.make_link(target, to_folder)
    }

    /// Renames a file, a link or a folder, but fails with `AlreadyExists` if anything is at `to`.
    pub fn move_to(&self, to: &Self) -> io::Result<()> {
        let (from, to) = (self.name()?, to.name()?);
        patiently(|| from.move_to(&to))
    }

    /// Renames a file, in place of any that is at `to`.
    pub fn replace(&self, to: &Self) -> io::Result<()> {
        let (from, to) = (self.name()?, to.name()?);
        patiently(|| from.replace(&to))
    }

    /// Lets whoever may read a file run it, or lets nobody. Returns false if the disk ignores that.
    pub fn set_executable(&self, executable: bool) -> io::Result<bool> {
        self.name()?.set_executable(executable)
    }

    /// Deletes a file or a link, and never a folder.
    pub fn remove_file(&self) -> io::Result<()> {
        let name = self.name()?;
        patiently(|| name.remove_file())
    }

    /// Only an empty one.
    pub fn remove_folder(&self) -> io::Result<()> {
        self.name()?.remove_folder()
    }

    /// With all that it holds.
    pub fn remove_all(&self) -> io::Result<()> {
        if self.kind()? != Kind::Folder {
            return self.remove_file();
        }
        let folder = self.hold()?;
        for child in self.children()? {
            if_present(folder.join(child).remove_all())?;
        }
        drop(folder);
        self.remove_folder()
    }

    /// The names in a folder that is not itself [held](Self::hold).
    pub fn children(&self) -> io::Result<Vec<OsString>> {
        self.name()?.children()
    }

    fn name(&self) -> io::Result<Name> {
        let mut first = self.path.components();
        let mut rest: Vec<_> = first.by_ref().rev().take(self.depth).collect();
        let plain = |step| match step {
            Some(Component::Normal(name)) => Ok(name),
            _ => Err(io::Error::from(ErrorKind::InvalidInput)),
        };
        let top = rest.pop();
        let mut name = match (&self.root, top) {
            (None, Some(top)) => Name::at_end_of(&first.as_path().join(top))?,
            (Some(root), _) => Name::inside(root.clone(), plain(top)?),
            (None, None) => return Err(ErrorKind::InvalidInput.into()),
        };
        while let Some(step) = rest.pop() {
            name = Name::inside(name.open_folder()?.into(), plain(Some(step))?);
        }
        Ok(name)
    }
}

impl Deref for Place {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

impl From<PathBuf> for Place {
    fn from(path: PathBuf) -> Self {
        // With a last `/`, even a look would follow a link.
        Self { path: path.components().collect(), root: None, depth: 1 }
    }
}

impl<P: AsRef<Path> + ?Sized> From<&P> for Place {
    fn from(path: &P) -> Self {
        path.as_ref().to_owned().into()
    }
}

impl From<&Place> for Place {
    fn from(place: &Place) -> Self {
        place.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    #[cfg(unix)]
    fn a_link_on_the_way_redirects_no_change() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        fs::create_dir_all(path("papers/inner/empty")).unwrap();
        fs::write(path("papers/inner/file"), "").unwrap();
        std::os::unix::fs::symlink("papers", path("link")).unwrap();
        let root = Place::root(folder.path()).unwrap();
        let [file, empty, new] =
            ["file", "empty", "new"].map(|it| root.join("link/inner").join(it));
        let outcomes = [
            new.open(Access::WriteOrCreate).map(drop),
            new.make_folder(),
            new.make_link("file", false),
            file.open(Access::Write).map(drop),
            file.set_executable(true).map(drop),
            file.move_to(&root.join("moved")),
            root.join("papers/inner/file").replace(&new),
            file.remove_file(),
            empty.remove_folder(),
            empty.remove_all(),
        ];
        assert_eq!(outcomes.map(|it| it.unwrap_err().kind()), [ErrorKind::NotADirectory; 10]);
        root.join("link").remove_all().unwrap();
        assert!(path("papers/inner/file").exists());
    }

    #[test]
    fn a_folder_that_is_held_is_followed_wherever_it_is_moved() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        fs::create_dir(path("first")).unwrap();
        let held = Place::from(path("first")).hold().unwrap();
        fs::rename(path("first"), path("second")).unwrap();
        fs::create_dir(path("first")).unwrap();
        held.find(&path("first/inner")).make_folder().unwrap();
        assert!(path("second/inner").exists() && !path("first/inner").exists());
    }

    #[test]
    fn nothing_that_is_joined_leads_out() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("root")).unwrap();
        let root = Place::root(&folder.path().join("root")).unwrap();
        for rest in [Path::new("../new"), &folder.path().join("new")] {
            assert!(root.join(rest).make_folder().is_err());
        }
    }
}

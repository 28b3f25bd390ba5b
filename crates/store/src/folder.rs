//! A store that is a folder, which may be on a share.

mod modes;
mod turn;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use patchswarm_runtime::Code;
use patchswarm_runtime::files::{self, FileContext, Readers};

use crate::{Backend, Error, FILE_LEN_MAX, Polled, ServiceSettings, Store, Stored, Version};

/// Tells a store from the empty mount point of a share that has gone. Only [`Folder::create`] writes it.
const MARKER: &str = "patchswarm.marker";
const MARKER_TEXT: &str = "This folder is a patchswarm store. Keep this file with it.\n";

/// The lock of 8d381e4a, whose stores have no marker.
const EARLIER_LOCK: &str = ".lock";

/// Any of these shows that the store is there. The last ones are for such an earlier store that was restored in part.
const SIGNS: [&str; 6] = [
    MARKER,
    EARLIER_LOCK,
    Store::LEDGER,
    "objects.statement",
    ServiceSettings::RULES,
    ServiceSettings::MARK,
];

/// A failed sync may have dropped the write for good, so the file is written anew, this many times at most.
const REWRITES_MAX: usize = 2;

#[derive(Debug)]
pub(crate) struct Folder {
    root: PathBuf,
}

impl Folder {
    /// The share may be mounted later. Every call checks that.
    pub(crate) fn at(root: &Path) -> Self {
        Self { root: root.into() }
    }

    /// Makes the folder if it is missing, and marks it as a store.
    pub(crate) fn create(root: &Path) -> Result<(), Error> {
        create_public(root)?;
        Self::at(root).write_whole(&root.join(MARKER), MARKER_TEXT.as_bytes())
    }

    /// A share that has gone must not pass for an empty store, or be made again on the local disk.
    fn ensure_mounted(&self) -> Result<(), Error> {
        for sign in SIGNS {
            if files::exists(&self.root.join(sign))? {
                return Ok(());
            }
        }
        Err(Error::NoFolder(self.root.clone()))
    }

    fn path(&self, name: &str) -> PathBuf {
        name.split('/').fold(self.root.clone(), |path, part| path.join(part))
    }

    /// `None` only if the store is there and lacks the path. The share may have come back since the first look.
    fn if_present<T>(
        &self,
        (verb, path): (&'static str, &Path),
        look: impl Fn(&Path) -> io::Result<T>,
    ) -> Result<Option<T>, Error> {
        let look = || Ok(files::if_present(files::patiently(|| look(path))).to(verb, path)?);
        match look()? {
            None => self.ensure_mounted().and_then(|()| look()),
            found => Ok(found),
        }
    }

    fn open_file(&self, name: &str) -> Result<Option<File>, Error> {
        let path = self.path(name);
        let Some(file) = self.if_present(("read", &path), |it| File::open(it))? else {
            return Ok(None);
        };
        match file.metadata().to("read", &path)?.len() > FILE_LEN_MAX {
            true => Err(Error::TooLong(path.display().to_string())),
            false => Ok(Some(file)),
        }
    }

    /// Makes the folder for a file that is about to be written.
    fn prepare(&self, name: &str) -> Result<PathBuf, Error> {
        self.ensure_mounted()?;
        let path = self.path(name);
        create_public(folder_of(&path)).map_err(|it| explain(&path, it)).map(|()| path)
    }

    /// Each writer has a draft of its own.
    fn write_whole(&self, path: &Path, bytes: &[u8]) -> Result<(), Error> {
        let draft = files::with_suffix(path, &format!(".{:016x}.new", rand::random::<u64>()));
        let written = files::write_synced(&*draft, bytes, Readers::Everyone)
            .and_then(|()| files::patiently(|| fs::rename(&draft, path)))
            .inspect_err(|_| _ = fs::remove_file(&draft));
        written.to("write", path).map_err(|it| explain(path, it.into()))?;
        sync_folder(folder_of(path))
    }

    fn swap_unsynced(
        &self,
        name: &str,
        expected: Option<&Bytes>,
        bytes: &[u8],
    ) -> Result<bool, Error> {
        let is_as_expected = || match expected {
            Some(expected) => Ok(self.recognise(name, expected)?.is_some()),
            None => Ok(self.open_file(name)?.is_none()),
        };
        let path = self.prepare(name)?;
        turn::swap(&path, bytes, is_as_expected).map_err(|it| explain(&path, it))
    }
}

impl Backend for Folder {
    fn read_if_changed(&self, name: &str, known: Option<&Version>) -> Result<Polled, Error> {
        if let Some(known) = known
            && self.recognise(name, &known.0)?.is_some()
        {
            return Ok(Polled::Unchanged);
        }
        let stored = |bytes: Bytes| Stored { version: Version(bytes.clone()), bytes };
        Ok(self.read_large(name)?.map_or(Polled::Missing, |it| Polled::Changed(stored(it.into()))))
    }

    fn read_large(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let read = |file| files::read_at_most(file, FILE_LEN_MAX).to("read", &self.path(name));
        Ok(self.open_file(name)?.map(read).transpose()?)
    }

    fn len_of(&self, name: &str) -> Result<Option<u64>, Error> {
        Ok(self.if_present(("read", &self.path(name)), Path::metadata)?.map(|it| it.len()))
    }

    fn recognise(&self, name: &str, expected: &Bytes) -> Result<Option<Version>, Error> {
        let Some(file) = self.open_file(name)? else { return Ok(None) };
        let is_it = files::holds(file, expected).to("read", &self.path(name))?;
        Ok(is_it.then(|| Version(expected.clone())))
    }

    fn swap(
        &self,
        name: &str,
        expected: Option<&Version>,
        bytes: Bytes,
    ) -> Result<Option<Version>, Error> {
        if !self.swap_unsynced(name, expected.map(|it| &it.0), &bytes)? {
            return Ok(None);
        }
        let path = self.path(name);
        let mut synced = sync_folder(folder_of(&path));
        for _ in 0..REWRITES_MAX {
            if synced.is_err() && matches!(self.swap_unsynced(name, Some(&bytes), &bytes), Ok(true))
            {
                synced = sync_folder(folder_of(&path));
            }
        }
        synced.map(|()| Some(Version(bytes)))
    }

    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        self.write_whole(&self.prepare(name)?, &bytes)?;
        // The share may have gone just before the write.
        self.ensure_mounted()
    }

    fn delete(&self, name: &str) -> Result<(), Error> {
        let path = self.path(name);
        self.if_present(("delete", &path), |it| fs::remove_file(it))?;
        // As in a bucket, an empty folder is gone. Those at the top stay, since others are about to write there.
        let inner = path.ancestors().skip(1).take(name.matches('/').count().saturating_sub(1));
        inner.map_while(|it| fs::remove_dir(it).ok()).for_each(drop);
        Ok(())
    }

    fn children(&self, folder: &str) -> Result<Vec<String>, Error> {
        // An empty mount point can be listed.
        self.ensure_mounted()?;
        let list = |it: &Path| it.read_dir()?.map(|it| Ok(it?.file_name())).collect();
        let names: Option<Vec<_>> = self.if_present(("read", &self.path(folder)), list)?;
        let names = names.into_iter().flatten().filter_map(|it| it.into_string().ok());
        Ok(names.filter(|it| ![MARKER, EARLIER_LOCK, turn::SWAPS].contains(&&**it)).collect())
    }

    /// No link is followed, since it may lead out of the store.
    fn files_under(&self, folder: &str) -> Result<Vec<(String, u64)>, Error> {
        let (mut found, mut folders) = (Vec::new(), vec![folder.to_owned()]);
        while let Some(folder) = folders.pop() {
            for name in self.children(&folder)?.iter().map(|it| format!("{folder}/{it}")) {
                match self.if_present(("read", &self.path(&name)), Path::symlink_metadata)? {
                    Some(it) if it.is_dir() => folders.push(name),
                    Some(it) if it.is_file() => found.push((name, it.len())),
                    _ => {}
                }
            }
        }
        Ok(found)
    }

    /// A file's content was synced before it got its name.
    fn take_over(&self, names: &[&str]) -> Result<(), Error> {
        let paths = Vec::from_iter(names.iter().map(|it| self.path(it)));
        let inside = |it: &&Path| it.starts_with(&self.root);
        let folders = paths.iter().flat_map(|it| it.ancestors().skip(1).take_while(inside));
        std::collections::BTreeSet::from_iter(folders).into_iter().try_for_each(sync_folder)
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn sync_folder(folder: &Path) -> Result<(), Error> {
    files::sync_folder(folder).map_err(|reason| Error::Unsynced { folder: folder.into(), reason })
}

fn explain(path: &Path, error: Error) -> Error {
    match error.code() {
        Code::NoSpace => {
            Error::Full { file: path.display().to_string(), reason: "its disk is full".into() }
        }
        _ => error,
    }
}

/// Makes a folder and its missing parents, which a web server may enter whatever the umask.
fn create_public(folder: &Path) -> Result<(), Error> {
    let mut missing = Vec::new();
    for folder in folder.ancestors().take_while(|it| !it.as_os_str().is_empty()) {
        if files::exists(folder)? {
            break;
        }
        missing.push(folder);
    }
    files::create_folder(folder)?;
    missing.into_iter().for_each(modes::let_all_enter);
    Ok(())
}

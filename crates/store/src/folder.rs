//! A store that is a folder. A swap is a comparison and a rename under one lock.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use patchswarm_runtime::Code;
use patchswarm_runtime::files::{self, FileContext, Lock, Readers};

use crate::{Backend, Error, FILE_LEN_MAX, Polled, Stored, Version};

/// A file, since a network file system may lock a folder on one machine only.
const LOCK: &str = ".lock";

/// A swap holds the lock for two syncs, so whoever holds it this long is paused or stuck.
const LOCK_WAIT_MAX: Duration = Duration::from_secs(60);
const LOCK_POLL: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub(crate) struct Folder {
    root: PathBuf,
}

impl Folder {
    pub(crate) fn open(root: &Path) -> Result<Self, Error> {
        let folder = Self { root: root.into() };
        folder.ensure_mounted().map(|()| folder)
    }

    /// A share that has gone must not pass for an empty store, or be made again on the local disk.
    fn ensure_mounted(&self) -> Result<(), Error> {
        let is_there = files::is_folder(&self.root)?;
        is_there.then_some(()).ok_or_else(|| Error::NoFolder(self.root.clone()))
    }

    fn path(&self, name: &str) -> PathBuf {
        name.split('/').fold(self.root.clone(), |path, part| path.join(part))
    }

    fn open_file(&self, name: &str) -> Result<Option<File>, Error> {
        let path = self.path(name);
        let opened = files::if_present(files::patiently(|| File::open(&path)));
        let Some(file) = opened.to("read", &path)? else {
            return self.ensure_mounted().map(|()| None);
        };
        match file.metadata().to("read", &path)?.len() > FILE_LEN_MAX {
            true => Err(Error::TooLong(path.display().to_string())),
            false => Ok(Some(file)),
        }
    }

    fn lock(&self) -> Result<Lock, Error> {
        let (path, began) = (self.root.join(LOCK), Instant::now());
        loop {
            match Lock::take(&path)? {
                Some(lock) => return Ok(lock),
                None if began.elapsed() > LOCK_WAIT_MAX => return Err(Error::Locked(path)),
                None => std::thread::sleep(LOCK_POLL),
            }
        }
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        self.ensure_mounted()?;
        let path = self.path(name);
        create_public(&path.with_file_name(""))?;
        files::write_durably(&path, bytes, Readers::Everyone).map_err(|error| {
            // On a full disk the draft has taken the last of the room.
            fs::remove_file(files::with_suffix(&path, ".new")).ok();
            match error.code() {
                Code::NoSpace => Error::Full {
                    file: path.display().to_string(),
                    reason: "its disk is full".into(),
                },
                _ => error.into(),
            }
        })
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
        let path = self.path(name);
        Ok(files::if_present(path.metadata()).to("read", &path)?.map(|it| it.len()))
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
        self.ensure_mounted()?;
        let _lock = self.lock()?;
        let is_as_expected = match expected {
            Some(expected) => self.recognise(name, &expected.0)?.is_some(),
            None => self.open_file(name)?.is_none(),
        };
        is_as_expected.then(|| self.write(name, &bytes).map(|()| Version(bytes))).transpose()
    }

    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        // Two writers of one name would share its draft. An object lies in the folder of one push.
        self.ensure_mounted()?;
        let _lock = (!name.starts_with("objects/")).then(|| self.lock()).transpose()?;
        self.write(name, &bytes)
    }

    fn delete(&self, name: &str) -> Result<(), Error> {
        let path = self.path(name);
        files::if_present(files::patiently(|| fs::remove_file(&path))).to("delete", &path)?;
        // As in a bucket, an empty folder is gone. Those at the top stay, since others are about to write there.
        let inner = path.ancestors().skip(1).take(name.matches('/').count().saturating_sub(1));
        inner.map_while(|it| fs::remove_dir(it).ok()).for_each(drop);
        Ok(())
    }

    fn children(&self, folder: &str) -> Result<Vec<String>, Error> {
        let path = self.path(folder);
        if !files::is_folder(&path)? {
            return self.ensure_mounted().map(|()| Vec::new());
        }
        let name = |path: &PathBuf| Some(path.file_name()?.to_str()?.to_owned());
        Ok(files::children(&path)?.iter().filter_map(name).filter(|it| it != LOCK).collect())
    }

    /// No link is followed, since it may lead out of the store.
    fn files_under(&self, folder: &str) -> Result<Vec<(String, u64)>, Error> {
        let (mut found, mut folders) = (Vec::new(), vec![folder.to_owned()]);
        while let Some(folder) = folders.pop() {
            for name in self.children(&folder)?.iter().map(|it| format!("{folder}/{it}")) {
                let path = self.path(&name);
                match files::if_present(path.symlink_metadata()).to("read", &path)? {
                    Some(it) if it.is_dir() => folders.push(name),
                    Some(it) if it.is_file() => found.push((name, it.len())),
                    _ => {}
                }
            }
        }
        Ok(found)
    }
}

/// Makes a folder and its missing parents, which a web server may enter whatever the umask.
pub(crate) fn create_public(folder: &Path) -> Result<(), Error> {
    let is_missing = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
    let missing = Vec::from_iter(folder.ancestors().take_while(is_missing));
    files::create_folder(folder)?;
    missing.into_iter().for_each(let_all_enter);
    Ok(())
}

#[cfg(unix)]
fn let_all_enter(folder: &Path) {
    use std::os::unix::fs::PermissionsExt;

    // Some file systems have no modes, and another user may have made the folder meanwhile.
    if let Ok(found) = folder.metadata() {
        fs::set_permissions(folder, PermissionsExt::from_mode(found.permissions().mode() | 0o555))
            .ok();
    }
}

#[cfg(not(unix))]
fn let_all_enter(_: &Path) {}

//! Which folders a command reads and writes: its keys', those on its command line, and those in the note.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use patchswarm_runtime::files::{self, FileContext, Lock};
use patchswarm_store::Noted;
use patchswarm_update::Release;

use super::note;
use crate::paths::{PUBLIC, folder_of, has_keys, real_path, unless_forbidden};
use crate::site::RELEASES;
use crate::{Error, OutOfReach, import};

/// How many of the latest `--out` folders are kept up to date. An older one still is when a command names it.
const OUTS_MAX: usize = 32;

const LOCK_RETRY: Duration = Duration::from_millis(20);

pub(crate) struct FolderList {
    pub(super) folders: Vec<Folder>,
    /// Noted folders that are absent or cannot be read, as on a share that is not mounted.
    pub(super) out_of_reach: Vec<OutOfReach>,
    /// The folders, in reach or not, in which releases have been promoted.
    sites: BTreeSet<PathBuf>,
    /// Those of them that were [missing](Noted::is_a_missing_site) when the command began.
    pub(super) missing_sites: Vec<OutOfReach>,
    locks: Vec<Lock>,
    /// A site's folder that has been made for the command.
    made: Option<PathBuf>,
}

pub(super) struct Folder {
    /// As the command line spells it, if that names it.
    pub(super) path: PathBuf,
    real: PathBuf,
    pub(super) role: Role,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// Holds a key that the command was given.
    Keys,
    /// Holds a file that the command line names.
    Named,
    Noted,
}

impl FolderList {
    /// `named` are manifests and channels. A URL or a pipe among them, or among the keys, has no folder.
    pub(crate) fn find(key_files: &[&Path], named: &[&Path]) -> Result<Self, Error> {
        let (folders, out_of_reach, sites, missing_sites, locks, made) = Default::default();
        let mut list = Self { folders, out_of_reach, sites, missing_sites, locks, made };
        for file in key_files {
            for file in with_its_target(file)? {
                list.add(folder_of(&file), Role::Keys)?;
            }
        }
        for file in named {
            list.add_named(file)?;
        }
        list.add_noted().map(|()| list)
    }

    /// Starts from folders of keys, for a command that changes no ledger.
    pub(crate) fn around(key_folders: &[&Path], named: &[&Path]) -> Result<Self, Error> {
        let mut list = Self::find(&[], &[])?;
        key_folders.iter().try_for_each(|it| list.add(it.join("."), Role::Keys))?;
        named.iter().try_for_each(|it| list.add_named(it))?;
        list.add_noted().map(|()| list)
    }

    fn add_named(&mut self, file: &Path) -> Result<(), Error> {
        for file in with_its_target(file)? {
            self.add(home_of(&file)?, Role::Named)?;
        }
        Ok(())
    }

    /// Adds the folder in which a channel is to be written, and makes it if need be.
    pub(crate) fn add_site(&mut self, folder: &Path) -> Result<(), Error> {
        if !files::exists(folder)? {
            crate::site::create(folder)?;
            self.made = Some(folder.into());
        }
        self.sites.extend(real_path(folder)?);
        self.add(folder.into(), Role::Named)
    }

    fn add(&mut self, path: PathBuf, role: Role) -> Result<(), Error> {
        let Some(real) =
            files::if_present(path.canonicalize()).to("read", &path).or_else(|error| {
                // A folder above the working one may be closed to this user.
                unless_forbidden::<()>(Err(error)).map(|()| std::path::absolute(&path).ok())
            })?
        else {
            return Ok(());
        };
        self.out_of_reach.retain(|it| it.folder != real);
        match self.folders.iter_mut().find(|it| it.real == real) {
            Some(known) if known.role == Role::Noted && role != Role::Noted => {
                *known = Folder { path, real, role };
            }
            Some(_) => {}
            None => self.folders.push(Folder { path, real, role }),
        }
        Ok(())
    }

    /// Each release's `--out` has its own copy of the key, so a noted one's note counts too.
    fn add_noted(&mut self) -> Result<(), Error> {
        let has = |it: &Path, name| files::is_folder(&it.join(name)).ok();
        let is_an_out =
            |it: &Path| (has(it, PUBLIC), has(it, RELEASES)) == (Some(true), Some(false));
        let (mut next, mut outs) =
            (0, self.folders.iter().filter(|it| is_an_out(&it.real)).count());
        while let Some(Folder { path, role, .. }) = self.folders.get(next) {
            let (path, role) = (path.clone(), *role);
            next += 1;
            let noted = match (noted_in(&path, role), role) {
                (Err(_), Role::Noted) => continue,
                (read, _) => read?,
            };
            for noted in noted {
                self.note_site(&noted, &path);
                let folder = noted.folder;
                match folder.canonicalize() {
                    Ok(real) if self.folders.iter().any(|it| it.real == real) => {}
                    Ok(real) => {
                        let is_an_out = is_an_out(&real);
                        outs += usize::from(is_an_out);
                        if !is_an_out || outs <= OUTS_MAX {
                            self.folders.push(Folder {
                                path: real.clone(),
                                real,
                                role: Role::Noted,
                            });
                        }
                    }
                    Err(_) if self.out_of_reach.iter().any(|it| it.folder == folder) => {}
                    Err(_) => {
                        self.out_of_reach.push(OutOfReach { folder, note: note::path_in(&path) })
                    }
                }
            }
        }
        Ok(())
    }

    fn note_site(&mut self, noted: &Noted, keys: &Path) {
        let folder = noted.folder.canonicalize().unwrap_or_else(|_| noted.folder.clone());
        if noted.is_site && self.sites.insert(folder.clone()) && noted.is_a_missing_site() {
            self.missing_sites.push(OutOfReach { folder, note: note::path_in(keys) });
        }
    }

    /// Waits so long for other commands that use any of the folders. Returns one that is still in use.
    ///
    /// A folder that cannot be locked, such as a read-only one, is passed over: a swap still compares every copy.
    pub(crate) fn lock(&mut self, patience: Duration) -> Option<PathBuf> {
        let (began, mut in_use) = (Instant::now(), None);
        // In one order, so that no two commands wait for each other.
        for folder in BTreeSet::from_iter(self.folders.iter().map(|it| &it.real)) {
            loop {
                match Lock::on_folder(folder) {
                    Ok(None) if began.elapsed() < patience => std::thread::sleep(LOCK_RETRY),
                    Ok(None) => break in_use = Some(folder.clone()),
                    Ok(Some(lock)) => break self.locks.push(lock),
                    Err(_) => break,
                }
            }
        }
        // The command that held a lock may have noted more folders.
        if let Err(error) = self.add_noted() {
            tracing::info!(%error, "the notes could not be read again");
        }
        in_use
    }

    /// Every folder in reach, the keys' first.
    pub(crate) fn paths(&self) -> Vec<PathBuf> {
        self.folders.iter().map(|it| it.path.clone()).collect()
    }

    /// Lists all the folders in the note in `folder`.
    pub(crate) fn write_note(&self, folder: &Path) -> Result<(), patchswarm_runtime::Error> {
        let in_reach = self.folders.iter().map(|it| &it.real);
        let own = note::path_in(folder).canonicalize().ok();
        // A folder that is gone stays in the one note that lists it, so that deleting one line gives it up.
        let gone = self.out_of_reach.iter().filter(|it| it.note.canonicalize().ok() == own);
        let noted = |it: &PathBuf| Noted { folder: it.clone(), is_site: self.sites.contains(it) };
        note::write(folder, in_reach.chain(gone.map(|it| &it.folder)).map(noted))
    }
}

impl Drop for FolderList {
    /// A command that has failed leaves no empty site.
    fn drop(&mut self) {
        self.locks.clear();
        self.made.iter().for_each(|folder| drop(std::fs::remove_dir(folder)));
    }
}

/// Whether a folder is one of the studio's own, with keys, and no site that an uploader has dressed up as one.
pub(super) fn is_private(folder: &Path) -> Result<bool, patchswarm_runtime::Error> {
    Ok(has_keys(folder)? && !files::is_folder(&folder.join(RELEASES))?)
}

/// Whoever can upload to a site could plant a note there, so only a folder of keys has one.
fn noted_in(folder: &Path, role: Role) -> Result<Vec<Noted>, patchswarm_runtime::Error> {
    if role != Role::Keys && !is_private(folder)? {
        return Ok(Vec::new());
    }
    match unless_forbidden(note::read(folder))? {
        Some(noted) => Ok(noted),
        None if role == Role::Noted => Ok(Vec::new()),
        None => import::folders(folder),
    }
}

/// A file and, if it is a link, the file to which that leads. Nothing for a URL, a pipe or an absent file.
fn with_its_target(file: &Path) -> Result<Vec<PathBuf>, Error> {
    if patchswarm_runtime::is_url(file) || !files::is_file(file)? {
        return Ok(Vec::new());
    }
    let target = if file.is_symlink() { real_path(file)? } else { None };
    Ok([file.into()].into_iter().chain(target).collect())
}

/// The `--out` or the site that holds a manifest or a channel, or else the file's own folder.
fn home_of(file: &Path) -> Result<PathBuf, Error> {
    let folder = folder_of(file);
    let Some(real) = real_path(&folder)?.filter(|_| file.ends_with(Release::MANIFEST)) else {
        return Ok(folder);
    };
    let above = |levels| real.ancestors().nth(levels).map(PathBuf::from);
    Ok(match (above(1), above(2)) {
        (Some(out), _) if real.ends_with(PUBLIC) && has_keys(&out)? => out,
        (Some(releases), Some(site)) if releases.ends_with(RELEASES) => site,
        _ => folder,
    })
}

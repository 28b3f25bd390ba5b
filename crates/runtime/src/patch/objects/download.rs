//! A player's objects: each is `HH/HASH.partial` until all are verified and synced, and `HH/HASH` only then.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

use patchswarm_trust::{Digest, Identity, Manifest};

use super::{Name, ObjectFolder, Owner};
use crate::Error;
use crate::files::{self, FileContext, Lock, Place};
use crate::patch::names::Names;
use crate::patch::saving::{BACKDATING, Clear, Found, Verified};
use crate::patch::{Aside, Attempt, GiveUp, Patch, Selected, Storage, file};
use crate::state::State;

pub(crate) struct ObjectDownload {
    pub(in crate::patch) patch: Patch,
    folder: Arc<ObjectFolder>,
    /// Keeps out a second download until the save is announced. The mutex is held across every
    /// rename and truncation, each of which first asks whether its save is still wanted.
    lock: Mutex<Option<Lock>>,
}

impl ObjectDownload {
    pub(crate) fn open(
        output: Place,
        selected: Option<Selected>,
        manifest: &Manifest,
        identity: &Identity,
        state: &State,
    ) -> Result<(Self, Found), Error> {
        let root = files::create_own_folder(output.clone())?;
        let lock = Names::new(output.clone()).lock(&output)?;
        let lock = lock.ok_or_else(|| Error::OutputInUse(output.to_path_buf()))?;
        if selected.is_none()
            && holds_more_than_objects(&output, &state.folder()).to("read", &output)?
        {
            return Err(Error::NoPlaceForObjects(output.to_path_buf()));
        }
        let all = || (0..manifest.layout().generations()).collect();
        let wanted = selected.as_ref().map_or_else(all, Selected::generations);
        let folder = Arc::new(ObjectFolder::read_only(root, Owner::Player, manifest, wanted)?);
        folder.allow_writes(&output)?;
        // Whoever limits the objects that are held has seen to the room.
        if selected.as_ref().is_none_or(|it| it.selection().held_max.is_none()) {
            folder.reserve(manifest.layout().size())?;
        }
        folder.forget_cached(&output)?;
        let found = if folder.version()?.len == 0 { Found::Nothing } else { Found::Leftovers };
        selected.iter().for_each(|selected| selected.read_from(folder.clone()));

        let (labels, aside) = (file::labels(&state.labels()), Aside::beside(&output, None).into());
        let patch = Patch::new(folder.clone(), folder.clone(), labels, aside, manifest, identity);
        let patch = Patch { selected, ..patch };
        Ok((Self { patch, folder, lock: Mutex::new(Some(lock)) }, found))
    }

    /// Verifies and syncs the objects, and gives them their own names. Whoever makes `give_up` true
    /// and then calls [`unsave`](Self::unsave) knows that this save will touch nothing more.
    pub(crate) fn save(&self, give_up: GiveUp, clear: Clear) -> Result<Attempt, Error> {
        let (folder, size) = (&self.folder, self.folder.size());
        loop {
            let lock = self.lock();
            if give_up() {
                return Ok(Attempt::Abandoned);
            }
            folder.find_partial_objects()?;
            folder.trim(size)?;
            // Where this is refused, the change time is left to go by.
            folder.finish_writing(SystemTime::now() - BACKDATING).ok();
            let before = folder.version()?;
            drop(lock);
            match self.patch.scan_the_rest(give_up, |look| Ok(look()))? {
                None => return Ok(Attempt::Abandoned),
                Some(damaged) if !damaged.is_empty() => return Ok(Attempt::Damaged(damaged)),
                Some(_) => {}
            }
            // What is selected is no output yet. Its owner asks before it makes any use of it.
            if self.patch.selected.is_none() && clear()?.is_none() {
                return Ok(Attempt::Abandoned);
            }
            folder.ensure_at(self.output())?;
            // A write since the hashing began may have hit an object that was already hashed.
            if folder.version()? == before && before.fits(size) {
                return Ok(match self.give_names(give_up)? {
                    true => Attempt::Saved(Verified(before.modified)),
                    false => Attempt::Abandoned,
                });
            }
        }
    }

    /// Returns false if it gave up.
    fn give_names(&self, give_up: GiveUp) -> Result<bool, Error> {
        let folder = &self.folder;
        for generation in folder.wanted() {
            let (_lock, mut name) = (self.lock(), folder.name_of(generation));
            if give_up() {
                return Ok(false);
            } else if *name == Name::Partial {
                let partial = folder.place(generation, Name::Partial);
                partial.replace(&folder.place(generation, Name::Own)).to("rename", &partial)?;
                *name = Name::Own;
            }
        }
        folder.sync_names(&Vec::from_iter(folder.wanted())).to("sync", self.output()).map(|()| true)
    }

    /// Says whether the objects are still as they were verified, and if so writes to them no more.
    /// To be called just before a save is announced.
    pub(crate) fn hand_over(&self, verified: Verified) -> Result<bool, Error> {
        if self.folder.version()?.modified != verified.0 {
            return Ok(false);
        }
        self.folder.hand_over()?;
        *self.lock() = None;
        Ok(true)
    }

    /// Lets the next release's download open the folder, while blocks go on coming for this one. No save may follow.
    pub(crate) fn make_way(&self) {
        *self.lock() = None;
    }

    /// The objects that have a file here, whichever release they are of.
    pub(crate) fn objects_present(&self) -> Result<HashSet<Digest>, Error> {
        let mut present = HashSet::new();
        for folder in &files::children(self.output())? {
            let hash = |it: PathBuf| it.file_stem()?.to_str()?.parse::<Digest>().ok();
            // Such as `lost+found`, which holds no objects.
            present.extend(files::children(folder).into_iter().flatten().filter_map(hash));
        }
        Ok(present)
    }

    pub(crate) fn is_handed_over(&self) -> bool {
        self.lock().is_none()
    }

    /// Repairs may be written once this returns.
    pub(crate) fn unsave(&self) -> Result<(), Error> {
        if self.is_handed_over() { Err(Error::OutputChanged(self.output().into())) } else { Ok(()) }
    }

    /// Leaves a generation out of any save from now on. Returns the work of deleting it.
    pub(crate) fn free(&self, generation: u32) -> impl FnOnce() + use<> {
        let folder = self.folder.clone();
        folder.is_wanted[generation as usize].store(false, Ordering::SeqCst);
        move || {
            let _not_opened_again = folder.name_of(generation);
            let _closed = folder.open_files().remove(generation as usize);
            for place in [Name::Partial, Name::Own].map(|name| folder.place(generation, name)) {
                if let Err(error) = files::remove_if_present(&place).to("delete", &place) {
                    tracing::warn!(%error, "an object that has been applied still takes its room");
                }
            }
        }
    }

    /// Deletes what is unfinished.
    pub(crate) fn cancel(&self) -> Result<(), Error> {
        if self.is_handed_over() { Ok(()) } else { self.folder.empty() }
    }

    fn output(&self) -> &Path {
        self.folder.name()
    }

    fn lock(&self) -> MutexGuard<'_, Option<Lock>> {
        self.lock.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// As a game's folder does. Objects lie in folders whose names are two hexadecimal digits.
fn holds_more_than_objects(folder: &Path, state: &Path) -> std::io::Result<bool> {
    let (folder, state) = (folder.canonicalize()?, state.canonicalize()?);
    for entry in folder.read_dir()? {
        let entry = entry?;
        if state.starts_with(entry.path()) {
            continue;
        }
        let name = entry.file_name().into_encoded_bytes();
        let is_the_systems = name.starts_with(b".") || name == b"lost+found";
        if !(is_the_systems || (name.len() == 2 && name.iter().all(u8::is_ascii_hexdigit))) {
            return Ok(true);
        }
    }
    Ok(false)
}

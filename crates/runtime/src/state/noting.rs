//! Keeps the record of [ownership](Ownership) in the state folder, on a full disk too.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};

use super::ownership::{self, Fingerprint, KeptOwnership, Ownership};
use super::{Labelled, State, for_patch, lock, read_labelled};
use crate::Error;
use crate::files::{self, Access, FileContext, Lock, Place, Readers};

const OWNERSHIP: &str = "file.json";
const PATHS: &str = "paths.json";

/// Of [`Records`]. The first format has no number.
const FORMAT: u8 = 2;

/// What [`OWNERSHIP`] holds.
#[derive(Serialize, Deserialize)]
struct Records {
    #[serde(default)]
    format: u8,
    #[serde(flatten)]
    last: KeptOwnership,
    /// Downloads to other paths, for as long as their partials are there.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unfinished: Vec<Labelled<KeptOwnership>>,
}

#[derive(Serialize, Deserialize)]
struct KeptPaths {
    paths: BTreeSet<String>,
}

/// What a state folder knows of a download, for whichever patch.
#[derive(Default)]
pub(crate) struct Known {
    pub(crate) ownership: Option<Ownership>,
    /// Those that the same patch lists.
    pub(crate) paths: Option<BTreeSet<String>>,
}

/// It stays true while the lock is held.
pub(crate) fn known_in(state: &Path, path: &Path) -> Result<(Lock, Known), Error> {
    let (lock, folder) = lock(state.into())?;
    let Some(kept) = read_ownership(&folder, path) else { return Ok((lock, Known::default())) };
    let read = |name| read_labelled::<KeptPaths>(&folder, name).filter(|it| it.patch == kept.patch);
    let parked = for_patch(PATHS, kept.patch);
    let paths = read(PATHS).or_else(|| read(&parked));
    Ok((lock, Known { ownership: Some(kept.content), paths: paths.map(|it| it.content.paths) }))
}

/// So that a disk which is full by the time of the first record has room for it.
pub(super) fn reserve_room(folder: &Place) {
    folder.join(OWNERSHIP).open(Access::CreateNew).and_then(|mut it| it.write_all(b"{}")).ok();
}

impl State {
    /// `None` unless `path` is known to be this patch: we downloaded to it, or saw it match.
    pub(crate) fn ownership_of(&self, path: &Path) -> Option<Ownership> {
        let (ownership, is_this_patch) = self.ownership_for_any_patch(path)?;
        is_this_patch.then_some(ownership)
    }

    /// Also says whether that patch is this one. A record that cannot be read gives no right to anything.
    pub(crate) fn ownership_for_any_patch(&self, path: &Path) -> Option<(Ownership, bool)> {
        let Labelled { patch, content } = read_ownership(&self.folder, path)?;
        Some((content, patch == self.manifest.id()))
    }

    /// A sync on a busy disk can take seconds, which the start should not wait for. So this survives
    /// a power cut only after [`sync_ownership`](Self::sync_ownership). A full disk is no reason to
    /// stop either, so it only says whether it could write.
    pub(crate) fn note_ownership(&self, path: &Path, ownership: Ownership) -> bool {
        let mut unwritten = self.unwritten_ownership();
        *unwritten = None;
        if self.ownership_of(path).as_ref() == Some(&ownership) {
            return true;
        }
        let is_whole = matches!(ownership, Ownership::Left(_));
        let written = self.record(path, ownership).and_then(|json| {
            self.write_ownership(&json).inspect_err(|_| *unwritten = is_whole.then_some(json))
        });
        self.ownership_unsynced.fetch_or(written.is_ok(), Ordering::SeqCst);
        written.inspect_err(|error| tracing::warn!(%error, "a repair may need --repair")).is_ok()
    }

    /// For a cancel that comes before the manifest. If this fails, that cancel only deletes less.
    pub(crate) fn note_paths(&self) {
        if let Some(listing) = self.manifest.listing() {
            let paths = listing.entries().iter().map(|entry| entry.path.to_string()).collect();
            let parked = |patch| self.folder.join(for_patch(PATHS, patch));
            if let Some(Labelled { patch, .. }) = read_labelled::<KeptPaths>(&self.folder, PATHS)
                && patch != self.manifest.id()
                && read_records(&self.folder).iter().any(|it| it.patch == patch)
            {
                self.folder.join(PATHS).replace(&parked(patch)).ok();
            }
            if self.write(PATHS, &self.json(&KeptPaths { paths })).is_ok() {
                files::remove_if_present(&parked(self.manifest.id())).ok();
            }
        }
    }

    /// Like [`note_ownership`](Self::note_ownership), but it survives a power cut once this returns.
    pub(crate) fn keep_ownership(&self, path: &Path, ownership: Ownership) -> Result<(), Error> {
        let mut unwritten = self.unwritten_ownership();
        *unwritten = None;
        let json = self.record(path, ownership)?;
        let _writing = self.lock.lock().unwrap_or_else(PoisonError::into_inner);
        let place = self.folder.join(OWNERSHIP);
        files::write_durably(&place, &json, Readers::Anyone).or_else(|error| match error {
            Error::DiskFull { .. } => {
                overwrite(&place, &json).and_then(|file| file.sync_all()).or(Err(error))?;
                files::sync_folder_of(&place)
            }
            _ => Err(error),
        })
    }

    /// Also tries again to write what could not be noted.
    pub(crate) fn sync_ownership(&self) -> Result<(), Error> {
        if self.unwritten_ownership().take_if(|json| self.write_ownership(json).is_ok()).is_some() {
            self.ownership_unsynced.store(true, Ordering::SeqCst);
        }
        let path = self.folder.join(OWNERSHIP);
        if self.ownership_unsynced.swap(false, Ordering::SeqCst) {
            files::sync_file(&path).to("sync", &path)?;
            files::sync_folder_of(&path)?;
        }
        Ok(())
    }

    fn write_ownership(&self, json: &[u8]) -> Result<(), Error> {
        self.write(OWNERSHIP, json).or_else(|error| {
            let _writing = self.lock.lock().unwrap_or_else(PoisonError::into_inner);
            overwrite(&self.folder.join(OWNERSHIP), json).map(drop).or(Err(error))
        })
    }

    fn unwritten_ownership(&self) -> MutexGuard<'_, Option<Vec<u8>>> {
        self.unwritten_ownership.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn record(&self, path: &Path, ownership: Ownership) -> Result<Vec<u8>, Error> {
        let last = KeptOwnership { path: ownership::resolve(path)?, ownership };
        let mut unfinished = read_records(&self.folder);
        unfinished.retain(|it| it.content.path != last.path && is_unfinished(&it.content));
        Ok(self.json(&Records { format: FORMAT, last, unfinished }))
    }
}

/// A record is dropped with its download. Until then it vouches for no other file of that name.
fn is_unfinished(kept: &KeptOwnership) -> bool {
    let partial = files::with_suffix(Path::new(&kept.path), ".partial").symlink_metadata();
    partial.is_ok_and(|it| kept.ownership == Ownership::Downloading(Fingerprint::of_birth(&it)))
}

fn read_ownership(folder: &Place, path: &Path) -> Option<Labelled<Ownership>> {
    let path = ownership::resolve(path).ok()?;
    let kept = read_records(folder).into_iter().find(|it| it.content.path == path)?;
    Some(Labelled { patch: kept.patch, content: kept.content.ownership })
}

fn read_records(folder: &Place) -> Vec<Labelled<KeptOwnership>> {
    let Some(Labelled { patch, content }) = read_labelled(folder, OWNERSHIP) else {
        return Vec::new();
    };
    let Records { format: ..=FORMAT, last, unfinished } = content else { return Vec::new() };
    [Labelled { patch, content: last }].into_iter().chain(unfinished).collect()
}

/// With no room for a draft, a record goes over the old one. One that is torn gives no right to anything.
fn overwrite(place: &Place, json: &[u8]) -> io::Result<File> {
    let (mut file, mut padded) = (files::open_own(place)?, json.to_vec());
    padded.resize(json.len().max(file.metadata()?.len().min(files::SMALL_FILE_MAX) as usize), b' ');
    file.write_all(&padded).map(|()| file)
}

//! The state folder: what a peer remembers between runs.
//!
//! Only the identity cannot be had again. Any other file that is damaged, or that belongs to
//! another patch, counts as absent.

mod evidence;
mod journal;
mod moving;
mod ownership;
mod resume;
mod statements;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};

use patchswarm_protocol::Memo;
use patchswarm_trust::{Identity, Manifest, PatchId, PeerId, Ticket};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::files::{self, FileContext, Lock, Readers};
pub(crate) use evidence::{Evidence, Kept};
pub(crate) use journal::Journal;
pub use moving::move_records;
use ownership::KeptOwnership;
pub(crate) use ownership::{Fingerprint, Ownership};
pub(crate) use resume::Resume;
pub use statements::amended_manifest;

const IDENTITY: &str = "identity.key";
const TICKET: &str = "ticket";
const OWNERSHIP: &str = "file.json";
const LABELS: &str = "labels";
const RESUME: &str = "resume.json";
const RESUME_SYNCED: &str = "resume-synced.json";

/// The key of the peer that uses this state folder, made now if there is none yet.
pub fn peer_key(state: &Path) -> Result<PeerId, Error> {
    // An identity never changes, so it may be read while its peer runs.
    let _lock = if state.join(IDENTITY).exists() { None } else { Some(lock(state)?) };
    Ok(load_or_make_identity(state)?.id())
}

/// Gives the state folder `to` the identity of `from`, as peers that share a [`Host`](crate::Host)
/// must have.
pub fn share_identity(from: &Path, to: &Path) -> Result<(), Error> {
    peer_key(from)?;
    let _lock = lock(to)?;
    let key = files::read_small(&from.join(IDENTITY))?;
    files::write_durably(&to.join(IDENTITY), &key, Readers::OwnerOnly)
}

/// The culprit and the file of each proof that a state folder holds for this patch, unverified.
pub fn proofs(state: &Path, manifest: &Manifest) -> Result<Vec<(PeerId, PathBuf)>, Error> {
    Evidence::open(state, manifest)?.files()
}

/// A state folder that no other peer can open meanwhile.
pub(crate) struct State {
    folder: PathBuf,
    manifest: Manifest,
    /// Held while writing, since two writers of one file would share a draft.
    lock: Mutex<Lock>,
    ownership_unsynced: AtomicBool,
}

/// Anything that holds for one patch only.
#[derive(Serialize, Deserialize)]
struct Labelled<T> {
    patch: PatchId,
    #[serde(flatten)]
    content: T,
}

impl State {
    pub(crate) fn open(folder: &Path, manifest: &Manifest) -> Result<Self, Error> {
        let lock = Mutex::new(lock(folder)?);
        Ok(Self {
            folder: folder.into(),
            manifest: manifest.clone(),
            lock,
            ownership_unsynced: false.into(),
        })
    }

    pub(crate) fn identity(&self) -> Result<Identity, Error> {
        load_or_make_identity(&self.folder)
    }

    /// The origins' logs of culprits, and what has come of each suspension.
    pub(crate) fn memos(&self) -> Result<(Journal<Memo>, Vec<Memo>), Error> {
        Journal::open(self.folder.join(format!("culprits.{:.16}", self.manifest.id())))
    }

    pub(crate) fn evidence(&self) -> Result<Evidence, Error> {
        Evidence::open(&self.folder, &self.manifest)
    }

    pub(crate) fn ticket(&self, peer: &PeerId) -> Option<Ticket> {
        let ticket = files::read_ticket(&self.folder.join(TICKET)).ok()?;
        ticket.verify(&self.manifest, peer).is_ok().then_some(ticket)
    }

    pub(crate) fn keep_ticket(&self, ticket: &Ticket) -> Result<(), Error> {
        self.write(TICKET, format!("{ticket}\n").as_bytes())
    }

    /// Where a download notes which block is in each slot.
    pub(crate) fn labels(&self) -> PathBuf {
        self.folder.join(LABELS)
    }

    pub(crate) fn resume(&self) -> Resume {
        self.read_json(RESUME).or_else(|| self.read_json(RESUME_SYNCED)).unwrap_or_default()
    }

    /// Not synced, so a power cut may leave it empty.
    pub(crate) fn keep_resume(&self, resume: &Resume) -> Result<(), Error> {
        self.write(RESUME, &self.json(resume))
    }

    /// What is read instead then, or the player would go to the back of every queue.
    pub(crate) fn keep_spare_resume(&self, resume: &Resume) -> Result<(), Error> {
        files::write_durably(&self.folder.join(RESUME_SYNCED), &self.json(resume), Readers::Anyone)
    }

    /// `None` unless `path` is known to be this patch: we downloaded to it, or saw it match.
    pub(crate) fn ownership_of(&self, path: &Path) -> Option<Ownership> {
        let kept: KeptOwnership = self.read_json(OWNERSHIP)?;
        (kept.path == ownership::resolve(path).ok()?).then_some(kept.ownership)
    }

    /// A sync on a busy disk can take seconds, which the start should not wait for. So the record of ownership
    /// survives a power cut only after [`sync_ownership`](Self::sync_ownership).
    pub(crate) fn set_ownership(&self, path: &Path, ownership: Ownership) -> Result<(), Error> {
        if self.ownership_of(path) == Some(ownership) {
            return Ok(());
        }
        self.write(
            OWNERSHIP,
            &self.json(&KeptOwnership { path: ownership::resolve(path)?, ownership }),
        )?;
        self.ownership_unsynced.store(true, Ordering::SeqCst);
        Ok(())
    }

    pub(crate) fn sync_ownership(&self) -> Result<(), Error> {
        let path = self.folder.join(OWNERSHIP);
        if self.ownership_unsynced.swap(false, Ordering::SeqCst) {
            files::sync_file(&path)?;
            files::sync_folder_of(&path)?;
        }
        Ok(())
    }

    fn read_json<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        let bytes = files::read_small(&self.folder.join(name)).ok()?;
        let labelled: Labelled<T> = serde_json::from_slice(&bytes).ok()?;
        (labelled.patch == self.manifest.id()).then_some(labelled.content)
    }

    fn json(&self, content: &impl Serialize) -> Vec<u8> {
        serde_json::to_vec(&Labelled { patch: self.manifest.id(), content }).expect("plain data")
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        let path = self.folder.join(name);
        let _writing = self.lock.lock().unwrap_or_else(PoisonError::into_inner);
        files::write_whole(&path, &files::with_suffix(&path, ".new"), bytes)
    }
}

fn lock(folder: &Path) -> Result<Lock, Error> {
    files::create_folder(folder)?;
    Lock::take(&folder.join("lock"))?.ok_or_else(|| Error::StateInUse(folder.into()))
}

fn load_or_make_identity(folder: &Path) -> Result<Identity, Error> {
    let path = folder.join(IDENTITY);
    if !path.try_exists().to("read", &path)? {
        let identity = Identity::generate(&mut rand::rng());
        files::write_durably(&path, identity.to_text().as_bytes(), Readers::OwnerOnly)?;
    }
    files::read_key(&path).map_err(|error| match error {
        Error::KeyOrTicketFile { path, .. } => Error::IdentityDamaged(path),
        other => other,
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use patchswarm_trust::{Layout, Terms};

    use super::*;

    #[test]
    fn the_spare_resume_counts_only_once_the_latest_is_lost() {
        let (identity, second) = (Identity::from_bytes(&[1; 32]), Duration::from_secs(1));
        let terms = Terms { open: true, ..Terms::example(identity.id()) };
        let manifest = Manifest::publish(&[0][..], Layout::new(1, 64).unwrap(), terms, &identity);
        let folder = tempfile::tempdir().unwrap();
        let state = State::open(folder.path(), &manifest.unwrap()).unwrap();

        state.keep_spare_resume(&Resume::new(Vec::new(), second, 0)).unwrap();
        state.keep_resume(&Resume::new(Vec::new(), 2 * second, 0)).unwrap();
        assert_eq!(state.resume().waited_ms, 2000);
        std::fs::write(folder.path().join(RESUME), "").unwrap();
        assert_eq!(state.resume().waited_ms, 1000);
    }
}

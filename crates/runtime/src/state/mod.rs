//! The state folder: what a peer remembers between runs.
//!
//! Only the identity cannot be had again. Any other file that is damaged, or that belongs to
//! another patch, counts as absent.
//!
//! | file | holds | if damaged |
//! | --- | --- | --- |
//! | `identity.key`, `identity-spare.key` | the peer's secret key | restored from the other; with both damaged, a new key on an open patch, and otherwise an error |
//! | `home`, `home-folder` | inside a game, which computer, path and folder this is | ignored |
//! | `lot` | inside a game, its lot in every rollout | drawn again |
//! | `culprits.PATCH` | the origins' logs, and when each suspended peer first called | cut at the damage, and fetched again |
//! | `evidence/CULPRIT.PATCH.proof` | one proof, verified at every start; `CULPRIT.late` marks an open patch's surplus | deleted, and fetched again |
//! | `proofs.PATCH` | a second copy of proofs that came in a flood, so that one sync covers them | cut at the damage |
//! | `ticket`, `ticket.PATCH` | an open patch's ticket, and one that an update was given for a later release | asked for again |
//! | `file.json` | which file is known to be this patch, so that corruption in it may be repaired | that file is not overwritten |
//! | `paths.json` | what a folder's download lists, for a cancel that comes before the manifest | that cancel keeps the download |
//! | `resume.json`, `resume-synced.json` | recent neighbours, the wait so far, and the bytes sent | the other is read |
//! | `labels` | each unfinished block's coefficients and signer, and copies of the blocks in memory | those blocks are fetched again, and convict nobody |
//! | `repair.PATCH.GENERATION` | the blocks of a repair | as for `labels` |
//! | `PATCH.statement`, `GAME.memory`, `games/GAME`, and their spares | a withdrawal, a peer's ledger, and a server's | restored from a copy, or fetched again |
//! | `lock`, `following` | nothing: they keep a second process out | |
//!
//! A game's swarm puts its own id, or the game's, in the place of `PATCH`. No link in the folder is followed, and
//! another user's folder is refused. `culprits.PATCH` ends in zeros, so that it can grow on a full disk. Beyond
//! that, evidence waits in memory, and nobody is reported or logged as expelled until it is synced.

mod evidence;
mod flooded;
mod home;
mod identity;
mod journal;
mod lot;
mod moving;
mod noting;
mod ownership;
mod parking;
mod resume;
mod room;
mod statements;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::Sender;
use std::sync::{Mutex, PoisonError};

use patchswarm_protocol::Memo;
use patchswarm_protocol::wire::Contact;
use patchswarm_trust::{Identity, Manifest, PatchId, PeerId, Ticket};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::files::{self, FileContext, Lock, Place, Readers};
use crate::{Error, platform};
use evidence::Journals;
pub(crate) use evidence::{Dated, Evidence, Kept};
pub(crate) use flooded::Flooded;
pub(crate) use journal::Journal;
pub use lot::{inherited_lot_in, keep_lot, lot_in};
pub use moving::{claim_state, move_records, retire_state};
pub(crate) use noting::{Known, known_in};
pub(crate) use ownership::{Claim, Fingerprint, Ownership};
pub(crate) use resume::Resume;
pub use statements::{amended_manifest, remember_withdrawal};

const TICKET: &str = "ticket";
const LABELS: &str = "labels";
const RESUME: &str = "resume.json";
const RESUME_SYNCED: &str = "resume-synced.json";

/// The key of the peer that uses this state folder, made now if there is none yet.
pub fn peer_key(state: &Path) -> Result<PeerId, Error> {
    // An identity changes only before its peer starts, so it may be read while that runs.
    let folder = Place::named_folder(state);
    if let Some(identity) = identity::read(&folder)?.filter(|_| !home::is_elsewhere(&folder)) {
        return Ok(identity.id());
    }
    settle_identity(state.into())
}

/// The secret half of [`peer_key`], for a seeder's requests to the studio's service.
pub fn peer_identity(state: &Path) -> Result<Identity, Error> {
    peer_key(state)?;
    kept_identity(&Place::named_folder(state)).ok_or_else(|| Error::IdentityDamaged(state.into()))
}

/// The same as [`peer_key`], for a folder whose peer is not running.
pub fn settle_identity(state: Place) -> Result<PeerId, Error> {
    let (_lock, state) = lock(state)?;
    home::settle(&state)?;
    let identity = identity::read_or_make(&state)?;
    room::reserve_durably(&state);
    Ok(identity.id())
}

/// Keeps a ticket for later runs that are given none that fits. The folder's peer must not be running.
pub fn remember_ticket(state: &Path, manifest: &Manifest, ticket: &Ticket) -> Result<(), Error> {
    let (_lock, state) = lock(state.into())?;
    let path = state.join(for_patch(TICKET, manifest.id()));
    files::write_durably(path, format!("{ticket}\n").as_bytes(), Readers::Anyone)
}

/// The identity in a state folder, if it has one that can be read. It writes nothing.
pub(crate) fn kept_identity(state: &Place) -> Option<Identity> {
    identity::read(state).ok().flatten()
}

/// One of the tickets in a state folder that admits its `peer` to this patch, whichever release it was kept for.
pub fn remembered_ticket(state: &Path, manifest: &Manifest, peer: &PeerId) -> Option<Ticket> {
    kept_ticket(&Place::named_folder(state), manifest, peer)
}

pub(crate) fn kept_ticket(state: &Place, manifest: &Manifest, peer: &PeerId) -> Option<Ticket> {
    let fitting = |name: &str| {
        let bytes = files::persistently(|| files::read_own(state.join(name))).ok()??;
        files::text(&bytes).parse::<Ticket>().ok()?.fitted_to(manifest, peer).ok()
    };
    let of_another_release = || {
        let files = files::children(state).ok()?;
        let names = files.iter().filter_map(|it| it.file_name()?.to_str());
        names.filter(|it| it.starts_with(TICKET)).find_map(fitting)
    };
    fitting(TICKET)
        .or_else(|| fitting(&for_patch(TICKET, manifest.id())))
        .or_else(of_another_release)
}

/// Gives the state folder `to` the identity of `from`, as peers that share a [`Host`](crate::Host)
/// must have. `from` is for that `manifest`, on which it depends whether a lost identity can be replaced.
pub fn share_identity(from: &Path, to: &Path, manifest: &Manifest) -> Result<(), Error> {
    match peer_key(from) {
        Ok(_) | Err(Error::IdentityDamaged(_)) => {}
        Err(error) => return Err(error),
    }
    // A peer that runs in that folder has done this itself.
    match lock(from.into()) {
        Err(Error::StateInUse(_)) => {}
        held => _ = identity::restore(&held?.1, manifest.terms().open)?,
    }
    let (_lock, to) = lock(to.into())?;
    let missing = || Error::IdentityDamaged(from.join(identity::IDENTITY));
    identity::replace(&to, &identity::read(&Place::named_folder(from))?.ok_or_else(missing)?)
}

/// The culprit and the file of each proof that a state folder holds for this patch, unverified.
pub fn proofs(state: &Path, manifest: &Manifest) -> Result<Vec<(PeerId, PathBuf)>, Error> {
    let evidence = Evidence::at(&Place::named_folder(state), manifest);
    let files = [evidence.files()?, evidence.late().files()?].concat();
    Ok(files.into_iter().map(|(culprit, place)| (culprit, place.to_path_buf())).collect())
}

/// Whether a state folder that no peer is using holds a proof that no origin is known to have. A peer
/// that runs on it stays to pass that on.
pub fn holds_unlisted_proof(state: impl Into<Place>, manifest: &Manifest) -> Result<bool, Error> {
    let state = state.into();
    let proofs = Evidence::at(&state, manifest).files()?;
    let memos = || State::open(state, manifest)?.memos();
    Ok(!proofs.is_empty() && is_any_unlisted(proofs.iter().map(|it| &it.0), &memos()?.1))
}

pub(crate) fn is_any_unlisted<'a>(
    mut culprits: impl Iterator<Item = &'a PeerId>,
    memos: &[Memo],
) -> bool {
    let listed = memos.iter().flat_map(|memo| match memo {
        Memo::Log(part) | Memo::DatedLog(part) => part.culprits.as_slice(),
        _ => &[],
    });
    let listed = BTreeSet::from_iter(listed);
    culprits.any(|it| !listed.contains(it))
}

/// The peers that the last run for this patch knew of.
pub fn remembered_contacts(state: &Path, manifest: &Manifest) -> Vec<Contact> {
    read_resume(&Place::named_folder(state), manifest).contacts
}

/// A state folder that no other peer can open meanwhile.
pub(crate) struct State {
    folder: Place,
    /// The folder that has the proofs, which is this one unless a server has named another.
    proofs_in: Place,
    journals: Journals,
    manifest: Manifest,
    /// Held while writing, since two writers of one file would share a draft.
    lock: Mutex<Lock>,
    ownership_unsynced: AtomicBool,
    /// The record of a whole file that there was no room for. Held while any such record is written,
    /// so that it cannot overtake a later one.
    unwritten_ownership: Mutex<Option<Vec<u8>>>,
    /// Last, so that it is dropped after the lock.
    _watcher: Option<Sender<Infallible>>,
}

/// Anything that holds for one patch only.
#[derive(Serialize, Deserialize)]
struct Labelled<T> {
    patch: PatchId,
    #[serde(flatten)]
    content: T,
}

impl State {
    pub(crate) fn open(folder: impl Into<Place>, manifest: &Manifest) -> Result<Self, Error> {
        let (lock, folder) = lock(folder.into())?;
        noting::reserve_room(&folder);
        if let Err(error) = parking::change_over(&folder, manifest.id()) {
            tracing::warn!(%error, "what was sent and begun for the last patch will be forgotten");
        }
        Ok(Self {
            proofs_in: folder.clone(),
            journals: Journals::of_the_swarm(&folder, manifest),
            folder,
            manifest: manifest.clone(),
            lock: Mutex::new(lock),
            ownership_unsynced: false.into(),
            unwritten_ownership: Mutex::default(),
            _watcher: None,
        })
    }

    /// From now on it goes by this manifest, which is its own under a later ledger.
    pub(crate) fn under(self, manifest: &Manifest) -> Self {
        Self { manifest: manifest.clone(), ..self }
    }

    /// The channel closes once nothing uses the folder any more.
    pub(crate) fn watched_by(self, watcher: Sender<Infallible>) -> Self {
        Self { _watcher: Some(watcher), ..self }
    }

    /// For one of a server's releases, whose proofs lie in the `top` folder with those of the game's others. So do the
    /// journals, if the releases `share_a_node`.
    pub(crate) fn keeping_culprits_in(mut self, top: &Path, share_a_node: bool) -> Self {
        self.proofs_in = Place::named_folder(top);
        self.journals = match share_a_node {
            true => Journals::of_the_swarm(&self.proofs_in, &self.manifest),
            false => Journals { folder: self.folder.clone(), name: self.manifest.id() },
        };
        self
    }

    /// For a folder that is copied along with a game. Its identity stays if the ticket is for that.
    pub(crate) fn tie_to_this_place(&self, ticket: Option<&Ticket>) -> Result<(), Error> {
        let fits = |identity: Identity| {
            ticket.is_some_and(|it| it.verify(&self.manifest, &identity.id()).is_ok())
        };
        if ticket.is_none() && self.manifest.terms().open && home::is_unknown(&self.folder) {
            // Best effort: a full disk must not stop an update that would run as it is.
            if home::note(&self.folder).is_ok() {
                home::renew(&self.folder)?;
            }
        } else if !identity::read(&self.folder).ok().flatten().is_some_and(fits)
            && !home::take_back(&self.folder, fits)?
        {
            home::settle(&self.folder)?;
        }
        if let Err(error) = home::note(&self.folder) {
            tracing::warn!(%error, "a copy of this game would not be told from it");
        }
        Ok(())
    }

    pub(crate) fn identity(&self) -> Result<Identity, Error> {
        identity::restore(&self.folder, self.manifest.terms().open)
    }

    /// The origins' logs of culprits, and what has come of each suspension.
    pub(crate) fn memos(&self) -> Result<(Journal<Memo>, Vec<Memo>), Error> {
        let (folder, path) = (&self.journals.folder, self.journals.path("culprits"));
        room::hand_over(folder, &path);
        let (journal, memos) =
            Journal::open_keeping(path, |it: &Memo| !it.is_void(&self.manifest))?;
        journal.keep_spare_room(room::SPARE_ROOM);
        room::reserve(folder);
        Ok((journal, memos))
    }

    pub(crate) fn evidence(&self) -> Result<Evidence, Error> {
        Evidence::in_journals(&self.proofs_in, &self.journals, &self.manifest).created()
    }

    pub(crate) fn ticket(&self, peer: &PeerId) -> Option<Ticket> {
        kept_ticket(&self.folder, &self.manifest, peer)
    }

    pub(crate) fn keep_ticket(&self, ticket: &Ticket) -> Result<(), Error> {
        self.write(TICKET, format!("{ticket}\n").as_bytes())
    }

    /// Where a repair gathers its blocks.
    pub(crate) fn folder(&self) -> Place {
        self.folder.clone()
    }

    /// Where a download notes which block is in each slot.
    pub(crate) fn labels(&self) -> Place {
        self.folder.join(LABELS)
    }

    /// Whether an earlier run has, or may have, noted any there.
    pub(crate) fn has_labels(&self) -> bool {
        files::if_present(self.labels().metadata())
            .map_or(true, |it| it.is_some_and(|it| it.len() > 0))
    }

    /// Where a server sets things aside if it may not write beside its file.
    pub(crate) fn spare_aside(&self) -> Place {
        self.folder.join("set-aside")
    }

    /// A file that is always there, for a source that will read nothing. Making one could fail.
    pub(crate) fn lock_file(&self) -> Place {
        self.folder.join("lock")
    }

    pub(crate) fn resume(&self) -> Resume {
        read_resume(&self.folder, &self.manifest)
    }

    /// Not synced, so a power cut may leave it empty.
    pub(crate) fn keep_resume(&self, resume: &Resume) -> Result<(), Error> {
        self.write(RESUME, &self.json(resume))
    }

    /// What is read instead then, or the player would go to the back of every queue.
    pub(crate) fn keep_spare_resume(&self, resume: &Resume) -> Result<(), Error> {
        files::write_durably(self.folder.join(RESUME_SYNCED), &self.json(resume), Readers::Anyone)
    }

    fn json(&self, content: &impl Serialize) -> Vec<u8> {
        serde_json::to_vec(&Labelled { patch: self.manifest.id(), content }).expect("plain data")
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        let path = self.folder.join(name);
        let _writing = self.lock.lock().unwrap_or_else(PoisonError::into_inner);
        files::write_whole(&path, &path.with_suffix(".new"), bytes)
    }
}

fn for_patch(name: &str, patch: PatchId) -> String {
    format!("{name}.{patch:.16}")
}

fn read_resume(folder: &Place, manifest: &Manifest) -> Resume {
    let read = |name| read_labelled(folder, name).filter(|it| it.patch == manifest.id());
    let parked = for_patch(RESUME, manifest.id());
    let found = [RESUME, RESUME_SYNCED, &parked].into_iter().find_map(read);
    found.map(|it| it.content).unwrap_or_default()
}

fn read_labelled<T: DeserializeOwned>(folder: &Place, name: &str) -> Option<Labelled<T>> {
    let bytes = files::persistently(|| files::read_own(folder.join(name))).ok()??;
    serde_json::from_slice(&bytes).ok()
}

/// Also returns the folder, held open.
fn lock(folder: Place) -> Result<(Lock, Place), Error> {
    // The user may have made it a link, as systemd does. A stranger's link is refused, and on Windows,
    // where we cannot tell whose it is, any link.
    let mut real = folder.clone();
    if let Some(around) = folder.loose_folder()
        && let Some(Some(target)) =
            files::if_present(platform::own_link(&folder)).to("read", &folder)?
    {
        real = around.join(target).canonicalize().to("read", &folder)?.into();
    }
    let mut held = files::create_own_folder(real)?;
    held.moved_to(&folder);
    let lock = Lock::take(held.join("lock"))?;
    Ok((lock.ok_or_else(|| Error::StateInUse(folder.to_path_buf()))?, held))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use patchswarm_trust::{Layout, Terms};

    use super::*;

    #[test]
    fn what_was_sent_for_one_patch_outlasts_a_run_for_another() {
        let (identity, folder) = (Identity::from_bytes(&[1; 32]), tempfile::tempdir().unwrap());
        let sent_after_a_run = |patch: u8| {
            let (layout, terms) = (Layout::new(1, 64).unwrap(), Terms::example(identity.id()));
            let manifest = Manifest::publish(&[patch][..], layout, terms, &identity).unwrap();
            let state = State::open(folder.path(), &manifest).unwrap();
            let mut resume = state.resume();
            state.keep_spare_resume(&resume).unwrap();
            resume.sent_bytes += u64::from(patch);
            state.keep_resume(&resume).unwrap();
            resume.sent_bytes
        };
        assert_eq!([1, 10, 1, 1, 10].map(sent_after_a_run), [1, 10, 2, 3, 20]);
    }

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

    #[test]
    fn an_identity_that_is_only_shared_gets_a_spare_too() {
        let (folder, key) = (tempfile::tempdir().unwrap(), Identity::from_bytes(&[1; 32]));
        let (layout, terms) = (
            patchswarm_trust::Layout::new(1, 64).unwrap(),
            patchswarm_trust::Terms::example(key.id()),
        );
        let manifest = Manifest::publish(&[0][..], layout, terms, &key).unwrap();
        let (top, other) = (folder.path().join("top"), folder.path().join("other"));
        share_identity(&top, &other, &manifest).unwrap();
        let first = peer_key(&other).unwrap();
        std::fs::write(top.join(identity::IDENTITY), "cut").unwrap();
        share_identity(&top, &other, &manifest).unwrap();
        assert_eq!(peer_key(&other).unwrap(), first);
    }
}

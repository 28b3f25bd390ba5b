//! What a server knows beyond any one release: its channels, and every withdrawal that it has seen.
//!
//! A withdrawal lies in `withdrawn/KEY/` under each of the server's folders, as a state folder would hold
//! it. Nothing there is ever deleted. The key is the signer's, so that none can displace another's word.

mod reading;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use patchswarm_trust::{Channel, Manifest, PatchId, PeerId, Statement};

use self::reading::{Findings, Kind, Source, is_withdrawal, may_withdraw, withdraws};
use crate::Error;
use crate::files::{self, Place};
use crate::state::{amended_manifest, keep_statements_in};

/// A key that has been handed over may be a thief's, who must not fill the disk.
const WITHDRAWALS_OF_A_RETIRED_KEY_MAX: usize = 1024;

/// Outlasts a server's releases, and its restarts. Clones share it.
#[derive(Clone, Debug)]
pub struct Archive(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    folders: Vec<PathBuf>,
    has_store: bool,
    known: Mutex<Known>,
    /// Two writers of one file would share a draft.
    writing: Mutex<()>,
}

#[derive(Debug, Default)]
struct Known {
    channels: Vec<Channel>,
    /// Those of the releases that have been started.
    publishers: Vec<PeerId>,
    /// The files and folders that could not be read, and may hold withdrawals.
    unread: Vec<Source>,
    /// Withdrawals from state folders, whose signers have yet to be known.
    unclaimed: Vec<(PatchId, Statement)>,
    /// By their signers.
    withdrawals: BTreeMap<PeerId, BTreeMap<PatchId, Statement>>,
}

impl Archive {
    /// Reads what these folders hold. Each gets a copy of what is added, so that any one is enough.
    pub fn open<'a>(folders: impl IntoIterator<Item = &'a Path>) -> Self {
        Self::load(folders, false)
    }

    /// The same for a server with a store, which it keeps from release to release. A state folder alone
    /// may be another for each, so only this archive earns a receipt for a release that is not served.
    pub fn with_store(state: &Path, store: &Path) -> Self {
        Self::load([state, store], true)
    }

    fn load<'a>(folders: impl IntoIterator<Item = &'a Path>, has_store: bool) -> Self {
        let folders = Vec::from_iter(folders.into_iter().map(|it| it.join("withdrawn")));
        let (known, writing) = Default::default();
        let archive = Self(Arc::new(Shared { folders, has_store, known, writing }));
        archive.read(archive.0.folders.iter().map(|it| (Kind::Archive, it.clone())).collect());
        archive
    }

    /// Takes up what these hold.
    fn read(&self, sources: Vec<Source>) {
        let mut found = Findings::default();
        sources.iter().for_each(|it| found.read(it.clone()));
        let mut known = self.known();
        for (key, patch, withdrawal) in found.kept {
            known.withdrawals.entry(key).or_default().entry(patch).or_insert(withdrawal);
        }
        found.unclaimed.retain(|(patch, _)| !known.has_withdrawal_of(*patch));
        known.unclaimed.append(&mut found.unclaimed);
        drop(known);
        self.claim();
        // Last, so that no release passes for live meanwhile.
        let mut known = self.known();
        known.unread.retain(|it| !sources.contains(it));
        known.unread.append(&mut found.unread);
    }

    pub(crate) fn has_unread(&self) -> bool {
        !self.known().unread.is_empty()
    }

    /// Tries again whatever could not be read.
    pub(crate) fn read_again(&self) {
        let unread = self.known().unread.clone();
        self.read(unread);
    }

    pub(crate) fn has_store(&self) -> bool {
        self.0.has_store
    }

    /// Whether an unexpired channel names this release as live, and nothing here may withdraw it.
    pub(crate) fn is_live(&self, patch: PatchId, now_ms: u64) -> bool {
        let known = self.known();
        known.channels.iter().any(|it| it.live().patch == patch && !it.has_expired(now_ms))
            && !known.unread.iter().any(|it| may_withdraw(it, patch))
            && !known.has_withdrawal_of(patch)
    }

    /// The newest state of each channel that the server follows.
    pub fn channels(&self) -> Vec<Channel> {
        self.known().channels.clone()
    }

    /// Replaces those.
    pub fn set_channels(&self, channels: Vec<Channel>) {
        let mut known = self.known();
        if known.channels == channels {
            return;
        }
        known.channels = channels;
        drop(known);
        self.claim();
    }

    /// Adds the withdrawals from state folders whose signers are known by now.
    fn claim(&self) {
        let mut claimed = self.known().unclaimed.clone();
        // One that cannot be written is told all the same, and its state folder still has it.
        claimed.retain(|(patch, it)| !matches!(self.take(*patch, it), Ok(false)));
        self.known().unclaimed.retain(|it| !claimed.contains(it));
    }

    /// Takes up the withdrawals in a state folder, and in each of those in `others`, once [a channel](Self::set_channels)
    /// has their key. Their manifests may be gone.
    pub fn search(&self, state: &Path, others: &Path) {
        self.read(vec![(Kind::StateFolders, others.into()), (Kind::StateFolder, state.into())]);
    }

    /// The manifest of a release that is about to be served, under any withdrawal that is kept here. Fails
    /// if there may be one that cannot be read.
    pub fn recall(&self, manifest: &Manifest) -> Result<Manifest, Error> {
        let (mut known, key) = (self.known(), manifest.publisher());
        if !known.publishers.contains(&key) {
            known.publishers.push(key);
        }
        if let Some(kept) = known.withdrawals.get(&key).and_then(|it| it.get(&manifest.id())) {
            return Ok(manifest.amended_by_any(std::slice::from_ref(kept)));
        }
        drop(known);
        self.folders_of(key).try_fold(manifest.clone(), |it, folder| amended_manifest(&folder, &it))
    }

    /// For [`Options::also_at`](crate::Options::also_at), since a withdrawal may be added while the peer starts.
    pub fn places(&self, manifest: &Manifest) -> Vec<PathBuf> {
        self.folders_of(manifest.publisher()).map(|it| it.join(manifest.id().to_string())).collect()
    }

    /// Adds the manifest's withdrawal, if it has one. Once this returns, no power cut takes it.
    pub fn keep(&self, manifest: &Manifest) -> Result<(), Error> {
        let withdrawal = manifest.statements().find(|it| is_withdrawal(it));
        withdrawal.map_or(Ok(()), |it| self.add(manifest.publisher(), manifest.id(), it))
    }

    /// The same for a caller's statement, and a release of which we may know nothing else. Says whether
    /// it is a withdrawal by one of our publishers.
    pub fn take(&self, patch: PatchId, statement: &Statement) -> Result<bool, Error> {
        let keys = self.known().keys_with_room();
        let signer = keys.into_iter().find(|&key| withdraws(statement, patch, key));
        signer.map_or(Ok(false), |key| self.add(key, patch, statement).map(|()| true))
    }

    /// The withdrawal of this patch. Of several, it is that of the latest key.
    pub fn withdrawal(&self, patch: PatchId) -> Option<Statement> {
        let known = self.known();
        let signed =
            known.withdrawals.iter().filter_map(|(key, all)| Some((key, all.get(&patch)?)));
        signed.min_by_key(|(key, _)| known.handovers_since(**key)).map(|(_, it)| it.clone())
    }

    fn add(&self, key: PeerId, patch: PatchId, withdrawal: &Statement) -> Result<(), Error> {
        let mut known = self.known();
        let kept = known.withdrawals.entry(key).or_default().entry(patch);
        let file = Statement::to_file([&*kept.or_insert_with(|| withdrawal.clone())]);
        drop(known);
        let _alone = self.0.writing.lock().unwrap_or_else(PoisonError::into_inner);
        let write = |folder: PathBuf| {
            files::create_folder(&folder)?;
            keep_statements_in(&Place::named_folder(&folder), patch, &file)
        };
        // One full disk must not keep it from the others.
        self.folders_of(key).map(write).fold(Ok(()), Result::and)
    }

    fn folders_of(&self, key: PeerId) -> impl Iterator<Item = PathBuf> {
        self.0.folders.iter().map(move |it| it.join(key.to_string()))
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Known {
    fn has_withdrawal_of(&self, patch: PatchId) -> bool {
        self.withdrawals.values().any(|it| it.contains_key(&patch))
    }

    fn keys_with_room(&self) -> Vec<PeerId> {
        let of_channels = self.channels.iter().flat_map(|it| it.lineage().keys());
        let mut keys = Vec::from_iter(of_channels.chain(self.publishers.iter().copied()));
        keys.sort();
        keys.dedup();
        keys.retain(|key| {
            let kept = self.withdrawals.get(key).map_or(0, BTreeMap::len);
            self.handovers_since(*key) == 0 || kept < WITHDRAWALS_OF_A_RETIRED_KEY_MAX
        });
        keys
    }

    fn handovers_since(&self, key: PeerId) -> usize {
        let later = |it: &Channel| it.lineage().keys().skip_while(|&it| it != key).skip(1).count();
        self.channels.iter().map(later).max().unwrap_or(0)
    }
}

//! What a server knows beyond any one release: its channels, and every withdrawal that it has seen.
//!
//! A withdrawal lies in `withdrawn/KEY/` under each of the server's folders, as a state folder would hold
//! it. Nothing there is ever deleted. The key is the signer's, so that none can displace another's word.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use patchswarm_trust::{Change, Channel, Manifest, PatchId, PeerId, Statement};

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
    /// Those with a file here that could not be read as a withdrawal.
    unread: Vec<PatchId>,
    /// A folder could not be listed, and so may hold a withdrawal of any.
    is_partial: bool,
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
        let mut known = Known::default();
        // What cannot be read keeps its release from starting, and so from a yes.
        let of_keys = Vec::from_iter(folders.iter().flat_map(|it| known.list(it)));
        for path in Vec::from_iter(of_keys.iter().flat_map(|it| known.list(it))) {
            if let Some((key, patch, withdrawal)) = read(&path) {
                known.withdrawals.entry(key).or_default().insert(patch, withdrawal);
            } else {
                known.unread.extend(patch_of(&path));
            }
        }
        Self(Arc::new(Shared {
            folders,
            has_store,
            known: known.into(),
            writing: Mutex::default(),
        }))
    }

    pub(crate) fn has_store(&self) -> bool {
        self.0.has_store
    }

    /// Whether an unexpired channel names this release as live, and nothing here may withdraw it.
    pub(crate) fn is_live(&self, patch: PatchId, now_ms: u64) -> bool {
        let known = self.known();
        known.channels.iter().any(|it| it.live().patch == patch && !it.has_expired(now_ms))
            && !known.is_partial
            && !known.unread.contains(&patch)
            && !known.withdrawals.values().any(|it| it.contains_key(&patch))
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
        let mut unclaimed = std::mem::take(&mut known.unclaimed);
        drop(known);
        // One that cannot be written is told all the same, and its state folder still has it.
        unclaimed.retain(|(patch, it)| matches!(self.take(*patch, it), Ok(false)));
        self.known().unclaimed.append(&mut unclaimed);
    }

    /// Takes up the withdrawals in a state folder, once [a channel](Self::set_channels) has their key. Their
    /// manifests may be gone.
    pub fn search(&self, state: &Path) {
        let mut known = self.known();
        for path in known.list(state) {
            let is_one =
                path.extension().is_some_and(|it| it.as_encoded_bytes().starts_with(b"statement"));
            let is_kept = |patch: &_| known.withdrawals.values().any(|it| it.contains_key(patch));
            let Some(patch) = patch_of(&path).filter(|it| is_one && !is_kept(it)) else { continue };
            match files::read_small(&path).map(|it| Statement::from_file(&it)) {
                Ok(Ok(all)) => known
                    .unclaimed
                    .extend(all.into_iter().filter(is_withdrawal).map(|it| (patch, it))),
                _ => known.unread.push(patch),
            }
        }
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
    fn list(&mut self, folder: &Path) -> Vec<PathBuf> {
        files::children(folder).inspect_err(|_| self.is_partial = true).unwrap_or_default()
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

fn read(path: &Path) -> Option<(PeerId, PatchId, Statement)> {
    let key = path.parent()?.file_name()?.to_str()?.parse().ok()?;
    let patch = patch_of(path)?;
    let statements = Statement::from_file(&files::read_own(path).ok()??).ok()?;
    Some((key, patch, statements.into_iter().find(|it| withdraws(it, patch, key))?))
}

fn patch_of(path: &Path) -> Option<PatchId> {
    path.file_stem()?.to_str()?.parse().ok()
}

fn is_withdrawal(statement: &Statement) -> bool {
    matches!(statement.change, Change::Withdrawal { .. })
}

fn withdraws(statement: &Statement, patch: PatchId, key: PeerId) -> bool {
    is_withdrawal(statement) && statement.verify(patch, key).is_ok()
}

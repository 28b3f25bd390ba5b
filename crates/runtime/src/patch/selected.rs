//! The part of a release that an update wants.

use std::collections::BTreeSet;
use std::io;
use std::num::NonZero;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use patchswarm_protocol::Selection;
use patchswarm_trust::Layout;
use tokio::sync::Notify;

use super::storage::Storage;

/// The generations that a player fetches in place of the whole patch. Its owner may read each one
/// as soon as [`Report::Decoded`](crate::Report::Decoded) has named it.
///
/// The output is a folder, with each generation at its [`Object::path`](patchswarm_trust::Object::path).
#[derive(Clone)]
pub struct Selected {
    payload: NonZero<u8>,
    generations: Arc<[u32]>,
    held_max: Option<NonZero<u32>>,
    kept: Arc<[u32]>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    objects: OnceLock<Arc<dyn Storage>>,
    applied: Mutex<BTreeSet<u32>>,
    to_free: Mutex<Vec<u32>>,
    has_any_to_free: Notify,
    offered: Mutex<Vec<u32>>,
}

impl Selected {
    /// Players who give the same `payload` are introduced to each other.
    pub fn new(payload: NonZero<u8>, mut generations: Vec<u32>) -> Self {
        generations.sort_unstable();
        generations.dedup();
        Self {
            payload,
            generations: generations.into(),
            held_max: None,
            kept: Arc::default(),
            shared: Arc::default(),
        }
    }

    /// With so many generations on the disk, the download waits until one is [freed](Self::free).
    pub fn holding_at_most(self, generations: NonZero<u32>) -> Self {
        Self { held_max: Some(generations), ..self }
    }

    /// These further generations are in the folder. They are served, and never fetched or saved.
    pub fn keeping(self, mut generations: Vec<u32>) -> Self {
        generations.retain(|&it| !self.has(it));
        Self { kept: generations.into(), ..self }
    }

    /// Reads within one generation, at an offset of the patch.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.shared.objects.get().ok_or(io::ErrorKind::NotFound)?.read(offset, buffer)
    }

    /// The owner will not read this generation again, so the save need not hash it once more.
    pub fn applied(&self, generation: u32) {
        lock(&self.shared.applied).insert(generation);
    }

    /// The same, and its object is deleted unless all have come. It is then neither served nor fetched again.
    pub fn free(&self, generation: u32) {
        self.applied(generation);
        lock(&self.shared.to_free).push(generation);
        self.shared.has_any_to_free.notify_one();
    }

    /// The bytes of all its generations.
    pub fn size(&self, layout: &Layout) -> u64 {
        self.generations.iter().map(|&generation| layout.file_len(generation) as u64).sum()
    }

    /// The generations of the whole patch, in order, that neighbours offered when the peer was last stalled.
    pub fn offered(&self) -> Vec<u32> {
        lock(&self.shared.offered).clone()
    }

    pub(crate) fn set_offered(&self, generations: Vec<u32>) {
        *lock(&self.shared.offered) = generations;
    }

    pub(crate) fn has(&self, generation: u32) -> bool {
        self.generations.binary_search(&generation).is_ok()
    }

    pub(crate) fn selection(&self) -> Selection {
        let generations = self.generations.iter().copied().collect();
        Selection {
            payload: self.payload,
            generations,
            held_max: self.held_max,
            kept: self.kept.iter().copied().collect(),
        }
    }

    /// Waits until the owner has freed some. Safe to cancel.
    pub(crate) async fn to_free(&self) -> Vec<u32> {
        self.shared.has_any_to_free.notified().await;
        std::mem::take(&mut lock(&self.shared.to_free))
    }

    pub(crate) fn generations(&self) -> Arc<[u32]> {
        self.generations.clone()
    }

    pub(super) fn unapplied(&self) -> Arc<[u32]> {
        let applied = lock(&self.shared.applied);
        self.generations.iter().copied().filter(|it| !applied.contains(it)).collect()
    }

    pub(super) fn read_from(&self, objects: Arc<dyn Storage>) {
        self.shared.objects.get_or_init(|| objects);
    }
}

impl std::fmt::Debug for Selected {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Selected").field("payload", &self.payload).finish_non_exhaustive()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

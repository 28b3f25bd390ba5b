//! Payloads that stay in memory, as well as in their slots, until their key has judged them.
//!
//! A block is tried against up to three tripwires and a key, and reading it from the page cache costs several times
//! as much as each try. Those that come once the budget is spent are read back. None makes way for a later one,
//! since on a fast line each would then be gone before its first try.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;

/// The bytes that may yet be kept.
#[derive(Clone, Default)]
pub(super) struct Budget(Arc<AtomicUsize>);

/// A payload as it was signed. Its bytes go back to the budget when it is dropped.
pub(super) struct Recent {
    pub(super) payload: Bytes,
    budget: Budget,
}

impl Budget {
    pub(super) fn new(bytes: usize) -> Self {
        Self(Arc::new(bytes.into()))
    }

    pub(super) fn keep(&self, payload: &Bytes) -> Option<Arc<Recent>> {
        let spend = |left: usize| left.checked_sub(payload.len());
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, spend).ok()?;
        Some(Arc::new(Recent { payload: payload.clone(), budget: self.clone() }))
    }
}

impl Drop for Recent {
    fn drop(&mut self) {
        self.budget.0.fetch_add(self.payload.len(), Ordering::Relaxed);
    }
}

//! Notices when several links hold the same bytes, as when all are sent one part of the log.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;

/// Shorter parts are not worth the bookkeeping.
const LEN_MIN: usize = 1024;

#[derive(Clone, Default)]
pub(super) struct Copies(Arc<Tally>);

#[derive(Default)]
struct Tally {
    /// How many links hold the bytes at each address and length.
    holders: Mutex<HashMap<(usize, usize), usize>>,
    counted_again: AtomicUsize,
}

/// One link's hold on a part.
struct Noted(Bytes, Copies);

impl Copies {
    /// Returns the same bytes, which count until they are dropped.
    pub(super) fn note(&self, part: Bytes) -> Bytes {
        if part.len() < LEN_MIN {
            return part;
        }
        let mut holders = self.holders();
        let count = holders.entry(place(&part)).or_default();
        self.0.counted_again.fetch_add(if *count > 0 { part.len() } else { 0 }, Relaxed);
        *count += 1;
        Bytes::from_owner(Noted(part, self.clone()))
    }

    /// The bytes by which a sum over the links is too high.
    pub(super) fn counted_again(&self) -> usize {
        self.0.counted_again.load(Relaxed)
    }

    fn holders(&self) -> MutexGuard<'_, HashMap<(usize, usize), usize>> {
        self.0.holders.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl AsRef<[u8]> for Noted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Noted {
    fn drop(&mut self) {
        let Self(part, copies) = self;
        let mut holders = copies.holders();
        if let Some(count @ 2..) = holders.remove(&place(part)) {
            holders.insert(place(part), count - 1);
            copies.0.counted_again.fetch_sub(part.len(), Relaxed);
        }
    }
}

fn place(part: &Bytes) -> (usize, usize) {
    (part.as_ptr().addr(), part.len())
}

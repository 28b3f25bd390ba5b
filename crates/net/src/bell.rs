//! Wakes a pacer's task, and brings it word of the frames that the owner has taken.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use patchswarm_pacing::Lane;
use tokio::sync::Notify;

/// A frame's link, lane and length.
type Taken = (u64, Lane, usize);

#[derive(Debug, Default)]
pub(crate) struct Bell {
    wake: Notify,
    /// No more than the frames that the links have credit for.
    receipts: Mutex<Vec<Taken>>,
}

/// Goes with a frame to the owner. Dropping it gives the frame's room back to its link.
#[derive(Debug)]
pub(crate) struct Receipt(pub(crate) Arc<Bell>, pub(crate) Taken);

impl Bell {
    pub(crate) fn ring(&self) {
        self.wake.notify_one();
    }

    pub(crate) async fn rung(&self) {
        self.wake.notified().await;
    }

    pub(crate) fn take_receipts(&self) -> Vec<Taken> {
        std::mem::take(&mut self.receipts())
    }

    fn receipts(&self) -> MutexGuard<'_, Vec<Taken>> {
        self.receipts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        self.0.receipts().push(self.1);
        self.0.ring();
    }
}

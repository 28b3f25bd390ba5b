//! Wakes a pacer's task, and brings it word of the frames that the owner has taken.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use patchswarm_pacing::Lane;
use tokio::sync::Notify;

use crate::wire::{FIRST_CREDIT, frame_cost};

/// Receipts wait for a pump that runs in any case, until they stand for this much credit.
const WORTH_A_PUMP: usize = FIRST_CREDIT / 8;

/// A frame's link, lane and length.
type Taken = (u64, Lane, usize);

#[derive(Debug, Default)]
pub(crate) struct Bell {
    wake: Notify,
    /// No more than the frames that the links have credit for; and their cost.
    receipts: Mutex<(Vec<Taken>, usize)>,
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
        std::mem::take(&mut *self.receipts()).0
    }

    fn receipts(&self) -> MutexGuard<'_, (Vec<Taken>, usize)> {
        self.receipts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        let Self(bell, taken @ (.., len)) = &*self;
        let (receipts, cost) = &mut *bell.receipts();
        receipts.push(*taken);
        *cost += frame_cost(*len);
        if *cost >= WORTH_A_PUMP {
            bell.ring();
        }
    }
}

//! Tells the packet loop that a pacer needs a pump, and brings it word of the frames that the owner has taken.

use std::sync::{
    Arc, Mutex, MutexGuard, PoisonError,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use patchswarm_pacing::Lane;

use crate::{
    sleeper::Sleeper,
    wire::{FIRST_CREDIT, frame_cost},
};

/// Receipts wait for a pump that runs in any case, until they stand for this much credit.
const WORTH_A_PUMP: usize = FIRST_CREDIT / 8;

/// A frame's link, lane and length.
type Taken = (u64, Lane, usize);

#[derive(Debug, Default)]
pub(crate) struct Bell {
    is_rung: AtomicBool,
    has_message: AtomicBool,
    sleeper: Arc<Sleeper>,
    /// No more than the frames that the links have credit for; and their cost.
    receipts: Mutex<(Vec<Taken>, usize)>,
}

/// Goes with a frame to the owner. Dropping it gives the frame's room back to its link.
#[derive(Debug)]
pub(crate) struct Receipt(pub(crate) Arc<Bell>, pub(crate) Taken);

impl Bell {
    pub(crate) fn of(sleeper: Arc<Sleeper>) -> Self {
        Self { sleeper, ..Self::default() }
    }

    pub(crate) fn sleeper(&self) -> &Arc<Sleeper> {
        &self.sleeper
    }

    pub(crate) fn ring(&self) {
        self.is_rung.store(true, SeqCst);
        self.sleeper.end_wait();
    }

    /// For a frame of Control, which is worth [cutting a nap short](Sleeper::end_nap_for_message).
    pub(crate) fn ring_for_message(&self) {
        self.has_message.store(true, SeqCst);
        self.sleeper.end_nap_for_message();
    }

    pub(crate) fn has_message(&self) -> bool {
        self.has_message.load(SeqCst)
    }

    pub(crate) fn is_rung(&self) -> bool {
        self.is_rung.load(SeqCst)
    }

    /// Returns whether it has been rung since the last call.
    pub(crate) fn answer(&self) -> bool {
        let take = |flag: &AtomicBool| flag.load(SeqCst) && flag.swap(false, SeqCst);
        take(&self.is_rung) | take(&self.has_message)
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

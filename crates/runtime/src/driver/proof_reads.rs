//! Reads the proofs that neighbours ask for and that are not in memory.
//!
//! The loop never waits for one. A crowd asks for hundreds a second, and keys and evidence would queue behind them.

use std::collections::VecDeque;

use patchswarm_protocol::LinkId;
use patchswarm_trust::{Conviction, PeerId};

use super::chore::Chore;
use crate::Error;
use crate::state::Evidence;

/// Several seconds' requests at a busy seeder. Any more are dropped, and their askers turn to others.
const WAITING_MAX: usize = 4096;

/// Proofs that are read together. An urgent one waits for no more than these.
const BATCH_MAX: usize = 16;

/// A proof that a neighbour is to get.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub(super) link: LinkId,
    pub(super) culprit: PeerId,
    pub(super) is_urgent: bool,
}

pub(super) enum Found {
    Kept(Conviction),
    /// Among an open patch's late proofs, which may be deleted at any time.
    Late(Conviction),
    /// It has rotted or is gone.
    Nothing,
}

type Batch = Vec<(Delivery, Result<Found, Error>)>;

pub(super) struct ProofReads {
    evidence: Evidence,
    waiting: VecDeque<Delivery>,
    reading: Chore<Batch>,
    read: Batch,
}

impl ProofReads {
    pub(super) fn new(evidence: Evidence) -> Self {
        Self { evidence, waiting: VecDeque::new(), reading: Chore::default(), read: Vec::new() }
    }

    pub(super) fn push(&mut self, delivery: Delivery) {
        match delivery.is_urgent {
            true => self.waiting.push_front(delivery),
            false => self.waiting.push_back(delivery),
        }
        self.waiting.truncate(WAITING_MAX);
    }

    /// Ends a turn.
    pub(super) fn flush(&mut self) {
        if self.reading.is_idle() && !self.waiting.is_empty() {
            let batch = Vec::from_iter(self.waiting.drain(..BATCH_MAX.min(self.waiting.len())));
            let evidence = self.evidence.clone();
            let read = move |it: Delivery| (it, find(&evidence, &it.culprit));
            self.reading.start(move || Ok(batch.into_iter().map(read).collect()));
        }
    }

    /// Waits for a batch to be read. Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<(), Error> {
        let batch = self.reading.finished().await?;
        self.read.extend(batch);
        Ok(())
    }

    pub(super) fn take_read(&mut self) -> Batch {
        std::mem::take(&mut self.read)
    }
}

fn find(evidence: &Evidence, culprit: &PeerId) -> Result<Found, Error> {
    Ok(match evidence.read(culprit)? {
        Some(conviction) => Found::Kept(conviction),
        None => evidence.late().read(culprit)?.map_or(Found::Nothing, Found::Late),
    })
}

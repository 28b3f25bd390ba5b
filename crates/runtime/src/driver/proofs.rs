//! Takes each proof to the disk: written, so that it survives a kill, and then synced.

use std::collections::BTreeMap;
use std::sync::Arc;

use patchswarm_protocol::Role;
use patchswarm_trust::{Conviction, PeerId, Proof};

use super::chore::Chore;
use crate::Error;
use crate::state::Evidence;

/// Proofs that an origin also holds in memory: a whole launch's, in 50 MB.
const ORIGIN_HELD_MAX: usize = 16_384;

/// An origin writes up to this many of a turn's proofs before its messages leave, as all peers do.
/// A flood is written off the loop, since a file each takes seconds and all wait for the notices.
/// A kill may then lose some, as a power cut always could, and neighbours bring them again.
const WRITTEN_AT_ONCE: usize = 4;

/// No list here is longer than that of the culprits.
pub(super) struct Proofs {
    evidence: Evidence,
    held: BTreeMap<PeerId, Arc<Conviction>>,
    held_max: usize,
    /// All of these are held, and so can be handed out already.
    unwritten: Vec<Arc<Conviction>>,
    writing: Chore<Vec<PeerId>>,
    unsynced: Vec<PeerId>,
    syncing: Chore<Vec<PeerId>>,
    /// Since the driver last asked.
    synced: Vec<PeerId>,
}

impl Proofs {
    pub(super) fn new(evidence: Evidence, role: Role, kept_before: &[PeerId]) -> Self {
        Self {
            evidence,
            held: BTreeMap::new(),
            held_max: if role == Role::Origin { ORIGIN_HELD_MAX } else { 0 },
            unwritten: Vec::new(),
            writing: Chore::default(),
            // An earlier run may have been killed between writing a proof and syncing it.
            unsynced: kept_before.to_vec(),
            syncing: Chore::default(),
            synced: Vec::new(),
        }
    }

    pub(super) fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    pub(super) fn keep(&mut self, conviction: Arc<Conviction>) -> Result<(), Error> {
        if self.held.len() == self.held_max {
            return self.write(&conviction);
        }
        self.held.insert(conviction.culprit(), conviction.clone());
        self.unwritten.push(conviction);
        Ok(())
    }

    pub(super) fn get(&self, culprit: &PeerId) -> Option<Proof> {
        let held = self.held.get(culprit).map(|conviction| conviction.proof().clone());
        held.or_else(|| self.evidence.read(culprit))
    }

    /// Ends a turn. Proofs that come while others are being written or synced go together next.
    pub(super) fn flush(&mut self) -> Result<(), Error> {
        if self.writing.is_idle() {
            let batch = std::mem::take(&mut self.unwritten);
            if batch.len() <= WRITTEN_AT_ONCE {
                batch.iter().try_for_each(|conviction| self.write(conviction))?;
            } else {
                let evidence = self.evidence.for_another_thread();
                let write = move |it: &Arc<Conviction>| evidence.write(it).map(|()| it.culprit());
                self.writing.start(move || batch.iter().map(write).collect());
            }
        }
        if !self.unsynced.is_empty() && self.syncing.is_idle() {
            let (evidence, culprits) = (self.evidence.clone(), std::mem::take(&mut self.unsynced));
            self.syncing.start(move || evidence.sync(&culprits).map(|()| culprits));
        }
        Ok(())
    }

    /// The culprits whose proofs have become safe from a power cut since the last call.
    pub(super) fn take_synced(&mut self) -> Vec<PeerId> {
        std::mem::take(&mut self.synced)
    }

    /// Waits for a batch to be written or synced. Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<(), Error> {
        tokio::select! {
            written = self.writing.finished() => self.unsynced.extend(written?),
            synced = self.syncing.finished() => self.synced.extend(synced?),
        }
        Ok(())
    }

    /// Waits until all are synced.
    pub(super) async fn finish(&mut self) -> Result<(), Error> {
        loop {
            self.flush()?;
            if self.writing.is_idle() && self.syncing.is_idle() {
                return Ok(());
            }
            self.finished().await?;
        }
    }

    fn write(&mut self, conviction: &Conviction) -> Result<(), Error> {
        self.evidence.write(conviction)?;
        self.unsynced.push(conviction.culprit());
        Ok(())
    }
}

#[cfg(test)]
mod tests;

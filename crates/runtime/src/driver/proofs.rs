//! Takes each proof to the disk: written, so that it survives a kill, and then synced.
//!
//! A disk that is full or failing ends nobody. The proof then waits in memory, from where it is handed
//! out, and is not declared synced until a later try has succeeded.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::sync::Arc;

use patchswarm_protocol::Role;
use patchswarm_trust::{Conviction, PeerId, Proof};

use super::chore::Chore;
use crate::Error;
use crate::state::{Evidence, Journal};

/// Proofs that an origin or a seeder also holds in memory, to hand out: a whole launch's, in 50 MB.
const HELD_MAX: usize = 16_384;

/// More proofs than this at once are a flood. They are written off the loop, and synced as one journal
/// entry after another, since a sync for each file would keep an origin's log waiting for seconds.
const FEW: usize = 4;

/// Proofs that are written together. The first of a flood are so synced while the others are written.
const BATCH_MAX: usize = 512;

type Batch = Vec<Arc<Conviction>>;

/// No list here is longer than that of the culprits.
pub(super) struct Proofs {
    evidence: Evidence,
    /// `None` for proofs that may be deleted, which a journal would bring back.
    floods: Option<Journal<Proof>>,
    held: BTreeMap<PeerId, Arc<Conviction>>,
    held_max: usize,
    /// How many more may go to the disk.
    room: usize,
    /// All of these are held, and so can be handed out already.
    unwritten: Batch,
    /// So are these, which the disk has refused since the last tick.
    refused: Batch,
    has_warned: bool,
    writing: Chore<Done<Arc<Conviction>>>,
    unsynced: Batch,
    syncing: Chore<Done<PeerId>>,
    /// An earlier run may have been killed between writing a proof and syncing it.
    inherited: Vec<PeerId>,
    syncing_inherited: Chore<Done<PeerId>>,
    /// Since the driver last asked.
    synced: Vec<PeerId>,
    /// At a source, all that have been synced, in the order in which their files are read again.
    on_disk: VecDeque<PeerId>,
}

/// What a chore has done, or else why not and the proofs that must be written again.
type Done<T> = Result<Vec<T>, (Error, Batch)>;

impl Proofs {
    pub(super) fn new(
        evidence: Evidence,
        floods: Journal<Proof>,
        role: Role,
        kept_before: &[PeerId],
    ) -> Self {
        Self {
            room: evidence.proofs_max().saturating_sub(kept_before.len()),
            floods: Some(floods),
            held_max: if role == Role::Player { 0 } else { HELD_MAX },
            ..Self::late(evidence, kept_before)
        }
    }

    /// For an open patch's late proofs. The node bounds their number, and their pace.
    pub(super) fn late(evidence: Evidence, kept_before: &[PeerId]) -> Self {
        Self {
            room: usize::MAX,
            evidence,
            floods: None,
            held: BTreeMap::new(),
            held_max: 0,
            unwritten: Vec::new(),
            refused: Vec::new(),
            has_warned: false,
            writing: Chore::default(),
            unsynced: Vec::new(),
            inherited: kept_before.to_vec(),
            syncing_inherited: Chore::default(),
            syncing: Chore::default(),
            synced: Vec::new(),
            on_disk: VecDeque::new(),
        }
    }

    pub(super) fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    pub(super) fn keep(&mut self, conviction: Arc<Conviction>) {
        let Some(room) = self.room.checked_sub(1) else {
            self.warn("this open patch has too many culprits");
            self.hold(&conviction, HELD_MAX);
            return;
        };
        self.room = room;
        match self.hold(&conviction, self.held_max) {
            true => self.unwritten.push(conviction),
            false => self.write(conviction),
        }
    }

    /// A file that cannot be deleted now is dropped again after the next start.
    pub(super) fn discard(&mut self, culprit: PeerId) {
        self.held.remove(&culprit);
        for batch in [&mut self.unwritten, &mut self.refused, &mut self.unsynced] {
            batch.retain(|it| it.culprit() != culprit);
        }
        self.inherited.retain(|&it| it != culprit);
        self.evidence.path(&culprit).remove_file().ok();
    }

    /// `None` if it has rotted or is gone.
    pub(super) fn get(&self, culprit: &PeerId) -> Result<Option<Proof>, Error> {
        match self.held.get(culprit) {
            Some(held) => Ok(Some(held.proof().clone())),
            None => Ok(self.evidence.read(culprit)?.map(|kept| kept.proof().clone())),
        }
    }

    /// To be called about once a second.
    pub(super) fn try_again(&mut self) {
        self.unwritten.append(&mut self.refused);
    }

    /// Reads one file again, since a source hands its proofs out from memory and would never notice rot.
    /// One that has rotted is written anew, or else its culprit is returned, for the proof to be fetched.
    pub(super) fn scrub(&mut self) -> Option<PeerId> {
        let culprit = self.on_disk.pop_front()?;
        if !matches!(self.evidence.read(&culprit), Ok(None)) {
            self.on_disk.push_back(culprit);
            return None;
        }
        let held = self.held.get(&culprit).cloned();
        self.room += usize::from(held.is_none() && self.room < usize::MAX);
        self.unwritten.extend(held.clone());
        held.is_none().then_some(culprit)
    }

    /// Ends a turn. Proofs that come while others are being written or synced go together next.
    pub(super) fn flush(&mut self) {
        if self.writing.is_idle() {
            let batch: Batch =
                self.unwritten.drain(..BATCH_MAX.min(self.unwritten.len())).collect();
            if batch.len() <= FEW {
                batch.into_iter().for_each(|conviction| self.write(conviction));
            } else {
                let evidence = self.evidence.for_another_thread();
                self.writing.start(move || {
                    Ok(match batch.iter().try_for_each(|it| evidence.write(it)) {
                        Ok(()) => Ok(batch),
                        Err(error) => Err((error, batch)),
                    })
                });
            }
        }
        if !self.unsynced.is_empty() && self.syncing.is_idle() {
            let (evidence, floods) = (self.evidence.clone(), self.floods.clone());
            let batch = std::mem::take(&mut self.unsynced);
            self.syncing.start(move || Ok(sync(&evidence, floods.as_ref(), batch)));
        }
        if !self.inherited.is_empty() {
            let (evidence, culprits) = (self.evidence.clone(), std::mem::take(&mut self.inherited));
            self.syncing_inherited.start(move || Ok(sync_inherited(&evidence, culprits)));
        }
    }

    /// The culprits whose proofs have become safe from a power cut since the last call.
    pub(super) fn take_synced(&mut self) -> Vec<PeerId> {
        self.on_disk.extend(self.synced.iter().filter(|_| self.held_max > 0));
        std::mem::take(&mut self.synced)
    }

    /// Waits for a batch to be written or synced. Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<(), Error> {
        let done = tokio::select! {
            written = self.writing.finished() => written?.map(|it| self.unsynced.extend(it)),
            synced = self.syncing_inherited.finished() => synced?.map(|it| self.synced.extend(it)),
            synced = self.syncing.finished() => synced?.map(|it| self.synced.extend(it)),
        };
        if let Err((error, batch)) = done {
            self.postpone(&error, batch);
        }
        Ok(())
    }

    /// Waits until all are synced that the disk will take.
    pub(super) async fn finish(&mut self) -> Result<(), Error> {
        self.try_again();
        loop {
            self.flush();
            if self.writing.is_idle() && self.syncing.is_idle() && self.syncing_inherited.is_idle()
            {
                return Ok(());
            }
            self.finished().await?;
        }
    }

    /// Says whether it is held now.
    fn hold(&mut self, conviction: &Arc<Conviction>, held_max: usize) -> bool {
        if self.held.len() < held_max {
            self.held.insert(conviction.culprit(), conviction.clone());
        }
        self.held.contains_key(&conviction.culprit())
    }

    fn write(&mut self, conviction: Arc<Conviction>) {
        match self.evidence.write(&conviction) {
            Ok(()) => self.unsynced.push(conviction),
            Err(error) => self.postpone(&error, vec![conviction]),
        }
    }

    /// One for which even the memory has no room is fetched again when it is needed.
    fn postpone(&mut self, error: &Error, mut batch: Batch) {
        self.warn(error);
        batch.retain(|conviction| self.hold(conviction, HELD_MAX));
        self.refused.extend(batch);
    }

    fn warn(&mut self, reason: impl Display) {
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(%reason, "proofs are kept in memory only, and no origin lists those");
        }
    }
}

fn sync(evidence: &Evidence, floods: Option<&Journal<Proof>>, batch: Batch) -> Done<PeerId> {
    let culprits: Vec<_> = batch.iter().map(|it| it.culprit()).collect();
    let synced = match floods.filter(|_| batch.len() > FEW) {
        None => evidence.sync(&culprits),
        Some(floods) => {
            let appended = floods.append(batch.iter().map(|it| it.proof()));
            appended.and_then(|()| floods.sync()).inspect_err(|_| floods.forget_unsynced())
        }
    };
    synced.map(|()| culprits).map_err(|error| (error, batch))
}

fn sync_inherited(evidence: &Evidence, culprits: Vec<PeerId>) -> Done<PeerId> {
    let Err(error) = evidence.sync(&culprits) else { return Ok(culprits) };
    let read = |culprit| evidence.read(culprit).ok()?.map(Arc::new);
    Err((error, culprits.iter().filter_map(read).take(HELD_MAX).collect()))
}

#[cfg(test)]
mod tests;

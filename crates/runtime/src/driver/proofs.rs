//! Takes each proof to the disk: written, so that it survives a kill, and then synced.
//!
//! A disk that is full, failing or stalled stops nobody. The proof then waits in memory, from where it is handed
//! out, and is not declared synced until a later try has succeeded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::sync::Arc;

use patchswarm_protocol::Role;
use patchswarm_trust::{Conviction, Date, Manifest, PeerId};

use super::chore::Chore;
use crate::Error;
use crate::state::{Dated, Evidence, Flooded, Journal};

/// Proofs that an origin or a seeder also holds in memory, to hand out: a whole launch's, in 50 MB.
const HELD_MAX: usize = 16_384;

/// More proofs than this at once are a flood. The loop does not wait for them, and they are synced as one journal
/// entry after another, since a sync for each file would keep an origin's log waiting for seconds.
const FEW: usize = 4;

/// Proofs that are written together. The first of a flood are so synced while the others are written.
const BATCH_MAX: usize = 512;

type Batch = Vec<Arc<Conviction>>;

/// No list here is longer than that of the culprits.
pub(super) struct Proofs {
    evidence: Evidence,
    /// `None` for proofs that may be deleted, which a journal would bring back.
    floods: Option<Journal<Flooded>>,
    held: BTreeMap<PeerId, Arc<Conviction>>,
    held_max: usize,
    /// Of every proof that is kept. Another node may delete a void one's file before this one has looked.
    dates: BTreeMap<PeerId, Option<Date>>,
    /// How many more may go to the disk.
    room: usize,
    /// All of these are held, and so can be handed out already.
    unwritten: Batch,
    /// Their files go before the next batch is written.
    discarded: Vec<PeerId>,
    /// Held too, since the disk has refused them since the last tick.
    refused: Batch,
    has_warned: bool,
    writing: Chore<Vec<Written>>,
    unsynced: Batch,
    syncing: Chore<Synced>,
    /// An earlier run may have been killed between writing a proof and syncing it.
    inherited: Vec<PeerId>,
    syncing_inherited: Chore<Synced>,
    /// Since the driver last asked.
    synced: Vec<PeerId>,
    /// At a source, all that have been synced, in the order in which their files are read again.
    on_disk: VecDeque<PeerId>,
    /// Ends with a culprit, and whether its file has rotted.
    scrubbing: Chore<(PeerId, bool)>,
    /// Found so by a read that was slow.
    lost: Vec<PeerId>,
}

/// A proof, and why it was not written, if so.
type Written = (Arc<Conviction>, Result<(), Error>);

/// Whose proofs are synced, or else why not and the proofs that must be written again.
type Synced = Result<Vec<PeerId>, (Error, Batch)>;

impl Proofs {
    pub(super) fn new(
        evidence: Evidence,
        floods: Journal<Flooded>,
        role: Role,
        kept_before: &[Dated],
    ) -> Self {
        Self {
            room: evidence.proofs_max().saturating_sub(kept_before.len()),
            floods: Some(floods),
            held_max: if role == Role::Player { 0 } else { HELD_MAX },
            ..Self::late(evidence, kept_before)
        }
    }

    /// For an open patch's late proofs. The node bounds their number, and their pace.
    pub(super) fn late(evidence: Evidence, kept_before: &[Dated]) -> Self {
        Self {
            room: usize::MAX,
            evidence,
            floods: None,
            held: BTreeMap::new(),
            held_max: 0,
            unwritten: Vec::new(),
            discarded: Vec::new(),
            refused: Vec::new(),
            has_warned: false,
            writing: Chore::default(),
            unsynced: Vec::new(),
            inherited: kept_before.iter().map(|it| it.0).collect(),
            dates: kept_before.iter().copied().collect(),
            syncing_inherited: Chore::default(),
            syncing: Chore::default(),
            synced: Vec::new(),
            on_disk: VecDeque::new(),
            scrubbing: Chore::default(),
            lost: Vec::new(),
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
        self.dates.insert(conviction.culprit(), conviction.proof().signature.date);
        if self.hold(&conviction, self.held_max + HELD_MAX) {
            self.unwritten.push(conviction);
        }
    }

    /// A file that cannot be deleted now is dropped again after the next start.
    pub(super) async fn discard(&mut self, culprit: PeerId) {
        self.forget(&[culprit].into());
        self.write().await;
    }

    /// Discards the proofs that are void under this manifest. Returns their culprits.
    pub(super) fn discard_void(&mut self, manifest: &Manifest) -> BTreeSet<PeerId> {
        let held =
            self.held.values().filter(|it| it.proof().is_void(manifest)).map(|it| it.culprit());
        let kept = self.dates.iter().filter(|it| manifest.voids_proof(*it.1)).map(|it| *it.0);
        let culprits = BTreeSet::from_iter(held.chain(kept));
        self.room = self.room.saturating_add(culprits.len());
        self.forget(&culprits);
        culprits
    }

    fn forget(&mut self, culprits: &BTreeSet<PeerId>) {
        for culprit in culprits {
            self.held.remove(culprit);
            self.dates.remove(culprit);
        }
        for batch in [&mut self.unwritten, &mut self.refused, &mut self.unsynced] {
            batch.retain(|it| !culprits.contains(&it.culprit()));
        }
        self.inherited.retain(|it| !culprits.contains(it));
        self.on_disk.retain(|it| !culprits.contains(it));
        self.discarded.extend(culprits);
    }

    /// The proof, if it is in memory.
    pub(super) fn held(&self, culprit: &PeerId) -> Option<Arc<Conviction>> {
        self.held.get(culprit).cloned()
    }

    /// For one that has been read from the disk, so that a source reads those of its last run only once.
    pub(super) fn hold_if_room(&mut self, conviction: Arc<Conviction>) {
        self.hold(&conviction, self.held_max);
    }

    /// To be called about once a second.
    pub(super) fn try_again(&mut self) {
        self.unwritten.append(&mut self.refused);
    }

    /// Reads one file again, since a source hands its proofs out from memory and would never notice rot.
    /// One that has rotted is written anew, or else its culprit is returned, for the proof to be fetched.
    pub(super) async fn scrub(&mut self) -> Option<PeerId> {
        if self.scrubbing.is_idle()
            && let Some(culprit) = self.on_disk.pop_front()
        {
            let evidence = self.evidence.clone();
            let read = move || (culprit, matches!(evidence.read(&culprit), Ok(None)));
            if let Some(scrubbed) = self.scrubbing.attempt(read).await {
                self.take_scrubbed(scrubbed);
            }
        }
        self.lost.pop()
    }

    /// Ends a turn. Proofs that come while others are being written or synced go together next.
    pub(super) async fn flush(&mut self) {
        self.write().await;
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
        tokio::select! {
            written = self.writing.finished() => self.take_written(written?),
            synced = self.syncing_inherited.finished() => self.note_synced(synced?),
            synced = self.syncing.finished() => self.note_synced(synced?),
            scrubbed = self.scrubbing.finished() => self.take_scrubbed(scrubbed?),
        }
        Ok(())
    }

    /// Waits until all are synced that the disk will take.
    pub(super) async fn finish(&mut self) -> Result<(), Error> {
        self.try_again();
        loop {
            self.flush().await;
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

    /// A few are written before the turn ends, unless the disk stalls. So are all of a player's.
    async fn write(&mut self) {
        if !self.writing.is_idle() || (self.unwritten.is_empty() && self.discarded.is_empty()) {
            return;
        }
        let batch: Batch = self.unwritten.drain(..BATCH_MAX.min(self.unwritten.len())).collect();
        let is_flood = batch.len() > FEW && self.held_max > 0;
        let (evidence, discarded) = (self.evidence.clone(), std::mem::take(&mut self.discarded));
        let write = move || {
            discarded.iter().for_each(|culprit| drop(evidence.path(culprit).remove_file()));
            batch.iter().map(|it| (it.clone(), evidence.write(it))).collect()
        };
        if is_flood {
            self.writing.start(move || Ok(write()));
        } else if let Some(written) = self.writing.attempt(write).await {
            self.take_written(written);
        }
    }

    fn take_written(&mut self, written: Vec<Written>) {
        for (conviction, result) in written {
            match result {
                _ if self.discarded.contains(&conviction.culprit()) => {}
                Ok(()) => {
                    if self.held.len() > self.held_max {
                        self.held.remove(&conviction.culprit());
                    }
                    self.unsynced.push(conviction);
                }
                Err(error) => self.postpone(&error, vec![conviction]),
            }
        }
    }

    fn note_synced(&mut self, synced: Synced) {
        match synced {
            Ok(culprits) => self.synced.extend(culprits),
            Err((error, batch)) => self.postpone(&error, batch),
        }
    }

    fn take_scrubbed(&mut self, (culprit, has_rotted): (PeerId, bool)) {
        match self.held.get(&culprit) {
            _ if !has_rotted => self.on_disk.push_back(culprit),
            Some(held) => self.unwritten.push(held.clone()),
            None => {
                self.room = self.room.saturating_add(1);
                self.lost.push(culprit);
            }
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

fn sync(evidence: &Evidence, floods: Option<&Journal<Flooded>>, batch: Batch) -> Synced {
    let culprits: Vec<_> = batch.iter().map(|it| it.culprit()).collect();
    let synced = match floods.filter(|_| batch.len() > FEW) {
        None => evidence.sync(&culprits),
        Some(floods) => {
            let entries = Vec::from_iter(batch.iter().map(|it| it.proof().clone().into()));
            let appended = floods.append(&entries);
            appended.and_then(|()| floods.sync()).inspect_err(|_| floods.forget_unsynced())
        }
    };
    synced.map(|()| culprits).map_err(|error| (error, batch))
}

fn sync_inherited(evidence: &Evidence, culprits: Vec<PeerId>) -> Synced {
    let Err(error) = evidence.sync(&culprits) else { return Ok(culprits) };
    let read = |culprit| evidence.read(culprit).ok()?.map(Arc::new);
    Err((error, culprits.iter().filter_map(read).take(HELD_MAX).collect()))
}

#[cfg(test)]
mod tests;

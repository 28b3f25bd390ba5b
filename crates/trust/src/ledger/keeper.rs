//! An origin's rules: when it may confirm a release, whose ledgers it takes, and what a receipt means.
//!
//! An origin cannot tell a restart from a restored disk. It is therefore unsure after each start, until it has
//! read its sources past every cache, or has been attested to. A receipt says that both the disk and a source have a change, so either may lose it.

use serde::{Deserialize, Serialize};

use super::memory::Memory;
use super::signed::{Ledger, Relation};
use crate::{PatchId, Statement};

/// What one origin holds of one game, in one run.
///
/// The driver must sync [`memory`](Self::memory) before it passes on a receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keeper {
    memory: Memory,
    sources: Vec<Source>,
    is_sure: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Source {
    last_read: Option<Ledger>,
    /// Whether some read in this run has not forked from the memory.
    has_agreed: bool,
    /// Whether no cache can have answered such a read.
    has_agreed_directly: bool,
}

/// Why an origin gives no receipt for a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoReceipt {
    /// The origin holds an earlier ledger, or none.
    NotHeld,
    /// The origin's ledger has forked from this one, or has stopped its signer.
    Forked,
    /// The origin holds the ledger, but none of its sources does.
    SourceLacksIt,
    /// The origin holds a later ledger with a further origin, whose receipt the command would not await.
    OriginAdded,
}

impl Keeper {
    /// For an origin that has just started with this `memory` on its disk, and reads so many `sources`.
    pub fn new(memory: Memory, sources: usize) -> Self {
        Self { memory, sources: vec![Source::default(); sources], is_sure: false }
    }

    /// Makes the origin sure, since its disk is known or declared not to have gone back.
    pub fn trust_disk(&mut self) {
        self.is_sure = true;
    }

    /// Whether the origin may confirm releases.
    pub fn is_sure(&self) -> bool {
        self.is_sure
    }

    /// What the origin holds.
    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    /// The ledger that each source gave last.
    pub fn last_reads(&self) -> impl Iterator<Item = Option<&Ledger>> {
        self.sources.iter().map(|source| source.last_read.as_ref())
    }

    /// Takes what the source with this index has itself given to a read that began after the start. `None` means
    /// that it certainly has no ledger. The origin is sure once every source has so agreed with it.
    pub fn source_read(&mut self, index: usize, found: Option<&Ledger>) -> Relation {
        let relation = self.cache_read(index, found);
        self.sources[index].has_agreed_directly |= agrees(relation);
        self.is_sure |= self.sources.iter().all(|source| source.has_agreed_directly);
        relation
    }

    /// The same for an answer that a cache may have given. That shows what the source has once had, and not that it
    /// has nothing later.
    pub fn cache_read(&mut self, index: usize, found: Option<&Ledger>) -> Relation {
        let relation = self.take_read(found);
        let source = &mut self.sources[index];
        source.last_read = found.filter(|_| relation != Relation::Foreign).cloned();
        source.has_agreed |= agrees(relation);
        relation
    }

    /// Whether the origin is unsure, and an [attestation](Self::attested) would end that.
    pub fn awaits_attestation(&self) -> bool {
        !self.is_sure && self.sources.iter().all(|source| source.has_agreed)
    }

    /// Takes what the owner has read from its folders or its store since it opened its link to this run. That stands
    /// in for the source behind a cache, or where there is none.
    pub fn attested(&mut self, found: Option<&Ledger>) -> Relation {
        if !self.awaits_attestation() {
            return found.and_then(|it| self.offered(it)).unwrap_or(Relation::Same);
        }
        let relation = self.take_read(found);
        self.is_sure |= agrees(relation);
        relation
    }

    /// Takes a ledger from anyone. An unsure origin passes it over, since it may have lost the
    /// revocation of its signer.
    pub fn offered(&mut self, ledger: &Ledger) -> Option<Relation> {
        self.is_sure.then(|| self.memory.take(ledger))
    }

    /// Takes a ledger from a link that the game's owner has opened. An origin with no source takes it
    /// even while unsure, and stays so. Any other unsure one keeps its withdrawals, since those need no source.
    pub fn offered_by_owner(&mut self, ledger: &Ledger) -> Option<Relation> {
        if self.is_sure || self.sources.is_empty() {
            return Some(self.memory.take(ledger));
        }
        ledger.withdrawals().for_each(|(patch, it)| self.memory.keep_withdrawal(patch, it));
        None
    }

    /// See [`Memory::take_withdrawal`]. A withdrawal needs no source.
    pub fn take_withdrawal(&mut self, patch: PatchId, withdrawal: &Statement) -> bool {
        self.memory.take_withdrawal(patch, withdrawal)
    }

    /// See [`Memory::keep_withdrawal`].
    pub fn keep_withdrawal(&mut self, patch: PatchId, withdrawal: &Statement) {
        self.memory.keep_withdrawal(patch, withdrawal);
    }

    /// Succeeds if the origin holds this ledger or a later one, and so does a source, if it has any.
    pub fn receipt_for(&self, ledger: &Ledger) -> Result<(), NoReceipt> {
        match self.memory.relation_of(ledger) {
            Relation::Same | Relation::Earlier => {}
            Relation::Later => return Err(NoReceipt::NotHeld),
            Relation::Forked | Relation::Foreign => return Err(NoReceipt::Forked),
        }
        let is_known = |key| ledger.keys().running_origins().any(|origin| origin.key == key);
        let held = self.memory.ledger().into_iter();
        if !held.flat_map(|held| held.keys().running_origins()).all(|origin| is_known(origin.key)) {
            return Err(NoReceipt::OriginAdded);
        }
        let is_in_a_source = self.last_reads().flatten().any(|read| read.follows(ledger));
        (is_in_a_source || self.sources.is_empty()).then_some(()).ok_or(NoReceipt::SourceLacksIt)
    }

    fn take_read(&mut self, found: Option<&Ledger>) -> Relation {
        match (found, self.memory.ledger()) {
            (Some(ledger), _) => self.memory.take(ledger),
            (None, Some(_)) => Relation::Earlier,
            (None, None) => Relation::Same,
        }
    }
}

fn agrees(relation: Relation) -> bool {
    matches!(relation, Relation::Same | Relation::Later | Relation::Earlier)
}

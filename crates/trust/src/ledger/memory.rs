//! What a peer or an install keeps of a game. It only goes forward, and forgets no stop.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::error::LedgerError;
use super::keys::KeyRole;
use super::reader::{Reader, append};
use super::signed::{Ledger, Relation, SHORT_PARTS_LEN};
use crate::{Digest, Game, PatchId, PeerId, Statement};

const FILE_LABEL: &[u8] = b"patchswarm memory 1\n";
const ANY_VERSION: &[u8] = b"patchswarm memory ";
/// The label and a hash of the body come first.
const BODY_START: usize = FILE_LABEL.len() + size_of::<Digest>();
/// The forks that are kept for the studio's next command. The stops of any further ones still count.
const FORKS_MAX: usize = 2;

/// The latest ledger of one game, and the stops that it lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Memory {
    stops: Stops,
    ledger: Option<Ledger>,
    /// Ledgers that have forked from ours and brought a stop, the latest last.
    forks: Vec<Ledger>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stops {
    /// With every handover that has been seen.
    game: Game,
    withdrawals: BTreeMap<PatchId, Statement>,
    revoked: BTreeSet<PeerId>,
}

impl Memory {
    /// For one who has seen no ledger of this game.
    pub fn new(game: Game) -> Self {
        let stops = Stops { game, withdrawals: BTreeMap::new(), revoked: BTreeSet::new() };
        Self { stops, ledger: None, forks: Vec::new() }
    }

    /// For one who has seen only this ledger.
    pub fn of(ledger: &Ledger) -> Self {
        Self { ledger: Some(ledger.clone()), ..Self::new(ledger.game().clone()) }
    }

    /// The game, with every handover that has been seen.
    pub fn game(&self) -> &Game {
        &self.stops.game
    }

    /// The latest ledger.
    pub fn ledger(&self) -> Option<&Ledger> {
        self.ledger.as_ref()
    }

    /// Ledgers that have forked from that one, and have stops that it lacks.
    pub fn forks(&self) -> &[Ledger] {
        &self.forks
    }

    /// The release's withdrawal, wherever that was seen.
    pub fn withdrawal(&self, patch: PatchId) -> Option<&Statement> {
        let listed = self.ledger().and_then(|it| it.withdrawal(patch));
        listed.or_else(|| self.stops.withdrawals.get(&patch))
    }

    /// Whether every release that this ledger has withdrawn is withdrawn here too.
    pub fn has_the_withdrawals_of(&self, ledger: &Ledger) -> bool {
        ledger.withdrawals().all(|(patch, _)| self.withdrawal(patch).is_some())
    }

    /// The withdrawals that the ledger lacks.
    pub fn loose_withdrawals(&self) -> impl Iterator<Item = (PatchId, &Statement)> {
        self.stops.withdrawals.iter().map(|(patch, statement)| (*patch, statement))
    }

    /// Whether `key` has been revoked. The owner's key never is: it can only hand over.
    pub fn is_revoked(&self, key: PeerId) -> bool {
        let is_listed = self.ledger().is_some_and(|it| it.keys().revoked.contains(&key));
        key != self.game().owner() && (is_listed || self.stops.revoked.contains(&key))
    }

    /// Whether `key` has been revoked, has handed the game over, or has lost its grant by a handover.
    pub fn is_stopped(&self, key: PeerId) -> bool {
        let has_ended = self.ledger().is_some_and(|it| it.keys().has_ended(key));
        self.is_revoked(key) || self.game().has_retired(key) || has_ended
    }

    /// The owner, and the unstopped keys that have been granted this role.
    pub fn keys_with(&self, role: KeyRole) -> impl Iterator<Item = PeerId> {
        let current = self.ledger().filter(|it| it.game().owner() == self.game().owner());
        let granted = current.into_iter().flat_map(move |it| it.keys().with_role(role));
        std::iter::once(self.game().owner()).chain(granted.filter(|key| !self.is_stopped(*key)))
    }

    /// How `ledger` stands to this memory. Any ledger is later than none.
    pub fn relation_of(&self, ledger: &Ledger) -> Relation {
        let relation = self.ledger().map_or(Relation::Later, |held| ledger.relation_to(held));
        let is_current = ledger.game().continues(self.game())
            || (self.game().continues(ledger.game())
                && ledger.game().owner() == self.game().owner());
        match relation {
            Relation::Same | Relation::Earlier => relation,
            _ if !is_current || self.is_stopped(ledger.signer()) => Relation::Foreign,
            _ => relation,
        }
    }

    /// Whether `ledger` has a handover that is new to us. The thief of a retired key can make one, so
    /// take such a ledger only from an origin or from the game's own site.
    pub fn has_new_owner(&self, ledger: &Ledger) -> bool {
        !self.game().has_owner(ledger.game().owner())
    }

    /// Goes on to a later ledger, and keeps the stops of one that has forked. Returns which it was.
    pub fn take(&mut self, ledger: &Ledger) -> Relation {
        let relation = self.relation_of(ledger);
        match relation {
            Relation::Later => self.hold(ledger),
            Relation::Forked => self.keep_the_stops_of(ledger),
            Relation::Same | Relation::Earlier | Relation::Foreign => {}
        }
        relation
    }

    /// Like [`take`](Self::take), for a ledger that has just been confirmed. At a fork, that side is taken.
    pub fn take_confirmed(&mut self, ledger: &Ledger) -> Relation {
        let relation = self.take(ledger);
        if relation == Relation::Forked {
            let left = self.ledger.clone().expect("nothing forks from no ledger");
            self.hold(ledger);
            self.keep_the_stops_of(&left);
        }
        relation
    }

    /// Takes the handovers of a `game` that continues ours. Its owner must have signed what showed them.
    pub fn take_handovers(&mut self, game: &Game) {
        if game.continues(self.game()) {
            self.stops.game = game.clone();
        }
    }

    /// Adds what the `other` memory of the same game has. At a fork, our side stays.
    pub fn merge(&mut self, other: &Self) {
        if !self.game().is_related_to(other.game()) {
            return;
        }
        for ledger in other.ledger.iter().chain(&other.forks) {
            self.take(ledger);
        }
        self.take_handovers(other.game());
        self.stops.revoked.extend(&other.stops.revoked);
        for (patch, withdrawal) in other.loose_withdrawals() {
            self.keep_withdrawal(patch, withdrawal);
        }
        self.drop_what_is_listed();
    }

    /// Keeps a withdrawal if the owner or a granted key has signed it. Returns whether it is valid.
    pub fn take_withdrawal(&mut self, patch: PatchId, withdrawal: &Statement) -> bool {
        let is_valid = self.withdrawal(patch) == Some(withdrawal)
            || self.keys_with(KeyRole::Push).any(|key| withdrawal.withdraws(patch, key));
        if is_valid {
            self.keep_withdrawal(patch, withdrawal);
        }
        is_valid
    }

    /// Keeps a withdrawal that the caller has checked, now or in an earlier run.
    pub fn keep_withdrawal(&mut self, patch: PatchId, withdrawal: &Statement) {
        if self.withdrawal(patch).is_none() && withdrawal.withdrawal_reason().is_some() {
            self.stops.withdrawals.insert(patch, withdrawal.clone());
        }
    }

    fn hold(&mut self, ledger: &Ledger) {
        self.take_handovers(ledger.game());
        self.ledger = Some(ledger.clone());
        self.drop_what_is_listed();
    }

    fn drop_what_is_listed(&mut self) {
        let Some(ledger) = &self.ledger else { return };
        self.stops.withdrawals.retain(|patch, _| ledger.withdrawal(*patch).is_none());
        self.stops.revoked.retain(|key| !ledger.keys().revoked.contains(key));
        self.forks.retain(|fork| !ledger.follows(fork));
    }

    fn keep_the_stops_of(&mut self, fork: &Ledger) {
        let before = self.stops.clone();
        self.take_handovers(fork.game());
        self.stops.revoked.extend(&fork.keys().revoked);
        for (patch, withdrawal) in fork.withdrawals() {
            self.keep_withdrawal(patch, withdrawal);
        }
        self.drop_what_is_listed();
        if self.stops != before {
            self.forks.retain(|kept| !fork.follows(kept));
            self.forks.push(fork.clone());
            self.forks.drain(..self.forks.len().saturating_sub(FORKS_MAX));
        }
    }

    /// The memory as a file, with a hash by which damage shows.
    pub fn to_bytes(&self) -> Vec<u8> {
        let ledger = self.ledger().map(Ledger::to_shared);
        let forks = Vec::from_iter(self.forks.iter().map(Ledger::to_shared));
        let ledgers_len: usize = ledger.iter().chain(&forks).map(Bytes::len).sum();
        let mut file = Vec::with_capacity(ledgers_len + SHORT_PARTS_LEN);
        file.extend(FILE_LABEL.iter().chain(&[0; 32]));
        append(&mut file, &(&self.stops, ledger, forks));
        let hash = Digest::of(&file[BODY_START..]);
        file[FILE_LABEL.len()..BODY_START].copy_from_slice(&hash.0);
        file
    }

    /// Reads such a file. Nothing signs its loose stops, so it must come from our own disk.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, LedgerError> {
        Self::from_shared(&Bytes::copy_from_slice(bytes))
    }

    /// The same with no copy, since the memory keeps these bytes.
    pub fn from_shared(file: &Bytes) -> Result<Self, LedgerError> {
        // An update reads its install's memory and its peer's again and again, so the last two are kept. They come
        // from our own disk, so no stranger decides what that costs.
        static LAST: Mutex<[Option<(Bytes, Memory)>; 2]> = Mutex::new([None, None]);
        let last = || LAST.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, memory)) = last().iter().flatten().find(|it| it.0 == file) {
            return Ok(memory.clone());
        }
        let memory = Self::read(file)?;
        let mut last = last();
        *last = [Some((file.clone(), memory.clone())), last[0].take()];
        Ok(memory)
    }

    fn read(file: &Bytes) -> Result<Self, LedgerError> {
        let version = file.strip_prefix(ANY_VERSION).and_then(|rest| {
            let (version, rest) = rest.split_first_chunk::<2>()?;
            let (hash, body) = rest.split_first_chunk()?;
            (Digest::of(body).0 == *hash).then_some(version)
        });
        if !FILE_LABEL.ends_with(version.ok_or(LedgerError::Malformed)?) {
            return Err(LedgerError::Newer);
        }
        let (stops, ledger, forks): (_, Option<&[u8]>, Vec<&[u8]>) =
            Reader::at(file, BODY_START).last()?;
        let read = |bytes| Ledger::from_shared(&file.slice_ref(bytes));
        let ledger = ledger.map(read).transpose()?;
        Ok(Self { stops, ledger, forks: forks.into_iter().map(read).collect::<Result<_, _>>()? })
    }
}

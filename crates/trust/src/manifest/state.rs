//! A manifest as a view of its game's ledger.

use std::sync::Arc;

use super::Manifest;
use crate::{
    ChannelState, Cohort, Digest, Draft, Followed, Game, KeyRole, Ledger, Memory, PatchId, PeerId,
    Relation, SignedBuild, Statement, UnlockKey, Unlocking,
};

impl Manifest {
    /// The game, with every handover that has been seen. `None` for a release from before ledgers, until
    /// it is given [its product](Self::of_product) or a ledger.
    pub fn game(&self) -> Option<&Game> {
        self.memory().map(Memory::game)
    }

    /// The same release, whose index names this product. That tells the game of one from before ledgers.
    pub fn of_product(&self, product: &str) -> Self {
        match self.memory {
            Some(_) => self.clone(),
            None => self.under(Memory::new(Game::new(self.publisher(), product))),
        }
    }

    /// All that is known of the game.
    pub fn memory(&self) -> Option<&Memory> {
        self.memory.as_deref()
    }

    /// The latest ledger that has been seen.
    pub fn ledger(&self) -> Option<&Ledger> {
        self.memory()?.ledger()
    }

    /// The same patch under what [`Memory::take`] makes of this ledger.
    pub fn with_ledger(&self, ledger: &Ledger) -> (Self, Relation) {
        self.changed_by(ledger, Memory::take)
    }

    /// The same patch under what [`Memory::take_confirmed`] makes of this ledger.
    pub fn with_confirmed_ledger(&self, ledger: &Ledger) -> (Self, Relation) {
        self.changed_by(ledger, Memory::take_confirmed)
    }

    /// The same patch under this `memory`, to which ours is added. At a fork the given side stays.
    /// Another game's memory changes nothing.
    pub fn with_memory(&self, memory: &Memory) -> Self {
        let mut merged = memory.clone();
        match self.memory() {
            Some(ours) if !ours.game().is_related_to(memory.game()) => return self.clone(),
            None if !memory.game().has_owner(self.publisher()) => return self.clone(),
            // Anyone can sign a manifest that claims a game, so its handovers need their owner's word.
            Some(ours) if ours.ledger().is_none() && ours.game().owner() != self.publisher() => {}
            Some(ours) => merged.merge(ours),
            None => {}
        }
        let merged = self.under(merged);
        self.ledger().map_or(merged.clone(), |own| merged.noting_a_fork(own))
    }

    /// The same patch under this `memory` alone, but for the patch's own withdrawal. Another game's
    /// memory changes nothing.
    pub fn with_only(&self, memory: &Memory) -> Self {
        if self.may_be_of(memory.game()) { self.under(memory.clone()) } else { self.clone() }
    }

    /// Whether nothing shows that this is another game's patch.
    pub fn may_be_of(&self, game: &Game) -> bool {
        self.game().map_or(game.has_owner(self.publisher()), |ours| ours.is_related_to(game))
    }

    /// Whether the release may be confirmed: it is not withdrawn, names no revoked key, and has the
    /// owner's signature or a place in the ledger. A granted key's must also name only origins of the owner's choice.
    pub fn stands(&self) -> bool {
        self.stands_by(self.ledger().filter(|_| self.is_kept()))
    }

    /// Whether the release [`stands`](Self::stands), or would once the other side of a fork is confirmed.
    pub fn may_stand(&self) -> bool {
        self.stands_by(self.keeping_ledger())
    }

    fn stands_by(&self, keeping: Option<&Ledger>) -> bool {
        let is_the_owners = self.memory().is_none_or(|it| self.publisher() == it.game().owner());
        // An origin of a thief's own would confirm its release after the revocation, and frame honest peers.
        let is_allowed = |ledger: &Ledger| {
            let is_in_the_roster = |key| ledger.keys().origins.iter().any(|it| it.key == key);
            ledger.game().has_owner(self.publisher()) || self.origin_keys().all(is_in_the_roster)
        };
        !self.is_stopped() && (is_the_owners || keeping.is_some_and(is_allowed))
    }

    /// Whether the release is withdrawn under any id, is the way back to one that is, or names a revoked key.
    pub fn is_stopped(&self) -> bool {
        let Some(memory) = self.memory() else { return self.withdrawal().is_some() };
        let mut named = self.origin_keys().chain([self.publisher(), self.terms().admission]);
        // A way back falls with its release at once, though a withdrawal may reach the ledger only later.
        let entry = self.ledger().and_then(|it| it.release(self.id()));
        let is_stopped = |old: PatchId| {
            let reason = memory.withdrawal(old).and_then(|it| it.reason_for(old));
            reason.is_some_and(|it| it != Draft::REISSUE_REASON)
        };
        self.withdrawal().is_some()
            || memory
                .ledger()
                .into_iter()
                .chain(memory.forks())
                .any(|it| it.has_withdrawn_the_build_of(self))
            || entry.is_some_and(|it| it.predecessors().any(is_stopped))
            || named.any(|key| memory.is_revoked(key))
    }

    /// Whether the pinned key or game speaks for this manifest. An install that has seen a handover
    /// must also ask whether it [`stands`](Self::stands).
    pub fn matches_pin(&self, pin: PeerId) -> bool {
        let is_pinned = |game: &Game| game.is_pinned_by(pin);
        let signed_for = self.game().filter(|game| game.owner() == self.publisher());
        let kept_by = self.keeping_ledger().map(Ledger::game);
        self.publisher() == pin
            || signed_for.is_some_and(is_pinned)
            || kept_by.is_some_and(is_pinned)
    }

    /// The key of a sealed release, once that is unlocked. An early program's notice has no time.
    pub fn unlocking(&self) -> Option<Unlocking> {
        let untimed = || self.notice::<UnlockKey>().map(|key| Unlocking { key, at_ms: 0 });
        let listed = self.ledger().and_then(|ledger| ledger.unlock(self.id()));
        listed.or_else(|| self.notice()).or_else(untimed)
    }

    /// The same patch, as one that came by this channel.
    pub fn following(&self, followed: Followed) -> Self {
        Self { followed: Some(Arc::new(followed)), ..self.clone() }
    }

    /// The same patch, as one that came by no channel.
    pub fn unfollowed(&self) -> Self {
        Self { followed: None, ..self.clone() }
    }

    /// The channel by which the manifest was found.
    pub fn followed(&self) -> Option<&Followed> {
        self.followed.as_deref()
    }

    /// The install for which that channel was read.
    pub fn cohort(&self) -> Option<Cohort> {
        self.followed()?.cohort
    }

    /// That channel's state in the latest ledger.
    pub fn channel_state(&self) -> Option<&ChannelState> {
        self.ledger()?.channel(&self.followed()?.name)
    }

    /// The live release, if a channel offers this manifest as a way back to it.
    pub fn leads_back_to(&self) -> Option<PatchId> {
        let id = self.id();
        let is_a_way = |it: &&ChannelState| it.names(id) && ![it.live, it.next].contains(&Some(id));
        self.ledger()?.channels().map(|(_, it)| it).find(is_a_way)?.live
    }

    /// Whether this is a withdrawal of the patch that counts: one that has been seen before, or one by the
    /// manifest's publisher, the owner or a granted key. A stopped key's is void.
    pub(super) fn is_withdrawn_by(&self, statement: &Statement) -> bool {
        let signed_by = |key| statement.withdraws(self.id(), key);
        let Some(memory) = self.memory() else { return signed_by(self.publisher()) };
        let others = memory.keys_with(KeyRole::Push).filter(|key| *key != self.publisher());
        let publisher = Some(self.publisher()).filter(|key| !memory.is_stopped(*key));
        memory.withdrawal(self.id()) == Some(statement)
            || publisher.into_iter().chain(others).any(signed_by)
    }

    fn is_kept(&self) -> bool {
        self.ledger().is_some_and(|ledger| ledger.release(self.id()).is_some())
    }

    /// The held ledger if it keeps the release, or else a fork that does and whose signer is not stopped.
    fn keeping_ledger(&self) -> Option<&Ledger> {
        let fork = self.kept_by_a_fork.as_ref().filter(|it| self.has_forked_from(it));
        self.ledger().filter(|_| self.is_kept()).or(fork)
    }

    fn has_forked_from(&self, ledger: &Ledger) -> bool {
        self.memory().is_some_and(|memory| memory.relation_of(ledger) == Relation::Forked)
    }

    fn noting_a_fork(mut self, ledger: &Ledger) -> Self {
        if ledger.release(self.id()).is_some() && self.has_forked_from(ledger) {
            self.kept_by_a_fork = Some(ledger.clone());
        }
        self
    }

    fn changed_by(
        &self,
        ledger: &Ledger,
        take: fn(&mut Memory, &Ledger) -> Relation,
    ) -> (Self, Relation) {
        let Some(memory) = self.memory() else {
            // The product is unknown, so the ledger itself must show that this is its release.
            return match ledger.game().has_owner(self.publisher()) && ledger.mentions(self.id()) {
                true => (self.under(Memory::of(ledger)), Relation::Later),
                false => (self.clone(), Relation::Foreign),
            };
        };
        let mut changed = memory.clone();
        let relation = take(&mut changed, ledger);
        let manifest = if changed == *memory { self.clone() } else { self.under(changed) };
        (manifest.noting_a_fork(ledger), relation)
    }

    fn under(&self, memory: Memory) -> Self {
        let statements = self.statements().cloned().collect();
        Self { memory: Some(Arc::new(memory)), ..self.clone() }.restated(statements)
    }
}

impl SignedBuild for Manifest {
    fn patch(&self) -> PatchId {
        self.id()
    }

    fn build_salt(&self) -> super::Salt {
        self.salt()
    }

    fn contents(&self) -> Option<(Digest, &[u8])> {
        Some((self.file_hash(), self.index()?))
    }
}

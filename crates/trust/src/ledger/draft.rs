//! The next ledger: all the copies that a command has found, folded into one, and the command's change.

mod entries;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::body::{Body, SignedKeys};
use super::builds::{Builds, SignedBuild};
use super::dates::EarlierDates;
use super::entries::Entries;
use super::error::LedgerError;
use super::history::{ChangeId, History};
use super::keys::{Amnesty, KeyRole, Keys};
use super::signed::Ledger;
use super::table::{Branches, Side};
use crate::{Game, Identity, PatchId, PeerId, Statement};

/// What a command has found of a game's ledger.
#[derive(Clone, Copy, Debug)]
pub struct Copies<'a> {
    /// The game, as far as the command knows it. Ledgers of other games are passed over.
    pub game: &'a Game,
    /// The key that is to sign. Of two handovers that contradict each other, the one to it counts.
    pub signer: PeerId,
    /// The copies in the store and in folders, and those that origins have merely seen.
    pub stored: &'a [Ledger],
    /// The ledgers that origins hold. The next ledger follows each, even if a stopped key has signed it.
    pub held: &'a [Ledger],
}

/// A ledger that is being changed. It follows every copy that it was made from.
#[derive(Clone, Debug)]
pub struct Draft {
    game: Game,
    change: ChangeId,
    history: History,
    keys: Keys,
    /// The owner's signature on the keys as they were found. It serves for as long as they stay so.
    found_keys: Option<SignedKeys>,
    /// The keys as they were folded, with the change that set each part.
    folded_keys: Keys,
    /// The highest version of the keys in any copy.
    keys_version: u64,
    withdrawals: BTreeMap<PatchId, Statement>,
    withdrawn_builds: Builds,
    entries: Entries,
    earlier_dates: EarlierDates,
    /// The latest signature of any copy so far.
    signed_ms: u64,
    /// The latest signature or renewal of any copy. A signer whose clock is behind goes by this, so that
    /// no channel expires sooner. Stopping a key clears it, since a thief may have signed any time.
    renewed_ms: u64,
    /// See [`Self::pardon_since`].
    amnesty_from_ms: Option<u64>,
}

impl Draft {
    /// The reason of a withdrawal that [awaits a reissue](Self::awaits_reissue). Players are shown it.
    pub const REISSUE_REASON: &str = "the studio has replaced a key; update again";

    /// A game's first ledger.
    pub fn new(game: Game, change: ChangeId) -> Self {
        Self {
            game,
            change,
            history: History::default(),
            keys: Keys::default(),
            found_keys: None,
            folded_keys: Keys::default(),
            keys_version: 0,
            withdrawals: BTreeMap::new(),
            withdrawn_builds: Builds::default(),
            entries: Entries::default(),
            earlier_dates: EarlierDates::default(),
            signed_ms: 0,
            renewed_ms: 0,
            amnesty_from_ms: None,
        }
    }

    /// The ledger after this one.
    pub fn after(ledger: &Ledger, change: ChangeId) -> Self {
        let mut draft = Self::new(ledger.game().clone(), change);
        draft.fold(ledger);
        draft
    }

    /// The ledger after all these. It unites their histories and stops, and takes each entry from the
    /// copy whose change the others have not seen. A channel that two have changed names nothing.
    pub fn merging(copies: Copies, change: ChangeId) -> Self {
        let all = || copies.stored.iter().chain(copies.held);
        let games = all().map(Ledger::game).filter(|it| it.continues(copies.game));
        let rank = |game: &&Game| (game.owner() == copies.signer, game.owners().count());
        // A signer that has handed over must learn of that, so any later handover counts too.
        let chosen = games.clone().max_by_key(rank).unwrap_or(copies.game);
        let game = games.filter(|it| it.continues(chosen)).max_by_key(|it| it.owners().count());
        let mut draft = Self::new(game.unwrap_or(chosen).clone(), change);

        let mut ledgers = Vec::from_iter(all().filter(|it| draft.game.continues(it.game())));
        // A copy that has already folded two others then comes before them.
        ledgers.sort_by_key(|it| (Reverse(it.change_count()), it.id()));
        let owner = draft.game.owner();
        let of_the_owner = |it: &&&Ledger| it.game().owner() == owner;
        let revoked = ledgers.iter().filter(of_the_owner).flat_map(|it| &it.keys().revoked);
        let revoked = BTreeSet::from_iter(revoked.filter(|key| **key != owner));
        // A handover that only `copies.game` shows has no ledger yet, and leaves the last ones valid.
        let has_handed_over = ledgers.iter().any(|it| of_the_owner(&it));
        let is_stopped = |it: &&Ledger| {
            (has_handed_over && !of_the_owner(&it)) || revoked.contains(&it.signer())
        };
        let (stopped, valid): (Vec<_>, Vec<_>) = ledgers.iter().copied().partition(is_stopped);
        valid.into_iter().for_each(|ledger| draft.fold(ledger));
        let stopped_but_held = stopped.into_iter().filter(|it| copies.held.contains(it));
        stopped_but_held.for_each(|ledger| draft.overrule(ledger));
        draft
    }

    /// The ledger in which a new owner takes the game over. The old key may have been stolen, so this believes only the
    /// `stored` copies, and [overrules](Self::overrule) the `held` ones.
    pub fn for_a_handover(copies: Copies, change: ChangeId) -> Self {
        let mut draft = Self::merging(Copies { held: &[], ..copies }, change);
        let game = draft.game.clone();
        copies.held.iter().filter(|it| game.continues(it.game())).for_each(|it| draft.overrule(it));
        draft
    }

    fn fold(&mut self, ledger: &Ledger) {
        let theirs = ledger.body();
        if !self.history.contains(&theirs.change) {
            let branches = Branches {
                ours: &self.history,
                they_have_seen: &|change| ledger.has_seen(change),
                are_they_later: theirs.signed_ms > self.signed_ms,
                change: self.change,
            };
            match self.history.is_empty() {
                true => self.entries.clone_from(&theirs.entries),
                false => self.entries.fold(&theirs.entries, &branches),
            }
            let ours = self.found_keys.as_ref().map(|it| it.set_by);
            let side = match ours {
                None if self.history.is_empty() => Side::Theirs,
                _ => branches.side(ours.unwrap_or(self.change), theirs.keys.set_by),
            };
            let their_keys = || theirs.keys.keys.resolved(theirs.keys.set_by);
            match side {
                Side::Ours => {}
                Side::Theirs => {
                    let ours = std::mem::replace(&mut self.keys, theirs.keys.keys.clone());
                    self.keys.add_the_stops_of(&ours);
                    (self.folded_keys, self.found_keys) = (their_keys(), Some(theirs.keys.clone()));
                }
                Side::Conflict => {
                    self.folded_keys.add_the_stops_of(&self.keys);
                    self.folded_keys = self.folded_keys.folded(&their_keys(), &branches);
                    (self.keys, self.found_keys) = (self.folded_keys.clone(), None);
                }
            }
            self.signed_ms = self.signed_ms.max(theirs.signed_ms);
            self.earlier_dates.add(&theirs.earlier_dates, theirs.signed_ms);
        }
        // An earlier ledger's time may have been cleared since.
        if !self.history.contains(&theirs.change) || self.history.len() == ledger.change_count() {
            self.renewed_ms = self.renewed_ms.max(ledger.renewed_ms());
        }
        self.follow(ledger);
    }

    /// Follows a stopped key's ledger, and believes none of its entries. A channel that it has changed
    /// names nothing, since that change may have been an honest one that replaced a release.
    ///
    /// A handover does this with what only origins and sites show, since a thief may have signed that.
    pub fn overrule(&mut self, ledger: &Ledger) {
        for (name, theirs) in ledger.body().entries.channels.unseen(&self.history) {
            if let Some(ours) = self.entries.channels.get(name)
                && !ours.named().eq(theirs.named())
            {
                self.entries.channels.set(name.clone(), ours.disputed(), self.change);
            }
        }
        self.follow(ledger);
    }

    /// Takes all that [`Ledger::follows`] asks for.
    fn follow(&mut self, ledger: &Ledger) {
        let theirs = ledger.body();
        self.history.add(&theirs.history, theirs.change);
        self.keys.add_the_stops_of(&theirs.keys.keys);
        self.keys_version = self.keys_version.max(theirs.keys.version);
        self.withdrawn_builds.add_all(&theirs.withdrawn_builds);
        for (patch, withdrawal) in &theirs.withdrawals {
            self.withdraw(*patch, withdrawal.clone());
        }
    }

    /// Signs the ledger at this Unix time, with the owner's key or a granted one.
    pub fn sign(mut self, signer: &Identity, now_ms: u64) -> Result<Ledger, LedgerError> {
        let is_owner = signer.id() == self.game.owner();
        if !self.game.is_valid() {
            return Err(LedgerError::Handover);
        } else if self.is_stopped(signer.id()) {
            return Err(LedgerError::StoppedKey);
        } else if !self.signers().any(|key| key == signer.id()) {
            return Err(LedgerError::NoRight);
        }
        self.withdraw_successors(signer);
        self.leave_the_withdrawn();
        self.note_departures(now_ms);
        // The blocks that are signed under this ledger must be told from all earlier ones.
        let signed_ms =
            now_ms.max(self.renewed_ms.saturating_add(self.amnesty_from_ms.is_some().into()));
        self.keys
            .amnesties
            .extend(self.amnesty_from_ms.map(|from_ms| Amnesty { from_ms, until_ms: signed_ms }));
        let Self { game, change, history, mut keys, withdrawals, entries, .. } = self;
        let still_serves = |it: &SignedKeys| {
            it.keys == keys && it.version == self.keys_version && it.is_signed(&game)
        };
        let keys = match self.found_keys.filter(still_serves) {
            Some(found) => found,
            None if is_owner => {
                keys.note_changes(&self.folded_keys, change);
                SignedKeys::sign(&game, keys, self.keys_version.saturating_add(1), change, signer)
            }
            None => return Err(LedgerError::NeedsOwner),
        };
        let body = Body {
            game,
            keys,
            change,
            history,
            withdrawals,
            withdrawn_builds: self.withdrawn_builds,
            entries,
            earlier_dates: self.earlier_dates.kept_at(signed_ms),
            signer: signer.id(),
            signed_ms,
        };
        Ledger::sign(body, signer)
    }

    /// A build that is withdrawn for good is so under its later ids too, even one that a fork has brought.
    fn withdraw_successors(&mut self, signer: &Identity) {
        let final_reason = |old: PatchId| {
            self.withdrawal(old)?.reason_for(old).filter(|it| *it != Self::REISSUE_REASON)
        };
        let withdrawals = self.releases().filter_map(|(patch, entry)| {
            let reason = entry.predecessors().find_map(final_reason)?;
            Some((patch, Statement::withdrawal(patch, signer, reason).ok()?))
        });
        for (patch, withdrawal) in Vec::from_iter(withdrawals) {
            self.withdraw(patch, withdrawal);
        }
    }

    /// The game, with every handover that any copy has shown.
    pub fn game(&self) -> &Game {
        &self.game
    }

    /// The change that this draft makes.
    pub fn change(&self) -> ChangeId {
        self.change
    }

    /// Whether some copy has seen this change.
    pub fn has_seen(&self, change: ChangeId) -> bool {
        self.history.contains(&change)
    }

    /// Whether no copy was found, so that this is the game's first ledger.
    pub fn is_first(&self) -> bool {
        self.history.is_empty()
    }

    /// Whether `key` has been revoked, has handed the game over, or has lost its grant by a handover.
    pub fn is_stopped(&self, key: PeerId) -> bool {
        let has_ended = self.keys.revoked.contains(&key) || self.keys.has_ended(key);
        key != self.game.owner() && (self.game.has_owner(key) || has_ended)
    }

    /// The keys that may sign a ledger or a withdrawal.
    pub fn signers(&self) -> impl Iterator<Item = PeerId> {
        std::iter::once(self.game.owner()).chain(self.keys.with_role(KeyRole::Push))
    }

    /// Gives the game to `next`, which must then sign. Every grant ends, since the old key's thief may have
    /// made it. The releases that the ledger keeps go on counting, whether the old key or a granted one has signed them.
    pub fn hand_over(&mut self, owner: &Identity, next: PeerId) -> Result<(), LedgerError> {
        if self.game.has_retired(owner.id()) {
            return Err(LedgerError::StoppedKey);
        } else if owner.id() != self.game.owner() {
            return Err(LedgerError::NeedsOwner);
        }
        let game = self.game.handed_over(owner, next);
        self.game = game.is_valid().then_some(game).ok_or(LedgerError::Handover)?;
        self.renewed_ms = 0;
        let signers = BTreeSet::from_iter(self.releases().map(|(_, it)| it.signer));
        let Keys { grants, revoked, .. } = &mut self.keys;
        grants.remove(&next);
        revoked.extend(grants.extract_if(.., |key, _| !signers.contains(key)).map(|(key, _)| key));
        grants.values_mut().for_each(|it| it.role = KeyRole::Ended);
        Ok(())
    }

    /// Takes the handovers of a `game` that continues this one, as from an imported channel.
    pub fn take_handovers(&mut self, game: &Game) {
        if game.continues(&self.game) {
            self.game = game.clone();
        }
    }

    /// What only the owner may change.
    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// The same, to change. Only the owner can then sign.
    pub fn keys_mut(&mut self) -> &mut Keys {
        &mut self.keys
    }

    /// Voids the expulsions since this Unix time. Only the owner can then sign.
    ///
    /// A block has the date of its signer's ledger, so the span begins with the last change that is known to be as early.
    pub fn pardon_since(&mut self, since_ms: u64) {
        let added = self.releases().map(|(_, it)| it.added_ms);
        let changes = self.channels().map(|(_, it)| it.promoted_ms).chain(added);
        self.amnesty_from_ms = Some(changes.filter(|it| *it <= since_ms).max().unwrap_or(0));
    }

    /// Has the ledger dated by its signer's clock, if an earlier signer's was past this Unix time.
    pub fn forget_a_date_after(&mut self, latest_ms: u64) {
        self.renewed_ms = if self.renewed_ms > latest_ms { 0 } else { self.renewed_ms };
    }

    /// Stops a key for good.
    pub fn revoke(&mut self, key: PeerId) {
        self.keys.grants.remove(&key);
        if self.keys.revoked.insert(key) {
            self.renewed_ms = 0;
        }
    }

    /// See [`Ledger::withdrawal`].
    pub fn withdrawal(&self, patch: PatchId) -> Option<&Statement> {
        self.withdrawals.get(&patch)
    }

    /// Every release that has been withdrawn.
    pub fn withdrawn(&self) -> impl Iterator<Item = PatchId> {
        self.withdrawals.keys().copied()
    }

    /// Stops a release for good, by a withdrawal that the caller has made or checked. An earlier one stays, unless
    /// it only [awaits a reissue](Self::awaits_reissue).
    pub fn withdraw(&mut self, patch: PatchId, withdrawal: Statement) {
        let is_final = || withdrawal.reason_for(patch) != Some(Self::REISSUE_REASON);
        if self.withdrawal(patch).is_none() || (self.awaits_reissue(patch) && is_final()) {
            self.withdrawals.insert(patch, withdrawal);
        }
    }

    /// Stops every manifest of this release's build, if the release is withdrawn for good. A store that has been restored
    /// may no longer know the ids under which the build was signed again.
    pub fn withdraw_the_build_of(&mut self, release: &impl SignedBuild) {
        if self.withdrawal(release.patch()).is_some() && !self.awaits_reissue(release.patch()) {
            self.withdrawn_builds.add(release);
        }
    }

    /// Whether the release is withdrawn only for a key that it names, so that its build may be signed again.
    pub fn awaits_reissue(&self, patch: PatchId) -> bool {
        self.withdrawal(patch).and_then(|it| it.reason_for(patch)) == Some(Self::REISSUE_REASON)
    }

    /// Whether the owner may sign again the build whose manifest has this `publisher`. A granted key's may be a
    /// thief's, unless the studio says that it `is_good`.
    pub fn may_sign_again(&self, patch: PatchId, publisher: PeerId, is_good: bool) -> bool {
        self.awaits_reissue(patch) && (is_good || self.game.has_owner(publisher))
    }

    /// Lists a withdrawal that an origin has shown, if one of the [`signers`](Self::signers) has made
    /// it. Returns whether the release is now withdrawn.
    pub fn take_withdrawal(&mut self, patch: PatchId, withdrawal: &Statement) -> bool {
        if self.signers().any(|key| withdrawal.withdraws(patch, key)) {
            self.withdraw(patch, withdrawal.clone());
        }
        self.withdrawal(patch).is_some()
    }
}

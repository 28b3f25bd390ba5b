//! What a ledger's signer signs, in today's format, and the owner's own signature on the keys in it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::builds::Builds;
use super::dates::EarlierDates;
use super::entries::Entries;
use super::error::LedgerError;
use super::history::{ChangeId, History};
use super::keys::{KeyRole, Keys, Provenance};
use super::reader::{Reader, append};
use crate::domain::{GamePart, Message};
use crate::{Game, Identity, PatchId, PeerId, Signature, Statement};

#[derive(Clone, Debug)]
pub(super) struct Body {
    pub(super) game: Game,
    pub(super) keys: SignedKeys,
    pub(super) change: ChangeId,
    pub(super) history: History,
    pub(super) withdrawals: BTreeMap<PatchId, Statement>,
    pub(super) withdrawn_builds: Builds,
    pub(super) entries: Entries,
    pub(super) earlier_dates: EarlierDates,
    pub(super) signer: PeerId,
    pub(super) signed_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SignedKeys {
    pub(super) keys: Keys,
    /// Rises with each change of the keys, so that a granted key cannot bring earlier ones back.
    pub(super) version: u64,
    pub(super) set_by: ChangeId,
    signature: Signature,
}

impl Body {
    pub(super) fn read(reader: &mut Reader) -> Result<Self, LedgerError> {
        let (game, mut keys): (_, SignedKeys) = reader.value()?;
        keys.keys.provenance = reader.value()?;
        let (change, history) = (reader.value()?, History::read(reader)?);
        let ((withdrawals, withdrawn_builds), entries) = (reader.value()?, Entries::read(reader)?);
        let (earlier_dates, signer, signed_ms) = reader.value()?;
        Ok(Self {
            game,
            keys,
            change,
            history,
            withdrawals,
            withdrawn_builds,
            entries,
            earlier_dates,
            signer,
            signed_ms,
        })
    }

    pub(super) fn write(&self, file: &mut Vec<u8>) {
        append(file, &(&self.game, &self.keys, &self.keys.keys.provenance));
        append(file, &(self.change, &self.history, &self.withdrawals, &self.withdrawn_builds));
        self.entries.write(file);
        append(file, &(&self.earlier_dates, self.signer, self.signed_ms));
    }

    pub(super) fn allows(&self, key: PeerId, role: KeyRole) -> bool {
        key == self.game.owner()
            || (self.keys.keys.with_role(role).any(|it| it == key) && !self.game.has_retired(key))
    }

    pub(super) fn check(&self) -> Result<(), LedgerError> {
        if !self.allows(self.signer, KeyRole::Push) {
            return Err(LedgerError::NoRight);
        }
        let is_plain = |statement: &Statement| statement.withdrawal_reason().is_some();
        if !self.withdrawals.values().all(is_plain) || self.history.contains(&self.change) {
            return Err(LedgerError::Malformed);
        }
        self.keys.keys.check()?;
        self.earlier_dates.check()?;
        self.entries.check()
    }
}

impl SignedKeys {
    pub(super) fn sign(
        game: &Game,
        keys: Keys,
        version: u64,
        set_by: ChangeId,
        owner: &Identity,
    ) -> Self {
        let unsigned = Self { keys, version, set_by, signature: Signature([0; 64]) };
        Self { signature: owner.sign(&unsigned.message(game)), ..unsigned }
    }

    pub(super) fn is_signed(&self, game: &Game) -> bool {
        game.owner().verify(&self.message(game), &self.signature).is_ok()
    }

    /// The message covers the handovers too, so that nobody can strip one off or put one before them.
    /// An empty provenance adds nothing to it, so a granted key can carry over keys that were signed in the first format.
    fn message(&self, game: &Game) -> Message {
        let first = (game, &self.keys, self.version, self.set_by);
        match self.keys.provenance == Provenance::default() {
            true => Message::game(GamePart::Keys, &first),
            false => Message::game(GamePart::Keys, &(first, &self.keys.provenance)),
        }
    }
}

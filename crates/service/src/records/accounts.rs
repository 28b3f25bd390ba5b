//! Which machines each account has. Every account has a file of its own, so that a crowd contends for none.
//!
//! An account's id is the first 16 bytes of the BLAKE3 hash of the login's `sub`, keyed with a random salt in the records.

use std::collections::BTreeMap;

use patchswarm_trust::PeerId;
use serde::{Deserialize, Serialize};

use super::{AccountId, Order, Records, decode};
use crate::Error;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Account {
    name: String,
    /// Each key, and the Unix time in milliseconds at which its last ticket expires and its place is free.
    machines: BTreeMap<PeerId, u64>,
    /// The last unban that has freed them.
    #[serde(default)]
    freed_by: Order,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Admission {
    Given,
    /// Other machines have every place, until this Unix time in milliseconds.
    FullUntil(u64),
}

impl Records {
    /// Gives a machine a place until its ticket expires, and returns once the store has that.
    pub(crate) fn admit(
        &self,
        (id, name): (&AccountId, &str),
        (machine, expires_ms): (PeerId, u64),
        machines_max: usize,
        now_ms: u64,
    ) -> Result<Admission, Error> {
        self.change_account((id, name), false, |Account { machines, .. }| {
            machines.retain(|_, until_ms| *until_ms > now_ms);
            if machines.len() >= machines_max && !machines.contains_key(&machine) {
                return Admission::FullUntil(machines.values().copied().min().unwrap_or(now_ms));
            }
            let until_ms = machines.entry(machine).or_default();
            *until_ms = expires_ms.max(*until_ms);
            Admission::Given
        })
    }

    /// Frees every place of an account, once for each order, and says how many were taken. It replaces a damaged file.
    pub(crate) fn forget_machines(
        &self,
        account: (&AccountId, &str),
        order: Order,
    ) -> Result<usize, Error> {
        self.change_account(account, true, |Account { machines, freed_by, .. }| {
            let is_new = std::mem::replace(freed_by, order.max(*freed_by)) < order;
            if is_new { std::mem::take(machines).len() } else { 0 }
        })
    }

    /// So that the list of bans can name an account that has never asked for a ticket.
    pub(crate) fn note_name(&self, account: (&AccountId, &str)) -> Result<(), Error> {
        self.change_account(account, false, |_| ())
    }

    pub(crate) fn has_account(&self, id: &AccountId) -> Result<bool, Error> {
        Ok(self.store.read_versioned(&file_of(id))?.is_some())
    }

    /// `None` also if its file is damaged.
    pub(crate) fn name_of(&self, id: &AccountId) -> Result<Option<String>, Error> {
        let file = file_of(id);
        let stored = self.store.read_versioned(&file)?;
        Ok(stored.and_then(|it| decode::<Account>(&file, &it.bytes).ok()).map(|it| it.name))
    }

    fn change_account<T>(
        &self,
        (id, name): (&AccountId, &str),
        replaces_damage: bool,
        mut change: impl FnMut(&mut Account) -> T,
    ) -> Result<T, Error> {
        let file = file_of(id);
        let changed = self.change(&file, |stored| {
            let found =
                stored.map(|it| decode(&file, it)).filter(|it| it.is_ok() || !replaces_damage);
            let new =
                || Account { name: name.into(), machines: BTreeMap::new(), freed_by: Order(0) };
            let mut account = found.transpose()?.unwrap_or_else(new);
            let outcome = change(&mut account);
            Ok((account, outcome))
        });
        changed.map(|(.., outcome)| outcome)
    }
}

/// In one of 256 folders, since some stores slow down in a folder of a million files.
fn file_of(id: &AccountId) -> String {
    format!("accounts/{:02x}/{}", id.0.first().unwrap_or(&0), hex::encode(&id.0))
}

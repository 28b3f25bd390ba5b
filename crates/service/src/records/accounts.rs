//! Which machines each account has. Every account has a file of its own, so that a crowd contends for none.
//!
//! An account's id is the first 16 bytes of the BLAKE3 hash of the login's `sub`, keyed with a random salt in the records.

use std::collections::BTreeMap;

use patchswarm_trust::PeerId;
use serde::{Deserialize, Serialize};

use super::{AccountId, Records, decode};
use crate::Error;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Account {
    name: String,
    /// Each key, and the Unix time in milliseconds at which its last ticket expires and its place is free.
    machines: BTreeMap<PeerId, u64>,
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
        self.change_machines((id, name), |machines| {
            machines.retain(|_, until_ms| *until_ms > now_ms);
            if machines.len() >= machines_max && !machines.contains_key(&machine) {
                return Admission::FullUntil(machines.values().copied().min().unwrap_or(now_ms));
            }
            let until_ms = machines.entry(machine).or_default();
            *until_ms = expires_ms.max(*until_ms);
            Admission::Given
        })
    }

    /// Frees every place of an account, and says how many were taken.
    pub(crate) fn forget_machines(&self, account: (&AccountId, &str)) -> Result<usize, Error> {
        self.change_machines(account, |machines| std::mem::take(machines).len())
    }

    /// So that the list of bans can name an account that has never asked for a ticket.
    pub(crate) fn note_name(&self, account: (&AccountId, &str)) -> Result<(), Error> {
        self.change_machines(account, |_| ())
    }

    pub(crate) fn name_of(&self, id: &AccountId) -> Result<Option<String>, Error> {
        let (file, name_in) = (file_of(id), |it: Account| it.name);
        let stored = self.store.read_versioned(&file)?;
        stored.map(|it| decode(&file, &it.bytes).map(name_in)).transpose()
    }

    fn change_machines<T>(
        &self,
        (id, name): (&AccountId, &str),
        mut change: impl FnMut(&mut BTreeMap<PeerId, u64>) -> T,
    ) -> Result<T, Error> {
        let changed = self.change(&file_of(id), |found| {
            let mut account =
                found.unwrap_or_else(|| Account { name: name.into(), machines: BTreeMap::new() });
            let outcome = change(&mut account.machines);
            (account, outcome)
        });
        changed.map(|(.., outcome)| outcome)
    }
}

/// In one of 256 folders, since some stores slow down in a folder of a million files.
fn file_of(id: &AccountId) -> String {
    format!("accounts/{:02x}/{}", id.0.first().unwrap_or(&0), hex::encode(&id.0))
}

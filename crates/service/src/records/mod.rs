//! The service's private store. Every fact that must outlast a server is here, and changes by compare-and-swap.
//!
//! | file | what it holds |
//! | --- | --- |
//! | `rules` | bans, revoked seeders and the least speed, which every server reads each second |
//! | `accounts/ID` | one account's machines |
//! | `servers/KEY` | the seeders and the waits that one server has heard of |

mod accounts;
mod rules;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use patchswarm_runtime::files::{self, Readers};
use patchswarm_store::{Polled, Store, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::accounts::Admission;
pub(crate) use self::rules::{AccountId, Rules};
use crate::{Error, lock};

const RULES: &str = "rules";

/// No ticket is given on rules that were read longer ago, so a ban holds at every server within this time.
const RULES_LIFE: Duration = Duration::from_secs(5);

/// One of all who race for a file wins each round.
const SWAPS_MAX: u32 = 32;

/// Under what a store will read back: about 300,000 bans.
const RECORD_LEN_MAX: usize = 60 << 20;

pub(crate) struct Records {
    pub(crate) store: Store,
    /// Holds the rules' salt, so that accounts keep their ids, and proofs ban them again, if the rules are lost.
    salt_note: PathBuf,
    held: Mutex<Option<Held>>,
}

#[derive(Clone)]
struct Held {
    rules: Arc<Rules>,
    version: Version,
    /// The store had these rules at some moment after this.
    asked_at: Instant,
}

impl Records {
    pub(crate) fn new(store: Store, salt_note: PathBuf) -> Self {
        Self { store, salt_note, held: Mutex::default() }
    }

    /// The last rules that were read in this run.
    pub(crate) fn rules(&self) -> Option<Arc<Rules>> {
        lock(&self.held).as_ref().map(|it| it.rules.clone())
    }

    /// The same, unless they may be out of date.
    pub(crate) fn fresh_rules(&self) -> Option<Arc<Rules>> {
        let held = lock(&self.held);
        held.as_ref().filter(|it| it.asked_at.elapsed() < RULES_LIFE).map(|it| it.rules.clone())
    }

    /// Reads the rules, or begins them in a store that has none.
    pub(crate) fn read_rules(&self) -> Result<(), Error> {
        let (held, asked_at) = (lock(&self.held).clone(), Instant::now());
        match (self.store.read_if_changed(RULES, held.as_ref().map(|it| &it.version))?, held) {
            (Polled::Changed(stored), _) => {
                self.hold(decode(RULES, &stored.bytes)?, stored.version, asked_at)
            }
            (Polled::Unchanged, Some(held)) => self.hold(held.rules, held.version, asked_at),
            _ => {
                self.store.check_swap()?;
                self.change_rules(|_| ())?;
            }
        }
        Ok(())
    }

    /// Returns once the store has the change. The `change` may be called several times.
    pub(crate) fn change_rules<T>(
        &self,
        mut change: impl FnMut(&mut Rules) -> T,
    ) -> Result<T, Error> {
        let asked_at = Instant::now();
        let (rules, version, outcome) = self.change(RULES, |found: Option<Rules>| {
            let held = || self.rules().as_deref().cloned();
            let mut rules = found.or_else(held).unwrap_or_else(|| Rules::new(self.noted_salt()));
            let outcome = change(&mut rules);
            (rules, outcome)
        })?;
        self.hold(Arc::new(rules), version, asked_at);
        Ok(outcome)
    }

    fn hold(&self, rules: Arc<Rules>, version: Version, asked_at: Instant) {
        if self.rules().is_none_or(|it| it.salt != rules.salt)
            && self.noted_salt() != Some(rules.salt)
        {
            let noted = files::write_durably(&self.salt_note, &rules.salt, Readers::OwnerOnly);
            noted
                .inspect_err(|error| tracing::warn!(%error, "the records' salt has no copy here"))
                .ok();
        }
        let mut held = lock(&self.held);
        if held.as_ref().is_none_or(|it| it.asked_at <= asked_at) {
            *held = Some(Held { rules, version, asked_at });
        }
    }

    fn noted_salt(&self) -> Option<[u8; 32]> {
        files::read_small(&self.salt_note).ok()?.try_into().ok()
    }

    /// Reads a file, and swaps in what `change` makes of it, unless that is the same.
    fn change<R: Serialize + DeserializeOwned, T>(
        &self,
        name: &str,
        mut change: impl FnMut(Option<R>) -> (R, T),
    ) -> Result<(R, Version, T), Error> {
        for round in 0..SWAPS_MAX {
            let stored = self.store.read_versioned(name)?;
            let found = stored.as_ref().map(|it| decode(name, &it.bytes)).transpose()?;
            let (record, outcome) = change(found);
            let bytes = encode(name, &record)?;
            let version = match stored {
                Some(stored) if stored.bytes == bytes => Some(stored.version),
                stored => self.store.swap(name, stored.as_ref().map(|it| &it.version), bytes)?,
            };
            if let Some(version) = version {
                return Ok((record, version, outcome));
            }
            std::thread::sleep(Duration::from_millis(rand::random_range(0..=5 * u64::from(round))));
        }
        Err(Error::Contended(name.into()))
    }
}

pub(crate) fn encode(name: &str, record: &impl Serialize) -> Result<Vec<u8>, Error> {
    let bytes = serde_json::to_vec(record).expect("a record is plain data");
    let too_long = || patchswarm_store::Error::TooLong(name.into()).into();
    (bytes.len() <= RECORD_LEN_MAX).then_some(bytes).ok_or_else(too_long)
}

pub(crate) fn decode<R: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<R, Error> {
    serde_json::from_slice(bytes)
        .map_err(|it| Error::DamagedRecord { name: name.into(), reason: it.to_string() })
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use patchswarm_store::{Address, S3Settings};
    use patchswarm_trust::PeerId;

    use super::*;

    fn server(folder: &Path, disk: &str) -> Records {
        let store = Store::create(&Address::Folder(folder.join("records")), &S3Settings::default());
        let records = Records::new(store.unwrap(), folder.join(disk));
        records.read_rules().unwrap();
        records
    }

    #[test]
    fn racing_servers_give_an_account_no_more_than_its_machines() {
        let folder = tempfile::tempdir().unwrap();
        let servers = ["a", "b"].map(|it| server(folder.path(), it));
        let id = servers[0].rules().unwrap().id_of("ann");
        assert_eq!(servers[1].rules().unwrap().id_of("ann"), id);
        let ask = |machine: u8, now_ms| {
            let server = &servers[usize::from(machine % 2)];
            server.admit((&id, "ann"), (PeerId([machine; 32]), now_ms + 100), 3, now_ms).unwrap()
        };
        let answers = std::thread::scope(|scope| {
            Vec::from_iter((0..8).map(|it| scope.spawn(move || ask(it, 0))))
                .into_iter()
                .map(|it| it.join().unwrap())
                .collect::<Vec<_>>()
        });
        let (inside, outside): (Vec<u8>, Vec<u8>) =
            (0..8).partition(|&it| answers[usize::from(it)] == Admission::Given);
        assert_eq!(inside.len(), 3);
        assert_eq!(
            [ask(inside[0], 50), ask(outside[0], 50)],
            [Admission::Given, Admission::FullUntil(100)]
        );
        assert_eq!(
            [0, 1, 2].map(|it| ask(outside[it], 100)),
            [Admission::Given, Admission::Given, Admission::FullUntil(150)]
        );
    }

    #[test]
    fn a_ban_outlasts_a_server_and_the_loss_of_the_rules() {
        let folder = tempfile::tempdir().unwrap();
        let first = server(folder.path(), "a");
        let id = first.rules().unwrap().id_of("ann");
        first.change_rules(|it| it.ban(&id, Some((PeerId([1; 32]), None)), 5)).unwrap();
        assert!(server(folder.path(), "b").fresh_rules().unwrap().is_banned(&id));

        let lose_them = || std::fs::remove_file(folder.path().join("records/rules")).unwrap();
        lose_them();
        first.read_rules().unwrap();
        assert!(server(folder.path(), "b").rules().unwrap().is_banned(&id));
        lose_them();
        assert_eq!(server(folder.path(), "b").rules().unwrap().id_of("ann"), id);
    }

    #[test]
    fn damaged_rules_are_neither_used_nor_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let (records, path) = (server(folder.path(), "a"), folder.path().join("records/rules"));
        std::fs::write(&path, "{").unwrap();
        assert!(records.read_rules().is_err() && records.change_rules(|_| ()).is_err());
        assert_eq!(std::fs::read(path).unwrap(), b"{");
    }
}

//! The service's private store. Every fact that must outlast a server is here, and changes by compare-and-swap.
//!
//! | file | what it holds |
//! | --- | --- |
//! | `patchswarm-records` | nothing; it tells lost rules from a share that is not mounted |
//! | `rules` | bans, revoked seeders and the least speed, which every server reads each second |
//! | `accounts/ID` | one account's machines |
//! | `servers/KEY` | the seeders and the waits that one server has heard of |
//!
//! A server merges all the rules that it ever reads, keeps them on its own disk too, and writes back what the store lacks.
//! It never begins them.

mod accounts;
mod first_rules;
mod rules;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use patchswarm_store::{Address, Polled, S3Settings, ServiceSettings, Store, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::accounts::Admission;
use self::first_rules::FirstRules;
pub(crate) use self::rules::{AccountId, Order, ProofId, Rules};
use crate::note::Note;
use crate::{Error, lock};

const RULES: &str = ServiceSettings::RULES;

/// No ticket is given on rules that were read longer ago, so a ban holds at every server within this time.
const RULES_LIFE: Duration = Duration::from_secs(5);

/// A server whose rules may be old leaves lost ones to the others for so long, before it writes its own back.
const OTHERS_FIRST: Duration = Duration::from_secs(10);

/// One of all who race for a file wins each round.
const SWAPS_MAX: u32 = 32;

/// A change of the rules waits so long for this server's others, and then races with them, since one may hang.
const QUEUE_WAIT_MAX: Duration = Duration::from_secs(3);

/// Under what a store will read back: about 300,000 bans.
const RECORD_LEN_MAX: usize = 60 << 20;

pub(crate) struct Records {
    pub(crate) store: Store,
    /// The held rules, on this server's disk.
    pub(crate) copy: Note,
    held: Mutex<Held>,
    is_marked: AtomicBool,
    /// The files whose last write here has failed. They may show it, and yet lose it in a power cut.
    unsynced: Mutex<BTreeSet<String>>,
    queue: Queue,
}

/// Has one server's changes of the rules take turns, since all but one of a race are in vain.
#[derive(Default)]
struct Queue {
    is_taken: Mutex<bool>,
    freed: Condvar,
}

/// Frees the [`Queue`] when dropped.
struct Place<'a>(&'a Queue);

impl Queue {
    fn wait(&self) -> Place<'_> {
        let waited = self.freed.wait_timeout_while(lock(&self.is_taken), QUEUE_WAIT_MAX, |it| *it);
        *waited.unwrap_or_else(PoisonError::into_inner).0 = true;
        Place(self)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        *lock(&self.0.is_taken) = false;
        self.0.freed.notify_one();
    }
}

#[derive(Default)]
struct Held {
    /// All that this server has ever read, merged.
    rules: Option<Arc<Rules>>,
    /// Whether that includes the disk's copy.
    has_recalled: bool,
    seen: Option<Seen>,
}

/// What the store had at some moment after `asked_at`.
struct Seen {
    asked_at: Instant,
    found: Found,
}

enum Found {
    /// With no `version`, the next read is compared afresh.
    Rules {
        version: Option<Version>,
        is_behind: bool,
    },
    Lost {
        restore_at: Instant,
    },
}

impl Records {
    /// Fails for a bucket's settings, but waits for a folder.
    pub(crate) fn new(address: &Address, s3: &S3Settings, copy: PathBuf) -> Result<Self, Error> {
        let (store, (held, is_marked, unsynced)) = (Store::at(address, s3)?, Default::default());
        Ok(Self {
            store,
            copy: Note::new(copy),
            held,
            is_marked,
            unsynced,
            queue: Queue::default(),
        })
    }

    /// All that is known, which may be out of date.
    pub(crate) fn rules(&self) -> Option<Arc<Rules>> {
        lock(&self.held).rules.clone()
    }

    /// The same, if the store has just been seen to have nothing more.
    pub(crate) fn fresh_rules(&self) -> Option<Arc<Rules>> {
        let held = lock(&self.held);
        held.rules.clone().filter(|_| held.is_fresh())
    }

    /// Never writes, so no write that hangs makes the rules stale.
    pub(crate) fn read_rules(&self) -> Result<(), Error> {
        self.recall()?;
        let known = match &lock(&self.held).seen {
            Some(Seen { found: Found::Rules { version, .. }, .. }) => version.clone(),
            _ => None,
        };
        let asked_at = Instant::now();
        let polled = match self.store.read_if_changed(RULES, known.as_ref()) {
            Err(patchswarm_store::Error::NoFolder(_)) => Polled::Missing,
            polled => polled?,
        };
        match polled {
            Polled::Changed(stored) => {
                self.hold(rules_in(&stored.bytes)?, stored.version, asked_at)
            }
            Polled::Unchanged => {
                let mut held = lock(&self.held);
                let is_it = |it: &&mut Seen| matches!(&it.found, Found::Rules { version, .. } if known == *version);
                held.seen
                    .iter_mut()
                    .filter(is_it)
                    .for_each(|it| it.asked_at = it.asked_at.max(asked_at));
            }
            Polled::Missing => {
                lock(&self.held).note_loss(asked_at);
                return Err(self.absence());
            }
        }
        Ok(())
    }

    /// Gives the store what it lacks of the held rules.
    pub(crate) fn write_back(&self) -> Result<(), Error> {
        let held = lock(&self.held);
        let (is_fresh, is_due) = (held.is_fresh(), held.is_ahead());
        drop(held);
        if is_due {
            self.change_rules(|_| ())?;
            tracing::warn!("the records' rules were lost or had gone back, and are written again");
        } else if is_fresh && !self.is_marked.load(Ordering::Relaxed) {
            // A backup of the rules alone has been restored, or these records are older than marks.
            ServiceSettings::mark(&self.store)?;
            self.is_marked.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns once the store has the change. The `change` may be called several times.
    pub(crate) fn change_rules<T>(
        &self,
        mut change: impl FnMut(&mut Rules) -> T,
    ) -> Result<T, Error> {
        self.recall()?;
        let (_place, asked_at) = (self.queue.wait(), Instant::now());
        let (rules, version, outcome) = self.change(RULES, |stored| {
            let mut rules = match (stored, self.rules()) {
                (Some(bytes), held) => {
                    let mut rules = rules_in(bytes)?;
                    held.inspect(|it| rules.merge(it));
                    rules
                }
                (None, Some(held)) if self.may_restore()? => Rules::clone(&held),
                (None, _) => return Err(self.absence()),
            };
            let outcome = change(&mut rules);
            Ok((rules, outcome))
        })?;
        self.hold(rules, version, asked_at);
        Ok(outcome)
    }

    fn may_restore(&self) -> Result<bool, Error> {
        let is_due = lock(&self.held).is_ahead();
        Ok(is_due && self.store.read_versioned(ServiceSettings::MARK)?.is_some())
    }

    fn absence(&self) -> Error {
        Error::NoRecords(self.store.address().to_string())
    }

    /// Fails while the disk's copy cannot be read, since it may be the only one with a ban.
    fn recall(&self) -> Result<(), Error> {
        if !lock(&self.held).has_recalled {
            let warn = |error: &Error| tracing::warn!(%error, "this server's copy of the rules is replaced");
            let copy = self.copy.read()?.and_then(|it| rules_in(&it).inspect_err(warn).ok());
            let mut held = lock(&self.held);
            if !std::mem::replace(&mut held.has_recalled, true) {
                held.rules = copy.map(Arc::new);
            }
        }
        Ok(())
    }

    fn hold(&self, stored: Rules, version: Version, asked_at: Instant) {
        let (mut merged, mut held) = (stored.clone(), lock(&self.held));
        held.rules.iter().for_each(|it| merged.merge(it));
        let found = Found::Rules { version: Some(version), is_behind: merged != stored };
        let is_news = held.rules.as_deref() != Some(&merged);
        if is_news {
            self.copy.set(serde_json::to_vec(&merged).expect("rules are plain data"));
            held.rules = Some(Arc::new(merged));
        }
        match &mut held.seen {
            Some(later) if later.asked_at > asked_at => {
                // That read has overtaken this write, and the store may go back to just what it found.
                if is_news && let Found::Rules { version, .. } = &mut later.found {
                    *version = None;
                }
            }
            seen => *seen = Some(Seen { asked_at, found }),
        }
    }

    /// Reads a file, and swaps in what `change` makes of it, unless the store is known to have that.
    fn change<R: Serialize, T>(
        &self,
        name: &str,
        mut change: impl FnMut(Option<&[u8]>) -> Result<(R, T), Error>,
    ) -> Result<(R, Version, T), Error> {
        let store = &self.store;
        for round in 0..SWAPS_MAX {
            let stored = store.read_versioned(name)?;
            let (record, outcome) = change(stored.as_ref().map(|it| &it.bytes[..]))?;
            let bytes = encode(name, &record)?;
            let version = match stored {
                Some(it) if it.bytes == bytes && !lock(&self.unsynced).contains(name) => {
                    Some(it.version)
                }
                stored => {
                    lock(&self.unsynced).insert(name.into());
                    let version = store.swap(name, stored.as_ref().map(|it| &it.version), bytes)?;
                    version.inspect(|_| _ = lock(&self.unsynced).remove(name))
                }
            };
            if let Some(version) = version {
                return Ok((record, version, outcome));
            }
            std::thread::sleep(Duration::from_millis(rand::random_range(0..=5 * u64::from(round))));
        }
        Err(Error::Contended(name.into()))
    }
}

impl Held {
    fn is_fresh(&self) -> bool {
        let is_fresh = |it: &Seen| {
            matches!(it.found, Found::Rules { .. }) && it.asked_at.elapsed() < RULES_LIFE
        };
        self.seen.as_ref().is_some_and(is_fresh)
    }

    /// Whether this server has something that it should write back.
    fn is_ahead(&self) -> bool {
        self.seen.as_ref().is_some_and(|it| match it.found {
            Found::Rules { is_behind, .. } => is_behind,
            Found::Lost { restore_at } => self.rules.is_some() && restore_at <= Instant::now(),
        })
    }

    fn note_loss(&mut self, asked_at: Instant) {
        let restore_at = match &self.seen {
            Some(seen) if seen.asked_at > asked_at => return,
            Some(Seen { found: Found::Lost { restore_at }, .. }) => *restore_at,
            _ if self.is_fresh() => asked_at,
            _ => asked_at + OTHERS_FIRST,
        };
        self.seen = Some(Seen { asked_at, found: Found::Lost { restore_at } });
    }
}

fn rules_in(bytes: &[u8]) -> Result<Rules, Error> {
    #[derive(Deserialize)]
    struct Head {
        version: Option<u32>,
    }
    let rules = match decode::<Head>(RULES, bytes)?.version {
        None => decode::<FirstRules>(RULES, bytes)?.into(),
        Some(_) => decode::<Rules>(RULES, bytes)?,
    };
    let reason = format!("it is of version {}, with {} salts", rules.version, rules.salts.len());
    let is_sound = rules.version == Rules::VERSION && !rules.salts.is_empty();
    is_sound.then_some(rules).ok_or(Error::DamagedRecord { name: RULES.into(), reason })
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
mod tests;

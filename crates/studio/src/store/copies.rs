//! The copies of the ledger that players and servers read from a store.
//!
//! A copy is replaced only by compare-and-swap, and only by a ledger that follows it or that was read from the
//! store after it. Racing and paused commands therefore never take a copy back. One that a killed command has left
//! behind is replaced by the next command that reads the store.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use patchswarm_store::{Polled, Store, Version};
use patchswarm_trust::{ChannelFile, Ledger, Relation};

use super::in_lanes;
use crate::Error;

/// Players ask for this beside the mirror's `objects`.
const BESIDE_OBJECTS: &str = "objects.statement";

/// A copy's last bytes hold its ledger's signature and renewal, which tell it from every other ledger. A copy that is
/// longer than this is [recognised](Store::recognise), and is read whole only if that fails.
const READ_WHOLE_MAX: usize = 32 << 10;

/// Each lost swap of a copy is another command's write of a ledger that is about as new.
const ATTEMPTS_MAX: usize = 100;

/// What a command knows of a store's copies.
#[derive(Debug, Default)]
pub(super) struct CopyFiles {
    /// The files to write besides the channels' and [`BESIDE_OBJECTS`].
    extra: BTreeSet<String>,
    seen: BTreeMap<String, Seen>,
    /// Whether every copy is read whole, so that damage anywhere in it shows.
    is_thorough: bool,
}

/// One copy as it was last read.
#[derive(Clone, Debug, Default)]
struct Seen {
    /// `None` if there is no such file.
    version: Option<Version>,
    /// `None` also if the file is damaged, or from before ledgers.
    ledger: Option<Ledger>,
}

/// A ledger, with its bytes in the two forms that copies have.
struct Content<'a> {
    ledger: &'a Ledger,
    bare: Bytes,
    as_channel: Bytes,
}

impl CopyFiles {
    pub(super) fn add(&mut self, name: String) {
        self.extra.insert(name);
    }

    /// Has [`Self::inspect`] read each copy whole, and also the channels that the ledger may have lost.
    pub(super) fn search_thoroughly(&mut self, store: &Store) -> Result<(), Error> {
        self.is_thorough = true;
        for name in store.children("")?.into_iter().filter(|it| it.ends_with(ChannelFile::SUFFIX)) {
            self.seen.entry(name).or_default();
        }
        Ok(())
    }

    /// Reads the copies, and returns the ledgers in them that the store's `current` one does not follow.
    pub(super) fn inspect(
        &mut self,
        store: &Store,
        current: Option<&Ledger>,
    ) -> Result<Vec<Ledger>, Error> {
        let content = current.map(Content::of).transpose()?;
        let names = BTreeSet::from_iter(shared_names(current).chain(self.seen.keys().cloned()));
        let read = |name: &String| {
            let seen = self.seen.get(name).cloned().unwrap_or_default();
            if let Some(content) =
                content.as_ref().filter(|_| seen.version.is_none() && !self.is_thorough)
                && let Some(known) = content.recognise(store, name)?
            {
                return Ok((name.clone(), known));
            }
            Ok((name.clone(), seen.read_again(store, name, content.as_ref())?))
        };
        self.seen = BTreeMap::from_iter(in_lanes(&Vec::from_iter(names), read)?);
        let ledgers = self.seen.values().filter_map(|it| it.ledger.as_ref());
        Ok(ledgers
            .filter(|it| current.is_none_or(|current| !current.follows(it)))
            .cloned()
            .collect())
    }

    /// Writes the copies that [`Self::inspect`] has just found to be missing or older than `ledger`.
    pub(super) fn refresh_stale(&mut self, store: &Store, ledger: &Ledger) -> Result<(), Error> {
        let is_stale = |name: &String| self.seen.get(name).is_some_and(|it| !it.has(ledger));
        let stale = Vec::from_iter(shared_names(Some(ledger)).filter(is_stale));
        self.write(store, ledger, &stale)
    }

    /// Brings every copy up to a `ledger` that the store has had.
    pub(super) fn write_all(&mut self, store: &Store, ledger: &Ledger) -> Result<(), Error> {
        let names = Vec::from_iter(shared_names(Some(ledger)).chain(self.extra.iter().cloned()));
        self.write(store, ledger, &names)
    }

    fn write(&mut self, store: &Store, ledger: &Ledger, names: &[String]) -> Result<(), Error> {
        if names.is_empty() {
            return Ok(());
        }
        let content = Content::of(ledger)?;
        // One copy that cannot be written must not keep a withdrawal from the others.
        let write = |name: &String| {
            Ok((name.clone(), advance(store, name, &content, self.seen.get(name).cloned())))
        };
        let mut first_error = None;
        for (name, outcome) in in_lanes(names, write)? {
            match outcome {
                Ok(seen) => drop(self.seen.insert(name, seen)),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        first_error.map_or(Ok(()), Err)
    }
}

fn shared_names(ledger: Option<&Ledger>) -> impl Iterator<Item = String> {
    let channels = ledger.into_iter().flat_map(Ledger::channels).map(|(name, _)| name);
    channels.chain([BESIDE_OBJECTS]).map(String::from)
}

/// Writes one copy, unless it has the ledger or a later one.
fn advance(
    store: &Store,
    name: &str,
    content: &Content,
    seen: Option<Seen>,
) -> Result<Seen, Error> {
    let mut seen =
        seen.map_or_else(|| Seen::default().read_again(store, name, Some(content)), Ok)?;
    for _ in 0..ATTEMPTS_MAX {
        if seen.has(content.ledger) {
            return Ok(seen);
        }
        let write = |content: &Content| {
            let version =
                store.swap(name, seen.version.as_ref(), content.bytes_for(name).clone())?;
            let ledger = Some(content.ledger.clone());
            Ok::<_, Error>(version.is_some().then_some(Seen { version, ledger }))
        };
        let written = match seen.ledger.as_ref().is_none_or(|copy| content.ledger.follows(copy)) {
            true => write(content)?,
            // The store has been restored meanwhile, or the copy is a stopped key's. Only the store can decide.
            false => {
                let stored = store.read(Store::LEDGER)?.unwrap_or_default();
                write(&Content::of(&Ledger::from_bytes(&stored)?)?)?
            }
        };
        match written {
            Some(written) => return Ok(written),
            None => seen = seen.read_again(store, name, Some(content))?,
        }
    }
    Err(Error::Contended)
}

impl Seen {
    /// A file that has the `expected` bytes is not parsed.
    fn read_again(
        self,
        store: &Store,
        name: &str,
        expected: Option<&Content>,
    ) -> Result<Self, Error> {
        Ok(match store.read_if_changed(name, self.version.as_ref())? {
            Polled::Unchanged => self,
            Polled::Missing => Self::default(),
            Polled::Changed(stored) => {
                let known = expected.filter(|it| *it.bytes_for(name) == stored.bytes);
                let ledger = known.map(|it| it.ledger.clone());
                let ledger = ledger.or_else(|| Ledger::from_copy(&stored.bytes).ok());
                Self { version: Some(stored.version), ledger }
            }
        })
    }

    /// Whether the copy is this ledger, or a later one.
    fn has(&self, ledger: &Ledger) -> bool {
        let relation = self.ledger.as_ref().map(|copy| ledger.relation_to(copy));
        matches!(relation, Some(Relation::Same | Relation::Earlier))
    }
}

impl<'a> Content<'a> {
    fn of(ledger: &'a Ledger) -> Result<Self, Error> {
        let as_channel = ChannelFile { ledger: ledger.clone(), hints: Vec::new() }.to_bytes()?;
        Ok(Self { ledger, bare: ledger.to_shared(), as_channel: as_channel.into() })
    }

    /// The copy, if it is long and has this ledger.
    fn recognise(&self, store: &Store, name: &str) -> Result<Option<Seen>, Error> {
        let expected = self.bytes_for(name);
        let version =
            if expected.len() > READ_WHOLE_MAX { store.recognise(name, expected)? } else { None };
        Ok(version.is_some().then(|| Seen { version, ledger: Some(self.ledger.clone()) }))
    }

    fn bytes_for(&self, name: &str) -> &Bytes {
        if name.ends_with(".statement") { &self.bare } else { &self.as_channel }
    }
}

//! Reads the sources that are nothing but a ledger. A followed channel has [more to it](crate::follow).

use std::path::Path;
use std::time::Duration;

use patchswarm_runtime::{Controls, Error, SourceRead, WatchedFile};
use patchswarm_store::{Polled, Store};
use patchswarm_trust::{Ledger, Statement};

use crate::sources::{Sources, StoreAt};

/// Between an origin's reads of a source.
pub(crate) const READ_EVERY: Duration = Duration::from_secs(1);

/// A file with a ledger, which is checked again only when it has changed.
pub(crate) struct LedgerFile {
    file: WatchedFile,
    last: Option<(Vec<u8>, Ledger)>,
}

/// Keeps reading a channel or a copy.
pub(crate) fn watch_place(sources: &Sources, location: &Path, controls: &Controls) {
    let mut file = LedgerFile::new(location);
    sources.keep_reading(controls, READ_EVERY, |round| {
        let read = file.read(controls);
        read.map(|it| sources.place_read(location, round, &it)).is_some()
    });
}

/// Keeps reading a named store's ledger, for as long as that is a source.
pub(crate) fn watch_store(sources: &Sources, store: &StoreAt, controls: &Controls) {
    let deliver = |round, read: &_| sources.store_read(store, round, read);
    match (store, &sources.configured) {
        (StoreAt::Direct(url) | StoreAt::Public(url), _) => {
            let mut file = LedgerFile::new(url);
            sources.keep_reading(controls, READ_EVERY, |round| {
                file.read(controls).is_some_and(|it| deliver(round, &it))
            });
        }
        (StoreAt::Configured, Some((_, store))) => {
            let mut last = None;
            sources.keep_reading(controls, READ_EVERY, |round| {
                let read = match store
                    .read_if_changed(Store::LEDGER, last.as_ref().map(|(version, _)| version))
                {
                    Ok(Polled::Unchanged) => {
                        last.clone().map_or(SourceRead::Absent, |(_, read)| read)
                    }
                    Ok(Polled::Missing) => SourceRead::Absent,
                    Ok(Polled::Changed(stored)) => {
                        let read = Ledger::from_shared(&stored.bytes).map_or_else(
                            |error| SourceRead::Failed(error.to_string()),
                            SourceRead::Fresh,
                        );
                        last.insert((stored.version, read)).1.clone()
                    }
                    Err(error) => SourceRead::Failed(error.to_string()),
                };
                deliver(round, &read)
            });
        }
        (StoreAt::Configured, None) => {}
    }
}

impl LedgerFile {
    pub(crate) fn new(location: &Path) -> Self {
        Self { file: WatchedFile::new(location), last: None }
    }

    /// `None` once the controls are stopped.
    pub(crate) fn read(&mut self, controls: &Controls) -> Option<SourceRead> {
        let found = match self.file.read(controls) {
            Ok(found) => found,
            Err(Error::Stopped) => return None,
            Err(error) if WatchedFile::is_absence(&error) => return Some(SourceRead::Absent),
            Err(error) => return Some(SourceRead::Failed(error.to_string())),
        };
        let known = self.last.take().filter(|(bytes, _)| *bytes == found.bytes);
        let ledger = match known.map_or_else(|| Ledger::from_copy(&found.bytes), |it| Ok(it.1)) {
            Ok(ledger) => self.last.insert((found.bytes, ledger)).1.clone(),
            // An earlier program's statements have the place of the ledger until the first change. The peers read them.
            Err(_) if Statement::from_file(&found.bytes).is_ok() && !found.is_cached => {
                return Some(SourceRead::Absent);
            }
            Err(error) => return Some(SourceRead::Failed(error.to_string())),
        };
        Some(if found.is_cached { SourceRead::Cached(ledger) } else { SourceRead::Fresh(ledger) })
    }
}

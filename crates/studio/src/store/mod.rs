//! A named store as the home of its game's ledger. [`crate::named`] has its layout and its commands.

mod copies;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use patchswarm_runtime::files;
use patchswarm_store::{Address, Polled, S3Settings, Settings, Store, Traffic, Version};
use patchswarm_trust::{Access, Hint, Ledger, Manifest, PatchId, WebUrl};

use self::copies::CopyFiles;
use crate::change::{Copies, Home, KeyCopies, Swap};
use crate::error::{Error, NamedError};

/// So many requests to a store are on their way at once.
pub(crate) const LANES: usize = 8;

/// An open store, as the home of its game's ledger.
#[derive(Debug)]
pub struct NamedStore {
    pub(crate) settings: Settings,
    pub(crate) store: Arc<Store>,
    /// The `ledger` file as it was last read or written.
    current: Option<Current>,
    copies: CopyFiles,
    /// Set by `init` and `repair`, which work on a store whose ledger is missing, damaged or has other addresses.
    pub(crate) is_repairing: bool,
    pub(crate) key_copies: KeyCopies,
}

#[derive(Debug)]
struct Current {
    /// `None` if the file is damaged.
    ledger: Option<Ledger>,
    version: Version,
}

impl NamedStore {
    /// Opens the store that this file of settings names, or else `./patchswarm.toml`.
    pub fn open(config: Option<&Path>) -> Result<Self, Error> {
        let settings = Settings::read(config.unwrap_or(Settings::FILE.as_ref()))?;
        Ok(Self::with(Store::open(&settings)?, settings))
    }

    /// Opens the store that a ledger names, if it names one. The game's settings are used if they are at hand,
    /// since this machine may reach the store by another path.
    pub fn for_ledger(ledger: &Ledger, config: Option<&Path>) -> Result<Option<Self>, Error> {
        let Some(named) = &ledger.keys().store else { return Ok(None) };
        let (game, usual) = (ledger.game(), Path::new(Settings::FILE));
        let path = config.or(files::exists(usual)?.then_some(usual));
        let settings = match path.map(Settings::read).transpose()? {
            Some(settings)
                if game.is_pinned_by(settings.game) && game.product() == settings.product =>
            {
                settings
            }
            Some(settings) if config.is_some() => {
                return Err(NamedError::OtherSettings(settings.path).into());
            }
            _ => Settings {
                game: game.pin(),
                product: game.product().into(),
                store: named.address.parse().map_err(|_| NamedError::UnknownAddress)?,
                url: named.url.clone(),
                direct: named.direct.clone(),
                open: named.access == Access::Open,
                cdn_without_ticket: named.access == Access::CdnWithoutTicket,
                exclude: Vec::new(),
                valid: None,
                time_servers: Vec::new(),
                s3: S3Settings::default(),
                service: None,
                login: None,
                path: PathBuf::new(),
            },
        };
        Ok(Some(Self::with(Store::open(&settings)?, settings)))
    }

    pub(crate) fn with(store: Store, settings: Settings) -> Self {
        let (store, copies) = (Arc::new(store), CopyFiles::default());
        let key_copies = KeyCopies::default();
        Self { settings, store, current: None, copies, is_repairing: false, key_copies }
    }

    /// Has each change read and write the ledger's copy beside these files of keys.
    pub fn signed_with<'a>(self, keys: impl IntoIterator<Item = &'a Path>) -> Self {
        Self { key_copies: KeyCopies::beside(keys), ..self }
    }

    /// See [`Self::is_repairing`].
    pub(crate) fn repairing(self) -> Self {
        Self { is_repairing: true, ..self }
    }

    /// A second handle on the same store, for use during a change.
    pub(crate) fn reopened(&self) -> Self {
        let (settings, store) = (self.settings.clone(), self.store.clone());
        let (copies, key_copies) = Default::default();
        Self { settings, store, current: None, copies, is_repairing: false, key_copies }
    }

    /// Has each change also write the copy beside this release's manifest.
    pub fn concerning(&mut self, patch: PatchId) {
        self.copies.add(format!("{}.statement", Hint::default_location(patch)));
    }

    /// The game's settings.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// What has been read from the store and written to it.
    pub fn traffic(&self) -> Traffic {
        self.store.traffic()
    }

    /// Where the web serves this file of the store.
    pub fn url_of(&self, name: &str) -> String {
        WebUrl::parse(&self.settings.url)
            .map_or_else(|_| name.into(), |it| it.inside(name).to_string())
    }

    /// Reads the ledger afresh, and brings any older copies up to date.
    pub fn ledger(&mut self) -> Result<Ledger, Error> {
        Ok(self.read()?.ledgers.swap_remove(0))
    }

    /// The folder or the bucket, for messages.
    pub fn address(&self) -> String {
        self.store.address().to_string()
    }

    /// Whether this file lies in the store's folder.
    pub(crate) fn holds(&self, file: &Path) -> bool {
        let Address::Folder(root) = self.store.address() else { return false };
        let real = |folder: &Path| folder.canonicalize().ok();
        real(&crate::paths::folder_of(file))
            .zip(real(root))
            .is_some_and(|(folder, root)| folder.starts_with(root))
    }

    /// The release's manifest, under this ledger.
    pub(crate) fn manifest(&self, ledger: &Ledger, patch: PatchId) -> Result<Manifest, Error> {
        let name = Hint::default_location(patch);
        let manifest = self.store.read(&name)?.and_then(|it| Manifest::from_bytes(&it).ok());
        let manifest =
            manifest.filter(|it| it.id() == patch).ok_or(NamedError::LostManifest(name))?;
        Ok(manifest.of_product(ledger.game().product()).with_ledger(ledger).0)
    }

    /// The `ledger` file comes first. A copy is among the rest only if that does not follow it, as after a restore.
    pub(crate) fn read_ledgers(&mut self) -> Result<Vec<Ledger>, Error> {
        let current = self.read_current()?;
        if self.is_repairing {
            self.copies.search_thoroughly(&self.store)?;
        }
        let mut others = self.copies.inspect(&self.store, current.as_ref())?;
        others.retain(|it| self.is_ours(it));
        if let Some(ledger) = current.as_ref().filter(|_| others.is_empty())
            && let Err(error) = self.copies.refresh_stale(&self.store, ledger)
        {
            tracing::warn!("a copy of the ledger is out of date, and cannot be written: {error}");
        }
        Ok(current.into_iter().chain(others).collect())
    }

    /// Reads the `ledger` file, and parses it only if it has changed.
    fn read_current(&mut self) -> Result<Option<Ledger>, Error> {
        let known = self.current.as_ref().map(|it| &it.version);
        match self.store.read_if_changed(Store::LEDGER, known)? {
            Polled::Unchanged => {}
            Polled::Missing => self.current = None,
            Polled::Changed(stored) => {
                let ledger = match Ledger::from_shared(&stored.bytes) {
                    Ok(ledger) => Some(self.ensure_ours(ledger)?),
                    Err(reason @ patchswarm_trust::LedgerError::Newer) => return Err(reason.into()),
                    Err(_) => None,
                };
                self.current = Some(Current { ledger, version: stored.version });
            }
        }
        let store = self.address();
        match &self.current {
            Some(Current { ledger: Some(ledger), .. }) => Ok(Some(ledger.clone())),
            _ if self.is_repairing => Ok(None),
            Some(_) => Err(NamedError::DamagedLedger(store).into()),
            None => Err(NamedError::NoLedger(store).into()),
        }
    }

    pub(crate) fn is_ours(&self, ledger: &Ledger) -> bool {
        let game = ledger.game();
        game.is_pinned_by(self.settings.game) && game.product() == self.settings.product
    }

    fn ensure_ours(&self, ledger: Ledger) -> Result<Ledger, NamedError> {
        let Settings { url, direct, store, .. } = &self.settings;
        // A folder may be mounted at another path on each machine.
        let is_the_same = |named: &patchswarm_trust::NamedStore| {
            (&named.url, &named.direct) == (url, direct)
                && (matches!(store, Address::Folder(_)) || named.address == store.to_string())
        };
        if !self.is_ours(&ledger) {
            let (store, product) =
                (self.store.address().to_string(), ledger.game().product().into());
            Err(NamedError::OtherGame { store, product, pin: ledger.game().pin() })
        } else if self.is_repairing || ledger.keys().store.as_ref().is_some_and(is_the_same) {
            Ok(ledger)
        } else {
            Err(NamedError::OtherAddresses)
        }
    }
}

impl Home for NamedStore {
    fn read(&mut self) -> Result<Copies, Error> {
        let ledgers = self.read_ledgers()?;
        let first =
            ledgers.first().ok_or_else(|| NamedError::NoCopy(self.store.address().to_string()))?;
        Ok(Copies {
            game: first.game().clone(),
            ledgers,
            withdrawals: Vec::new(),
            origins: Vec::new(),
        })
    }

    fn swap(&mut self, next: &Ledger) -> Result<Swap, Error> {
        let expected = self.current.as_ref().map(|it| &it.version);
        let Some(version) = self.store.swap(Store::LEDGER, expected, next.to_shared())? else {
            return Ok(Swap::Lost);
        };
        self.current = Some(Current { ledger: Some(next.clone()), version });
        Ok(Swap::Done)
    }

    fn publish(&mut self, ledger: &Ledger) -> Result<(), Error> {
        // After a lost reply the store may have been read again, and have gone further.
        let read = self.current.as_ref().and_then(|it| it.ledger.as_ref());
        self.copies.write_all(&self.store, read.filter(|it| it.follows(ledger)).unwrap_or(ledger))
    }

    fn key_copies(&self) -> Option<&KeyCopies> {
        Some(&self.key_copies)
    }
}

/// Does the `work` for each item, [`LANES`] at a time, and begins no more after a failure. The results are in no order.
pub(crate) fn in_lanes<I: Sync, T: Send>(
    items: &[I],
    work: impl Fn(&I) -> Result<T, Error> + Sync,
) -> Result<Vec<T>, Error> {
    let next = AtomicUsize::new(0);
    let lane = || {
        let taken = std::iter::from_fn(|| items.get(next.fetch_add(1, Ordering::Relaxed)));
        let results: Result<Vec<_>, _> = taken.map(&work).collect();
        results.inspect_err(|_| next.store(items.len(), Ordering::Relaxed))
    };
    std::thread::scope(|scope| {
        // A thread that the system refuses is only one lane fewer.
        let spawn = |_| std::thread::Builder::new().spawn_scoped(scope, lane).ok();
        let others = Vec::from_iter((1..LANES.min(items.len())).filter_map(spawn));
        let mut results = lane()?;
        for other in others {
            results.extend(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        Ok(results)
    })
}

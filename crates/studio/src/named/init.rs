//! `init` and `repair`: the two commands that write a store's addresses into its ledger.

mod site;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::is_url;
use patchswarm_store::{Address, LoginSettings, S3Settings, ServiceSettings, Settings, Store};
use patchswarm_trust::{
    Access, ChannelState, Draft, Game, Identity, Ledger, ORIGINS_MAX, Origin, PeerId, RosterOrigin,
    WebUrl,
};
use patchswarm_update::Release;

use self::site::Site;
use super::{NamedError, NamedStore, channel_name};
use crate::change::{Changed, Copies, Delivery, Home, KeyCopies, Purpose, Request, Swap, change};
use crate::origin_keys::{SPARES_FILE, draw, origin_name, spares_in, spares_text};
use crate::paths::{folder_of, key_copy_in};
use crate::{Error, KeyError, derived, roster};

/// A ledger's date never goes back, so one wrong clock would put off every expiry. `repair` resets a date that is
/// further ahead than a time zone could explain.
const DATE_AHEAD_MAX_MS: u64 = 24 * 3600 * 1000;

/// What `init` is given.
#[derive(Clone, Debug)]
pub struct Init {
    /// The file of settings to write.
    pub config: PathBuf,
    /// Used if it exists, and otherwise made. The other keys go beside it.
    pub publisher_key: PathBuf,
    /// A relative folder counts from the working one.
    pub store: Address,
    /// The game's name.
    pub product: String,
    /// See [`Settings::url`].
    pub url: String,
    /// See [`Settings::direct`].
    pub direct: Option<String>,
    /// The `HOST:PORT` of each origin. With none, the game is open and needs a direct URL.
    pub origins: Vec<String>,
    /// See [`Settings::open`].
    pub open: bool,
    /// See [`Settings::cdn_without_ticket`].
    pub cdn_without_ticket: bool,
    /// See [`Settings::valid`].
    pub valid: Option<Duration>,
    /// See [`Settings::time_servers`].
    pub time_servers: Vec<String>,
    /// How to reach a bucket.
    pub s3: S3Settings,
    /// See [`Settings::service`]. A relative folder counts from the working one.
    pub service: Option<ServiceSettings>,
    /// See [`Settings::login`]. So does a relative file.
    pub login: Option<LoginSettings>,
}

/// The outcome of `init`.
#[derive(Debug)]
pub struct Initialised {
    /// As they were written.
    pub settings: Settings,
    /// The files of the game's secret keys. An imported game may have more elsewhere.
    pub key_files: Vec<PathBuf>,
    /// The game's origins.
    pub origins: Vec<Origin>,
    /// The names of the channels that the store had already.
    pub imported: Vec<String>,
}

/// A store that may have no ledger yet, and may hold a site from before it was named.
struct NewStore {
    store: NamedStore,
    game: Game,
    site: Option<Site>,
}

/// The keys of a new game besides the publisher's, each with its file.
struct NewKeys {
    admission: KeyFile,
    origins: Vec<KeyFile>,
    /// For the origins that may be added later.
    spares: Vec<Identity>,
    spares_file: PathBuf,
}

struct KeyFile {
    path: PathBuf,
    key: Identity,
}

/// Begins a game in a store, or names as the store of a game the folder or bucket that holds its site.
///
/// The keys are written first, then the ledger, and the settings last, so a run that is killed can be repeated.
pub fn init(init: &Init) -> Result<Initialised, Error> {
    init.check()?;
    let publisher = KeyFile::read_or_draw(init.publisher_key.clone())?;
    let store = Store::create(&init.store, &init.s3)?;
    init.ensure_keys_are_outside()?;
    let mut home = NewStore::open(store, init, &publisher)?;
    home.test()?;
    let keys = NewKeys::read_or_draw(&folder_of(&init.publisher_key), init.origins.len())?;
    keys.ensure_unused(&init.publisher_key, &home.game)?;

    let (settings, request) =
        (home.store.settings.clone(), Request::new(&publisher.key, Delivery::AtOnce));
    let changed = change(&mut home, &request, |draft, _| {
        name_the_store(draft, &settings)?;
        if !draft.keys().origins.is_empty() {
            init.ensure_same_origins(draft)?;
            return keys.supply_spares(draft);
        }
        keys.enter(draft, &init.origins);
        // Signing shows whatever is wrong with an address, before any key is written.
        draft.clone().sign(&publisher.key, 0)?;
        publisher.write().and_then(|()| keys.write())
    })?;
    let Changed { ledger, unpublished, .. } = changed;
    unpublished.map_or(Ok(()), |it| Err(NamedError::Unpublished(it.into())))?;
    // Commands that are given only a manifest and this key learn from this copy where the store is.
    let beside_the_key = key_copy_in(&folder_of(&init.publisher_key), ledger.game());
    files::write_durably(beside_the_key, &ledger.to_bytes(), Readers::Anyone)?;
    settings.begin_records()?;
    let tokens = init.prepare_the_service()?;
    files::create_folder(folder_of(&init.config))?;
    files::write_new(&init.config, settings.to_text().as_bytes(), Readers::Anyone)?;

    if init.time_servers.is_empty() && !init.origins.is_empty() {
        tracing::warn!(
            "there are no time servers, so each origin goes by its own clock alone; list three in `time_servers` \
             in {}",
            init.config.display()
        );
    }
    let origins = Vec::from_iter(ledger.keys().running_origins());
    Ok(Initialised {
        settings,
        key_files: [publisher.path]
            .into_iter()
            .chain(keys.files_in_use(&ledger))
            .chain(tokens)
            .collect(),
        imported: ledger.channels().map(|(file, _)| channel_name(file).into()).collect(),
        origins,
    })
}

/// The one routine with no change: folds the store's copies and what the origins hold, and writes the result
/// everywhere. The ledger may be missing or damaged. The settings' addresses replace the ledger's.
pub(crate) fn repair(
    store: &mut NamedStore,
    signer: &Identity,
    peers: &[Origin],
) -> Result<Changed<()>, Error> {
    store.is_repairing = true;
    let (settings, request) = (store.settings.clone(), Request::new(signer, Delivery::AtOnce));
    let (ledger, reader) = (store.ledger()?, store.reopened());
    let known = ledger.keys().store.clone().and_then(|it| it.direct);
    // The settings have been given a service since `init`.
    if ledger.keys().store.as_ref().is_some_and(|it| it.services.is_empty()) {
        settings.begin_records()?;
    }
    if settings.direct != known {
        store.test_direct()?;
    }
    change(store, &Request { peers, purpose: Purpose::Repair, ..request }, |draft, _| {
        move_the_mirror(draft, &reader, &ledger)?;
        match draft.game().owner() == signer.id() {
            true if settings.direct.is_none() && draft.keys().running_origins().count() == 0 => {
                Err(NamedError::NobodyConfirms.into())
            }
            true => {
                draft.forget_a_date_after(patchswarm_runtime::unix_ms() + DATE_AHEAD_MAX_MS);
                complete_an_import(draft, &reader, &ledger)?;
                name_the_store(draft, &settings)
            }
            false => Ok(()),
        }
    })
}

/// The program that wrote the first format of ledgers left origins out of the roster, and listed no derived keys.
fn complete_an_import(draft: &mut Draft, store: &NamedStore, ledger: &Ledger) -> Result<(), Error> {
    let mut imported = Vec::new();
    for patch in BTreeSet::from_iter(ledger.channels().flat_map(|(_, it)| it.served())) {
        match store.manifest(ledger, patch) {
            Err(Error::Named(_)) => {}
            read => imported.extend(Some(read?).filter(derived::is_from_before_ledgers)),
        }
    }
    imported.iter().for_each(|it| roster::add(draft, it));
    derived::enter(draft, &imported);
    Ok(())
}

/// Each release names the store's URL as a mirror. The served ones get the settings' URL, if that is new.
fn move_the_mirror(draft: &mut Draft, store: &NamedStore, ledger: &Ledger) -> Result<(), Error> {
    let old = draft.keys().store.as_ref().filter(|it| it.url != store.settings.url);
    let Some(old) = old.and_then(|it| WebUrl::parse(&it.url).ok()) else { return Ok(()) };
    let (old, new) = (old.inside(Release::OBJECTS).to_string(), store.url_of(Release::OBJECTS));
    for patch in BTreeSet::from_iter(draft.channels().flat_map(|(_, it)| it.served())) {
        match store.manifest(ledger, patch) {
            Err(Error::Named(NamedError::LostManifest(_))) => {}
            manifest => roster::replace_mirror(draft, &manifest?, &old, &new),
        }
    }
    Ok(())
}

/// Also gives each channel the validity of the settings.
fn name_the_store(draft: &mut Draft, settings: &Settings) -> Result<(), Error> {
    let address = match settings.address() {
        Address::Folder(folder) => Address::Folder(folder.canonicalize().to("read", &folder)?),
        bucket => bucket,
    };
    let (url, direct) = (settings.url.clone(), settings.direct.clone());
    let named = patchswarm_trust::NamedStore {
        address: address.to_string(),
        url,
        direct,
        access: match (settings.open, settings.cdn_without_ticket) {
            (true, _) => Access::Open,
            (false, true) => Access::CdnWithoutTicket,
            (false, false) => Access::Tickets,
        },
        services: settings.service.iter().flat_map(|it| it.urls.clone()).collect(),
    };
    draft.keys_mut().store = Some(named);
    let valid_ms = settings.valid.map(|it| it.as_millis() as u64);
    let others = draft.channels().filter(|(_, it)| it.valid_ms != valid_ms);
    for (name, state) in Vec::from_iter(others.map(|(name, it)| (name.to_owned(), it.clone()))) {
        draft.set_channel(&name, ChannelState { valid_ms, site: None, ..state });
    }
    Ok(())
}

/// An option that a second `init` leaves out keeps the value that the running game has.
fn inherit(settings: &mut Settings, ledger: &Ledger) {
    let Some(named) = &ledger.keys().store else { return };
    settings.open |= named.access == Access::Open;
    settings.cdn_without_ticket |= named.access == Access::CdnWithoutTicket;
    if settings.direct.is_none() && settings.url == named.url {
        settings.direct.clone_from(&named.direct);
    }
    let valid_ms = ledger.channels().find_map(|(_, it)| it.valid_ms);
    settings.valid = settings.valid.or(valid_ms.map(Duration::from_millis));
}

impl Init {
    fn check(&self) -> Result<(), Error> {
        patchswarm_runtime::check_time_servers(&self.time_servers)?;
        let mut origins = self.origins.iter().enumerate();
        if files::is_taken(&self.config)? {
            return Err(NamedError::SettingsExist(self.config.clone()).into());
        } else if !super::is_a_name(&self.product) {
            return Err(NamedError::ProductName.into());
        } else if self.origins.is_empty() && self.direct.is_none() {
            return Err(NamedError::NobodyConfirms.into());
        } else if self.origins.len() > ORIGINS_MAX {
            let count = patchswarm_trust::TermsError::OriginCount(self.origins.len());
            return Err(Error::Ledger(count.into()));
        } else if let Some((_, twice)) = origins.find(|(at, it)| self.origins[..*at].contains(it)) {
            return Err(NamedError::OriginTwice(twice.clone()).into());
        }
        Ok(())
    }

    fn ensure_keys_are_outside(&self) -> Result<(), Error> {
        let Address::Folder(store) = &self.store else { return Ok(()) };
        let key = std::path::absolute(&self.publisher_key).to("read", &self.publisher_key)?;
        let existing = key.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
        match existing.starts_with(store.canonicalize().to("read", store)?) {
            true => Err(NamedError::KeyInStore(self.publisher_key.clone()).into()),
            false => Ok(()),
        }
    }

    /// An existing game's addresses are bound to their keys, in whatever order they are given.
    fn ensure_same_origins(&self, draft: &Draft) -> Result<(), Error> {
        let known = Vec::from_iter(draft.keys().running_origins().map(|it| it.address));
        match known.len() == self.origins.len() && known.iter().all(|it| self.origins.contains(it))
        {
            true => Ok(()),
            false if known.is_empty() => Err(NamedError::HasNoOrigins.into()),
            false => Err(NamedError::OtherOrigins(known.join(", ")).into()),
        }
    }

    /// Makes the tokens that are missing. Returns the tokens' files.
    fn prepare_the_service(&self) -> Result<Vec<PathBuf>, Error> {
        if self.service.is_none() {
            return Ok(Vec::new());
        }
        let paths = ServiceSettings::TOKEN_FILES.map(|it| folder_of(&self.publisher_key).join(it));
        for path in &paths {
            if !files::exists(path)? {
                // An id is 32 random bytes. The search for secrets in a build goes by the prefix.
                files::write_new(
                    path,
                    format!("{}token:{}\n", Identity::TEXT_PREFIX, draw().id()).as_bytes(),
                    Readers::OwnerOnly,
                )?;
            }
        }
        Ok(paths.into())
    }

    /// The settings' relative paths count from their own folder.
    fn as_written(&self, path: &Path) -> Result<PathBuf, Error> {
        match self.config.parent() == Some(Path::new("")) {
            // The settings are shared with other systems, and every one reads this separator.
            true if cfg!(windows) && path.is_relative() => {
                Ok(path.to_string_lossy().replace('\\', "/").into())
            }
            true => Ok(path.into()),
            false => Ok(std::path::absolute(path).to("read", path)?),
        }
    }

    fn settings(&self, game: PeerId) -> Result<Settings, Error> {
        let (mut store, mut service, mut login) =
            (self.store.clone(), self.service.clone(), self.login.clone());
        let mut has_a_bucket = false;
        for address in [&mut store].into_iter().chain(service.as_mut().map(|it| &mut it.records)) {
            match address {
                Address::Folder(folder) => *folder = self.as_written(folder)?,
                Address::Bucket { .. } => has_a_bucket = true,
            }
        }
        if let Some(login) = login.as_mut().filter(|it| !is_url(it.keys.as_ref())) {
            login.keys = self.as_written(login.keys.as_ref())?.display().to_string();
        }
        let Self { product, url, direct, open, valid, time_servers, s3, config, .. } = self.clone();
        let s3 = if has_a_bucket { s3 } else { S3Settings::default() };
        // Launchers that have never had a ticket must go on working once an origin is added.
        let (open, exclude) = (open || self.origins.is_empty(), Vec::new());
        let settings = Settings {
            game,
            product,
            store,
            url,
            direct,
            open,
            cdn_without_ticket: self.cdn_without_ticket,
            exclude,
            valid,
            time_servers,
            s3,
            service,
            login,
            path: config,
        };
        let mistake = |it: &str| patchswarm_store::Error::Settings {
            path: self.config.clone(),
            reason: it.into(),
        };
        settings.check_service().map_err(mistake)?;
        Ok(settings)
    }
}

impl NewStore {
    /// Fails if the store holds anything of a game that this key does not own.
    fn open(store: Store, init: &Init, publisher: &KeyFile) -> Result<Self, Error> {
        let (key, taken) = (publisher.key.id(), NamedError::StoreTaken(init.store.to_string()));
        let stored = store.read(Store::LEDGER)?.map(|it| Ledger::from_bytes(&it));
        let (game, site) = match &stored {
            Some(Ok(ledger)) => (ledger.game().clone(), None),
            Some(Err(_)) => return Err(NamedError::DamagedLedger(init.store.to_string()).into()),
            None => match Site::find(&store, init, key)? {
                Some(site) => (site.game().clone(), Some(site)),
                None => (Game::new(key, &init.product), None),
            },
        };
        if game.has_retired(key) {
            return Err(patchswarm_trust::LedgerError::StoppedKey.into());
        } else if game.owner() != key || game.product() != init.product {
            return Err(taken.into());
        }
        let mut settings = init.settings(game.pin())?;
        settings.open |= site.as_ref().is_some_and(Site::is_open);
        if let Some(Ok(ledger)) = &stored {
            inherit(&mut settings, ledger);
            let services = ledger.keys().store.iter().flat_map(|it| &it.services);
            if settings.service.is_none() && services.count() > 0 {
                return Err(NamedError::HasAService.into());
            }
        }
        let store = NamedStore::with(store, settings).repairing();
        Ok(Self { store, game, site })
    }

    fn test(&self) -> Result<(), Error> {
        self.store.store.check_swap()?;
        self.store.test_direct()
    }
}

impl NamedStore {
    fn test_direct(&self) -> Result<(), Error> {
        let Some(direct) = &self.settings.direct else { return Ok(()) };
        Ok(self.store.check_direct(direct)?)
    }
}

impl Home for NewStore {
    fn read(&mut self) -> Result<Copies, Error> {
        let (game, ledgers) = (self.game.clone(), self.store.read_ledgers()?);
        let mut copies = Copies { game, ledgers, withdrawals: Vec::new(), origins: Vec::new() };
        if let Some(site) = &mut self.site {
            let found = site.read()?;
            copies = Copies { ledgers: [copies.ledgers, found.ledgers].concat(), ..found };
        }
        Ok(copies)
    }

    fn begin(&mut self, draft: &mut Draft) -> Result<(), Error> {
        self.site.as_mut().map_or(Ok(()), |site| site.import(draft, &self.store))
    }

    fn swap(&mut self, next: &Ledger) -> Result<Swap, Error> {
        self.store.swap(next)
    }

    fn publish(&mut self, ledger: &Ledger) -> Result<(), Error> {
        self.store.publish(ledger)
    }
}

impl NewKeys {
    fn read_or_draw(folder: &Path, running: usize) -> Result<Self, Error> {
        let origin = |index| KeyFile::read_or_draw(folder.join(origin_name(index)));
        let origins = (0..running).map(origin).collect::<Result<Vec<_>, _>>()?;
        let spares_file = folder.join(SPARES_FILE);
        let mut spares = match files::exists(&spares_file)? {
            true => spares_in(folder)?,
            false => (running..ORIGINS_MAX).map(|_| draw()).collect(),
        };
        spares.retain(|spare| origins.iter().all(|it| it.key.id() != spare.id()));
        spares.truncate(ORIGINS_MAX - running);
        let admission = KeyFile::read_or_draw(folder.join("admission.key"))?;
        Ok(Self { admission, origins, spares, spares_file })
    }

    /// Two games must not share a key, since revoking it in one replaces its file.
    fn ensure_unused(&self, publisher_key: &Path, game: &Game) -> Result<(), Error> {
        let ledgers = KeyCopies::beside([publisher_key]).of_all_games()?;
        for other in ledgers.iter().filter(|it| !it.game().is_related_to(game)) {
            let mut files = [&self.admission].into_iter().chain(&self.origins);
            if let Some(file) = files.find(|it| other.keys().has_server_key(it.key.id())) {
                let (file, product) = (file.path.clone(), other.game().product().into());
                return Err(KeyError::OfAnotherGame { file, product }.into());
            }
        }
        Ok(())
    }

    fn enter(&self, draft: &mut Draft, addresses: &[String]) {
        let keys = self.origins.iter().map(|it| &it.key).chain(&self.spares).map(Identity::id);
        let origin =
            |(index, key)| RosterOrigin { key, address: addresses.get::<usize>(index).cloned() };
        draft.keys_mut().origins = keys.enumerate().map(origin).collect();
        draft.keys_mut().admission = Some(self.admission.key.id());
    }

    /// A game from before ledgers has no spare origins, and `amend` could add none to the releases pushed for it.
    fn supply_spares(&self, draft: &mut Draft) -> Result<(), Error> {
        if draft.keys().spare_origins().next().is_some() {
            return Ok(());
        }
        roster::set_spares(draft, self.spares.iter().map(Identity::id).collect());
        self.write_spares()
    }

    fn write(&self) -> Result<(), Error> {
        [&self.admission].into_iter().chain(&self.origins).try_for_each(KeyFile::write)?;
        self.write_spares()
    }

    fn write_spares(&self) -> Result<(), Error> {
        if !self.spares.is_empty() && !files::exists(&self.spares_file)? {
            files::write_new(
                &self.spares_file,
                spares_text(&self.spares).as_bytes(),
                Readers::OwnerOnly,
            )?;
        }
        Ok(())
    }

    /// The files whose keys the ledger names.
    fn files_in_use(self, ledger: &Ledger) -> impl Iterator<Item = PathBuf> {
        let is_used = move |key: &Identity| ledger.keys().has_server_key(key.id());
        let spares = self.spares.iter().any(is_used).then_some(self.spares_file);
        let single = [self.admission].into_iter().chain(self.origins);
        single.filter(move |it| is_used(&it.key)).map(|it| it.path).chain(spares)
    }
}

impl KeyFile {
    fn read_or_draw(path: PathBuf) -> Result<Self, Error> {
        let key = match files::exists(&path)? {
            true => files::read_key(&path)?,
            false => draw(),
        };
        Ok(Self { path, key })
    }

    /// Never replaces a key. One that has appeared since it was looked for is an error.
    fn write(&self) -> Result<(), Error> {
        if files::read_key(&self.path).is_ok_and(|it| it.id() == self.key.id()) {
            return Ok(());
        }
        files::create_folder(folder_of(&self.path))?;
        Ok(files::write_new(&self.path, self.key.to_checked_text().as_bytes(), Readers::OwnerOnly)?)
    }
}

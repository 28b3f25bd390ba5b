//! Runs a game's server: the service with an origin beside it, or a seeder that enrols.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use patchswarm_monitor::{Endpoint, Monitor};
use patchswarm_runtime::{self as runtime, Controls, Options, Trust, files};
use patchswarm_server::{self as server, MakeOptions, NamedGame, OriginConfig, Releases};
use patchswarm_store::Settings;
use patchswarm_trust::PeerId;

use crate::host::{Config, Host};
use crate::join::{Enrolment, Join};
use crate::{Certificate, Error};

/// What both kinds of server are run with.
pub struct Serving<'a> {
    /// Holds its releases, its peers' state and its notes.
    pub folder: &'a Path,
    /// Where it serves its health, its metrics and an origin's dashboard.
    pub http: Endpoint,
    /// Gathers what those show. It must be for the server's role.
    pub monitor: Monitor,
    /// Stopping them ends the server.
    pub controls: Controls,
    /// See [`server::Config::options`].
    pub options: &'a MakeOptions<'a>,
    /// Is called from several threads.
    pub events: &'a (dyn Fn(Event) + Sync),
}

/// What [`Serving::host`] takes.
pub struct Hosting {
    /// The game's `patchswarm.toml`.
    pub settings: PathBuf,
    /// The folder with `admission.key`, `operator.token` and `join.token`. By default it is that of the origin's key.
    pub keys: Option<PathBuf>,
    /// With none, only the service runs.
    pub origin: Option<OriginConfig>,
    /// By default, the service listens on every address at the port in its URLs.
    pub listen: Option<SocketAddr>,
    /// With none, it may listen only on loopback.
    pub certificate: Option<Certificate>,
}

/// What [`Serving::seed`] takes.
pub struct Seeding {
    /// One of the service's servers. It names the others.
    pub url: String,
    /// The file of the token with which seeders join.
    pub token_file: PathBuf,
    /// See [`parse_region`](crate::parse_region).
    pub region: String,
    /// Where players call it. By default that is its port, at the address from which it calls the service.
    pub public_address: Option<SocketAddr>,
    /// Its limit in bits a second.
    pub up_limit: Option<u64>,
    /// Pins the game. By default the service says which it is.
    pub publisher: Option<PeerId>,
}

/// Something that has happened.
#[derive(Debug)]
pub enum Event<'a> {
    /// The service listens here.
    Listening(SocketAddr),
    /// The seeder has enrolled for this game.
    Enrolled(PeerId),
    /// From the origin or the seeder.
    Server(server::Event<'a>),
}

impl Serving<'_> {
    /// Runs the service, an origin for every channel, or both, until the controls are stopped.
    pub fn host(&self, hosting: Hosting) -> Result<(), Error> {
        unless_stopped(self.try_hosting(hosting))
    }

    /// Enrols, and then seeds every channel until the controls are stopped or the seeder is revoked.
    pub fn seed(&self, seeding: Seeding) -> Result<(), Error> {
        unless_stopped(self.try_seeding(seeding))
    }

    fn try_hosting(&self, hosting: Hosting) -> Result<(), Error> {
        let Hosting { settings, keys, origin, listen, certificate } = hosting;
        let key = origin.as_ref().map(|it| it.key.as_path());
        let settings = Settings::read(&settings)?;
        let has_its_own = origin.as_ref().is_some_and(|it| !it.time_servers.is_empty());
        let config = Config {
            checks_clock: has_its_own || !settings.time_servers.is_empty(),
            game: NamedGame::new(settings.clone()),
            settings,
            convictions: Default::default(),
            keys: keys.as_deref().or(key.and_then(Path::parent)).unwrap_or(Path::new("")).into(),
            origin: key.map(files::read_key).transpose()?.map(|it| it.id()),
            folder: self.folder.join("service"),
            listen,
            certificate,
            monitor: self.monitor.clone(),
            controls: self.controls.clone(),
        };
        let host = Host::start(&config)?;
        host.address().into_iter().for_each(|it| (self.events)(Event::Listening(it)));
        let Some(mut origin) = origin else { return Ok(self.run_without_an_origin(&config.game)?) };
        origin.attested_by = Some(config.settings.path.clone());
        if origin.time_servers.is_empty() {
            origin.time_servers = config.settings.time_servers;
        }
        // Surveys bring players the minimum speed, so the service needs them with no dashboard too.
        let surveys = host.address().is_some();
        let complete = |options| Options {
            surveys,
            shared_proofs: Some(config.convictions.clone()),
            ..options
        };
        let releases = Releases::Named { game: config.game, store: self.folder.into() };
        self.follow(releases, config.settings.game, Some(origin), &complete)
    }

    fn run_without_an_origin(&self, game: &NamedGame) -> Result<(), server::Error> {
        let site = self.http.serve(&self.monitor, None, 0)?;
        if let Some(address) = site.as_ref().map(|it| it.address()) {
            (self.events)(Event::Server(server::Event::Http { patch: None, address }));
        }
        game.keep_alone(&self.state(), &self.controls)
    }

    fn try_seeding(&self, seeding: Seeding) -> Result<(), Error> {
        let Seeding { url, token_file, region, public_address, up_limit, publisher } = seeding;
        let enrolment = Enrolment::start(Join {
            url,
            token_file,
            region,
            public_address,
            up_limit,
            state: self.state(),
            folder: self.folder.join("service"),
            monitor: self.monitor.clone(),
            controls: self.controls.clone(),
        })?;
        (self.events)(Event::Enrolled(enrolment.game()));
        let complete = |options| Options { ticket: enrolment.ticket(), ..options };
        let pin = publisher.unwrap_or(enrolment.game());
        let releases =
            Releases::Followed { channels: enrolment.channels(), store: self.folder.into() };
        let served = self.follow(releases, pin, None, &complete);
        enrolment.finish().and(served)
    }

    /// `complete` adds to the options of each peer that starts.
    fn follow(
        &self,
        releases: Releases,
        pin: PeerId,
        origin: Option<OriginConfig>,
        complete: &(dyn Fn(Options) -> Options + Sync),
    ) -> Result<(), Error> {
        let config = server::Config {
            releases,
            origin,
            trust: Trust::Pinned(pin),
            state: Some(self.state()),
            http: self.http,
            monitor: self.monitor.clone(),
            options: &|location, loaded, part, state| {
                (self.options)(location, loaded, part, state).map(complete)
            },
        };
        Ok(server::run(config, &self.controls, &|it| (self.events)(Event::Server(it)))?)
    }

    fn state(&self) -> PathBuf {
        self.folder.join("state")
    }
}

fn unless_stopped(served: Result<(), Error>) -> Result<(), Error> {
    match served {
        Err(Error::Runtime(runtime::Error::Stopped)) => Ok(()),
        served => served,
    }
}

//! Starts and ends what `serve` runs beside an origin.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_monitor::{Monitor, Trouble};
use patchswarm_runtime::{Controls, SharedProofs, files, peer_key};
use patchswarm_server::NamedGame;
use patchswarm_store::{ServiceSettings, Settings};
use patchswarm_trust::PeerId;
use socket2::{Domain, Socket, Type};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use url::{Host as UrlHost, Url};

use crate::api::{AT_THE_RECORDS_MAX, Api};
use crate::bars::Bars;
use crate::clock::Clock;
use crate::duties::{self, Sharing};
use crate::http::{self, Certificate, Tls};
use crate::login::Login;
use crate::note::{self, Note};
use crate::records::Records;
use crate::roll::Roll;
use crate::service::{Secrets, Service, State};
use crate::{Error, lock, repeat};

/// The most threads for handshakes and signatures. The origin beside them has deadlines.
const THREADS_MAX: usize = 4;

/// The callers that may wait to be accepted.
const BACKLOG: i32 = 4096;

/// How often a renewed certificate is looked for, and quiet callers are forgotten.
const TIDY_EVERY: Duration = Duration::from_secs(5);

/// How long the end waits for the records to take the last figures.
const FAREWELL_MAX: Duration = Duration::from_secs(2);

/// How to run the service.
pub(crate) struct Config {
    /// The game's. With no `[service]` in them, nothing runs.
    pub(crate) settings: Settings,
    /// The folder with `admission.key`, `operator.token` and `join.token`.
    pub(crate) keys: PathBuf,
    /// The key of the origin beside it, if there is one.
    pub(crate) origin: Option<PeerId>,
    /// Whether that origin, or else the game, has time servers.
    pub(crate) checks_clock: bool,
    /// Whoever runs the host has its ledger kept.
    pub(crate) game: NamedGame,
    /// Where the origin posts each conviction, before its disk has it.
    pub(crate) convictions: SharedProofs,
    /// A folder for notes.
    pub(crate) folder: PathBuf,
    /// By default, every address at the port in the service's URLs.
    pub(crate) listen: Option<SocketAddr>,
    /// With none, it may listen only on loopback.
    pub(crate) certificate: Option<Certificate>,
    /// The origin's monitor, which shows the service's figures and has the proofs.
    pub(crate) monitor: Monitor,
    /// The origin's controls. Stopping them ends the service's work.
    pub(crate) controls: Controls,
}

/// The running service. Dropping it stops the controls.
pub(crate) struct Host {
    controls: Controls,
    running: Option<Running>,
}

struct Running {
    address: SocketAddr,
    runtime: Runtime,
    service: Arc<Service>,
    sharing: Arc<Mutex<Sharing>>,
}

impl Host {
    /// Fails only for what is wrong on this machine. A store or a login that is down is waited for.
    pub(crate) fn start(config: &Config) -> Result<Self, Error> {
        if config.settings.service.is_none()
            && (config.origin.is_none() || config.listen.is_some() || config.certificate.is_some())
        {
            return Err(Error::NoService(config.settings.path.clone()));
        }
        files::create_folder(&config.folder)?;
        let mut host = Self { controls: config.controls.clone(), running: None };
        let own = config.settings.service.as_ref();
        host.running = own.map(|own| Running::start(config, own)).transpose()?;
        Ok(host)
    }

    /// Where the service listens, if there is one.
    pub(crate) fn address(&self) -> Option<SocketAddr> {
        self.running.as_ref().map(|it| it.address)
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.controls.stop();
        let Some(Running { runtime, service, sharing, .. }) = self.running.take() else { return };
        runtime.shutdown_background();
        let (done, ended) = mpsc::channel();
        let farewell = move || {
            service.note_the_roll();
            note::save_all(&service.notes(), &service.monitor);
            done.send(lock(&sharing).share(&service))
        };
        thread::Builder::new().spawn(farewell).ok();
        ended.recv_timeout(FAREWELL_MAX).ok();
    }
}

impl Running {
    fn start(config: &Config, own: &ServiceSettings) -> Result<Self, Error> {
        let (controls, address) = (&config.controls, config.address(own)?);
        let tls = config
            .certificate
            .clone()
            .map(|it| Tls::load(it, &own.urls))
            .transpose()?
            .map(Arc::new);
        let service = Arc::new(config.service(own)?);
        let threads =
            thread::available_parallelism().map_or(1, |it| it.get().div_ceil(2).min(THREADS_MAX));
        let mut runtime = Builder::new_multi_thread();
        runtime.worker_threads(threads).max_blocking_threads(AT_THE_RECORDS_MAX + THREADS_MAX);
        let runtime = runtime.thread_name("service").enable_all().build().map_err(Error::system)?;
        let listener = runtime.block_on(async { listen(address) });
        let (listener, address) = listener.map_err(|reason| Error::Listen { address, reason })?;
        let room = http::Room::reserve();
        let (api, sharing) =
            (Arc::new(Api::new(service.clone(), room.connections())), duties::start(&service)?);
        runtime.spawn(http::serve(listener, tls.clone(), room, api.clone()));
        let reader = service.clone();
        runtime.spawn(async move {
            if let Some(login) = &reader.login {
                login.keep_reading().await;
            }
        });
        if config.origin.is_none() && config.checks_clock {
            patchswarm_runtime::check_time_servers(&service.settings.time_servers)?;
            let asker = service.clone();
            runtime
                .spawn(async move { asker.clock.keep_asking(&asker.settings.time_servers).await });
        }
        let noting = service.clone();
        repeat("tidy", controls, move || {
            api.tidy();
            let failure = tls.as_ref().and_then(|it| it.reload(noting.now_ms()).err());
            noting.note((Trouble::Certificate, "tidy"), failure);
            TIDY_EVERY
        })?;
        Ok(Self { address, runtime, service, sharing })
    }
}

impl Config {
    fn service(&self, own: &ServiceSettings) -> Result<Service, Error> {
        let Self { settings, folder, controls, .. } = self;
        let (records, roll_note) =
            (own.records.under(settings.folder()), Note::new(folder.join("roll")));
        let roll = roll_note
            .read()
            .inspect_err(|error| tracing::warn!(%error, "players may be counted twice"));
        let roll = Roll::from_bytes(&roll.ok().flatten().unwrap_or_default());
        // A machine may go from one game to another with the same state folder.
        let rules_copy = folder.join(format!("{}-{:.16}", ServiceSettings::RULES, settings.game));
        Ok(Service {
            settings: settings.clone(),
            own: own.clone(),
            id: self.origin.map_or_else(|| peer_key(folder), Ok)?,
            secrets: Secrets::read(&self.keys)?,
            game: self.game.clone(),
            bars: Bars::recall(folder, controls),
            list_changes: Mutex::default(),
            roll_note,
            convictions: self.convictions.clone(),
            records: Records::new(&records, &settings.s3, rules_copy)?,
            login: settings.login.clone().map(|it| Login::new(it, settings.folder())),
            monitor: self.monitor.clone(),
            controls: controls.clone(),
            state: Mutex::new(State::with(roll)),
            began_at: Instant::now(),
            clock: Clock::new(self.monitor.clone(), self.checks_clock),
        })
    }

    fn address(&self, own: &ServiceSettings) -> Result<SocketAddr, Error> {
        let urls = Vec::from_iter(own.urls.iter().filter_map(|it| Url::parse(it).ok()));
        let usual = || {
            let port = urls.first().and_then(Url::port_or_known_default);
            let port = port.filter(|_| urls.iter().all(|it| it.port_or_known_default() == port));
            // The settings allow plain HTTP only on this machine.
            let is_plain = urls.iter().all(|it| it.scheme() == "http");
            let ip: IpAddr = match urls.first().and_then(Url::host) {
                Some(UrlHost::Ipv6(_)) if is_plain => Ipv6Addr::LOCALHOST.into(),
                _ if is_plain => Ipv4Addr::LOCALHOST.into(),
                _ if Socket::new(Domain::IPV6, Type::STREAM, None).is_ok() => {
                    Ipv6Addr::UNSPECIFIED.into()
                }
                _ => Ipv4Addr::UNSPECIFIED.into(),
            };
            port.map(|port| SocketAddr::new(ip, port)).ok_or(Error::WhichPort)
        };
        let address = self.listen.map_or_else(usual, Ok)?;
        (self.certificate.is_some() || address.ip().is_loopback())
            .then_some(address)
            .ok_or(Error::NoTls)
    }
}

fn listen(address: SocketAddr) -> std::io::Result<(TcpListener, SocketAddr)> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    // On Windows the option would let another program take the port.
    socket.set_reuse_address(cfg!(unix))?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    let listener = TcpListener::from_std(socket.into())?;
    listener.local_addr().map(|address| (listener, address))
}

//! Starts and ends what `serve` runs beside an origin.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use patchswarm_monitor::{Monitor, Trouble};
use patchswarm_runtime::{Controls, files, peer_key};
use patchswarm_server::Channels;
use patchswarm_store::{ServiceSettings, Settings, Store};
use patchswarm_trust::PeerId;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{Builder, Runtime};
use url::Url;

use crate::api::{AT_THE_RECORDS_MAX, Api};
use crate::duties::{self, Sharing};
use crate::game::Game;
use crate::http::{self, Certificate, Tls};
use crate::login::Login;
use crate::records::Records;
use crate::service::{Secrets, Service};
use crate::{Error, lock, repeat};

/// The most threads for handshakes and signatures. The origin beside them has deadlines.
const THREADS_MAX: usize = 4;

/// The callers that may wait to be accepted.
const BACKLOG: u32 = 4096;

/// How often a renewed certificate is looked for, and quiet callers are forgotten.
const TIDY_EVERY: Duration = Duration::from_secs(5);

/// How long the end waits for the records to take the last figures.
const FAREWELL_MAX: Duration = Duration::from_secs(2);

/// How to run the service.
pub(crate) struct Config {
    /// The game's. With no `[service]` in them, the host only finds the channels.
    pub(crate) settings: Settings,
    /// The folder with `admission.key`, `operator.token` and `join.token`.
    pub(crate) keys: PathBuf,
    /// The key of the origin beside it, if there is one.
    pub(crate) origin: Option<PeerId>,
    /// A folder for notes. None of them is needed.
    pub(crate) folder: PathBuf,
    /// By default, every IPv4 address at the port in the service's URLs.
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
    game: Arc<Game>,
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
        let game = Game::watch(&config.settings, &config.folder, &config.controls)?;
        let mut host = Self { game, controls: config.controls.clone(), running: None };
        let own = config.settings.service.as_ref();
        host.running = own.map(|own| Running::start(config, own, host.game.clone())).transpose()?;
        Ok(host)
    }

    /// Every channel of the game, for the origin to follow. Later ones are added.
    pub(crate) fn channels(&self) -> Channels {
        self.game.channels.clone()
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
        thread::Builder::new().spawn(move || done.send(lock(&sharing).share(&service))).ok();
        ended.recv_timeout(FAREWELL_MAX).ok();
    }
}

impl Running {
    fn start(config: &Config, own: &ServiceSettings, game: Arc<Game>) -> Result<Self, Error> {
        let Config { settings, folder, controls, .. } = config;
        let address = config.address(own)?;
        let tls = config.certificate.clone().map(Tls::load).transpose()?.map(Arc::new);
        let store = Store::at(&own.records.under(settings.folder()), &settings.s3)?;
        let service = Arc::new(Service {
            settings: settings.clone(),
            own: own.clone(),
            id: config.origin.map_or_else(|| peer_key(folder), Ok)?,
            secrets: Secrets::read(&config.keys)?,
            game,
            records: Records::new(store, folder.join("salt")),
            login: settings.login.clone().map(|it| Login::new(it, settings.folder())),
            monitor: config.monitor.clone(),
            controls: controls.clone(),
            state: Mutex::default(),
        });
        let threads =
            thread::available_parallelism().map_or(1, |it| it.get().div_ceil(2).min(THREADS_MAX));
        let mut runtime = Builder::new_multi_thread();
        runtime.worker_threads(threads).max_blocking_threads(AT_THE_RECORDS_MAX + THREADS_MAX);
        let runtime = runtime.thread_name("service").enable_all().build().map_err(Error::system)?;
        let listener = runtime.block_on(async { listen(address) });
        let (listener, address) = listener.map_err(|reason| Error::Listen { address, reason })?;
        let (api, sharing) = (Arc::new(Api::new(service.clone())), duties::start(&service)?);
        runtime.spawn(http::serve(listener, tls.clone(), api.clone()));
        let reader = service.clone();
        runtime.spawn(async move {
            if let Some(login) = &reader.login {
                login.keep_reading().await;
            }
        });
        let noting = service.clone();
        repeat("tidy", controls, move || {
            api.tidy();
            let failure = tls.as_ref().and_then(|it| it.reload().err());
            noting.note(
                Trouble::Certificate,
                failure.map(|it| format!("The earlier certificate stays in use: {it}.")),
            );
            TIDY_EVERY
        })?;
        Ok(Self { address, runtime, service, sharing })
    }
}

impl Config {
    fn address(&self, own: &ServiceSettings) -> Result<SocketAddr, Error> {
        let urls = Vec::from_iter(own.urls.iter().filter_map(|it| Url::parse(it).ok()));
        let usual = || {
            let port = urls.first().and_then(Url::port_or_known_default);
            let port = port.filter(|_| urls.iter().all(|it| it.port_or_known_default() == port));
            // The settings allow plain HTTP only on this machine.
            let is_plain = urls.iter().all(|it| it.scheme() == "http");
            let ip = if is_plain { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
            port.map(|port| SocketAddr::new(IpAddr::V4(ip), port)).ok_or(Error::WhichPort)
        };
        let address = self.listen.map_or_else(usual, Ok)?;
        (self.certificate.is_some() || address.ip().is_loopback())
            .then_some(address)
            .ok_or(Error::NoTls)
    }
}

fn listen(address: SocketAddr) -> std::io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // On Windows the option would let another program take the port.
    socket.set_reuseaddr(cfg!(unix))?;
    socket.bind(address)?;
    let listener = socket.listen(BACKLOG)?;
    listener.local_addr().map(|address| (listener, address))
}

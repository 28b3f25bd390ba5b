//! `patchswarm serve`. The comments on these items are the help text.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use patchswarm_monitor::Monitor;
use patchswarm_protocol::Role;
use patchswarm_runtime::{Controls, Error, Options, Trust, files};
use patchswarm_server::Releases;
use patchswarm_service::{Certificate, Config, Enrolment, Host, Join, parse_region};
use patchswarm_store::{ServiceSettings, Settings};
use serde_json::json;

use crate::args::{OriginOnlyArgs, PeerArgs};
use crate::failure::Failure;
use crate::orders::Steering;
use crate::screen::{Screen, Voice};
use crate::serve::{Server, tune_process};

/// How soon a server with no origin notices a stop.
const TICK: Duration = Duration::from_millis(100);

const NOT_FOR_SEEDERS: [&str; 9] = [
    "key",
    "keys",
    "config",
    "api",
    "tls_cert",
    "tls_key",
    "relay_mbit",
    "trust_disk",
    "time_servers",
];

#[derive(Debug, Args)]
#[command(mut_arg("state", |it| it.required(true)))]
#[command(group(clap::ArgGroup::new("role").args(["key", "keys", "join"]).multiple(true).required(true)))]
pub(crate) struct ServeArgs {
    /// The origin-N.key that `init` wrote for this origin, which then serves every channel
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The folder with admission.key, operator.token and join.token; with no --key, only the service runs
    /// [default: the folder of --key]
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
    /// The game's settings [default: patchswarm.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Where the service listens; with no --tls-cert, only on loopback [default: the port of its URLs]
    #[arg(long, value_name = "ADDR")]
    api: Option<SocketAddr>,
    /// The service's certificate and its chain, in PEM form; a renewed one needs no restart
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Be a seeder, and enrol with the service at this URL
    #[arg(long, value_name = "URL", value_parser = ServiceSettings::parse_url)]
    #[arg(requires = "token_file", conflicts_with_all = NOT_FOR_SEEDERS)]
    join: Option<String>,
    /// The join.token that `init` wrote
    #[arg(long, value_name = "FILE", requires = "join")]
    token_file: Option<PathBuf>,
    /// This seeder's region, such as eu; players take the nearest [default: default]
    #[arg(long, value_name = "NAME", value_parser = parse_region, requires = "join")]
    region: Option<String>,
    #[command(flatten)]
    origin: OriginOnlyArgs,
    #[command(flatten)]
    pub(crate) peer: PeerArgs,
}

pub(crate) fn serve(args: &ServeArgs, voice: Voice) -> Result<(), Failure> {
    args.peer.log.install();
    let role = if args.join.is_some() { Role::Seeder } else { Role::Origin };
    tune_process(role);
    patchswarm_runtime::share_a_few_heaps();
    let (controls, monitor) = (Steering::start(&args.peer)?.controls(), Monitor::new(role));
    let folder = args.peer.state.as_deref().expect("the option is required");
    let served = match args.join.clone().zip(args.token_file.clone()) {
        Some(service) => args.seed(service, folder, (monitor, &controls), voice),
        None => args.host(folder, (monitor, &controls), voice),
    };
    match served {
        Ok(()) | Err(Failure::Service(patchswarm_service::Error::Runtime(Error::Stopped))) => {}
        failure => return failure,
    }
    Screen::of_process(voice).show_end();
    Ok(())
}

impl ServeArgs {
    fn host(
        &self,
        folder: &Path,
        (monitor, controls): (Monitor, &Controls),
        voice: Voice,
    ) -> Result<(), Failure> {
        let path = self.config.as_deref().unwrap_or(Settings::FILE.as_ref());
        let settings = Settings::read(path).map_err(patchswarm_service::Error::from)?;
        let (trust, complete) =
            (Trust::new(Some(settings.game), false), self.origin.completion(Some(path))?);
        let beside_the_key = self.key.as_deref().and_then(Path::parent);
        let host = Host::start(&Config {
            settings,
            keys: self.keys.as_deref().or(beside_the_key).unwrap_or(Path::new("")).into(),
            origin: self.key.as_deref().map(files::read_key).transpose()?.map(|it| it.id()),
            folder: folder.join("service"),
            listen: self.api,
            certificate: self
                .tls_cert
                .clone()
                .zip(self.tls_key.clone())
                .map(|(chain, key)| Certificate { chain, key }),
            monitor: monitor.clone(),
            controls: controls.clone(),
        })?;
        if let Some(address) = host.address() {
            voice.show(
                &json!({ "event": "service", "listen": address }),
                &format!("the service listens on {address}"),
            );
        }
        let Some(key) = &self.key else {
            let site = self.peer.http.endpoint().serve(&monitor, None, 0)?;
            site.iter().for_each(|it| Screen::of_process(voice).show_http(it.address()));
            while !controls.is_stopped() {
                std::thread::sleep(TICK);
            }
            return Ok(());
        };
        let (releases, origin) = (
            Releases::Followed { channels: host.channels(), store: folder.into() },
            Some(self.origin.config(key, None, &self.peer)),
        );
        let has_a_service = host.address().is_some();
        // Surveys bring players the least speed, so the service needs them with no dashboard too.
        let complete = &|options: Options| complete(Options { surveys: has_a_service, ..options });
        Server { releases, origin, trust, state: None, monitor, complete }
            .run(&self.peer, controls, voice)
    }

    fn seed(
        &self,
        (url, token_file): (String, PathBuf),
        folder: &Path,
        (monitor, controls): (Monitor, &Controls),
        voice: Voice,
    ) -> Result<(), Failure> {
        let state = folder.join("state");
        let enrolment = Enrolment::start(Join {
            url,
            token_file,
            region: self.region.clone().unwrap_or("default".into()),
            public_address: self.peer.public_address.map(Into::into),
            up_limit: self.peer.limits().up,
            state: state.clone(),
            folder: folder.join("service"),
            monitor: monitor.clone(),
            controls: controls.clone(),
        })?;
        let (game, releases) = (
            enrolment.game(),
            Releases::Followed { channels: enrolment.channels(), store: folder.into() },
        );
        voice.show(&json!({ "event": "enrolled", "game": game }), "this seeder has enrolled");
        let trust = Trust::new(self.peer.publisher.or(Some(game)), false);
        let complete = &|options| Options { ticket: enrolment.ticket(), ..options };
        let served =
            Server { releases, origin: None, trust, state: Some(state), monitor, complete }
                .run(&self.peer, controls, voice);
        enrolment.finish()?;
        served
    }
}

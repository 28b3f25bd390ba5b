//! `patchswarm serve`. The comments on these items are the help text.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::Args;
use patchswarm_monitor::Monitor;
use patchswarm_protocol::Role;
use patchswarm_service::{Certificate, Event, Hosting, Seeding, Serving, parse_region};
use patchswarm_store::{ServiceSettings, Settings};
use serde_json::json;

use crate::args::{OriginOnlyArgs, PeerArgs};
use crate::failure::Failure;
use crate::orders::Steering;
use crate::screen::{Screen, Voice};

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

pub(crate) fn serve(args: ServeArgs, voice: Voice) -> Result<(), Failure> {
    let (peer, role) = (&args.peer, if args.join.is_some() { Role::Seeder } else { Role::Origin });
    patchswarm_runtime::tune_process(role);
    patchswarm_runtime::share_a_few_heaps();
    let serving = Serving {
        folder: peer.state.as_deref().expect("the option is required"),
        http: peer.http.endpoint(),
        monitor: Monitor::new(role),
        controls: Steering::start(peer)?.controls(),
        options: &|location, loaded, part, state| peer.options_for(location, loaded, part, state),
        events: &|event| show(event, peer, voice),
    };
    let certificate = args.tls_cert.zip(args.tls_key);
    match args.join.zip(args.token_file) {
        Some((url, token_file)) => serving.seed(Seeding {
            url,
            token_file,
            region: args.region.unwrap_or("default".into()),
            public_address: peer.public_address.map(Into::into),
            up_limit: peer.limits().up,
            publisher: peer.trust.publisher,
        }),
        None => serving.host(Hosting {
            settings: args.config.unwrap_or(Settings::FILE.into()),
            keys: args.keys,
            origin: args.key.map(|key| args.origin.config(&key, None, peer)),
            listen: args.api,
            certificate: certificate.map(|(chain, key)| Certificate { chain, key }),
        }),
    }?;
    Screen::of_process(voice).show_end();
    Ok(())
}

fn show(event: Event, peer: &PeerArgs, voice: Voice) {
    let screen = Screen::of_process(voice);
    match event {
        Event::Listening(address) => {
            screen.show_json(&json!({ "event": "service", "listen": address }));
            screen.show_line(&format!("the service listens on {address}"));
        }
        Event::Enrolled(game) => {
            screen.show_json(&json!({ "event": "enrolled", "game": game }));
            screen.show_line("this seeder has enrolled");
        }
        Event::Server(event) => crate::serve::show(event, peer, voice),
    }
}

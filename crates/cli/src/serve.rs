//! `patchswarm origin` and `patchswarm seed`, and the server that `serve` runs too.

use std::path::{Path, PathBuf};

use patchswarm_monitor::Monitor;
use patchswarm_protocol::Role;
use patchswarm_runtime::{Controls, Options, Trust, files};
use patchswarm_server::{Config, Event, OriginConfig, Releases};
use serde_json::json;

use crate::args::{OriginArgs, PeerArgs, SeedArgs};
use crate::failure::Failure;
use crate::orders::Steering;
use crate::screen::{Screen, Voice};

/// What differs between the commands that run a server.
pub(crate) struct Server<'a> {
    pub(crate) releases: Releases,
    pub(crate) origin: Option<OriginConfig>,
    pub(crate) trust: Trust,
    pub(crate) state: Option<PathBuf>,
    pub(crate) monitor: Monitor,
    /// Adds to the options of each peer that starts.
    pub(crate) complete: &'a (dyn Fn(Options) -> Options + Sync),
}

pub(crate) fn serve(
    args: &SeedArgs,
    origin: Option<&OriginArgs>,
    voice: Voice,
) -> Result<(), Failure> {
    let (peer, role) = (&args.peer, if origin.is_some() { Role::Origin } else { Role::Seeder });
    peer.log.install();
    let completion = origin.map(|it| it.own.completion(it.config.as_deref())).transpose()?;
    let server = Server {
        releases: args.releases(),
        origin: origin.map(|it| it.own.config(&it.key, it.config.clone(), peer)),
        trust: peer.trust(),
        state: peer.state.clone(),
        monitor: Monitor::new(role),
        complete: &|options| completion.iter().fold(options, |options, complete| complete(options)),
    };
    tune_process(role);
    if args.store.is_some() {
        patchswarm_runtime::share_a_few_heaps();
        // Each release reads it afresh, but a wrong path should end the command now.
        peer.ticket.as_deref().map(files::read_ticket).transpose()?;
    }
    server.run(peer, &Steering::start(peer)?.controls(), voice)?;
    Screen::of_process(voice).show_end();
    Ok(())
}

impl Server<'_> {
    pub(crate) fn run(
        self,
        peer: &PeerArgs,
        controls: &Controls,
        voice: Voice,
    ) -> Result<(), Failure> {
        let Self { releases, origin, trust, state, monitor, complete } = self;
        if origin.is_some() && peer.public_address.is_some() {
            tracing::warn!(
                "an origin ignores --public-address, since players call the one in the release"
            );
        }
        let options = |location: &Path, loaded, part, state| {
            peer.options_for(location, loaded, part, state).map(complete)
        };
        let config = Config {
            releases,
            origin,
            trust,
            state,
            http: peer.http.endpoint(),
            monitor,
            options: &options,
        };
        Ok(patchswarm_server::run(&config, controls, &|event| show(event, peer, voice))?)
    }
}

fn show(event: Event, args: &PeerArgs, voice: Voice) {
    let screen = |patch| Screen::of_process(voice).naming(patch);
    match event {
        Event::Loading(report) => args.show_early(report),
        Event::Report { patch, report } => screen(patch).show(report),
        Event::Http { patch, address } => screen(patch).show_http(address),
        Event::Ended { patch, message } => {
            screen(Some(patch)).show_json(&json!({ "event": "ended", "message": message }));
        }
        Event::Dropped(patch) => screen(Some(patch)).show_json(&json!({ "event": "dropped" })),
        Event::ChannelFailed { channel, message } => screen(None).show_json(
            &json!({ "event": "channel_failed", "channel": channel, "message": message }),
        ),
    }
}

/// Makes the choices that the library leaves to a program, since they hold for its whole process.
pub(crate) fn tune_process(role: Role) {
    patchswarm_runtime::allow_a_child();
    match role {
        Role::Player => {
            patchswarm_runtime::share_one_heap();
            patchswarm_runtime::watch_downloads();
        }
        Role::Seeder => patchswarm_runtime::map_served_files(),
        Role::Origin => {}
    }
}

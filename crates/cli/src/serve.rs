//! `patchswarm origin` and `patchswarm seed`.

use std::path::Path;

use patchswarm_monitor::Monitor;
use patchswarm_protocol::Role;
use patchswarm_runtime::{Options, files};
use patchswarm_server::{Config, Event};
use serde_json::json;

use crate::args::{OriginArgs, PeerArgs, SeedArgs};
use crate::failure::Failure;
use crate::orders::Steering;
use crate::screen::{Screen, Voice};

pub(crate) fn serve(
    args: &SeedArgs,
    origin: Option<&OriginArgs>,
    voice: Voice,
) -> Result<(), Failure> {
    let peer = &args.peer;
    peer.log.install();
    if origin.is_some() && peer.public_address.is_some() {
        tracing::warn!(
            "an origin ignores --public-address, since players call the one in the release"
        );
    }
    let time_servers = origin.map(OriginArgs::time_servers).transpose()?.unwrap_or_default();
    let options = |location: &Path, loaded, part, state| {
        let options = peer.options_for(location, loaded, part, state)?;
        Ok(match origin {
            Some(origin) => {
                origin.complete(Options { time_servers: time_servers.clone(), ..options })
            }
            None => options,
        })
    };
    let config = Config {
        releases: args.releases(),
        origin: origin.map(|it| it.config(peer)),
        trust: peer.trust(),
        state: peer.state.clone(),
        http: peer.http.endpoint(),
        monitor: Monitor::new(if origin.is_some() { Role::Origin } else { Role::Seeder }),
        options: &options,
    };
    tune_process(config.role());
    if args.store.is_some() {
        patchswarm_runtime::share_a_few_heaps();
        // Each release reads it afresh, but a wrong path should end the command now.
        peer.ticket.as_deref().map(files::read_ticket).transpose()?;
    }
    let controls = Steering::start(peer)?.controls();
    patchswarm_server::run(&config, &controls, &|event| show(event, peer, voice))?;
    Screen::of_process(voice).show_end();
    Ok(())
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

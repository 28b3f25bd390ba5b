//! `patchswarm origin` and `patchswarm seed`, and the events of every server.

use patchswarm_monitor::Monitor;
use patchswarm_protocol::Role;
use patchswarm_runtime::files;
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
    let (peer, role) = (&args.peer, if origin.is_some() { Role::Origin } else { Role::Seeder });
    patchswarm_runtime::tune_process(role);
    if args.store.is_some() {
        patchswarm_runtime::share_a_few_heaps();
        // Each release reads it afresh, but a wrong path should end the command now.
        peer.ticket.as_deref().map(files::read_ticket).transpose()?;
    }
    let config = Config {
        releases: args.releases(),
        origin: origin.map(|it| it.own.config(&it.key, it.config.clone(), peer)),
        trust: peer.trust(),
        state: peer.state.clone(),
        http: peer.http.endpoint(),
        monitor: Monitor::new(role),
        options: &|location, loaded, part, state| peer.options_for(location, loaded, part, state),
    };
    patchswarm_server::run(config, &Steering::start(peer)?.controls(), &|it| {
        show(it, peer, voice)
    })?;
    Screen::of_process(voice).show_end();
    Ok(())
}

pub(crate) fn show(event: Event, args: &PeerArgs, voice: Voice) {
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

//! Tells an origin that a player has failed, for the studio's dashboard. Only the kind of failure is sent.

use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_protocol::Input;
use patchswarm_protocol::wire::{Failure, Message};
use patchswarm_trust::{Identity, Ticket};
use tokio::time::{interval, timeout};

use super::links::{Links, base_config};
use crate::state::{amended_manifest, kept_identity, kept_ticket};
use crate::{Code, Error, Options, host};

/// The player waits for its error meanwhile. A handshake and an answer take three round trips.
const WAIT_MAX: Duration = Duration::from_millis(1500);

/// Until one answers, a further origin is dialled this often.
const DIAL_EVERY: Duration = Duration::from_millis(300);

/// For a player whose peer is not running. Blocks for 1.5 s at most; not for asynchronous code.
///
/// It calls the addresses in the manifest, so that must be one which the player trusts.
pub fn report_failure(options: &Options, code: Code) {
    // The player has chosen the first, and the studio the second.
    if !matches!(code, Code::Stopped | Code::Withdrawn)
        && let Err(error) = send(options, code)
    {
        tracing::debug!(%error, "no origin was told of the failure");
    }
}

fn send(options: &Options, code: Code) -> Result<(), Error> {
    let manifest = amended_manifest(&options.state, &options.manifest);
    let manifest = manifest.unwrap_or_else(|_| options.manifest.clone());
    if manifest.terms().origins.is_empty() {
        return Ok(());
    }
    // A full disk may have had no room for an identity.
    let identity = kept_identity(&options.place(&options.state));
    let identity = identity.unwrap_or_else(|| Identity::generate(&mut rand::rng()));
    let peer = identity.id();
    let kept = kept_ticket(&options.place(&options.state), &manifest, &peer);
    let tickets = [options.ticket.clone(), kept, Some(Ticket::issue(&manifest, &peer, &identity))];
    let ticket = tickets.into_iter().flatten().find(|it| it.verify(&manifest, &peer).is_ok());
    let ticket = ticket.ok_or(Error::NoTicket(peer))?.naming(&manifest);
    let message = Message::Failed(Box::new(Failure { peer, ticket, code: code as u8 }));

    let mut config = base_config(&manifest, identity.to_bytes());
    config.listen = options.listen.map_or(config.listen, |it| SocketAddr::new(it.ip(), 0));
    (config.up_limit, config.down_limit) = (options.limits.up, options.limits.down);
    let runtime = patchswarm_net::build_runtime(&mut tokio::runtime::Builder::new_current_thread());
    let runtime = runtime.map_err(Error::System)?;
    let sent = runtime.block_on(async {
        let mut links = Links::new(host::bind(config, None, None).await?, manifest);
        timeout(WAIT_MAX, deliver(&mut links, &message)).await.ok();
        links.shutdown().await;
        Ok(())
    });
    runtime.shutdown_background();
    sent
}

/// Ends once an origin has hung up. That one tells the others.
async fn deliver(links: &mut Links, message: &Message) {
    let count = links.manifest().terms().origins.len() as u8;
    let (mut next, mut dials) = (rand::random_range(0..count), interval(DIAL_EVERY));
    loop {
        tokio::select! {
            _ = dials.tick() => {
                links.dial_origin(next);
                next = (next + 1) % count;
            }
            input = links.next() => match input {
                Input::Linked { link, dialled: true, .. } => links.send(link, message),
                Input::Message(_, Message::Goodbye(_)) => return,
                _ => {}
            },
        }
        links.flush();
    }
}

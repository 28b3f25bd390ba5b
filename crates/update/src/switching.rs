//! Going on to the release that a channel has come to name while an update was running.

use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, Manifest, UnconfirmedReason};
use patchswarm_trust::{Channel, Ticket, Via};

use crate::install::{POLL, Pace};
use crate::{Error, Report};

/// Between tries at a release that may still be on its way to the web server.
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// The key intervals between readings of the channel while a ticket is awaited, as during a download.
const CHANNEL_ROUND: u32 = 6;

/// The release that the channel names now, if that is another.
pub(crate) fn successor(manifest: &Manifest, pace: &Pace) -> Option<Manifest> {
    let via = manifest.via()?;
    load(via, &via.channel, pace).ok().filter(|it| it.id() != manifest.id())
}

/// When the channel expires as it is now, if it still names this release.
pub(crate) fn expiry_ms(manifest: &Manifest, pace: &Pace) -> Option<u64> {
    let Via { channel: seen, location, .. } = manifest.via()?;
    let now = runtime::load_channel(location, Some(seen.publisher()), &pace.controls).ok()?.channel;
    (now.follows(seen) && now.live().patch == manifest.id()).then(|| now.expires_ms())
}

/// The live release of the channel that has been `seen`, or of a later one. It asks for up to `patience`.
pub(crate) fn await_release(
    via: &Via,
    seen: &Channel,
    patience: Duration,
    pace: &Pace,
) -> Result<Manifest, Error> {
    let (since, mut is_told) = (Instant::now(), false);
    loop {
        match load(via, seen, pace) {
            _ if pace.controls.is_stopped() => return Err(Error::Stopped),
            Err(error) if since.elapsed() < patience => {
                if !std::mem::replace(&mut is_told, true) {
                    let message = format!("waiting for the channel's new release: {error}");
                    let reason = UnconfirmedReason::Superseded;
                    (pace.tell)(Report::Peer(
                        runtime::Report::Unconfirmed { reason, message }.into(),
                    ));
                }
                wait_for(RETRY_PAUSE, pace, || None::<()>)?;
            }
            loaded => return loaded,
        }
    }
}

/// The peer's options for that release. A player's ticket holds for one release, so this may wait up
/// to `patience` for the owner to give another. If the channel goes on meanwhile, so does this.
pub(crate) fn options_for(
    mut manifest: Manifest,
    peer: &runtime::Options,
    patience: Duration,
    pace: &Pace,
) -> Result<runtime::Options, Error> {
    let (since, mut asked_for) = (Instant::now(), None);
    while !manifest.terms().open {
        let (key, release) = (runtime::peer_key(&peer.state)?, manifest.id());
        let fits = |ticket: &Ticket| ticket.verify(&manifest, &key).is_ok();
        let given = || pace.controls.tickets().into_iter().chain(peer.ticket.clone()).find(fits);
        if given().is_none() && asked_for.replace(release) != Some(release) {
            (pace.tell)(Report::NeedsTicket { release, peer: key });
        }
        let round = manifest.terms().key_interval * CHANNEL_ROUND;
        let ticket = wait_for(round.min(patience.saturating_sub(since.elapsed())), pace, given)?;
        if let Some(given) = &ticket {
            if let Err(error) = runtime::remember_ticket(&peer.state, &manifest, given) {
                tracing::warn!(%error, "the next run will need this ticket again");
            }
            return Ok(runtime::Options { manifest, ticket, ..peer.clone() });
        }
        if since.elapsed() >= patience {
            return Err(runtime::Error::NoTicket(key).into());
        }
        manifest = successor(&manifest, pace).unwrap_or(manifest);
    }
    Ok(runtime::Options { manifest, ticket: None, ..peer.clone() })
}

/// What has been `seen` may have come from an origin, while the channel's own place is behind or down.
fn load(via: &Via, seen: &Channel, pace: &Pace) -> Result<Manifest, Error> {
    let found =
        runtime::load_channel(&via.location, Some(via.channel.publisher()), &pace.controls).ok();
    let (channel, found_at) = found.map(|it| (it.channel, it.found_at)).unzip();
    let loaded = runtime::LoadedChannel {
        channel: channel.filter(|it| it.outranks(seen)).unwrap_or_else(|| seen.clone()),
        location: via.location.clone(),
        found_at: found_at.flatten(),
    };
    Ok(loaded.load(loaded.channel.live(), &pace.controls)?)
}

fn wait_for<T>(
    time: Duration,
    pace: &Pace,
    look: impl Fn() -> Option<T>,
) -> Result<Option<T>, Error> {
    let since = Instant::now();
    loop {
        match look() {
            _ if pace.controls.is_stopped() => return Err(Error::Stopped),
            None if since.elapsed() < time => thread::sleep(POLL),
            found => return Ok(found),
        }
    }
}

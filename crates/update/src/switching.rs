//! Going on to the release that a channel has come to name while an update was running.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, ChannelCopy, Controls, Manifest, UnconfirmedReason};
use patchswarm_trust::{Cohort, Draft, Followed, Ticket};

use crate::install::{POLL, Pace};
use crate::origins::{self, is_superseded};
use crate::release::loader_for;
use crate::{Error, Release, Report};

/// Between tries at a release that may still be on its way to the web server.
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// The two steps of a revocation are seconds apart while every origin answers. Some channels get no release again.
const REISSUE_WAIT_MAX: Duration = Duration::from_secs(20);

/// The key intervals between readings of the channel while a ticket is awaited, as during a download.
const CHANNEL_ROUND: u32 = 6;

/// A look for news of the channel is given up after this, since a withdrawal or a ticket may be waiting. A
/// release that is known to be live is waited for, but the owner is then told why.
const SILENCE_MAX: Duration = Duration::from_secs(8);

/// The release that the manifest's channel gives to an install with this `seed`.
pub(crate) fn for_seed(
    manifest: &Manifest,
    seed: [u8; 16],
    controls: &Controls,
) -> Result<Manifest, Error> {
    let Some(followed) = manifest.followed() else { return Ok(manifest.clone()) };
    let cohort = Some(Cohort { seed: Some(seed), ..followed.cohort.unwrap_or_default() });
    let drawn = manifest.following(Followed { cohort, ..followed.clone() });
    match is_superseded(&drawn) && !is_superseded(manifest) {
        true => load_live(&drawn, controls),
        false => Ok(drawn),
    }
}

/// The release that the channel names now, if that is another. A revocation withdraws a release in one step and signs its
/// build again in the next, which this waits for.
pub(crate) fn successor(manifest: &Manifest, pace: &Pace) -> Option<Manifest> {
    let reason = manifest.withdrawal().or(pace.withdrawn.get().map(String::as_str));
    let by_the_site = || other_release(manifest, look(pace, |it| read(manifest, it)), pace);
    // A neighbour passes on a withdrawal without the ledger that names the next release, and a cache may be behind.
    let past_any_cache = || {
        // A whole launch is here at once, and most have had the ledger with the withdrawal.
        let is_behind = manifest.ledger().is_some_and(|it| it.withdrawal(manifest.id()).is_none());
        manifest.followed().filter(|_| is_behind || reason == Some(Draft::REISSUE_REASON))?;
        other_release(&look(pace, |it| origins::latest(manifest, it))?, None, pace)
    };
    let (since, found) = (Instant::now(), by_the_site().or_else(past_any_cache));
    if found.is_some() || manifest.followed().is_none() || reason != Some(Draft::REISSUE_REASON) {
        return found;
    }
    tell_of_a_wait(&"the studio is replacing a key", pace);
    while since.elapsed() < REISSUE_WAIT_MAX {
        wait_for(RETRY_PAUSE / 2, pace, || None::<()>).ok()?;
        if let Some(found) = by_the_site() {
            return Some(found);
        }
    }
    past_any_cache()
}

fn other_release(manifest: &Manifest, site: Option<ChannelCopy>, pace: &Pace) -> Option<Manifest> {
    let now = latest(manifest, site)?;
    let live = now.live().ok().filter(|live| *live != manifest.id())?;
    telling_of_silence(pace, || loader_for(manifest, &pace.controls).release(&now, live)).ok()
}

/// When the channel expires as it is now, if it still names this release. `u64::MAX` is never.
pub(crate) fn expiry_ms(manifest: &Manifest, pace: &Pace) -> Option<u64> {
    let now = latest(manifest, look(pace, |it| read(manifest, it)))?;
    let names_it = now.ledger().channel(&now.name)?.names(manifest.id());
    names_it.then(|| now.ledger().expires_ms(&now.name).unwrap_or(u64::MAX))
}

/// The live release by the ledger that has been `heard`, or by a later one. It asks for up to `patience`.
pub(crate) fn await_release(
    heard: &Manifest,
    patience: Duration,
    pace: &Pace,
) -> Result<Manifest, Error> {
    let (since, mut is_told) = (Instant::now(), false);
    loop {
        match telling_of_silence(pace, || load_live(heard, &pace.controls)) {
            _ if pace.controls.is_stopped() => return Err(Error::Stopped),
            // The site is behind, so a withdrawal is all that can be told.
            Err(Error::Runtime(runtime::Error::OlderChannel(_)))
                if let Some(reason) = heard.withdrawal() =>
            {
                return Err(runtime::Error::Withdrawn(reason.into()).into());
            }
            Err(error) if since.elapsed() < patience => {
                if !std::mem::replace(&mut is_told, true) {
                    tell_of_a_wait(&error, pace);
                }
                wait_for(RETRY_PAUSE, pace, || None::<()>)?;
            }
            loaded => return loaded,
        }
    }
}

/// The peer's options for that release. A player's ticket may not cover it, so this may wait up
/// to `patience` for the owner to give another. If the channel goes on meanwhile, so does this.
pub(crate) fn options_for(
    mut manifest: Manifest,
    peer: &runtime::Options,
    patience: Duration,
    pace: &Pace,
) -> Result<runtime::Options, Error> {
    let (since, mut asked_for) = (Instant::now(), None);
    // With a login, the peer gets its own ticket if it needs one.
    while !manifest.terms().open && peer.login.is_none() {
        let (key, release) = (runtime::peer_key(&peer.state)?, manifest.id());
        let fits = |ticket: &Ticket| ticket.may_admit(&manifest, &key).is_ok();
        let given = || pace.controls.tickets().into_iter().chain(peer.ticket.clone()).find(fits);
        if given().is_none() && asked_for.replace(release) != Some(release) {
            (pace.tell)(Report::NeedsTicket { release, peer: key });
        }
        if given().is_none() && runtime::may_use_the_cdn_without_a_ticket(&manifest) {
            break;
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

/// The ledger that has been `heard` may have come from an origin, while the channel's own site is behind or down.
pub(crate) fn load_live(heard: &Manifest, controls: &Controls) -> Result<Manifest, Error> {
    let channel = latest(heard, read(heard, controls));
    // An origin can show that a bare manifest lay under a channel's name.
    let channel = channel.ok_or_else(|| runtime::Error::NotAChannel(Release::MANIFEST.into()))?;
    Ok(loader_for(heard, controls).live_release(&channel)?)
}

/// The `site`'s copy, or else the one by which the manifest came, under the ledger that is in force.
fn latest(manifest: &Manifest, site: Option<ChannelCopy>) -> Option<ChannelCopy> {
    let copy = site.or_else(|| ChannelCopy::of(manifest))?;
    Some(copy.under(manifest.with_ledger(copy.ledger()).0.ledger()?))
}

fn read(manifest: &Manifest, controls: &Controls) -> Option<ChannelCopy> {
    loader_for(manifest, controls).channel(&manifest.followed()?.location).ok()
}

/// What `read` finds, if it has an answer soon.
fn look<T>(pace: &Pace, read: impl FnOnce(&Controls) -> Option<T>) -> Option<T> {
    let own = Controls::default();
    let steer = |waited| match waited < SILENCE_MAX {
        true => pace.controls.copy_all_but_a_cancel_to(&own),
        false => own.stop(),
    };
    steer(Duration::ZERO);
    watched(|| read(&own), steer)
}

fn telling_of_silence<T>(pace: &Pace, load: impl FnOnce() -> T) -> T {
    let mut is_told = false;
    watched(load, |waited| {
        if waited >= SILENCE_MAX && !std::mem::replace(&mut is_told, true) {
            tell_of_a_wait(&"its web server is slow, or does not answer", pace);
        }
    })
}

fn tell_of_a_wait(cause: &dyn std::fmt::Display, pace: &Pace) {
    let message = format!("waiting for the channel's new release: {cause}");
    let reason = UnconfirmedReason::Superseded;
    (pace.tell)(Report::Peer(runtime::Report::Unconfirmed { reason, message }.into()));
}

/// Keeps telling `watch` how long the `work` has taken. Without a thread for that, the work is done all the same.
pub(crate) fn watched<T>(work: impl FnOnce() -> T, mut watch: impl FnMut(Duration) + Send) -> T {
    let ((alive, ended), since) = (mpsc::channel::<()>(), Instant::now());
    let keep_watching = move || {
        while ended.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout) {
            watch(since.elapsed());
        }
    };
    thread::scope(|scope| {
        let _alive = alive;
        thread::Builder::new().spawn_scoped(scope, keep_watching).ok();
        work()
    })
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

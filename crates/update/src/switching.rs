//! The waits between two releases: for the next one's manifest, and for a ticket that admits to it.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, Manifest, UnconfirmedReason};
use patchswarm_trust::Draft;

use crate::channel::Channel;
use crate::install::{POLL, Pace};
use crate::{Error, Report};

/// Between tries at a release that may still be on its way to the web server.
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// The two steps of a revocation are seconds apart while every origin answers. Some channels get no release again.
const REISSUE_WAIT_MAX: Duration = Duration::from_secs(20);

/// The owner is told why a manifest takes longer than this.
const SILENCE_MAX: Duration = Duration::from_secs(8);

/// A revocation withdraws a release in one step, and signs its build again in the next. If the `peer`'s release was
/// withdrawn for that `reason`, this waits for the second.
pub(crate) fn await_a_reissue(
    channel: &Channel,
    peer: &runtime::Options,
    reason: &str,
    pace: &Pace,
) -> Result<(), Error> {
    if reason != Draft::REISSUE_REASON || channel.has_gone_on(&peer.manifest) {
        return Ok(());
    }
    tell_of_a_wait(&"the studio is replacing a key", pace);
    let has_gone_on =
        || channel.ask_when_due(peer, &pace.controls) && channel.has_gone_on(&peer.manifest);
    wait_until(REISSUE_WAIT_MAX, pace, has_gone_on)
}

/// The release that the install is to have in place of the `peer`'s. It tries for up to `patience`.
pub(crate) fn await_release(
    channel: &Channel,
    peer: &runtime::Options,
    patience: Duration,
    pace: &Pace,
) -> Result<Manifest, Error> {
    let (since, controls, mut is_told) = (Instant::now(), &pace.controls, false);
    loop {
        match telling_of_silence(pace, || channel.load(&peer.manifest, controls)) {
            _ if controls.is_stopped() => return Err(Error::Stopped),
            Err(error) if since.elapsed() < patience => {
                if !std::mem::replace(&mut is_told, true) {
                    tell_of_a_wait(&error, pace);
                }
                wait_until(RETRY_PAUSE, pace, || channel.ask_when_due(peer, controls))?;
            }
            Err(_) if channel.ask(peer, controls) => {}
            // That says more of the game than what has kept its successor away.
            Err(_) if let Some(reason) = channel.withdrawal_of(&peer.manifest) => {
                return Err(runtime::Error::Withdrawn(reason).into());
            }
            loaded => return loaded,
        }
    }
}

/// The peer's options for that release. A player's ticket may not cover it, so this may wait up
/// to `patience` for the owner to give another. If the channel goes on meanwhile, so does this.
pub(crate) fn options_for(
    channel: &Channel,
    mut peer: runtime::Options,
    patience: Duration,
    pace: &Pace,
) -> Result<runtime::Options, Error> {
    let (since, controls, mut asked_for) = (Instant::now(), &pace.controls, None);
    // With a login, the peer gets its own ticket if it needs one.
    while !peer.manifest.terms().open && peer.login.is_none() {
        let (key, manifest) = (runtime::peer_key(&peer.state)?, &peer.manifest);
        let given = || {
            controls
                .tickets()
                .iter()
                .chain(&peer.ticket)
                .find_map(|it| it.fitted_to(manifest, &key).ok())
        };
        if let Some(ticket) = given() {
            if let Err(error) = runtime::remember_ticket(&peer.state, manifest, &ticket) {
                tracing::warn!(%error, "the next run will need this ticket again");
            }
            return Ok(runtime::Options { ticket: Some(ticket), ..peer });
        } else if let Some(ticket) = runtime::remembered_ticket(&peer.state, manifest, &key) {
            return Ok(runtime::Options { ticket: Some(ticket), ..peer });
        } else if manifest.withdrawal().is_some() {
            // No ticket would help, and the update to it says so.
            return Ok(peer);
        }
        let release = manifest.leads_back_to().unwrap_or(manifest.id());
        if asked_for.replace(release) != Some(release) {
            (pace.tell)(Report::NeedsTicket { release, peer: key });
        }
        if runtime::may_use_the_cdn_without_a_ticket(manifest) {
            break;
        }
        let left = patience.saturating_sub(since.elapsed());
        if left.is_zero() && !channel.ask(&peer, controls) {
            return Err(runtime::Error::NoTicket(key).into());
        }
        wait_until(left, pace, || given().is_some() || channel.ask_when_due(&peer, controls))?;
        peer.manifest =
            await_release(channel, &peer, patience.saturating_sub(since.elapsed()), pace)?;
    }
    Ok(runtime::Options { ticket: None, ..peer })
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

/// A launcher shares for days under such a watch.
const WATCH_EVERY: Duration = Duration::from_millis(100);

/// Keeps telling `watch` how long the `work` has taken. Without a thread for that, the work is done all the same.
pub(crate) fn watched<T>(work: impl FnOnce() -> T, mut watch: impl FnMut(Duration) + Send) -> T {
    let ((alive, ended), since) = (mpsc::channel::<()>(), Instant::now());
    let keep_watching = move || {
        while ended.recv_timeout(WATCH_EVERY) == Err(RecvTimeoutError::Timeout) {
            watch(since.elapsed());
        }
    };
    thread::scope(|scope| {
        let _alive = alive;
        thread::Builder::new().spawn_scoped(scope, keep_watching).ok();
        work()
    })
}

/// Waits for this `time` at most. Fails only if the owner stops the update.
pub(crate) fn wait_until(
    time: Duration,
    pace: &Pace,
    is_over: impl Fn() -> bool,
) -> Result<(), Error> {
    let since = Instant::now();
    while !pace.controls.is_stopped() && since.elapsed() < time && !is_over() {
        thread::sleep(POLL);
    }
    if pace.controls.is_stopped() { Err(Error::Stopped) } else { Ok(()) }
}

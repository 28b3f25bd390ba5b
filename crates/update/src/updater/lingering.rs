//! How an update that lingers follows its channel, once the game is ready.
//!
//! The game may be running by then. So a later release is only fetched, until the owner says that it may be installed.

use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, Controls, Manifest};

use super::Options;
use super::releases::converge;
use super::serving::Served;
use crate::install::Pace;
use crate::session::Session;
use crate::switching::{wait_until, watched};
use crate::{Condition, Error, Report, installed, locking};

/// Between tries at a fetch that nobody has asked for.
const RETRY_PAUSE: Duration = Duration::from_secs(30);

/// Between looks at what the install has heard of its own release, while another is fetched.
const MEMORY_EVERY: Duration = Duration::from_secs(1);

/// Goes on with the channel for as long as the update lingers. `first` has the release that was first made ready.
pub(super) fn follow(
    mut served: Served,
    first: Options,
    pace: &Pace,
    session: &Session,
) -> Result<(), Error> {
    let (controls, mut options) = (&pace.controls, first.clone());
    let mut game = Some(first.peer.manifest.clone()).filter(|_| !first.fetch_only);
    while let Some(heard) = served? {
        let installs =
            controls.take_order_to_install() || (first.keep_current && !first.fetch_only);
        let withdrawal = game.as_ref().and_then(|it| withdrawal_of(it, session));
        if let Some(reason) = withdrawal.filter(|_| !installs) {
            (pace.tell)(Report::Peer(runtime::Report::Withdrawn { reason: reason.clone() }.into()));
            leave(game.as_ref(), pace, session);
            return Err(runtime::Error::Withdrawn(reason).into());
        } else if controls.is_stopped() || (session.linger_left().is_zero() && !installs) {
            leave(game.as_ref(), pace, session);
            return Ok(());
        }
        options = for_a_later_release(options, *heard, (&first, installs));
        session.set_in_the_background(!installs);
        served = match installs {
            true => match converge(&mut options, pace, session) {
                // The game that was saved is still there, and so is what was fetched.
                Err(Error::Stopped) if is_whole(&first)? => {
                    leave(game.as_ref(), pace, session);
                    return Ok(());
                }
                served => served?,
            },
            false => Ok(Some(fetch(&mut options, game.as_ref(), pace, session))),
        };
        game = installs.then(|| options.peer.manifest.clone()).or(game);
    }
    Ok(())
}

fn is_whole(options: &Options) -> Result<bool, Error> {
    let condition = installed(&options.install)?.map(|it| it.condition);
    Ok(!matches!(condition, Some(Condition::HalfUpdated | Condition::Playable)))
}

/// The wishes that were for the `first` release alone are on record, or used up.
fn for_a_later_release(
    earlier: Options,
    manifest: Manifest,
    (first, installs): (&Options, bool),
) -> Options {
    Options {
        // A fetch beside a running game says nothing of the game's files, and the install checks them all.
        quick: first.quick || (!installs && !first.fetch_only),
        fetch_only: !installs,
        allow_older: false,
        replace: false,
        peer: runtime::Options { manifest, ..earlier.peer },
        ..earlier
    }
}

/// Fetches what the channel gives, and serves it, until there is something else to do. A failure leaves the game as it
/// is, and so ends nothing.
fn fetch(
    options: &mut Options,
    game: Option<&Manifest>,
    pace: &Pace,
    session: &Session,
) -> Box<Manifest> {
    let (own, mut looked_at) = (Controls::default(), Instant::now());
    let mut steer = |_| {
        pace.controls.copy_all_but_a_cancel_to(&own);
        let is_due = looked_at.elapsed() >= MEMORY_EVERY;
        looked_at = if is_due { Instant::now() } else { looked_at };
        if session.linger_left().is_zero()
            || pace.controls.is_told_to_install()
            || game.is_some_and(|it| is_due && withdrawal_of(it, session).is_some())
        {
            own.stop();
        }
    };
    steer(Duration::ZERO);
    let quiet = Pace::new(own.clone(), pace.telling_only(is_news_in_the_background).tell);
    let work = || {
        match converge(options, &quiet, session).and_then(|served| served) {
            Ok(Some(heard)) => return heard,
            Ok(None) | Err(Error::Stopped) => {}
            Err(error) => tracing::warn!(%error, "the channel's new release is not fetched yet"),
        }
        wait_until(RETRY_PAUSE, &quiet, || session.channel.ask_when_due(&options.peer, &own)).ok();
        options.peer.manifest.clone().into()
    };
    watched(work, steer)
}

/// The rest would tell a launcher that its game is being changed, cannot be changed, or is withdrawn.
fn is_news_in_the_background(report: &Report) -> bool {
    use runtime::Report::{Stalled, Unconfirmed, Withdrawn};
    match report {
        Report::Release { .. } | Report::Phase { .. } | Report::Planned { .. } => false,
        Report::NothingToShare => false,
        Report::Peer(it) => !matches!(**it, Withdrawn { .. } | Unconfirmed { .. } | Stalled { .. }),
        _ => true,
    }
}

fn withdrawal_of(game: &Manifest, session: &Session) -> Option<String> {
    session.swarms.withdrawal_of(game.id()).or_else(|| session.channel.withdrawal_of(game))
}

/// Deletes the download of the installed `game`. After a stop it stays, since the update that is now due can share it.
fn leave(game: Option<&Manifest>, pace: &Pace, session: &Session) {
    session.swarms.close();
    let cleared = match game {
        _ if pace.controls.is_cancelled() => locking::cancel_under(&session.lock, true),
        Some(game) if !pace.controls.is_stopped() => session
            .lock
            .disk()
            .and_then(|disk| crate::install::clear_away(&disk, Some(game)).map(drop)),
        _ => Ok(()),
    };
    // The game is ready all the same, and the next run tries again.
    cleared.inspect_err(|error| tracing::warn!("{error}")).ok();
}

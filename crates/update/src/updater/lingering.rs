//! How an update that lingers follows its channel, once the game is ready.
//!
//! The game may be running by then. So a later release is only fetched, until the owner says that it may be installed.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, Controls, Manifest};
use patchswarm_trust::Followed;

use super::Options;
use super::releases::converge;
use super::serving::Served;
use crate::install::{POLL, Pace, cohort_of, memory_of};
use crate::session::Session;
use crate::switching::watched;
use crate::{Error, Report, locking};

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
        let withdrawal = game.as_ref().and_then(|it| withdrawal_of(it, &first.install, session));
        if let Some(reason) = withdrawal.filter(|_| !installs) {
            (pace.tell)(Report::Peer(runtime::Report::Withdrawn { reason: reason.clone() }.into()));
            leave(game.as_ref(), &first, pace, session);
            return Err(runtime::Error::Withdrawn(reason).into());
        } else if controls.is_stopped() || (session.linger_left().is_zero() && !installs) {
            leave(game.as_ref(), &first, pace, session);
            return Ok(());
        }
        options = for_a_later_release(options, *heard, (&first, installs));
        session.set_in_the_background(!installs);
        served = match installs {
            true => converge(&mut options, pace, session)?,
            false => Ok(Some(fetch(&mut options, game.as_ref(), pace, session))),
        };
        game = installs.then(|| options.peer.manifest.clone()).or(game);
    }
    Ok(())
}

/// The wishes that were for the `first` release alone are on record, or used up.
fn for_a_later_release(
    earlier: Options,
    mut manifest: Manifest,
    (first, installs): (&Options, bool),
) -> Options {
    if let Some((followed, now)) = manifest.followed().zip(cohort_of(&earlier.install).ok()) {
        let cohort = followed.cohort.map(|it| patchswarm_trust::Cohort { holds: now.holds, ..it });
        manifest = manifest.following(Followed { cohort, ..followed.clone() });
    }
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
    let (own, install, mut looked_at) =
        (Controls::default(), options.install.clone(), Instant::now());
    let mut steer = |_| {
        pace.controls.copy_all_but_a_cancel_to(&own);
        let is_due = looked_at.elapsed() >= MEMORY_EVERY;
        looked_at = if is_due { Instant::now() } else { looked_at };
        if session.linger_left().is_zero()
            || pace.controls.is_told_to_install()
            || game.is_some_and(|it| is_due && withdrawal_of(it, &install, session).is_some())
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
        let since = Instant::now();
        while !own.is_stopped() && since.elapsed() < RETRY_PAUSE {
            thread::sleep(POLL);
        }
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

fn withdrawal_of(game: &Manifest, install: &Path, session: &Session) -> Option<String> {
    let remembered = || Some(game.with_memory(&memory_of(install).ok()??).withdrawal()?.to_owned());
    session.swarms.withdrawal_of(game.id()).or_else(remembered)
}

/// Deletes the download of the installed `game`. After a stop it stays, since the update that is now due can share it.
fn leave(game: Option<&Manifest>, options: &Options, pace: &Pace, session: &Session) {
    session.swarms.close();
    let cleared = match game {
        _ if pace.controls.is_cancelled() => locking::cancel_run(&options.install, true),
        Some(game) if !pace.controls.is_stopped() => locking::lock(&options.install)
            .and_then(|(_lock, disk)| crate::install::clear_away(&disk, Some(game)).map(drop)),
        _ => Ok(()),
    };
    // The game is ready all the same, and the next run tries again.
    cleared.inspect_err(|error| tracing::warn!("{error}")).ok();
}

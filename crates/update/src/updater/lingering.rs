//! What an update does once the game is ready: it serves others, and follows its channel.
//!
//! The game may be running by then. So a later release is only fetched, until the owner says that it may be installed.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, Code, Controls, Manifest};
use patchswarm_trust::Followed;

use crate::install::{Disk, Download, POLL, Pace, cohort_of, memory_of};
use crate::session::Session;
use crate::swarm::Swarm;
use crate::switching::watched;
use crate::{Error, Options, Report, updater};

/// A peer that has failed, as on a passing fault of the disk, is started again after each of these.
const RESTART_PAUSES_S: [u64; 4] = [0, 1, 2, 4];

/// Between tries at a fetch that nobody has asked for.
const RETRY_PAUSE: Duration = Duration::from_secs(30);

/// Between looks at what the install has heard of its own release, while another is fetched.
const MEMORY_EVERY: Duration = Duration::from_secs(1);

/// How the serving has ended that follows an update's success. With a manifest, the run goes on from that.
pub(crate) type Served = Result<Option<Box<Manifest>>, Error>;

/// The download is a file of its own, so the game can run meanwhile.
pub(crate) fn serve(disk: &Disk, swarm: &mut Swarm, options: &Options, pace: &Pace) -> Served {
    let session = swarm.session;
    swarm.note_ready();
    if options.linger.is_zero() {
        return swarm.testify().map(|()| None);
    }
    let lasts = || !session.linger_left().is_zero() && !pace.controls.is_stopped();
    let mut served = serve_once(disk, swarm, options, pace, &lasts);
    for pause in RESTART_PAUSES_S.map(Duration::from_secs) {
        if served.as_ref().is_err_and(|it| it.code() != Code::Withdrawn) {
            let failed_at = Instant::now();
            while lasts() && failed_at.elapsed() < pause {
                thread::sleep(POLL);
            }
            served = if lasts() { serve_once(disk, swarm, options, pace, &lasts) } else { served };
        }
    }
    let may_go_back = options.keep_current || session.is_in_the_background();
    match served {
        Err(error) if error.code() == Code::Withdrawn && may_go_back => Ok(Some(swarm.heard())),
        served => served,
    }
}

fn serve_once(
    disk: &Disk,
    swarm: &mut Swarm,
    options: &Options,
    pace: &Pace,
    lasts: &dyn Fn() -> bool,
) -> Served {
    if !swarm.is_running() {
        let heard = swarm.heard();
        // Only a peer hears of the next release.
        let listens = options.keep_current && heard.followed().is_some();
        let leftover = Download::leftover(disk, &heard)?;
        let Some(download) = leftover.or_else(|| listens.then(|| Download::empty(&heard))) else {
            (pace.tell)(Report::NothingToShare);
            return swarm.testify().map(|()| None);
        };
        swarm.serve(&download)?;
    }
    loop {
        // Asked before a stop is, so that the objects stay for a launcher that restarts the update at the news.
        let is_superseded = matches!(swarm.ensure_live(), Err(Error::Superseded(_)));
        let heard = (is_superseded || pace.controls.is_told_to_install()).then(|| swarm.heard());
        match heard.filter(|it| it.followed().is_some() && it.withdrawal().is_none()) {
            Some(heard) if pace.withdrawn.get().is_none() => return Ok(Some(heard)),
            _ if !swarm.is_running() => return swarm.step_aside().map(|()| None),
            _ if !lasts() => return Ok(None),
            _ => thread::sleep(POLL),
        }
    }
}

/// Goes on with the channel for as long as the update lingers. `first` has the release that was first made ready.
pub(crate) fn follow(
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
        options = for_a_later_release(options, *heard, installs);
        session.set_in_the_background(!installs);
        served = match installs {
            true => updater::converge(&mut options, pace, session)?,
            false => Ok(Some(fetch(&mut options, game.as_ref(), pace, session))),
        };
        game = installs.then(|| options.peer.manifest.clone()).or(game);
    }
    Ok(())
}

/// This run has verified the game, and the wishes that were for its first release are on record or used up.
fn for_a_later_release(earlier: Options, mut manifest: Manifest, installs: bool) -> Options {
    if let Some((followed, now)) = manifest.followed().zip(cohort_of(&earlier.install).ok()) {
        let cohort = followed.cohort.map(|it| patchswarm_trust::Cohort { holds: now.holds, ..it });
        manifest = manifest.following(Followed { cohort, ..followed.clone() });
    }
    Options {
        quick: earlier.quick || !earlier.fetch_only,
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
        match updater::converge(options, &quiet, session).and_then(|served| served) {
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
        Report::Phase { .. } | Report::Planned { .. } | Report::NothingToShare => false,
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
        _ if pace.controls.is_cancelled() => updater::cancel_run(&options.install, true),
        Some(game) if !pace.controls.is_stopped() => updater::lock(&options.install)
            .and_then(|(_lock, disk)| crate::install::clear_away(&disk, Some(game)).map(drop)),
        _ => Ok(()),
    };
    // The game is ready all the same, and the next run tries again.
    cleared.inspect_err(|error| tracing::warn!("{error}")).ok();
}

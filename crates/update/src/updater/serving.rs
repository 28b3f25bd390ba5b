//! Serving an update's download for as long as it lingers.

use std::time::Duration;

use patchswarm_runtime::{Code, Manifest};

use super::Options;
use crate::install::{Disk, Download, Pace};
use crate::swarm::{REST, Swarm};
use crate::{Error, Report};

/// A peer that has failed, as on a passing fault of the disk, is started again after each of these.
const RESTART_PAUSES_S: [u64; 4] = [0, 1, 2, 4];

/// How the serving has ended that follows an update's success. With a manifest, the run goes on from that.
pub(super) type Served = Result<Option<Box<Manifest>>, Error>;

/// The download is a file of its own, so the game can run meanwhile.
pub(super) fn serve(disk: &Disk, swarm: &mut Swarm, options: &Options, pace: &Pace) -> Served {
    let session = swarm.session;
    swarm.note_ready();
    pace.controls.end_the_deadline();
    if options.linger.is_zero() {
        return swarm.testify().map(|()| None);
    }
    let lasts = || !session.linger_left().is_zero() && !pace.controls.is_stopped();
    let mut served = serve_once(disk, swarm, options, pace, &lasts);
    for pause in RESTART_PAUSES_S.map(Duration::from_secs) {
        if served.as_ref().is_err_and(|it| it.code() != Code::Withdrawn) {
            pace.controls.sleep(pause.min(session.linger_left()));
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
        let follows = options.keep_current || swarm.session.is_in_the_background();
        let listens = follows && heard.followed().is_some();
        let leftover = Download::leftover(disk, &heard)?;
        let Some(download) = leftover.or_else(|| listens.then(|| Download::empty(&heard))) else {
            (pace.tell)(Report::NothingToShare);
            return swarm.testify().map(|()| None);
        };
        swarm.serve(&download)?;
    }
    let (mut rounds, mut changes) = (swarm.rounds().unhurried(), swarm.changes());
    loop {
        swarm.listen(&mut rounds);
        // Asked before a stop is, so that the objects stay for a launcher that restarts the update at the news.
        let is_superseded = matches!(swarm.ensure_live(), Err(Error::Superseded(_)));
        let heard = (is_superseded || pace.controls.is_told_to_install()).then(|| swarm.heard());
        match heard.filter(|it| it.followed().is_some() && it.withdrawal().is_none()) {
            Some(heard) if pace.withdrawn.get().is_none() => return Ok(Some(heard)),
            _ if !swarm.is_running() => return swarm.step_aside().map(|()| None),
            _ if !lasts() => return Ok(None),
            _ => _ = changes.wait(REST.min(swarm.session.linger_left())),
        }
    }
}

//! A half updated game ends whole, whatever has become of the release that is offered.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_runtime::{self as runtime, Controls};

use super::Options;
use super::one_release::update;
use super::serving::Served;
use crate::install::{Pace, finish_mixed, kept_manifest};
use crate::locking::{InstallLock, remember_pin};
use crate::origins::ensure_unexpired;
use crate::session::Session;
use crate::{Condition, Error, Installed, Report, installed};

/// Whatever becomes of the release that is offered, a game that was a mix of two versions ends whole.
///
/// A URL may give what is refused, such as an older release, while the game is half updated to the one
/// that it gave before. The update then goes on with that one, as if the URL gave nothing.
pub(super) fn update_or_finish(
    options: &Options,
    pace: &Pace,
    session: &Session,
) -> Result<Served, Error> {
    // Read first, since the record drops it once the game is whole.
    let kept = options.peer.location.as_ref().map(|it| kept_manifest(&options.install, it));
    let mut updated = remember_pin(&session.lock, options.peer.publisher)
        .and_then(|()| ensure_unexpired(&options.peer, &pace.controls))
        .and_then(|()| update(options, pace, session));
    if let Err(error) = &updated
        && matches!(
            error,
            Error::Older { .. }
                | Error::OlderChannel { .. }
                | Error::OtherChannel { .. }
                | Error::ChannelExpired
                | Error::Runtime(runtime::Error::StoppedKey(_))
                | Error::SealedMidway { .. }
        )
        && let Some(Ok(Some(runtime::Loaded { manifest, found_at }))) = kept
    {
        tracing::warn!(%error, "the game is half updated, so the same release is used again");
        let peer = runtime::Options { manifest, found_at, ..options.peer.clone() };
        let kept = Options { peer, ..options.clone() };
        updated = match error {
            Error::SealedMidway { .. } => {
                finish_first(kept, pace, session).and_then(|()| update(options, pace, session))
            }
            _ => update(&kept, pace, session),
        };
    }
    match updated {
        Err(error) if !options.fetch_only && !error.is_interruption() => {
            Err(finish_despite(error, &session.lock, options.disk_max, pace))
        }
        updated => updated,
    }
}

/// For an update that could not start, as without its manifest. If the game is a mix of two versions, this finishes it
/// from what is on the disk, within [`disk_max`](Options::disk_max). It returns the same `error`, or else why
/// the game could not be finished. Before that, `tell` gets each [`Report::SetAside`] and [`Report::Left`].
pub fn finish_after<E: From<Error>>(
    error: E,
    install: &Path,
    disk_max: Option<u64>,
    controls: &Controls,
    tell: impl FnMut(Report),
) -> E {
    if controls.is_stopped() {
        return error;
    }
    let (sender, reports) = std::sync::mpsc::channel();
    let keep = move |report| {
        if matches!(report, Report::SetAside { .. } | Report::Left { .. }) {
            sender.send(report).ok();
        }
    };
    let error = finish_despite(
        error,
        &InstallLock::new(install),
        disk_max,
        &Pace::new(controls.clone(), Arc::new(keep)),
    );
    reports.try_iter().for_each(tell);
    error
}

pub(super) fn finish_despite<E: From<Error>>(
    error: E,
    lock: &InstallLock,
    disk_max: Option<u64>,
    pace: &Pace,
) -> E {
    let is_half_updated = |it: Installed| it.condition == Condition::HalfUpdated;
    if !installed(lock.install()).ok().flatten().is_some_and(is_half_updated) {
        return error;
    }
    lock.disk()
        .and_then(|disk| finish_mixed(&disk, pace, None, disk_max.unwrap_or(u64::MAX)))
        .err()
        .map_or(error, E::from)
}

/// Ends a begun update that needs the network, since the wait for a key may take days.
fn finish_first(kept: Options, pace: &Pace, session: &Session) -> Result<(), Error> {
    let tell = pace.tell.clone();
    let all_but_the_save = move |report| match report {
        Report::Saved { .. } | Report::Playable { .. } => {}
        _ => tell(report),
    };
    let reporter = pace.reporter.clone();
    let mut pace = Pace::new(pace.controls.clone(), Arc::new(all_but_the_save));
    pace.reporter = reporter;
    match update(&Options { linger: Duration::ZERO, parts: None, ..kept }, &pace, session) {
        // It is refused only if it had not touched the game, and it is then taken off the record.
        Ok(_) | Err(Error::Superseded(_) | Error::Runtime(runtime::Error::Withdrawn(_))) => Ok(()),
        Err(error) => Err(error),
    }
}

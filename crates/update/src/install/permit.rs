//! The last moment at which the game can be played. The download may have taken days.

use patchswarm_runtime::{self as runtime, unix_ms};

use super::changes::Changes;
use super::context::Install;
use super::download::{Cleared, Supply};
use super::obstacles;
use super::planner::{Finding, Findings};
use super::scan::Scan;
use crate::Error;

/// A scan, and what has been concluded from it.
pub(super) struct Seen<'a> {
    pub(super) scan: Scan<'a>,
    pub(super) findings: Findings,
    pub(super) changes: Changes,
    /// The game had no record, and [may be](super::admission::may_be_later) of a later release than this one.
    pub(super) may_be_later: bool,
}

/// Shows that the game may be changed. Only this module makes one, and the first change takes it. It has no
/// confirmation if the update is partial, or if the game has this release and no file is to come or go.
pub(super) struct Permit(Option<Cleared>);

pub(super) fn refuse_withdrawn(supply: &dyn Supply) -> Result<(), Error> {
    supply.withdrawal()?.map_or(Ok(()), |reason| Err(runtime::Error::Withdrawn(reason).into()))
}

/// A repair asks too, since the player may have gone back to another version by hand.
pub(super) fn ask(
    install: &Install,
    seen: &Seen,
    supply: &mut dyn Supply,
) -> Result<Permit, Error> {
    let (Seen { scan, changes, .. }, is_partial) =
        (seen, seen.findings.finding == Finding::Partial);
    let is_installed =
        install.record.state.held().is_some_and(|it| it.version.release == install.id());
    let mut look = || {
        let mut cleared = None;
        if is_installed && changes.paths().next().is_none() {
            supply.ensure_current()?;
        } else if !is_partial {
            cleared = Some(install.pace.wait_for(|| supply.clearance())?);
        }
        if seen.may_be_later && cleared.as_ref().is_some_and(Cleared::is_replaced) {
            return Err(Error::MaybeOlder(install.index().version.clone()));
        } else if !is_partial {
            refuse_withdrawn(supply)?;
        }
        obstacles::check(changes, scan)?;
        obstacles::check_unused(changes, scan).map(|()| Permit(cleared))
    };
    // Only once more, since those checks may always be slow.
    match install.pace.go_on_after(&mut look)? {
        Permit(Some(cleared)) if cleared.is_stale(unix_ms()) => install.pace.go_on_after(look),
        permit => Ok(permit),
    }
}

//! The last moment at which the game can be played. The download may have taken days.

use super::Job;
use super::changes::Changes;
use super::download::{Cleared, Supply};
use super::finding::Finding;
use super::state::State;
use super::survey::Survey;
use crate::Error;

/// Why the game may be changed. Only this module makes one, and the first change takes it.
#[allow(dead_code, reason = "having one is what counts")]
pub(super) struct Leave(Ground);

#[allow(dead_code, reason = "having one is what counts")]
enum Ground {
    Cleared(Cleared),
    /// Finishing is the only way to a game that can be played.
    Mixed,
    /// The game has this release, and no file is to come or go.
    Installed,
}

impl Job<'_> {
    /// A withdrawn release is not installed, even if all of it is here.
    pub(super) fn heed_withdrawal(
        &self,
        finding: &Finding,
        supply: &dyn Supply,
    ) -> Result<(), Error> {
        match supply.withdrawal()?.filter(|_| !matches!(finding, Finding::Mixed)) {
            Some(reason) => Err(patchswarm_runtime::Error::Withdrawn(reason).into()),
            None => Ok(()),
        }
    }

    pub(super) fn leave_to_change(
        &self,
        finding: &Finding,
        supply: &mut dyn Supply,
    ) -> Result<Leave, Error> {
        Ok(Leave(match finding {
            Finding::Mixed => Ground::Mixed,
            _ => match self.pace.wait_for(|| supply.clearance())? {
                cleared if cleared.is_replaced() && self.may_be_later => {
                    return Err(Error::MaybeOlder(self.release.index().version.clone()));
                }
                cleared => Ground::Cleared(cleared),
            },
        }))
    }

    /// A repair asks too, since the player may have gone back to another version by hand.
    pub(super) fn take_a_last_look(
        &self,
        (changes, survey, finding): (&Changes, &Survey, &Finding),
        supply: &mut dyn Supply,
    ) -> Result<Leave, Error> {
        let id = self.release.manifest().id();
        let is_installed =
            matches!(&self.record.state, State::Holds(it) if it.version.release == id);
        let mut look = || {
            let leave = match is_installed && changes.paths().next().is_none() {
                true => supply.ensure_current().map(|()| Leave(Ground::Installed))?,
                false => self.leave_to_change(finding, supply)?,
            };
            self.heed_withdrawal(finding, supply)?;
            self.check_way(changes, survey)?;
            self.check_unused(changes)?;
            Ok(leave)
        };
        // Only once more, since those checks may always be slow.
        match self.pace.go_on_after(&mut look)? {
            Leave(Ground::Cleared(cleared)) if cleared.is_stale(patchswarm_runtime::unix_ms()) => {
                self.pace.go_on_after(look)
            }
            leave => Ok(leave),
        }
    }
}

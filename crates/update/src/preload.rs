//! Fetching a sealed release, and waiting for its key.

use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, unix_ms};

use crate::install::{Disk, Pace, Supply, Wishes, settle_fetch, start_preload};
use crate::swarm::Swarm;
use crate::{Error, Release, Report, origins};

/// Between looks at a channel of which only the peer has read a renewal.
const LOOK_AGAIN_MS: u64 = 60_000;

/// Returns once the release is open. With no `patience`, it also returns once the release is fetched.
pub(crate) fn preload(
    disk: &Disk,
    release: &mut Release,
    (wishes, patience): (&Wishes, Option<Duration>),
    swarm: &mut Swarm,
    pace: &Pace,
) -> Result<(), Error> {
    swarm.awaits_key = patience.is_some();
    start_preload(disk, release, pace, wishes, swarm)?;
    swarm.awaits_key = false;
    let (mut saved_at, mut look_ms) = (None, origins::expiry_ms(release.manifest()));
    let mut rounds = swarm.rounds();
    while release.is_sealed() {
        pace.go_on()?;
        if swarm.news(true)?.is_saved {
            settle_fetch(disk, release)?;
            if patience.is_none() {
                return Ok(());
            }
            saved_at = Some(Instant::now());
            (pace.tell)(Report::Sealed { version: release.index().version.clone() });
        }
        if saved_at.is_some() {
            swarm.listen(&mut rounds);
        }
        if let Some((key, at_ms)) = swarm.take_key() {
            *release = Release::maybe_sealed(release.manifest().clone(), Some(key))?;
            release.unlocked_ms = at_ms;
        }
        if saved_at.zip(patience).is_some_and(|(since, patience)| since.elapsed() >= patience) {
            release.ensure_open()?;
        }
        if release.is_sealed() && saved_at.and(look_ms).is_some_and(|it| it <= unix_ms()) {
            look_ms = Some(await_renewal(swarm)?);
        }
    }
    // The rest is now fetched as any update's is, and applied as it comes.
    if saved_at.is_none() {
        swarm.end();
    }
    Ok(())
}

/// Whoever keeps the key and the channel back must not hold a player here past the expiry. Returns the Unix
/// time at which to look again.
fn await_renewal(swarm: &mut Swarm) -> Result<u64, Error> {
    if let Some(later) = swarm.next_expiry_ms() {
        return Ok(later);
    }
    match swarm.clearance() {
        Ok(_) | Err(Error::Runtime(runtime::Error::Unconfirmed)) => Ok(unix_ms() + LOOK_AGAIN_MS),
        Err(error) => Err(error),
    }
}

//! Fetching a sealed release, and waiting for its key.

use std::time::{Duration, Instant};

use crate::install::{Choice, Disk, Job, Pace, Supply, Wishes};
use crate::swarm::Swarm;
use crate::{Error, Release, Report};

/// Returns once the release is open. With no `patience`, it also returns once the release is fetched.
pub(crate) fn preload(
    disk: &Disk,
    release: &mut Release,
    (wishes, patience): (&Wishes, Option<Duration>),
    swarm: &mut Swarm,
    pace: &Pace,
) -> Result<(), Error> {
    let parts = Choice::read(disk)?.parts(release, wishes.parts.as_ref())?;
    swarm.awaits_key = patience.is_some();
    Job::new(disk, release, pace)?.start_preload(&parts, wishes, swarm)?;
    swarm.awaits_key = false;
    let mut saved_at = None;
    while release.is_sealed() {
        pace.go_on()?;
        if swarm.news(true)?.is_saved {
            if patience.is_none() {
                return Ok(());
            }
            saved_at = Some(Instant::now());
            (pace.tell)(Report::Sealed { version: release.index().version.clone() });
        }
        if let Some(key) = swarm.take_key() {
            *release = Release::maybe_sealed(release.manifest().clone(), Some(key))?;
        }
        if saved_at.zip(patience).is_some_and(|(since, patience)| since.elapsed() >= patience) {
            release.ensure_open()?;
        }
    }
    // The rest is now fetched as any update's is, and applied as it comes.
    if saved_at.is_none() {
        swarm.end();
    }
    Ok(())
}

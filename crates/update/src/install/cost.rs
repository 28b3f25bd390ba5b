//! What an update would do. Nothing here writes, or takes the install's lock.

use std::collections::BTreeSet;
use std::path::Path;

use patchswarm_runtime::files::{FileContext, Place};

use super::ahead::{Preload, with_any_renamed};
use super::context::{Install, Wishes};
use super::disk::Disk;
use super::judging::release_to_finish;
use super::pace::Pace;
use super::planner::Goal;
use super::profile::Choice;
use super::rewrite::Rewrite;
use super::state::{Held, State, Target};
use super::{admission, room};
use crate::format::OWN_FOLDER;
use crate::{Error, Release};

/// The bytes that an update has yet to fetch, and the disk that it needs. Fails if an update with these wishes would
/// refuse the release.
pub(crate) fn cost(
    release: &Release,
    (parts, wishes): (&BTreeSet<u8>, &Wishes),
    folder: &Path,
    pace: &Pace,
) -> Result<(u64, u64), Error> {
    let absent = || {
        let root = Place::from(std::path::absolute(folder).to("find", folder)?);
        Ok::<_, Error>(Disk::of(root.join(OWN_FOLDER), root))
    };
    let disk = Disk::existing(folder)?.map_or_else(absent, Ok)?.with_the_stage_of(release)?;
    let goal = if release.is_sealed() { Goal::Fetch } else { Goal::INSTALL };
    let (mut install, _looking) =
        (Install::open(&disk, pace, release, wishes, goal)?, disk.look_on(pace));
    would_admit_once_finished(&mut install)?;
    if let Some(outline) = release.outline() {
        let preload =
            Preload::plan(&install, outline, &with_any_renamed(&install, outline, parts)?)?;
        return Ok((preload.bytes, preload.disk_bytes));
    }
    let mut scan = install.scan_for_a_plan()?;
    // A rewrite's journal has all that it takes, though no scan can tell where each piece now lies.
    if install.is_committing()
        && let Some(rewrite) = Rewrite::unfinished(&disk)?
    {
        rewrite.paths().for_each(|path| scan.count_as_there(path));
    }
    room::fit_if_possible(&install, &scan).map(|it| (it.plan.download_bytes, it.disk_bytes))
}

/// An update judges the release by the game as it is once a partial update has been finished.
fn would_admit_once_finished(install: &mut Install) -> Result<(), Error> {
    install.wishes.replace |=
        install.record.state.commit().is_some_and(|it| it.starts_from(install.id()));
    let Some(Target { version, build, .. }) = release_to_finish(install)?.cloned() else {
        return admission::would_admit(install);
    };
    let finished = State::Holds(Held { version, build, times: Vec::new(), kept: BTreeSet::new() });
    let state = std::mem::replace(&mut install.record.state, finished);
    admission::would_admit(install).map(|()| install.record.state = state)
}

impl Choice {
    /// As an update to this release finds it, once it has finished a partial update.
    pub(crate) fn once_finished(
        mut self,
        disk: &Disk,
        release: &Release,
        pace: &Pace,
    ) -> Result<Self, Error> {
        if !self.pending.is_empty() {
            let install = Install::open(disk, pace, release, &Wishes::default(), Goal::INSTALL)?;
            let _looking = disk.look_on(pace);
            release_to_finish(&install)?.inspect(|to| self.adopt_for(&to.version, &to.build));
        }
        Ok(self)
    }
}

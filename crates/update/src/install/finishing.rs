//! Finishes a partial update from what is on the disk.
//!
//! Finishing comes before any other release is considered, since that one may be refused, withdrawn or half
//! fetched, and would meanwhile take the stage. The record has the manifest, so nobody is asked.

use std::io;
use std::path::Path;

use patchswarm_runtime::{self as runtime, Code};
use patchswarm_trust::{Manifest, PatchId};

use super::context::{Install, Wishes};
use super::disk::Disk;
use super::download::{Cleared, Download, News, Supply};
use super::pace::{Pace, Report};
use super::planner::Goal;
use super::profile::Choice;
use super::record::Record;
use super::update::Update;
use crate::{Error, Release};

/// Leaves the release that is `excepted` to its own update. Succeeds too if no update is partial, or if the
/// disk no longer has what it takes, since any release may then repair the game.
pub(crate) fn finish_mixed(
    disk: &Disk,
    pace: &Pace,
    excepted: Option<PatchId>,
    disk_max: u64,
) -> Result<(), Error> {
    // A launcher would take that plan for the plan of the release that it has asked for.
    let pace = &pace.telling_only(|report| !matches!(report, Report::Planned { .. }));
    let (mut passed, wishes) = (Vec::from_iter(excepted), Wishes { disk_max, ..Wishes::default() });
    // Taking back a commit that had changed nothing may uncover an earlier one.
    while let Some(release) = begun(disk)?.filter(|it| !passed.contains(&it.manifest().id())) {
        passed.push(release.manifest().id());
        let mut install = Install::open(disk, pace, &release, &wishes, Goal::Finish)?;
        match Update::new(&mut install, &mut OnlyTheDisk { disk, manifest: release.manifest() })
            .run()
        {
            Err(error) if may_pass(&error) => return Err(error.told_as_in_use()),
            Err(error) if error.code() != Code::Withdrawn => {
                tracing::debug!(%error, "the half updated game was not finished from the disk");
            }
            _ => {}
        }
    }
    Ok(())
}

/// With the parts that the record lists.
fn begun(disk: &Disk) -> Result<Option<Release>, Error> {
    let commit = Record::read_commit(disk)?.filter(|it| !it.only_adds());
    let Some((manifest, commit)) = commit.and_then(|it| Some((it.to.manifest()?, it))) else {
        return Ok(None);
    };
    let release = Choice::read(disk)?.open(&manifest)?;
    let parts = release.whole().parts_in(&commit.to.build);
    Ok((!release.is_sealed()).then(|| release.with_parts(&parts)))
}

/// Whether a later try may succeed, so that what is staged is worth keeping.
fn may_pass(error: &Error) -> bool {
    match error {
        Error::NoSpace { is_own_limit, .. } => *is_own_limit,
        Error::NoInodes { .. } => false,
        Error::ReadOnly(_) | Error::Unreadable(_) => false,
        _ => error.is_interruption(),
    }
}

/// Has the objects that were saved, and answers as for a withdrawn release. Only a partial update goes on in
/// spite of that.
struct OnlyTheDisk<'a> {
    disk: &'a Disk,
    manifest: &'a Manifest,
}

impl Supply for OnlyTheDisk<'_> {
    fn start(&mut self, download: &Download, _: &Path) -> Result<(), Error> {
        let lacking = || Error::HalfUpdated(self.disk.root().into());
        download.is_all_here(self.disk)?.then_some(()).ok_or_else(lacking)
    }

    fn news(&mut self, _: bool) -> Result<News, Error> {
        Ok(News { is_saved: true, ..News::default() })
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        Download::read_held(self.disk, self.manifest, offset, buffer)
    }

    fn applied(&mut self, _: u32) {}

    fn withdrawal(&self) -> Result<Option<String>, Error> {
        Ok(Some(String::new()))
    }

    fn clearance(&mut self) -> Result<Cleared, Error> {
        Err(runtime::Error::Withdrawn(String::new()).into())
    }

    fn end(&mut self) {}
}

//! Finishes a game that is a mix of two versions, from what is on the disk.
//!
//! This comes before any other release is considered, since that one may be refused, withdrawn or half
//! fetched, and would meanwhile take the stage. The record has the manifest, so nobody is asked.

use std::io;
use std::path::Path;

use patchswarm_runtime::{self as runtime, Code};
use patchswarm_trust::{Manifest, PatchId};

use super::download::{Cleared, Download, News, Supply};
use super::record::Record;
use super::state::Start;
use super::{Choice, Disk, Job, Pace, Report, Wishes};
use crate::{Error, Release};

/// Leaves the release that is `excepted` to its own update. Succeeds too if the game is not mixed, or if the
/// disk no longer has what it takes, since any release may then mend it.
pub(crate) fn finish_mixed(
    disk: &Disk,
    pace: &Pace,
    excepted: Option<PatchId>,
) -> Result<(), Error> {
    // A launcher would take that plan for the plan of the release that it has asked for.
    let pace = &pace.telling_only(|report| !matches!(report, Report::Planned { .. }));
    let mut passed = Vec::from_iter(excepted);
    // Taking back a commit that had changed nothing may uncover an earlier one.
    while let Some(release) = begun(disk)?.filter(|it| !passed.contains(&it.manifest().id())) {
        passed.push(release.manifest().id());
        match Job::new(disk, &release, pace)?.finish() {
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
    let record = Record::read(disk)?;
    let commit = record.as_ref().and_then(|it| it.state.commit()).filter(|it| !it.only_adds());
    let Some((commit, manifest)) = commit.and_then(|it| Some((it, it.to.manifest()?))) else {
        return Ok(None);
    };
    let release = Choice::read(disk)?.open(&manifest)?;
    let parts = release.whole().parts_in(&commit.to.build);
    Ok((!release.is_sealed()).then(|| release.with_parts(&parts)))
}

/// Whether a later try may succeed, so that what is staged is worth keeping.
fn may_pass(error: &Error) -> bool {
    match error {
        Error::NoSpace { .. } | Error::NoInodes { .. } => false,
        Error::ReadOnly(_) | Error::Unreadable(_) => false,
        _ => error.is_interruption(),
    }
}

impl Job<'_> {
    pub(super) fn is_where_the_mix_began(&self) -> bool {
        let from = self.record.state.commit().map(|it| &it.from);
        matches!(from, Some(Start::Held(it)) if it.version.release == self.release.manifest().id())
    }

    fn finish(&mut self) -> Result<(), Error> {
        self.only_finishes = true;
        self.disk.check_own_folders()?;
        self.disk.sync_aside()?;
        // The release was admitted when it began.
        self.read_pin(true)?;
        let supply = &mut OnlyTheDisk { disk: self.disk, manifest: self.release.manifest() };
        self.recover(supply)?;
        match self.converge(&Wishes::default(), supply) {
            // An earlier version is whole, and goes on record again.
            Err(error) if error.code() == Code::Withdrawn && self.is_committing() => {
                self.turn_back()
            }
            ended => ended.and_then(|()| self.keep_prints()),
        }
    }
}

/// Has the objects that were saved, and answers as for a withdrawn release. Only a mixed game goes on in
/// spite of that.
struct OnlyTheDisk<'a> {
    disk: &'a Disk,
    manifest: &'a Manifest,
}

impl Supply for OnlyTheDisk<'_> {
    fn can_fetch(&self) -> bool {
        false
    }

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

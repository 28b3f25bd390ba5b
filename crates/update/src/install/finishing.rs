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
use super::state::{Held, Start, State, Target};
use super::{Choice, Disk, Job, Pace, Report, Wishes};
use crate::{Error, Release};

/// Leaves the release that is `excepted` to its own update. Succeeds too if the game is not mixed, or if the
/// disk no longer has what it takes, since any release may then mend it.
pub(crate) fn finish_mixed(
    disk: &Disk,
    pace: &Pace,
    excepted: Option<PatchId>,
    disk_max: u64,
) -> Result<(), Error> {
    // A launcher would take that plan for the plan of the release that it has asked for.
    let pace = &pace.telling_only(|report| !matches!(report, Report::Planned { .. }));
    let mut passed = Vec::from_iter(excepted);
    // Taking back a commit that had changed nothing may uncover an earlier one.
    while let Some(release) = begun(disk)?.filter(|it| !passed.contains(&it.manifest().id())) {
        passed.push(release.manifest().id());
        match (Job { disk_max, ..Job::new(disk, &release, pace)? }).finish() {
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
        Error::NoSpace { is_own_limit, .. } => *is_own_limit,
        Error::NoInodes { .. } => false,
        Error::ReadOnly(_) | Error::Unreadable(_) => false,
        _ => error.is_interruption(),
    }
}

impl Choice {
    /// As an update to this release finds it, once it has finished a mix.
    pub(crate) fn once_finished(
        mut self,
        disk: &Disk,
        release: &Release,
        pace: &Pace,
    ) -> Result<Self, Error> {
        if !self.pending.is_empty() {
            let (job, _looking) = (Job::new(disk, release, pace)?, disk.look_on(pace));
            job.mix_to_finish()?.inspect(|to| self.adopt_for(&to.version, &to.build));
        }
        Ok(self)
    }
}

impl Job<'_> {
    pub(super) fn is_where_the_mix_began(&self) -> bool {
        let from = self.record.state.commit().map(|it| &it.from);
        matches!(from, Some(Start::Held(it)) if it.version.release == self.release.manifest().id())
    }

    /// The other release that an update to this one would finish first. This writes nothing.
    fn mix_to_finish(&self) -> Result<Option<&Target>, Error> {
        let mix = self.record.state.commit().filter(|it| !it.only_adds() && !self.is_committing());
        let Some(to) = mix.map(|it| &it.to).filter(|it| it.manifest.is_some()) else {
            return Ok(None);
        };
        Ok(self.is_mixed(&self.survey_for(&to.build)?)?.then_some(to))
    }

    /// An update judges the release by the game as it is once a mix has been finished.
    pub(super) fn would_admit_once_finished(&self, wishes: &Wishes) -> Result<(), Error> {
        let Some(to) = self.mix_to_finish()? else { return self.would_admit(wishes) };
        let (version, build, (times, kept)) =
            (to.version.clone(), to.build.clone(), Default::default());
        let mut finished =
            Job { applies: self.applies, ..Job::new(self.disk, self.release, self.pace)? };
        finished.record.state = State::Holds(Held { version, build, times, kept });
        let replace = wishes.replace || self.is_where_the_mix_began();
        finished.would_admit(&Wishes { replace, ..wishes.clone() })
    }

    fn finish(&mut self) -> Result<(), Error> {
        self.only_finishes = true;
        self.disk.check_own_folders()?;
        self.disk.sync_aside()?;
        // The release was admitted when it began.
        self.read_pin(true)?;
        let supply = &mut OnlyTheDisk { disk: self.disk, manifest: self.release.manifest() };
        match self.recover(supply).and_then(|()| self.converge(&Wishes::default(), supply)) {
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

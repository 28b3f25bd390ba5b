//! What can be done ahead of an update, while the game runs: weighing it, and downloading it.

use std::path::Path;

use patchswarm_runtime::files::{FileContext, Place};

use super::disk::Disk;
use super::download::{Download, Supply};
use super::finding::Finding;
use super::known::Presume;
use super::pace::{Pace, Phase};
use super::room::Fitted;
use super::{Job, Wishes};
use crate::format::OWN_FOLDER;
use crate::{Error, Release};

/// The bytes that an update has yet to fetch, and the disk that it needs. This writes nothing, and takes
/// no lock. Fails if the release is of another game.
pub(crate) fn cost(release: &Release, install: &Path, pace: &Pace) -> Result<(u64, u64), Error> {
    let absent = || {
        let root = Place::from(std::path::absolute(install).to("find", install)?);
        Ok::<_, Error>(Disk::of(root.join(OWN_FOLDER), root))
    };
    let disk = Disk::existing(install)?.map_or_else(absent, Ok)?;
    let job = Job::new(&disk, release, pace)?;
    job.check_product()?;
    let Fitted { plan, disk_bytes, .. } =
        job.fit_if_possible(&job.survey_after(None, Presume::AllForAPlan)?)?;
    Ok((plan.download_bytes, disk_bytes))
}

impl Job<'_> {
    /// Returns once all that an update would fetch is verified and synced. The game is only read.
    pub(crate) fn fetch(&mut self, wishes: &Wishes, supply: &mut dyn Supply) -> Result<(), Error> {
        // Finishing it may need the download that is here.
        if self.record.state.commit().is_some() {
            return Err(Error::HalfUpdated(self.disk.root().into()));
        }
        (self.disk_max, self.applies) = (wishes.disk_max, false);
        self.pace.heed_withdrawals(true);
        self.disk.check_own_folders()?;
        self.admit(wishes)?;
        self.heed_withdrawal(&Finding::Untouched, supply)?;
        let presume = if wishes.quick { Presume::All } else { Presume::Nothing };
        let fitted = self.make_room(&mut self.survey_after(None, presume)?)?;
        self.tell_plan(&fitted);
        if !fitted.plan.generations.is_empty() {
            fitted.download.prepare(self.disk, self.release.manifest())?;
            supply.start(&fitted.download, &Download::folder(self.disk))?;
            self.pace.start(Phase::Downloading, 0);
            while !supply.news(true)?.is_saved {
                self.pace.go_on()?;
            }
        }
        Ok(())
    }
}

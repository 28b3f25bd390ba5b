//! What can be done ahead of an update, while the game runs: weighing it, and downloading it.

use std::collections::BTreeSet;
use std::path::Path;

use patchswarm_runtime::files::{FileContext, Place};
use patchswarm_trust::{Manifest, Object};

use super::disk::Disk;
use super::download::{Download, Supply};
use super::fetched::Fetched;
use super::finding::Finding;
use super::known::Presume;
use super::measuring::Fitted;
use super::pace::{Pace, Phase, Report};
use super::profile::{Choice, Reserved};
use super::reading::{children, is_present};
use super::record::Record;
use super::rewrite::Rewrite;
use super::{Job, Wishes, faults};
use crate::format::{OWN_FOLDER, Outline};
use crate::{Error, Release};

/// What a sealed release's outline says of this install.
struct Preload {
    download: Download,
    /// Those that have yet to be fetched.
    bytes: u64,
    /// About the size of the files that will change.
    changed_bytes: u64,
}

/// The bytes that an update has yet to fetch, and the disk that it needs. This writes nothing, and takes
/// no lock. Fails if an update with these wishes would refuse the release.
pub(crate) fn cost(
    release: &Release,
    (parts, wishes): (&BTreeSet<u8>, &Wishes),
    install: &Path,
    pace: &Pace,
) -> Result<(u64, u64), Error> {
    let absent = || {
        let root = Place::from(std::path::absolute(install).to("find", install)?);
        Ok::<_, Error>(Disk::of(root.join(OWN_FOLDER), root))
    };
    let disk = Disk::existing(install)?.map_or_else(absent, Ok)?;
    let disk = disk.with_the_stage_of(release)?;
    let (applies, disk_max) = (!release.is_sealed(), wishes.disk_max);
    let job = Job { applies, disk_max, ..Job::new(&disk, release, pace)? };
    let _looking = disk.look_on(pace);
    job.would_admit_once_finished(wishes)?;
    if let Some(outline) = release.outline() {
        let parts = job.with_any_renamed(outline, parts, wishes)?;
        let Preload { bytes, changed_bytes, .. } = job.plan_preload(outline, &parts)?;
        return Ok((bytes, bytes + changed_bytes));
    }
    let mut survey = job.survey_for_a_plan()?;
    // Its journal has all that it takes, though no survey can tell where each piece now lies.
    if job.is_committing()
        && let Some(rewrite) = Rewrite::unfinished(&disk)?
    {
        rewrite.paths().for_each(|path| survey.count_as_there(path));
    }
    let Fitted { plan, disk_bytes, .. } = job.fit_if_possible(&survey)?;
    Ok((plan.download_bytes, disk_bytes))
}

/// For a fetch that is done. Deletes what an earlier one has brought for other parts of its release, or for the
/// release before it.
pub(crate) fn settle_fetch(disk: &Disk, release: &Release) -> Result<(), Error> {
    let installed = Record::read(disk)?.and_then(|it| Some(it.state.version()?.release));
    Download::after_reserving(disk, [], || Reserved::settle(disk, (release, installed)))
}

/// Whether the last fetch of this release has brought all that it wanted.
pub(crate) fn is_fetched(disk: &Disk, manifest: &Manifest) -> Result<bool, Error> {
    Ok(Reserved::read(disk)?.last_fetch_of(manifest).is_some_and(|it| are_saved(disk, &it.objects)))
}

fn are_saved(disk: &Disk, objects: &[Object]) -> bool {
    let is_saved = |&it| is_present(&Download::path_of(disk, it)).unwrap_or(true);
    !objects.is_empty() && objects.iter().all(is_saved)
}

impl Job<'_> {
    /// Returns once all that an update would fetch is verified and synced. The game is only read.
    pub(crate) fn fetch(&mut self, wishes: &Wishes, supply: &mut dyn Supply) -> Result<(), Error> {
        // Finishing it may need the download that is here.
        if self.record.state.half_done().is_some() {
            return Err(Error::HalfUpdated(self.disk.root().into()));
        }
        self.admit_to_fetch(wishes, supply)?;
        self.take_the_stage()?;
        // Another release's staged files would take disk until the update, which may not have it. Its objects do as well.
        if self.disk.stages_owner()?.is_none()
            && Download::begun(self.disk, self.release.manifest())?.is_none()
        {
            self.disk.remove_own(&self.disk.stage())?;
        }
        let presume = if wishes.quick && !faults::are_noted(self.disk)? {
            Presume::All
        } else {
            Presume::Nothing
        };
        loop {
            let mut survey = self.survey_after(None, presume)?;
            // The update plans from the record, and must know of any rot that this download is to mend.
            self.take_stock(&survey)?;
            survey
                .count_on_no_kept_file(self.record.state.playable().iter().flat_map(|it| &it.kept));
            let fitted = match self.make_room_by_either_route(&mut survey) {
                Err(error) if self.gives_up_withdrawn_for(&error) => continue,
                fitted => fitted?,
            };
            self.tell_plan(&fitted);
            let parts = self.release.whole().parts_in(&self.release.index().build);
            self.reserve(&fitted.download, &parts, wishes)?;
            if fitted.plan.generations.is_empty() || self.fetch_all(&fitted, supply)? {
                self.sync_stage()?;
                supply.ensure_current()?;
                return settle_fetch(self.disk, self.release);
            }
        }
    }

    /// Returns false if another plan is needed.
    fn fetch_all(
        &mut self,
        fitted @ Fitted { plan, .. }: &Fitted,
        supply: &mut dyn Supply,
    ) -> Result<bool, Error> {
        self.start_download(fitted, supply)?;
        self.pace.start(Phase::Downloading, 0);
        let mut to_come = plan.generations.clone();
        loop {
            let news = supply.news(true)?;
            news.decoded.iter().for_each(|it| _ = to_come.remove(it));
            if news.is_saved {
                return Ok(true);
            } else if news.offered_instead.is_some_and(|it| {
                self.go_round(plan, &Vec::from_iter(to_come.clone()), &it, supply)
            }) {
                supply.end();
                return Download::unselect(self.disk).map(|()| false);
            }
            self.pace.go_on()?;
        }
    }

    fn reserve(
        &self,
        download: &Download,
        parts: &BTreeSet<u8>,
        wishes: &Wishes,
    ) -> Result<(), Error> {
        let releases = (self.release, self.record.state.version().map(|it| it.release));
        // A reservation needs an object, even if the stage has taken the place of all.
        let objects = match download.objects.is_empty() && !children(&self.disk.stage())?.is_empty()
        {
            true => &Vec::from_iter(self.release.manifest().object(0)),
            false => &download.objects,
        };
        let is_finished = |objects: &[Object]| are_saved(self.disk, objects);
        let (choice, reserved) = (Choice::read(self.disk)?, Reserved::read(self.disk)?);
        let mut asked = wishes.parts.as_ref().or(choice.fetched_for(self.release, &reserved));
        // To repeat the game's choice says nothing of a part that only another fetched release has.
        if let Some(named) = asked.filter(|_| releases.1 == Some(self.release.manifest().id()))
            && named == choice.remembered_for(Some(self.disk), self.release)?
            && reserved.choices().all(|it| self.release.numbers(it) == self.release.numbers(named))
        {
            asked = None;
        }
        if let Some(named) = wishes.parts.clone() {
            Choice::yield_to(self.disk, &(self.release.manifest().id(), named))?;
        }
        let mut fetched = Fetched::new(self.release, objects, (parts, asked));
        if self.is_a_step_back()? {
            fetched.forget_its_build();
        }
        Download::after_reserving(self.disk, [], || {
            Reserved::add(self.disk, releases, is_finished, fetched)
        })?;
        // The player's limit holds for both downloads together.
        let earlier = Reserved::read(self.disk)?.yielding_to(releases);
        let earlier = Download::bytes_of(self.disk, earlier.into_iter())?;
        if earlier > 0 && earlier + download.size() > self.disk_max {
            settle_fetch(self.disk, self.release)?;
        }
        self.disk.make_own_folder(&self.disk.own(super::download::FOLDER))
    }

    /// Whether the game's own release builds on this one.
    fn is_a_step_back(&self) -> Result<bool, Error> {
        let index = self.release.whole();
        let later = self.record.state.version().filter(|it| it.number > index.number);
        later.map_or(Ok(false), |it| self.descends_from(it, [&index.build]))
    }

    /// The pre-load that this one replaces is deleted only once this one is known to fit.
    fn reserve_preload(
        &self,
        download: &Download,
        parts: &BTreeSet<u8>,
        wishes: &Wishes,
    ) -> Result<(), Error> {
        // An unfinished object has its room already.
        let to_come = download.size().saturating_sub(download.bytes_of_its_own(self.disk)?);
        let check_room = || {
            let mut replaced = Reserved::read(self.disk)?.replaced_by(self.release);
            download.objects.iter().for_each(|it| _ = replaced.remove(it));
            let freed = Download::bytes_of(self.disk, replaced.into_iter())?;
            self.check_room_for(to_come.saturating_sub(freed), download.size())
        };
        match check_room() {
            Err(error) if self.gives_up_withdrawn_for(&error) => check_room(),
            checked => checked,
        }?;
        self.reserve(download, parts, wishes)?;
        match self.check_room_for(to_come, download.size()) {
            Err(Error::NoSpace { .. }) => settle_fetch(self.disk, self.release),
            checked => checked,
        }
    }

    /// Begins to fetch these parts, if the release is sealed. The game is not even read.
    pub(crate) fn start_preload(
        &mut self,
        parts: &BTreeSet<u8>,
        wishes: &Wishes,
        supply: &mut dyn Supply,
    ) -> Result<(), Error> {
        let Some(outline) = self.release.outline() else { return Ok(()) };
        if let Some(commit) = self.record.state.half_done() {
            let (begun, sealed) = (commit.to.version.name.clone(), outline.version.clone());
            return Err(Error::SealedMidway { begun, sealed });
        }
        self.admit_to_fetch(wishes, supply)?;
        let reserve = |parts_to_fetch| {
            let preload = self.plan_preload(outline, parts_to_fetch)?;
            self.reserve_preload(&preload.download, parts, wishes).map(|()| preload)
        };
        let guessed = self.with_any_renamed(outline, parts, wishes)?;
        let Preload { download, bytes, changed_bytes } = match reserve(&guessed) {
            Err(Error::NoSpace { .. }) if guessed != *parts => reserve(parts),
            reserved => reserved,
        }?;
        let from = self.record.state.version().filter(|_| download.payload > 0);
        (self.pace.tell)(Report::Planned {
            from: from.map(|it| it.name.clone()),
            download_bytes: bytes,
            disk_bytes: bytes + changed_bytes,
            in_place: Vec::new(),
        });
        self.pace.start(Phase::Downloading, 0);
        supply.start(&download, &Download::folder(self.disk))
    }

    fn admit_to_fetch(&mut self, wishes: &Wishes, supply: &dyn Supply) -> Result<(), Error> {
        (self.disk_max, self.applies) = (wishes.disk_max, false);
        self.pace.heed_withdrawals(true);
        self.disk.check_own_folders()?;
        self.admit(wishes)?;
        self.heed_withdrawal(&Finding::Untouched, supply)
    }

    fn with_any_renamed(
        &self,
        outline: &Outline,
        parts: &BTreeSet<u8>,
        wishes: &Wishes,
    ) -> Result<BTreeSet<u8>, Error> {
        let renamed = Choice::read(self.disk)?.may_be_renamed(self.release, wishes.parts.as_ref());
        if renamed.is_empty() || self.record.state.playable().is_none() {
            return Ok(parts.clone());
        }
        let holding = self.as_outlined(outline)?;
        Ok(parts | &(&(&renamed - &holding.absent) - &outline.parts_new_to(&holding)))
    }

    fn plan_preload(&self, outline: &Outline, parts: &BTreeSet<u8>) -> Result<Preload, Error> {
        let holding = self.as_outlined(outline)?;
        let (manifest, (payload, mut need)) =
            (self.release.manifest(), outline.need(&holding, parts));
        let len = |&generation: &u32| manifest.layout().file_len(generation) as u64;
        // Only a peer hears of the key, and a peer must want something.
        if need.generations.is_empty() {
            need.generations.extend((0..manifest.layout().generations()).min_by_key(len));
        }
        let held = Download::generations_held(self.disk, manifest, self.pace)?;
        let bytes =
            need.generations.iter().filter(|it| held.binary_search(it).is_err()).map(len).sum();
        let download = Download::new(manifest, payload, Vec::from_iter(need.generations));
        Ok(Preload { download, bytes, changed_bytes: u64::from(need.changed_mib) << 20 })
    }
}

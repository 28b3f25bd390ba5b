//! Downloads ahead of an update, while the game runs, and reserves those objects for their release.

use std::collections::BTreeSet;

use patchswarm_runtime::Code;
use patchswarm_trust::{Manifest, Object};

use super::context::{Install, Wishes};
use super::disk::Disk;
use super::download::{self, Download, Supply};
use super::fetched::Fetched;
use super::measuring::Fitted;
use super::pace::{Pace, Phase, Report};
use super::planner::{Goal, Outcome};
use super::profile::{Choice, Reserved};
use super::reading::{children, is_present};
use super::record::Record;
use super::routes::{self, Routes};
use super::{admission, clearing, parking, prints, same_game, space};
use crate::format::Outline;
use crate::{Error, Release};

/// What a sealed release's outline says of this install.
pub(super) struct Preload {
    download: Download,
    /// Those that have yet to be fetched.
    pub(super) bytes: u64,
    /// With about the size of the files that will change.
    pub(super) disk_bytes: u64,
}

/// For a fetch that is done. Deletes what an earlier one has brought for other parts of its release, or for the
/// release before it.
pub(crate) fn settle_fetch(disk: &Disk, release: &Release) -> Result<(), Error> {
    let installed = Record::read_version(disk)?.map(|it| it.release);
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

/// Another release's staged files would take disk until the update, which may not have it. Its objects do as well.
pub(super) fn take_the_stage(install: &Install) -> Result<(), Error> {
    let disk = install.disk;
    parking::take_the_stage(install)?;
    let is_anothers =
        disk.stages_owner()?.is_none() && Download::begun(disk, install.manifest())?.is_none();
    if is_anothers { disk.remove_own(&disk.stage()) } else { Ok(()) }
}

/// Downloads all that this plan needs.
pub(super) fn fetch(
    install: &Install,
    routes: &mut Routes,
    fitted: &Fitted,
    supply: &mut dyn Supply,
) -> Result<Outcome, Error> {
    reserve(install, &fitted.download, &install.release.whole().parts_in(install.build()))?;
    let mut to_come = Vec::from_iter(fitted.plan.generations.iter().copied());
    if !to_come.is_empty() {
        routes::start_download(install, fitted, supply)?;
        install.pace.start(Phase::Downloading, 0);
        while let download::News { is_saved: false, decoded, offered_instead } =
            supply.news(true)?
        {
            decoded
                .iter()
                .for_each(|it| _ = to_come.binary_search(it).map(|at| to_come.remove(at)));
            if let Some(offered) = offered_instead
                && routes.go_round(install, &fitted.plan, &to_come, &offered, supply)?
            {
                return Ok(Outcome::Interrupted);
            }
            install.pace.go_on()?;
        }
    }
    install.disk.sync_stage_for(install.id())?;
    supply.ensure_current()?;
    settle_fetch(install.disk, &install.release).map(|()| Outcome::Finished)
}

fn reserve(install: &Install, download: &Download, parts: &BTreeSet<u8>) -> Result<(), Error> {
    let (Install { disk, release, wishes, .. }, installed) =
        (install, install.record.state.version());
    let releases = (release, installed.map(|it| it.release));
    // A reservation needs an object, even if the stage has taken the place of all.
    let objects = match download.objects.is_empty() && !children(&disk.stage())?.is_empty() {
        true => &Vec::from_iter(install.manifest().object(0)),
        false => &download.objects,
    };
    let (choice, reserved) = (Choice::read(disk)?, Reserved::read(disk)?);
    let mut asked = wishes.parts.as_ref().or(choice.fetched_for(release, &reserved));
    // To repeat the game's choice says nothing of a part that only another fetched release has.
    if let Some(named) = asked.filter(|_| releases.1 == Some(install.id()))
        && named == choice.remembered_for(Some(disk), release)?
        && reserved.choices().all(|it| release.numbers(it) == release.numbers(named))
    {
        asked = None;
    }
    if let Some(named) = wishes.parts.clone() {
        Choice::yield_to(disk, &(install.id(), named))?;
    }
    let (mut fetched, index) = (Fetched::new(release, objects, (parts, asked)), release.whole());
    if let Some(later) = installed.filter(|it| it.number > index.number)
        && same_game::descends_from(disk, later, &index.build)?
    {
        fetched.forget_its_build();
    }
    Download::after_reserving(disk, [], || {
        Reserved::add(disk, releases, |it| are_saved(disk, it), fetched)
    })?;
    // The player's limit holds for both downloads together.
    let earlier =
        Download::bytes_of(disk, Reserved::read(disk)?.yielding_to(releases).into_iter())?;
    if earlier > 0 && earlier + download.size() > wishes.disk_max {
        settle_fetch(disk, release)?;
    }
    disk.make_own_folder(&disk.own(download::FOLDER))
}

/// Begins to fetch a sealed release. The game is not even read.
pub(crate) fn start_preload(
    disk: &Disk,
    release: &Release,
    pace: &Pace,
    wishes: &Wishes,
    supply: &mut dyn Supply,
) -> Result<(), Error> {
    let Some(outline) = release.outline() else { return Ok(()) };
    let parts = &Choice::parts_for(disk, release, &wishes.parts, pace)?;
    let install = &mut Install::open(disk, pace, release, wishes, Goal::Fetch)?;
    if let Some(commit) = install.record.state.half_done() {
        let (begun, sealed) = (commit.to.version.name.clone(), outline.version.clone());
        return Err(Error::SealedMidway { begun, sealed });
    }
    admission::admit(install, supply)?;
    let reserve = |to_fetch| Preload::plan(install, outline, to_fetch)?.reserve(install, parts);
    let guessed = with_any_renamed(install, outline, parts)?;
    let Preload { download, bytes, disk_bytes } = match reserve(&guessed) {
        Err(Error::NoSpace { .. }) if guessed != *parts => reserve(parts),
        reserved => reserved,
    }?;
    let from =
        install.record.state.version().filter(|_| download.payload > 0).map(|it| it.name.clone());
    (pace.tell)(Report::Planned { from, download_bytes: bytes, disk_bytes, in_place: Vec::new() });
    pace.start(Phase::Downloading, 0);
    supply.start(&download, &Download::folder(disk))
}

pub(super) fn with_any_renamed(
    install: &Install,
    outline: &Outline,
    parts: &BTreeSet<u8>,
) -> Result<BTreeSet<u8>, Error> {
    let renamed =
        Choice::read(install.disk)?.may_be_renamed(&install.release, install.wishes.parts.as_ref());
    if renamed.is_empty() || install.record.state.playable().is_none() {
        return Ok(parts.clone());
    }
    let holding = prints::as_outlined(install, outline)?;
    Ok(parts | &(&(&renamed - &holding.absent) - &outline.parts_new_to(&holding)))
}

impl Preload {
    pub(super) fn plan(
        install: &Install,
        outline: &Outline,
        parts: &BTreeSet<u8>,
    ) -> Result<Self, Error> {
        let manifest = install.manifest();
        let (payload, mut need) = outline.need(&prints::as_outlined(install, outline)?, parts);
        let len = |&generation: &u32| manifest.layout().file_len(generation) as u64;
        // Only a peer hears of the key, and a peer must want something.
        if need.generations.is_empty() {
            need.generations.extend((0..manifest.layout().generations()).min_by_key(len));
        }
        let held = Download::generations_held(install.disk, manifest, install.pace)?;
        let bytes =
            need.generations.iter().filter(|it| held.binary_search(it).is_err()).map(len).sum();
        let download = Download::new(manifest, payload, Vec::from_iter(need.generations));
        Ok(Self { download, bytes, disk_bytes: bytes + (u64::from(need.changed_mib) << 20) })
    }

    /// The pre-load that this one replaces is deleted only once this one is known to fit.
    fn reserve(self, install: &Install, parts: &BTreeSet<u8>) -> Result<Self, Error> {
        let (Install { disk, release, .. }, download) = (install, &self.download);
        let check_room = || {
            let mut replaced = Reserved::read(disk)?.replaced_by(release);
            download.objects.iter().for_each(|it| _ = replaced.remove(it));
            space::check_for(install, download, Download::bytes_of(disk, replaced.into_iter())?)
        };
        match check_room() {
            Err(error)
                if error.code() == Code::NoSpace
                    && clearing::give_up_withdrawn_for(install, &error) =>
            {
                check_room()
            }
            checked => checked,
        }?;
        reserve(install, download, parts)?;
        match space::check_for(install, download, 0) {
            Err(Error::NoSpace { .. }) => settle_fetch(disk, release).map(|()| self),
            checked => checked.map(|()| self),
        }
    }
}

//! Fits an update into the disk, by choosing which files to rewrite in place and how much of the download to hold.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use patchswarm_runtime::files::FileContext;

use super::Job;
use super::download::Download;
use super::found::FoundFile;
use super::freeing::Readers;
use super::notes::note_len;
use super::plan::Plan;
use super::reading;
use super::schedule::Schedule;
use super::search::Find;
use super::state::State;
use super::survey::Survey;
use crate::Error;
use crate::format::{Build, Entry, Kind};
use crate::platform::{Grain, Sight};

const MIB: u64 = 1 << 20;

/// A file system gives each file whole blocks, and a name. Some have larger blocks.
const FILE_OVERHEAD_MIN: u64 = 4096;

/// For a file's time, and for what an update means to do there.
const NOTED_PER_PATH: u64 = 16;

/// For the updater's own notes and folders.
const SPARE_INODES: u64 = 32;

/// What the peer's state folder takes at least, which is mostly the room that it keeps for culprits. And
/// what it is left for notes on blocks and for proofs, if the download can do with less.
const STATE_BYTES: (u64, u64) = (192 << 10, 64 * MIB);

/// A file of this many pieces or bytes is not copied for the sake of changing a quarter of it or
/// less, even if there is room.
const LARGE_FILE_PIECES: usize = 512;
const LARGE_FILE_BYTES: u64 = 256 * MIB;

/// A plan that fits, and what it takes.
pub(super) struct Fitted {
    pub(super) plan: Plan,
    pub(super) schedule: Schedule,
    pub(super) download: Download,
    pub(super) disk_bytes: u64,
    /// What is taken only once the rewrite has begun, its journal included.
    pub(super) rewrite_bytes: u64,
    /// About the journal's length, which is not part of `disk_bytes`.
    journal_bytes: u64,
    /// New files, folders and links.
    inodes: u64,
}

impl Job<'_> {
    /// What a pre-load has left unfinished is resumed if there is room for the whole download.
    pub(super) fn make_room(&self, survey: &mut Survey) -> Result<Fitted, Error> {
        let fitted = self.clear_and_fit(survey);
        let is_short = match &fitted {
            Ok(fitted) => fitted.download.held_max.is_some(),
            Err(error) => matches!(error, Error::NoSpace { .. }),
        };
        let manifest = self.release.manifest();
        if is_short
            && self.applies
            && Download::drop_unfinished_preload(self.disk, manifest, self.pace)?
        {
            return self.clear_and_fit(survey);
        }
        fitted
    }

    /// What was staged for another release is cleared out first. But while the game is half
    /// updated, that may be the only copy of a pak, so then it goes only if nothing else will do.
    fn clear_and_fit(&self, survey: &mut Survey) -> Result<Fitted, Error> {
        let mut finds = self.search(survey)?;
        if self.record.state.commit().is_some()
            && let Some(fitted) = self.fit_if_room(survey, &finds)?
        {
            return Ok(fitted);
        }
        self.clear_stage(survey, &mut finds)?;
        if let Some(fitted) = self.fit_with_spares(survey, &finds)? {
            return Ok(fitted);
        }
        finds.retain(|find| !self.is_spare(find));
        self.clear_stage(survey, &mut finds)?;
        self.fit(survey, &finds)
    }

    fn fit_if_room(&self, survey: &Survey, finds: &[Find]) -> Result<Option<Fitted>, Error> {
        match self.fit(survey, finds) {
            Err(Error::NoSpace { .. } | Error::NoInodes { .. }) => Ok(None),
            fitted => fitted.map(Some),
        }
    }

    fn is_spare(&self, find: &Find) -> bool {
        find.is_staged && self.release.index().build.find(&find.path).is_none()
    }

    /// Changes nothing unless there is [a spare](Find::as_a_spare) to be had, and room beside it.
    fn fit_with_spares(
        &self,
        survey: &mut Survey,
        finds: &[Find],
    ) -> Result<Option<Fitted>, Error> {
        let spare = |find: &Find| Some((find.path.clone(), find.as_a_spare(self.release.index())?));
        let spares = BTreeMap::from_iter(finds.iter().filter_map(spare));
        if spares.is_empty() && !finds.iter().any(|find| self.is_spare(find)) {
            return Ok(None);
        }
        let (replaced, mut finds) = (BTreeSet::from_iter(spares.values()), finds.to_vec());
        finds.retain(|find| !replaced.contains(&find.path));
        for find in finds.iter_mut().filter(|find| find.is_staged) {
            find.path = spares.get(&find.path).unwrap_or(&find.path).clone();
        }
        let taken =
            Vec::from_iter(spares.keys().filter_map(|path| survey.staged.remove_entry(path)));
        let Some(fitted) = self.fit_if_room(survey, &finds)? else {
            survey.staged.extend(taken);
            return Ok(None);
        };
        for (path, spare) in &spares {
            self.disk.remove_own(&self.disk.staged(spare))?;
            self.disk.rename(&self.disk.staged(path), &self.disk.staged(spare))?;
        }
        Ok(Some(fitted))
    }

    /// Deletes each staged file in which nothing of use was found.
    fn clear_stage(&self, survey: &mut Survey, finds: &mut Vec<Find>) -> Result<(), Error> {
        let build = &self.release.index().build;
        finds.retain(|find| !find.chunks.is_empty());
        let found = BTreeSet::from_iter(finds.iter().filter(|it| it.is_staged).map(|it| &it.path));
        survey.staged.retain(|path, staged| {
            let own = build.find(path).zip(staged.as_file());
            found.contains(path) || own.is_some_and(|(entry, file)| agreeing(entry, file) > 0)
        });
        let useful = survey.staged.keys().chain(found).map(|path| self.disk.staged(path));
        let (useful, staged) =
            (BTreeSet::from_iter(useful), reading::children(&self.disk.stage())?);
        staged.iter().filter(|it| !useful.contains(*it)).try_for_each(|it| self.disk.remove(it))
    }

    /// The plan that fits, or else the one for a disk with room. The folder need not exist.
    pub(super) fn fit_if_possible(&self, survey: &Survey) -> Result<Fitted, Error> {
        let finds = self.search(survey)?;
        self.fit(survey, &finds).or_else(|_| {
            self.measure((survey, &finds), &BTreeSet::new(), &self.generations_held()?)
        })
    }

    /// Rewriting in place takes the game away for a while and cannot overlap the download, so as few
    /// files as possible go that way, the largest first.
    fn fit(&self, survey: &Survey, finds: &[Find]) -> Result<Fitted, Error> {
        let (room, notes, allowed) = (self.room()?, self.bytes_of_notes(), self.bytes_allowed()?);
        let mut candidates: Vec<(&Entry, &FoundFile)> =
            (self.release.index().build.entries().iter())
                .filter_map(|entry| Some((&**entry, survey.file(&entry.path)?)))
                .filter(|(entry, file)| !survey.has(entry) && self.may_rewrite(entry, file, survey))
                .collect();
        candidates.sort_by_key(|(entry, file)| entry.size().min(file.len));
        let is_barely_changed = |(entry, file): &mut (&Entry, &FoundFile)| {
            let pieces = entry.hashes().len();
            (pieces >= LARGE_FILE_PIECES || entry.size() >= LARGE_FILE_BYTES)
                && agreeing(entry, file) * 4 >= pieces * 3
        };
        let mut in_place: BTreeSet<&str> =
            candidates.extract_if(.., is_barely_changed).map(|(entry, _)| &*entry.path).collect();

        let (held, mut least) = (self.generations_held()?, (u64::MAX, u64::MAX));
        // The last resort, since what is deleted cannot be shared with other players.
        let mut freeing = None;
        loop {
            let fitted = self.measure((survey, finds), &in_place, &held)?;
            // The limit is on the download and the game's files. The disk must hold the notes too.
            let state = if fitted.download.size() > 0 { STATE_BYTES.0 } else { 0 };
            let notes = notes + fitted.journal_bytes + state;
            let (needed, free) = match room.saturating_sub(notes) < allowed {
                true => (fitted.disk_bytes + notes, room),
                false => (fitted.disk_bytes, allowed),
            };
            if needed <= free {
                return self.check_inodes(fitted.inodes).map(|()| fitted);
            }
            let (short, saving) = (needed - free, self.saving_by_freeing(&fitted)?);
            least = least.min((fitted.disk_bytes - saving, notes));
            if freeing.is_none() && short <= saving {
                let with_slack = (fitted.disk_bytes + notes + STATE_BYTES.1).saturating_sub(room);
                freeing = Some(self.freeing(fitted, with_slack.clamp(short, saving)));
            }
            if candidates.is_empty() {
                let fitted = freeing.ok_or_else(|| self.too_little(least, room, allowed))?;
                return self.check_inodes(fitted.inodes).map(|()| fitted);
            }
            // At least doubling their number, since each try makes the whole plan again.
            let (mut short, twice) = (short, 2 * in_place.len());
            while (short > 0 || in_place.len() < twice)
                && let Some((entry, file)) = candidates.pop()
            {
                in_place.insert(&entry.path);
                short = short.saturating_sub(entry.size().min(file.len));
            }
        }
    }

    /// The most that is saved by deleting objects as they are applied.
    fn saving_by_freeing(&self, Fitted { plan, download, .. }: &Fitted) -> Result<u64, Error> {
        let least = Readers::of(plan, self.release.manifest().layout()).least_bytes();
        let Some(least) = least.filter(|_| self.applies) else { return Ok(0) };
        Ok(download.size().saturating_sub(least.max(download.bytes_here(self.disk)?)))
    }

    /// Makes a plan take so many bytes less in that way.
    fn freeing(&self, fitted: Fitted, bytes: u64) -> Fitted {
        let (manifest, plan) = (self.release.manifest(), &fitted.plan);
        let generations = plan.generations.iter().copied().collect();
        let mut download = Download::new(manifest, plan.payload, generations);
        download.held_max =
            Readers::of(plan, manifest.layout()).objects_in(fitted.download.size() - bytes);
        Fitted { download, disk_bytes: fitted.disk_bytes - bytes, ..fitted }
    }

    /// What has been staged since may make another payload look cheaper than the one that is here.
    fn generations_held(&self) -> Result<Vec<u32>, Error> {
        match self.guess.is_none() {
            true => Download::generations_held(self.disk, self.release.manifest(), self.pace),
            false => Ok(Vec::new()),
        }
    }

    pub(super) fn free_bytes(&self) -> Result<u64, Error> {
        Ok(self.room()?.saturating_sub(self.bytes_of_notes()).min(self.disk_max))
    }

    fn room(&self) -> Result<u64, Error> {
        Ok((self.disk.room)(self.disk.root()).to("read", self.disk.root())?)
    }

    /// What this run has fetched ahead is part of what it may take.
    fn bytes_allowed(&self) -> Result<u64, Error> {
        let taken = if self.guess.is_some() { Download::bytes_held(self.disk)? } else { 0 };
        Ok(self.disk_max.saturating_sub(taken))
    }

    /// The record, its copy and their draft each list both builds, and each path once more. A game
    /// that is half updated has those already.
    fn bytes_of_notes(&self) -> u64 {
        if self.is_committing() {
            return 0;
        }
        let listed = |build: &Build| {
            let paths = build.entries().iter().map(|it| it.path.len() as u64 + NOTED_PER_PATH);
            note_len(build) + paths.sum::<u64>()
        };
        let index = self.release.index();
        let old = match &self.record.state {
            State::Unrecorded(_) => index.payloads.iter().map(|it| listed(&it.from)).max(),
            state => Some(state.builds().into_iter().map(listed).sum()),
        };
        let kept = self.fetched_from.as_ref().map(|_| self.release.manifest().to_bytes().len());
        3 * (old.unwrap_or(0) + listed(&index.build) + kept.unwrap_or(0) as u64)
    }

    /// Something else may have filled the disk during the download.
    pub(super) fn check_room_left(&self, rewrite_bytes: u64) -> Result<(), Error> {
        let (needed, free) = (rewrite_bytes + self.bytes_of_notes(), self.room()?);
        if needed <= free { Ok(()) } else { Err(self.no_space(needed, free, false)) }
    }

    pub(super) fn check_room_for(&self, bytes: u64) -> Result<(), Error> {
        let room = self.room()?;
        match bytes <= room.min(self.disk_max) {
            true => Ok(()),
            false => Err(self.too_little((bytes, 0), room, self.disk_max)),
        }
    }

    /// Names whichever is short: the disk, or else the player's own limit.
    fn too_little(&self, (bytes, notes): (u64, u64), room: u64, allowed: u64) -> Error {
        match bytes + notes > room {
            true => self.no_space(bytes + notes, room, false),
            // What was fetched ahead has been counted against the limit.
            false => self.no_space(bytes + (self.disk_max - allowed), self.disk_max, true),
        }
    }

    fn no_space(&self, needed: u64, free: u64, is_own_limit: bool) -> Error {
        // Some disks count their clusters as inodes, and would then be refused again.
        let needed_mib = (needed + SPARE_INODES * self.grain().bytes).div_ceil(MIB);
        let (install, free_mib) = (self.disk.root().into(), free / MIB);
        Error::NoSpace { install, needed_mib, free_mib, is_own_limit }
    }

    /// A disk that does not answer is taken for a usual one.
    fn grain(&self) -> Grain {
        (self.disk.grain)(&self.disk.own("")).unwrap_or_default()
    }

    pub(super) fn file_overhead(&self) -> u64 {
        self.grain().bytes.max(FILE_OVERHEAD_MIN)
    }

    fn check_inodes(&self, new: u64) -> Result<(), Error> {
        let needed = new + SPARE_INODES;
        match self.grain().free_inodes.filter(|&free| new > 0 && free < needed) {
            Some(free) => Err(Error::NoInodes { install: self.disk.root().into(), needed, free }),
            None => Ok(()),
        }
    }

    /// Only a file that is exactly some version of the game's. In any other, what looks like damage
    /// may be the player's own work, and a rewrite keeps no copy.
    fn may_rewrite(&self, entry: &Entry, file: &FoundFile, survey: &Survey) -> bool {
        let mut versions =
            self.known_builds().into_iter().filter_map(|it| survey.entry_at(&entry.path, it));
        let is_ours =
            versions.any(|version| version.size() == file.len && version.hashes() == file.pieces);
        is_ours && file.is_rewritable && self.disk.sight != Sight::Some && entry.size() > 0
    }

    fn measure(
        &self,
        (survey, finds): (&Survey, &[Find]),
        in_place: &BTreeSet<&str>,
        held: &[u32],
    ) -> Result<Fitted, Error> {
        let (manifest, build) = (self.release.manifest(), &self.release.index().build);
        let plan = Plan::new(self.release, (survey, finds), in_place, &self.failed, held);
        let schedule = Schedule::new(&plan, build.piece_len());
        // An earlier part's objects are still shared, and a later one's are still needed.
        let shared = if self.release.whole().parts.is_empty() { &[] } else { held };
        let download = Download::for_plan(self.disk, manifest, &plan, shared)?;
        let growth =
            |path: &&str| Some(build.find(path)?.size().saturating_sub(survey.file(path)?.len));
        let is_new = |path: &String| !survey.staged.contains_key(path);
        let new_files = plan.files.iter().filter(|file| file.is_staged && is_new(&file.path));
        let (files, folders) =
            (new_files.count() as u64, self.new_folders_and_links(survey) as u64);
        let in_place_bytes = self.growth_by_writes(&plan, survey, false)?
            + in_place.iter().filter_map(growth).sum::<u64>()
            + schedule.stash_len()
            + folders * self.file_overhead();
        let disk_bytes = download.size().saturating_sub(download.bytes_here(self.disk)?)
            + self.growth_by_writes(&plan, survey, true)?
            + files * self.file_overhead()
            + in_place_bytes;
        let paks = in_place.iter().filter_map(|path| survey.file(path));
        let journal_bytes = match in_place.is_empty() {
            true => 0,
            false => note_len(&(&plan.files, &schedule, Vec::from_iter(paks))),
        };
        let (rewrite_bytes, inodes) = (in_place_bytes + journal_bytes, files + folders);
        Ok(Fitted { plan, schedule, download, disk_bytes, rewrite_bytes, journal_bytes, inodes })
    }

    /// The release's own, and the folders that old files keep while they are judged.
    fn new_folders_and_links(&self, survey: &Survey) -> usize {
        let build = &self.release.index().build;
        let is_new = |it: &&Arc<Entry>| !matches!(it.kind, Kind::File { .. }) && !survey.has(it);
        let taken = survey
            .installed
            .keys()
            .filter(|path| build.find(path).is_none_or(|it| !survey.has(it)));
        let folders = taken.flat_map(|path| path.match_indices('/').map(|(at, _)| &path[..at]));
        build.entries().iter().filter(is_new).count() + folders.collect::<BTreeSet<_>>().len()
    }

    /// What the steps write, in the stage or else in place, less what they write over. A file that
    /// is rewritten may have holes.
    fn growth_by_writes(&self, plan: &Plan, survey: &Survey, in_stage: bool) -> Result<u64, Error> {
        let mut written = BTreeMap::<u32, u64>::new();
        for write in plan.steps.iter().flat_map(|step| &step.writes) {
            *written.entry(write.to.file).or_default() += u64::from(write.to.len);
        }
        written.retain(|&number, _| plan.files[number as usize].is_staged == in_stage);
        let mut growth = 0;
        for (number, bytes) in written {
            let file = &plan.files[number as usize];
            let held = match survey.staged_file(&file.path) {
                _ if !file.is_staged => self.bytes_owned(&self.disk.listed(&file.path))?,
                Some(_) => self.bytes_owned(&self.disk.staged(&file.path))?,
                None => 0,
            };
            growth += bytes.min(file.len.saturating_sub(held));
        }
        Ok(growth)
    }

    /// Writing to a block that a backup or a snapshot shares takes a new one, as writing to a hole does.
    fn bytes_owned(&self, path: &Path) -> Result<u64, Error> {
        let file = reading::open(path).to("read", path)?;
        let shared = file.map_or(0, |file| (self.disk.bytes_shared)(&file));
        Ok(reading::bytes_held(path)?.saturating_sub(shared))
    }
}

/// How many of the file's pieces are the entry's, in the same place.
pub(super) fn agreeing(entry: &Entry, file: &FoundFile) -> usize {
    entry.hashes().iter().zip(&file.pieces).filter(|(a, b)| a == b).count()
}

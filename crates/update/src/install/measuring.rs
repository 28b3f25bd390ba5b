//! What a plan takes of the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use patchswarm_runtime::files::FileContext;
use patchswarm_runtime::label_bytes;

use super::download::Download;
use super::notes::note_len;
use super::plan::Plan;
use super::schedule::Schedule;
use super::search::Find;
use super::survey::Survey;
use super::{Job, reading};
use crate::Error;
use crate::format::{Entry, Kind};

/// What the peer's state folder takes at least, which is mostly the room that it keeps for culprits, and its reserve for a full disk.
const STATE_BYTES: u64 = 320 << 10;

/// Objects are sorted into folders by the first byte of their hashes.
const OBJECT_FOLDERS: usize = 256;

/// A plan that fits, and what it takes.
pub(super) struct Fitted {
    pub(super) plan: Plan,
    pub(super) schedule: Schedule,
    pub(super) download: Download,
    pub(super) disk_bytes: u64,
    /// What is taken only once the rewrite has begun, its journal included.
    pub(super) rewrite_bytes: u64,
    /// The part of `disk_bytes` that is not the download.
    pub(super) made_bytes: u64,
    /// For the journal and the peer's own files, which are not part of `disk_bytes`.
    pub(super) noted_bytes: u64,
    /// Generations that are here, and that are applied and deleted before `download` begins.
    pub(super) drained: Vec<u32>,
    /// All the release's generations that are here.
    pub(super) held: Vec<u32>,
    /// New files, folders and links.
    pub(super) inodes: u64,
}

impl Job<'_> {
    pub(super) fn measure(
        &self,
        (survey, finds): (&Survey, &[Find]),
        in_place: &BTreeSet<&str>,
        held: &[u32],
    ) -> Result<Fitted, Error> {
        let (manifest, build) = (self.release.manifest(), &self.release.index().build);
        let plan =
            Plan::new(self.release, (survey, finds), in_place, &(&self.failed | &self.lost), held);
        let schedule = Schedule::new(&plan, build.piece_len());
        // An earlier part's objects are still shared, and a later one's are still needed.
        let shared = match self.release.whole().parts.is_empty() {
            true => &self.held_of_the_whole_build(&plan, held)?,
            false => held,
        };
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
        let made_bytes = self.growth_by_writes(&plan, survey, true)?
            + files * self.file_overhead()
            + in_place_bytes;
        let disk_bytes =
            made_bytes + download.size().saturating_sub(download.bytes_here(self.disk)?);
        let paks = in_place.iter().filter_map(|path| survey.file(path));
        let journal_bytes = match in_place.is_empty() {
            true => 0,
            false => note_len(&(&plan.files, &schedule, Vec::from_iter(paks))),
        };
        let (rewrite_bytes, inodes) = (in_place_bytes + journal_bytes, files + folders);
        let (noted_bytes, drained) =
            (journal_bytes + self.bytes_of_the_peer(&plan, held)?, Vec::new());
        Ok(Fitted {
            plan,
            schedule,
            download,
            disk_bytes,
            rewrite_bytes,
            made_bytes,
            noted_bytes,
            drained,
            held: held.into(),
            inodes,
        })
    }

    /// What an earlier run has fetched once it had [turned from a lost delta](Self::go_round). This one tries the delta
    /// again, and may have to turn too.
    fn held_of_the_whole_build(&self, plan: &Plan, held: &[u32]) -> Result<Vec<u32>, Error> {
        let waits_for_a_delta = plan.payload > 0 && plan.download_bytes > 0;
        let begun = Download::begun(self.disk, self.release.manifest())?;
        let Some(Download { mut generations, .. }) = begun.filter(|_| waits_for_a_delta) else {
            return Ok(Vec::new());
        };
        let whole = self.release.chain(0);
        generations.retain(|it| whole.contains(it) && held.binary_search(it).is_ok());
        Ok(generations)
    }

    /// What [`bytes_of_the_peer`](Self::bytes_of_the_peer) comes to at most, whatever the plan.
    pub(super) fn most_bytes_of_the_peer(&self) -> u64 {
        let generations = self.release.manifest().layout().generations() as usize;
        STATE_BYTES
            + generations as u64 * (self.bytes_of_labels() + self.file_overhead())
            + generations.min(OBJECT_FOLDERS) as u64 * self.grain().bytes
    }

    /// Of one generation.
    fn bytes_of_labels(&self) -> u64 {
        let layout = self.release.manifest().layout();
        layout.stride() / layout.block_len() as u64 * label_bytes(self.release.manifest()) as u64
    }

    /// Its state folder, with a label for each block that is still to come, and the folders of those objects.
    fn bytes_of_the_peer(&self, plan: &Plan, held: &[u32]) -> Result<u64, Error> {
        if plan.generations.is_empty() {
            return Ok(0);
        }
        let to_come =
            Vec::from_iter(plan.generations.iter().filter(|it| held.binary_search(it).is_err()));
        // The file of labels has holes between its rows.
        let rows = to_come.chunk_by(|&a, &b| a + 1 == *b).count() as u64;
        // An earlier run or stage has taken some of this already. A folder that cannot be read counts as empty.
        let state = reading::children(&self.disk.own("state")).unwrap_or_default();
        let state: u64 = state.iter().flat_map(|it| reading::bytes_held(it)).sum();
        let made = reading::children(&Download::folder(self.disk))?.len();
        let folders = to_come.len().min(OBJECT_FOLDERS.saturating_sub(made)) as u64;
        Ok(STATE_BYTES.saturating_sub(state)
            + to_come.len() as u64 * self.bytes_of_labels()
            + rows * self.file_overhead()
            + folders * self.grain().bytes)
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

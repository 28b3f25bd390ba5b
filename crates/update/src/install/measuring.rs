//! What a plan takes of the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use patchswarm_runtime::files::FileContext;
use patchswarm_runtime::label_bytes;

use super::context::Install;
use super::disk::{Disk, folders_above};
use super::download::Download;
use super::notes::note_len;
use super::plan::Plan;
use super::reading;
use super::scan::Scan;
use super::schedule::Schedule;
use super::search::Find;
use crate::Error;
use crate::format::{Build, Kind};

/// What the peer's state folder takes at least, which is mostly the room that it keeps for culprits, and its reserve for a full disk.
const STATE_BYTES: u64 = 320 << 10;

/// Objects are sorted into folders by the first byte of their hashes.
const OBJECT_FOLDERS: usize = 256;

/// What a plan may take its bytes from.
pub(super) struct Sources<'s> {
    pub(super) scan: &'s Scan<'s>,
    pub(super) finds: &'s [Find],
    /// The generations that have been fetched already, rising.
    pub(super) held: Vec<u32>,
    /// Where the segments start that are not to be used.
    pub(super) avoided: BTreeSet<u64>,
}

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

impl Fitted {
    pub(super) fn measure(
        install: &Install,
        sources: &Sources,
        in_place: &BTreeSet<&str>,
    ) -> Result<Self, Error> {
        let (Sources { scan, finds, held, avoided }, disk, build) =
            (sources, install.disk, install.build());
        let plan = Plan::new(&install.release, (scan, finds), in_place, avoided, held);
        let schedule = Schedule::new(&plan, build.piece_len());
        let download = download_for(install, &plan, held)?;
        let growth =
            |path: &&str| Some(build.find(path)?.size().saturating_sub(scan.file(path)?.len));
        let new_files =
            plan.files.iter().filter(|it| it.is_staged && !scan.staged.contains_key(&it.path));
        let (files, folders) =
            (new_files.count() as u64, new_folders_and_links(build, scan) as u64);
        let [staged_growth, rewritten_growth] = growth_by_writes(&plan, scan)?;
        let in_place_bytes = rewritten_growth
            + in_place.iter().filter_map(growth).sum::<u64>()
            + schedule.stash_len()
            + folders * disk.file_overhead();
        let made_bytes = staged_growth + files * disk.file_overhead() + in_place_bytes;
        let paks = Vec::from_iter(in_place.iter().filter_map(|path| scan.file(path)));
        let journal_bytes =
            if paks.is_empty() { 0 } else { note_len(&(&plan.files, &schedule, paks)) };
        Ok(Self {
            disk_bytes: made_bytes + download.size().saturating_sub(download.bytes_here(disk)?),
            rewrite_bytes: in_place_bytes + journal_bytes,
            made_bytes,
            noted_bytes: journal_bytes + bytes_of_the_peer(install, &plan, held)?,
            drained: Vec::new(),
            held: held.clone(),
            inodes: files + folders,
            plan,
            schedule,
            download,
        })
    }
}

/// What an earlier run began, if that covers the plan. It is then resumed, though the plan has shrunk by the pieces
/// that were staged.
fn download_for(install: &Install, plan: &Plan, held: &[u32]) -> Result<Download, Error> {
    let (begun, mut all) =
        (Download::begun(install.disk, install.manifest())?, plan.generations.clone());
    match begun {
        Some(begun) if all.iter().all(|it| begun.generations.binary_search(it).is_ok()) => {
            return Ok(begun);
        }
        // An earlier part's objects are still shared, and a later one's are still needed.
        _ if !install.release.whole().parts.is_empty() => all.extend(held),
        // An earlier run may have turned from a lost delta. This one tries the delta again, and may have to turn too.
        Some(begun) if plan.payload > 0 && plan.download_bytes > 0 => {
            let whole = install.release.chain(0);
            all.extend(
                begun
                    .generations
                    .iter()
                    .filter(|it| whole.contains(it) && held.binary_search(it).is_ok()),
            );
        }
        _ => {}
    }
    Ok(Download::new(install.manifest(), plan.payload, Vec::from_iter(all)))
}

/// What [`bytes_of_the_peer`] comes to at most, whatever the plan.
pub(super) fn most_bytes_of_the_peer(install: &Install) -> u64 {
    let generations = install.manifest().layout().generations() as usize;
    STATE_BYTES
        + generations as u64 * (bytes_of_labels(install) + install.disk.file_overhead())
        + generations.min(OBJECT_FOLDERS) as u64 * install.disk.grain().bytes
}

/// Of one generation.
fn bytes_of_labels(install: &Install) -> u64 {
    let layout = install.manifest().layout();
    layout.stride() / layout.block_len() as u64 * label_bytes(install.manifest()) as u64
}

/// The peer's state folder, with a label for each block that is still to come, and the folders of those objects.
fn bytes_of_the_peer(install: &Install, plan: &Plan, held: &[u32]) -> Result<u64, Error> {
    if plan.generations.is_empty() {
        return Ok(0);
    }
    let to_come =
        Vec::from_iter(plan.generations.iter().filter(|it| held.binary_search(it).is_err()));
    // The file of labels has holes between its rows.
    let rows = to_come.chunk_by(|&a, &b| a + 1 == *b).count() as u64;
    // An earlier run or stage has taken some of this already. A folder that cannot be read counts as empty.
    let state = reading::children(&install.disk.own("state")).unwrap_or_default();
    let state: u64 = state.iter().flat_map(|it| reading::bytes_held(it)).sum();
    let made = reading::children(&Download::folder(install.disk))?.len();
    let folders = to_come.len().min(OBJECT_FOLDERS.saturating_sub(made)) as u64;
    Ok(STATE_BYTES.saturating_sub(state)
        + to_come.len() as u64 * bytes_of_labels(install)
        + rows * install.disk.file_overhead()
        + folders * install.disk.grain().bytes)
}

/// The release's own, and the folders that old files keep while they are judged.
fn new_folders_and_links(build: &Build, scan: &Scan) -> usize {
    let new =
        build.entries().iter().filter(|it| !matches!(it.kind, Kind::File { .. }) && !scan.has(it));
    let taken =
        scan.installed.keys().filter(|path| build.find(path).is_none_or(|it| !scan.has(it)));
    new.count() + BTreeSet::from_iter(taken.flat_map(|path| folders_above(path))).len()
}

/// What the steps write, in the stage and in place, less what they write over. A file that is rewritten may have holes.
fn growth_by_writes(plan: &Plan, scan: &Scan) -> Result<[u64; 2], Error> {
    let (disk, mut written, mut growth) = (scan.disk, BTreeMap::<u32, u64>::new(), [0; 2]);
    for write in plan.steps.iter().flat_map(|step| &step.writes) {
        *written.entry(write.to.file).or_default() += u64::from(write.to.len);
    }
    for (number, bytes) in written {
        let file = &plan.files[number as usize];
        let held = match scan.staged_file(&file.path) {
            _ if !file.is_staged => bytes_owned(disk, &disk.listed(&file.path))?,
            Some(_) => bytes_owned(disk, &disk.staged(&file.path))?,
            None => 0,
        };
        growth[usize::from(!file.is_staged)] += bytes.min(file.len.saturating_sub(held));
    }
    Ok(growth)
}

/// Writing to a block that a backup or a snapshot shares takes a new one, as writing to a hole does.
fn bytes_owned(disk: &Disk, path: &Path) -> Result<u64, Error> {
    let file = reading::open(path).to("read", path)?;
    let shared = file.map_or(0, |file| (disk.bytes_shared)(&file));
    Ok(reading::bytes_held(path)?.saturating_sub(shared))
}

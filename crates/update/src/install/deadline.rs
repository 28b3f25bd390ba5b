//! How much of a deadline an update needs for itself, so that its download can end in time.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::disk::{Disk, TRIAL, split_name};
use super::early_check::EarlyCheck;
use super::plan::Plan;
use super::scan::Scan;
use crate::Error;

/// What a disk is taken to read or write until it has been timed.
const DISK_BYTES_PER_S: f64 = 1e8;

/// What it takes a slow disk to sync a file, however small.
const SYNC_TIME: Duration = Duration::from_millis(15);

/// For so many new files and their folders it is worth finding out how quick this disk is.
const FILES_WORTH_TIMING: usize = 200;

/// The middle one of so many trials counts, and a file is given half as long again.
const TRIALS: usize = 5;

/// What it takes to make, hash and move a file, apart from its bytes and its sync.
const FILE_TIME: Duration = Duration::from_millis(1);

/// The second check reads what the first did, on a machine that may be busier by then.
const CHECK_SLOWDOWN: f64 = 1.25;

/// During a download the syncs are timed again after so many times as long as that took, and after at least the second figure.
const RETIMING_PAUSE: (u32, Duration) = (20, Duration::from_secs(5));

/// What must follow the download of one plan.
pub(super) struct Estimate {
    /// The second check, by the first.
    check: Duration,
    /// The bytes that steps write, and those of them that go to files which are rewritten in place.
    written: u64,
    rewritten: u64,
    syncs: usize,
    /// What a sync took at the plan, and what one has lately taken.
    timed_sync: Option<(Duration, Duration)>,
    retime_at: Instant,
}

impl Estimate {
    pub(super) fn new(plan: &Plan, scan: &Scan) -> Self {
        let found = scan.installed.values().chain(scan.staged.values());
        let found_bytes = found.filter_map(|found| found.as_file()).map(|file| file.len).sum();
        let check = scan.took.unwrap_or(on_disk(found_bytes)).mul_f64(CHECK_SLOWDOWN);
        let new_files = plan.files.iter().filter(|file| file.is_staged);
        let syncs = count_syncs(new_files.map(|it| (&*it.path, scan.file(&it.path).is_some())));
        let writes = || plan.steps.iter().flat_map(|step| &step.writes).map(|write| write.to);
        let written = writes().map(|it| u64::from(it.len)).sum();
        let rewritten = writes().filter(|it| plan.in_place.contains(&it.file));
        let rewritten = rewritten.map(|it| u64::from(it.len)).sum();
        Self { check, written, rewritten, ..Self::for_syncs(syncs, scan.disk) }
    }

    fn for_syncs(syncs: usize, disk: &Disk) -> Self {
        let trials = (syncs >= FILES_WORTH_TIMING).then(|| time_syncs(disk).ok()).flatten();
        let timed_sync = trials.map(|it| (it[TRIALS / 2], Duration::ZERO));
        let retime_at = Instant::now() + RETIMING_PAUSE.1;
        Self { check: Duration::ZERO, written: 0, rewritten: 0, syncs, timed_sync, retime_at }
    }

    pub(super) fn has_timed_syncs(&self) -> bool {
        self.timed_sync.is_some()
    }

    /// The quickest trial counts, since the download's own writes hold up the others, and will have ended by the commit.
    pub(super) fn time_syncs_again(&mut self, disk: &Disk) {
        let began = Instant::now();
        if let Some((_, lately)) = self.timed_sync.as_mut().filter(|_| began >= self.retime_at) {
            *lately = time_syncs(disk).map_or(*lately, |trials| trials[0]);
            self.retime_at =
                Instant::now() + (began.elapsed() * RETIMING_PAUSE.0).max(RETIMING_PAUSE.1);
        }
    }

    /// Once the `check` has timed the disk, that speed counts, and the bytes that are `held_up` are all that is left to make.
    /// Until then, at worst all the new bytes are still to be made, and the second check and the commit read those too.
    pub(super) fn by_now(&self, check: Option<&EarlyCheck>, held_up: u64) -> Duration {
        let by_the_check = check.and_then(|check| {
            // A step reads what it writes. What no watch covers is read by the check, and again after its rename.
            let bytes = 2 * (held_up + check.unwatched_bytes) + 3 * self.rewritten;
            check.times(bytes).map(|(reading, hashing)| (reading + hashing).mul_f64(CHECK_SLOWDOWN))
        });
        let sync = self.timed_sync.map_or(SYNC_TIME, |it| it.0.max(it.1) * 3 / 2 + FILE_TIME);
        sync.mul_f64(self.syncs as f64)
            + by_the_check.unwrap_or(self.check + 3 * on_disk(self.written))
    }
}

/// One for each new file, which may replace an old one, and one for each folder that they go to. A
/// folder with old files has a twin in which those are judged.
fn count_syncs<'a>(files: impl Iterator<Item = (&'a str, bool)>) -> usize {
    let (mut count, mut folders, mut twins) = (0, BTreeSet::new(), BTreeSet::new());
    for (path, replaces) in files {
        let folder = split_name(path).0;
        count += 1;
        folders.insert(folder);
        twins.extend(replaces.then_some(folder));
    }
    count + folders.len() + twins.len()
}

/// The quickest first.
fn time_syncs(disk: &Disk) -> Result<Vec<Duration>, Error> {
    let (trial, mut times) = (disk.own(TRIAL), Vec::new());
    for _ in 0..TRIALS {
        disk.remove(&trial)?;
        disk.write((&disk.open(&trial, 1)?, &trial), 0, &[1])?;
        let began = Instant::now();
        disk.sync(&trial)?;
        times.push(began.elapsed());
    }
    disk.remove(&trial)?;
    times.sort();
    Ok(times)
}

fn on_disk(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / DISK_BYTES_PER_S)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;
    use crate::install::disk::Change;

    /// A disk whose syncs take as many milliseconds as the number says.
    fn slowed_disk(folder: &std::path::Path, millis: u64) -> (Disk, Arc<AtomicU64>) {
        let (mut disk, millis) = (Disk::new(folder).unwrap(), Arc::new(AtomicU64::new(millis)));
        std::fs::create_dir_all(disk.stage()).unwrap();
        let told = millis.clone();
        disk.gate = Some(Box::new(move |change, _| {
            let millis = if change == Change::Sync { told.load(Ordering::SeqCst) } else { 0 };
            std::thread::sleep(Duration::from_millis(millis));
            Ok(())
        }));
        (disk, millis)
    }

    #[test]
    fn there_is_time_to_sync_each_small_file_on_a_hard_disk() {
        let folder = tempfile::tempdir().unwrap();
        let timed = Estimate::for_syncs(3000, &slowed_disk(folder.path(), 10).0);
        for estimate in [Estimate { timed_sync: None, ..timed }, timed] {
            assert!(estimate.by_now(None, 0) >= 3000 * Duration::from_millis(10));
        }
    }

    #[test]
    fn there_is_time_for_the_syncs_though_the_disk_was_quicker_at_the_plan() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, millis) = slowed_disk(folder.path(), 0);
        let timed_sync = Some((SYNC_TIME / 10, Duration::ZERO));
        let mut estimate =
            Estimate { timed_sync, retime_at: Instant::now(), ..Estimate::for_syncs(3000, &disk) };
        millis.store(SYNC_TIME.as_millis() as u64, Ordering::SeqCst);
        estimate.time_syncs_again(&disk);
        assert!(estimate.by_now(None, 0) >= 3000 * SYNC_TIME);
    }

    #[test]
    fn the_folders_of_new_files_are_synced_too() {
        let files = [("a/1", true), ("a/2", true), ("b/1", true), ("c/1", false)];
        assert_eq!(count_syncs(files.into_iter()), 4 + 3 + 2);
    }

    /// The swarm needs 12 s of a deadline of 60.
    #[test]
    fn many_small_files_leave_the_swarm_its_time_on_a_quick_disk() {
        let (check, retime_at) = (Duration::ZERO, Instant::now());
        let timed_sync = Some((Duration::from_millis(2), Duration::ZERO));
        let estimate = Estimate {
            check,
            written: 20_000_000,
            rewritten: 0,
            syncs: 5000,
            timed_sync,
            retime_at,
        };
        assert!(estimate.by_now(None, 0) <= Duration::from_secs(60 - 12));
    }
}

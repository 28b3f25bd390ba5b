//! How much of a deadline an update needs for itself, so that its download can end in time.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::disk::Disk;
use super::plan::Plan;
use super::survey::Survey;
use crate::Error;

/// What a slow disk reads or writes.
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

/// At worst all the new bytes are still to be made, and the second check and the commit read those too.
pub(super) fn time_after_download(plan: &Plan, survey: &Survey, disk: &Disk) -> Duration {
    let found = survey.installed.values().chain(survey.staged.values());
    let found_bytes = found.filter_map(|found| found.as_file()).map(|file| file.len).sum();
    let check = survey.took.unwrap_or(on_disk(found_bytes)).mul_f64(CHECK_SLOWDOWN);
    let new_files = plan.files.iter().filter(|file| file.is_staged);
    let syncs = count_syncs(new_files.map(|it| (&*it.path, survey.file(&it.path).is_some())));
    let timed = (syncs >= FILES_WORTH_TIMING).then(|| time_a_sync(disk).ok()).flatten();
    check + making(syncs, timed, plan.steps.iter().map(|step| step.written_bytes()).sum())
}

/// One for each new file, which may replace an old one, and one for each folder that they go to. A
/// folder with old files has a twin in which those are judged.
fn count_syncs<'a>(files: impl Iterator<Item = (&'a str, bool)>) -> usize {
    let (mut count, mut folders, mut twins) = (0, BTreeSet::new(), BTreeSet::new());
    for (path, replaces) in files {
        let folder = path.rsplit_once('/').map_or("", |it| it.0);
        count += 1;
        folders.insert(folder);
        twins.extend(replaces.then_some(folder));
    }
    count + folders.len() + twins.len()
}

fn time_a_sync(disk: &Disk) -> Result<Duration, Error> {
    let (trial, mut times) = (disk.own(super::obstacles::TRIAL), Vec::new());
    for _ in 0..TRIALS {
        disk.remove(&trial)?;
        disk.write((&disk.open(&trial, 1)?, &trial), 0, &[1])?;
        let began = Instant::now();
        disk.sync(&trial)?;
        times.push(began.elapsed());
    }
    disk.remove(&trial)?;
    times.sort();
    Ok(times[TRIALS / 2])
}

fn making(syncs: usize, timed_sync: Option<Duration>, bytes: u64) -> Duration {
    timed_sync.map_or(SYNC_TIME, |sync| sync * 3 / 2 + FILE_TIME).mul_f64(syncs as f64)
        + 3 * on_disk(bytes)
}

fn on_disk(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / DISK_BYTES_PER_S)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::install::disk::Change;

    #[test]
    fn there_is_time_to_sync_each_small_file_on_a_hard_disk() {
        let (folder, sync) = (tempfile::tempdir().unwrap(), Duration::from_millis(10));
        let mut disk = Disk::new(folder.path()).unwrap();
        std::fs::create_dir_all(disk.stage()).unwrap();
        disk.gate = Some(Box::new(move |change, _| {
            std::thread::sleep(if change == Change::Sync { sync } else { Duration::ZERO });
            Ok(())
        }));
        for timed in [None, Some(time_a_sync(&disk).unwrap())] {
            assert!(making(3000, timed, 3000) >= 3000 * sync);
        }
    }

    /// See journal/bugs/a-disk-that-slows-down-misses-the-deadline.md.
    #[test]
    #[should_panic(expected = "known issue: too little time is left")]
    fn there_is_time_for_the_syncs_though_the_disk_was_quicker_at_the_plan() {
        let left = making(3000, Some(SYNC_TIME / 10), 3000);
        assert!(left >= 3000 * SYNC_TIME, "known issue: too little time is left");
    }

    #[test]
    fn the_folders_of_new_files_are_synced_too() {
        let files = [("a/1", true), ("a/2", true), ("b/1", true), ("c/1", false)];
        assert_eq!(count_syncs(files.into_iter()), 4 + 3 + 2);
    }

    /// The swarm needs 12 s of a deadline of 60.
    #[test]
    fn many_small_files_leave_the_swarm_its_time_on_a_quick_disk() {
        let own = making(5000, Some(Duration::from_millis(2)), 20_000_000);
        assert!(own <= Duration::from_secs(60 - 12));
    }
}

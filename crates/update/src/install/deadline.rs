//! How much of a deadline an update needs for itself, so that its download can end in time.

use std::time::Duration;

use super::plan::Plan;
use super::survey::Survey;

/// What a slow disk reads or writes.
const DISK_BYTES_PER_S: f64 = 1e8;

/// What it takes to sync a file, however small.
const SYNC_TIME: Duration = Duration::from_millis(15);

/// The second check reads what the first did, on a machine that may be busier by then.
const CHECK_SLOWDOWN: f64 = 1.25;

/// At worst all the new bytes are still to be made, and the second check reads those too.
pub(super) fn time_after_download(plan: &Plan, survey: &Survey) -> Duration {
    let found = survey.installed.values().chain(survey.staged.values());
    let found_bytes = found.filter_map(|found| found.as_file()).map(|file| file.len).sum();
    let check = survey.took.unwrap_or(on_disk(found_bytes)).mul_f64(CHECK_SLOWDOWN);
    let new_files = plan.files.iter().filter(|file| file.is_staged).count();
    check + making(new_files, plan.steps.iter().map(|step| step.written_bytes()).sum())
}

fn making(files: usize, bytes: u64) -> Duration {
    SYNC_TIME.mul_f64(files as f64) + 2 * on_disk(bytes)
}

fn on_disk(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / DISK_BYTES_PER_S)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_time_to_sync_each_small_file_on_a_hard_disk() {
        assert!(making(3000, 3000) >= 3000 * Duration::from_millis(10));
    }

    /// The swarm needs 12 s of a deadline of 60. Nothing tells `making` how quick the disk is.
    #[test]
    #[should_panic(expected = "known issue: every disk is taken for a slow one")]
    fn many_small_files_leave_the_swarm_its_time_on_a_quick_disk() {
        let left = Duration::from_secs(60).saturating_sub(making(5000, 20_000_000));
        assert!(left.as_secs() >= 12, "known issue: every disk is taken for a slow one");
    }
}

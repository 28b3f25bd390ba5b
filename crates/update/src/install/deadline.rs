//! How much of a deadline an update needs for itself, so that its download can end in time.

use std::time::Duration;

use super::plan::Plan;
use super::survey::Survey;

/// What a slow disk reads or writes.
const DISK_BYTES_PER_S: f64 = 1e8;

/// The second check reads what the first did, on a machine that may be busier by then.
const CHECK_SLOWDOWN: f64 = 1.25;

/// At worst all the new bytes are still to be made, and the second check reads those too.
pub(super) fn time_after_download(plan: &Plan, survey: &Survey) -> Duration {
    let on_disk = |bytes: u64| Duration::from_secs_f64(bytes as f64 / DISK_BYTES_PER_S);
    let found = survey.installed.values().chain(survey.staged.values());
    let found_bytes = found.filter_map(|found| found.as_file()).map(|file| file.len).sum();
    let check = survey.took.unwrap_or(on_disk(found_bytes)).mul_f64(CHECK_SLOWDOWN);
    check + 2 * on_disk(plan.steps.iter().map(|step| step.written_bytes()).sum())
}

//! Steering a job. No call waits, and each does nothing to a job that is NULL or has ended.
//!
//! C's pointer to a job is an `Option<&Job>` here, so it must not have been freed.

use patchswarm_runtime::Controls;

use crate::bugs;
use crate::job::Job;
use crate::options::{goal, limits, unless_zero};

/// Fetches and serves no more blocks. Links stay up, so that resuming is quick.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_pause(job: Option<&Job>) {
    steer(job, Controls::pause);
}

/// Undoes `patchswarm_pause`.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_resume(job: Option<&Job>) {
    steer(job, Controls::resume);
}

/// Replaces both limits on the rate. 0 lifts one, and one below 32,000 counts as that.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_set_limits(
    job: Option<&Job>,
    up_bits_per_s: u64,
    down_bits_per_s: u64,
) {
    steer(job, |it| {
        it.set_limits(limits(up_bits_per_s, down_bits_per_s)).expect("they are clamped")
    });
}

/// Turns playing mode on or off. In it the job spares the line, so that a game's ping stays low.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_set_playing(job: Option<&Job>, playing: bool) {
    steer(job, |it| it.set_playing(playing));
}

/// Lets an update that lingers install what its channel gives now. Call it when the game is not running. The job then
/// tells of a save once more, and lingers on.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_install(job: Option<&Job>) {
    steer(job, |it| it.install());
}

/// Stops serving blocks to others, or starts again. The download goes on.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_set_uploading(job: Option<&Job>, uploading: bool) {
    steer(job, |it| it.set_uploading(uploading));
}

/// Replaces the most that the job may send for this patch, in all its runs. 0 lifts that.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_set_upload_budget(job: Option<&Job>, bytes: u64) {
    steer(job, |it| it.set_upload_budget(unless_zero(bytes)));
}

/// Has the studio's servers send only what other players fall short of this deadline, which counts from now,
/// or of this rate. 0 leaves either out.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_set_goal(job: Option<&Job>, deadline_s: u64, least_bits_per_s: u64) {
    steer(job, |it| it.set_goal(goal(deadline_s, least_bits_per_s)).expect("it is clamped"));
}

/// Lets an update change the game with no word that the release still stands. Call it when the player
/// has chosen that risk after `UNCONFIRMED`, or at the start. It cannot be undone.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_go_on_unconfirmed(job: Option<&Job>) {
    steer(job, Controls::go_on_unconfirmed);
}

/// Ends the job, which then sends its last event. The next start resumes.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_stop(job: Option<&Job>) {
    steer(job, Controls::stop);
}

/// Ends the job, and deletes an unfinished download. What is saved stays.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_cancel(job: Option<&Job>) {
    steer(job, Controls::cancel);
}

fn steer(job: Option<&Job>, steer: impl FnOnce(&Controls)) {
    bugs::catch(|| job.map(|job| job.controls(steer)));
}

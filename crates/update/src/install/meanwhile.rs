//! What an update does beside its steps: it checks the new build early, and keeps its estimate for a deadline true.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, Scope, Thread};
use std::time::{Duration, Instant};

use super::appliers::Queue;
use super::deadline::Estimate;
use super::disk::Disk;
use super::early_check::{EarlyCheck, Unwritten};
use super::pace::Pace;
use super::plan::Plan;
use super::step::Step;

/// How often the end of the download is forecast.
const TICK: Duration = Duration::from_secs(1);

/// What the steps have left to make.
#[derive(Default)]
pub(super) struct Unmade {
    /// The bytes of those that have a segment, which are made as fast as the download comes.
    from_segments: AtomicU64,
    /// The bytes of those that wait for no download, but for the disk or for each other.
    held_up: AtomicU64,
    is_over: AtomicBool,
}

/// Dropping it ends the thread, after its present read.
pub(super) struct Meanwhile<'a> {
    unmade: &'a Unmade,
    plan: &'a Plan,
    check: Option<(&'a EarlyCheck<'a>, Unwritten)>,
    counted_at: Instant,
    thread: Option<Thread>,
}

impl<'a> Meanwhile<'a> {
    /// If the system refuses a thread, the plan's estimate stands and the scan reads everything.
    pub(super) fn start<'s>(
        scope: &'s Scope<'s, '_>,
        (disk, pace): (&'a Disk, &'a Pace),
        (mut estimate, check): (Estimate, Option<&'a EarlyCheck<'a>>),
        (plan, steps): (&'a Plan, &[&Step]),
        unmade: &'a Unmade,
    ) -> Self
    where
        'a: 's,
    {
        let is_needed = check.is_some() || estimate.has_timed_syncs();
        unmade
            .from_segments
            .store(steps.iter().map(|it| bytes_from_a_segment(it)).sum(), Ordering::Relaxed);
        let awaiting = check.map(|check| (check, check.await_steps(plan, steps)));
        let work = move || {
            let is_over = || unmade.is_over.load(Ordering::SeqCst);
            while !is_over() {
                let next_tick = Instant::now() + TICK;
                if !pace.controls.is_paused() {
                    if let Some(check) = check {
                        let missing = unmade.from_segments.load(Ordering::Relaxed);
                        check.reads.with(|hashes, now| hashes.note_progress(now, missing));
                        check.read_due(&|| is_over() || Instant::now() >= next_tick);
                    }
                    estimate.time_syncs_again(disk);
                    let held_up = unmade.held_up.load(Ordering::Relaxed);
                    pace.controls.leave_time_after_download(estimate.by_now(check, held_up));
                }
                thread::park_timeout(next_tick.saturating_duration_since(Instant::now()));
            }
        };
        let spawn = || thread::Builder::new().name("check".into()).spawn_scoped(scope, work).ok();
        let thread = is_needed.then(spawn).flatten().map(|it| it.thread().clone());
        Self { unmade, plan, check: awaiting, counted_at: Instant::now(), thread }
    }

    pub(super) fn note_end(&mut self, step: &Step, queue: &Queue) {
        let Some((check, unwritten)) = &mut self.check else { return };
        check.note_end(self.plan, step, unwritten);
        self.unmade.from_segments.fetch_sub(bytes_from_a_segment(step), Ordering::Relaxed);
        if self.counted_at.elapsed() >= TICK {
            self.unmade.held_up.store(queue.bytes_held_up(), Ordering::Relaxed);
            self.counted_at = Instant::now();
        }
    }
}

fn bytes_from_a_segment(step: &Step) -> u64 {
    step.body.as_ref().map_or(0, |_| step.written_bytes())
}

impl Drop for Meanwhile<'_> {
    fn drop(&mut self) {
        self.unmade.is_over.store(true, Ordering::SeqCst);
        self.thread.iter().for_each(Thread::unpark);
    }
}

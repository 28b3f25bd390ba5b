//! Runs steps on several threads, within a bound on their memory.

use std::num::NonZero;
use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, Scope};
use std::time::Duration;

use super::disk::Disk;
use super::plan::Plan;
use super::step::{Buffers, Files, Step};
use crate::Error;

/// One thread makes 0.6 GB/s from compressed segments, so these are ahead of most disks.
const THREADS_MAX: usize = 8;

/// Less than this is made sooner than threads are started.
const THREADED_BYTES_MIN: u64 = 4 << 20;

/// An applier's number, its step, its buffers, and whether the step came out right.
type Ended<'a> = (usize, &'a Step, Buffers, thread::Result<Result<bool, Error>>);

/// Dropping it ends the threads, each after its present step.
pub(super) struct Appliers<'a> {
    plan: &'a Plan,
    /// None for a small plan, or if the system refuses them.
    threads: Vec<Sender<(&'a Step, Buffers)>>,
    /// For the steps that the caller's thread then runs.
    files: Files<'a>,
    /// The last to have worked is used first, so that the others never take memory on a slow line.
    idle: Vec<(usize, Buffers)>,
    busy: u64,
    step_memory: u64,
    tell: Sender<Ended<'a>>,
    ended: Receiver<Ended<'a>>,
}

impl<'a> Appliers<'a> {
    pub(super) fn start<'s>(scope: &'s Scope<'s, '_>, disk: &'a Disk, plan: &'a Plan) -> Self
    where
        'a: 's,
    {
        let (tell, ended) = mpsc::channel();
        let count = match plan.steps.iter().map(Step::written_bytes).sum::<u64>() {
            ..THREADED_BYTES_MIN => 0,
            _ => thread::available_parallelism().map_or(1, NonZero::get).min(THREADS_MAX),
        };
        let spawn = |number| {
            let ((give, given), tell) = (mpsc::channel(), tell.clone());
            let work = move || {
                let mut files = Files::new(disk, &plan.files);
                for (step, mut buffers) in given {
                    let apply = AssertUnwindSafe(|| apply(plan, step, &mut buffers, &mut files));
                    let outcome = panic::catch_unwind(apply);
                    tell.send((number, step, buffers, outcome)).ok();
                }
            };
            thread::Builder::new().name("apply".into()).spawn_scoped(scope, work).ok()?;
            Some(give)
        };
        let threads: Vec<_> = (0..count).map_while(spawn).collect();
        let idle = (0..threads.len().max(1)).map(|number| (number, Buffers::default())).collect();
        let step_memory = plan.steps.iter().map(Step::memory).max().unwrap_or(0);
        let files = Files::new(disk, &plan.files);
        Self { plan, threads, files, idle, busy: 0, step_memory, tell, ended }
    }

    pub(super) fn are_idle(&self) -> bool {
        self.busy == 0
    }

    /// Whether one more step may begin. One always may, whatever it takes.
    pub(super) fn have_room(&self, memory: u64) -> bool {
        self.are_idle() || (!self.idle.is_empty() && (self.busy + 1) * self.step_memory <= memory)
    }

    /// There must be room. `read_body` fills a buffer with the step's segment.
    pub(super) fn begin(
        &mut self,
        step: &'a Step,
        read_body: impl FnOnce(&mut Vec<u8>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (number, mut buffers) = self.idle.pop().expect("there is room");
        read_body(&mut buffers.body)?;
        self.busy += 1;
        if let Some(thread) = self.threads.get(number) {
            thread.send((step, buffers)).ok();
        } else {
            let outcome = apply(self.plan, step, &mut buffers, &mut self.files);
            self.tell.send((number, step, buffers, Ok(outcome))).ok();
        }
        Ok(())
    }

    /// A step that ends within `wait`, and whether it came out right.
    pub(super) fn next_ended(&mut self, wait: Duration) -> Result<Option<(&'a Step, bool)>, Error> {
        let ended = (!self.are_idle()).then(|| self.ended.recv_timeout(wait).ok()).flatten();
        let Some((number, step, buffers, outcome)) = ended else { return Ok(None) };
        self.idle.push((number, buffers));
        self.busy -= 1;
        outcome.unwrap_or_else(|it| panic::resume_unwind(it)).map(|is_right| Some((step, is_right)))
    }
}

fn apply(
    plan: &Plan,
    step: &Step,
    buffers: &mut Buffers,
    files: &mut Files,
) -> Result<bool, Error> {
    let Some(made) = step.make(buffers, |span, bytes| files.read(span, bytes).map(drop))? else {
        return Ok(false);
    };
    let staged = step.writes.iter().filter(|write| !plan.in_place.contains(&write.to.file));
    files.write_through(&Vec::from_iter(staged), made).map(|()| true)
}

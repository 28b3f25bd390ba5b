//! Runs steps as they become ready, on several threads and within a bound on their memory.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZero;
use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, Scope};
use std::time::Duration;

use patchswarm_trust::Layout;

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
                    let apply =
                        AssertUnwindSafe(|| files.apply(step, &mut buffers, &plan.in_place));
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
            let outcome = self.files.apply(step, &mut buffers, &self.plan.in_place);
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

/// Which steps can run: those whose generations have come, once the rounds before theirs have ended.
pub(super) struct Queue<'a> {
    /// In the order of their rounds.
    steps: &'a [&'a Step],
    /// For each step, how many things it still waits for.
    awaited: Vec<usize>,
    /// The steps that wait for each generation.
    waiting: BTreeMap<u32, Vec<usize>>,
    ready: VecDeque<&'a Step>,
    ended: usize,
}

impl<'a> Queue<'a> {
    pub(super) fn new(steps: &'a [&'a Step], layout: &Layout) -> Self {
        let (mut awaited, mut waiting) = (vec![1; steps.len()], BTreeMap::<_, Vec<_>>::new());
        for (number, step) in steps.iter().enumerate() {
            for generation in step.generations(layout) {
                waiting.entry(generation).or_default().push(number);
                awaited[number] += 1;
            }
        }
        let mut queue = Self { steps, awaited, waiting, ready: VecDeque::new(), ended: 0 };
        queue.begin_round();
        queue
    }

    pub(super) fn generations_to_come(&self) -> Vec<u32> {
        self.waiting.keys().copied().collect()
    }

    pub(super) fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The bytes of the steps that are ready, and of those that an earlier round holds up.
    pub(super) fn bytes_held_up(&self) -> u64 {
        let round = self.steps.get(self.ended).map_or(0, |it| it.round);
        let later = &self.steps[self.steps.partition_point(|it| it.round <= round)..];
        self.ready.iter().chain(later).map(|step| step.written_bytes()).sum()
    }

    pub(super) fn next_ready(&mut self) -> Option<&'a Step> {
        self.ready.pop_front()
    }

    pub(super) fn note_arrival(&mut self, generation: u32) {
        self.waiting.remove(&generation).into_iter().flatten().for_each(|it| self.count_down(it));
    }

    pub(super) fn note_end(&mut self, step: &Step) {
        self.ended += 1;
        if self.steps.get(self.ended).is_some_and(|next| next.round > step.round) {
            self.begin_round();
        }
    }

    fn begin_round(&mut self) {
        let round = self.steps[self.ended..].chunk_by(|a, b| a.round == b.round).next();
        (0..round.map_or(0, <[_]>::len)).for_each(|place| self.count_down(self.ended + place));
    }

    fn count_down(&mut self, number: usize) {
        self.awaited[number] -= 1;
        self.ready.extend((self.awaited[number] == 0).then_some(self.steps[number]));
    }
}

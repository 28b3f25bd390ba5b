//! A process's worker threads: jobs queue by priority, take time, and end out of order.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use patchswarm_protocol::store::{Home, Job, Outcome, Scratch, Store};
use patchswarm_trust::Catalogue;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::drive::Drive;
use super::processor::{Processor, cost, with_signatures};
use crate::file::File;
use crate::launch::Launch;
use crate::time::{Agenda, MICROSECOND, MILLISECOND, Nanos};

const THREADS: usize = 4;
/// How long a thread may take to wake, and again to sign or verify.
const LATENCY: std::ops::Range<Nanos> = 20 * MICROSECOND..120 * MICROSECOND;
/// Between the hash's speed and that of the coding kernels.
const BYTES_PER_NANOSECOND: u64 = 8;
/// Under stress, one job in this many meets a slow disk or a busy machine.
const STALL_ONE_IN: u32 = 200;
const STALL_MAX: Nanos = 40 * MILLISECOND;

thread_local! {
    /// A job leaves nothing in it for the next, so all hosts can share it.
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

pub(super) struct Workers {
    store: Store,
    file: Arc<File>,
    drive: Option<Arc<Drive>>,
    /// By priority, then in order of arrival.
    waiting: BTreeMap<(u8, u64), Box<Job>>,
    submitted: u64,
    idle: usize,
    agenda: Agenda<Stage>,
    byte_factor: u64,
    stress: bool,
    rng: ChaCha8Rng,
}

/// A job touches the disk at one instant, some time after it is taken and before it is answered.
enum Stage {
    Run(Box<Job>),
    Answer(Outcome),
}

impl Workers {
    pub(super) fn new(
        store: Store,
        (file, drive): (Arc<File>, Option<Arc<Drive>>),
        launch: &Launch,
        rng: ChaCha8Rng,
    ) -> Self {
        Self {
            store,
            file,
            drive,
            waiting: BTreeMap::new(),
            submitted: 0,
            idle: THREADS,
            agenda: Agenda::new(),
            byte_factor: launch.scale.factor(),
            stress: launch.options.stress,
            rng,
        }
    }

    pub(super) fn submit(&mut self, job: Job, now: Nanos) {
        self.submitted += 1;
        self.waiting.insert((job.priority(), self.submitted), Box::new(job));
        self.dispatch(now);
    }

    pub(super) fn next_at(&self) -> Nanos {
        self.agenda.next_at()
    }

    /// Takes one job a stage further.
    pub(super) fn step(&mut self, processor: &mut Processor, now: Nanos) -> Option<Outcome> {
        match self.agenda.pop()?.1 {
            Stage::Run(job) => {
                self.file.take_traffic();
                let (outcome, signatures) =
                    with_signatures(|| SCRATCH.with_borrow_mut(|it| self.store.run(*job, it)));
                let bytes = self.file.take_traffic() as u64;
                let work = signatures + bytes * self.byte_factor * cost::JOB_KILOBYTE / 1000;
                processor.busy_workers += 1;
                let time = processor.charge_worker(work, now).unwrap_or(self.time_for(bytes));
                let read_at = self.drive.as_ref().map_or(now, |drive| drive.charge(now));
                let at = read_at + time + self.latency();
                self.agenda.add(at, Stage::Answer(outcome.expect("memory does not fail")));
                None
            }
            Stage::Answer(outcome) => {
                self.idle += 1;
                processor.busy_workers -= 1;
                self.dispatch(now);
                Some(outcome)
            }
        }
    }

    /// How long a thread takes over the real bytes that these stand for.
    pub(super) fn time_for(&self, bytes: u64) -> Nanos {
        bytes * self.byte_factor / BYTES_PER_NANOSECOND
    }

    /// Every job from now on finds each object in one of these homes.
    pub(super) fn move_to(&mut self, catalogue: &Catalogue, homes: &[Home]) {
        self.store = self.store.holding(catalogue, homes);
    }

    /// Those of these generations that do not match the manifest right now. The save has paid for reading them.
    pub(super) fn damaged(&mut self, generations: impl Iterator<Item = u32>) -> Vec<u32> {
        let is_damaged = |&generation: &u32| {
            !SCRATCH
                .with_borrow_mut(|it| self.store.is_intact(generation, it))
                .expect("memory does not fail")
        };
        let find = move || generations.filter(is_damaged).collect();
        match &self.drive {
            Some(drive) => drive.unseen(find),
            None => find(),
        }
    }

    fn dispatch(&mut self, now: Nanos) {
        if self.idle > 0
            && let Some((_, job)) = self.waiting.pop_first()
        {
            self.idle -= 1;
            let at = now + self.latency();
            self.agenda.add(at, Stage::Run(job));
        }
    }

    fn latency(&mut self) -> Nanos {
        let stalls = self.stress && self.rng.random_ratio(1, STALL_ONE_IN);
        self.rng.random_range(if stalls { 0..STALL_MAX } else { LATENCY })
    }
}

//! The threads that run the protocol's jobs: the most urgent first, and equals in order.

use std::collections::BTreeMap;
use std::io;
use std::iter::repeat_n;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle, ScopedJoinHandle};

use patchswarm_protocol::Role;
use patchswarm_protocol::store::{Job, Outcome, Scratch, Store};
use tokio::sync::mpsc;

use crate::platform;

/// Tagging or mixing can keep all of a source's cores busy, and stamps and packets cannot wait for
/// one. At this many steps of `nice` a worker gets a fifth as much as the loop or the network.
const SOURCE_WORKERS_YIELD: i32 = 7;

/// With two writers, decoding does not hold up arriving blocks. Four keep up with the network's thread.
const WRITERS: (usize, usize) = (2, 4);

/// A player has one reader. A seeder's one loop cannot keep more than these busy, and an origin needs fewer.
const READERS_MAX: (usize, usize) = (24, 8);

/// A worker that is taking in a block is left so many more, since waking another would cost about as much as each.
const BRIEF_JOBS_EACH: usize = 8;

/// Each decoding holds a generation in memory. So another begins beside it only once so many blocks have arrived
/// meanwhile, which takes a line that is half as fast as a core.
const ARRIVALS_BEHIND: usize = 16;

/// Jobs that write have threads of their own. A write can wait seconds for a busy disk, and
/// uploads and verdicts, which are served from the cache, must not wait with it.
///
/// No queue needs a limit of its own: the protocol bounds its unanswered jobs.
pub(crate) struct Workers {
    readers: Arc<Shared>,
    writers: Arc<Shared>,
    /// A job's panic comes here too, so that the peer dies of it and does not wait for ever.
    outcomes: mpsc::UnboundedReceiver<thread::Result<io::Result<Outcome>>>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    /// By priority, then by number.
    jobs: BTreeMap<(u8, u64), Job>,
    /// Where the jobs that begin from now on are run.
    store: Option<Arc<Store>>,
    submitted: u64,
    sleepers: usize,
    /// How many of the jobs that are running [are brief](Job::is_brief).
    brief: usize,
    closed: bool,
    /// How many more jobs may begin that are not of the first priority. A writer's each hold a whole
    /// generation in memory, and a key releases many at once, so those run one at a time.
    places: usize,
    /// How many of the jobs that are running [decode](Job::decodes).
    decoding: usize,
    /// The blocks that have arrived since the last of those began.
    arrivals: usize,
}

/// What the queue counts of a running job.
#[derive(Clone, Copy, Default)]
struct Running {
    has_place: bool,
    is_brief: bool,
    decodes: bool,
}

impl Workers {
    pub(crate) fn start(store: &Arc<Store>, role: Role) -> io::Result<Self> {
        let reader_count = match role {
            Role::Player => 1,
            Role::Seeder => cores().min(READERS_MAX.0),
            // Linux leaves each busy worker a core, however nice it is, and crowds the loop and the
            // network onto the rest. At a launch's peaks they need three of eight.
            Role::Origin => (cores() - cores() * 3 / 8).min(READERS_MAX.1),
        };
        let (sender, outcomes) = mpsc::unbounded_channel();
        let (readers, writers) = (Shared::new(reader_count), Shared::new(1));
        let writer_count = match role {
            Role::Player => cores().clamp(WRITERS.0, WRITERS.1),
            Role::Seeder | Role::Origin => WRITERS.0,
        };
        let queues =
            repeat_n(readers.clone(), reader_count).chain(repeat_n(writers.clone(), writer_count));
        let mut workers = Self { readers, writers, outcomes, threads: Vec::new() };
        workers.set_store(store);
        for shared in queues {
            let sender = sender.clone();
            let work = move || {
                if role != Role::Player {
                    platform::lower_thread_priority(SOURCE_WORKERS_YIELD);
                }
                let (mut scratch, mut last) = (Scratch::default(), Running::default());
                while let Some((job, store)) = shared.take(&mut last) {
                    let run = AssertUnwindSafe(|| store.run(job, &mut scratch));
                    sender.send(panic::catch_unwind(run)).ok();
                }
            };
            workers.threads.push(thread::Builder::new().name("worker".into()).spawn(work)?);
        }
        Ok(workers)
    }

    pub(crate) fn set_store(&self, store: &Arc<Store>) {
        [&self.readers, &self.writers].iter().for_each(|it| it.lock().store = Some(store.clone()));
    }

    /// Empties `jobs` into the queues.
    pub(crate) fn submit(&self, jobs: &mut Vec<Job>) {
        self.writers.add(jobs.extract_if(.., |job| job.writes()));
        self.readers.add(jobs.drain(..));
    }

    /// Waits for a job to finish. Safe to cancel.
    pub(crate) async fn finished(&mut self) -> io::Result<Outcome> {
        let result = self.outcomes.recv().await.expect("workers run until they are dropped");
        result.unwrap_or_else(|panic| panic::resume_unwind(panic))
    }

    pub(crate) fn try_finished(&mut self) -> Option<io::Result<Outcome>> {
        let result = self.outcomes.try_recv().ok()?;
        Some(result.unwrap_or_else(|panic| panic::resume_unwind(panic)))
    }
}

impl Drop for Workers {
    /// Waits for the jobs that have begun, so that none writes after the peer has ended.
    fn drop(&mut self) {
        for shared in [&self.readers, &self.writers] {
            shared.lock().closed = true;
            shared.changed.notify_all();
        }
        for thread in self.threads.drain(..) {
            thread.join().ok();
        }
    }
}

impl Queue {
    /// The first job that may begin.
    fn next(&self) -> Option<(u8, u64)> {
        let may_decode = self.decoding == 0 || self.arrivals >= ARRIVALS_BEHIND;
        let mut placed =
            self.jobs.iter().take_while(|(_, job)| self.places > 0 || !needs_place(job));
        placed.find(|(_, job)| may_decode || !job.decodes()).map(|(&key, _)| key)
    }

    /// Whether the workers that are awake will soon have done all. Only blocks wait behind a write that stalls.
    fn is_in_hand(&self) -> bool {
        self.jobs.len() <= self.brief * BRIEF_JOBS_EACH && self.jobs.values().all(Job::is_brief)
    }
}

fn needs_place(job: &Job) -> bool {
    job.priority() > 0
}

impl Shared {
    fn new(places: usize) -> Arc<Self> {
        Arc::new(Self {
            queue: Queue { places, ..Queue::default() }.into(),
            changed: Condvar::new(),
        })
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes one lock and makes at most one wake-up.
    fn add(&self, jobs: impl Iterator<Item = Job>) {
        let mut jobs = jobs.peekable();
        if jobs.peek().is_none() {
            return;
        }
        let mut queue = self.lock();
        for job in jobs {
            queue.submitted += 1;
            queue.arrivals += usize::from(job.is_brief());
            let place = (job.priority(), queue.submitted);
            queue.jobs.insert(place, job);
        }
        self.wake_one_if_needed(queue);
    }

    /// Ends the `last` job, which the next then replaces.
    fn take(&self, last: &mut Running) -> Option<(Job, Arc<Store>)> {
        let mut queue = self.lock();
        queue.places += usize::from(last.has_place);
        queue.brief -= usize::from(last.is_brief);
        queue.decoding -= usize::from(last.decodes);
        while !queue.closed {
            if let Some(job) = queue.next().and_then(|key| queue.jobs.remove(&key)) {
                let (is_brief, decodes) = (job.is_brief(), job.decodes());
                *last = Running { has_place: needs_place(&job), is_brief, decodes };
                queue.places -= usize::from(last.has_place);
                queue.brief += usize::from(last.is_brief);
                if decodes {
                    (queue.decoding, queue.arrivals) = (queue.decoding + 1, 0);
                }
                let store = queue.store.clone().expect("it is set before any thread starts");
                self.wake_one_if_needed(queue);
                return Some((job, store));
            }
            queue.sleepers += 1;
            queue = self.changed.wait(queue).unwrap_or_else(PoisonError::into_inner);
            queue.sleepers -= 1;
        }
        None
    }

    /// Each worker that finds more than its own job wakes the next. A notification is a system
    /// call even when nobody waits, hence the count of sleepers.
    fn wake_one_if_needed(&self, queue: MutexGuard<'_, Queue>) {
        let needed = queue.sleepers > 0 && queue.next().is_some() && !queue.is_in_hand();
        drop(queue);
        if needed {
            self.changed.notify_one();
        }
    }
}

pub(crate) fn cores() -> usize {
    // Asking reads several files.
    static CORES: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    *CORES.get_or_init(|| thread::available_parallelism().map_or(1, usize::from))
}

/// A task's result. Its panic becomes ours, and we never wait for a task that we have aborted.
pub(crate) fn joined<T>(result: Result<T, tokio::task::JoinError>) -> T {
    result.unwrap_or_else(|error| panic::resume_unwind(error.into_panic()))
}

/// A thread's result. Its panic becomes ours.
pub(crate) fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| panic::resume_unwind(panic))
}

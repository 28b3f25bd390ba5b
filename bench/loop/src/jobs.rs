//! The patch's file, and the threads that run jobs on it. They never wake the loop.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;

use anyhow::{Result, ensure};
use memmap2::Mmap;
use patchswarm_protocol::store::{Disk, Job, Scratch, Store};
use patchswarm_protocol::{Input, Settings};

#[derive(Clone)]
pub(crate) struct Patch {
    store: Arc<Store>,
    generations: u32,
    size: u64,
    /// Only a download has one.
    output: Option<PathBuf>,
}

struct PatchFile(File, Option<Mmap>);

impl Disk for PatchFile {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let len = self.0.read_at(buffer, offset)?;
        buffer[len..].fill(0);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn try_in_place(&self, offset: u64, len: usize, attempt: &mut dyn FnMut(&[u8]) -> bool) {
        let range = offset as usize..offset as usize + len;
        self.1.as_ref().and_then(|all| all.get(range)).map(attempt);
    }
}

impl Patch {
    pub(crate) fn download(output: PathBuf, settings: &Settings) -> Result<Self> {
        let file = File::create_new(output.with_added_extension("partial"))?;
        Ok(Self::of(PatchFile(file, None), Some(output), settings))
    }

    /// Mapped, as a seeder's popular generations are.
    #[allow(unsafe_code, reason = "a mapping has no safe form")]
    pub(crate) fn source(path: &Path, settings: &Settings) -> Result<Self> {
        let file = File::open(path)?;
        // SAFETY: the benchmark has written the file, and nothing changes it.
        let mapping = unsafe { Mmap::map(&file)? };
        Ok(Self::of(PatchFile(file, Some(mapping)), None, settings))
    }

    fn of(file: PatchFile, output: Option<PathBuf>, settings: &Settings) -> Self {
        let (manifest, identity) = (settings.manifest.clone(), settings.identity.clone());
        let (generations, size) = (manifest.layout().generations(), manifest.layout().size());
        let store = Arc::new(Store::new(manifest, identity, Arc::new(file), &mut rand::rng()));
        Self { store, generations, size, output }
    }

    fn save(&self) -> Result<Input> {
        let (output, mut scratch) =
            (self.output.as_ref().expect("it is a download"), Scratch::default());
        for generation in 0..self.generations {
            ensure!(self.store.is_intact(generation, &mut scratch)?, "{generation} is damaged");
        }
        let partial = output.with_added_extension("partial");
        File::options().write(true).open(&partial)?.set_len(self.size)?;
        std::fs::rename(partial, output)?;
        Ok(Input::SaveEnded { damaged: Vec::new() })
    }
}

pub(crate) struct Jobs {
    patch: Patch,
    /// This wake-up's, for the reader and for the writer. Each is woken once for all of its own.
    new: [Vec<Job>; 2],
    /// A shard has none, and runs its jobs itself.
    workers: Option<[Sender<Vec<Job>>; 2]>,
    scratch: Scratch,
    done: (Sender<Result<Input>>, Receiver<Result<Input>>),
    pub(crate) unanswered: usize,
}

impl Jobs {
    pub(crate) fn start(patch: Patch) -> Self {
        let done = channel();
        let worker = || {
            let ((jobs, queue), store, done) = (channel(), patch.store.clone(), done.0.clone());
            let thread = thread::Builder::new().name("worker".into());
            thread.spawn(move || work(&store, &queue, &done)).expect("a thread can be had");
            jobs
        };
        let workers = patch.output.is_some().then(|| [worker(), worker()]);
        let (new, scratch) = Default::default();
        Self { patch, new, workers, scratch, done, unanswered: 0 }
    }

    pub(crate) fn add(&mut self, job: Job) {
        self.unanswered += 1;
        self.new[usize::from(job.writes())].push(job);
    }

    pub(crate) fn save(&mut self) {
        self.unanswered += 1;
        let (patch, done) = (self.patch.clone(), self.done.0.clone());
        thread::spawn(move || done.send(patch.save()).ok());
    }

    pub(crate) fn submit(&mut self) {
        for (index, new) in self.new.iter_mut().enumerate().filter(|(_, new)| !new.is_empty()) {
            match &self.workers {
                Some(workers) => _ = workers[index].send(std::mem::take(new)),
                None => new.drain(..).for_each(|job| {
                    self.done.0.send(run(&self.patch.store, job, &mut self.scratch)).ok();
                }),
            }
        }
    }

    pub(crate) fn next_done(&mut self) -> Option<Result<Input>> {
        self.done.1.try_recv().ok().inspect(|_| self.unanswered -= 1)
    }
}

fn run(store: &Store, job: Job, scratch: &mut Scratch) -> Result<Input> {
    Ok(Input::Done(store.run(job, scratch)?))
}

/// The most urgent first, and equals in order.
fn work(store: &Store, queue: &Receiver<Vec<Job>>, done: &Sender<Result<Input>>) {
    let (mut waiting, mut scratch, mut numbers) = (BTreeMap::new(), Scratch::default(), 0_u64..);
    loop {
        let first = if waiting.is_empty() { queue.recv().ok() } else { None };
        for job in first.into_iter().chain(queue.try_iter()).flatten() {
            waiting.insert((job.priority(), numbers.next()), job);
        }
        let Some((_, job)) = waiting.pop_first() else { return };
        done.send(run(store, job, &mut scratch)).ok();
    }
}

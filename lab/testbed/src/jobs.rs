//! Slow work, kept off the thread that must be punctual.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use anyhow::Result;
use mio::Waker;
use patchswarm_scenario::PeerIndex;
use patchswarm_scenario::timeline::Event;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::inspect::Inspection;
use crate::net::Network;
use crate::sys;

/// Copies and deletions mostly wait for the disk, which more threads would not speed up.
const DISK_THREADS: usize = 4;

/// Hashing must not take a core from a peer whose wait is being timed.
const HASHING_NICENESS: i32 = 15;

/// A finished job.
pub(crate) struct Done {
    /// When it was meant to happen, and when it had.
    pub(crate) due_us: u64,
    pub(crate) at_us: u64,
    /// Whose disk it worked on; a cut has no peer.
    pub(crate) peer: Option<PeerIndex>,
    pub(crate) outcome: Result<Option<Event>>,
}

pub(crate) struct Jobs {
    disks: ThreadPool,
    /// One thread, so that a heal never overtakes its cut.
    wires: ThreadPool,
    hashing: ThreadPool,
    sender: SyncSender<Done>,
    done: Receiver<Done>,
    waker: Arc<Waker>,
}

impl Jobs {
    /// Each step makes at most one job, so with room for `steps` no sender ever waits.
    pub(crate) fn new(waker: Waker, steps: usize) -> Result<Self> {
        let (sender, done) = sync_channel(steps);
        let nice = |_| sys::set_thread_niceness(HASHING_NICENESS);
        Ok(Self {
            disks: ThreadPoolBuilder::new().num_threads(DISK_THREADS).build()?,
            wires: ThreadPoolBuilder::new().num_threads(1).build()?,
            hashing: ThreadPoolBuilder::new()
                .num_threads(DISK_THREADS)
                .start_handler(nice)
                .build()?,
            sender,
            done,
            waker: Arc::new(waker),
        })
    }

    pub(crate) fn on_disk(
        &self,
        peer: PeerIndex,
        due_us: u64,
        work: impl FnOnce() -> Result<Option<Event>> + Send + 'static,
    ) {
        self.spawn(&self.disks, Some(peer), due_us, work);
    }

    pub(crate) fn set_cut(&self, network: Arc<dyn Network>, cut: usize, active: bool, due_us: u64) {
        self.spawn(&self.wires, None, due_us, move || network.set_cut(cut, active).map(|()| None));
    }

    pub(crate) fn change_port(&self, network: Arc<dyn Network>, peer: PeerIndex, due_us: u64) {
        self.spawn(&self.wires, None, due_us, move || network.change_port(peer).map(|()| None));
    }

    /// Hashes when a core is free. The result stays in the inspection, and so does an error.
    pub(crate) fn hash(&self, inspection: Inspection, then: impl FnOnce(Event) + Send + 'static) {
        self.hashing.spawn(move || drop(inspection.finish().map(then)));
    }

    pub(crate) fn take_done(&self) -> Option<Done> {
        self.done.try_recv().ok()
    }

    fn spawn(
        &self,
        pool: &ThreadPool,
        peer: Option<PeerIndex>,
        due_us: u64,
        work: impl FnOnce() -> Result<Option<Event>> + Send + 'static,
    ) {
        let (sender, waker) = (self.sender.clone(), self.waker.clone());
        pool.spawn(move || {
            let outcome = work();
            // Nobody listens once the run is over.
            let _ = sender.send(Done { due_us, at_us: sys::now_us(), peer, outcome });
            let _ = waker.wake();
        });
    }
}

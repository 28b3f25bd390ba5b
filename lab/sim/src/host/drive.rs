//! How long a player's drive takes, if the scenario gives it a speed.
//!
//! The drive does one read or write at a time, in turn, and never seeks. A generation stays in the page
//! cache until it is decoded, and is then written once. Any later read costs the whole generation,
//! unless the cache still has it.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use patchswarm_protocol::store::Disk;

use crate::file::File;
use crate::scale::Scale;
use crate::time::{Nanos, SECOND};

/// The page cache holds one in so many of the decoded generations, as 4 GB do of 40. A fixed size would
/// hold all of a shrunken launch, and hide what the full one pays.
const CACHED_ONE_IN: usize = 10;

pub(super) struct Drive {
    scale: Scale,
    bytes_per_s: f64,
    state: Mutex<State>,
}

#[derive(Clone, Default)]
struct State {
    /// For each generation, whether it has been decoded and so has gone to the drive.
    is_written: Vec<bool>,
    /// Those of them that are in the cache, with the one last used at the back.
    cached: VecDeque<u32>,
    /// The real bytes since the last [`Drive::charge`].
    read: usize,
    written: usize,
    free_at: Nanos,
    busy_time: Nanos,
}

impl Drive {
    pub(super) fn new(scale: &Scale, megabytes_per_s: f64) -> Self {
        let drive = Self {
            scale: scale.clone(),
            bytes_per_s: megabytes_per_s * 1e6,
            state: Mutex::default(),
        };
        drive.wipe();
        drive
    }

    pub(super) fn wipe(&self) {
        let is_written = vec![false; self.scale.real.generations() as usize];
        let mut state = self.state();
        *state = State { is_written, busy_time: state.busy_time, ..State::default() };
    }

    /// Notes a read of this generation, and says whether the drive has to do it.
    pub(super) fn read(&self, generation: u32) -> bool {
        let mut state = self.state();
        let is_missed = state.is_written[generation as usize] && !state.touch(generation);
        if is_missed {
            state.read += self.scale.real.file_len(generation);
        }
        is_missed
    }

    fn write_back(&self, generation: u32) {
        let mut state = self.state();
        state.is_written[generation as usize] = true;
        state.written += self.scale.real.file_len(generation);
        state.touch(generation);
    }

    /// Queues what has been noted since the last call, and says when its reads end. Nobody waits for a write.
    pub(super) fn charge(&self, now: Nanos) -> Nanos {
        let mut state = self.state();
        let time = |bytes: usize| (bytes as f64 / self.bytes_per_s * SECOND as f64) as Nanos;
        let (read, written) = (std::mem::take(&mut state.read), std::mem::take(&mut state.written));
        let read_at = state.free_at.max(now) + time(read);
        state.free_at = read_at + time(written);
        state.busy_time += time(read + written);
        if read == 0 { now } else { read_at }
    }

    /// Runs the simulator's own reads, which take no time and leave the cache as it was.
    pub(super) fn unseen<T>(&self, reads: impl FnOnce() -> T) -> T {
        let before = self.state().clone();
        let result = reads();
        *self.state() = before;
        result
    }

    /// When a sync that begins `now` would end.
    pub(super) fn synced_at(&self, now: Nanos) -> Nanos {
        self.state().free_at.max(now)
    }

    pub(super) fn busy_time(&self) -> Nanos {
        self.state().busy_time
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the simulation")
    }
}

impl State {
    /// Makes a generation the cache's newest, and says whether it was there already.
    fn touch(&mut self, generation: u32) -> bool {
        let place = self.cached.iter().rposition(|&it| it == generation);
        place.and_then(|place| self.cached.remove(place));
        self.cached.push_back(generation);
        if self.cached.len() > self.is_written.len().div_ceil(CACHED_ONE_IN) {
            self.cached.pop_front();
        }
        place.is_some()
    }
}

/// A file whose use is noted at the drive that it lies on.
pub(super) struct OnDrive(pub(super) Arc<File>, pub(super) Arc<Drive>);

impl OnDrive {
    fn generation_at(&self, offset: u64) -> u32 {
        let layout = &self.1.scale.small;
        layout.generation_at(offset).min(layout.generations().saturating_sub(1))
    }
}

impl Disk for OnDrive {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.read(self.generation_at(offset));
        self.0.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(offset, bytes)
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        if self.1.read(self.generation_at(offset)) { len } else { 0 }
    }

    fn settle(&self, offset: u64, _: usize) {
        self.1.write_back(self.generation_at(offset));
    }
}

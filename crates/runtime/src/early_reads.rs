//! Takes the [early hashes](crate::EarlyHashes) of real files, and keeps those that nobody else can have spoiled.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use crate::early_hashes::EarlyHashes;
use crate::platform::Watch;

/// Shared by the thread that reads, and those that write.
pub struct EarlyReads {
    hashes: Mutex<EarlyHashes>,
    /// It has seen every file since before the first read that still counts. It is locked first.
    watch: Mutex<Option<Watch>>,
    since: Instant,
}

impl EarlyReads {
    /// For parts of these lengths.
    pub fn new(lens: impl IntoIterator<Item = u64>) -> Self {
        let hashes = Mutex::new(EarlyHashes::new(lens));
        Self { hashes, watch: Mutex::default(), since: Instant::now() }
    }

    /// Shows `act` the hashes and their time.
    pub fn with<T>(&self, act: impl FnOnce(&mut EarlyHashes, Duration) -> T) -> T {
        act(&mut lock(&self.hashes), self.since.elapsed())
    }

    /// Reads parts for as long as any is due. `read` must [`watch`](Self::watch) each file that we may still
    /// write to before it reads that, and says whether the part is right.
    pub fn read_due(&self, give_up: &dyn Fn() -> bool, mut read: impl FnMut(usize) -> bool) {
        while !give_up() {
            let mut watch = lock(&self.watch);
            let disturbed = watch.take_if(Watch::is_disturbed);
            disturbed.iter().for_each(|_| self.with(|hashes, _| hashes.forget()));
            drop((watch, disturbed));
            let Some(part) = self.with(EarlyHashes::begin_read) else { return };
            let is_right = read(part);
            self.with(|hashes, now| hashes.end_read(now, is_right));
        }
    }

    /// Has `add` put files under the watch. If that fails, no early hash stands any more.
    pub fn watch(&self, add: impl FnOnce(&mut Watch) -> Option<()>) {
        let mut watch = lock(&self.watch);
        if self.with(|hashes, _| hashes.can_stand()) {
            *watch = watch.take().or_else(Watch::new);
            if watch.as_mut().and_then(add).is_none() {
                self.with(|hashes, _| hashes.only_time_the_disk());
                *watch = None;
            }
        }
    }

    /// The parts that need not be read again, in order, provided that any watch then [vouches](Watch::vouches).
    pub fn take(&self) -> (Vec<usize>, Option<Watch>) {
        let mut watch = lock(&self.watch);
        (self.with(EarlyHashes::take_standing), watch.take())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

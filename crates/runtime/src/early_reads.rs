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

/// The parts that a save need not read, each with the moment until which that holds.
#[derive(Debug, Default)]
pub struct Standing(Vec<(usize, Instant)>);

impl Standing {
    /// In order.
    pub fn parts(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|it| it.0)
    }

    /// Takes out the parts whose hashes are too old by `now`, in order. The save must read those after all.
    pub fn take_lapsed(&mut self, now: Instant) -> Vec<usize> {
        self.0.extract_if(.., |it| it.1 < now).map(|it| it.0).collect()
    }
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

    /// The parts that need not be read again, provided that any watch then [vouches](Watch::vouches).
    pub fn take(&self) -> (Standing, Option<Watch>) {
        let mut watch = lock(&self.watch);
        let (lapses, parts) = self.with(|hashes, now| (hashes.lapses(), hashes.take_standing(now)));
        let until = |part: usize| Some((part, self.since + lapses[part]?));
        (Standing(parts.into_iter().filter_map(until).collect()), watch.take())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hash_lapses_if_the_save_reads_for_longer_than_was_forecast() {
        let (reads, second) = (EarlyReads::new([1 << 30; 2]), Duration::from_secs(1));
        // Each read takes 100 s, so a pass takes 200 and a hash lasts 254.
        reads.with(|hashes, _| {
            (0..2).for_each(|part| hashes.finish(part, Duration::ZERO));
            hashes.note_progress(Duration::ZERO, 1000);
            hashes.note_progress(second, 1);
            for began in [1, 101] {
                hashes.begin_read(began * second).unwrap();
                hashes.end_read((began + 100) * second, true);
            }
        });
        let mut standing = reads.take().0;
        let lapsed = [250, 260, 350, 360].map(|it| standing.take_lapsed(reads.since + it * second));
        assert_eq!(lapsed, [vec![], vec![0], vec![], vec![1]]);
    }
}

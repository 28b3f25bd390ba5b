//! The memory that jobs work in.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// A cache line, and the widest register. The allocator aligns to only 16 bytes, and then each load or store of a
/// kernel touches two lines, and the system copies from its page cache a fifth more slowly.
const ALIGN: usize = 64;

/// Aligned bytes that only ever grow.
#[derive(Default)]
pub(super) struct Buffer(Vec<u8>);

impl Buffer {
    /// The first `len` of them, whatever they hold.
    pub(super) fn sized(&mut self, len: usize) -> &mut [u8] {
        if self.0.len() < len + ALIGN {
            // The old bytes go first, or both would be held at once.
            self.0 = Vec::new();
            self.0 = vec![0; len + ALIGN];
        }
        let start = self.0.as_ptr().align_offset(ALIGN);
        &mut self.0[start..start + len]
    }
}

/// Buffers for whole generations. All workers share them, so there are only as many as have been needed at once.
#[derive(Default)]
pub(super) struct Pool(Mutex<Vec<Buffer>>);

impl Pool {
    /// Lends `work` so many bytes, whatever they hold.
    pub(super) fn with<T>(&self, len: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
        let mut buffer = self.idle().pop().unwrap_or_default();
        let result = work(buffer.sized(len));
        self.idle().push(buffer);
        result
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Buffer>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

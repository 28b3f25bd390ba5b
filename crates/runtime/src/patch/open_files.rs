//! The files that were used last stay open, since opening one costs far more than reading it.

use std::fs::File;
use std::num::NonZero;
use std::sync::Arc;

use lru::LruCache;

/// By the entry's place in the listing, or by the object's generation.
pub(super) struct OpenFiles(LruCache<usize, OpenFile>);

struct OpenFile {
    file: Arc<File>,
    writable: bool,
}

impl OpenFiles {
    pub(super) fn new(max: usize) -> Self {
        Self(LruCache::sparse(NonZero::new(max).unwrap_or(NonZero::<usize>::MIN)))
    }

    pub(super) fn get(&mut self, index: usize, writable: bool) -> Option<Arc<File>> {
        let open = self.0.get(&index).filter(|open| open.writable || !writable)?;
        Some(open.file.clone())
    }

    /// Returns the file that this displaces, for the caller to close once it has let go of its lock.
    pub(super) fn insert(
        &mut self,
        index: usize,
        file: Arc<File>,
        writable: bool,
    ) -> Option<Arc<File>> {
        self.0.push(index, OpenFile { file, writable }).map(|(_, displaced)| displaced.file)
    }

    pub(super) fn remove(&mut self, index: usize) -> Option<Arc<File>> {
        self.0.pop(&index).map(|open| open.file)
    }

    pub(super) fn close_all(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_that_was_unused_for_longest_is_closed() {
        let (mut open, file) = (OpenFiles::new(2), || Arc::new(tempfile::tempfile().unwrap()));
        assert!(open.insert(0, file(), false).is_none() && open.insert(1, file(), false).is_none());
        assert!(open.get(0, true).is_none() && open.insert(0, file(), true).is_some());
        assert!(open.insert(2, file(), false).is_some());
        assert_eq!([0, 1, 2].map(|index| open.get(index, false).is_some()), [true, false, true]);
    }
}

//! Lets a source mix its popular generations straight from the page cache.
//!
//! A mix reads its whole generation, which is four times what a usual request brings. Copying that
//! would be the largest cost of serving.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::storage::Storage;
use crate::platform::Mapping;

/// A generation is copied so many times before it is mapped, which is what one player asks for.
/// Making and ending a mapping costs as much as a copy, so it pays only where more will come.
const COPIES_FIRST: u8 = 4;

/// By the generation's offset.
#[derive(Default)]
pub(super) struct Mapped(Mutex<HashMap<u64, State>>);

enum State {
    Copied(u8),
    Mapped(Arc<Mapping>),
}

impl Mapped {
    /// See [`Disk::try_in_place`](patchswarm_protocol::store::Disk::try_in_place).
    pub(super) fn try_in_place(
        &self,
        file: &dyn Storage,
        (offset, len): (u64, usize),
        attempt: &mut dyn FnMut(&[u8]) -> bool,
    ) {
        let known = match self.states().entry(offset).or_insert(State::Copied(0)) {
            State::Mapped(mapping) => Some(mapping.clone()),
            State::Copied(COPIES_FIRST) => None,
            State::Copied(times) => return *times += 1,
        };
        let Some(mapping) = known.or_else(|| file.map(offset, len).map(Arc::new)) else { return };
        let mut is_sound = false;
        mapping.read(&mut |bytes| is_sound = attempt(bytes));
        // One that has failed may be of a file that was replaced, or have zeros laid over it.
        let state = if is_sound { State::Mapped(mapping) } else { State::Copied(0) };
        let _former = self.states().insert(offset, state);
    }

    fn states(&self) -> MutexGuard<'_, HashMap<u64, State>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(all(test, target_os = "linux", target_pointer_width = "64"))]
mod tests {
    use super::*;
    use crate::patch::file::PatchFile;

    #[test]
    fn a_file_that_is_cut_short_under_a_reader_gives_zeros_and_is_mapped_afresh() {
        crate::map_served_files();
        let named = tempfile::NamedTempFile::new().unwrap();
        let fill = || std::fs::write(named.path(), vec![7; 100_000]).unwrap();
        let (file, mapped) = (PatchFile::read_only(named.path(), None).unwrap(), Mapped::default());
        let last_byte = |meanwhile: &dyn Fn()| {
            let mut last = None;
            mapped.try_in_place(&file, (5_000, 90_000), &mut |bytes| {
                meanwhile();
                last = std::hint::black_box(bytes).last().copied();
                last == Some(7)
            });
            last
        };
        for _ in 0..2 {
            fill();
            assert_eq!([(); 5].map(|()| last_byte(&|| ())), [None, None, None, None, Some(7)]);
            assert_eq!(last_byte(&|| named.as_file().set_len(0).unwrap()), Some(0));
        }
    }
}

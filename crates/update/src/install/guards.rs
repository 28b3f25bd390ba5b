//! Shows that nobody else has written to a pak while it was rewritten in place.
//!
//! A pak is hashed before its rewrite. Our own writes then move its times, so those say nothing of the
//! pieces that stay, as they do for a file that stays. Instead we write through one handle, which stays
//! open. Any other writer has by the end either closed the pak, which a watch sees, or has it open
//! still, which refuses us a lease. Where the system tells neither, the pak is hashed again.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use patchswarm_runtime::files::{self, Access, Place};

use crate::platform::{WATCHED_BYTES_MIN, Watch};

/// Each takes a descriptor.
const GUARDED_MAX: usize = 64;

/// `None` unless a rewrite of this run is under way.
#[derive(Default)]
pub(super) struct Guards(Mutex<Option<Paks>>);

#[derive(Default)]
struct Paks {
    watch: Option<Watch>,
    /// By their paths in the stage, each with the length that we last gave it.
    handles: BTreeMap<PathBuf, (File, u64)>,
}

impl Guards {
    /// Also returns what `look` then finds at the staged path of each pak that only `rewrite` has written to.
    pub(super) fn during<T, F>(
        &self,
        rewrite: impl FnOnce() -> T,
        look: impl Fn(&File, &Path) -> Option<F>,
    ) -> (T, BTreeMap<PathBuf, F>) {
        *self.paks() = Some(Paks::default());
        let result = rewrite();
        let Some(Paks { watch: Some(watch), handles }) = self.paks().take() else {
            return (result, BTreeMap::new());
        };
        // The look comes first, so that its times show any write that the rest is too early for.
        let mut untouched =
            BTreeMap::from_iter(handles.iter().filter_map(|(path, (file, len))| {
                let found = look(file, path)?;
                let is_ours = same_file::Handle::from_file(file.try_clone().ok()?).ok()?
                    == same_file::Handle::from_path(path).ok()?;
                let is_alone =
                    is_ours && file.metadata().ok()?.len() == *len && watch.is_only_handle(file);
                is_alone.then(|| (path.clone(), found))
            }));
        if !watch.has_seen_nothing() {
            untouched.clear();
        }
        (result, untouched)
    }

    /// To be called before the pak at `place` is hashed. `None` if it is not guarded.
    pub(super) fn add(&self, place: &Place, len: u64, staged: PathBuf) -> Option<()> {
        let mut paks = self.paks();
        let Paks { watch, handles } = paks
            .as_mut()
            .filter(|it| len >= WATCHED_BYTES_MIN && it.handles.len() < GUARDED_MAX)?;
        *watch = watch.take().or_else(Watch::for_writers);
        watch.as_ref()?.add(place)?;
        // This hash is to be the last of most pieces, so it must be of what the disk holds.
        files::forget_cached(place).ok()?;
        handles.insert(staged, (place.open_at_once(Access::Write).ok()?, len));
        Some(())
    }

    /// The one handle of a guarded pak, which is about to be written to, or given a `new_len`.
    pub(super) fn handle(&self, staged: &Path, new_len: Option<u64>) -> Option<File> {
        let mut paks = self.paks();
        let (file, len) = paks.as_mut()?.handles.get_mut(staged)?;
        // A file can be cut short, or given a second name, without being opened.
        let is_as_left = |it: std::fs::Metadata| {
            it.len() == *len && files::marks_at(staged, &it).is_ok_and(|it| it.names == 1)
        };
        let handle = file.try_clone().ok().filter(|it| it.metadata().is_ok_and(is_as_left));
        match handle {
            Some(_) => *len = new_len.unwrap_or(*len),
            None => *paks = None,
        }
        handle
    }

    fn paks(&self) -> MutexGuard<'_, Option<Paks>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

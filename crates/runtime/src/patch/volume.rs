//! Tells a file that is missing from a volume that has left its mount point, where every file seems so.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use same_file::Handle;

use super::sectors::{OUTAGE_MAX, OUTAGE_PAUSE};
use crate::files;

pub(super) struct Volume {
    /// A folder that is at its path whenever the volume is mounted. `None` if we may not open it.
    landmark: Option<(Handle, PathBuf)>,
    away_since: Mutex<Option<Instant>>,
}

impl Volume {
    /// For a server, whose folder may be the mount point itself.
    pub(super) fn of(folder: &Path) -> Self {
        let landmark = Handle::from_path(folder).ok().map(|it| (it, folder.into()));
        Self { landmark, away_since: Mutex::default() }
    }

    /// For a download. If it alone has gone, somebody has moved it, and that is not waited for.
    pub(super) fn around(path: &Path) -> Self {
        Self::of(files::folder_of(path))
    }

    /// Looks by path. If something `is_amiss` and the volume is away, waits for that and looks again.
    pub(super) fn look<T>(&self, look: impl Fn() -> T, is_amiss: impl Fn(&T) -> bool) -> T {
        let seen = look();
        // Even if it is in place now, it may have been away just then.
        if is_amiss(&seen) && self.comes_back() { look() } else { seen }
    }

    /// `None` if the file is missing, or the volume stays away.
    pub(super) fn open<T>(&self, open: impl Fn() -> io::Result<T>) -> io::Result<Option<T>> {
        self.look(|| files::if_present(open()), |it| matches!(it, Ok(None)))
    }

    /// Whether the last wait for it was in vain.
    pub(super) fn has_stayed_away(&self) -> bool {
        let since = self.away_since.lock().unwrap_or_else(PoisonError::into_inner);
        since.is_some_and(|it| it.elapsed() > OUTAGE_MAX)
    }

    /// Returns at once if it is in place.
    pub(super) fn comes_back(&self) -> bool {
        let Some((ours, path)) = &self.landmark else { return false };
        let since = || self.away_since.lock().unwrap_or_else(PoisonError::into_inner);
        while files::if_present(Handle::from_path(path)).is_ok_and(|it| it.as_ref() != Some(ours)) {
            if since().get_or_insert_with(Instant::now).elapsed() > OUTAGE_MAX {
                return false;
            }
            std::thread::sleep(OUTAGE_PAUSE);
        }
        *since() = None;
        true
    }
}

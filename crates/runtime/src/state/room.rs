//! Room for a patch's list of culprits, taken before any patch is known. The disk may be full by then.

use crate::files::{self, Place};
use crate::platform;

/// A state folder may also hold a launcher's own files, so this is no plain word.
const RESERVE: &str = "patchswarm-reserve";

/// The keys of nearly 4,000 culprits.
pub(super) const SPARE_ROOM: u64 = 128 << 10;

/// Does nothing if the disk is full already.
pub(super) fn reserve(folder: &Place) {
    files::open_own(folder.join(RESERVE)).and_then(|it| platform::allocate(&it, SPARE_ROOM)).ok();
}

/// The same, for whoever can wait for a sync. A start should not.
pub(super) fn reserve_durably(folder: &Place) {
    reserve(folder);
    let path = folder.join(RESERVE);
    if files::sync_file(&path).is_ok() {
        files::sync_folder_of(&path).ok();
    }
}

/// Makes the reserve this `journal`, if there is none yet. Its zeros are no entry.
pub(super) fn hand_over(folder: &Place, journal: &Place) {
    if matches!(files::if_present(journal.symlink_metadata()), Ok(None)) {
        folder.join(RESERVE).move_to(journal).ok();
    }
}

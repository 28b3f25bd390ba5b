//! How a server changes an object: it renames a verified file into place.
//!
//! Other releases and other servers may be reading the old file, by this name or by another. They see all
//! of it or all of the new one, and so does the next run after a kill.

use std::io::{self, Write};
use std::sync::atomic::Ordering;

use super::{Name, ObjectFolder};
use crate::files::{self, Access};

impl ObjectFolder {
    /// `server` keeps our draft apart from those of others.
    pub(super) fn replace(&self, generation: u32, bytes: &[u8], server: u64) -> io::Result<()> {
        if !self.writable.load(Ordering::SeqCst) {
            return Err(io::Error::other("the objects are held read-only"));
        }
        let place = self.place(generation, Name::Own);
        let draft = place.with_suffix(&format!(".{server:016x}-new"));
        let old = files::if_present(place.metadata())?;
        self.make_folder_for(&place)?;
        files::remove_if_present(&draft)?;
        let write = || {
            let mut file = draft.open(Access::CreateNew)?;
            file.write_all(bytes)?;
            // A new object is synced with all the others, at the end.
            if let Some(old) = &old {
                file.set_permissions(old.permissions())?;
                file.sync_all()?;
            }
            drop(file);
            let _nobody_opens_it = self.name_of(generation);
            self.close(generation);
            draft.replace(&place)
        };
        write().inspect_err(|_| drop(draft.remove_file()))
    }

    /// The next read opens whatever has the object's name by then.
    pub(super) fn close(&self, generation: u32) {
        let _closed = self.open_files().remove(generation as usize);
    }
}

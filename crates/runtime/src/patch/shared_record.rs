//! `PATH.patchswarm-repair`, by which servers on one copy tell each other's repairs from an edit.
//!
//! It holds what the last server to repair the copy put in its own state folder, and is locked
//! while a server writes to the copy. A server that may not have one does without.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Read};
use std::path::Path;

use patchswarm_trust::PatchId;

use crate::files::{self, Access, FileContext, Place};
use crate::state::Ownership;
use crate::{Error, platform};

/// Each record is padded to one sector, which a disk writes whole or not at all.
const RECORD_LEN: usize = 512;

pub(super) struct SharedRecord {
    place: Place,
    patch: PatchId,
}

/// No other server writes to the copy until this is dropped.
pub(super) struct Turn<'a> {
    record: &'a SharedRecord,
    file: Option<File>,
}

impl SharedRecord {
    /// Links are followed, since the servers may know the copy by different paths.
    pub(super) fn beside(copy: &Path, patch: PatchId) -> Self {
        let copy = copy.canonicalize().unwrap_or_else(|_| copy.into());
        Self { place: Place::from(copy).with_suffix(".patchswarm-repair"), patch }
    }

    /// `None` while a server is writing.
    pub(super) fn turn_to_read(&self) -> Option<Turn<'_>> {
        self.turn(self.place.open(Access::Read).ok(), File::try_lock_shared)
    }

    /// `None` while another server has a turn.
    pub(super) fn turn_to_write(&self) -> Result<Option<Turn<'_>>, Error> {
        let file = match files::open_own(&self.place).to("create", &self.place) {
            Err(full @ Error::DiskFull { .. }) => return Err(full),
            opened => opened.ok(),
        };
        Ok(self.turn(file, File::try_lock))
    }

    fn turn(
        &self,
        file: Option<File>,
        lock: fn(&File) -> Result<(), TryLockError>,
    ) -> Option<Turn<'_>> {
        // Another user's could vouch for anything, or stay locked for ever.
        let file = file.filter(|file| matches!(platform::stranger(file), Ok(None)));
        match file.as_ref().map(lock) {
            Some(Err(TryLockError::WouldBlock)) => None,
            _ => Some(Turn { record: self, file }),
        }
    }
}

impl Turn<'_> {
    /// A record that cannot be read, or is of another patch, gives no right to anything.
    pub(super) fn read(&self) -> Option<Ownership> {
        let json = self.file.as_ref()?.take(RECORD_LEN as u64);
        let (patch, ownership): (PatchId, _) =
            serde_json::from_reader(io::BufReader::new(json)).ok()?;
        (patch == self.record.patch).then_some(ownership)
    }

    /// It survives a power cut once this returns.
    pub(super) fn write(&self, ownership: &Ownership) -> Result<(), Error> {
        let (Some(file), place) = (&self.file, &self.record.place) else { return Ok(()) };
        let mut json = serde_json::to_vec(&(self.record.patch, ownership)).expect("plain data");
        json.resize(RECORD_LEN, b' ');
        platform::write_all_at(file, &json, 0).and_then(|()| file.sync_all()).to("write", place)?;
        match files::sync_folder_of(place) {
            Err(Error::File { reason, .. }) if reason.kind() == ErrorKind::PermissionDenied => {
                Ok(())
            }
            synced => synced,
        }
    }
}

impl Drop for Turn<'_> {
    /// Closing is not enough: a child of the launcher shares the lock from its fork until its exec.
    fn drop(&mut self) {
        self.file.iter().for_each(|file| _ = file.unlock());
    }
}

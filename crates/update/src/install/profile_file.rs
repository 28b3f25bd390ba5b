//! Reading and replacing the two copies of the [profile](super::profile).

use std::sync::PoisonError;

use super::disk::Disk;
use super::migrate;
use super::notes::{Note, note_len};
use super::profile::Profile;
use super::reading::check_readable;
use crate::Error;

pub(super) const COPIES: [&str; 2] = ["profile", "profile.copy"];
const FORMAT: u8 = 1;

impl Profile {
    /// Fails if both copies are damaged. They may have held anything, so no default may stand in.
    pub(crate) fn read(disk: &Disk) -> Result<Self, Error> {
        let last = &mut *disk.last_profile.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((profile, _)) = last.as_ref().filter(|it| disk.has_hash(COPIES[0], it.1)) {
            return Ok(profile.clone());
        }
        let mut read = || {
            let note = disk.read_twice_with_hash(COPIES, FORMAT)?;
            Ok::<_, Error>(note.map(|it| last.insert(it).0.clone()))
        };
        match read()? {
            Note::Present(profile) => Ok(profile),
            Note::Unknown => Err(Error::NoteDamaged(disk.own(COPIES[0]))),
            Note::Absent => match (migrate::profile(disk), read()?) {
                // A reader has no lock, so an update may have deleted the earlier notes under it.
                (_, Note::Present(profile)) => Ok(profile),
                (migrated, _) => migrated,
            },
        }
    }

    /// `None` if both copies are damaged. A half updated game is finished all the same.
    pub(super) fn read_if_sound(disk: &Disk) -> Result<Option<Self>, Error> {
        match Self::read(disk) {
            Err(Error::NoteDamaged(_)) => Ok(None),
            read => read.map(Some),
        }
    }

    /// Writes the profile only if `change` changes it. The caller holds the install's lock.
    pub(super) fn change(disk: &Disk, change: impl FnOnce(&mut Self)) -> Result<(), Error> {
        let before = Self::read(disk)?;
        let mut after = before.clone();
        change(&mut after);
        if after == before { Ok(()) } else { after.replace(&before, disk) }
    }

    /// Once this returns, both copies are sound and synced, and no note of an earlier format is left.
    pub(super) fn replace(self, before: &Self, disk: &Disk) -> Result<(), Error> {
        check_readable(disk.root())?;
        let has_shrunk = note_len(&self) < note_len(before);
        let note = (FORMAT, self);
        match disk.keep_twice(COPIES, &note) {
            // Forgetting a download is how room is made, so the copy lends its own until the next write.
            Err(error)
                if error.is_disk_full()
                    && has_shrunk
                    && disk.recall::<(u8, Self)>(COPIES[0])?.is_some() =>
            {
                disk.keep_without_copy(COPIES[0], &note)?
            }
            written => written?,
        }
        migrate::clear_away_profile(disk)
    }
}

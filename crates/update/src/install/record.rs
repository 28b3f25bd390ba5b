//! The note that holds an install's [state](super::state), and its copy.

use std::path::PathBuf;

use patchswarm_runtime::files::FileContext;

use super::disk::Disk;
use super::migrate;
use super::reading::metadata;
pub(super) use super::state::Record;
use crate::Error;

const NAME: &str = "installed";

/// Nothing else knows which files are the old version's. It is written first, and stands in for a
/// note that is damaged or gone. If it is stale, the tree does not agree with it.
const COPY: &str = "installed.copy";

/// The note begins with these. In format 1, a release's id has the label's place.
type Heading = ([u8; 32], u8);
const HEADING: Heading = (*b"the state of a patchswarm folder", 2);

/// A copy is not worth the room that the game may need for a save.
const ROOM_LEFT_MIN: u64 = 16 << 20;

impl Record {
    /// Fails if the disk gave an error, and no note could be read.
    pub(super) fn read(disk: &Disk) -> Result<Option<Self>, Error> {
        match Self::read_from(disk, NAME) {
            Ok(None) => Self::read_from(disk, COPY),
            Err(error @ Error::NoteUnreadable(_)) => {
                Self::read_from(disk, COPY)?.ok_or(error).map(Some)
            }
            first => first,
        }
    }

    fn read_from(disk: &Disk, name: &str) -> Result<Option<Self>, Error> {
        let Some(body) = disk.body_of(name)? else { return Ok(None) };
        match postcard::take_from_bytes::<Heading>(&body) {
            Ok((HEADING, rest)) => Ok(postcard::from_bytes(rest).ok()),
            Ok(((label, _), _)) if label == HEADING.0 => {
                Err(Error::NewerInstall(disk.root().into()))
            }
            _ => migrate::record(disk, name, &body),
        }
    }

    /// Rewrites whichever note is damaged, stale or of an older format, if there is room to spare.
    pub(super) fn mend(&self, disk: &Disk) -> Result<(), Error> {
        let len = metadata(&Self::path(disk))?.map_or(0, |found| found.len());
        if (disk.room)(disk.root()).to("read", disk.root())? < len + ROOM_LEFT_MIN {
            return Ok(());
        }
        for name in [COPY, NAME] {
            let kept = disk.recall::<(Heading, Self)>(name)?;
            if !kept.is_some_and(|(heading, kept)| heading == HEADING && kept == *self) {
                disk.keep(name, &(HEADING, self))?;
            }
        }
        migrate::clear_away_record(disk)
    }

    /// Whoever wrote the notes may have died before they reached the disk.
    pub(super) fn sync(disk: &Disk) -> Result<(), Error> {
        disk.sync_all(&[NAME, COPY].map(|name| disk.own(name)).into())?;
        disk.sync_way_to(&disk.own(""))
    }

    fn path(disk: &Disk) -> PathBuf {
        disk.own(NAME)
    }

    pub(super) fn write(&self, disk: &Disk) -> Result<(), Error> {
        let note = (HEADING, self);
        match [COPY, NAME].iter().try_for_each(|name| disk.keep(name, &note)) {
            // A half updated game must not stay so for want of a copy.
            Err(error) if error.is_disk_full() => {
                disk.remove(&disk.own(&format!("{COPY}.new")))?;
                disk.forget(COPY)?;
                disk.keep(NAME, &note)?;
            }
            written => written?,
        }
        migrate::clear_away_record(disk)
    }
}

//! The note that holds an install's [state](super::state), and its copy.

use patchswarm_runtime::files::FileContext;
use patchswarm_trust::Digest;
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::migrate;
use super::notes::encode;
pub(super) use super::state::Record;
use super::state::{Commit, Held, State, Version};
use crate::{Error, Release};

const NAME: &str = "installed";

/// Nothing else knows which files are the old version's. It is written first, and stands in for a
/// note that is damaged or gone. If it is stale, the tree does not agree with it.
const COPY: &str = "installed.copy";

/// The note begins with these. In format 1, a release's id has the label's place.
type Heading = ([u8; 32], u8);
const HEADING: Heading = (*b"the state of a patchswarm folder", 2);

/// Has room for a [`Head`].
const HEAD_LEN: u64 = 4096;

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

    /// The same. If the record holds all of this release, it shares that build, which is not decoded again.
    pub(super) fn read_beside(disk: &Disk, release: &Release) -> Result<Option<Self>, Error> {
        let (id, build) = (release.manifest().id(), &release.index().build);
        let shared = || {
            let Head::Holds(version) = Head::read(disk)? else { return None };
            let body = (version.release == id).then(|| disk.body_of(NAME))?.ok()??;
            let rest = body.strip_prefix(
                &postcard::to_stdvec(&(HEADING, Head::Holds(version.clone()), build)).ok()?[..],
            )?;
            let (times, kept, leftovers) = postcard::from_bytes(rest).ok()?;
            Some(Self {
                state: State::Holds(Held { version, build: build.clone(), times, kept }),
                leftovers,
            })
        };
        shared().map_or_else(|| Self::read(disk), |it| Ok(Some(it)))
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

    /// The release on record. The files of a whole game are not even decoded.
    pub(super) fn read_version(disk: &Disk) -> Result<Option<Version>, Error> {
        match Head::read(disk) {
            Some(Head::Unrecorded(last)) => Ok(last),
            Some(Head::Holds(version)) => Ok(Some(version)),
            None => Ok(Self::read(disk)?.and_then(|it| it.state.version().cloned())),
        }
    }

    /// The commit that was cut short, if any was. Likewise.
    pub(super) fn read_commit(disk: &Disk) -> Result<Option<Commit>, Error> {
        let record = if Head::read(disk).is_some() { None } else { Self::read(disk)? };
        Ok(record.and_then(|it| it.state.commit().cloned()))
    }

    /// Rewrites whichever note is damaged, stale or of an older format, if there is room to spare.
    pub(super) fn repair(&self, disk: &Disk) -> Result<(), Error> {
        // One of the two has just been read, so both are sound if they are the same.
        if Head::read(disk).is_some()
            && disk
                .bytes_of(COPY, u64::MAX)
                .is_ok_and(|it| disk.has_encoded(NAME, &it).unwrap_or(false))
        {
            return migrate::clear_away_record(disk);
        }
        let bytes = encode(&(HEADING, self));
        if (disk.room)(disk.root()).to("read", disk.root())? < bytes.len() as u64 + ROOM_LEFT_MIN {
            return Ok(());
        }
        for name in [COPY, NAME] {
            if !disk.has_encoded(name, &bytes)? {
                disk.keep_encoded(name, &bytes)?;
            }
        }
        migrate::clear_away_record(disk)
    }

    /// Whoever wrote the notes may have died before they reached the disk.
    pub(super) fn sync(disk: &Disk) -> Result<(), Error> {
        disk.sync_all(&[NAME, COPY].map(|name| disk.own(name)).into())?;
        disk.sync_way_to(&disk.own(""))
    }

    pub(super) fn write(&self, disk: &Disk) -> Result<(), Error> {
        let bytes = encode(&(HEADING, self));
        match [COPY, NAME].iter().try_for_each(|name| disk.keep_encoded(name, &bytes)) {
            // A half updated game must not stay so for want of a copy.
            Err(error) if error.is_disk_full() => disk.keep_without_copy(NAME, &(HEADING, self))?,
            written => written?,
        }
        migrate::clear_away_record(disk)
    }
}

/// How the first two kinds of [`State`](super::state::State) begin.
#[derive(Serialize, Deserialize)]
enum Head {
    Unrecorded(Option<Version>),
    Holds(Version),
}

impl Head {
    /// `None` for a commit, and unless the first note is sound and of today's format. Two long copies that begin
    /// alike are not damaged there, and need not be read further.
    fn read(disk: &Disk) -> Option<Self> {
        let [start, copy] = [NAME, COPY].map(|name| disk.bytes_of(name, HEAD_LEN).ok());
        let (heading, head): (Heading, _) =
            match start.filter(|it| it.len() as u64 == HEAD_LEN && Some(it) == copy.as_ref()) {
                Some(start) => postcard::from_bytes(&start[size_of::<Digest>()..]).ok()?,
                None => disk.recall(NAME).ok()??,
            };
        (heading == HEADING).then_some(head)
    }
}

//! What an install remembers of itself. It says which paths are the game's, and never that a file
//! is right: only a hash says that.

use std::path::PathBuf;
use std::sync::Arc;

use patchswarm_runtime::files::FileContext;
use patchswarm_trust::{PatchId, PeerId};
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::reading::{is_present, metadata};
use crate::format::{Build, Entry};
use crate::{Error, Release};

const NAME: &str = "installed";

/// Nothing else knows which files are the old version's. This is written first, so it is the older
/// only if an earlier program has updated the game since.
const COPY: &str = "installed.copy";

/// A copy is not worth the room that the game may need for a save.
const ROOM_LEFT_MIN: u64 = 16 << 20;

/// The release that a folder holds, or was last being brought to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Installed {
    /// Its manifest's id.
    pub release: PatchId,
    /// Who signed it.
    pub publisher: PeerId,
    /// Whether later releases must have the same signer.
    pub pinned: bool,
    /// See [`Index::product`](crate::format::Index::product).
    pub product: String,
    /// See [`Index::version`](crate::format::Index::version).
    pub version: String,
    /// See [`Index::number`](crate::format::Index::number).
    pub number: u64,
    /// False from before an update's first change to the game until after its last, and while
    /// files that a repair has found to be missing are not back. The game must not be started meanwhile.
    pub ready: bool,
}

#[derive(Clone, PartialEq)]
pub(super) struct Record {
    pub(super) installed: Installed,
    /// The builds whose files may be here, oldest first. There is one if the install is ready.
    pub(super) builds: Vec<Build>,
}

pub(super) type Kept = (Installed, Vec<(u32, Vec<Arc<Entry>>)>);

impl Record {
    pub(super) fn read(disk: &Disk) -> Result<Option<Self>, Error> {
        let kept = match disk.recall_vital(NAME) {
            Ok(None) if is_present(&Self::path(disk))? && disk.may_have_been(NAME, COPY)? => {
                disk.recall_vital(COPY)?
            }
            Err(error @ Error::NoteUnreadable(_)) => Some(disk.recall_vital(COPY)?.ok_or(error)?),
            first => first?,
        };
        Ok(kept.and_then(Self::from_kept))
    }

    /// Replaces whichever of its two notes says something else, or nothing, if there is room to spare.
    pub(super) fn mend(&self, disk: &Disk) -> Result<(), Error> {
        let (kept, root) = (self.to_kept(), disk.root());
        let len = metadata(&Self::path(disk))?.map_or(0, |found| found.len());
        if (disk.room)(root).to("read", root)? < len + ROOM_LEFT_MIN {
            return Ok(());
        }
        for name in [COPY, NAME] {
            if disk.recall(name)?.as_ref() != Some(&kept) {
                disk.keep(name, &kept)?;
            }
        }
        Ok(())
    }

    pub(super) fn path(disk: &Disk) -> PathBuf {
        disk.own(NAME)
    }

    pub(super) fn write(record: Option<&Self>, disk: &Disk) -> Result<(), Error> {
        let Some(kept) = record.map(Self::to_kept) else {
            return [NAME, COPY].iter().try_for_each(|name| disk.forget(name));
        };
        match [COPY, NAME].iter().try_for_each(|name| disk.keep(name, &kept)) {
            // A half updated game must not stay so for want of a copy.
            Err(Error::Runtime(patchswarm_runtime::Error::DiskFull { .. })) => {
                disk.remove(&disk.own(&format!("{COPY}.new")))?;
                disk.forget(COPY)?;
                disk.keep(NAME, &kept)
            }
            written => written,
        }
    }

    pub(super) fn from_kept((installed, builds): Kept) -> Option<Self> {
        let checked = |(piece_len, entries)| Build::new(entries, piece_len).ok();
        Some(Self { installed, builds: builds.into_iter().map(checked).collect::<Option<_>>()? })
    }

    pub(super) fn to_kept(&self) -> Kept {
        let builds = self.builds.iter().map(|build| (build.piece_len(), build.entries().to_vec()));
        (self.installed.clone(), builds.collect())
    }
}

impl Installed {
    pub(super) fn of(release: &Release, pinned: bool, ready: bool) -> Self {
        let (manifest, index) = (release.manifest(), release.index());
        Self {
            release: manifest.id(),
            publisher: manifest.publisher(),
            pinned,
            product: index.product.clone(),
            version: index.version.clone(),
            number: index.number,
            ready,
        }
    }
}

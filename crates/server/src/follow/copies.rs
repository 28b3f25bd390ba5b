//! The store's copy of each followed channel's file. It says whose game the channel is and where the manifests lie, so
//! that a restart needs no web server. Each is named by a hash of the path or URL by which it was followed.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use patchswarm_runtime::files::{self, FileContext, Readers, with_suffix};
use patchswarm_runtime::{ChannelCopy, Error, Trust, file_name_of};
use patchswarm_trust::{ChannelFile, Digest, SeederList};

use crate::lock;

pub(super) struct ChannelCopies {
    folder: PathBuf,
    /// Releases start side by side, and would share a draft of the list of seeders.
    writing: Mutex<()>,
}

impl ChannelCopies {
    pub(super) fn open(folder: PathBuf) -> Result<Self, Error> {
        files::create_folder(&folder).map(|()| Self { folder, writing: Mutex::default() })
    }

    /// What to go by until `location` has been read. If that is spelled anew, it is the copy of a place that is no longer
    /// followed, provided that all such copies which have a channel of its name are of one game.
    pub(super) fn at_start(
        &self,
        location: &Path,
        followed: &[PathBuf],
        trust: Trust,
    ) -> Option<ChannelCopy> {
        let name = file_name_of(location);
        let read = |path: &PathBuf| {
            let file = ChannelFile::from_bytes(&files::read_small(path).ok()?).ok()?;
            let is_pinned = trust.pin().is_none_or(|pin| file.ledger.game().is_pinned_by(pin));
            (is_pinned && file.ledger.channel(&name).is_some()).then_some(file)
        };
        let respelled = || {
            let strays = Vec::from_iter(self.strays(followed).iter().filter_map(read));
            let is_one_game =
                strays.windows(2).all(|it| it[0].ledger.game().id() == it[1].ledger.game().id());
            strays.into_iter().filter(|_| is_one_game).max_by_key(|it| it.ledger.change_count())
        };
        let file = read(&self.path(location)).or_else(respelled)?;
        Some(ChannelCopy {
            name,
            file,
            location: location.into(),
            found_at: None,
            stale_live: None,
            cohort: None,
        })
    }

    pub(super) fn keep(&self, copy: &ChannelCopy) -> Result<(), Error> {
        let bytes = copy.file.to_bytes().expect("it has been read from a file");
        write_if_changed(&self.path(&copy.location), Some(&bytes))
    }

    /// Deletes what is of no followed place.
    pub(super) fn keep_only(&self, followed: &[PathBuf]) {
        self.strays(followed).iter().for_each(|it| _ = fs::remove_file(it));
    }

    /// The list of seeders beside `location`: the one that was just `read`, or else the last.
    pub(super) fn seeders(
        &self,
        location: &Path,
        read: Result<Option<Vec<u8>>, Error>,
    ) -> Option<Vec<u8>> {
        let path = with_suffix(&self.path(location), SeederList::SUFFIX);
        let Ok(list) = read else { return files::read_small(&path).ok() };
        let _alone = lock(&self.writing);
        write_if_changed(&path, list.as_deref()).ok();
        list
    }

    /// The files of places that this run does not follow.
    fn strays(&self, followed: &[PathBuf]) -> Vec<PathBuf> {
        let is_stray = |path: &PathBuf| {
            let hash =
                file_name_of(path).split('.').next().and_then(|it| it.parse::<Digest>().ok());
            hash.is_some_and(|hash| followed.iter().all(|it| hash_of(it) != hash))
        };
        files::children(&self.folder).unwrap_or_default().into_iter().filter(is_stray).collect()
    }

    fn path(&self, location: &Path) -> PathBuf {
        self.folder.join(hash_of(location).to_string())
    }
}

fn hash_of(location: &Path) -> Digest {
    Digest::of(location.as_os_str().as_encoded_bytes())
}

pub(super) fn write_if_changed(path: &Path, bytes: Option<&[u8]>) -> Result<(), Error> {
    let holds =
        |bytes| fs::File::open(path).and_then(|it| files::holds(it, bytes)).unwrap_or(false);
    match bytes {
        Some(bytes) if holds(bytes) => Ok(()),
        Some(bytes) => files::write_durably(path, bytes, Readers::Anyone),
        None if files::exists(path)? => fs::remove_file(path).to("delete", path),
        None => Ok(()),
    }
}

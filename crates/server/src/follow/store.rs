//! The folder in which a server keeps the releases of the channels that it follows.
//!
//! | path | holds |
//! | --- | --- |
//! | `objects/` | the objects of all the releases, each once |
//! | `releases/PATCH/` | a manifest, a mark once the release is whole, and the file of one that has no objects |
//! | `channels/HASH` | [the latest file of each channel](super::copies) |
//! | `games/` | a copy of what the server's [keepers](patchswarm_runtime::Keepers) hold |

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use patchswarm_runtime::files::{self, FileContext, Lock, Readers, children};
use patchswarm_runtime::{Error, ensure_room, read_statements, statement_location};
use patchswarm_trust::{Digest, Manifest, Object, PatchId, Statement};
use patchswarm_update::Release;

use super::copies::{ChannelCopies, write_if_changed};
use super::plan::Sweep;
use crate::lock;

/// Shows that the folder is ours to delete from, and is locked while a server uses it.
const MARK: &str = "patchswarm-store";
const RELEASES: &str = "releases";
const CHANNELS: &str = "channels";
const WHOLE: &str = "whole";

/// Only read: an empty file by which earlier programs marked a release.
const WITHDRAWN: &str = "withdrawn";

/// No release takes the last of the disk, which channels, manifests and statements need.
const SPARE_BYTES: u64 = 256 << 10;

pub(super) struct Store {
    root: PathBuf,
    pub(super) channels: ChannelCopies,
    /// Manifests that could not be written. Only they can say what may be deleted to make room.
    unwritten: Mutex<BTreeMap<PatchId, Manifest>>,
    /// The releases that are being served, or fetched for that.
    claims: Mutex<Vec<Weak<Manifest>>>,
    _lock: Lock,
}

impl Store {
    pub(super) fn open(root: &Path) -> Result<Self, crate::Error> {
        let has = |name| files::is_taken(&root.join(name));
        if !has(MARK)? && (has(Release::OBJECTS)? || has(RELEASES)? || has(CHANNELS)?) {
            return Err(crate::Error::NotAStore(root.into()));
        }
        files::create_folder(root)?;
        let lock =
            Lock::take(root.join(MARK))?.ok_or_else(|| crate::Error::StoreInUse(root.into()))?;
        files::sync_folder(root).to("sync", root)?;
        files::create_folder(root.join(Release::OBJECTS))?;
        let channels = ChannelCopies::open(root.join(CHANNELS))?;
        Ok(Self {
            root: root.into(),
            channels,
            unwritten: Mutex::default(),
            claims: Mutex::default(),
            _lock: lock,
        })
    }

    /// Under the statements that came with it. What cannot be read is fetched again.
    pub(super) fn manifest(&self, patch: PatchId) -> Option<Manifest> {
        let path = self.manifest_path(patch);
        let manifest = files::read_manifest(&path).ok().filter(|it| it.id() == patch)?;
        Some(manifest.amended_by_any(&read_statements(statement_location(&path)).ok()?))
    }

    fn manifest_path(&self, patch: PatchId) -> PathBuf {
        self.release(patch).join(Release::MANIFEST)
    }

    /// Whether it is, or may be, marked so.
    pub(super) fn is_marked_as_withdrawn(&self, patch: PatchId) -> bool {
        let mark = self.release(patch).join(WITHDRAWN);
        !matches!(files::if_present(mark.metadata()), Ok(None))
    }

    pub(super) fn keep_manifest(&self, manifest: &Manifest) -> Result<(), Error> {
        let path = self.manifest_path(manifest.id());
        let write = |()| {
            let statements =
                manifest.statements().next().map(|_| Statement::to_file(manifest.statements()));
            write_if_changed(&statement_location(&path), statements.as_deref())?;
            files::write_durably(&path, &manifest.to_bytes(), Readers::Anyone)
        };
        files::create_folder(self.release(manifest.id())).and_then(write).inspect_err(|_| {
            lock(&self.unwritten).insert(manifest.id(), manifest.clone());
        })
    }

    /// What a server of this release is given as its patch.
    pub(super) fn patch(&self, manifest: &Manifest) -> PathBuf {
        match manifest.layout().has_objects() {
            true => self.root.join(Release::OBJECTS),
            false => self.release(manifest.id()).join(Release::PAYLOADS),
        }
    }

    pub(super) fn is_whole(&self, patch: PatchId) -> bool {
        files::exists(&self.release(patch).join(WHOLE)).unwrap_or(false)
    }

    /// Whether there is a file of the object's length. A server hashes whatever it serves.
    pub(super) fn has_file_for(&self, object: &Object) -> bool {
        let found = self.root.join(Release::OBJECTS).join(object.path()).metadata();
        found.is_ok_and(|it| it.is_file() && it.len() == u64::from(object.len))
    }

    /// No file can be renamed over a folder, so one that has an object's name is set aside.
    pub(super) fn free_name_of(&self, object: &Object) -> Result<(), Error> {
        let objects = self.root.join(Release::OBJECTS);
        let (path, aside) =
            (objects.join(object.path()), files::with_suffix(&objects, ".set-aside"));
        if path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
            files::create_folder(&aside)?;
            let to = aside.join(format!("{}-{}", object.hash, patchswarm_runtime::unix_ms()));
            fs::rename(&path, &to).to("move", &path)?;
            tracing::warn!(to = %to.display(), "a folder had an object's name, and was set aside");
        }
        Ok(())
    }

    /// Fails unless what this release lacks fits beside what the others do. A part of it would serve nobody,
    /// and keep a hotfix out. The claim lasts as long as the result.
    pub(super) fn claim_room(&self, manifest: &Manifest) -> Result<Arc<Manifest>, Error> {
        let (own, mut lacking) = (Arc::new(manifest.clone()), self.lacking(manifest));
        let mut claims = lock(&self.claims);
        claims.retain(|it| it.strong_count() > 0);
        if !lacking.is_empty() {
            lacking
                .extend(claims.iter().filter_map(Weak::upgrade).flat_map(|it| self.lacking(&it)));
            ensure_room(
                lacking.values().sum::<u64>() + SPARE_BYTES,
                &self.root.join(Release::OBJECTS).join(MARK),
            )?;
            claims.push(Arc::downgrade(&own));
        }
        Ok(own)
    }

    /// The files that it has yet to get, with the bytes that each will add.
    fn lacking(&self, manifest: &Manifest) -> BTreeMap<PathBuf, u64> {
        let patch = self.patch(manifest);
        let files = match manifest.layout().has_objects() {
            true => {
                Vec::from_iter(manifest.objects().map(|it| (patch.join(it.path()), it.len.into())))
            }
            false => vec![(patch, manifest.layout().size())],
        };
        let rest = |(path, len): (PathBuf, u64)| {
            let rest = len.saturating_sub(path.metadata().map_or(0, |it| it.len()));
            (rest > 0).then_some((path, rest))
        };
        files.into_iter().filter_map(rest).collect()
    }

    /// The mark only saves hashing before a start.
    pub(super) fn mark(&self, patch: PatchId, is_whole: bool) {
        let path = self.release(patch).join(WHOLE);
        if is_whole { fs::write(path, []) } else { fs::remove_file(path) }.ok();
    }

    /// The objects of the releases that are whole.
    pub(super) fn objects_held(&self) -> Result<BTreeSet<Digest>, Error> {
        let whole = self.releases()?.into_iter().filter(|&it| self.is_whole(it));
        let manifests =
            whole.filter_map(|it| self.manifest(it)).filter(|it| it.layout().has_objects());
        Ok(manifests.flat_map(|it| Vec::from_iter(it.objects().map(|it| it.hash))).collect())
    }

    /// Returns false, and deletes nothing, while a wanted manifest has yet to come: it may be a hotfix of a release that
    /// is going. What cannot be deleted holds up nothing else, and the first such error is returned.
    pub(super) fn sweep(&self, sweep: &Sweep) -> Result<bool, Error> {
        let (objects, mut used) = (self.root.join(Release::OBJECTS), BTreeSet::new());
        let (mut going, mut unwritten) =
            (BTreeSet::from_iter(self.releases()?), lock(&self.unwritten));
        unwritten.retain(|patch, _| sweep.wanted.contains(patch));
        for patch in (&going | &sweep.wanted).into_iter().filter(|&it| !sweep.deletes(it)) {
            let in_memory = unwritten.get(&patch).cloned();
            match in_memory.map_or_else(|| self.sound_manifest(patch), |it| Ok(Some(it)))? {
                Some(manifest) => used.extend(manifest.objects().map(|it| objects.join(it.path()))),
                None if sweep.wanted.contains(&patch) => return Ok(false),
                None => continue,
            }
            going.remove(&patch);
        }
        let delete_release = |patch| {
            let folder = self.release(patch);
            fs::remove_dir_all(&folder).to("delete", &folder)
        };
        let released = going.into_iter().map(delete_release).fold(Ok(()), Result::and);
        // A draft has its object's name, and an extension. What has any other name is not ours.
        let is_unused = |path: &&PathBuf| {
            let (own, name) = (path.with_extension(""), path.file_stem().and_then(OsStr::to_str));
            let object = name.and_then(|it| it.parse().ok()).map(|hash| Object { len: 0, hash });
            object.is_some_and(|it| objects.join(it.path()) == own) && !used.contains(&own)
        };
        let delete =
            |path: &PathBuf| files::if_present(fs::remove_file(path)).to("delete", path).map(drop);
        let empty = |folder: &PathBuf| match is_a_prefix(folder) && files::is_folder(folder)? {
            true => {
                children(folder)?.iter().filter(is_unused).map(delete).fold(Ok(()), Result::and)
            }
            false => Ok(()),
        };
        children(&objects)?.iter().map(empty).fold(released, Result::and).map(|()| true)
    }

    /// `None` only if it is certainly absent or damaged.
    fn sound_manifest(&self, patch: PatchId) -> Result<Option<Manifest>, Error> {
        let path = self.manifest_path(patch);
        let bytes = files::read_own(&path).to("read", &path)?;
        Ok(bytes.and_then(|it| Manifest::from_bytes(&it).ok()).filter(|it| it.id() == patch))
    }

    pub(super) fn releases(&self) -> Result<Vec<PatchId>, Error> {
        let folders = children(&self.root.join(RELEASES))?;
        Ok(folders.iter().filter_map(|it| it.file_name()?.to_str()?.parse().ok()).collect())
    }

    fn release(&self, patch: PatchId) -> PathBuf {
        self.root.join(RELEASES).join(patch.to_string())
    }
}

/// Others, such as `lost+found`, may not even be readable.
fn is_a_prefix(folder: &Path) -> bool {
    folder.file_name().is_some_and(|it| it.len() == 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_whose_manifest_cannot_be_read_is_not_taken_for_dropped() {
        let folder = tempfile::tempdir().unwrap();
        let (store, unread) = (Store::open(folder.path()).unwrap(), PatchId([1; 32]));
        // Every read of a folder fails.
        fs::create_dir_all(store.manifest_path(unread)).unwrap();
        let sweep =
            Sweep { wanted: BTreeSet::new(), dropped: [PatchId([2; 32])].into(), is_full: false };
        assert!(store.sweep(&sweep).is_err());
        assert_eq!(store.releases().unwrap(), [unread]);
    }
}

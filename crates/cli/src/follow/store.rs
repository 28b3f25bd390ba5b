//! The folder in which a server keeps the releases of the channels that it follows.
//!
//! | path | holds |
//! | --- | --- |
//! | `objects/` | the objects of all the releases, each once |
//! | `releases/PATCH/` | a manifest, marks once the release is whole or withdrawn, and the file of one that has no objects |
//! | `channels/HASH` | the latest of each channel, by its path or URL |

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, FileContext, Lock, Readers};
use patchswarm_trust::{Channel, Digest, Manifest, Object, PatchId};
use patchswarm_update::Release;

use crate::failure::Failure;

/// Shows that the folder is ours to delete from, and is locked while a server uses it.
const MARK: &str = "patchswarm-store";
const RELEASES: &str = "releases";
const CHANNELS: &str = "channels";
const WHOLE: &str = "whole";
const WITHDRAWN: &str = "withdrawn";

/// So many of the latest withdrawals outlast their releases. Each takes a peer.
const WITHDRAWALS_MAX: usize = 16;

pub(super) struct Store {
    root: PathBuf,
    /// Manifests that could not be written. Only they can say what may be deleted to make room.
    unwritten: Mutex<BTreeMap<PatchId, Manifest>>,
    _lock: Lock,
}

impl Store {
    pub(super) fn open(root: &Path) -> Result<Self, Failure> {
        let has = |name: &&str| root.join(name).symlink_metadata().is_ok();
        if !has(&MARK) && [Release::OBJECTS, RELEASES, CHANNELS].iter().any(has) {
            return Err(Failure::NotAStore(root.into()));
        }
        files::create_folder(root)?;
        let lock = Lock::take(root.join(MARK))?.ok_or_else(|| Failure::StoreInUse(root.into()))?;
        files::sync_folder(root).to("sync", root)?;
        [Release::OBJECTS, CHANNELS]
            .iter()
            .try_for_each(|it| files::create_folder(root.join(it)))?;
        Ok(Self { root: root.into(), unwritten: Mutex::default(), _lock: lock })
    }

    pub(super) fn channel(&self, location: &Path) -> Option<Channel> {
        Channel::from_bytes(&files::read_small(&self.channel_path(location)).ok()?).ok()
    }

    pub(super) fn keep_channel(&self, location: &Path, channel: &Channel) -> Result<(), Error> {
        files::write_durably(self.channel_path(location), &channel.to_bytes(), Readers::Anyone)
    }

    pub(super) fn manifest(&self, patch: PatchId) -> Option<Manifest> {
        files::read_manifest(&self.manifest_path(patch)).ok().filter(|it| it.id() == patch)
    }

    pub(super) fn manifest_path(&self, patch: PatchId) -> PathBuf {
        self.release(patch).join(Release::MANIFEST)
    }

    pub(super) fn mark_as_withdrawn(&self, patch: PatchId) -> Result<(), Error> {
        let path = self.release(patch).join(WITHDRAWN);
        if path.exists() { Ok(()) } else { files::write_durably(path, &[], Readers::Anyone) }
    }

    /// The releases that were last marked so.
    pub(super) fn withdrawn(&self) -> BTreeSet<PatchId> {
        let marked_at = |it| self.release(it).join(WITHDRAWN).metadata()?.modified();
        let releases = self.releases().unwrap_or_default().into_iter();
        let marked = BTreeSet::from_iter(releases.filter_map(|it| Some((marked_at(it).ok()?, it))));
        marked.into_iter().rev().take(WITHDRAWALS_MAX).map(|(_, patch)| patch).collect()
    }

    pub(super) fn keep_manifest(&self, manifest: &Manifest) -> Result<(), Error> {
        let folder = self.release(manifest.id());
        let write = |()| {
            files::write_durably(
                folder.join(Release::MANIFEST),
                &manifest.to_bytes(),
                Readers::Anyone,
            )
        };
        files::create_folder(&folder).and_then(write).inspect_err(|_| {
            let mut unwritten = self.unwritten.lock().unwrap_or_else(PoisonError::into_inner);
            unwritten.insert(manifest.id(), manifest.clone());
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
        self.release(patch).join(WHOLE).exists()
    }

    /// The mark only saves hashing before a start. A server hashes whatever it serves.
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

    /// Deletes all that these releases do not use. Returns false, and deletes nothing, while one of their
    /// manifests has yet to come: it may be a hotfix of a release that is going. Of those that
    /// are `remembered`, the manifest and the mark of the withdrawal stay.
    pub(super) fn keep_only(
        &self,
        wanted: &BTreeSet<PatchId>,
        remembered: &BTreeSet<PatchId>,
    ) -> Result<bool, Error> {
        let (objects, mut used) = (self.root.join(Release::OBJECTS), BTreeSet::new());
        let mut unwritten = self.unwritten.lock().unwrap_or_else(PoisonError::into_inner);
        unwritten.retain(|patch, _| wanted.contains(patch));
        for &patch in wanted {
            let manifest = self.manifest(patch).or_else(|| unwritten.get(&patch).cloned());
            let Some(manifest) = manifest else { return Ok(false) };
            used.extend(manifest.objects().map(|it| objects.join(it.path())));
        }
        for patch in self.releases()?.into_iter().filter(|it| !wanted.contains(it)) {
            let folder = self.release(patch);
            if !remembered.contains(&patch) {
                fs::remove_dir_all(&folder).to("delete", &folder)?;
            }
            for path in [WHOLE, Release::PAYLOADS].map(|name| folder.join(name)) {
                files::if_present(fs::remove_file(&path)).to("delete", &path)?;
            }
        }
        // A draft has its object's name, and an extension. What has any other name is not ours.
        let is_unused = |path: &&PathBuf| {
            let (own, name) = (path.with_extension(""), path.file_stem().and_then(OsStr::to_str));
            let object = name.and_then(|it| it.parse().ok()).map(|hash| Object { len: 0, hash });
            object.is_some_and(|it| objects.join(it.path()) == own) && !used.contains(&own)
        };
        for folder in children(&objects)?.iter().filter(|it| it.is_dir() && is_a_prefix(it)) {
            for path in children(folder)?.iter().filter(is_unused) {
                files::if_present(fs::remove_file(path)).to("delete", path)?;
            }
        }
        Ok(true)
    }

    fn releases(&self) -> Result<Vec<PatchId>, Error> {
        let folders = children(&self.root.join(RELEASES))?;
        Ok(folders.iter().filter_map(|it| it.file_name()?.to_str()?.parse().ok()).collect())
    }

    fn release(&self, patch: PatchId) -> PathBuf {
        self.root.join(RELEASES).join(patch.to_string())
    }

    fn channel_path(&self, location: &Path) -> PathBuf {
        self.root
            .join(CHANNELS)
            .join(Digest::of(location.as_os_str().as_encoded_bytes()).to_string())
    }
}

/// Others, such as `lost+found`, may not even be readable.
fn is_a_prefix(folder: &Path) -> bool {
    folder.file_name().is_some_and(|it| it.len() == 2)
}

fn children(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    let entries = files::if_present(fs::read_dir(folder)).to("read", folder)?;
    entries.into_iter().flatten().map(|it| Ok(it.to("read", folder)?.path())).collect()
}

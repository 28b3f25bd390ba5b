//! A release's objects and manifest in a store, and the folder in which a command holds them meanwhile.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use patchswarm_runtime::files::{self, FileContext, Lock};
use patchswarm_store::Store;
use patchswarm_trust::{Hint, Manifest, Object};
use patchswarm_update::{ObjectSource, Release, Watcher};
use tempfile::TempDir;

use super::{NamedError, NamedStore, in_lanes};
use crate::Error;

const SCRATCH_PREFIX: &str = "patchswarm-scratch-";

/// A private folder in the system's temporary one, which is deleted when this is dropped.
pub(super) struct Scratch {
    /// First, since Windows deletes no folder whose lock is open.
    _lock: Option<Lock>,
    folder: TempDir,
}

/// Gives a new release the objects of its base.
#[derive(Debug)]
pub(super) struct BaseObjects {
    pub(super) store: Arc<Store>,
    pub(super) version: String,
    /// Each object that is read is kept here, since the way back needs the same ones.
    pub(super) kept_in: PathBuf,
}

impl Scratch {
    /// Also deletes those that killed commands have left, each of which may be as large as the game.
    pub(super) fn new() -> Result<Self, Error> {
        let top = std::env::temp_dir();
        for folder in files::children(&top).unwrap_or_default() {
            let is_ours = folder
                .file_name()
                .is_some_and(|it| it.to_string_lossy().starts_with(SCRATCH_PREFIX));
            // A command makes `objects` only once it holds the lock.
            if is_ours
                && !folder.is_symlink()
                && files::is_folder(&folder.join(Release::OBJECTS)).unwrap_or(false)
                && matches!(Lock::on_folder(&folder), Ok(Some(_)))
            {
                fs::remove_dir_all(&folder).ok();
            }
        }
        let mut builder = tempfile::Builder::new();
        #[cfg(unix)]
        builder.permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700));
        let folder =
            builder.prefix(SCRATCH_PREFIX).tempdir_in(&top).to("create a folder in", &top)?;
        let scratch = Self { _lock: Lock::on_folder(folder.path())?, folder };
        fs::create_dir(scratch.objects()).to("create", &scratch.objects())?;
        Ok(scratch)
    }

    pub(super) fn path(&self) -> &Path {
        self.folder.path()
    }

    /// For the objects that have been read from the store.
    pub(super) fn read_objects(&self) -> PathBuf {
        self.path().join("read")
    }

    pub(super) fn objects(&self) -> PathBuf {
        self.path().join(Release::OBJECTS)
    }
}

impl ObjectSource for BaseObjects {
    /// The new release may go on listing an object that it reads, so a lost one is an error.
    fn read(
        &self,
        manifest: &Manifest,
        generation: u32,
    ) -> Result<Option<Vec<u8>>, patchswarm_update::Error> {
        let name = object_name(manifest, generation);
        let error: Error = match self.store.read(&name) {
            Ok(Some(bytes)) if manifest.matches(generation, &bytes) => {
                let path = self.kept_in.join(object_of(manifest, generation).path());
                // Without room for it, it is read again.
                fs::create_dir_all(path.with_file_name(""))
                    .and_then(|()| fs::write(&path, &bytes))
                    .ok();
                return Ok(Some(bytes));
            }
            Ok(_) => NamedError::LostObject { name, version: self.version.clone() }.into(),
            Err(error) => error.into(),
        };
        Err(patchswarm_update::Error::BaseUnread { reason: error.to_string(), code: error.code() })
    }
}

impl NamedStore {
    /// The generations, among the `wanted` ones, whose objects the store lacks or has at another length, in order.
    pub(super) fn missing_objects(
        &self,
        manifest: &Manifest,
        wanted: impl Fn(u32) -> bool,
    ) -> Result<Vec<u32>, Error> {
        // An early release is one file beside its manifest.
        let count =
            if manifest.layout().has_objects() { manifest.layout().generations() } else { 0 };
        let generations = Vec::from_iter((0..count).filter(|it| wanted(*it)));
        let missing = in_lanes(&generations, |&generation| {
            let found = self.store.len_of(&object_name(manifest, generation))?;
            Ok((found != Some(manifest.layout().file_len(generation) as u64)).then_some(generation))
        })?;
        let mut missing = Vec::from_iter(missing.into_iter().flatten());
        missing.sort_unstable();
        Ok(missing)
    }

    /// Fails unless the store has the `wanted` generations of the release with this `version`.
    pub(super) fn ensure_objects(
        &self,
        manifest: &Manifest,
        version: &str,
        wanted: impl Fn(u32) -> bool,
    ) -> Result<(), Error> {
        let lost = self.missing_objects(manifest, wanted)?.first().copied();
        let name = lost.map(|generation| object_name(manifest, generation));
        name.map_or(Ok(()), |name| {
            Err(NamedError::LostObject { name, version: version.into() }.into())
        })
    }

    /// Those of the `generations` that an earlier run of the same push has not uploaded. They lie in one folder.
    fn left_to_upload(&self, manifest: &Manifest, generations: &[u32]) -> Result<Vec<u32>, Error> {
        let Some(&first) = generations.first() else { return Ok(Vec::new()) };
        let folder = format!("{}/{}", Release::OBJECTS, manifest.object_folder(first));
        let file = |&it: &u32| (object_name(manifest, it), manifest.layout().file_len(it) as u64);
        let wanted = generations.iter().map(file).collect();
        let found = self.store.take_over(folder.trim_end_matches('/'), &wanted)?;
        Ok(generations.iter().copied().filter(|it| !found.contains(&file(it).0)).collect())
    }

    /// Uploads these generations from the scratch folder, and then the manifest.
    pub(super) fn upload(
        &self,
        manifest: &Manifest,
        generations: &[u32],
        scratch: &Scratch,
        watcher: Watcher,
    ) -> Result<(), Error> {
        let generations = &self.left_to_upload(manifest, generations)?;
        let total = generations.iter().map(|it| manifest.layout().file_len(*it) as u64).sum();
        let done = AtomicU64::new(0);
        watcher("uploading", 0, total);
        in_lanes(generations, |&generation| {
            let Object { len, .. } = object_of(manifest, generation);
            let path = scratch.objects().join(object_of(manifest, generation).path());
            let bytes = fs::read(&path).to("read", &path)?;
            if !manifest.matches(generation, &bytes) {
                return Err(patchswarm_runtime::Error::Mismatch(path).into());
            }
            self.store.put(&object_name(manifest, generation), bytes)?;
            watcher(
                "uploading",
                done.fetch_add(len.into(), Ordering::Relaxed) + u64::from(len),
                total,
            );
            Ok(())
        })?;
        Ok(self.store.put(&Hint::default_location(manifest.id()), manifest.to_bytes())?)
    }
}

fn object_of(manifest: &Manifest, generation: u32) -> Object {
    manifest.object(generation).expect("the generation is the manifest's")
}

fn object_name(manifest: &Manifest, generation: u32) -> String {
    let path = manifest.object_path(generation).expect("the generation is the manifest's");
    format!("{}/{path}", Release::OBJECTS)
}

//! The `--out` folder of `publish` and `release`.
//!
//! Its manifest is first written as a draft, and renamed once all else is there. So while there is a draft,
//! no launch has ever depended on what lies beside it, and the next run may clear that away.

use std::fs;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Lock, Place, Readers};
use patchswarm_trust::{Digest, Manifest};
use patchswarm_update::Release;

use super::Secret;
use crate::Error;
use crate::paths::manifest_in;

/// Has a line for the hash of each secret that goes with the draft, so that no other key is ever deleted.
const SECRETS: &str = "unfinished.txt";

/// How many links that lead nowhere yet are followed. A loop of them must end.
const LINKS_MAX: u32 = 8;

/// Keeps a second command from writing to the same folder.
pub(super) struct Out {
    path: PathBuf,
    manifest: PathBuf,
    /// The folders that were made for it, innermost first.
    made: Vec<PathBuf>,
    lock: Option<Lock>,
}

impl Out {
    /// It must lie in none of the files and folders that are `published`.
    pub(super) fn claim(path: &Path, manifest: &Path, published: &[&Path]) -> Result<Self, Error> {
        let real = std::path::absolute(path).to("find", path)?;
        let real = resolve(&real, LINKS_MAX).ok_or_else(|| Error::OutBehindLinks(path.into()))?;
        for patch in published {
            if real.starts_with(patch.canonicalize().to("read", patch)?) {
                return Err(Error::OutInsidePatch(path.into()));
            }
        }
        let is_absent =
            |folder: &&Path| !folder.as_os_str().is_empty() && !files::may_exist(folder);
        let made = path.ancestors().take_while(is_absent).map(Path::to_owned).collect();
        files::create_folder(path)?;
        let lock = Lock::on_folder(path)?.ok_or_else(|| Error::OutInUse(path.into()))?;
        ensure_absent(manifest)?;
        Ok(Self { path: path.into(), manifest: manifest.into(), made, lock: Some(lock) })
    }

    /// Deletes what a run that was cut short has left, but for a key that this one has been `given`.
    pub(super) fn clear_unfinished(&self, given: Option<&Path>) -> Result<(), Error> {
        let (draft, list) = (self.draft(), self.path.join(SECRETS));
        if !files::is_taken(&draft)? || manifest_in(&self.path)?.is_some() {
            return Ok(());
        }
        let hashes = files::if_present(fs::read(&list)).to("read", &list)?.unwrap_or_default();
        let hashes = files::text(&hashes);
        let given = given.map(|it| it.canonicalize().to("read", it)).transpose()?;
        for path in files::children(&self.path.canonicalize().to("read", &self.path)?)? {
            let is_a_key =
                [".key", ".key.new"].iter().any(|it| path.to_string_lossy().ends_with(it));
            if is_a_key && files::is_file(&path)? && Some(&path) != given.as_ref() {
                let hash = Digest::of(&files::read_small(&path)?).to_string();
                if hashes.lines().any(|it| it == hash) {
                    fs::remove_file(&path).to("delete", &path)?;
                }
            }
        }
        if self.manifest.ends_with(Release::MANIFEST) {
            let objects = self.manifest.with_file_name(Release::OBJECTS);
            files::if_present(fs::remove_dir_all(&objects)).to("delete", &objects)?;
        }
        // Or a power cut could bring them back without the draft.
        sync(&self.path)?;
        sync(self.public())?;
        Ok(fs::remove_file(&draft).to("delete", &draft)?)
    }

    /// The manifest comes after the secrets and the `rest`, so that there is never one whose keys are lost.
    pub(super) fn write(
        &self,
        manifest: &Manifest,
        secrets: &[Secret],
        rest: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (draft, list) = (self.draft(), self.path.join(SECRETS));
        let hashes = secrets.iter().map(|it| format!("{}\n", Digest::of(it.text.as_bytes())));
        files::write_durably(&list, String::from_iter(hashes).as_bytes(), Readers::OwnerOnly)?;
        files::write_durably(&draft, &manifest.to_bytes(), Readers::Anyone)?;
        rest()?;
        for Secret { path, text } in secrets {
            files::write_new(path, text.as_bytes(), Readers::OwnerOnly)?;
        }
        let (draft, done) = (Place::from(&draft), Place::from(&self.manifest));
        draft.move_to(&done).to("write", &done)?;
        sync(self.public()).inspect_err(|_| drop(done.move_to(&draft)))?;
        // Without a draft it means nothing.
        fs::remove_file(list).ok();
        Ok(())
    }

    fn draft(&self) -> PathBuf {
        files::with_suffix(&self.manifest, ".unfinished")
    }

    fn public(&self) -> &Path {
        self.manifest.parent().expect("it lies in the folder")
    }
}

impl Drop for Out {
    /// A command that has failed leaves no empty folder.
    fn drop(&mut self) {
        self.lock.take();
        self.made.iter().for_each(|folder| drop(fs::remove_dir(folder)));
    }
}

pub(crate) fn ensure_absent(path: &Path) -> Result<(), Error> {
    if files::is_taken(path)? { Err(Error::WouldOverwrite(path.into())) } else { Ok(()) }
}

fn sync(folder: &Path) -> Result<(), Error> {
    Ok(files::sync_folder(folder).to("sync", folder)?)
}

/// Where an absolute path will lead once its missing folders have been made. `None` if that takes
/// more `links`.
fn resolve(path: &Path, links: u32) -> Option<PathBuf> {
    path.components().try_fold(PathBuf::new(), |mut so_far, part| {
        match part {
            std::path::Component::ParentDir => _ = so_far.pop(),
            _ => so_far.push(part),
        }
        so_far.canonicalize().ok().or_else(|| match so_far.read_link() {
            Ok(target) => resolve(&so_far.with_file_name(target), links.checked_sub(1)?),
            Err(_) => Some(so_far),
        })
    })
}

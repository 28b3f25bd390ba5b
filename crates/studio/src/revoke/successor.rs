//! The key that takes over from a revoked origin's or admission key.
//!
//! Its secret waits in a file of its own until the ledger names it, so a command that is killed loses nothing.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_trust::{Draft, Ledger, ORIGINS_MAX, PeerId};

use crate::Error;
use crate::origin_keys::{draw, origin_name};

const ADMISSION_FILE: &str = "admission.key";

pub(super) struct Successors(PathBuf);

impl Successors {
    pub(super) fn beside(keys: &Path) -> Self {
        Self(keys.into())
    }

    /// Revokes `key`. A running origin keeps its address and its place, and a spare one is dropped.
    pub(super) fn replace(&self, draft: &mut Draft, key: PeerId) -> Result<(), Error> {
        let keys = draft.keys_mut();
        keys.origins.retain(|it| it.key != key || it.address.is_some());
        let origins = keys.origins.iter_mut().map(|it| &mut it.key);
        for job in origins.chain(&mut keys.admission).filter(|it| **it == key) {
            *job = self.read_or_draw(key)?;
        }
        // A grant stays listed, so that this command can be run again by its name.
        let grant = keys.grants.get(&key).cloned();
        draft.revoke(key);
        draft.keys_mut().grants.extend(grant.map(|it| (key, it)));
        Ok(())
    }

    /// Moves each new secret to the file that has held the old one, and returns where they lie. The old secret gets
    /// another name, since another game may use it.
    pub(super) fn put_in_place(
        &self,
        keys: &[PeerId],
        ledger: &Ledger,
    ) -> Result<Vec<PathBuf>, Error> {
        let mut secrets = Vec::new();
        for old in keys {
            let waiting = self.file_after(*old);
            if !files::exists(&waiting)? {
                continue;
            }
            if !ledger.keys().has_server_key(files::read_key(&waiting)?.id()) {
                continue;
            }
            let usual = (0..ORIGINS_MAX).map(origin_name).chain([ADMISSION_FILE.into()]);
            let holds_it = |path: &PathBuf| files::read_key(path).is_ok_and(|it| it.id() == *old);
            let place = usual.map(|name| self.0.join(name)).find(holds_it);
            if let Some(place) = &place {
                let kept = self.0.join(format!("revoked-{old:.16}.key"));
                files::write_durably(&kept, &files::read_small(place)?, Readers::OwnerOnly)?;
                std::fs::rename(&waiting, place).to("write", place)?;
                files::sync_folder(&self.0).to("sync", &self.0)?;
            }
            secrets.push(place.unwrap_or(waiting));
        }
        Ok(secrets)
    }

    fn read_or_draw(&self, old: PeerId) -> Result<PeerId, Error> {
        let path = self.file_after(old);
        if !files::exists(&path)? {
            files::write_new(&path, draw().to_checked_text().as_bytes(), Readers::OwnerOnly)?;
        }
        Ok(files::read_key(&path)?.id())
    }

    fn file_after(&self, old: PeerId) -> PathBuf {
        self.0.join(format!("after-{old:.16}.key"))
    }
}

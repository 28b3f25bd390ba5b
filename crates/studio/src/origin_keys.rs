//! The files of origins' secret keys.

use std::path::{Path, PathBuf};

use patchswarm_runtime::{Error, files};
use patchswarm_trust::{Identity, Manifest, ORIGINS_MAX, PeerId};

use crate::paths::{if_sound, read_if_file, unless_forbidden};

/// Has a line for the key of each origin that `amend` may add.
pub(crate) const SPARES_FILE: &str = "spare-origins.key";

/// An origin's secret key.
#[derive(Clone)]
pub(crate) struct OriginSecret {
    pub(crate) key: Identity,
    /// A publisher's key whose holder may be able to work this one out.
    pub(crate) derived_from: Option<PeerId>,
}

pub(crate) fn origin_name(index: usize) -> String {
    format!("origin-{index}.key")
}

pub(crate) fn spares_text(keys: &[Identity]) -> String {
    keys.iter().map(Identity::to_checked_text).collect()
}

/// The spare keys in a folder. A damaged line is left out, since a new key can take its place.
pub(crate) fn spares_in(folder: &Path) -> Result<Vec<Identity>, Error> {
    let text = files::text(&read_if_file(&folder.join(SPARES_FILE))?.unwrap_or_default());
    Ok(text.lines().filter_map(|line| Identity::from_text(line).ok()).collect())
}

pub(crate) fn draw() -> Identity {
    Identity::generate(&mut rand::rng())
}

impl OriginSecret {
    pub(crate) fn random(key: Identity) -> Self {
        Self { key, derived_from: None }
    }

    pub(crate) fn read(path: &Path) -> Result<Self, Error> {
        let key = files::read_key(path)?;
        let text = files::text(&read_if_file(path)?.unwrap_or_default());
        Ok(Self { key, derived_from: Identity::derived_from(&text) })
    }

    /// The spare keys of a plain patch, and of a release from before ledgers, follow from the publisher's.
    pub(crate) fn derived(manifest: &Manifest, key: PeerId, publisher: &Identity) -> Option<Self> {
        let key = manifest.spare_origin(publisher, manifest.origin_index(&key)?)?;
        Some(Self { key, derived_from: Some(publisher.id()) })
    }

    /// Looks for the secret of `key` among the origins' and the spare keys in these folders.
    pub(crate) fn find(key: PeerId, folders: &[PathBuf]) -> Result<Option<Self>, Error> {
        for folder in folders {
            let paths = (0..ORIGINS_MAX).map(|index| folder.join(origin_name(index)));
            for path in paths.filter(|it| files::is_file(it).unwrap_or(true)) {
                let secret = unless_forbidden(if_sound(Self::read(&path)))?;
                if secret.as_ref().is_some_and(|it| it.key.id() == key) {
                    return Ok(secret);
                }
            }
            if let Some(spare) =
                unless_forbidden(spares_in(folder))?.into_iter().find(|it| it.id() == key)
            {
                return Ok(Some(Self::random(spare)));
            }
        }
        Ok(None)
    }

    pub(crate) fn to_text(&self) -> String {
        match self.derived_from {
            Some(source) => self.key.to_text_derived_from(source),
            None => self.key.to_checked_text(),
        }
    }
}

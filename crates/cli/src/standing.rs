//! What the studio's own folders know of a release, and which of them could not be asked.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use patchswarm_runtime::{Error, ask_the_origins, files};
use patchswarm_trust::Manifest;
use patchswarm_update::Release;

use crate::statement_files::{
    OutOfReach, copies, ensure_stands, holds, note_beside_a_key, noted_copies, places_in, signed_at,
};
use crate::studio::{channels_in, folders_around};

/// Time for a handshake with the far side of the world. A first launch has no origin yet, and waits this long.
const OBJECTION_WAIT_MAX: Duration = Duration::from_secs(2);

pub(crate) struct Standing {
    /// Under every statement that was found.
    pub(crate) manifest: Manifest,
    /// Its copies on sites that are out of reach. Any of them may be alone in holding a withdrawal.
    pub(crate) unread: Vec<OutOfReach>,
}

impl Standing {
    pub(crate) fn of(manifest: &Manifest) -> Self {
        Self { manifest: manifest.clone(), unread: Vec::new() }
    }

    /// Adds what a command has left in this folder of keys, whether it was given the manifest's path or its
    /// URL, or in a copy that has been made from there.
    pub(crate) fn in_folder(self, keys: &Path) -> Result<Self, Error> {
        self.in_folders(&[keys.into()])
    }

    /// The same, and what lies in that `out` and in the folders beside the `keys`. They have other copies of the
    /// key, and one may be the release's own.
    pub(crate) fn around(self, keys: &[PathBuf], out: Option<&Path>) -> Result<Self, Error> {
        let (mut folders, mut places) = (keys.to_vec(), Vec::new());
        folders.extend(out.map(PathBuf::from));
        for keys in keys {
            folders.extend(crate::own_out::find_all(keys, self.manifest.id())?);
            places.extend(beside_any_key(keys, &self.manifest)?);
        }
        self.in_folders(&folders)?.at(&places)
    }

    /// They are taken together, since that tells which are read-only backups.
    fn in_folders(mut self, folders: &[PathBuf]) -> Result<Self, Error> {
        let manifest_in = |out: &PathBuf| out.join("public").join(Release::MANIFEST);
        let (mut places, mut outs) = (Vec::new(), Vec::new());
        for folder in folders {
            places.extend(places_in(folder, &self.manifest)?);
            let has_a_note = holds(&manifest_in(folder), &self.manifest)?
                || crate::own_out::is_of(folder, self.manifest.id())?
                || files::exists(&note_beside_a_key(folder, &self.manifest))?;
            outs.extend(has_a_note.then(|| folder.clone()));
        }
        let Some(first) = outs.first() else { return self.at(&places) };
        let copies = copies(&manifest_in(first), &outs, None, &self.manifest)?.complete()?;
        for place in places.into_iter().chain(copies.in_reach()) {
            self.manifest =
                self.manifest.amended_by_any(&copies.signed_at(&place, &self.manifest)?);
        }
        self.unread.extend(copies.out_of_reach);
        Ok(self)
    }

    pub(crate) fn at(mut self, places: &[PathBuf]) -> Result<Self, Error> {
        for place in places {
            self.manifest = self.manifest.amended_by_any(&signed_at(place, &self.manifest)?);
        }
        Ok(self)
    }
}

/// A statement about a manifest on the web lies beside whichever copy of the key has made it.
pub(crate) fn beside_any_key(keys: &Path, manifest: &Manifest) -> Result<Vec<PathBuf>, Error> {
    let name = format!("{:.16}", manifest.id());
    Ok(folders_around(keys)?.iter().map(|it| it.join(&name)).collect())
}

/// For a command that makes no release live, and so need not be held up by a site that is out of reach.
pub(crate) fn amended_in(keys: &Path, manifest: &Manifest) -> Result<Manifest, Error> {
    Ok(Standing::of(manifest).in_folder(keys)?.manifest)
}

/// Whether the release in this `out` is live on a channel of a site that it was copied to, and that is in reach.
pub(crate) fn is_live(out: &Path, release: &Manifest) -> Result<bool, Error> {
    for copy in noted_copies(out)?.iter().filter(|it| it.is_dir()) {
        let channels = copy.ancestors().nth(2).map_or(Ok(Vec::new()), channels_in)?;
        if channels.iter().any(|it| it.channel.live().patch == release.id()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether one says yes, as it would to a player. Fails if one knows of a withdrawal.
pub(crate) fn is_confirmed_by_an_origin(known: &Manifest) -> Result<bool, Error> {
    ask(known, &|| false)
}

/// Fails if an origin that answers promptly knows of a withdrawal.
pub(crate) fn ensure_no_origin_objects(known: &Manifest) -> Result<(), Error> {
    let began = Instant::now();
    ask(known, &|| began.elapsed() > OBJECTION_WAIT_MAX).map(drop)
}

fn ask(known: &Manifest, give_up: &dyn Fn() -> bool) -> Result<bool, Error> {
    // Without its channel, on which it need not be live.
    let bare = Manifest::from_bytes(&known.to_bytes()).expect("it has been read before");
    let (heard, is_confirmed) = ask_the_origins(&bare.amended_by_any(known.statements()), give_up)?;
    ensure_stands(&heard).map(|()| is_confirmed)
}

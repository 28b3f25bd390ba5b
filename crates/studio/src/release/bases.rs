//! Finds a release's base, and the folders in which that one's objects lie.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Manifest;
use patchswarm_runtime::files::{self, FileContext};
use patchswarm_update::{Base, Release};

use crate::given::{Channel, Given, Located};
use crate::launch::Earlier;
use crate::paths::{ensure_local, if_sound, manifest_in, public_manifest, unless_forbidden};
use crate::{Error, base_note};

/// The secret of a sealed release, in its `--out`.
pub(crate) const UNLOCK_KEY: &str = "unlock.key";

/// The release that `--base` names.
pub(super) struct Named {
    pub(super) release: Located,
    /// The channel on which it is live, if it was named by that.
    pub(super) channel: Option<Channel>,
}

impl Named {
    /// `given` is a public folder, the manifest in it, the `--out` around it, or a channel.
    pub(super) fn read(given: &Path) -> Result<Self, Error> {
        ensure_local(given)?;
        let given = given.canonicalize().to("read", given)?;
        let path = match public_manifest(&given) {
            _ if files::is_file(&given)? => given,
            inner if files::exists(&inner)? => inner,
            _ => given.join(Release::MANIFEST),
        };
        let given = Given::read(&path)?;
        Ok(Self { release: given.live()?, channel: given.channel().cloned() })
    }

    pub(super) fn open(self, earlier: &Earlier, earlier_out: Option<&Path>) -> Result<Base, Error> {
        let manifest = earlier.base.clone().unwrap_or(self.release.manifest);
        let places = Vec::from_iter(
            [self.release.location].into_iter().chain(self.channel.map(|it| it.location)),
        );
        // A site's copy has neither the secret of a sealed release nor the notes.
        let own = out_of(&manifest, earlier);
        let around = places.iter().filter_map(|it| it.ancestors().nth(2));
        let outs = Vec::from_iter(around.chain(earlier_out).chain(own.as_deref()));
        let mut all = Vec::new();
        for place in &places {
            let more = base_note::folders(place, &manifest, &outs)?;
            all.extend(Vec::from_iter(more.into_iter().filter(|it| !all.contains(it))));
        }
        Ok(Base { folders: all, release: open(manifest, &outs)? })
    }
}

/// The `--out` of a release, if it is among the studio's noted folders.
pub(super) fn out_of(release: &Manifest, earlier: &Earlier) -> Option<PathBuf> {
    let holds_it =
        |out: &PathBuf| manifest_in(out).ok().flatten().is_some_and(|it| it.id() == release.id());
    earlier.folders().into_iter().find(holds_it)
}

/// One that is still sealed is opened if one of these folders has the secret.
pub(super) fn open(manifest: Manifest, outs: &[&Path]) -> Result<Release, Error> {
    let mut release = Release::maybe_sealed(manifest, None)?;
    for out in outs {
        // A job that makes hotfixes may be kept from the secret on purpose.
        if release.is_sealed()
            && let Some(key) =
                unless_forbidden(if_sound(files::read_unlock_key(&out.join(UNLOCK_KEY))))?
        {
            release = Release::maybe_sealed(release.manifest().clone(), Some(key))?;
        }
    }
    Ok(release)
}

//! Finds a release's base, and the folders in which that one's objects lie.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Manifest;
use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_update::{Base, Release};

use crate::Error;
use crate::given::{Channel, Given, Located};
use crate::launch::Earlier;
use crate::paths::{
    ensure_local, if_sound, manifest_in, public_manifest, real_path, unless_forbidden,
};

/// The secret of a sealed release, in its `--out`.
pub(super) const UNLOCK_KEY: &str = "unlock.key";

/// A file in `--out` with a line for the objects of each release beneath this one, since a hotfix's own
/// folder has only what was new.
const NOTE: &str = "bases.txt";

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
            let more = folders(place, &manifest, &outs)?;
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

/// Those that have any of the objects of the manifest at `path`, by the notes in these `--out` folders.
pub(crate) fn folders(
    path: &Path,
    manifest: &Manifest,
    outs: &[&Path],
) -> Result<Vec<PathBuf>, Error> {
    let has_any = |folder: &Path| {
        let mut looks = manifest.objects().map(|it| files::exists(&folder.join(it.path())));
        let mut first = || looks.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false));
        unless_forbidden(files::is_folder(folder).and_then(|is_one| Ok(is_one && first()?)))
    };
    let mut candidates = vec![path.with_file_name(Release::OBJECTS)];
    for out in outs {
        let Some(out) = real_path(&out.join("."))? else { continue };
        let note = files::if_present(std::fs::read(out.join(NOTE))).to("read", &out.join(NOTE))?;
        candidates.push(out.join("public").join(Release::OBJECTS));
        for noted in files::text(&note.unwrap_or_default()).lines().map(Path::new) {
            match has_any(noted)? {
                true => candidates.push(noted.into()),
                false => candidates.extend(after_a_move(noted, &out)),
            }
        }
    }
    let mut folders = Vec::new();
    for folder in candidates {
        if let Some(folder) = real_path(&folder)?
            && !folders.contains(&folder)
            && has_any(&folder)?
        {
            folders.push(folder);
        }
    }
    Ok(folders)
}

/// Where a `noted` folder lies if any folder around both it and `out` has moved. An object is named by its
/// hash, so a wrong place does no harm.
fn after_a_move<'a>(noted: &'a Path, out: &'a Path) -> impl Iterator<Item = PathBuf> {
    let ends = noted.ancestors().skip(1).filter_map(|it| noted.strip_prefix(it).ok());
    ends.flat_map(|end| out.ancestors().map(move |it| it.join(end)))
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

pub(super) fn note(out: &Path, base: Option<&Base>) -> Result<(), Error> {
    let Some(Base { folders, .. }) = base else { return Ok(()) };
    let text = String::from_iter(folders.iter().map(|it| format!("{}\n", it.display())));
    Ok(files::write_durably(out.join(NOTE), text.as_bytes(), Readers::Anyone)?)
}

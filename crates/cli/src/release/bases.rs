//! Finds a release's base, and the folders in which that one's objects lie.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{Error, Manifest};
use patchswarm_trust::Channel;
use patchswarm_update::{Base, Release};

use crate::failure::Failure;
use crate::statement_files::{places_in, signed_at};
use crate::studio::{folders_around, if_sound, manifest_in, real_path, unless_barred};

/// The secret of a sealed release, in its `--out`.
pub(super) const UNLOCK_KEY: &str = "unlock.key";

/// A file in `--out` with a line for the objects of each release beneath this one, since a hotfix's own
/// folder has only what was new.
const NOTE: &str = "bases.txt";

/// `given` is a public folder, the manifest in it, the `--out` around it, or a channel on which it is live.
pub(crate) fn read(given: &Path, earlier_out: Option<&Path>) -> Result<Base, Failure> {
    let given = given.canonicalize().to("read", given)?;
    let path = match given.join("public").join(Release::MANIFEST) {
        _ if files::is_file(&given)? => given,
        inner if files::exists(&inner)? => inner,
        _ => given.join(Release::MANIFEST),
    };
    let (manifest, places) = match Channel::looks_like_file(&files::read_small(&path)?) {
        true => {
            let live = patchswarm_runtime::load_manifest(&path, None)?;
            let listed = live.via().into_iter().flat_map(|it| it.manifest_at.clone());
            let places = Vec::from_iter(listed.chain([path]));
            (live, places)
        }
        false => {
            let (manifest, places) = (files::read_manifest(&path)?, vec![path]);
            (with_its_statements(manifest, &places)?, places)
        }
    };
    // A site's copy has neither the secret of a sealed release nor the notes.
    let is_a_copy = !places[0].ends_with(Path::new("public").join(Release::MANIFEST));
    let own = earlier_out.filter(|_| is_a_copy).map_or(Ok(None), |it| out_of(&manifest, it))?;
    let around = places.iter().filter_map(|it| it.ancestors().nth(2));
    let outs = Vec::from_iter(around.chain(earlier_out).chain(own.as_deref()));
    let mut all = Vec::new();
    for place in &places {
        let more = folders(place, &manifest, &outs)?;
        all.extend(Vec::from_iter(more.into_iter().filter(|it| !all.contains(it))));
    }
    Ok(Base { folders: all, release: open(manifest, &outs)? })
}

/// The `--out` of that release, if it lies beside these `keys`.
pub(super) fn out_of(release: &Manifest, keys: &Path) -> Result<Option<PathBuf>, Error> {
    for out in folders_around(keys)? {
        if manifest_in(&out)?.is_some_and(|it| it.id() == release.id()) {
            return Ok(Some(out));
        }
    }
    Ok(None)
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
        unless_barred(files::is_folder(folder).and_then(|is_one| Ok(is_one && first()?)))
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

/// They tell whether it has been unlocked. A damaged file of them is no reason not to release.
fn with_its_statements(manifest: Manifest, places: &[PathBuf]) -> Result<Manifest, Error> {
    places.iter().try_fold(manifest, |it, place| {
        Ok(it.amended_by_any(&if_sound(signed_at(place, &it))?.unwrap_or_default()))
    })
}

/// One that is still sealed is opened if one of these folders has the secret.
pub(super) fn open(manifest: Manifest, outs: &[&Path]) -> Result<Release, Failure> {
    let places = outs.iter().map(|out| places_in(out, &manifest)).collect::<Result<Vec<_>, _>>()?;
    let mut release =
        Release::maybe_sealed(with_its_statements(manifest, &places.concat())?, None)?;
    for out in outs {
        // A job that makes hotfixes may be kept from the secret on purpose.
        if release.is_sealed()
            && let Some(key) =
                unless_barred(if_sound(files::read_unlock_key(&out.join(UNLOCK_KEY))))?
        {
            release = Release::maybe_sealed(release.manifest().clone(), Some(key))?;
        }
    }
    Ok(release)
}

pub(super) fn note(out: &Path, base: Option<&Base>) -> Result<(), Failure> {
    let Some(Base { folders, .. }) = base else { return Ok(()) };
    let text = String::from_iter(folders.iter().map(|it| format!("{}\n", it.display())));
    Ok(files::write_durably(out.join(NOTE), text.as_bytes(), Readers::Anyone)?)
}

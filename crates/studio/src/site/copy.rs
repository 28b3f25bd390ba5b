//! `promote --copy`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{Controls, copy_patch, is_url};
use patchswarm_trust::{Digest, Hint, Manifest, PatchId};
use patchswarm_update::Release;

use super::folders::let_all_read;
use super::objects::has;
use crate::Error;
use crate::base_note;
use crate::in_clear::InClear;
use crate::paths::{manifest_at, public_manifest, real_path};

/// The folder beside a channel that has one for each release's manifest.
pub(crate) const RELEASES: &str = "releases";

/// A release that is to be copied.
pub(crate) struct Source<'a> {
    pub(crate) manifest: &'a Manifest,
    /// The manifest's path.
    pub(crate) location: &'a Path,
    /// The manifest or the channel that the command line names.
    pub(crate) given: &'a Path,
    /// The studio's folders, among which the release's own `--out` may be.
    pub(crate) outs: &'a [PathBuf],
}

/// The path that a release's manifest has, or would have, on a site.
pub(crate) fn manifest_in(site: &Path, patch: PatchId) -> PathBuf {
    site.join(PathBuf::from_iter(Hint::default_location(patch).split('/')))
}

/// Copies a release into a site. Nothing is written before all that it names.
pub(crate) fn copy(source: &Source, site: &Path, is_sealed: bool) -> Result<(), Error> {
    let Source { manifest, location: from, given, .. } = *source;
    if is_url(from) {
        return Err(Error::CopyFromTheWeb);
    }
    let (to, name) = (manifest_in(site, manifest.id()), Release::patch_name(manifest));
    let patch =
        if manifest.layout().has_objects() { site.join(name) } else { to.with_file_name(name) };
    let mut sources = vec![from.with_file_name(name), given.with_file_name(name)];
    sources.extend(base_note::folders(from, manifest, &[&from.with_file_name("..")])?);
    let in_clear = InClear::read(&if is_sealed { source.noting_folders()? } else { Vec::new() })?;
    if is_sealed {
        ensure_nothing_shows(manifest, &sources, &in_clear, &patch)?;
    }
    copy_patch(manifest, (&sources, &patch), &|_| false, &Controls::default())?;
    cut_to_length(manifest, &patch)?;

    let folder = to.parent().expect("it lies in a folder of its own");
    files::create_folder(folder)?;
    in_clear.pass_on(folder)?;
    let objects = manifest.objects().map(|it| patch.join(it.path()));
    let_all_read(site, &Vec::from_iter(objects.chain([patch.clone(), folder.into()])));
    Ok(files::write_durably(&to, &manifest.to_bytes(), Readers::Everyone)?)
}

impl Source<'_> {
    /// The folders that may list the objects which the release has from an open base.
    fn noting_folders(&self) -> Result<Vec<PathBuf>, Error> {
        let mut folders = vec![self.location.with_file_name("")];
        folders.extend(
            real_path(self.location)?.and_then(|it| it.ancestors().nth(2).map(PathBuf::from)),
        );
        for out in self.outs {
            if manifest_at(&public_manifest(out))?.is_some_and(|it| it.id() == self.manifest.id()) {
                folders.push(out.clone());
            }
        }
        Ok(folders)
    }
}

/// Only what is new in a sealed release is encrypted. So fails if the copy would bring the site an object
/// of a base that is not sealed, and that the studio may never have shown.
fn ensure_nothing_shows(
    sealed: &Manifest,
    sources: &[PathBuf],
    in_clear: &InClear,
    site: &Path,
) -> Result<(), Error> {
    let shown = hashes_in(site, sealed)?;
    let hashes = &BTreeSet::from_iter(sealed.objects().map(|it| it.hash)) - &shown;
    for source in sources {
        if hashes_in(source, sealed)?.is_subset(&shown) {
            continue;
        }
        for path in manifests_beside(source)? {
            // What cannot be read is not known to be sealed.
            let shows = files::read_manifest(&path).map_or(true, |base| {
                base.objects().any(|it| hashes.contains(&it.hash))
                    && !Release::maybe_sealed(base, None).is_ok_and(|it| it.is_sealed())
            });
            if shows {
                return Err(Error::BaseInClear(path));
            }
        }
    }
    if hashes.iter().any(|it| in_clear.has(it)) { Err(Error::ObjectsInClear) } else { Ok(()) }
}

/// Those of the release's objects that have a file in this folder.
fn hashes_in(objects: &Path, release: &Manifest) -> Result<BTreeSet<Digest>, Error> {
    let mut hashes = BTreeSet::new();
    for object in release.objects() {
        hashes.extend(files::exists(&objects.join(object.path()))?.then_some(object.hash));
    }
    Ok(hashes)
}

/// Those of the releases whose objects lie in this folder: all of a site's, or the one of a public folder.
fn manifests_beside(objects: &Path) -> Result<Vec<PathBuf>, Error> {
    let (releases, mut manifests) = (objects.with_file_name(RELEASES), Vec::new());
    if !files::is_folder(&releases)? {
        return Ok(vec![objects.with_file_name(Release::MANIFEST)]);
    }
    for folder in files::children(&releases)? {
        // A copy that was cut short leaves a folder with none.
        let manifest = folder.join(Release::MANIFEST);
        manifests.extend(files::is_taken(&manifest)?.then_some(manifest));
    }
    Ok(manifests)
}

/// Each object begins with the right bytes by now, but a web server would send any that follow too.
fn cut_to_length(manifest: &Manifest, objects: &Path) -> Result<(), Error> {
    for object in
        manifest.objects().filter(|it| manifest.layout().has_objects() && !has(objects, it))
    {
        let path = objects.join(object.path());
        let file = files::open_own(&path).to("write", &path)?;
        file.set_len(object.len.into()).and_then(|()| file.sync_all()).to("write", &path)?;
    }
    Ok(())
}

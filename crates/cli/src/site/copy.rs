//! `promote --copy`.

use std::collections::BTreeSet;
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{Controls, Error, copy_patch, is_url};
use patchswarm_trust::{Change, Digest, Manifest};
use patchswarm_update::Release;

use super::folders::let_all_read;
use super::objects::has;
use crate::failure::Failure;
use crate::release::bases;
use crate::statement_files::{
    COPIES_NOTE, ensure_stands, signed_at, take_turn_beside, write_statements,
};
use crate::{own_out, ways};

/// The folder beside a channel that has one for each release's manifest.
const RELEASES: &str = "releases";

/// The path that this manifest has, or would have, in the folder of `channel`.
pub(crate) fn copy_of(manifest: &Manifest, channel: &Path) -> PathBuf {
    channel.with_file_name(PathBuf::from_iter(place_of(manifest).split('/')))
}

/// The way there from the channel's folder, as the channel lists it.
pub(crate) fn place_of(manifest: &Manifest) -> String {
    format!("{RELEASES}/{:.16}/{}", manifest.id(), Release::MANIFEST)
}

/// Copies the release whose manifest was `given` into the folder of `channel`, and returns the path of the
/// manifest there. Nothing is written before all that it names. `keys` is the folder of the publisher's key.
pub(crate) fn copy(
    given: &Path,
    release: &Release,
    channel: &Path,
    keys: &Path,
) -> Result<PathBuf, Failure> {
    let manifest = release.manifest();
    let from = manifest.via().map_or(given, |via| &via.manifest_at[0]);
    if is_url(from) {
        return Err(Failure::CopyFromTheWeb);
    }
    let (to, name) = (copy_of(manifest, channel), Release::patch_name(manifest));
    let patch = if manifest.layout().has_objects() { channel } else { &to }.with_file_name(name);
    let mut sources = vec![from.with_file_name(name), given.with_file_name(name)];
    sources.extend(bases::folders(from, manifest, &[&from.with_file_name("..")])?);
    if release.is_sealed() {
        ensure_nothing_shows(manifest, &sources, &patch)?;
    }
    copy_patch(manifest, (&sources, &patch), &|_| false, &Controls::default())?;
    cut_to_length(manifest, &patch)?;

    let folder = to.parent().expect("it lies in a folder of its own");
    files::create_folder(folder)?;
    let objects = manifest.objects().map(|it| patch.join(it.path()));
    let written = Vec::from_iter(objects.chain([patch.clone(), folder.into()]));
    let_all_read(&channel.with_file_name(""), &written);
    let real = from.canonicalize().to("read", from)?;
    let out = match real.ancestors().nth(2) {
        Some(out) if own_out::has_keys(out)? => Some(out.into()),
        // It may come from another site.
        _ => own_out::find(keys, manifest.id())?,
    };
    out.iter().for_each(|out: &PathBuf| own_out::note(keys, out, manifest));
    match out.map_or(Ok(()), |out| note_copy(&out, folder, channel)) {
        // An archive of releases may be read-only for good.
        Err(Error::File { reason, .. })
            if matches!(reason.kind(), PermissionDenied | ReadOnlyFilesystem) =>
        {
            tracing::warn!(%reason, "the copy is not noted, so give `withdraw`, `unlock` and `amend` the channel");
        }
        noted => noted?,
    }
    let _turn = take_turn_beside(&to, channel);
    copy_statements(from, &to, manifest)?;
    files::write_durably(&to, &manifest.to_bytes(), Readers::Everyone)?;
    Ok(to)
}

/// Only what is new in a sealed release is encrypted. So fails if the copy would bring the site an object
/// of a base that is not sealed, and that the studio may never have shown.
fn ensure_nothing_shows(
    sealed: &Manifest,
    sources: &[PathBuf],
    site: &Path,
) -> Result<(), Failure> {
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
                return Err(Failure::BaseInClear(path));
            }
        }
    }
    Ok(())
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
        manifests.extend(files::is_folder(&folder)?.then(|| folder.join(Release::MANIFEST)));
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

/// Notes in a release's `out` that this `folder`, beside that `channel`, has a copy.
fn note_copy(out: &Path, folder: &Path, channel: &Path) -> Result<(), Error> {
    let line = ways::line(out, folder)?;
    let path = out.join(COPIES_NOTE);
    let _turn = take_turn_beside(&path, channel);
    let note = files::text(
        &files::if_present(std::fs::read(&path)).to("read", &path)?.unwrap_or_default(),
    );
    if note.lines().any(|it| it == line) {
        return Ok(());
    }
    let others = note.lines().filter(|it| ways::places(out, it)[0] != ways::places(out, &line)[0]);
    let lines = String::from_iter(others.chain([&*line]).flat_map(|it| [it, "\n"]));
    files::write_durably(&path, lines.as_bytes(), Readers::Anyone)
}

/// The copy keeps any statement that it has been given since it was made. Another command may add one to
/// the original meanwhile, so that is read until it stays the same.
fn copy_statements(from: &Path, to: &Path, manifest: &Manifest) -> Result<(), Error> {
    loop {
        let original = signed_at(from, manifest)?;
        let all = [&original[..], &signed_at(to, manifest)?].concat();
        let latest = manifest.amended_by_any(&all);
        ensure_stands(&latest)?;
        let current = all.iter().find(|it| matches!(it.change, Change::Current { .. }));
        if current.is_some() || latest.statements().next().is_some() {
            write_statements(to, &latest, current)?;
        }
        if signed_at(from, manifest)? == original {
            return Ok(());
        }
    }
}

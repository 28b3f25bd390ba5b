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
use crate::in_clear::InClear;
use crate::own_out::COPIES_NOTE;
use crate::release::bases;
use crate::statement_files::{
    ensure_stands, note_beside_a_key, signed_at, take_turn_beside, write_statements,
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
/// manifest there. Nothing is written before all that it names. `keys` are the folders of the publisher's key, and
/// of the keys before it. The copy gets all the statements that are `known`, since its source may be an old one.
pub(crate) fn copy(
    given: &Path,
    (release, known): (&Release, &Manifest),
    channel: &Path,
    keys: &[PathBuf],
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
    let mut noting = Vec::new();
    if release.is_sealed() {
        noting.extend(out_around(from)?.into_iter().chain([from.with_file_name("")]));
        for keys in keys {
            noting.extend(own_out::find_all(keys, manifest.id())?);
        }
    }
    let in_clear = InClear::read(&noting)?;
    if release.is_sealed() {
        ensure_nothing_shows(manifest, (&sources, &in_clear), &patch)?;
    }
    copy_patch(manifest, (&sources, &patch), &|_| false, &Controls::default())?;
    cut_to_length(manifest, &patch)?;

    let folder = to.parent().expect("it lies in a folder of its own");
    files::create_folder(folder)?;
    in_clear.pass_on(folder)?;
    let objects = manifest.objects().map(|it| patch.join(it.path()));
    let written = Vec::from_iter(objects.chain([patch.clone(), folder.into()]));
    let_all_read(&channel.with_file_name(""), &written);
    note_copy((from, manifest), keys, folder, channel)?;
    let _turn = take_turn_beside(&to, channel);
    copy_statements(from, &to, known)?;
    files::write_durably(&to, &manifest.to_bytes(), Readers::Everyone)?;
    Ok(to)
}

/// Only what is new in a sealed release is encrypted. So fails if the copy would bring the site an object
/// of a base that is not sealed, and that the studio may never have shown.
fn ensure_nothing_shows(
    sealed: &Manifest,
    (sources, in_clear): (&[PathBuf], &InClear),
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
    if hashes.iter().any(|it| in_clear.has(it)) { Err(Failure::ObjectsInClear) } else { Ok(()) }
}

/// The `--out` whose public folder has the manifest at this path, if it lies in one.
fn out_around(manifest: &Path) -> Result<Option<PathBuf>, Error> {
    let real = manifest.canonicalize().to("read", manifest)?;
    let Some(out) = real.ancestors().nth(2) else { return Ok(None) };
    Ok(own_out::has_keys(out)?.then(|| out.into()))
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

/// Notes that this `folder`, beside that `channel`, has a copy of the release that came `from` there. The note goes
/// into the release's `--out`, or else beside the first of the `keys`.
fn note_copy(
    (from, release): (&Path, &Manifest),
    keys: &[PathBuf],
    folder: &Path,
    channel: &Path,
) -> Result<(), Error> {
    let out = match out_around(from)? {
        Some(out) => Some(out),
        // It may come from another site.
        _ => keys.iter().find_map(|it| own_out::find(it, release.id()).transpose()).transpose()?,
    };
    out.iter().for_each(|out: &PathBuf| own_out::note(&keys[0], out, release));
    match out.map(|it| add_line(&it.join(COPIES_NOTE), folder, channel)) {
        // An archive of releases may be read-only for good.
        Some(Err(Error::File { reason, .. }))
            if matches!(reason.kind(), PermissionDenied | ReadOnlyFilesystem) => {}
        Some(noted) => return noted,
        None => {}
    }
    // The key may come from a pipe, and have no folder.
    add_line(&note_beside_a_key(&keys[0], release), folder, channel).ok();
    tracing::warn!(
        "the copy is not noted in the release's --out, so give `withdraw`, `unlock` and `amend` the channel"
    );
    Ok(())
}

fn add_line(path: &Path, folder: &Path, channel: &Path) -> Result<(), Error> {
    let out = &path.with_file_name("");
    let line = ways::line(out, folder)?;
    let _turn = take_turn_beside(path, channel);
    let note =
        files::text(&files::if_present(std::fs::read(path)).to("read", path)?.unwrap_or_default());
    if note.lines().any(|it| it == line) {
        return Ok(());
    }
    let others = note.lines().filter(|it| ways::places(out, it)[0] != ways::places(out, &line)[0]);
    let lines = String::from_iter(others.chain([&*line]).flat_map(|it| [it, "\n"]));
    files::write_durably(path, lines.as_bytes(), Readers::Anyone)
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

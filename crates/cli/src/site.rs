//! A channel's folder, as a web server serves it.
//!
//! `promote --copy` gives it one `objects/` for all releases, and `releases/ID/` for each manifest.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{
    Controls, Error, LoadedChannel, copy_patch, is_url, load_manifest, read_with_servers,
    statement_location,
};
use patchswarm_trust::{Manifest, Object};
use patchswarm_update::Release;

use crate::failure::Failure;
use crate::release::bases;

/// Copies the release whose manifest was `given` into the folder of `channel`, and returns the path of the
/// manifest there. Nothing is written before all that it names.
pub(crate) fn copy(given: &Path, manifest: &Manifest, channel: &Path) -> Result<PathBuf, Failure> {
    let from = manifest.via().map_or(given, |via| &via.manifest_at[0]);
    if is_url(from) {
        return Err(Failure::CopyFromTheWeb);
    }
    let folder = channel.with_file_name("releases").join(format!("{:.16}", manifest.id()));
    let (to, name) = (folder.join(Release::MANIFEST), Release::patch_name(manifest));
    let patch = if manifest.layout().has_objects() { channel } else { &to }.with_file_name(name);
    let mut sources = vec![from.with_file_name(name), given.with_file_name(name)];
    sources.extend(bases::folders(from, manifest, &[&from.with_file_name("..")])?);
    let is_there = |at| manifest.object(at).is_some_and(|object| has(&patch, &object));
    copy_patch(manifest, (&sources, &patch), &is_there, &Controls::default())?;

    files::create_folder(&folder)?;
    let objects = manifest.objects().map(|it| patch.join(it.path()));
    let_all_read(
        &channel.with_file_name(""),
        &Vec::from_iter(objects.chain([patch.clone(), folder])),
    );
    // The copy may have been withdrawn or amended since it was made.
    let latest = manifest.amended_by_any(&read_with_servers(statement_location(&to))?);
    if latest.statements().eq(manifest.statements()) {
        copy_statements(from, &to)?;
    }
    files::write_durably(&to, &manifest.to_bytes(), Readers::Everyone)?;
    match load_manifest(&to, None)?.withdrawal() {
        Some(reason) => Err(Error::Withdrawn(reason.into()).into()),
        None => Ok(to),
    }
}

/// These paths, and the folders between the `site` and them, whatever the umask. Or the web server would show
/// the channel, and not its release. What another user has put there stays as it is.
#[cfg(unix)]
fn let_all_read(site: &Path, paths: &[PathBuf]) {
    use std::os::unix::fs::PermissionsExt;

    for path in paths.iter().flat_map(|it| it.ancestors().take_while(|&it| it != site)) {
        let Ok(found) = path.metadata() else { continue };
        let (mode, wanted) =
            (found.permissions().mode(), if found.is_dir() { 0o555 } else { 0o444 });
        if mode & wanted != wanted {
            std::fs::set_permissions(path, PermissionsExt::from_mode(mode | wanted)).ok();
        }
    }
}

#[cfg(not(unix))]
fn let_all_read(_: &Path, _: &[PathBuf]) {}

/// Each file whose name begins as that of the manifest's statement does.
fn copy_statements(from: &Path, to: &Path) -> Result<(), Error> {
    let (first, folder) = (statement_location(from), from.with_file_name("."));
    let start = first.file_name().unwrap_or_default().to_string_lossy();
    for entry in folder.read_dir().to("read", &folder)? {
        let entry = entry.to("read", &folder)?;
        if let Some(suffix) = entry.file_name().to_string_lossy().strip_prefix(&*start) {
            let copy = files::with_suffix(&statement_location(to), suffix);
            files::write_durably(copy, &files::read_small(&entry.path())?, Readers::Everyone)?;
        }
    }
    Ok(())
}

/// Warns if a new origin would not find all of the live release. What is on the web is taken to have it all.
pub(crate) fn warn_of_missing_objects(by: &LoadedChannel, live: &Manifest) {
    let places = by.channel.grant().releases.iter().map(|it| by.place_of(it));
    let places = Vec::from_iter(places.chain([by.location.clone()]));
    let is_on_the_web = !live.terms().mirrors.is_empty() || places.iter().any(|it| is_url(it));
    if is_on_the_web || !live.layout().has_objects() {
        return;
    }
    let folders = Vec::from_iter(places.iter().map(|it| it.with_file_name(Release::OBJECTS)));
    let is_missing = |object: &Object| !folders.iter().any(|it| has(it, object));
    if let missing @ 1.. = live.objects().filter(is_missing).count() {
        tracing::warn!(
            "a new origin will not find {missing} of this release's objects: it has no mirror, and they \
             lie neither beside the channel nor beside any of its releases; promote it again with --copy"
        );
    }
}

/// An object never changes, and whoever fetches it checks it. So a hotfix need not read the whole game.
fn has(objects: &Path, object: &Object) -> bool {
    objects.join(object.path()).metadata().is_ok_and(|it| it.len() == u64::from(object.len))
}

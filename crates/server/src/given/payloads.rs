//! Finds the payloads of the releases that a server is given.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{Error, Manifest, Options, Part};
use patchswarm_update::Release;

/// A server is given a release's public folder, or else the patch in it.
pub(super) fn patch_in(path: &Path, manifest: &Manifest) -> PathBuf {
    let inside = path.join(Release::patch_name(manifest));
    let is_public =
        manifest.index().is_some() && (files::may_exist(&inside) || !is_the_patch(path, manifest));
    if is_public { inside } else { path.into() }
}

pub(super) fn has_a_patchs_name(path: &Path) -> bool {
    path.ends_with(Release::OBJECTS) || path.ends_with(Release::PAYLOADS)
}

fn is_the_patch(path: &Path, manifest: &Manifest) -> bool {
    has_a_patchs_name(path)
        || files::is_file(path).unwrap_or(false)
        || manifest.objects().any(|it| files::may_exist(&path.join(it.path())))
}

/// What a seeder's state folder lies beside, so that its secret is never inside what is published:
/// the file or folder by its own name, or the public folder that holds these payloads.
pub(super) fn served(path: &Path) -> Result<PathBuf, Error> {
    // A seeder that has had its identity beside the payloads keeps it, since its ticket names it.
    let is_public = has_a_patchs_name(path)
        && (files::exists(&path.with_file_name(Release::MANIFEST))?
            || !files::exists(&files::with_suffix(path, ".seed-state"))?);
    let path = if is_public { path.with_file_name(".") } else { path.into() };
    match path.file_name() {
        Some(_) => Ok(path),
        None => path.canonicalize().to("read", &path),
    }
}

/// Those for which the server has a later release of the same game, which players can install.
pub(super) fn mark_the_replaced(all: &mut [Options]) {
    let rank = |it: &Options| {
        let release = Release::maybe_sealed(it.manifest.clone(), None).ok()?;
        let is_open = !release.is_sealed() && it.manifest.withdrawal().is_none();
        is_open.then(|| (release.index().product.clone(), release.index().number))
    };
    let ranks = Vec::from_iter(all.iter().filter(|_| all.len() > 1).map(rank));
    for (options, own) in all.iter_mut().zip(&ranks) {
        let is_later = |(product, number): &(_, _)| {
            own.as_ref().is_some_and(|it| it.0 == *product && it.1 < *number)
        };
        options.is_replaced = ranks.iter().flatten().any(is_later);
    }
}

/// A hotfix's folder lacks its base's objects. It gets a hard link to each that another of these releases
/// has, or else a copy, so that the base's folder can be deleted later.
pub(super) fn share_objects(all: &[Options]) -> Result<(), Error> {
    let folders = Vec::from_iter(all.iter().filter_map(|options| match &options.part {
        Part::Origin { path, .. } | Part::Seeder { path, .. } => Some((&options.manifest, path)),
        Part::Player { .. } => None,
    }));
    let is_served = |it: &Manifest| it.layout().has_objects() && it.withdrawal().is_none();
    for (place, (manifest, own)) in folders.iter().enumerate().filter(|it| is_served(it.1.0)) {
        let mut missing =
            manifest.objects().map(|it| it.path()).filter(|it| !files::may_exist(&own.join(it)));
        let shared = missing.try_for_each(|name| {
            let found = folders
                .iter()
                .map(|it| it.1.join(&name))
                .find(|it| files::is_file(it).unwrap_or(false));
            found.map_or(Ok(()), |from| link_or_copy(&from, &own.join(&name)))
        });
        match shared {
            // That release then ends by itself, for lack of an object.
            Err(error) if place > 0 => tracing::warn!(%error, "an object was not shared"),
            shared => shared?,
        }
    }
    Ok(())
}

fn link_or_copy(from: &Path, to: &Path) -> Result<(), Error> {
    to.parent().map(files::create_folder).transpose()?;
    std::fs::hard_link(from, to).or_else(|_| {
        files::write_durably(to, &std::fs::read(from).to("read", from)?, Readers::Anyone)
    })
}

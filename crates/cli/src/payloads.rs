//! Points a server's options at the payloads of the releases that it is to serve.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{
    Archive, Controls, Error, Host, Loaded, Manifest, Options, Part, load_manifest_unless_stopped,
};
use patchswarm_update::Release;

use crate::records::{
    former_state, has_a_patchs_name, inner_state, recall, recall_notes, with_kept_statements,
};

/// A server is given a release's public folder, or else the patch in it.
pub(crate) fn find_payloads(options: &mut Options) {
    if let Part::Origin { path, .. } | Part::Seeder { path, .. } = &mut options.part
        && options.manifest.index().is_some()
        && let inside = path.join(Release::patch_name(&options.manifest))
        && (inside.exists() || !is_the_patch(path, &options.manifest))
    {
        *path = inside;
    }
}

fn is_the_patch(path: &Path, manifest: &Manifest) -> bool {
    has_a_patchs_name(path)
        || path.is_file()
        || manifest.objects().any(|it| path.join(it.path()).exists())
}

/// What a seeder's state folder lies beside, so that its secret is never inside what is published:
/// the file or folder by its own name, or the public folder that holds these payloads.
pub(crate) fn served(path: &Path) -> Result<PathBuf, Error> {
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

/// For a release, a mirror may be given as the URL of the public folder.
pub(crate) fn mirror_urls(manifest: &Manifest, urls: &[String]) -> Vec<String> {
    let in_full = |url: &String| {
        manifest
            .index()
            .map_or(url.clone(), |_| Release::patch_url(Release::patch_name(manifest), url))
    };
    urls.iter().map(in_full).collect()
}

/// The same, as the manifest spells those that it lists or has listed.
pub(crate) fn listed_mirror_urls(manifest: &Manifest, urls: &[String]) -> Vec<String> {
    let listed = [&manifest.terms().mirrors, manifest.published_mirrors()].concat();
    let meant = mirror_urls(manifest, &listed);
    let spelled =
        |url: String| meant.iter().position(|it| *it == url).map_or(url, |at| listed[at].clone());
    mirror_urls(manifest, urls).into_iter().map(spelled).collect()
}

/// The options of `first`, and then those for serving each of these public folders beside it.
///
/// The others have state folders of their own inside the first's.
pub(crate) fn with_others(first: Options, also: &[PathBuf]) -> Result<Vec<Options>, Error> {
    let others = also.iter().map(|it| beside(&first, it)).collect::<Result<Vec<_>, _>>()?;
    let (top, given) = (first.state.clone(), [vec![first], others].concat());
    let (former, archive) =
        (Vec::from_iter(given.iter().filter_map(former_state)), Archive::open([&*top]));
    let mut all = Vec::<Options>::new();
    for mut options in given {
        options.manifest = with_kept_statements(&options.manifest, (&top, &former), &archive)?;
        recall_notes(&mut options)?;
        match all.iter_mut().find(|it| it.manifest.id() == options.manifest.id()) {
            None => all.push(options),
            // It is served once, but a statement may lie in either place, now or later.
            Some(same) => {
                same.manifest = same.manifest.amended_by_any(options.manifest.statements());
                same.also_at.extend(options.location.into_iter().chain(options.found_at));
                same.also_at.extend(options.also_at);
            }
        }
    }
    // The first comes last, once the others have left its folder.
    all.iter_mut().rev().try_for_each(|it| recall(it, (&top, &former), &archive))?;
    share_objects(&all)?;
    mark_the_replaced(&mut all);
    if all.len() > 1 || matches!(all[0].part, Part::Origin { .. }) {
        let host = Host::new(all.iter().map(|it| it.manifest.clone()).collect())?;
        let host = host.with_archive(&archive);
        all.iter_mut().for_each(|it| it.host = Some(host.clone()));
    }
    Ok(all)
}

/// Those for which the server has a later release of the same game, which players can install.
fn mark_the_replaced(all: &mut [Options]) {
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
fn share_objects(all: &[Options]) -> Result<(), Error> {
    let folders = Vec::from_iter(all.iter().filter_map(|options| match &options.part {
        Part::Origin { path, .. } | Part::Seeder { path, .. } => Some((&options.manifest, path)),
        Part::Player { .. } => None,
    }));
    let is_served = |it: &Manifest| it.layout().has_objects() && it.withdrawal().is_none();
    for (place, (manifest, own)) in folders.iter().enumerate().filter(|it| is_served(it.1.0)) {
        let mut missing =
            manifest.objects().map(|it| it.path()).filter(|it| !own.join(it).exists());
        let shared = missing.try_for_each(|name| {
            let found = folders.iter().map(|it| it.1.join(&name)).find(|it| it.is_file());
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

/// It has the same identity as `first`.
fn beside(first: &Options, public: &Path) -> Result<Options, Error> {
    let location = public.join(Release::MANIFEST);
    let Loaded { manifest, found_at } =
        load_manifest_unless_stopped(&location, first.publisher, &Controls::default(), &drop)?;
    let state = inner_state(&first.state, &manifest);
    let mut options = Options { manifest, state, ticket: None, record: None, ..first.clone() };
    options.mirrors.clear();
    options.also_at.clear();
    (options.location, options.found_at) = (Some(location), found_at);
    if let Part::Origin { path, .. } | Part::Seeder { path, .. } = &mut options.part {
        *path = public.join(Release::patch_name(&options.manifest));
    }
    if let Part::Seeder { .. } = options.part {
        patchswarm_runtime::share_identity(&first.state, &options.state, &first.manifest)?;
    }
    Ok(options)
}

//! The mirrors that `amend` is given.

use patchswarm_runtime::Manifest;
use patchswarm_update::Release;

pub(crate) fn mirror_urls(manifest: &Manifest, urls: &[String]) -> Vec<String> {
    Release::mirror_urls(manifest, urls)
}

/// The same, as the manifest spells those that it lists or has listed.
pub(crate) fn listed_mirror_urls(manifest: &Manifest, urls: &[String]) -> Vec<String> {
    let listed = [&manifest.terms().mirrors, manifest.published_mirrors()].concat();
    let meant = mirror_urls(manifest, &listed);
    let spelled =
        |url: String| meant.iter().position(|it| *it == url).map_or(url, |at| listed[at].clone());
    mirror_urls(manifest, urls).into_iter().map(spelled).collect()
}

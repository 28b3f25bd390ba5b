//! Where a following server gets a release from, before it asks the swarm.

use std::path::PathBuf;

use patchswarm_runtime::{Controls, Error, copy_patch, is_url};
use patchswarm_trust::{Manifest, WebUrl};
use patchswarm_update::Release;

use super::{Follower, lock};

/// Copies the release from the studio's folders, and says whether it is whole now. A seeder gives
/// the swarm the first try, so that thousands do not all ask one web server.
pub(super) fn fetch(
    follower: &Follower,
    manifest: &Manifest,
    is_first: bool,
    controls: &Controls,
) -> Result<bool, Error> {
    let (store, from) = (&follower.store, sources(follower, manifest));
    if manifest.layout().has_objects() && !manifest.objects().all(|it| store.has_file_for(&it)) {
        store.mark(manifest.id(), false);
    }
    let prefers_the_swarm =
        is_first && follower.origin.is_none() && from.first().is_some_and(|it| is_url(it));
    if store.is_whole(manifest.id()) || prefers_the_swarm {
        return Ok(store.is_whole(manifest.id()));
    }
    // After a failure, even those may be what is wrong.
    let trusts = is_first && manifest.layout().has_objects();
    let held = if trusts { store.objects_held()? } else { Default::default() };
    let is_there = |generation| {
        manifest
            .object(generation)
            .is_some_and(|it| held.contains(&it.hash) && store.has_file_for(&it))
    };
    match copy_patch(manifest, (&from, &store.patch(manifest)), &is_there, controls) {
        Ok(()) => store.mark(manifest.id(), true),
        Err(error @ (Error::Stopped | Error::DiskFull { .. })) => return Err(error),
        Err(error) => {
            tracing::warn!(patch = %manifest.id(), %error, "asking the swarm for the rest")
        }
    }
    Ok(store.is_whole(manifest.id()))
}

/// The release's own folder, the channels', those of all the other releases, which may be its bases, and
/// its mirrors.
fn sources(follower: &Follower, manifest: &Manifest) -> Vec<PathBuf> {
    let mut manifests = manifest.via().map_or(Vec::new(), |it| it.manifest_at.clone());
    for by in lock(&follower.channels).values().filter(|_| manifest.layout().has_objects()) {
        manifests.push(by.found_at.clone().unwrap_or(by.location.clone()));
        let others = by.channel.grant().releases.iter().filter(|it| it.patch != manifest.id());
        manifests.extend(others.map(|it| by.place_of(it)));
    }
    let name = Release::patch_name(manifest);
    let beside = |place: &PathBuf| match place.to_str().filter(|_| is_url(place)).map(WebUrl::parse)
    {
        Some(Ok(url)) => url.beside(name).to_string().into(),
        _ => place.with_file_name(name),
    };
    manifests.iter().map(beside).chain(manifest.terms().mirrors.iter().map(PathBuf::from)).collect()
}

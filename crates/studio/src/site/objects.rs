//! Whether servers will find a release's objects where its channel leads them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_runtime::{is_url, resolve_hint};
use patchswarm_trust::{Hint, Manifest, Object, PatchId};
use patchswarm_update::Release;

use crate::Error;

/// Fails if an object of the `live` release lies in the channel's folders only damaged, and warns of those
/// that a new origin would not find. `manifest_of` gives the other listed releases, and the live one's
/// was read from `source`.
pub(crate) fn check_objects(
    channel: &Path,
    hints: &[Hint],
    live: &Manifest,
    manifest_of: &dyn Fn(PatchId) -> Option<Manifest>,
    source: &Path,
) -> Result<(), Error> {
    if !live.layout().has_objects() {
        return Ok(());
    }
    let (on_the_web, here): (Vec<_>, Vec<_>) =
        hints.iter().partition(|it| is_url(it.location.as_ref()));
    let places = [channel.into()]
        .into_iter()
        .chain(here.iter().map(|it| resolve_hint(channel, &it.location)));
    let folders = Vec::from_iter(places.map(|it| it.with_file_name(Release::OBJECTS)));
    let mut missing = missing_from(&folders, live)?;
    // A release on the web is taken to have been uploaded whole.
    for listed in on_the_web {
        match manifest_of(listed.patch) {
            Some(other) => {
                let brought = BTreeSet::from_iter(other.objects().map(|it| it.hash));
                missing.retain(|it| !brought.contains(&it.hash));
            }
            None => {
                let own = source.with_file_name(Release::OBJECTS);
                let is_known =
                    listed.patch == live.id() && !is_url(source) && files::is_folder(&own)?;
                missing.retain(|it| is_known && !has(&own, it));
            }
        }
    }
    if !missing.is_empty() && live.terms().mirrors.is_empty() {
        tracing::warn!(
            "a new origin will not find {} of this release's objects: it has no mirror, and they \
             lie neither beside the channel nor beside any of its releases; promote it again with --copy",
            missing.len()
        );
    }
    Ok(())
}

/// The objects that none of these folders has. Each of the others is read, and one copy must be sound.
fn missing_from(folders: &[PathBuf], release: &Manifest) -> Result<Vec<Object>, Error> {
    let mut missing = Vec::new();
    'objects: for (generation, object) in (0..).zip(release.objects()) {
        let mut fault = None;
        for path in folders.iter().map(|it| it.join(object.path())) {
            let Some(found) = files::if_present(path.metadata()).transpose() else { continue };
            let is_whole = found.map(|it| it.len() == u64::from(object.len));
            match is_whole
                .and_then(|it| it.then(|| std::fs::read(&path)).transpose())
                .to("read", &path)
            {
                Ok(Some(bytes)) if release.matches(generation, &bytes) => continue 'objects,
                Err(error) => fault = Some(error.into()),
                _ => fault = Some(Error::DamagedObject(path)),
            }
        }
        fault.map_or(Ok(()), Err)?;
        missing.push(object);
    }
    Ok(missing)
}

/// Whether a file of its name and length lies there. It may be damaged.
pub(crate) fn has(objects: &Path, object: &Object) -> bool {
    objects.join(object.path()).metadata().is_ok_and(|it| it.len() == u64::from(object.len))
}

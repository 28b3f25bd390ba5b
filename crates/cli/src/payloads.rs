//! Points a server's options at the payloads of the releases that it is to serve.

use std::path::Path;

use patchswarm_runtime::{Error, Options, Part, files};
use patchswarm_update::Release;

/// A server is given a release's public folder, in which the patch is one file.
pub(crate) fn find_payloads(options: &mut Options) {
    if let Part::Origin { path, .. } | Part::Seeder { path, .. } = &mut options.part
        && options.manifest.index().is_some()
        && !path.ends_with(Release::PAYLOADS)
    {
        path.push(Release::PAYLOADS);
    }
}

/// The options for serving the release in `public` beside the patch of `first`. It has a state
/// folder of its own inside the first's, with the same identity.
pub(crate) fn beside(first: &Options, public: &Path) -> Result<Options, Error> {
    let manifest = files::read_manifest(&public.join(Release::MANIFEST))?;
    let state = first.state.join("also").join(&manifest.id().to_string()[..16]);
    let mut options = Options { manifest, state, ticket: None, record: None, ..first.clone() };
    options.mirrors.clear();
    if let Part::Origin { path, .. } | Part::Seeder { path, .. } = &mut options.part {
        *path = public.join(Release::PAYLOADS);
    }
    if let Part::Seeder { .. } = options.part {
        patchswarm_runtime::share_identity(&first.state, &options.state)?;
    }
    Ok(options)
}

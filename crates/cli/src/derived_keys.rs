//! The keys of origins that `amend` has added. Whoever has the publisher's key can work them out, so they
//! must not outlive it.

use std::path::Path;

use patchswarm_runtime::files;
use patchswarm_trust::{Identity, Manifest, PeerId};

use crate::failure::Failure;

/// The text with which the origin's `key` from this `file` goes on into a release of this `publisher`.
/// `earlier` is the manifest beside the file, which tells of a key that has no mark.
pub(crate) fn carry_on(
    (file, key): (&Path, &Identity),
    earlier: Option<&Manifest>,
    publisher: PeerId,
) -> Result<String, Failure> {
    let is_spare = |it: &&Manifest| {
        it.origin_index(&key.id()).is_some_and(|at| usize::from(at) >= it.published_origins().len())
    };
    let marked = Identity::derived_from(&files::text(&files::read_small(file)?));
    match marked.or(earlier.filter(is_spare).map(Manifest::publisher)) {
        None => Ok(key.to_text()),
        Some(source) if source == publisher => Ok(key.to_text_derived_from(source)),
        Some(_) => Err(Failure::DerivedOriginKey(file.into())),
    }
}

//! Where a generation's bytes lie on a mirror.

use std::ops::Range;

use patchswarm_trust::{Manifest, WebUrl};
use url::Url;

/// A range of one file on a mirror.
#[derive(Debug, PartialEq)]
pub(crate) struct Piece {
    pub(crate) url: Url,
    pub(crate) range: Range<u64>,
    pub(crate) file_len: u64,
}

impl Piece {
    pub(crate) fn len(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// The pieces that make up a generation, in order. `mirror` is the patch's own URL, so a folder's
/// files or a release's objects lie under it, and a studio uploads the folder as it is.
pub(crate) fn pieces(manifest: &Manifest, mirror: &WebUrl, generation: u32) -> Vec<Piece> {
    let layout = manifest.layout();
    if let Some(path) = manifest.object_path(generation).filter(|_| layout.has_objects()) {
        let (url, file_len) = (mirror.inside(&path).into(), layout.file_len(generation) as u64);
        return vec![Piece { url, range: 0..file_len, file_len }];
    }
    let from = layout.offset(generation);
    let to = from + layout.file_len(generation) as u64;
    let Some(listing) = manifest.listing() else {
        return vec![Piece {
            url: mirror.clone().into(),
            range: from..to,
            file_len: layout.size(),
        }];
    };
    let spans = listing.entries().iter().scan(0, |end, entry| {
        *end += entry.size();
        Some((entry, *end - entry.size(), *end))
    });
    let touched = spans.filter(|&(_, start, end)| start.max(from) < end.min(to));
    let piece = |(entry, start, end): (&patchswarm_trust::Entry, u64, u64)| {
        let url = mirror.inside(&entry.path).into();
        Piece { url, range: start.max(from) - start..end.min(to) - start, file_len: end - start }
    };
    touched.map(piece).collect()
}

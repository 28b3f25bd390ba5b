//! What a release consists of. Nothing here touches a file, and no input causes a panic.
//!
//! Each file of a build is cut into *pieces* of one length, by which an install is checked, and into
//! *chunks* by its content. A *payload* makes the chunks that some older build lacks; the whole build is
//! the payload for an empty one. A payload is a list of *segments*, each of which can be decoded alone.

mod ancestry;
mod build;
mod chunks;
mod cipher;
mod index;
mod kinship;
mod limits;
mod outline;
mod packed;
mod parts;
mod route;
pub mod segment;

pub use build::{Build, Entry, Kind, Piece};
pub(crate) use build::{OWN_FOLDER, is_listable, link_objection};
pub use chunks::{Chunk, Cuts};
pub(crate) use chunks::{Cutter, with_starts};
pub use cipher::SegmentKey;
pub use index::{Ancestry, Borrowed, DELTAS_MAX, Index, Payload, Segment, Wishes};
pub(crate) use limits::PATTERNS_MAX;
pub(crate) use outline::{Holding, Need, Outline, Preload, Prints, Sealed};
pub(crate) use packed::{DROPPED_MAX, UNPACKED_MAX};
pub(crate) use route::{Leg, Placed, Route, Start};

/// Why an index or a segment cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// It is cut short, garbled or beyond a limit.
    #[error("{0}")]
    Malformed(&'static str),
    /// A path is unsafe, or there are too many.
    #[error(transparent)]
    Listing(#[from] patchswarm_trust::ListingError),
}

pub(crate) fn ensure(holds: bool, otherwise: &'static str) -> Result<(), FormatError> {
    if holds { Ok(()) } else { Err(FormatError::Malformed(otherwise)) }
}

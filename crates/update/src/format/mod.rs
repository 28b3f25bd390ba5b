//! What a release consists of. Nothing here touches a file, and no input causes a panic.
//!
//! Each file of a build is cut into *pieces* of one length, and the index lists their hashes. A
//! *payload* makes the pieces that some older build lacks; the whole build is the payload for an
//! empty one. A payload is a row of *segments*, each of which can be decoded alone.

mod build;
mod index;
mod kinship;
pub mod segment;

pub use build::{Build, Entry, Kind, Piece};
pub(crate) use build::{OWN_FOLDER, is_listable, link_objection};
pub use index::{DELTAS_MAX, Index, Payload, Segment};
pub(crate) use index::{DROPPED_MAX, UNPACKED_MAX};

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

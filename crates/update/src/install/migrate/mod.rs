//! Reads what earlier releases of patchswarm kept in an install. No other module knows their formats.
//!
//! Readers get today's values and write nothing. The first update stores those, and deletes the earlier files.

mod download;
mod profile;
mod record;

pub(super) use download::unpack_download;
pub(super) use profile::{clear_away_profile, profile};
pub(super) use record::{clear_away_record, record};

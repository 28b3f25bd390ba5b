//! A channel's folder, as a web server serves it.
//!
//! `promote --copy` gives it one `objects/` for all releases, and `releases/ID/` for each manifest.

mod copy;
mod folders;
mod objects;

pub(crate) use copy::{RELEASES, Source, copy, manifest_in};
pub(crate) use folders::create;
pub(crate) use objects::{check_objects, has};

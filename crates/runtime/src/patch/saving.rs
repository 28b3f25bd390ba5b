//! What every kind of download has in common when it starts and when it saves.

use std::time::Duration;

use patchswarm_protocol::statements::Cleared;

use crate::Error;

/// A file's times move in steps, of up to 2 s on some file systems, so a write can hide in the
/// step of the one before. Setting the time back further than that makes every write show.
pub(super) const BACKDATING: Duration = Duration::from_secs(3);

/// Asked just before a save. `None` gives the work up.
pub(crate) type Clear<'a> = &'a dyn Fn() -> Result<Option<Cleared>, Error>;

/// What was on disk at the start.
#[derive(Debug)]
pub(crate) enum Found {
    Nothing,
    /// Something that an earlier run left.
    Leftovers,
    /// Somebody's work, of which a repair on request keeps nothing. It stays as it is until nobody in
    /// reach knows of a withdrawal.
    ToOverwrite,
    Output(Verified),
}

/// The file matched the manifest while these were its modification times.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Verified(pub(super) u64);

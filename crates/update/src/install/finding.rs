//! What the judging of [a killed update](super::untouched) hands on.

use crate::format::Build;

/// What a release has done to the game so far.
pub(super) enum Finding {
    Untouched,
    /// The disk cannot tell, as when a file cannot be read, or files were added to a folder that has no
    /// record, or the player has deleted the game. All stays as it is, for a later run to judge.
    InDoubt,
    /// It has begun, but the player has put this version back, or files were only added to it.
    Whole(Build),
    /// Finishing is the only way to a game that can be played.
    Mixed,
}

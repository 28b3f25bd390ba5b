//! The time by which the publisher wants every player to have the patch.

use serde::{Deserialize, Serialize};

/// Until then, players take from the studio's servers only what they need in order to meet it. Both
/// times are milliseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deadline {
    /// When the publisher chose it.
    pub set_ms: u64,
    /// When the patch should be saved.
    pub due_ms: u64,
}

impl Deadline {
    /// Its tag among a manifest's additions, and the kind of the statement that replaces it.
    pub(crate) const TAG: u32 = 2;
}

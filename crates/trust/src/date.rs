//! The date under a signature in a game's swarm.

use serde::{Deserialize, Serialize};

/// When the ledger was signed that a signer held, in Unix milliseconds, or zero if it held none.
///
/// No clock sets it, since the thief of an origin's key can put its victims' clocks back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Date(pub u64);

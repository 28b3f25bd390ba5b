//! How the model names a peer.

/// A peer's index in the plan.
pub(crate) type Id = u32;

//! Lets the simulator replace Ed25519, which would take half of its time, with something cheaper.
//!
//! This module exists only under the `stand-in-signatures` feature, and holds no cheap scheme
//! itself. `clippy.toml` forbids its one entry point everywhere but in the simulator.

use std::cell::Cell;
use std::sync::OnceLock;

use crate::{PeerId, Signature};

/// What the simulator puts in Ed25519's place.
#[derive(Clone, Copy)]
pub struct StandIn {
    /// Gives the one signature that stands for this key's on this message.
    pub sign: fn(&PeerId, &[u8]) -> Signature,
    /// Says whether a signature holds. The last argument is Ed25519's verdict on it.
    pub verify: fn(&PeerId, &[u8], &Signature, &dyn Fn() -> bool) -> bool,
}

static STAND_IN: OnceLock<StandIn> = OnceLock::new();

thread_local! {
    static COUNTS: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

/// The signatures that this thread has made, and checked, since the last call. The simulator
/// charges a peer for them as if they were real.
pub fn take_signature_counts() -> (u64, u64) {
    COUNTS.take()
}

pub(crate) fn count_one_made() {
    COUNTS.with(|counts| counts.update(|(made, checked)| (made + 1, checked)));
}

/// The first scheme that a process gives is the one that it keeps.
pub(crate) fn adopt(scheme: StandIn) -> StandIn {
    *STAND_IN.get_or_init(|| scheme)
}

/// `None` if this process has no stand-in.
pub(crate) fn verdict(
    signer: &PeerId,
    message: &[u8],
    signature: &Signature,
    ed25519: &dyn Fn() -> bool,
) -> Option<bool> {
    COUNTS.with(|counts| counts.update(|(made, checked)| (made, checked + 1)));
    STAND_IN.get().map(|scheme| (scheme.verify)(signer, message, signature, ed25519))
}

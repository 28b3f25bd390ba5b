//! Turns on the one flaw that the environment variable `FLAW` names. `scripts/break-builds` adds this
//! file to a scratch copy of the protocol.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};

use patchswarm_trust::PeerId;

static CHOSEN: LazyLock<String> = LazyLock::new(|| std::env::var("FLAW").unwrap_or_default());
static CHANCES: AtomicU32 = AtomicU32::new(0);

pub(crate) struct Flaw(pub(crate) &'static str);

impl Flaw {
    pub(crate) fn is_on(&self) -> bool {
        *CHOSEN == self.0
    }

    /// Strikes at every `n`th chance, counted over all peers.
    pub(crate) fn every(&self, n: u32) -> bool {
        self.is_on() && CHANCES.fetch_add(1, Ordering::Relaxed) % n == n - 1
    }

    /// Strikes at the first chance that any peer has.
    pub(crate) fn once(&self) -> bool {
        self.is_on() && CHANCES.fetch_add(1, Ordering::Relaxed) == 0
    }

    /// Strikes one key in `n`, and always the same ones.
    pub(crate) fn picks(&self, key: &PeerId, n: u8) -> bool {
        self.is_on() && key.0[0] % n == 0
    }
}

/// False for a flag, and `None` for an option.
pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

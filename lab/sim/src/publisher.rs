//! The statements of a launch. The plan says when each is made known.

use patchswarm_trust::{Change, Digest, Identity, Manifest, Statement};

pub(crate) struct Publisher {
    /// What mirrors serve until they get the withdrawal.
    pub(crate) current: Statement,
    pub(crate) withdrawal: Statement,
    /// The same, signed by the stranger.
    pub(crate) forgery: Statement,
    /// Whoever brings either to a peer calls under this key, which has no ticket.
    pub(crate) stranger: Identity,
}

impl Publisher {
    pub(crate) fn new(manifest: &Manifest, key: &Identity) -> Self {
        let stranger = Identity::from_bytes(&Digest::of(b"a stranger").0);
        let current = Change::Current { serial: 0, expires_ms: None, home: Digest([0; 32]) };
        let withdraw =
            |key| Statement::issue(manifest, key, Change::withdrawal(manifest.id(), "as planned"));
        Self {
            current: Statement::issue(manifest, key, current),
            withdrawal: withdraw(key),
            forgery: withdraw(&stranger),
            stranger,
        }
    }
}

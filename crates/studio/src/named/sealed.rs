//! Opening the releases that a push has sealed.

use patchswarm_trust::{Identity, Ledger, PatchId, Salt, UnlockKey};
use patchswarm_update::Release;

use super::NamedStore;
use crate::Error;

impl NamedStore {
    /// A release of this store, opened if the `signer` has sealed it.
    pub(super) fn release(
        &self,
        ledger: &Ledger,
        patch: PatchId,
        signer: &Identity,
    ) -> Result<Release, Error> {
        let manifest = self.manifest(ledger, patch)?;
        let key = unlock_key(signer, manifest.salt());
        Ok(Release::maybe_sealed(manifest, Some(key))?)
    }
}

/// The key of a sealed push follows from the key that signed it, so a runner that vanishes loses nothing.
pub(crate) fn unlock_key(signer: &Identity, salt: Salt) -> UnlockKey {
    let material = [&signer.to_bytes()[..], &salt].concat();
    UnlockKey(blake3::derive_key("patchswarm 1 unlock key of a push", &material))
}

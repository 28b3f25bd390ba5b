//! Proofs that the first release stored. Its peers signed each block's header, and not a batch.

use super::Proof;
use crate::domain::{Kind, Message};
use crate::{Digest, Manifest};

impl Proof {
    /// This message is longer than a batch's, so a signature on one is never one on the other.
    pub(super) fn is_signed_as_in_first_release(
        &self,
        manifest: &Manifest,
        payload_hash: Digest,
    ) -> bool {
        let message = Message::new(Kind::Block, manifest.id())
            .field(self.generation.to_le_bytes())
            .field(self.coefficients.0)
            .field(payload_hash.0);
        manifest.is_of_first_release()
            && self.signature.path.is_empty()
            && self.signer.verify(&message, &self.signature.of_root).is_ok()
    }
}

//! Proofs that the first release stored. Its peers signed each block's header, and not a batch.

use super::Proof;
use crate::domain::{Kind, Message};
use crate::{BatchSignature, Digest, Manifest};

impl Proof {
    /// The fields are today's, but no path follows the signature.
    pub(super) fn from_first_release(wire: &[u8]) -> Option<Self> {
        let (fields, []) = postcard::take_from_bytes(wire).ok()? else { return None };
        let (signer, ticket, generation, coefficients, of_root, column, payload, file) = fields;
        let signature = BatchSignature { of_root, path: Vec::new() };
        Some(Self { signer, ticket, generation, coefficients, signature, column, payload, file })
    }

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

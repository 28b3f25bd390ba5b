//! Coded blocks, and the signature that makes their uploader answerable for them.

use std::sync::Arc;

use bytes::Bytes;
use patchswarm_coding::Coefficients;
use serde::{Deserialize, Serialize};

use crate::batch::{BATCH_MAX, Leaf};
use crate::{
    BatchSignature, Date, Digest, Identity, Manifest, PeerId, Ticket, VerifiedBatches, VerifyError,
};

/// A coded block as it travels. The link that it arrives on says who must have signed it.
///
/// It names no key, interval or receiver: it is right or wrong for ever, so replaying an honest
/// peer's block can never harm that peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// The generation that it mixes.
    pub generation: u32,
    /// The weight of each source block in the payload.
    pub coefficients: Coefficients,
    /// Over the generation or its object, the coefficients and the payload's hash.
    pub signature: BatchSignature,
    /// The mix.
    pub payload: Bytes,
}

/// An uploader's signed word that a payload is a certain mix. The word may still be false.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedHeader {
    signer: PeerId,
    generation: u32,
    coefficients: Coefficients,
    payload_hash: Digest,
    signature: BatchSignature,
    /// Shared by all of the signer's blocks, and so kept until the last of them is judged.
    ticket: Option<Arc<Ticket>>,
}

impl Block {
    /// Vouches for `payload`. If it is wrong the signer will be expelled, so check it first. Any date is
    /// the ledger's.
    pub fn sign(
        manifest: &Manifest,
        identity: &Identity,
        generation: u32,
        coefficients: Coefficients,
        payload: Bytes,
    ) -> (Self, SignedHeader) {
        Self::sign_all(
            manifest,
            (identity, manifest.date()),
            generation,
            vec![(coefficients, payload)],
        )
        .remove(0)
    }

    /// Like [`sign`](Self::sign), with one signature for every few blocks.
    pub fn sign_all(
        manifest: &Manifest,
        (identity, date): (&Identity, Option<Date>),
        generation: u32,
        mixes: impl IntoIterator<Item = (Coefficients, Bytes)>,
    ) -> Vec<(Self, SignedHeader)> {
        let (hashes, mixes): (Vec<_>, Vec<_>) =
            mixes.into_iter().map(|mix| (Digest::of(&mix.1), mix)).unzip();
        let subject = manifest.subject(generation);
        let leaves = mixes.iter().zip(&hashes).map(|(mix, &hash)| Leaf::new(subject, &mix.0, hash));
        let leaves = Vec::from_iter(leaves);
        let signatures = leaves
            .chunks(BATCH_MAX)
            .flat_map(|it| BatchSignature::sign(manifest, identity, date, it));
        let signer = identity.id();
        let signed = |(((coefficients, payload), payload_hash), signature)| {
            let header = SignedHeader {
                signer,
                generation,
                coefficients,
                payload_hash,
                signature,
                ticket: None,
            };
            (header.to_block(payload), header)
        };
        mixes.into_iter().zip(hashes).zip(signatures).map(signed).collect()
    }

    /// Checks the generation, the length and the signature. A block that passes is either good or
    /// can be proved bad; the proof's shape depends on the length, which must therefore be exact.
    pub fn verify(
        &self,
        manifest: &Manifest,
        signer: &PeerId,
    ) -> Result<SignedHeader, VerifyError> {
        self.verify_with(manifest, signer, &VerifiedBatches::default())
    }

    /// Like [`verify`](Self::verify), but cheaper if the block's batch is `known` already.
    pub fn verify_with(
        &self,
        manifest: &Manifest,
        signer: &PeerId,
        known: &VerifiedBatches,
    ) -> Result<SignedHeader, VerifyError> {
        let Self { generation, coefficients, ref signature, ref payload } = *self;
        manifest.check_generation(generation)?;
        let expected = manifest.layout().block_len_of(generation);
        if payload.len() != expected {
            return Err(VerifyError::PayloadLength { expected, actual: payload.len() });
        }
        let payload_hash = Digest::of(payload);
        signature.verify(
            manifest,
            signer,
            Leaf::new(manifest.subject(generation), &coefficients, payload_hash),
            known,
        )?;
        Ok(SignedHeader {
            signer: *signer,
            generation,
            coefficients,
            payload_hash,
            signature: signature.clone(),
            ticket: None,
        })
    }
}

impl SignedHeader {
    /// Who gave their word.
    #[inline]
    pub fn signer(&self) -> PeerId {
        self.signer
    }

    /// Adds the signer's ticket, without which the header can convict nobody. Origins have none.
    pub fn with_ticket(self, ticket: impl Into<Option<Arc<Ticket>>>) -> Self {
        Self { ticket: ticket.into(), ..self }
    }

    /// See [`with_ticket`](Self::with_ticket). It has not been verified here.
    #[inline]
    pub fn ticket(&self) -> Option<&Ticket> {
        self.ticket.as_deref()
    }

    /// The generation that the payload is said to mix.
    #[inline]
    pub fn generation(&self) -> u32 {
        self.generation
    }

    /// The weights that the payload is said to have.
    #[inline]
    pub fn coefficients(&self) -> &Coefficients {
        &self.coefficients
    }

    /// The plain BLAKE3 hash of the signed payload.
    pub fn payload_hash(&self) -> Digest {
        self.payload_hash
    }

    /// The signer's signature.
    pub fn signature(&self) -> BatchSignature {
        self.signature.clone()
    }

    /// Whether `payload` is the one that was signed, and has not rotted since.
    pub fn covers(&self, payload: &[u8]) -> bool {
        Digest::of(payload) == self.payload_hash
    }

    /// Puts the block together again, so that another peer can judge it.
    pub fn to_block(&self, payload: Bytes) -> Block {
        let Self { generation, coefficients, .. } = *self;
        Block { generation, coefficients, signature: self.signature(), payload }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Patch, STRANGER, alterations, flipped, identity};

    #[test]
    fn the_receiver_gets_the_claim_that_the_sender_made() {
        let patch = Patch::typical();
        let (block, header) = patch.good_block(2, 0);
        assert_eq!(
            block.verify(&patch.manifest, &header.signer()),
            Ok(header.clone().with_ticket(None))
        );
        assert!(header.covers(&block.payload));
        assert!(!header.covers(&flipped(&block.payload, 9)));
    }

    #[test]
    fn a_block_cannot_be_altered_or_moved_to_another_signer_or_patch() {
        let patch = Patch::typical();
        let (block, header) = patch.good_block(0, 0);
        for altered in alterations(&block) {
            assert!(altered.verify(&patch.manifest, &header.signer()).is_err());
        }
        let refused = Err(VerifyError::Signature);
        assert_eq!(block.verify(&patch.manifest, &identity(STRANGER).id()), refused);
        assert_eq!(block.verify(&patch.twin().manifest, &header.signer()), refused);
    }

    #[test]
    fn a_signed_block_that_no_proof_could_fit_is_refused() {
        let patch = Patch::typical();
        let verify = |generation, len| {
            let (block, header) = patch.sign(generation, Coefficients::default(), &vec![0; len]);
            block.verify(&patch.manifest, &header.signer())
        };
        assert_eq!(verify(3, 0), Err(VerifyError::NoSuchGeneration(3)));
        for actual in [0, 255, 257, 2048] {
            assert_eq!(
                verify(2, actual),
                Err(VerifyError::PayloadLength { expected: 256, actual })
            );
        }
    }
}

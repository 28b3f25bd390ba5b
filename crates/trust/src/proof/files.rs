//! A proof as an evidence file.

use super::{Proof, ProofError};
use crate::{BatchSignature, Grant};

/// Start an evidence file. The second format adds [`Grant::SeederOfAll`], the third [`Grant::Game`], and the fourth the
/// object and the date. A proof has the first format that can hold it.
const FILE_LABELS: [&[u8]; 4] = [
    b"patchswarm proof 1\n",
    b"patchswarm proof 2\n",
    b"patchswarm proof 3\n",
    b"patchswarm proof 4\n",
];

impl Proof {
    /// The proof as an evidence file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let Self {
            signer, ticket, generation, coefficients, signature, column, payload, file, ..
        } = self;
        let (label, signature) = (self.file_label(), (signature.of_root, &signature.path));
        let earlier = (signer, ticket, generation, coefficients, signature, column, payload, file);
        let bytes = match label == FILE_LABELS[3] {
            true => postcard::to_extend(self, label.to_vec()),
            false => postcard::to_extend(&earlier, label.to_vec()),
        };
        bytes.expect("a proof is plain data")
    }

    /// Reads an evidence file, without verifying it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ProofError> {
        let (label, wire) =
            bytes.split_at_checked(FILE_LABELS[0].len()).ok_or(ProofError::Malformed)?;
        let proof = match label == FILE_LABELS[3] {
            true => whole(wire),
            false => Self::from_earlier(wire, |it| it)
                .or_else(|| Self::from_earlier(wire, |of_root| (of_root, Vec::new()))),
        };
        proof.filter(|it| it.file_label() == label).ok_or(ProofError::Malformed)
    }

    /// The first three formats. In the first release's files, no path follows the signature.
    fn from_earlier<S: serde::de::DeserializeOwned>(
        wire: &[u8],
        parts: impl Fn(S) -> (crate::Signature, Vec<crate::Digest>),
    ) -> Option<Self> {
        let (signer, ticket, generation, coefficients, signature, column, payload, file) =
            whole(wire)?;
        let (of_root, path) = parts(signature);
        let (object, signature) = (None, BatchSignature { of_root, path, date: None });
        Some(Self {
            signer,
            ticket,
            generation,
            object,
            coefficients,
            signature,
            column,
            payload,
            file,
        })
    }

    fn file_label(&self) -> &'static [u8] {
        match self.ticket.grant {
            _ if self.object.is_some() || self.signature.date.is_some() => FILE_LABELS[3],
            Grant::Player | Grant::Seeder => FILE_LABELS[0],
            Grant::SeederOfAll => FILE_LABELS[1],
            Grant::Game(_) => FILE_LABELS[2],
            Grant::Release(_) => FILE_LABELS[3],
        }
    }
}

fn whole<T: serde::de::DeserializeOwned>(wire: &[u8]) -> Option<T> {
    postcard::take_from_bytes(wire).ok().filter(|(_, rest)| rest.is_empty()).map(|it| it.0)
}

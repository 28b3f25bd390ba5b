//! Evidence that a signed block is wrong, which anyone with the manifest can check.
//!
//! Source blocks are interleaved, so 32 bytes of a payload (a *column*) depend on one 1 KiB chunk
//! of the file and on nothing else. A proof opens that chunk against the manifest, opens the
//! column against the uploader's signature, and lets the verifier redo the mix.

mod first_release;
mod quote;

use blake3::CHUNK_LEN;
use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, encode};
use serde::{Deserialize, Serialize};

pub use self::quote::Quote;
use crate::batch::Leaf;
use crate::tree::Subtree;
use crate::{
    BatchSignature, Digest, Grant, Manifest, Opening, PeerId, SignedHeader, Ticket, VerifiedBatches,
};

/// Bytes that each source block takes from one chunk of the file.
pub(crate) const COLUMN_LEN: usize = CHUNK_LEN / GENERATION_BLOCKS;

/// Start an evidence file. The second format adds [`Grant::SeederOfAll`], and the third [`Grant::Game`].
/// A proof has the first format that can hold its ticket.
const FILE_LABELS: [&[u8]; 3] =
    [b"patchswarm proof 1\n", b"patchswarm proof 2\n", b"patchswarm proof 3\n"];

/// An accusation as it travels or is stored. Who made it does not matter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The accused.
    pub signer: PeerId,
    /// The accused's. Keys cost nothing, so without it one attacker could make true proofs without
    /// end, for every peer to check, keep and pass on.
    pub ticket: Ticket,
    /// The signed block's generation.
    pub generation: u32,
    /// The signed block's coefficients.
    pub coefficients: Coefficients,
    /// The block's signature. The payload's hash, which it covers, follows from `payload`.
    pub signature: BatchSignature,
    /// The wrong column. This alone places both openings (design rule 6).
    pub column: u32,
    /// The chunk of the payload that holds the column.
    pub payload: Opening,
    /// The column's chunk of the file, up to the generation's value. Empty past the file's end.
    pub file: Opening,
}

/// A proof that holds: its signer vouched for a wrong block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conviction(Proof);

/// Why a proof convicts nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The bytes are not an evidence file.
    #[error("this is not a whole patchswarm proof; use a file from a peer's evidence folder")]
    Malformed,
    /// The generation or the column is out of range.
    #[error("the proof points outside this patch; check that the manifest is the right one")]
    OutOfRange,
    /// The file's chunk is not the publisher's.
    #[error("the proof misquotes the patch; check that the manifest is the right one")]
    FileChunk,
    /// The payload's chunk or path has the wrong length for its place.
    #[error("the proof's part of the block does not fit the place that it names")]
    PayloadChunk,
    /// The block is good where the proof says that it is wrong.
    #[error("the block is correct where the proof says that it is wrong")]
    Innocent,
    /// The accused did not sign this block for this patch.
    #[error("the accused did not sign this block for this patch")]
    Signature,
    /// The accused is an origin, or the ticket does not admit it.
    #[error("the proof does not show that the accused was admitted to this patch's swarm")]
    Ticket,
}

impl Proof {
    /// Judges a signed `payload` against the true bytes of its `generation`, padded or not.
    ///
    /// Returns `None` if the block is good, or the header has no valid ticket. The proof is verified
    /// like a stranger's, so if either buffer has rotted the result may be `None` for a bad block,
    /// but is never a false conviction.
    pub fn build(
        manifest: &Manifest,
        header: &SignedHeader,
        payload: &[u8],
        generation: &[u8],
    ) -> Option<Conviction> {
        let expected =
            true_payload(manifest, header.generation(), header.coefficients(), generation)?;
        let column = first_wrong_column(&expected, payload)?;
        Self::at_column(manifest, header, payload, generation, column as u32)?.verify(manifest).ok()
    }

    /// Opens one column, right or wrong. Returns `None` if the buffers or the column do not fit
    /// the header's generation, or if the header has no ticket.
    pub fn at_column(
        manifest: &Manifest,
        header: &SignedHeader,
        payload: &[u8],
        generation: &[u8],
        column: u32,
    ) -> Option<Self> {
        let place = Place::new(manifest, header.generation(), column)?;
        let (layout, ticket) = (manifest.layout(), header.ticket()?.clone());
        let file = generation.get(..layout.file_len(header.generation()))?;
        (payload.len() == layout.block_len_of(header.generation())).then(|| Self {
            signer: header.signer(),
            ticket,
            generation: header.generation(),
            coefficients: *header.coefficients(),
            signature: header.signature(),
            column,
            payload: place.payload.open(payload, place.in_payload),
            file: place.open_file(file),
        })
    }

    /// Checks the proof, leaving the signatures for last because they cost the most.
    pub fn verify(self, manifest: &Manifest) -> Result<Conviction, ProofError> {
        let place =
            Place::new(manifest, self.generation, self.column).ok_or(ProofError::OutOfRange)?;
        let quotes_the_file = match place.in_file {
            Some(at) => (place.file.value_from(&self.file, at))
                .is_some_and(|value| manifest.generation_value(self.generation) == Ok(value)),
            None => self.file == Opening::default(),
        };
        if !quotes_the_file {
            return Err(ProofError::FileChunk);
        }
        let payload_hash = place.payload_hash(&self.payload).ok_or(ProofError::PayloadChunk)?;

        // Both chunks are now known to have the lengths that their places give. The coder's
        // smallest generation has two columns; the second stays zero, as do bytes past the end.
        let mut sources = [0; 2 * CHUNK_LEN];
        sources[..self.file.chunk.len()].copy_from_slice(&self.file.chunk);
        let signed = &self.payload.chunk[place.in_payload % CHUNK_LEN..][..COLUMN_LEN];
        if mix(&sources, &self.coefficients).starts_with(signed) {
            return Err(ProofError::Innocent);
        }

        let leaf = Leaf::new(self.generation, &self.coefficients, payload_hash);
        let verified =
            self.signature.verify(manifest, &self.signer, leaf, &VerifiedBatches::default());
        if verified.is_err() && !self.is_signed_as_in_first_release(manifest, payload_hash) {
            return Err(ProofError::Signature);
        }
        if !self.ticket.makes_answerable(manifest, &self.signer) {
            return Err(ProofError::Ticket);
        }
        Ok(Conviction(self))
    }

    /// Whom the proof names. Until it is verified, that means nothing.
    pub fn accused(&self) -> PeerId {
        self.signer
    }

    /// The proof as an evidence file.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, self.file_label().to_vec()).expect("a proof is plain data")
    }

    /// Reads an evidence file, without verifying it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ProofError> {
        let (label, wire) =
            bytes.split_at_checked(FILE_LABELS[0].len()).ok_or(ProofError::Malformed)?;
        let proof = match postcard::take_from_bytes(wire) {
            Ok((proof, [])) => Some(proof),
            _ => Self::from_first_release(wire),
        };
        proof.filter(|it| it.file_label() == label).ok_or(ProofError::Malformed)
    }

    fn file_label(&self) -> &'static [u8] {
        match self.ticket.grant {
            Grant::Player | Grant::Seeder => FILE_LABELS[0],
            Grant::SeederOfAll => FILE_LABELS[1],
            Grant::Game(_) => FILE_LABELS[2],
        }
    }
}

impl Conviction {
    /// The key to expel.
    pub fn culprit(&self) -> PeerId {
        self.0.signer
    }

    /// The evidence, to store and pass on.
    pub fn proof(&self) -> &Proof {
        &self.0
    }
}

/// Where a column lies in the two hash trees, worked out from the manifest alone.
pub(crate) struct Place {
    payload: Subtree,
    in_payload: usize,
    file: Subtree,
    /// The offset within the generation; `None` if the column is all padding.
    in_file: Option<usize>,
}

impl Place {
    pub(crate) fn new(manifest: &Manifest, generation: u32, column: u32) -> Option<Self> {
        let (layout, column) = (manifest.layout(), column as usize);
        // A generation past the end has blocks of no length, and so no columns.
        let block_len = layout.block_len_of(generation);
        (column < block_len / COLUMN_LEN).then(|| Self {
            payload: Subtree::whole(block_len as u64),
            in_payload: column * COLUMN_LEN,
            file: Subtree::generation(layout, generation),
            in_file: Some(column * CHUNK_LEN).filter(|&at| at < layout.file_len(generation)),
        })
    }

    /// The hash of the payload that has this chunk here.
    pub(crate) fn payload_hash(&self, chunk: &Opening) -> Option<Digest> {
        self.payload.value_from(chunk, self.in_payload)
    }

    /// `file` is the generation's part of the file, without padding.
    pub(crate) fn open_file(&self, file: &[u8]) -> Opening {
        self.in_file.map(|at| self.file.open(file, at)).unwrap_or_default()
    }
}

/// What a block of this generation must be, given the generation's `bytes`, padded or not.
pub(crate) fn true_payload(
    manifest: &Manifest,
    generation: u32,
    coefficients: &Coefficients,
    bytes: &[u8],
) -> Option<Vec<u8>> {
    manifest.check_generation(generation).ok()?;
    Some(mix(&manifest.layout().pad(generation, bytes)?, coefficients))
}

pub(crate) fn first_wrong_column(expected: &[u8], signed: &[u8]) -> Option<usize> {
    let mut pairs = expected.chunks(COLUMN_LEN).zip(signed.chunks(COLUMN_LEN));
    pairs.position(|(expected, signed)| expected != signed)
}

fn mix(generation: &[u8], coefficients: &Coefficients) -> Vec<u8> {
    let mut payload = vec![0; generation.len() / GENERATION_BLOCKS];
    encode(generation, std::slice::from_ref(coefficients), &mut [&mut payload]);
    payload
}

#[cfg(test)]
mod tests;

//! Evidence that a signed block is wrong, which anyone with the manifest can check.
//!
//! Source blocks are interleaved, so 32 bytes of a payload (a *column*) depend on one 1 KiB chunk
//! of the file and on nothing else. A proof opens that chunk against the manifest, opens the
//! column against the uploader's signature, and lets the verifier redo the mix.

mod files;
mod first_release;
mod quote;

use blake3::CHUNK_LEN;
use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, encode};
use serde::{Deserialize, Serialize};

pub use self::quote::Quote;
use crate::batch::Leaf;
use crate::manifest::Subject;
use crate::tree::Subtree;
use crate::{
    BatchSignature, Digest, Manifest, OBJECT_LEN_MAX, Object, Opening, PeerId, SignedHeader,
    Ticket, VerifiedBatches,
};

/// Bytes that each source block takes from one chunk of the file.
pub(crate) const COLUMN_LEN: usize = CHUNK_LEN / GENERATION_BLOCKS;

/// An accusation as it travels or is stored. Who made it does not matter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The accused.
    pub signer: PeerId,
    /// The accused's. Keys cost nothing, so without it one attacker could make true proofs without
    /// end, for every peer to check, keep and pass on.
    pub ticket: Ticket,
    /// The signed block's generation. Beside an `object` it only says what the proof's builder called that.
    pub generation: u32,
    /// In [a game's swarm](Manifest::has_game_swarm), what the block is of. Its signer has named it, so no release need list it.
    pub object: Option<Object>,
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
    /// The game's ledger has set the proof aside.
    #[error("the proof has lapsed, or the game's owner has voided it")]
    Void,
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
            object: manifest.signed_object(header.generation()),
            coefficients: *header.coefficients(),
            signature: header.signature(),
            column,
            payload: place.payload.open(payload, place.in_payload),
            file: place.open_file(file),
        })
    }

    /// Checks the proof, leaving the signatures for last because they cost the most.
    pub fn verify(self, manifest: &Manifest) -> Result<Conviction, ProofError> {
        let place = match (self.object, manifest.has_game_swarm()) {
            (Some(object), true) => Place::in_object(object, self.column),
            (None, false) => Place::new(manifest, self.generation, self.column),
            _ => None,
        };
        let place = place.ok_or(ProofError::OutOfRange)?;
        if !place.is_quoted_by(&self.file) {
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

        let subject = self.object.map_or(Subject::Generation(self.generation), Subject::Object);
        let leaf = Leaf::new(subject, &self.coefficients, payload_hash);
        let verified =
            self.signature.verify(manifest, &self.signer, leaf, &VerifiedBatches::default());
        if verified.is_err() && !self.is_signed_as_in_first_release(manifest, payload_hash) {
            return Err(ProofError::Signature);
        }
        if !self.ticket.makes_answerable(manifest, &self.signer) {
            return Err(ProofError::Ticket);
        }
        if self.is_void(manifest) {
            return Err(ProofError::Void);
        }
        Ok(Conviction(self))
    }

    /// Whether the manifest's ledger sets the proof aside, however true it is.
    pub fn is_void(&self, manifest: &Manifest) -> bool {
        manifest.voids_proof(self.signature.date)
    }

    /// Whom the proof names. Until it is verified, that means nothing.
    pub fn accused(&self) -> PeerId {
        self.signer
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
    file_value: Digest,
    /// The offset within the generation; `None` if the column is all padding.
    in_file: Option<usize>,
}

impl Place {
    pub(crate) fn new(manifest: &Manifest, generation: u32, column: u32) -> Option<Self> {
        let file = Subtree::generation(manifest.layout(), generation);
        Self::of(manifest.object(generation)?, file, column)
    }

    fn in_object(object: Object, column: u32) -> Option<Self> {
        let is_possible = object.len as usize <= OBJECT_LEN_MAX;
        Self::of(object, Subtree::whole(object.len.into()), column).filter(|_| is_possible)
    }

    fn of(object: Object, file: Subtree, column: u32) -> Option<Self> {
        let (block_len, column) = (object.block_len(), column as usize);
        (column < block_len / COLUMN_LEN).then(|| Self {
            payload: Subtree::whole(block_len as u64),
            in_payload: column * COLUMN_LEN,
            file,
            file_value: object.hash,
            in_file: Some(column * CHUNK_LEN).filter(|&at| at < object.len as usize),
        })
    }

    /// Whether the file has just this chunk here.
    fn is_quoted_by(&self, chunk: &Opening) -> bool {
        match self.in_file {
            Some(at) => self.file.value_from(chunk, at) == Some(self.file_value),
            None => *chunk == Opening::default(),
        }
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

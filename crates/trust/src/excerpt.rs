//! Convicting a signer without sending its block.
//!
//! A proof needs one wrong chunk of the payload, but only a holder of the generation can tell which
//! chunks are wrong. So the victim sends it a [`Sketch`], and then the [`Excerpt`] that it names.

use blake3::CHUNK_LEN;
use patchswarm_coding::Coefficients;
use serde::{Deserialize, Serialize};

use crate::batch::Leaf;
use crate::domain::Derive;
use crate::proof::{COLUMN_LEN, Place, first_wrong_column, true_payload};
use crate::tree::Subtree;
use crate::{
    BatchSignature, Conviction, Manifest, Opening, PeerId, Proof, SignedHeader, Ticket,
    VerifiedBatches,
};

/// The chunks in the largest block.
pub const PRINTS_MAX: usize = crate::layout::BLOCK_LEN_MAX / CHUNK_LEN;

/// A short hash of one chunk. A wrong chunk has the right one's with chance 2^-32.
pub type Print = [u8; 4];

/// Enough of a block for a holder of its generation to find a wrong chunk. It proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch {
    /// The block's generation.
    pub generation: u32,
    /// The block's coefficients.
    pub coefficients: Coefficients,
    /// Drawn after the block came, so that its signer could not search for prints that match.
    pub salt: [u8; 8],
    /// One for each chunk of the payload.
    pub prints: Vec<Print>,
}

/// One chunk of a signed block: the half of a proof that only its receiver has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    /// The accused.
    pub signer: PeerId,
    /// The accused's.
    pub ticket: Ticket,
    /// The block's generation.
    pub generation: u32,
    /// The block's coefficients.
    pub coefficients: Coefficients,
    /// The block's signature.
    pub signature: BatchSignature,
    /// Which chunk of the payload this is.
    pub chunk: u32,
    /// That chunk, up to the payload's hash.
    pub payload: Opening,
}

impl Sketch {
    /// `salt` must be new and random.
    pub fn new(header: &SignedHeader, payload: &[u8], salt: [u8; 8]) -> Self {
        Self {
            generation: header.generation(),
            coefficients: *header.coefficients(),
            salt,
            prints: prints(payload, salt).collect(),
        }
    }

    /// The first chunk that is not the true mix of `generation`, which may be padded or not.
    pub fn wrong_chunk(&self, manifest: &Manifest, generation: &[u8]) -> Option<u32> {
        let expected = true_payload(manifest, self.generation, &self.coefficients, generation)?;
        let mut pairs = prints(&expected, self.salt).zip(&self.prints);
        pairs.position(|(expected, &sent)| expected != sent).map(|chunk| chunk as u32)
    }
}

impl Excerpt {
    /// `None` if the payload has no such chunk, or the header has no ticket.
    pub fn new(header: &SignedHeader, payload: &[u8], chunk: u32) -> Option<Self> {
        let at = (chunk as usize).checked_mul(CHUNK_LEN).filter(|&at| at < payload.len())?;
        Some(Self {
            signer: header.signer(),
            ticket: header.ticket()?.clone(),
            generation: header.generation(),
            coefficients: *header.coefficients(),
            signature: header.signature(),
            chunk,
            payload: Subtree::whole(payload.len() as u64).open(payload, at),
        })
    }

    /// Whether this is a chunk of the sketched block, as a ticket's holder signed it. If the sketch is
    /// wrong there, it then convicts. This takes no bytes of the patch.
    pub fn bears_out(&self, manifest: &Manifest, sketch: &Sketch) -> bool {
        let is_signed = |payload_hash| {
            let leaf =
                Leaf::new(manifest.subject(self.generation), &self.coefficients, payload_hash);
            self.signature.verify(manifest, &self.signer, leaf, &VerifiedBatches::default()).is_ok()
        };
        let column = self.chunk.checked_mul((CHUNK_LEN / COLUMN_LEN) as u32);
        let place = column.and_then(|it| Place::new(manifest, self.generation, it));
        let sketched = sketch.prints.get(self.chunk as usize);
        (self.generation, self.coefficients) == (sketch.generation, sketch.coefficients)
            && sketched.is_some_and(|&it| prints(&self.payload.chunk, sketch.salt).eq([it]))
            && place.and_then(|it| it.payload_hash(&self.payload)).is_some_and(is_signed)
            && self.ticket.makes_answerable(manifest, &self.signer)
    }

    /// Adds the other half, from the true bytes of the `generation`. The proof is verified like a
    /// stranger's, so an excerpt that is good, or was never signed, convicts nobody.
    pub fn convict(self, manifest: &Manifest, generation: &[u8]) -> Option<Conviction> {
        let Self { signer, ticket, generation: index, coefficients, signature, chunk, payload } =
            self;
        let expected = true_payload(manifest, index, &coefficients, generation)?;
        let expected = expected.chunks(CHUNK_LEN).nth(chunk as usize)?;
        let wrong = first_wrong_column(expected, &payload.chunk)?;
        let column = (chunk as usize * CHUNK_LEN / COLUMN_LEN + wrong) as u32;
        let file = generation.get(..manifest.layout().file_len(index))?;
        let file = Place::new(manifest, index, column)?.open_file(file);
        let object = manifest.signed_object(index);
        Proof {
            signer,
            ticket,
            generation: index,
            object,
            coefficients,
            signature,
            column,
            payload,
            file,
        }
        .verify(manifest)
        .ok()
    }
}

fn prints(payload: &[u8], salt: [u8; 8]) -> impl Iterator<Item = Print> {
    let key = Derive::PrintKey.hash(&[&salt]);
    payload.chunks(CHUNK_LEN).map(move |chunk| {
        *blake3::keyed_hash(&key, chunk).as_bytes().first_chunk().expect("a hash is longer")
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Patch, SHAPES, UPLOADER, alterations, flipped, identity};

    #[test]
    fn one_wrong_bit_in_any_chunk_of_any_shape_is_found_and_convicts() {
        for (size, block_len) in SHAPES {
            let patch = Patch::new(size, block_len);
            for generation in 0..patch.manifest.layout().generations() {
                let (good, _) = patch.good_block(generation, 0);
                let bytes = patch.generation(generation);
                let len = good.payload.len();
                for at in (0..len).step_by(CHUNK_LEN).chain([len - 1]) {
                    let payload = flipped(&good.payload, at);
                    let (_, header) = patch.sign(generation, good.coefficients, &payload);
                    let sketch = Sketch::new(&header, &payload, [7; 8]);
                    let chunk = sketch.wrong_chunk(&patch.manifest, &bytes).unwrap();
                    assert_eq!(chunk as usize, at / CHUNK_LEN);
                    let excerpt = Excerpt::new(&header, &payload, chunk).unwrap();
                    let conviction = excerpt.convict(&patch.manifest, &bytes).unwrap();
                    assert_eq!(conviction.culprit(), identity(UPLOADER).id());
                }
            }
        }
    }

    #[test]
    fn no_excerpt_of_a_good_block_convicts_however_it_is_altered() {
        let patch = Patch::typical();
        let ((block, header), bytes) = (patch.good_block(1, 0), patch.generation(1));
        let sketch = Sketch::new(&header, &block.payload, [7; 8]);
        assert_eq!(sketch.wrong_chunk(&patch.manifest, &bytes), None);
        let excerpt = Excerpt::new(&header, &block.payload, 1).unwrap();
        for excerpt in alterations(&excerpt).into_iter().chain([excerpt]) {
            assert_eq!(excerpt.convict(&patch.manifest, &bytes), None);
        }
        assert_eq!(Excerpt::new(&header, &block.payload, u32::MAX), None);
    }

    #[test]
    fn prints_depend_on_the_salt() {
        let (block, header) = Patch::typical().good_block(0, 0);
        let [one, other] =
            [1, 2].map(|salt| Sketch::new(&header, &block.payload, [salt; 8]).prints);
        assert_ne!(one, other);
    }
}

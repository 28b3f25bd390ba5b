//! The half of a proof that only a holder has, for a witness that has the other half.

use blake3::CHUNK_LEN;
use patchswarm_coding::Coefficients;
use serde::{Deserialize, Serialize};

use super::{COLUMN_LEN, Conviction, Place, Proof, mix};
use crate::{Manifest, Opening, SignedHeader};

/// The chunk of the patch that one column of a generation's blocks depends on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    /// The generation.
    pub generation: u32,
    /// The column.
    pub column: u32,
    /// As in a [`Proof`].
    pub file: Opening,
}

impl Quote {
    /// From the true `bytes` of the generation, padded or not. `None` if it has no such column.
    pub fn new(manifest: &Manifest, generation: u32, column: u32, bytes: &[u8]) -> Option<Self> {
        let place = Place::new(manifest, generation, column)?;
        let file = place.open_file(bytes.get(..manifest.layout().file_len(generation))?);
        Some(Self { generation, column, file })
    }

    /// Whether the publisher hashed just this chunk in that place.
    pub fn is_true(&self, manifest: &Manifest) -> bool {
        Place::new(manifest, self.generation, self.column)
            .is_some_and(|place| place.is_quoted_by(&self.file))
    }

    /// Where the column lies in a payload.
    pub fn range(&self) -> std::ops::Range<usize> {
        let start = self.column as usize * COLUMN_LEN;
        start..start + COLUMN_LEN
    }

    /// Whether these bytes are not what a block with these coefficients has in the column.
    pub fn refutes(&self, coefficients: &Coefficients, column: &[u8]) -> bool {
        let (mut sources, len) = ([0; 2 * CHUNK_LEN], self.file.chunk.len().min(CHUNK_LEN));
        sources[..len].copy_from_slice(&self.file.chunk[..len]);
        !mix(&sources, coefficients).starts_with(column)
    }

    /// Adds the other half. The proof is verified like a stranger's, so neither a false quote nor a
    /// payload that has rotted convicts anybody.
    pub fn convict(
        &self,
        manifest: &Manifest,
        header: &SignedHeader,
        payload: &[u8],
    ) -> Option<Conviction> {
        let place = Place::new(manifest, header.generation(), self.column)?;
        let ticket = header.ticket()?.clone();
        let fits = payload.len() == manifest.layout().block_len_of(header.generation());
        let proof = fits.then(|| Proof {
            signer: header.signer(),
            ticket,
            generation: header.generation(),
            object: manifest.signed_object(header.generation()),
            coefficients: *header.coefficients(),
            signature: header.signature(),
            column: self.column,
            payload: place.payload.open(payload, place.in_payload),
            file: self.file.clone(),
        });
        proof?.verify(manifest).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Patch, alterations};

    #[test]
    fn no_quote_convicts_a_good_block_and_no_altered_one_is_true() {
        let patch = Patch::typical();
        let (block, header) = patch.good_block(1, 0);
        let quote = Quote::new(&patch.manifest, 1, 3, &patch.generation(1)).unwrap();
        assert!(quote.is_true(&patch.manifest));
        assert!(!quote.refutes(&block.coefficients, &block.payload[quote.range()]));
        assert_eq!(quote.convict(&patch.manifest, &header, &block.payload), None);
        for altered in alterations(&quote) {
            assert!(!altered.is_true(&patch.manifest));
            assert_eq!(altered.convict(&patch.manifest, &header, &block.payload), None);
        }
    }
}

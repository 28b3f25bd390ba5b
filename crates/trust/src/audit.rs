//! Finding a wrong column among blocks that no key has judged, with the help of a holder.
//!
//! A witness blends its blocks of one generation at random, and sends an [`Audit`] with one short hash
//! of the result. If the true blend differs, the holder answers with a print of each chunk. The witness
//! then audits one wrong chunk, column by column, and is sent the [`Quote`] that its proofs need.
//! A holder's word proves nothing, so a [`Review`] can only ever lead to a proof, or to nothing.

use blake3::CHUNK_LEN;
use patchswarm_coding::{Coefficients, encode, field, recode};
use serde::{Deserialize, Serialize};

use crate::domain::Derive;
use crate::proof::COLUMN_LEN;
use crate::{Digest, Manifest, Print, Quote};

/// The errors of several blocks cancel in one random mix with chance 1/255, so a blend has two.
const ROWS: usize = 2;

/// Room for the hashes from a chunk up to the largest generation.
const QUOTE_PATH_MAX: usize = 512;

/// The columns in a whole chunk of a payload.
pub const CHUNK_COLUMNS: usize = CHUNK_LEN / COLUMN_LEN;

/// Asks a holder whether two mixes of a generation have these hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// The generation.
    pub generation: u32,
    /// Of each mix.
    pub coefficients: [Coefficients; ROWS],
    /// Drawn after the blocks came, so that their signers could not search for prints that match.
    pub salt: [u8; 8],
    /// What the witness has.
    pub scope: Scope,
}

/// How much of the mixes an [`Audit`] is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// A hash of the prints of all their chunks.
    Whole([u8; 8]),
    /// One chunk, with a print of each of its columns.
    Chunk(u32, Vec<Print>),
}

/// A holder's answer to an [`Audit`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Review {
    /// It finds nothing wrong.
    Agrees,
    /// The whole differs. Here is the print of each true chunk.
    Chunks(Vec<Print>),
    /// The chunk differs, first in this column.
    Column(Quote),
}

/// Names an [`Audit`] by all that it says, so that nobody can have another answered in its place.
pub type AuditId = [u8; 16];

/// Two random mixes of unchecked blocks, or of one chunk of each. Only its hashes ever leave it.
pub struct Blend {
    generation: u32,
    chunk: Option<u32>,
    coefficients: [Coefficients; ROWS],
    rows: [Vec<u8>; ROWS],
    spare: [Vec<u8>; ROWS],
}

impl Blend {
    /// Of no blocks yet. `None` if the generation's blocks have no such chunk.
    pub fn new(manifest: &Manifest, generation: u32, chunk: Option<u32>) -> Option<Self> {
        let rows = [(); ROWS].map(|()| Vec::new());
        let coefficients = Default::default();
        let mut blend = Self { generation, chunk, coefficients, spare: rows.clone(), rows };
        let len = span(manifest.layout().block_len_of(generation), chunk)?.len();
        blend.rows.iter_mut().chain(&mut blend.spare).for_each(|row| row.resize(len, 0));
        Some(blend)
    }

    /// The part of each payload that goes in.
    pub fn range(&self) -> std::ops::Range<usize> {
        let start = self.chunk.map_or(0, |chunk| chunk as usize * CHUNK_LEN);
        start..start + self.rows[0].len()
    }

    /// Adds that `part` of a block, with weights that must be random and not zero.
    pub fn add(&mut self, coefficients: &Coefficients, part: &[u8], weights: [u8; ROWS]) {
        let mut vectors: [_; ROWS] = std::array::from_fn(Coefficients::unit);
        for (row, weight) in weights.into_iter().enumerate() {
            vectors[row].0[ROWS] = weight;
            let pairs = self.coefficients[row].0.iter_mut().zip(coefficients.0);
            pairs.for_each(|(sum, coefficient)| *sum ^= field::mul(weight, coefficient));
        }
        let [first, second] = &self.rows;
        recode(&[first, second, part], &vectors, &mut self.spare.each_mut().map(|it| &mut it[..]));
        std::mem::swap(&mut self.rows, &mut self.spare);
    }

    /// The audit, and the prints to compare with an answer's. `salt` must be new and random.
    pub fn audit(&self, salt: [u8; 8]) -> (Audit, Vec<Print>) {
        let prints = prints(self.rows.each_ref().map(|row| &row[..]), self.chunk, salt);
        let scope = match self.chunk {
            None => Scope::Whole(summary(&prints)),
            Some(chunk) => Scope::Chunk(chunk, prints.clone()),
        };
        (
            Audit { generation: self.generation, coefficients: self.coefficients, salt, scope },
            prints,
        )
    }
}

impl Audit {
    /// Its name, which is the same whatever number its object has.
    pub fn id(&self, manifest: &Manifest) -> AuditId {
        let fields = match manifest.signed_object(self.generation) {
            Some(object) => {
                postcard::to_stdvec(&(object, self.coefficients, self.salt, &self.scope))
            }
            None => postcard::to_stdvec(self),
        };
        let hash = Digest::of(&fields.expect("an audit is plain data"));
        *hash.0.first_chunk().expect("a hash is longer")
    }

    /// The chunk that it is about, unless that is the whole.
    pub fn chunk(&self) -> Option<u32> {
        if let Scope::Chunk(chunk, _) = self.scope { Some(chunk) } else { None }
    }

    /// Compares it with the true `bytes` of its generation, padded or not. `None` if it is about
    /// something that the patch does not have.
    pub fn review(&self, manifest: &Manifest, bytes: &[u8]) -> Option<Review> {
        manifest.check_generation(self.generation).ok()?;
        let len = manifest.layout().block_len_of(self.generation);
        let (range, padded) =
            (span(len, self.chunk())?, manifest.layout().pad(self.generation, bytes)?);
        let mut rows = [(); ROWS].map(|()| vec![0; len]);
        encode(&padded, &self.coefficients, &mut rows.each_mut().map(|row| &mut row[..]));
        let ours = prints(rows.each_ref().map(|row| &row[range.clone()]), self.chunk(), self.salt);
        match &self.scope {
            Scope::Whole(theirs) if *theirs == summary(&ours) => Some(Review::Agrees),
            Scope::Whole(_) => Some(Review::Chunks(ours)),
            Scope::Chunk(_, theirs) => match first_difference(&ours, theirs) {
                None => Some(Review::Agrees),
                Some(at) => {
                    let column = (range.start / COLUMN_LEN) as u32 + at;
                    Quote::new(manifest, self.generation, column, bytes).map(Review::Column)
                }
            },
        }
    }
}

impl Review {
    /// The most bytes that a true one has besides its own few: a print for each chunk of a block, or a
    /// chunk of the patch with its path.
    pub fn len_max(manifest: &Manifest) -> usize {
        (prints_max(manifest) * size_of::<Print>()).max(CHUNK_LEN + QUOTE_PATH_MAX)
    }

    /// Whether a holder could have given it, to some audit of this patch.
    pub fn is_possible(&self, manifest: &Manifest) -> bool {
        match self {
            Self::Agrees => true,
            Self::Chunks(prints) => prints.len() <= prints_max(manifest),
            Self::Column(quote) => quote.is_true(manifest),
        }
    }
}

fn prints_max(manifest: &Manifest) -> usize {
    manifest.layout().block_len().div_ceil(CHUNK_LEN)
}

/// The first place in which two lists of prints differ.
pub fn first_difference(ours: &[Print], theirs: &[Print]) -> Option<u32> {
    ours.iter().zip(theirs).position(|(ours, theirs)| ours != theirs).map(|at| at as u32)
}

/// That chunk of a payload of this length, or all of it.
fn span(len: usize, chunk: Option<u32>) -> Option<std::ops::Range<usize>> {
    let start = (chunk.unwrap_or(0) as usize).checked_mul(CHUNK_LEN).filter(|&at| at < len)?;
    Some(start..chunk.map_or(len, |_| len.min(start + CHUNK_LEN)))
}

/// One for each column of a `chunk`, or else for each chunk.
fn prints([first, second]: [&[u8]; ROWS], chunk: Option<u32>, salt: [u8; 8]) -> Vec<Print> {
    let (key, step) = (Derive::PrintKey.hash(&[&salt]), chunk.map_or(CHUNK_LEN, |_| COLUMN_LEN));
    let print = |(first, second)| {
        let hash = blake3::Hasher::new_keyed(&key).update(first).update(second).finalize();
        *hash.as_bytes().first_chunk().expect("a hash is longer")
    };
    first.chunks(step).zip(second.chunks(step)).map(print).collect()
}

fn summary(prints: &[Print]) -> [u8; 8] {
    *Digest::of(prints.as_flattened()).0.first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Patch, SHAPES, UPLOADER, flipped, identity};

    #[test]
    fn one_wrong_bit_among_good_blocks_of_any_shape_is_found_and_convicts() {
        for (size, block_len) in SHAPES {
            let patch = Patch::new(size, block_len);
            let manifest = &patch.manifest;
            for generation in 0..manifest.layout().generations() {
                let [good, other] = [0, 1].map(|seed| patch.good_block(generation, seed).0);
                let (bytes, len) = (patch.generation(generation), good.payload.len());
                let review = |payload: &[u8], chunk| {
                    let mut blend = Blend::new(manifest, generation, chunk).unwrap();
                    blend.add(&good.coefficients, &payload[blend.range()], [3, 200]);
                    blend.add(&other.coefficients, &other.payload[blend.range()], [77, 1]);
                    let (audit, prints) = blend.audit([7; 8]);
                    (audit.review(manifest, &bytes).unwrap(), prints)
                };
                assert_eq!(review(&good.payload, None).0, Review::Agrees);
                assert_eq!(review(&good.payload, Some(0)).0, Review::Agrees);
                for at in [0, len / 2, len - 1] {
                    let payload = flipped(&good.payload, at);
                    let (Review::Chunks(theirs), ours) = review(&payload, None) else { panic!() };
                    let chunk = first_difference(&ours, &theirs);
                    let (Review::Column(quote), _) = review(&payload, chunk) else { panic!() };
                    assert!(quote.is_true(manifest));
                    assert!(quote.refutes(&good.coefficients, &payload[quote.range()]));
                    let (_, header) = patch.sign(generation, good.coefficients, &payload);
                    let conviction = quote.convict(manifest, &header, &payload).unwrap();
                    assert_eq!(conviction.culprit(), identity(UPLOADER).id());
                }
            }
        }
    }

    #[test]
    fn an_audit_of_what_the_patch_lacks_has_no_answer() {
        let patch = Patch::typical();
        let (audit, _) = Blend::new(&patch.manifest, 0, None).unwrap().audit([7; 8]);
        let beyond = Audit { scope: Scope::Chunk(u32::MAX, Vec::new()), ..audit.clone() };
        for audit in [beyond, Audit { generation: u32::MAX, ..audit }] {
            assert_eq!(audit.review(&patch.manifest, &patch.generation(0)), None);
        }
    }
}

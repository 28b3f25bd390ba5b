//! A small published patch for the unit tests.

use std::sync::Arc;
use std::time::Duration;

use patchswarm_coding::{Coefficients, encode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    Block, Chain, Identity, Layout, Manifest, Object, Origin, SignedHeader, Terms, Ticket,
};

pub(crate) const KIB: usize = 1024;

pub(crate) const PUBLISHER: u8 = 1;
pub(crate) const ADMISSION: u8 = 2;
pub(crate) const ORIGINS: [u8; 2] = [3, 4];
pub(crate) const UPLOADER: u8 = 5;
pub(crate) const STRANGER: u8 = 6;

/// Sizes and block lengths at every change of shape: one chunk, one generation, a last generation
/// of one byte, columns of padding, and payloads under a chunk or of three and five chunks.
pub(crate) const SHAPES: [(usize, usize); 16] = [
    (1, 64),
    (1, 16 * KIB),
    (KIB - 1, 64),
    (KIB, 64),
    (KIB + 1, 64),
    (2 * KIB, 64),
    (2 * KIB + 1, 64),
    (5 * KIB, 64),
    (13 * KIB + 7, 64),
    (32 * KIB, KIB),
    (32 * KIB + 1, 2 * KIB),
    (64 * KIB + 1, 2 * KIB),
    (65 * KIB, 2 * KIB),
    (70 * KIB + 500, 4 * KIB),
    (128 * KIB + 96 * KIB, 4 * KIB),
    (131 * KIB, 8 * KIB),
];

pub(crate) fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub(crate) fn identity(name: u8) -> Identity {
    Identity::from_bytes(&[name; 32])
}

pub(crate) fn terms() -> Terms {
    let origin =
        |name| Origin { key: identity(name).id(), address: format!("localhost:700{name}") };
    Terms {
        origins: ORIGINS.map(origin).to_vec(),
        mirrors: Vec::new(),
        admission: identity(ADMISSION).id(),
        open: false,
        key_interval: Duration::from_secs(5),
        max_skew: Duration::from_millis(500),
        deadline: None,
        game: None,
        spare_origins: Vec::new(),
    }
}

pub(crate) struct Patch {
    pub(crate) bytes: Vec<u8>,
    pub(crate) manifest: Manifest,
}

impl Patch {
    pub(crate) fn new(size: usize, block_len: usize) -> Self {
        let mut bytes = vec![0; size];
        rng(size as u64).fill_bytes(&mut bytes);
        Self::publish(bytes, block_len, terms())
    }

    /// Two whole generations with payloads of two chunks, and a ragged third.
    pub(crate) fn typical() -> Self {
        Self::new(134 * KIB + 100, 2 * KIB)
    }

    /// The same file and keys, published again as an open patch: only the id can tell a message
    /// for one from a message for the other.
    pub(crate) fn twin(&self) -> Self {
        let block_len = self.manifest.layout().block_len();
        Self::publish(self.bytes.clone(), block_len, Terms { open: true, ..terms() })
    }

    pub(crate) fn publish(bytes: Vec<u8>, block_len: usize, terms: Terms) -> Self {
        let layout = Layout::new(bytes.len() as u64, block_len).unwrap();
        let manifest = Manifest::publish(&bytes[..], layout, terms, &identity(PUBLISHER)).unwrap();
        Self { bytes, manifest }
    }

    /// Objects that are short, full, of one byte and of one chunk, with zeros between them.
    pub(crate) fn of_objects() -> Self {
        let (lens, stride) = ([5 * KIB + 3, 64 * KIB, 1, KIB, 40 * KIB], 64 * KIB);
        let (mut bytes, mut objects) = (vec![0; lens.len() * stride], Vec::new());
        for (place, len) in bytes.chunks_mut(stride).zip(lens) {
            rng(len as u64).fill_bytes(&mut place[..len]);
            objects.push(Object::of(&place[..len]));
        }
        let publisher = identity(PUBLISHER);
        let manifest =
            Manifest::sign_objects(&objects, b"index", [0; 16], 2 * KIB, terms(), &publisher);
        Self { bytes, manifest: manifest.unwrap() }
    }

    /// The generation with its padding.
    pub(crate) fn generation(&self, generation: u32) -> Vec<u8> {
        let layout = self.manifest.layout();
        let start = layout.offset(generation) as usize;
        let mut bytes = self.bytes[start..][..layout.file_len(generation)].to_vec();
        bytes.resize(layout.padded_len(generation), 0);
        bytes
    }

    pub(crate) fn mix(&self, generation: u32, coefficients: Coefficients) -> Vec<u8> {
        let mut payload = vec![0; self.manifest.layout().block_len_of(generation)];
        encode(&self.generation(generation), &[coefficients], &mut [&mut payload]);
        payload
    }

    pub(crate) fn sign(
        &self,
        generation: u32,
        coefficients: Coefficients,
        payload: &[u8],
    ) -> (Block, SignedHeader) {
        self.sign_as(UPLOADER, generation, coefficients, payload)
    }

    /// The header has a ticket from the admission key.
    pub(crate) fn sign_as(
        &self,
        name: u8,
        generation: u32,
        coefficients: Coefficients,
        payload: &[u8],
    ) -> (Block, SignedHeader) {
        let (signer, payload) = (identity(name), payload.to_vec().into());
        let (block, header) =
            Block::sign(&self.manifest, &signer, generation, coefficients, payload);
        let ticket = Ticket::issue(&self.manifest, &signer.id(), &identity(ADMISSION));
        (block, header.with_ticket(Arc::new(ticket)))
    }

    pub(crate) fn good_block(&self, generation: u32, seed: u64) -> (Block, SignedHeader) {
        let coefficients = Coefficients::random(&mut rng(seed));
        self.sign(generation, coefficients, &self.mix(generation, coefficients))
    }

    /// A chain of the first origin's.
    pub(crate) fn chain(&self, len: u32, seed: u64) -> Chain {
        Chain::new(&self.manifest, 0, len, &mut rng(seed))
    }
}

/// `bytes` with one bit of byte `at` flipped.
pub(crate) fn flipped(bytes: &[u8], at: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[at] ^= 1 << (at % 8);
    bytes
}

/// Whatever still parses after a bit of `value`'s wire form is flipped, for each byte in turn.
/// This reaches every field, including those added later.
pub(crate) fn alterations<T>(value: &T) -> Vec<T>
where
    T: serde::Serialize + serde::de::DeserializeOwned + PartialEq,
{
    let wire = postcard::to_stdvec(value).unwrap();
    let altered: Vec<T> = (0..wire.len())
        .filter_map(|at| postcard::from_bytes(&flipped(&wire, at)).ok())
        .filter(|altered| altered != value)
        .collect();
    assert!(altered.len() > wire.len() / 2, "most flips should still parse");
    altered
}

//! AES-256-GCM, for a sealed release's index and segments.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

/// With the key, it opens bytes that were encrypted in place, and shows whether they are right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seal {
    nonce: [u8; NONCE_LEN],
    tag: [u8; 16],
}

/// Opens one segment. Each has a key of its own in the index, so a later release can list a segment of
/// a sealed one, and gives away nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentKey([u8; 32], Seal);

impl Seal {
    pub(super) fn close(key: &[u8; 32], bytes: &mut [u8]) -> Self {
        let nonce = rand::random();
        let unique = Nonce::assume_unique_for_key(nonce);
        let tag = cipher(key).seal_in_place_separate_tag(unique, Aad::empty(), bytes);
        let tag = tag.expect("it is far shorter than 64 GiB");
        Self { nonce, tag: tag.as_ref().try_into().expect("a tag has 16 bytes") }
    }

    /// Says whether the key and the bytes were right.
    pub(super) fn open(&self, key: &[u8; 32], bytes: &mut [u8]) -> bool {
        let (nonce, tag) = (Nonce::assume_unique_for_key(self.nonce), self.tag.into());
        cipher(key).open_in_place_separate_tag(nonce, Aad::empty(), tag, bytes, 0..).is_ok()
    }
}

impl SegmentKey {
    pub(crate) fn encrypt(segment: &mut [u8]) -> Self {
        let key = rand::random();
        Self(key, Seal::close(&key, segment))
    }

    /// Says whether the bytes were right.
    pub(crate) fn decrypt(&self, segment: &mut [u8]) -> bool {
        self.1.open(&self.0, segment)
    }
}

fn cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("it has 32 bytes"))
}

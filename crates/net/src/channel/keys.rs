//! Seals and opens packets, with keys that the link's TLS handshake exports.

use std::sync::Arc;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::wire::{CHANNEL_MARK, PACKET_HEADER, TAG_LEN};

/// RFC 9001, appendix B.1.1: a key may seal this many packets of our size. That is 385 GB.
pub(super) const PACKETS_MAX: u32 = 1 << 28;

const KEY_LEN: usize = 16;
/// For one direction: the receiver's name for the channel, the key, and the nonces' mask.
const DIRECTION_LEN: usize = 4 + KEY_LEN + NONCE_LEN;

/// What both ends of a link take from its handshake. The caller seals with the first half.
pub type Secret = [[u8; DIRECTION_LEN]; 2];

/// One direction's.
#[derive(Debug)]
pub(crate) struct Key {
    /// The first four bytes of each packet.
    pub(super) id: u32,
    key: LessSafeKey,
    mask: [u8; NONCE_LEN],
}

impl Key {
    pub(super) fn new(secret: &[u8; DIRECTION_LEN]) -> Arc<Self> {
        let [a, b, c, d, key @ .., _, _, _, _, _, _, _, _, _, _, _, _] = *secret;
        let key = UnboundKey::new(&AES_128_GCM, &key).expect("the key has the cipher's length");
        Arc::new(Self {
            id: u32::from_be_bytes([CHANNEL_MARK | (a % CHANNEL_MARK), b, c, d]),
            key: LessSafeKey::new(key),
            mask: *secret.last_chunk().expect("the secret ends with the mask"),
        })
    }

    /// Seals a packet that has its header, its parts and room for its tag.
    pub(super) fn seal(&self, packet: &mut [u8]) {
        let (header, rest) = packet.split_first_chunk_mut().expect("we wrote the header");
        let (parts, tag) = rest.split_at_mut(rest.len() - TAG_LEN);
        let sealed = self.key.seal_in_place_separate_tag(self.nonce(header), Aad::empty(), parts);
        tag.copy_from_slice(sealed.expect("a packet is not too long for the cipher").as_ref());
    }

    /// Returns the packet's parts, if it is genuine.
    ///
    /// The header needs no authentication of its own, since all of it goes into the nonce.
    pub(super) fn open<'a>(&self, packet: &'a mut [u8]) -> Option<&'a [u8]> {
        let (header, rest) = packet.split_first_chunk_mut()?;
        Some(self.key.open_in_place(self.nonce(header), Aad::empty(), rest).ok()?)
    }

    fn nonce(&self, header: &[u8; PACKET_HEADER]) -> Nonce {
        let mut nonce = self.mask;
        nonce.iter_mut().zip(header).for_each(|(byte, header)| *byte ^= header);
        Nonce::assume_unique_for_key(nonce)
    }
}

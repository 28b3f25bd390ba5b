//! What tells a channel from others of its name, and keeps it from those who have never held it.
//!
//! A channel is one file's line of promotions, and its id says so. Two states with one id are ordered by
//! their serials. Nothing signed says whether a **namesake**, which has only the same product and name, is
//! another channel or has taken this one's place. So it is never taken for this one.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::{Channel, granted};
use crate::domain::Derive;

/// So much of a grant's id counts.
const ID_LEN: usize = 24;

impl Channel {
    /// Drawn for a channel's first grant, and handed on to each later one. A grant of version 1 goes by
    /// its own hash.
    pub fn id(&self) -> [u8; ID_LEN] {
        *self.next_id().first_chunk().expect("it is shorter than a hash")
    }

    /// The id for the grant that takes this one's place. Nothing tells a copy that is to be a second channel
    /// from a fresh checkout of the first, so it is the same wherever the file lies.
    pub fn next_id(&self) -> [u8; 32] {
        let hash = || Derive::ChannelId.hash(&[granted(self.lineage(), self.grant()).as_bytes()]);
        self.grant().id.unwrap_or_else(hash)
    }

    /// Whether two of the places that a server has `followed` give this channel with different live
    /// releases. One of them may be behind, or the studio may mean them as two.
    pub fn is_disputed<'a>(&self, followed: impl IntoIterator<Item = &'a Self>) -> bool {
        let mut live = followed.into_iter().filter(|it| it.is_same_as(self)).map(Self::live);
        live.next().is_some_and(|first| live.any(|it| it.patch != first.patch))
    }

    /// Whether the two are states of one channel. It says nothing of their keys or their order.
    pub fn is_same_as(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.grant(), other.grant());
        (&ours.product, &ours.name) == (&theirs.product, &theirs.name) && self.id() == other.id()
    }

    /// The channel's file, for only those who hold a state of it. Its URLs may have secrets.
    pub fn encrypted(&self) -> Vec<u8> {
        let mut file = self.to_bytes();
        let hash = Derive::ChannelNonce.hash(&[&file]);
        let nonce = *hash.first_chunk().expect("it is shorter than a hash");
        self.key()
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut file)
            .expect("a channel is short");
        [&nonce[..], &file].concat()
    }

    /// The state of this channel that was [`encrypted`](Self::encrypted), if it is one.
    pub fn decrypt(&self, encrypted: &[u8]) -> Option<Self> {
        let (nonce, rest) = encrypted.split_first_chunk::<NONCE_LEN>()?;
        let (nonce, mut rest) = (Nonce::assume_unique_for_key(*nonce), rest.to_vec());
        let file = self.key().open_in_place(nonce, Aad::empty(), &mut rest).ok()?;
        Self::from_bytes(file).ok().filter(|it| it.is_same_as(self))
    }

    fn key(&self) -> LessSafeKey {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &Derive::ChannelKey.hash(&[&self.id()]));
        LessSafeKey::new(key.expect("a hash is as long as a key"))
    }
}

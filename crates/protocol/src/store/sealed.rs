//! Why a MAC check can be trusted: the block arrived while the key was still secret (promise 2).
//!
//! The whole argument is in this file, and no clock takes part in it.
//!
//! 1. A block that has arrived whole gets the next serial number: [`Arrived::now`]. So does one
//!    that has been read back after a restart, as if it had only just come: [`Held::leftover`].
//! 2. A nonce gets the next serial number when it is drawn: [`Nonce::draw`].
//! 3. An origin signs that it has seen the nonce, and that certain keys were still secret:
//!    [`Nonce::stamped`].
//! 4. So a block with a lower number than the nonce was made without those keys: [`Cover::seal`].
//!
//! Each type has private fields and one way in, and takes the type before it. Only a [`Sealed`] block
//! can pass [`super::Store::check`], and only under the key that it was sealed for.

use std::sync::Arc;

use bytes::Bytes;
use patchswarm_trust::{
    Block, ChainId, Digest, Fresh, MacKey, Manifest, NoncePath, PeerId, SignedHeader, Stamp,
    Ticket, VerifiedBatches, VerifyError,
};
use rand::{CryptoRng, RngExt};

use super::recent::Recent;
use crate::Arrival;

/// Orders a node's arrivals, nonces and keys among themselves. Freshness rests on this, and not on a clock.
#[derive(Default)]
pub(crate) struct Serials {
    last: u64,
    last_freshness: u64,
}

impl Serials {
    pub(crate) fn next(&mut self) -> u64 {
        self.last += 1;
        self.last
    }

    /// The serial for a nonce or a key.
    pub(crate) fn next_freshness(&mut self) -> u64 {
        self.last_freshness = self.next();
        self.last_freshness
    }

    /// The serial of the latest nonce or key.
    pub(crate) fn last_freshness(&self) -> u64 {
        self.last_freshness
    }

    /// Whether no block, nonce or key has come after this one.
    pub(crate) fn is_latest(&self, serial: u64) -> bool {
        self.last == serial
    }
}

/// A block whose last byte is here. Its signature has not been verified yet.
pub(crate) struct Arrived {
    arrival: Arrival,
    block: Block,
}

/// A signed block that waits for a verdict.
#[derive(Clone)]
pub(crate) struct Held {
    arrival: Arrival,
    header: SignedHeader,
    is_leftover: bool,
    pub(crate) place: Place,
    pub(super) recent: Option<Arc<Recent>>,
}

/// Where a held block's payload is.
#[derive(Clone)]
pub(crate) enum Place {
    /// In this slot of its generation.
    Slot(u8),
    /// In memory, because it adds nothing. It is kept only to be judged.
    Spare(Bytes),
}

/// A random value that nobody could know before it was drawn.
pub(crate) struct Nonce {
    serial: u64,
    value: Digest,
}

/// A verified stamp for one of our nonces. It covers the blocks that arrived before that was drawn.
#[derive(Clone, Copy)]
pub(crate) struct Cover {
    serial: u64,
    fresh: Fresh,
}

/// A block, and a key that was secret when the block arrived.
pub(crate) struct Sealed {
    held: Held,
    key: (ChainId, u32),
}

impl Arrived {
    pub(crate) fn now(serials: &mut Serials, block: Block) -> Self {
        Self { arrival: serials.next(), block }
    }

    pub(crate) fn arrival(&self) -> Arrival {
        self.arrival
    }

    pub(crate) fn block(&self) -> &Block {
        &self.block
    }

    /// `None` if the signature is bad. The ticket stays with the block, since a proof needs it and
    /// the sender may be gone by then.
    pub(super) fn verify(
        &self,
        manifest: &Manifest,
        known: &VerifiedBatches,
        (signer, ticket): (PeerId, Option<Arc<Ticket>>),
        slot: Option<u8>,
    ) -> Option<Held> {
        let header = self.block.verify_with(manifest, &signer, known).ok()?.with_ticket(ticket);
        let place = slot.map_or_else(|| Place::Spare(self.block.payload.clone()), Place::Slot);
        Some(Held { arrival: self.arrival, header, is_leftover: false, place, recent: None })
    }
}

impl Held {
    /// A block from an earlier run, whose signature has just been verified again.
    pub(crate) fn leftover(serials: &mut Serials, header: SignedHeader, place: Place) -> Self {
        Self { arrival: serials.next(), header, is_leftover: true, place, recent: None }
    }

    /// Such a block can fail, or be cleared, but is never mixed.
    pub(crate) fn is_leftover(&self) -> bool {
        self.is_leftover
    }

    pub(crate) fn arrival(&self) -> Arrival {
        self.arrival
    }

    pub(crate) fn header(&self) -> &SignedHeader {
        &self.header
    }
}

impl Nonce {
    pub(crate) fn draw(serials: &mut Serials, rng: &mut impl CryptoRng) -> Self {
        Self { serial: serials.next_freshness(), value: Digest(rng.random()) }
    }

    pub(crate) fn value(&self) -> Digest {
        self.value
    }

    pub(crate) fn serial(&self) -> u64 {
        self.serial
    }

    /// Checks that an origin signed a root which `path` computes from this nonce.
    pub(crate) fn stamped(
        &self,
        manifest: &Manifest,
        stamp: &Stamp,
        path: &NoncePath,
    ) -> Result<Cover, VerifyError> {
        Ok(Cover { serial: self.serial, fresh: stamp.verify(manifest, &self.value, path)? })
    }
}

impl Cover {
    pub(crate) fn chain(&self) -> ChainId {
        self.fresh.chain()
    }

    /// The first key that was secret.
    pub(crate) fn index(&self) -> u32 {
        self.fresh.index()
    }

    pub(crate) fn is_later_than(&self, other: &Self) -> bool {
        self.serial > other.serial
    }

    pub(crate) fn covers(&self, held: &Held, key: &MacKey) -> bool {
        held.arrival < self.serial && self.fresh.covers(key)
    }

    pub(crate) fn seal(&self, held: &Held, key: &MacKey) -> Option<Sealed> {
        let sealed = || Sealed { held: held.clone(), key: (key.chain(), key.index()) };
        self.covers(held, key).then(sealed)
    }
}

impl Sealed {
    /// The block, and whether it was sealed for this key.
    pub(super) fn open(self, key: &MacKey) -> (Held, bool) {
        (self.held, self.key == (key.chain(), key.index()))
    }
}

//! What a channel may name, and what a handover ends. Players, servers and commands all go by this.
//!
//! A handover holds for one product. From then on:
//!
//! - the old key cannot choose that product's release, by a channel of any name or by a bare manifest;
//! - a release that the old key has signed stands only if a channel of the new key names it;
//! - the serials that the old key has used bind nobody.

use serde::{Deserialize, Serialize};

use super::{Channel, ChannelError, Lineage};
use crate::PeerId;

/// One change of the publisher's key. Whoever has seen it in any channel applies it to all.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Handover {
    /// The only game for which it holds.
    pub product: String,
    /// The key that it retires.
    pub old: PeerId,
    /// The key that takes its place.
    pub new: PeerId,
}

impl Handover {
    /// Whether what these `keys` sign for this product rests on the old key without the new one. That
    /// includes a handover of the old key to any other.
    pub fn ends(&self, product: &str, keys: &Lineage) -> bool {
        product == self.product && keys.has(self.old) && !keys.has(self.new)
    }
}

impl Channel {
    /// Those that it carries, oldest first.
    pub fn handovers(&self) -> impl Iterator<Item = Handover> {
        self.lineage().handovers(&self.grant().product)
    }

    /// Fails unless a release with this `signer` and `product` is one for which this channel's keys
    /// speak. Otherwise a key that was handed one game could sign for the publisher's others.
    pub fn may_name(&self, signer: PeerId, product: &str) -> Result<(), ChannelError> {
        if product != self.grant().product {
            Err(ChannelError::OtherProduct)
        } else if !self.has_key(signer) {
            Err(ChannelError::OtherPublisher)
        } else {
            Ok(())
        }
    }

    /// The serial of the grant that these `keys` sign next, at this Unix time. It goes by the clock too,
    /// so that it outranks a channel whose file has been lost.
    pub fn serial_after(&self, keys: &Lineage, now_ms: u64) -> Result<u64, ChannelError> {
        if keys.present() != self.publisher() {
            return Ok(now_ms);
        }
        let next = self.grant().serial.checked_add(1).ok_or(ChannelError::SerialsUsedUp)?;
        Ok(next.max(now_ms))
    }
}

impl Lineage {
    /// Those that it holds for this product, oldest first.
    pub fn handovers(&self, product: &str) -> impl Iterator<Item = Handover> {
        let pairs = self.keys().zip(self.keys().skip(1));
        pairs.map(move |(old, new)| Handover { product: product.into(), old, new })
    }
}

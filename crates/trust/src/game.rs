//! A game's identity: its first owner and product, and the handovers of the owner's key since.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::domain::{Derive, GamePart, Message};
use crate::{GameId, Identity, PatchId, PeerId, Signature};

/// Each handover costs a reader a signature's check.
const HANDOVERS_MAX: usize = 64;
/// In bytes. Manifests and ledgers carry the product.
const PRODUCT_LEN_MAX: usize = 1024;

/// One game, and the keys that have owned it. Each key has signed the handover to the next.
///
/// A handover needs no consent of the new key, so a `Game` shows nothing by itself. Believe it
/// only inside something that its [`owner`](Self::owner) has signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Game {
    first: PeerId,
    product: String,
    handovers: Vec<(PeerId, Signature)>,
}

impl Game {
    /// A game that has had one owner.
    pub fn new(owner: PeerId, product: &str) -> Self {
        Self { first: owner, product: product.into(), handovers: Vec::new() }
    }

    /// A plain patch is a game of one release. No release has a product with a line break.
    pub(crate) fn of_plain_patch(publisher: PeerId, patch: PatchId) -> Self {
        Self::new(publisher, &format!("patch\n{patch}"))
    }

    /// The hash of the first owner and the product. A handover leaves it as it is.
    pub fn id(&self) -> GameId {
        GameId(Derive::GameId.hash(&[&self.first.0, self.product.as_bytes()]))
    }

    /// What launchers and servers give as `--publisher`. With no product, the first key says as
    /// much as the id does.
    pub fn pin(&self) -> PeerId {
        if self.product.is_empty() { self.first } else { PeerId(self.id().0) }
    }

    /// Whether `pin` is the game's id, or a key that owns or has owned it.
    pub fn is_pinned_by(&self, pin: PeerId) -> bool {
        self.has_owner(pin) || self.id().0 == pin.0
    }

    /// The name that the game's releases give it. It may be empty.
    pub fn product(&self) -> &str {
        &self.product
    }

    /// The key that owns the game now.
    pub fn owner(&self) -> PeerId {
        self.handovers.last().map_or(self.first, |(next, _)| *next)
    }

    /// Every owner, the first one first.
    pub fn owners(&self) -> impl Iterator<Item = PeerId> {
        std::iter::once(self.first).chain(self.handovers.iter().map(|(next, _)| *next))
    }

    /// Whether `key` owns the game, or has owned it.
    pub fn has_owner(&self, key: PeerId) -> bool {
        self.owners().any(|owner| owner == key)
    }

    /// Whether `key` has handed the game over.
    pub fn has_retired(&self, key: PeerId) -> bool {
        key != self.owner() && self.has_owner(key)
    }

    /// Whether this is the `earlier` game, with all its owners in their order. A manifest from
    /// before ledgers names only its signer, so `earlier` may lack the first owners too.
    pub fn continues(&self, earlier: &Self) -> bool {
        let mut ours = self.owners().skip_while(|owner| *owner != earlier.first);
        self.product == earlier.product && earlier.owners().all(|owner| ours.next() == Some(owner))
    }

    /// Whether either game [continues](Self::continues) the other.
    pub fn is_related_to(&self, other: &Self) -> bool {
        self.continues(other) || other.continues(self)
    }

    /// The game after its `owner` has given it to `next`.
    pub fn handed_over(&self, owner: &Identity, next: PeerId) -> Self {
        let mut game = self.clone();
        game.handovers.push((next, owner.sign(&self.handover_message(next))));
        game
    }

    pub(crate) fn with_handovers(
        first: PeerId,
        product: &str,
        handovers: &[(PeerId, Signature)],
    ) -> Self {
        Self { handovers: handovers.to_vec(), ..Self::new(first, product) }
    }

    /// Whether the game is within the limits, no owner comes twice, and each handover is signed.
    pub fn is_valid(&self) -> bool {
        let is_signed = |(owner, (next, signature)): (PeerId, &(PeerId, Signature))| {
            owner.verify(&self.handover_message(*next), signature).is_ok()
        };
        self.product.len() <= PRODUCT_LEN_MAX
            && self.handovers.len() <= HANDOVERS_MAX
            && BTreeSet::from_iter(self.owners()).len() > self.handovers.len()
            && self.owners().zip(&self.handovers).all(is_signed)
    }

    fn handover_message(&self, next: PeerId) -> Message {
        Message::game(GamePart::Handover, &(&self.product, next))
    }
}

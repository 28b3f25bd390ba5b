//! A player's signed word on how many blocks it has had at the studio's cost.

use serde::{Deserialize, Serialize};

use crate::domain::{Kind, Message};
use crate::{Identity, Manifest, PeerId, Signature, VerifyError};

/// How many blocks of a patch its signer has had from one giver in all. A later one replaces it.
///
/// Only vouchers count against a player away from the giver, so nobody else can spend its allowance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// Who sent them.
    pub giver: Giver,
    /// The count.
    pub blocks: u32,
    /// The giver's [period](Manifest::billing_period). A count begins anew in each.
    pub period: u64,
    /// By the player that received them.
    pub signature: Signature,
}

/// A peer whose blocks the studio pays for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Giver {
    /// The start of its key.
    pub key: [u8; 8],
    /// It is an origin or a seeder. Otherwise it is a player that sends through a relay.
    pub is_source: bool,
}

impl Giver {
    /// The giver with this key.
    pub fn new(peer: &PeerId, is_source: bool) -> Self {
        Self { key: std::array::from_fn(|at| peer.0[at]), is_source }
    }
}

impl Voucher {
    /// Signs as the `taker`.
    pub fn sign(
        manifest: &Manifest,
        taker: &Identity,
        giver: Giver,
        blocks: u32,
        period: u64,
    ) -> Self {
        Self {
            giver,
            blocks,
            period,
            signature: taker.sign(&message(manifest, giver, blocks, period)),
        }
    }

    /// Checks that the `taker` signed it for this patch.
    pub fn verify(&self, manifest: &Manifest, taker: &PeerId) -> Result<(), VerifyError> {
        taker.verify(&message(manifest, self.giver, self.blocks, self.period), &self.signature)
    }
}

impl Manifest {
    /// In a game's swarm, the Unix time of the ledger's last promotion. So last month's vouchers slow nobody.
    pub fn billing_period(&self) -> u64 {
        let channels = self
            .ledger()
            .filter(|_| self.has_game_swarm())
            .into_iter()
            .flat_map(|it| it.channels());
        channels.map(|(_, it)| it.promoted_ms).max().unwrap_or(0)
    }
}

fn message(manifest: &Manifest, giver: Giver, blocks: u32, period: u64) -> Message {
    Message::new(Kind::Voucher, manifest.swarm())
        .field(giver.key)
        .field([giver.is_source.into()])
        .field(blocks.to_le_bytes())
        .field(period.to_le_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Patch, STRANGER, UPLOADER, identity};

    #[test]
    fn a_voucher_binds_its_signer_to_one_patch_giver_and_count() {
        let (patch, taker) = (Patch::typical(), identity(UPLOADER));
        let giver = Giver::new(&identity(STRANGER).id(), true);
        let voucher = Voucher::sign(&patch.manifest, &taker, giver, 7, 0);
        assert_eq!(voucher.verify(&patch.manifest, &taker.id()), Ok(()));
        assert!(voucher.verify(&patch.manifest, &identity(STRANGER).id()).is_err());
        assert!(voucher.verify(&patch.twin().manifest, &taker.id()).is_err());
        for altered in [
            Voucher { blocks: 8, ..voucher },
            Voucher { period: 1, ..voucher },
            Voucher { giver: Giver { key: [0; 8], ..giver }, ..voucher },
            Voucher { giver: Giver { is_source: false, ..giver }, ..voucher },
        ] {
            assert!(altered.verify(&patch.manifest, &taker.id()).is_err());
        }
    }
}

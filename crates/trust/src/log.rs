//! An origin's signed log of culprits. An entry is a ninetieth of the size of its proof.
//!
//! A log is cut into pages, and a signature covers one page as far as it had been filled. So a peer
//! can take each page from another neighbour, and needs to keep only the last signature of each.

mod pages;

use serde::{Deserialize, Serialize};

pub use self::pages::LogPages;
use crate::domain::{Kind, Message};
use crate::{Date, Identity, Manifest, PeerId, Signature, VerifyError};

/// The entries in a full page.
pub const LOG_PAGE_LEN: u32 = 128;

/// Names the log of one run of one origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId {
    /// The signer's place in the manifest.
    pub origin: u8,
    /// Drawn at random at every start, so that a disk that is rolled back reuses no position.
    pub run: [u8; 8],
    /// When it was begun, in [a game's swarm](Manifest::has_game_swarm).
    pub begun: Option<Date>,
}

/// Entries of one page: an origin's word that it has a proof against each of these peers on disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPart {
    /// Whose log it is.
    pub log: LogId,
    /// The position in the log of the first of `culprits`.
    pub from: u32,
    /// The peers that the origin holds proofs against.
    pub culprits: Vec<PeerId>,
    /// Covers the page from its start to the last of `culprits`.
    pub signature: Signature,
}

impl LogPart {
    /// Signs `culprits` as the entries from position `from` on. `earlier` is the page up to there.
    pub fn issue(
        manifest: &Manifest,
        origin: &Identity,
        (log, from): (LogId, u32),
        earlier: &[PeerId],
        culprits: Vec<PeerId>,
    ) -> Self {
        let unsigned = Self { log, from, culprits, signature: Signature([0; 64]) };
        Self { signature: origin.sign(&unsigned.message(manifest, earlier)), ..unsigned }
    }

    /// Checks the origin's signature, given the `earlier` entries of the page.
    pub fn verify(&self, manifest: &Manifest, earlier: &[PeerId]) -> Result<(), VerifyError> {
        if earlier.len() != self.offset() || self.log.begun.is_some() != manifest.has_game_swarm() {
            return Err(VerifyError::Signature);
        }
        let origin = manifest.origin_key(self.log.origin)?;
        origin.verify(&self.message(manifest, earlier), &self.signature)
    }

    /// The number of its page.
    pub fn page(&self) -> u32 {
        self.from / LOG_PAGE_LEN
    }

    /// How many entries of its page come before it.
    pub fn offset(&self) -> usize {
        (self.from % LOG_PAGE_LEN) as usize
    }

    /// The position after its last entry.
    pub fn end(&self) -> u32 {
        self.from.saturating_add(self.culprits.len() as u32)
    }

    fn message(&self, manifest: &Manifest, earlier: &[PeerId]) -> Message {
        let start = Message::new(Kind::Log, manifest.swarm())
            .field([self.log.origin])
            .field(self.log.run)
            .date(self.log.begun)
            .field(self.page().to_le_bytes());
        earlier.iter().chain(&self.culprits).fold(start, |message, it| message.field(it.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{ORIGINS, Patch, STRANGER, UPLOADER, alterations, identity};

    const LOG: LogId = LogId { origin: 0, run: [7; 8], begun: None };

    #[test]
    fn only_the_named_origin_can_list_a_peer() {
        let Patch { manifest, .. } = Patch::typical();
        let issue = |signer| {
            let culprits = vec![identity(UPLOADER).id()];
            LogPart::issue(&manifest, &identity(signer), (LOG, 0), &[], culprits)
        };
        let part = issue(ORIGINS[0]);
        assert_eq!(part.verify(&manifest, &[]), Ok(()));

        let mut longer = part.clone();
        longer.culprits.push(identity(STRANGER).id());
        let moved = LogPart { from: LOG_PAGE_LEN, ..part.clone() };
        let others = [longer, moved, issue(ORIGINS[1]), issue(STRANGER)];
        for false_part in alterations(&part).into_iter().chain(others) {
            assert!(false_part.verify(&manifest, &[]).is_err(), "{false_part:?}");
        }
    }

    #[test]
    fn the_last_signature_of_a_page_covers_all_of_it() {
        let Patch { manifest, .. } = Patch::typical();
        let [first, second] = [UPLOADER, STRANGER].map(|name| identity(name).id());
        let part =
            LogPart::issue(&manifest, &identity(ORIGINS[0]), (LOG, 1), &[first], vec![second]);
        assert!(part.verify(&manifest, &[first]).is_ok());
        assert!(part.verify(&manifest, &[second]).is_err());
        let whole = LogPart { from: 0, culprits: vec![first, second], ..part };
        assert!(whole.verify(&manifest, &[]).is_ok());
    }
}

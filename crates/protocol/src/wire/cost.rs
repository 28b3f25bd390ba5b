//! What messages cost their senders, and what they entitle their receivers to send back.

use patchswarm_trust::{LOG_PAGE_LEN, Manifest, PeerId, Review};

use super::framing::{HEADER_MAX, PAGE_MAX};
use super::{LEDGER_PART_LEN, Message, REVIEWS_MAX};

/// What a message costs besides its own bytes: a packet's headers, and our time.
const MESSAGE_COST: usize = 64;

/// Room for a stamp with a long path, and for an answer to a survey.
const STAMP_MAX: usize = 2048;
const ANSWER_MAX: usize = 384;

/// The most answers to one survey that a seeder forwards.
pub(crate) const SEEDERS_ANSWERS_MAX: usize = 512;

impl Message {
    /// The bytes that this takes from its sender's budget. A block must have been asked for.
    pub(crate) fn cost(&self) -> usize {
        match self {
            Self::Block(_) => 0,
            _ => MESSAGE_COST + self.encoded_len(),
        }
    }

    /// The most bytes that this message adds to its receiver's budget with us.
    pub(crate) fn answer_len(&self, manifest: &Manifest) -> usize {
        match self {
            // The hints, shortfalls, cancellations and further requests that go with a trade.
            Self::Request(_) | Self::Block(_) => 5 * MESSAGE_COST,
            Self::Pages(_) | Self::GetVoucher { .. } => 3 * MESSAGE_COST,
            Self::GetPages { generations, .. } => generations.len() * (MESSAGE_COST + PAGE_MAX),
            // An origin may be on its second chain.
            Self::Seal(_) => 2 * manifest.terms().origins.len() * STAMP_MAX,
            Self::Survey(_) => SEEDERS_ANSWERS_MAX * ANSWER_MAX,
            Self::GetLog(..) => LOG_PAGE_LEN as usize * size_of::<PeerId>() + 4 * MESSAGE_COST,
            Self::GetLedger { .. } => LEDGER_PART_LEN + 2 * MESSAGE_COST,
            Self::LedgerPart(_) => 2 * MESSAGE_COST,
            Self::WrongChunk { .. } => HEADER_MAX,
            // Anyone can have us pass on audits that earn long answers, and make those come late.
            Self::Audit { .. } => REVIEWS_MAX * (2 * MESSAGE_COST + Review::len_max(manifest)),
            _ => 0,
        }
    }
}

//! Messages as bytes, and the limits that every decoded message is within.

use bytes::Bytes;
use patchswarm_coding::GENERATION_BLOCKS;
use patchswarm_trust::{
    Block, CHUNK_COLUMNS, LOG_PAGE_LEN, Ledger, LogPart, Manifest, NONCE_STEPS_MAX, PRINTS_MAX,
    SLOTS_MAX, Scope, TagPage,
};
use serde::Serialize;

use super::{Hello, LedgerPart, Message, RELEASES_MAX, SHARDS};

/// The most entries in any list. Longer lists are split, so that no frame holds up its lane.
pub const LIST_MAX: usize = 128;

/// A usual ledger fits one part, and a part holds up a stamp for 130 ms at 1 Mbit/s.
pub const LEDGER_PART_LEN: usize = 16 << 10;

/// The most culprits in a message on the control lane.
const NEWS_MAX: usize = 16;

/// Hops to a bookkeeper: three times the longest way among 8,000 seeders. The lot of a source that has gone is passed round until it
/// seems this far away.
pub(crate) const HOPS_MAX: u8 = 24;

/// Vouchers of one key in a [`Message::Finding`]. An honest player uses a few sources, and under a hundred if most of them fail.
pub(crate) const VOUCHERS_MAX: usize = 128;

/// The most generations in a [`Message::Wanted`].
pub(crate) const WANTED_MAX: usize = 16;

/// Generations in a [`Message::Warm`]. Few enough for a small cache to hold them all: 64 MiB at the largest default block length.
pub(crate) const WARM_MAX: usize = 8;

/// More culprits than any launch has tickets.
const LOG_LEN_MAX: u32 = 1 << 30;

/// Room for one tag page.
pub(super) const PAGE_MAX: usize = 576;

/// The places of [`Message::Block`] and [`Message::Pages`] among the messages.
const BLOCK_TAG: u32 = 13;
const PAGES_TAG: u32 = 18;

/// Room for any message on the control lane.
pub const CONTROL_FRAME_MAX: usize = 48 * 1024;

/// Room for the longest list of the largest entries, which are tag pages.
const LIST_FRAME_MAX: usize = LIST_MAX * PAGE_MAX;

/// Room for a block's header, or for a proof.
pub(super) const HEADER_MAX: usize = 8 * 1024;

/// One of a link's three queues, in falling priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Small and urgent.
    Control,
    /// Proofs, suspect blocks and tag pages: ahead of downloads, but never in the way of a stamp.
    Evidence,
    /// Blocks, which may arrive in any order.
    Bulk,
}

impl Lane {
    /// The largest frame that an honest peer sends on this lane.
    pub fn frame_max(self, manifest: &Manifest) -> usize {
        match self {
            Self::Control => CONTROL_FRAME_MAX,
            Self::Evidence => Self::Bulk.frame_max(manifest).max(LIST_FRAME_MAX),
            Self::Bulk => manifest.layout().block_len() + HEADER_MAX,
        }
    }
}

/// Begins each [`alpn`]. A message that a peer cannot read costs its sender the link, so any new one needs a new number.
pub const PROTOCOL: &[u8] = b"patchswarm/6/";

/// Names the protocol and the patch in the handshake, so that peers of another never link.
pub fn alpn(manifest: &Manifest) -> Vec<u8> {
    [PROTOCOL, &manifest.id().0].concat()
}

/// A frame that no honest peer would send.
#[derive(Debug, thiserror::Error)]
#[error("the frame is not a valid message for its lane")]
pub struct Malformed;

impl Message {
    /// Answers a [`Message::GetLedger`], unless the ledger ends before that offset.
    pub fn ledger_part(ledger: &Ledger, offset: u32) -> Option<Self> {
        let bytes = ledger.bytes_from(offset as usize, LEDGER_PART_LEN);
        (!bytes.is_empty()).then(|| Self::LedgerPart(Box::new(LedgerPart { offset, bytes })))
    }

    /// The lane that this travels on.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Block(_) => Lane::Bulk,
            // News of a few culprits has a deadline, and must not wait behind a forwarder's tag pages.
            Self::Log(LogPart { culprits, .. }) if culprits.len() <= NEWS_MAX => Lane::Control,
            Self::HaveProofs(culprits) if culprits.len() <= NEWS_MAX => Lane::Control,
            Self::Suspect(_)
            | Self::Proof(_)
            | Self::HaveProofs(_)
            | Self::Log(_)
            | Self::Filing(_)
            | Self::Finding(_)
            | Self::Pages(_) => Lane::Evidence,
            _ => Lane::Control,
        }
    }

    /// The frame for this message.
    pub fn encode(&self) -> Bytes {
        match self {
            Self::Pages(pages) => encode_pages(pages),
            Self::Block(_) => self.encode_parts().concat(),
            // Sized first: growing the buffer would copy a suspect's payload again.
            _ => extend(Vec::with_capacity(self.encoded_len()), self),
        }
        .into()
    }

    /// The same frame in two parts, which spares a block's payload a copy.
    pub fn encode_parts(&self) -> [Bytes; 2] {
        match self {
            Self::Block(block) => [extend(Vec::new(), &head(block)).into(), block.payload.clone()],
            _ => [self.encode(), Bytes::new()],
        }
    }

    /// The length of [`Message::encode`].
    pub fn encoded_len(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default())
            .expect("messages always serialise")
    }

    /// Reads a frame that arrived on `lane`.
    pub fn decode(lane: Lane, frame: &[u8]) -> Result<Self, Malformed> {
        if lane == Lane::Bulk {
            return Self::decode_shared(lane, &Bytes::copy_from_slice(frame));
        }
        match postcard::take_from_bytes::<Self>(frame) {
            Ok((message, [])) if message.lane() == lane && message.is_within_limits() => {
                Ok(message)
            }
            _ => Err(Malformed),
        }
    }

    /// Like [`Message::decode`], but a block's payload stays in the frame.
    pub fn decode_shared(lane: Lane, frame: &Bytes) -> Result<Self, Malformed> {
        if lane != Lane::Bulk {
            return Self::decode(lane, frame);
        }
        let Ok(((BLOCK_TAG, generation, coefficients, signature, payload), [])) =
            postcard::take_from_bytes(frame)
        else {
            return Err(Malformed);
        };
        Ok(Self::Block(Block {
            generation,
            coefficients,
            signature,
            payload: frame.slice_ref(payload),
        }))
    }

    pub(crate) fn is_within_limits(&self) -> bool {
        match self {
            Self::Peers(list) | Self::Stranded { contacts: list, .. } => list.len() <= LIST_MAX,
            Self::Pages(list) => list.len() <= LIST_MAX,
            Self::GetPages { generations, .. } => generations.len() <= LIST_MAX,
            Self::HaveProofs(list)
            | Self::GetProofs(list)
            | Self::HurryProofs(list)
            | Self::LackProofs(list)
            | Self::CollectProofs(list) => list.len() <= LIST_MAX,
            Self::LogLengths(list) | Self::LogPages(list) => {
                list.len() <= LIST_MAX && list.iter().all(|it| it.1 <= LOG_LEN_MAX)
            }
            Self::Log(part) => {
                part.offset() + part.culprits.len() <= LOG_PAGE_LEN as usize
                    && part.end() <= LOG_LEN_MAX
            }
            // An origin keeps thousands of these waiting for its workers.
            Self::Proof(_) | Self::UrgentProof(_) | Self::Excerpt(_) => {
                self.encoded_len() <= HEADER_MAX
            }
            // A few may wait for the ledger that grants their signers' keys.
            Self::Statement(it) => it.withdrawal_reason().is_some(),
            Self::LedgerHead(head) => (1..=Ledger::LEN_MAX).contains(&(head.len as usize)),
            Self::LedgerPart(part) => part.bytes.len() <= LEDGER_PART_LEN,
            Self::Inquiry { sketch, .. } => sketch.prints.len() <= PRINTS_MAX,
            Self::Audit { audit, .. } => match &audit.scope {
                Scope::Whole(_) => true,
                Scope::Chunk(_, prints) => prints.len() <= CHUNK_COLUMNS,
            },
            Self::Review { .. } => self.encoded_len() <= HEADER_MAX,
            Self::Stamp(reply) => {
                reply.path.steps.len() <= NONCE_STEPS_MAX
                    && reply.stamp.word.releases.len() <= RELEASES_MAX
            }
            Self::Hello(Hello { releases, .. }) | Self::Releases { releases, .. } => {
                releases.len() <= RELEASES_MAX
                    && releases.iter().all(|it| usize::from(it.slot) < SLOTS_MAX)
            }
            Self::Bookkeepers(ways) => ways.len() == SHARDS,
            Self::Filing(it) => it.path.len() < HOPS_MAX.into(),
            Self::Finding(it) => {
                it.path.len() < HOPS_MAX.into() && it.evidence.len() <= VOUCHERS_MAX
            }
            Self::Warm(generations) => generations.len() <= WARM_MAX,
            Self::Wanted(generations) => generations.len() <= WANTED_MAX,
            Self::Have(ranks) => {
                ranks.len() <= LIST_MAX
                    && ranks.iter().all(|&(_, rank)| usize::from(rank) <= GENERATION_BLOCKS)
            }
            Self::Request(request) => {
                (1..=GENERATION_BLOCKS).contains(&request.blocks.into())
                    && request.gaps.len() <= GENERATION_BLOCKS
            }
            _ => true,
        }
    }
}

/// The same bytes as postcard's, which writes tags a byte at a time. An origin sends 200,000 pages a
/// second from the thread that answers seals.
fn encode_pages(pages: &[TagPage]) -> Vec<u8> {
    let frame = extend(Vec::with_capacity((pages.len() + 1) * PAGE_MAX), &(PAGES_TAG, pages.len()));
    pages.iter().fold(frame, |frame, TagPage { id, masked, tripwires, signature }| {
        let mut frame = extend(frame, id);
        frame.extend_from_slice(masked.map(|tag| tag.0).as_flattened());
        frame.extend_from_slice(tripwires.as_flattened());
        frame.extend_from_slice(&signature.0);
        frame
    })
}

/// All that comes before a block's payload.
fn head(block: &Block) -> impl Serialize {
    (BLOCK_TAG, block.generation, block.coefficients, &block.signature, block.payload.len())
}

fn extend(frame: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, frame).expect("messages always serialise")
}

#[cfg(test)]
mod tests {
    use patchswarm_coding::{Coefficients, Tag};
    use patchswarm_trust::{BatchSignature, ChainId, Change, Digest, PageId, Signature, Statement};

    use super::*;

    #[test]
    fn a_block_is_encoded_as_postcard_would_and_its_payload_is_never_copied() {
        let signature =
            BatchSignature { of_root: Signature([1; 64]), path: vec![Digest([2; 32])], date: None };
        let (coefficients, payload) = (Coefficients([3; 32]), Bytes::from(vec![4; 192]));
        let block = Block { generation: 300, coefficients, signature, payload };
        let message = Message::Block(block.clone());
        let frame = message.encode();
        assert_eq!(frame, postcard::to_stdvec(&message).unwrap());
        assert_eq!(message.encode_parts()[1].as_ptr(), block.payload.as_ptr());

        let Ok(Message::Block(read)) = Message::decode_shared(Lane::Bulk, &frame) else { panic!() };
        assert_eq!(read, block);
        assert_eq!(read.payload.as_ptr_range().end, frame.as_ptr_range().end);
        let longer = [&frame[..], &[0]].concat();
        let mut others = (0..=longer.len()).filter(|&len| len != frame.len());
        assert!(others.all(|len| Message::decode(Lane::Bulk, &longer[..len]).is_err()));
    }

    #[test]
    fn no_statement_but_a_withdrawal_travels() {
        let is_read = |change| {
            let statement = Box::new(Statement { change, signature: Signature([0; 64]) });
            Message::decode(Lane::Control, &Message::Statement(statement).encode()).is_ok()
        };
        assert!(is_read(Change::Withdrawal { reason: "r".repeat(500) }));
        assert!(!is_read(Change::Withdrawal { reason: "r".repeat(501) }));
        assert!(!is_read(Change::Servers { serial: 1, origins: Vec::new(), mirrors: Vec::new() }));
    }

    #[test]
    fn pages_are_encoded_as_postcard_would() {
        let page = |n: u32| TagPage {
            id: PageId {
                chain: ChainId { origin: 1, anchor: [2; 16] },
                index: n,
                generation: n * n,
            },
            masked: std::array::from_fn(|i| Tag((u64::from(n) << 8 | i as u64).to_le_bytes())),
            tripwires: std::array::from_fn(|i| std::array::from_fn(|at| (6 * i + at) as u8)),
            signature: Signature(std::array::from_fn(|i| i as u8)),
        };
        for count in [0, 1, LIST_MAX as u32] {
            let message = Message::Pages((100..100 + count).map(page).collect());
            assert_eq!(message.encode(), postcard::to_stdvec(&message).unwrap());
        }
    }
}

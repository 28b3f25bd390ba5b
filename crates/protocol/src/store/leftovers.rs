//! Finding the coded blocks that an earlier run left in their slots.
//!
//! A payload means nothing without its coefficients, and convicts nobody without its signature. So each
//! slot has a label beside the patch. Labels are only hints. What they bring back is never mixed, and counts
//! only once its whole generation has matched the manifest. Nobody answers for it unless the signature
//! and the ticket hold, just as if a stranger had sent them.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, encode};
use patchswarm_trust::{BatchSignature, Block, Digest, Manifest, PeerId, SignedHeader, Ticket};

use super::homes::Site;
use super::source_tags::Tags;
use super::{Disk, Scratch, Store};

/// Enough to tell a slot that has been rewritten, lost or damaged since it was labelled.
const CHECK_LEN: usize = 8;

/// The coefficients and the check.
const HINT_LEN: usize = GENERATION_BLOCKS + CHECK_LEN;

/// What a peer notes of each block: a hint, and room for the longest `Word`.
pub const LABEL_LEN: usize = 464;

/// The heads of all labels come first in their file, and then their tails. Only a game's ticket or a date reaches into a
/// tail, so the labels that earlier programs wrote are heads.
const HEAD_LEN: usize = 304;
const TAIL_LEN: usize = LABEL_LEN - HEAD_LEN;

/// The disk that a label takes in this patch's swarm. An open patch needs no tails until a ledger dates its blocks, so they stay a hole.
pub fn label_bytes(manifest: &Manifest) -> usize {
    let is_dated = manifest.has_game_swarm() && manifest.ledger().is_some();
    if manifest.terms().open && !is_dated { HEAD_LEN } else { LABEL_LEN }
}

/// Who answers for a block. Nothing convicts an origin, so its blocks have none.
type Word = Option<(PeerId, Ticket, BatchSignature)>;

type Heads = [[u8; HEAD_LEN]; GENERATION_BLOCKS];

const BLANK: Heads = [[0; HEAD_LEN]; GENERATION_BLOCKS];

/// A block from an earlier run, or from a generation that has rotted.
pub(crate) struct Leftover {
    pub(crate) slot: u8,
    pub(crate) coefficients: Coefficients,
    /// Its header and payload, if they would convict their signer of a bad block.
    pub(crate) signed: Option<(SignedHeader, Bytes)>,
}

impl Store {
    /// Keeps [`LABEL_LEN`] bytes for each block in `labels`, so that a restart loses no unfinished generation and
    /// frees no polluter. They may be stale, damaged or missing, and a failure to read or write them is ignored.
    pub fn with_labels(mut self, labels: Arc<dyn Disk>) -> Self {
        self.disk.homes.set_labels(labels);
        self
    }

    pub(super) fn label(&self, slot: u8, header: &SignedHeader) {
        self.write_label(header.generation(), slot, &signed_label(header));
    }

    /// The generation is whole, so it has no slots any more.
    pub(super) fn clear_labels(&self, generation: u32) {
        if let Some(labels) = self.labels(generation).filter(|it| it.read_heads().is_some()) {
            labels.disk.write(labels.head_offset(0), BLANK.as_flattened()).ok();
        }
    }

    /// Every generation, with those that have labels first. Hashing a large patch takes much longer
    /// than a polluter may stay.
    pub(super) fn order_of_inspection(&self) -> Vec<u32> {
        let mut order = Vec::from_iter(0..self.manifest.layout().generations());
        order.sort_by_cached_key(|&it| self.labels(it).and_then(|it| it.read_heads()).is_none());
        order
    }

    /// Blocks stay in their slots when an object changes its home, and the next run looks for their labels in the new one.
    pub(super) fn relabel(&self, generations: &[u32]) {
        for &generation in generations {
            let former = self.disk.homes.formerly_of(generation).and_then(Labels::of);
            let Some((from, to)) =
                former.zip(self.labels(generation)).filter(|(from, to)| !from.is(to))
            else {
                continue;
            };
            let heads = (0..).zip(from.read_heads().into_iter().flatten());
            for (slot, head) in heads.filter(|(_, it)| *it != [0; HEAD_LEN]) {
                to.write(slot, &from.with_tail(slot, &head));
            }
        }
    }

    fn write_label(&self, generation: u32, slot: u8, label: &[u8; LABEL_LEN]) {
        self.labels(generation).inspect(|it| it.write(slot, label));
    }

    /// A generation in memory needs none.
    fn labels(&self, generation: u32) -> Option<Labels<'_>> {
        let is_on_disk = !self.disk.is_in_memory(self.slot_offset(generation, 0));
        self.disk.homes.of(generation).filter(|_| is_on_disk).and_then(Labels::of)
    }

    /// Moves what has not rotted of a decoded generation into slots. Its private tags say which source
    /// blocks those are, so a few bad bytes cost a few blocks.
    pub(super) fn salvage(
        &self,
        generation: u32,
        scratch: &mut Scratch,
    ) -> io::Result<Vec<Leftover>> {
        let Some(expected) = self.source_tags.get(generation) else { return Ok(Vec::new()) };
        let len = self.manifest.layout().padded_len(generation);
        self.pool.with(len, |bytes| self.salvage_in(generation, &expected, bytes, scratch))
    }

    fn salvage_in(
        &self,
        generation: u32,
        expected: &Tags,
        bytes: &mut [u8],
        scratch: &mut Scratch,
    ) -> io::Result<Vec<Leftover>> {
        let layout = self.manifest.layout();
        self.read_source(generation, 0, bytes)?;
        let tags = self.private.source_tags(generation, bytes);
        let payload = scratch.tile.sized(layout.block_len_of(generation));
        let mut found = Vec::new();
        for block in (0..GENERATION_BLOCKS).filter(|&block| tags[block] == expected[block]) {
            let (slot, coefficients) = (block as u8, Coefficients::unit(block));
            encode(bytes, &[coefficients], &mut [&mut *payload]);
            self.disk.write(self.slot_offset(generation, slot), payload)?;
            self.write_label(generation, slot, &label(&coefficients, Digest::of(payload), &None));
            found.push(Leftover { slot, coefficients, signed: None });
        }
        Ok(found)
    }

    pub(super) fn leftovers(
        &self,
        generation: u32,
        scratch: &mut Scratch,
    ) -> io::Result<Vec<Leftover>> {
        let Some((kept, labels)) =
            self.labels(generation).and_then(|it| Some((it.read_heads()?, it)))
        else {
            return Ok(Vec::new());
        };
        let payload = scratch.tile.sized(self.manifest.layout().block_len_of(generation));
        let mut found = Vec::new();
        for (slot, kept) in (0..).zip(kept).filter(|(_, kept)| *kept != [0; HEAD_LEN]) {
            let coefficients = Coefficients(std::array::from_fn(|i| kept[i]));
            self.disk.read(self.slot_offset(generation, slot), payload)?;
            if kept[..HINT_LEN] == label(&coefficients, Digest::of(payload), &None)[..HINT_LEN] {
                let whole = labels.with_tail(slot, &kept);
                let signed = self.verify_label(generation, &whole, payload);
                found.push(Leftover { slot, coefficients, signed });
            }
        }
        Ok(found)
    }

    /// The header and the payload, if the label has a signature on them and its signer's ticket.
    pub(super) fn verify_label(
        &self,
        generation: u32,
        label: &[u8; LABEL_LEN],
        payload: &[u8],
    ) -> Option<(SignedHeader, Bytes)> {
        let (signer, ticket, signature) =
            postcard::from_bytes::<Word>(&label[HINT_LEN..]).ok()??;
        let coefficients = Coefficients(std::array::from_fn(|i| label[i]));
        let payload = Bytes::copy_from_slice(payload);
        let block = Block { generation, coefficients, signature, payload };
        let header = block.verify_with(&self.manifest, &signer, &self.batches).ok()?;
        let is_answerable = ticket.makes_answerable(&self.manifest, &signer);
        is_answerable.then(|| (header.with_ticket(Arc::new(ticket)), block.payload))
    }
}

pub(super) fn signed_label(header: &SignedHeader) -> [u8; LABEL_LEN] {
    let word = header.ticket().map(|it| (header.signer(), it.clone(), header.signature()));
    label(header.coefficients(), header.payload_hash(), &word)
}

fn label(row: &Coefficients, payload: Digest, word: &Word) -> [u8; LABEL_LEN] {
    let check = Digest::of([row.0, payload.0].as_flattened());
    let mut label = [0; LABEL_LEN];
    label[..GENERATION_BLOCKS].copy_from_slice(&row.0);
    label[GENERATION_BLOCKS..HINT_LEN].copy_from_slice(&check.0[..CHECK_LEN]);
    let written = postcard::to_slice(word, &mut label[HINT_LEN..]);
    debug_assert!(written.is_ok(), "a verified signature's path is short");
    label
}

/// One generation's labels, in the file of a release that has so many generations.
struct Labels<'a> {
    disk: &'a Arc<dyn Disk>,
    generation: u32,
    generations: u32,
}

impl<'a> Labels<'a> {
    fn of((site, generation): (&'a Site, u32)) -> Option<Self> {
        Some(Self {
            disk: site.labels.as_ref()?,
            generation,
            generations: site.numbering.generations(),
        })
    }

    fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(self.disk, other.disk)
    }

    fn write(&self, slot: u8, label: &[u8; LABEL_LEN]) {
        let (head, tail) = label.split_at(HEAD_LEN);
        // The tail goes first, since a head makes the label count.
        if tail != [0; TAIL_LEN] {
            self.disk.write(self.tail_offset(slot), tail).ok();
        }
        self.disk.write(self.head_offset(slot), head).ok();
    }

    /// `None` if there are none.
    fn read_heads(&self) -> Option<Heads> {
        let mut kept = BLANK;
        self.disk.read(self.head_offset(0), kept.as_flattened_mut()).ok()?;
        (kept != BLANK).then_some(kept)
    }

    /// A tail that is stale or cannot be read does no harm, since the word is verified.
    fn with_tail(&self, slot: u8, head: &[u8; HEAD_LEN]) -> [u8; LABEL_LEN] {
        let mut label = [0; LABEL_LEN];
        label[..HEAD_LEN].copy_from_slice(head);
        self.disk.read(self.tail_offset(slot), &mut label[HEAD_LEN..]).ok();
        label
    }

    fn head_offset(&self, slot: u8) -> u64 {
        slot_number(self.generation, slot) * HEAD_LEN as u64
    }

    fn tail_offset(&self, slot: u8) -> u64 {
        slot_number(self.generations, 0) * HEAD_LEN as u64
            + slot_number(self.generation, slot) * TAIL_LEN as u64
    }
}

/// Where the other contents begin in the file of a release that has so many generations.
pub fn end_of_labels(generations: u32) -> u64 {
    slot_number(generations, 0) * LABEL_LEN as u64
}

fn slot_number(generation: u32, slot: u8) -> u64 {
    u64::from(generation) * GENERATION_BLOCKS as u64 + u64::from(slot)
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::{Date, GameGrant, GameId, Grant, Signature};

    use super::*;

    #[test]
    fn a_label_has_room_for_the_longest_ticket_and_the_signature_of_a_full_batch() {
        let (key, signature) = (PeerId([255; 32]), Signature([255; 64]));
        let longest = GameGrant {
            game: GameId([255; 32]),
            is_seeder: true,
            channels: vec![[255; 8]; GameGrant::CHANNELS_MAX],
            account: vec![255; GameGrant::ACCOUNT_LEN_MAX],
            expires_ms: Some(u64::MAX),
        };
        let latest = Some(Date(u64::MAX));
        for (grant, date, len) in [
            (Grant::Seeder, Some(Date(0)), HEAD_LEN),
            (Grant::Game(longest.into()), latest, LABEL_LEN),
        ] {
            let batch =
                BatchSignature { of_root: signature, path: vec![Digest([255; 32]); 2], date };
            let word = Some((key, Ticket { issuer: key, grant, signature }, batch));
            let label = label(&Coefficients::default(), Digest([0; 32]), &word);
            assert_eq!(postcard::from_bytes::<Word>(&label[HINT_LEN..len]), Ok(word));
        }
    }
}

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

use super::{Disk, Scratch, Store, sized};

/// Enough to tell a slot that has been rewritten, lost or damaged since it was labelled.
const CHECK_LEN: usize = 8;

/// The coefficients and the check.
const HINT_LEN: usize = GENERATION_BLOCKS + CHECK_LEN;

/// What a peer notes of each block: a hint, and room for the longest `Word`.
pub const LABEL_LEN: usize = 448;

/// The heads of all labels come first in their file, and then their tails. Only a game's ticket reaches into a
/// tail, so the labels that earlier programs wrote are heads.
const HEAD_LEN: usize = 304;
const TAIL_LEN: usize = LABEL_LEN - HEAD_LEN;

/// The disk that a label takes in this patch's swarm. An open patch's tickets need no tails, which stay a hole.
pub fn label_bytes(manifest: &Manifest) -> usize {
    if manifest.terms().open { HEAD_LEN } else { LABEL_LEN }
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
    pub fn with_labels(self, labels: Arc<dyn Disk>) -> Self {
        Self { labels: Some(labels), ..self }
    }

    pub(super) fn label(&self, slot: u8, header: &SignedHeader) {
        self.write_label(header.generation(), slot, &signed_label(header));
    }

    /// The generation is whole, so it has no slots any more.
    pub(super) fn clear_labels(&self, generation: u32) {
        if self.read_heads(generation).is_some() {
            self.write_heads(generation, 0, BLANK.as_flattened());
        }
    }

    /// Every generation, with those that have labels first. Hashing a large patch takes much longer
    /// than a polluter may stay.
    pub(super) fn order_of_inspection(&self) -> Vec<u32> {
        let mut order = Vec::from_iter(0..self.manifest.layout().generations());
        order.sort_by_cached_key(|&generation| self.read_heads(generation).is_none());
        order
    }

    fn write_label(&self, generation: u32, slot: u8, label: &[u8; LABEL_LEN]) {
        let (head, tail) = label.split_at(HEAD_LEN);
        // The tail goes first, since a head makes the label count.
        if let Some(labels) = self.labels_for(generation, slot).filter(|_| tail != [0; TAIL_LEN]) {
            labels.write(self.tail_offset(generation, slot), tail).ok();
        }
        self.write_heads(generation, slot, head);
    }

    fn write_heads(&self, generation: u32, slot: u8, bytes: &[u8]) {
        if let Some(labels) = self.labels_for(generation, slot) {
            labels.write(head_offset(generation, slot), bytes).ok();
        }
    }

    /// A slot in memory needs no label.
    fn labels_for(&self, generation: u32, slot: u8) -> Option<&dyn Disk> {
        let is_on_disk = !self.disk.is_in_memory(self.slot_offset(generation, slot));
        self.labels.as_deref().filter(|_| is_on_disk)
    }

    /// A tail that is stale or cannot be read does no harm, since the word is verified.
    fn with_tail(&self, generation: u32, slot: u8, head: &[u8; HEAD_LEN]) -> [u8; LABEL_LEN] {
        let mut label = [0; LABEL_LEN];
        label[..HEAD_LEN].copy_from_slice(head);
        if let Some(labels) = &self.labels {
            labels.read(self.tail_offset(generation, slot), &mut label[HEAD_LEN..]).ok();
        }
        label
    }

    fn tail_offset(&self, generation: u32, slot: u8) -> u64 {
        head_offset(self.manifest.layout().generations(), 0)
            + slot_number(generation, slot) * TAIL_LEN as u64
    }

    /// Where the file's other contents begin.
    pub(super) fn end_of_labels(&self) -> u64 {
        self.tail_offset(self.manifest.layout().generations(), 0)
    }

    /// `None` if there are none.
    fn read_heads(&self, generation: u32) -> Option<Heads> {
        let mut kept = BLANK;
        self.labels.as_ref()?.read(head_offset(generation, 0), kept.as_flattened_mut()).ok()?;
        (kept != BLANK).then_some(kept)
    }

    /// Moves what has not rotted of a decoded generation into slots. Its private tags say which source
    /// blocks those are, so a few bad bytes cost a few blocks.
    pub(super) fn salvage(
        &self,
        generation: u32,
        scratch: &mut Scratch,
    ) -> io::Result<Vec<Leftover>> {
        let Some(expected) = self.source_tags[generation as usize].get() else {
            return Ok(Vec::new());
        };
        let layout = self.manifest.layout();
        let bytes = sized(&mut scratch.generation, layout.padded_len(generation));
        self.read_source(generation, 0, bytes)?;
        let tags = self.private.source_tags(generation, bytes);
        let payload = sized(&mut scratch.tile, layout.block_len_of(generation));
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
        let Some(kept) = self.read_heads(generation) else { return Ok(Vec::new()) };
        let payload = sized(&mut scratch.tile, self.manifest.layout().block_len_of(generation));
        let mut found = Vec::new();
        for (slot, kept) in (0..).zip(kept).filter(|(_, kept)| *kept != [0; HEAD_LEN]) {
            let coefficients = Coefficients(std::array::from_fn(|i| kept[i]));
            self.disk.read(self.slot_offset(generation, slot), payload)?;
            if kept[..HINT_LEN] == label(&coefficients, Digest::of(payload), &None)[..HINT_LEN] {
                let whole = self.with_tail(generation, slot, &kept);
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

fn slot_number(generation: u32, slot: u8) -> u64 {
    u64::from(generation) * GENERATION_BLOCKS as u64 + u64::from(slot)
}

fn head_offset(generation: u32, slot: u8) -> u64 {
    slot_number(generation, slot) * HEAD_LEN as u64
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::{GameGrant, GameId, Grant, Signature};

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
        for (grant, len) in [(Grant::Seeder, HEAD_LEN), (Grant::Game(longest.into()), LABEL_LEN)] {
            let batch = BatchSignature { of_root: signature, path: vec![Digest([255; 32]); 2] };
            let word = Some((key, Ticket { issuer: key, grant, signature }, batch));
            let label = label(&Coefficients::default(), Digest([0; 32]), &word);
            assert_eq!(postcard::from_bytes::<Word>(&label[HINT_LEN..len]), Ok(word));
        }
    }
}

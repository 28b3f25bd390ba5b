//! The MAC gate: the only way from a held block to one that can be mixed.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use patchswarm_coding::{Coefficients, Tag};
use patchswarm_trust::{MacKey, Page, PeerId, SignedHeader, Ticket};

use super::{Arrived, Disk, Held, Place, Scratch, Sealed, Store};
use crate::Arrival;

/// Passed the MAC under a key that was secret when it arrived.
///
/// The private fields make [`Store::check`] the only way in, and a mix takes nothing else.
#[derive(Clone)]
pub(crate) struct Checked {
    arrival: Arrival,
    slot: u8,
    coefficients: Coefficients,
    /// Under the store's private key, made from the very bytes that passed.
    tag: Tag,
}

impl Checked {
    pub(crate) fn arrival(&self) -> Arrival {
        self.arrival
    }

    pub(crate) fn coefficients(&self) -> Coefficients {
        self.coefficients
    }

    pub(super) fn slot(&self) -> u8 {
        self.slot
    }

    pub(super) fn tag(&self) -> Tag {
        self.tag
    }
}

/// A block to try against a key.
pub(crate) enum Trial {
    Sealed(Sealed),
    /// The key may have been public, so the block can fail but cannot pass.
    Unsealed(Held),
}

/// What a key says about a block.
pub(crate) enum Finding {
    Passed(Checked),
    /// A spare block or a leftover passed.
    Redundant,
    /// The tags agree, but the key may have been public, so that proves nothing.
    Undecided,
    /// The tags disagree. Here is the payload that was signed.
    Failed(Bytes),
    /// What we read back is not what was signed: our fault, not the signer's.
    Rotted,
}

impl Store {
    pub(super) fn receive(
        &self,
        arrived: &Arrived,
        sender: (PeerId, Option<Arc<Ticket>>),
        slot: Option<u8>,
    ) -> io::Result<Option<Held>> {
        let Some(mut held) = arrived.verify(&self.manifest, &self.batches, sender, slot) else {
            return Ok(None);
        };
        if let Some(slot) = slot {
            let block = arrived.block();
            self.disk.write(self.slot_offset(block.generation, slot), &block.payload)?;
            self.label(slot, held.header());
            held.recent = self.recent.keep(&block.payload);
        }
        Ok(Some(held))
    }

    pub(super) fn check(
        &self,
        key: &MacKey,
        page: &Page,
        trials: Vec<Trial>,
        scratch: &mut Scratch,
    ) -> io::Result<Vec<(Held, Finding)>> {
        let tags = key.unmask(page).expect("a check is given its key's own page");
        let mut findings = Vec::with_capacity(trials.len());
        for trial in trials {
            let (held, is_sealed) = match trial {
                Trial::Sealed(sealed) => sealed.open(key),
                Trial::Unsealed(held) => (held, false),
            };
            let (arrival, header) = (held.arrival(), held.header());
            assert_eq!(header.generation(), page.id().generation);
            let coefficients = *header.coefficients();
            let payload = self.payload(&held, scratch)?;
            let finding = if key.tag(payload) != Tag::combine(&coefficients, &tags) {
                signed_copy(header, payload).map_or(Finding::Rotted, Finding::Failed)
            } else if !is_sealed {
                Finding::Undecided
            } else if let Place::Slot(slot) = held.place
                && !held.is_leftover()
            {
                let tag = self.private.tag(header.generation(), &coefficients, payload);
                Finding::Passed(Checked { arrival, slot, coefficients, tag })
            } else {
                Finding::Redundant
            };
            findings.push((held, finding));
        }
        Ok(findings)
    }

    /// Reads the slots themselves. If a set has failed its hash because one has rotted, its sender must not be blamed.
    pub(super) fn recall(
        &self,
        blocks: Vec<Held>,
        scratch: &mut Scratch,
    ) -> io::Result<Vec<(Held, Option<Bytes>)>> {
        let recall = |mut held: Held| {
            held.recent = None;
            let payload = signed_copy(held.header(), self.payload(&held, scratch)?);
            Ok((held, payload))
        };
        blocks.into_iter().map(recall).collect()
    }

    pub(super) fn payload<'a>(
        &self,
        held: &'a Held,
        scratch: &'a mut Scratch,
    ) -> io::Result<&'a [u8]> {
        let len = self.manifest.layout().block_len_of(held.header().generation());
        self.part(held, 0..len, scratch)
    }

    pub(super) fn part<'a>(
        &self,
        held: &'a Held,
        range: Range<usize>,
        scratch: &'a mut Scratch,
    ) -> io::Result<&'a [u8]> {
        match (&held.place, &held.recent) {
            (Place::Spare(payload), _) => Ok(&payload[range]),
            (Place::Slot(_), Some(recent)) => Ok(&recent.payload[range]),
            (Place::Slot(slot), None) => {
                let start = self.slot_offset(held.header().generation(), *slot);
                let buffer = scratch.tile.sized(range.len());
                self.disk.read(start + range.start as u64, buffer)?;
                Ok(buffer)
            }
        }
    }
}

pub(super) fn signed_copy(header: &SignedHeader, payload: &[u8]) -> Option<Bytes> {
    header.covers(payload).then(|| Bytes::copy_from_slice(payload))
}

//! Copies of the blocks that wait in memory. They lie after the labels, and are trusted as little.
//!
//! Each place has a generation's number, a label and a payload.

use bytes::Bytes;
use patchswarm_trust::SignedHeader;

use super::leftovers::{LABEL_LEN, label_offset, signed_label};
use super::{Scratch, Store, sized};

const HEAD_LEN: usize = size_of::<u32>() + LABEL_LEN;

/// A block that an earlier run left in this place, and that would convict its signer if it is bad.
pub(crate) type BackedUp = (u32, SignedHeader, Bytes);

impl Store {
    /// Puts a block in this place, or else empties it. Returns the place.
    pub(super) fn back_up(&self, place: u32, block: Option<(SignedHeader, Bytes)>) -> u32 {
        let bytes = block.map_or(vec![0; HEAD_LEN], |(header, payload)| {
            [&header.generation().to_le_bytes()[..], &signed_label(&header), &payload].concat()
        });
        if let Some(labels) = &self.labels {
            labels.write(self.place_offset(place), &bytes).ok();
        }
        place
    }

    pub(super) fn backed_up(&self, place: u32, scratch: &mut Scratch) -> Option<BackedUp> {
        let (labels, layout) = (self.labels.as_ref()?, self.manifest.layout());
        let (at, mut head) = (self.place_offset(place), [0; HEAD_LEN]);
        labels.read(at, &mut head).ok()?;
        let generation = u32::from_le_bytes(*head.first_chunk()?);
        if head == [0; HEAD_LEN] || generation >= layout.generations() {
            return None;
        }
        let payload = sized(&mut scratch.tile, layout.block_len_of(generation));
        labels.read(at + HEAD_LEN as u64, payload).ok()?;
        let (header, payload) = self.verify_label(generation, head.last_chunk()?, payload)?;
        Some((place, header, payload))
    }

    fn place_offset(&self, place: u32) -> u64 {
        let layout = self.manifest.layout();
        let place_len = (HEAD_LEN + layout.block_len()) as u64;
        label_offset(layout.generations(), 0) + u64::from(place) * place_len
    }
}

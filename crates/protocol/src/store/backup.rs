//! Copies of the blocks that wait in memory, and the shelf. They lie after the labels, and are trusted as little.
//!
//! Each place has a generation's number, a label and a payload.

use std::ops::Range;

use bytes::Bytes;
use patchswarm_trust::SignedHeader;

use super::leftovers::{LABEL_LEN, end_of_labels, signed_label};
use super::{Disk, Held, Place, Scratch, Store};
use crate::Arrival;

const HEAD_LEN: usize = size_of::<u32>() + LABEL_LEN;

/// Marks a place of the shelf that has been emptied. The first that was never used ends the shelf.
const EMPTIED: [u8; HEAD_LEN] = [u8::MAX; HEAD_LEN];

/// Marks the catalogue's number, for an object that the file's release does not list. It means nothing to a later run.
const UNLISTED: u32 = 1 << 31;

/// A block that an earlier run left in this place, and that would convict its signer if it is bad.
pub(crate) type BackedUp = (u32, SignedHeader, Bytes);

impl Store {
    /// Puts a block in this place, or else empties it. Returns the place.
    pub(super) fn back_up(&self, place: u32, block: Option<(SignedHeader, Bytes)>) -> u32 {
        let bytes =
            block.map_or(vec![0; HEAD_LEN], |(header, payload)| self.entry(&header, &payload));
        self.write_place(place, &bytes);
        place
    }

    pub(super) fn shelve(&self, blocks: Vec<(u32, Held)>) -> Vec<(u32, Arrival, bool)> {
        let write = |place, held: &Held| match &held.place {
            Place::Spare(payload) => self.write_place(place, &self.entry(held.header(), payload)),
            Place::Slot(_) => false,
        };
        blocks.iter().map(|(place, held)| (*place, held.arrival(), write(*place, held))).collect()
    }

    pub(super) fn unshelve(
        &self,
        places: Vec<u32>,
        scratch: &mut Scratch,
    ) -> Vec<(u32, Option<(SignedHeader, Bytes)>)> {
        let take = |place| {
            let block = self.backed_up(place, scratch);
            self.write_place(place, &EMPTIED);
            (place, block.map(|(_, header, payload)| (header, payload)))
        };
        places.into_iter().map(take).collect()
    }

    /// What an earlier run left in these places of the shelf.
    pub(super) fn shelved(
        &self,
        places: Range<u32>,
        scratch: &mut Scratch,
    ) -> Vec<(u32, SignedHeader)> {
        let used = places.take_while(|&place| self.head(place) != Some([0; HEAD_LEN]));
        let found = used.filter_map(|place| self.backed_up(place, scratch));
        found.map(|(place, header, _)| (place, header)).collect()
    }

    pub(super) fn backed_up(&self, place: u32, scratch: &mut Scratch) -> Option<BackedUp> {
        let (labels, layout) = (self.file()?, self.manifest.layout());
        let (at, head) = (self.place_offset(place), self.head(place)?);
        let listed = u32::from_le_bytes(*head.first_chunk()?);
        let generation =
            self.disk.homes.first().numbering.number(listed).unwrap_or(listed ^ UNLISTED);
        if head == [0; HEAD_LEN] || generation >= layout.generations() {
            return None;
        }
        let payload = scratch.tile.sized(layout.block_len_of(generation));
        labels.read(at + HEAD_LEN as u64, payload).ok()?;
        let (header, payload) = self.verify_label(generation, head.last_chunk()?, payload)?;
        Some((place, header, payload))
    }

    fn head(&self, place: u32) -> Option<[u8; HEAD_LEN]> {
        let mut head = [0; HEAD_LEN];
        self.file()?.read(self.place_offset(place), &mut head).ok()?;
        Some(head)
    }

    /// Says whether the disk took it.
    fn write_place(&self, place: u32, bytes: &[u8]) -> bool {
        self.file().is_some_and(|it| it.write(self.place_offset(place), bytes).is_ok())
    }

    fn place_offset(&self, place: u32) -> u64 {
        let layout = self.manifest.layout();
        let place_len = (HEAD_LEN + layout.block_len()) as u64;
        end_of_labels(self.disk.homes.first().numbering.generations())
            + u64::from(place) * place_len
    }

    fn file(&self) -> Option<&dyn Disk> {
        self.disk.homes.first().labels.as_deref()
    }

    fn entry(&self, header: &SignedHeader, payload: &[u8]) -> Vec<u8> {
        let number = header.generation();
        let listed =
            self.disk.homes.first().numbering.generation(number).unwrap_or(number | UNLISTED);
        [&listed.to_le_bytes()[..], &signed_label(header), payload].concat()
    }
}

//! Finding the coded blocks that an earlier run left in their slots.
//!
//! A payload means nothing without its coefficients, so each slot has a label beside the patch.
//! Labels are only hints. What they bring back is never mixed, and counts only once its whole
//! generation has matched the manifest.

use std::io;
use std::sync::Arc;

use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, encode};
use patchswarm_trust::Digest;

use super::{Disk, Scratch, Store, sized};

/// Enough to tell a slot that has been rewritten, lost or damaged since it was labelled.
const CHECK_LEN: usize = 8;

const LABEL_LEN: usize = GENERATION_BLOCKS + CHECK_LEN;

/// A block from an earlier run, or from a generation that has rotted.
pub(crate) struct Leftover {
    pub(crate) slot: u8,
    pub(crate) coefficients: Coefficients,
}

impl Store {
    /// Keeps 40 bytes for each block in `labels`, so that a restart loses no unfinished generation.
    /// They may be stale, damaged or missing, and a failure to read or write them is ignored.
    pub fn with_labels(self, labels: Arc<dyn Disk>) -> Self {
        Self { labels: Some(labels), ..self }
    }

    pub(super) fn label(&self, generation: u32, slot: u8, row: &Coefficients, payload: Digest) {
        let is_on_disk = !self.disk.is_in_memory(self.slot_offset(generation, slot));
        if let Some(labels) = self.labels.as_ref().filter(|_| is_on_disk) {
            labels.write(label_offset(generation, slot), &label(row, payload)).ok();
        }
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
            self.label(generation, slot, &coefficients, Digest::of(payload));
            found.push(Leftover { slot, coefficients });
        }
        Ok(found)
    }

    pub(super) fn leftovers(
        &self,
        generation: u32,
        scratch: &mut Scratch,
    ) -> io::Result<Vec<Leftover>> {
        let mut kept = [[0; LABEL_LEN]; GENERATION_BLOCKS];
        let at = label_offset(generation, 0);
        if self.labels.as_ref().is_none_or(|it| it.read(at, kept.as_flattened_mut()).is_err()) {
            return Ok(Vec::new());
        }
        let payload = sized(&mut scratch.tile, self.manifest.layout().block_len_of(generation));
        let mut found = Vec::new();
        for (slot, kept) in (0..).zip(kept).filter(|(_, kept)| *kept != [0; LABEL_LEN]) {
            let coefficients = Coefficients(std::array::from_fn(|i| kept[i]));
            self.disk.read(self.slot_offset(generation, slot), payload)?;
            if kept == label(&coefficients, Digest::of(payload)) {
                found.push(Leftover { slot, coefficients });
            }
        }
        Ok(found)
    }
}

fn label(row: &Coefficients, payload: Digest) -> [u8; LABEL_LEN] {
    let check = Digest::of([row.0, payload.0].as_flattened());
    let mut label = [0; LABEL_LEN];
    label[..GENERATION_BLOCKS].copy_from_slice(&row.0);
    label[GENERATION_BLOCKS..].copy_from_slice(&check.0[..CHECK_LEN]);
    label
}

fn label_offset(generation: u32, slot: u8) -> u64 {
    (u64::from(generation) * GENERATION_BLOCKS as u64 + u64::from(slot)) * LABEL_LEN as u64
}

//! Decoding. With unchecked blocks among the rows, this is the hash gate.

use std::io;

use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, decode, invert};

use super::mix::{STRIP_LEN, strips};
use super::{Disk, Scratch, Store};

/// How soon a set is decoded.
pub(crate) enum Haste {
    /// Ahead of the blocks that arrive after it. On a line that is faster than the workers, those would
    /// otherwise keep it waiting until it had left the cache.
    InTurn,
    /// Once no arriving block, verdict or upload waits.
    Later,
}

pub(crate) enum Solved {
    /// The generation is on disk, and every row was a true combination of it.
    Whole,
    /// Some row is wrong. The slots are untouched.
    Mismatch,
}

impl Store {
    pub(super) fn solve(
        &self,
        generation: u32,
        rows: &[Coefficients; GENERATION_BLOCKS],
        haste: Haste,
        scratch: &mut Scratch,
    ) -> io::Result<Solved> {
        let len = self.manifest.layout().padded_len(generation);
        self.pool.with(len, |bytes| self.solve_in(generation, rows, haste, bytes, scratch))
    }

    /// Each strip is hashed and tagged as soon as it is decoded, while it is still in the processor's cache.
    fn solve_in(
        &self,
        generation: u32,
        rows: &[Coefficients; GENERATION_BLOCKS],
        haste: Haste,
        bytes: &mut [u8],
        scratch: &mut Scratch,
    ) -> io::Result<Solved> {
        let layout = self.manifest.layout();
        let inverse = invert(rows).expect("only independent blocks are given slots");
        let slots: [u8; GENERATION_BLOCKS] = std::array::from_fn(|slot| slot as u8);
        let mut matcher = self.manifest.matcher(generation);
        // In haste, the private tags are left to the first upload, if there ever is one.
        let mut tagger = matches!(haste, Haste::Later).then(|| self.private.tagger(generation));
        for strip in strips(layout.block_len_of(generation), STRIP_LEN * 2) {
            let rows = self.read_strip(generation, &slots, &strip, &mut scratch.tile)?;
            let rows = rows.try_into().expect("one row for each slot");
            let columns =
                &mut bytes[strip.start * GENERATION_BLOCKS..strip.end * GENERATION_BLOCKS];
            decode(&rows, &inverse, columns);
            matcher.add(columns);
            tagger.iter_mut().for_each(|it| it.add(columns));
        }

        // The hash does not cover the padding, and a block that is wrong only there is still a
        // wrong block: its signer must not get away with it.
        let (file, padding) = bytes.split_at(layout.file_len(generation));
        if !matcher.matches() || padding.iter().any(|&byte| byte != 0) {
            return Ok(Solved::Mismatch);
        }
        self.write_source(generation, file)?;
        if let Some(tagger) = tagger {
            self.source_tags.insert(generation, tagger.finish());
        }
        Ok(Solved::Whole)
    }

    pub(super) fn write_source(&self, generation: u32, bytes: &[u8]) -> io::Result<()> {
        let offset = self.manifest.layout().offset(generation);
        self.disk.write(offset, bytes)?;
        self.disk.settle(offset, bytes.len());
        self.clear_labels(generation);
        Ok(())
    }
}

//! Work on decoded generations. Each buffer is checked before anything rests on it.

use std::io;
use std::sync::Arc;

use patchswarm_coding::Tag;
use patchswarm_trust::{Conviction, Page, PageKey, Proof, SignedHeader};

use super::mix::strips;
use super::source_tags::Tags;
use super::{Disk, Scratch, Store};

/// What is hashed or tagged at a time when nothing else needs the bytes. It stays in the processor's cache,
/// and lets a peer verify on many threads without holding a generation for each.
const PIECE_LEN: usize = 128 << 10;

/// Under hundreds of keys it is their sums that leave the cache, so fewer pieces are better.
const TAGGED_PIECE_LEN: usize = 512 << 10;

pub(crate) enum Judgement {
    Good,
    Guilty(Box<Conviction>),
    /// Our own copy of the generation is damaged, so we cannot say.
    Damaged,
}

impl Store {
    /// Whether the disk holds this generation as the publisher hashed it, right now.
    pub fn is_intact(&self, generation: u32, scratch: &mut Scratch) -> io::Result<bool> {
        let buffer = self.piece_buffer(scratch);
        self.manifest.matches_in_pieces(generation, buffer, |at, piece| self.disk.read(at, piece))
    }

    pub(super) fn judge(
        &self,
        header: &SignedHeader,
        payload: &[u8],
        scratch: &mut Scratch,
    ) -> io::Result<Judgement> {
        let generation = header.generation();
        // Clearing a good block takes one pass over it, so false accusations cost us little.
        let Some(tags) = self.source_tags(generation, scratch)? else {
            return Ok(Judgement::Damaged);
        };
        let tag = self.private.tag(generation, header.coefficients(), payload);
        if tag == Tag::combine(header.coefficients(), &tags) {
            return Ok(Judgement::Good);
        }
        let judged = self.load(generation, |bytes| {
            Proof::build(&self.manifest, header, payload, bytes)
                .map_or(Judgement::Good, |conviction| Judgement::Guilty(Box::new(conviction)))
        });
        Ok(judged?.unwrap_or(Judgement::Damaged))
    }

    /// One rotten bit would fail nearly every honest block of the generation, so the very bytes
    /// that are tagged must match: the manifest at first, and then the private tags, which is cheaper.
    pub(super) fn tag(
        &self,
        generation: u32,
        keys: &[Arc<PageKey>],
        scratch: &mut Scratch,
    ) -> io::Result<Vec<Page>> {
        self.fetch(generation);
        let mut taggers =
            Vec::from_iter(keys.iter().map(|key| key.tagger(&self.manifest, generation)));
        let mut add = |piece: &[u8]| taggers.iter_mut().for_each(|tagger| tagger.add(piece));
        let matches = match self.source_tags.get(generation) {
            None => self.hash_and_remember(generation, scratch, add)?.is_some(),
            Some(expected) => {
                let mut check = self.private.tagger(generation);
                for range in strips(self.manifest.layout().padded_len(generation), TAGGED_PIECE_LEN)
                {
                    let piece = scratch.tile.sized(range.len());
                    self.read_source(generation, range.start, piece)?;
                    check.add(piece);
                    add(piece);
                }
                check.finish() == expected
            }
        };
        if !matches {
            return Ok(Vec::new());
        }
        Ok(taggers.into_iter().map(|it| it.sign(&self.manifest, &self.identity)).collect())
    }

    /// The generation's private tags, made on first use so that a seeder starts at once.
    pub(super) fn source_tags(
        &self,
        generation: u32,
        scratch: &mut Scratch,
    ) -> io::Result<Option<Tags>> {
        match self.source_tags.get(generation) {
            None => self.hash_and_remember(generation, scratch, |_| {}),
            known => Ok(known),
        }
    }

    /// Makes the private tags if the generation matches, and shows the very same pieces to `also`.
    fn hash_and_remember(
        &self,
        generation: u32,
        scratch: &mut Scratch,
        mut also: impl FnMut(&[u8]),
    ) -> io::Result<Option<Tags>> {
        let (manifest, buffer) = (&self.manifest, self.piece_buffer(scratch));
        let read = |at, piece: &mut [u8]| self.disk.read(at, piece).map(|()| also(piece));
        let made = self.private.source_tags_in_pieces(manifest, generation, buffer, read)?;
        Ok(made.inspect(|&made| self.source_tags.insert(generation, made)))
    }

    /// Reads from `start` within a generation. Bytes past the patch's end count as zero,
    /// whatever the last generation's slots left there.
    pub(super) fn read_source(
        &self,
        generation: u32,
        start: usize,
        out: &mut [u8],
    ) -> io::Result<()> {
        let layout = self.manifest.layout();
        let in_file = layout.file_len(generation).saturating_sub(start).min(out.len());
        let (file, padding) = out.split_at_mut(in_file);
        padding.fill(0);
        self.disk.read(layout.offset(generation) + start as u64, file)
    }

    /// Sends for a decoded generation in one piece. Says whether much of it was not cached.
    pub fn fetch(&self, generation: u32) -> bool {
        let layout = self.manifest.layout();
        let len = layout.file_len(generation);
        self.disk.fetch(layout.offset(generation), len) > len / 4
    }

    fn piece_buffer<'a>(&self, scratch: &'a mut Scratch) -> &'a mut [u8] {
        scratch.tile.sized(PIECE_LEN.min(self.manifest.layout().padded_len_max()))
    }

    /// Shows `work` the padded generation, if that matches the manifest.
    pub(super) fn load<T>(
        &self,
        generation: u32,
        work: impl FnOnce(&[u8]) -> T,
    ) -> io::Result<Option<T>> {
        self.pool.with(self.manifest.layout().padded_len(generation), |bytes| {
            self.fetch(generation);
            self.read_source(generation, 0, bytes)?;
            Ok(self.manifest.matches(generation, bytes).then(|| work(bytes)))
        })
    }
}

//! Mixing blocks for a neighbour. Nothing is signed unchecked.

use std::io;
use std::ops::Range;

use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, Tag, encode_onto, recode};
use patchswarm_trust::{Block, Date, SignedHeader};

use super::{Buffer, Checked, Disk, Scratch, Store};
use crate::LinkId;

/// The bytes of each block that are mixed at a time. Thirty-two such strips fit the second-level
/// cache, so the page cache is the only copy of a generation that serving needs.
pub(super) const STRIP_LEN: usize = 8 * 1024;

/// Blocks to mix for one request.
pub(crate) struct Order {
    pub(crate) link: LinkId,
    pub(crate) generation: u32,
    /// Tells the node whether the generation was rewritten while this ran.
    pub(crate) epoch: u32,
    pub(crate) date: Option<Date>,
    pub(crate) inputs: Inputs,
    /// One vector a block, over the inputs.
    pub(crate) weights: Vec<Coefficients>,
}

/// What may be mixed: there is no way to name a held block here.
#[derive(Clone)]
pub(crate) enum Inputs {
    /// The decoded generation.
    Source,
    Partial(Vec<Checked>),
}

type Signed = Vec<(Block, SignedHeader)>;

pub(crate) enum Mixed {
    Signed {
        signed: Signed,
        from_disk: bool,
    },
    /// The inputs on disk are not the ones that were checked.
    Spoiled,
}

impl Store {
    pub(super) fn mix(&self, order: &Order, scratch: &mut Scratch) -> io::Result<Mixed> {
        let from_disk = matches!(order.inputs, Inputs::Source) && self.fetch(order.generation);
        let signed = match &order.inputs {
            Inputs::Source => self.mix_source(order, from_disk, scratch)?,
            Inputs::Partial(blocks) => self.mix_partial(order, blocks, scratch)?,
        };
        Ok(signed.map_or(Mixed::Spoiled, |signed| Mixed::Signed { signed, from_disk }))
    }

    fn mix_source(
        &self,
        order: &Order,
        from_disk: bool,
        scratch: &mut Scratch,
    ) -> io::Result<Option<Signed>> {
        let (&Order { generation, ref weights, .. }, layout) = (order, self.manifest.layout());
        let Some(tags) = self.source_tags(generation, scratch)? else { return Ok(None) };
        let rows: [_; GENERATION_BLOCKS] = std::array::from_fn(Coefficients::unit);
        let (block_len, len) = (layout.block_len_of(generation), layout.padded_len(generation));
        let mut signed = None;
        if !from_disk {
            self.disk.try_in_place(
                layout.offset(generation),
                layout.file_len(generation),
                &mut |file| {
                    let mut payloads = empty_payloads(order, block_len);
                    for strip in strips(len, STRIP_LEN * GENERATION_BLOCKS) {
                        encode_onto(padded(file, strip, &mut scratch.tile), weights, &mut payloads);
                    }
                    signed = self.sign_if_sound(order, payloads, &rows, &tags);
                    signed.is_some()
                },
            );
        }
        // Only an ordinary read may find a generation spoiled: it knows of bad sectors and repairs.
        if signed.is_some() {
            return Ok(signed);
        }
        let mut payloads = empty_payloads(order, block_len);
        for strip in strips(len, STRIP_LEN * GENERATION_BLOCKS) {
            let tile = scratch.tile.sized(strip.len());
            self.read_source(generation, strip.start, tile)?;
            encode_onto(tile, weights, &mut payloads);
        }
        Ok(self.sign_if_sound(order, payloads, &rows, &tags))
    }

    fn mix_partial(
        &self,
        order: &Order,
        blocks: &[Checked],
        scratch: &mut Scratch,
    ) -> io::Result<Option<Signed>> {
        let block_len = self.manifest.layout().block_len_of(order.generation);
        let slots: Vec<u8> = blocks.iter().map(Checked::slot).collect();
        let mut payloads = empty_payloads(order, block_len);
        for strip in strips(block_len, STRIP_LEN * 4) {
            let rows = self.read_strip(order.generation, &slots, &strip, &mut scratch.tile)?;
            recode(&rows, &order.weights, &mut extend(&mut payloads, strip.len()));
        }
        let (rows, tags): (Vec<_>, Vec<_>) =
            blocks.iter().map(|block| (block.coefficients(), block.tag())).unzip();
        Ok(self.sign_if_sound(order, payloads, &rows, &tags))
    }

    /// A signature on a wrong block would expel us, whatever made it wrong. The inputs had these `rows`
    /// and `tags`. Each payload is hashed straight after its check, while it is still in the cache.
    fn sign_if_sound(
        &self,
        order: &Order,
        payloads: Vec<Vec<u8>>,
        rows: &[Coefficients],
        tags: &[Tag],
    ) -> Option<Signed> {
        let sound = order.weights.iter().zip(payloads).map_while(|(weights, payload)| {
            let coefficients = Coefficients::combine(weights, rows);
            let tag = self.private.tag(order.generation, &coefficients, &payload);
            (tag == Tag::combine(weights, tags)).then(|| (coefficients, payload.into()))
        });
        let signed =
            Block::sign_all(&self.manifest, (&self.identity, order.date), order.generation, sound);
        (signed.len() == order.weights.len()).then_some(signed)
    }

    /// The same range of each of these slots.
    pub(super) fn read_strip<'a>(
        &self,
        generation: u32,
        slots: &[u8],
        strip: &Range<usize>,
        tile: &'a mut Buffer,
    ) -> io::Result<Vec<&'a [u8]>> {
        let rows = tile.sized(strip.len() * slots.len()).chunks_exact_mut(strip.len());
        rows.zip(slots)
            .map(|(row, &slot)| {
                self.disk.read(self.slot_offset(generation, slot) + strip.start as u64, row)?;
                Ok(&*row)
            })
            .collect()
    }
}

pub(super) fn strips(block_len: usize, strip_len: usize) -> impl Iterator<Item = Range<usize>> {
    (0..block_len).step_by(strip_len).map(move |start| start..block_len.min(start + strip_len))
}

fn empty_payloads(order: &Order, block_len: usize) -> Vec<Vec<u8>> {
    order.weights.iter().map(|_| Vec::with_capacity(block_len)).collect()
}

/// Adds a strip of zeros to each payload, and returns those. They are then in the cache for the kernel.
fn extend(payloads: &mut [Vec<u8>], len: usize) -> Vec<&mut [u8]> {
    let start = payloads.first().map_or(0, Vec::len);
    payloads.iter_mut().for_each(|payload| payload.resize(start + len, 0));
    payloads.iter_mut().map(|payload| &mut payload[start..]).collect()
}

/// That range of the file's bytes, with zeros for what lies past their end.
fn padded<'a>(file: &'a [u8], range: Range<usize>, tile: &'a mut Buffer) -> &'a [u8] {
    file.get(range.clone()).unwrap_or_else(|| {
        let (rest, tile) = (&file[range.start.min(file.len())..], tile.sized(range.len()));
        tile[..rest.len()].copy_from_slice(rest);
        tile[rest.len()..].fill(0);
        tile
    })
}

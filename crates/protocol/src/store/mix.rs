//! Mixing blocks for a neighbour. Nothing is signed unchecked.

use std::io;
use std::ops::Range;

use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, Tag, encode, recode};
use patchswarm_trust::{Block, SignedHeader};

use super::{Checked, Disk, Scratch, Store, sized};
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

pub(crate) enum Mixed {
    Signed {
        signed: Vec<(Block, SignedHeader)>,
        from_disk: bool,
    },
    /// The inputs on disk are not the ones that were checked.
    Spoiled,
}

impl Store {
    pub(super) fn mix(&self, order: &Order, scratch: &mut Scratch) -> io::Result<Mixed> {
        let Order { generation, inputs, weights, .. } = order;
        let block_len = self.manifest.layout().block_len_of(*generation);
        let mut payloads = vec![vec![0; block_len]; weights.len()];
        let from_disk = matches!(inputs, Inputs::Source) && self.fetch(*generation);
        let (rows, tags): (Vec<Coefficients>, Vec<Tag>) = match inputs {
            Inputs::Source => {
                let Some(tags) = self.source_tags(*generation, scratch)? else {
                    return Ok(Mixed::Spoiled);
                };
                self.encode_strips(*generation, weights, &mut payloads, scratch)?;
                (0..GENERATION_BLOCKS).map(Coefficients::unit).zip(tags).unzip()
            }
            Inputs::Partial(blocks) => {
                let slots: Vec<u8> = blocks.iter().map(Checked::slot).collect();
                for strip in strips(block_len, STRIP_LEN * 4) {
                    let rows = self.read_strip(*generation, &slots, &strip, &mut scratch.tile)?;
                    recode(&rows, weights, &mut parts(&mut payloads, &strip));
                }
                blocks.iter().map(|block| (block.coefficients(), block.tag())).unzip()
            }
        };

        let mut mixes = Vec::with_capacity(weights.len());
        for (weights, payload) in weights.iter().zip(payloads) {
            let coefficients = Coefficients::combine(weights, &rows);
            // A signature on a wrong block would expel us, whatever made it wrong.
            if self.private.tag(*generation, &coefficients, &payload)
                != Tag::combine(weights, &tags)
            {
                return Ok(Mixed::Spoiled);
            }
            mixes.push((coefficients, payload.into()));
        }
        let signed = Block::sign_all(&self.manifest, &self.identity, *generation, mixes);
        Ok(Mixed::Signed { signed, from_disk })
    }

    fn encode_strips(
        &self,
        generation: u32,
        coefficients: &[Coefficients],
        payloads: &mut [Vec<u8>],
        scratch: &mut Scratch,
    ) -> io::Result<()> {
        for strip in strips(self.manifest.layout().block_len_of(generation), STRIP_LEN) {
            let tile = sized(&mut scratch.tile, strip.len() * GENERATION_BLOCKS);
            self.read_source(generation, strip.start * GENERATION_BLOCKS, tile)?;
            encode(tile, coefficients, &mut parts(payloads, &strip));
        }
        Ok(())
    }

    /// The same range of each of these slots.
    pub(super) fn read_strip<'a>(
        &self,
        generation: u32,
        slots: &[u8],
        strip: &Range<usize>,
        tile: &'a mut Vec<u8>,
    ) -> io::Result<Vec<&'a [u8]>> {
        let rows = sized(tile, strip.len() * slots.len()).chunks_exact_mut(strip.len());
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

fn parts<'a>(payloads: &'a mut [Vec<u8>], strip: &Range<usize>) -> Vec<&'a mut [u8]> {
    payloads.iter_mut().map(|payload| &mut payload[strip.clone()]).collect()
}

//! Small blocks that stand for large ones.

use patchswarm_protocol::wire::Message;
use patchswarm_trust::{Block, CHUNK_COLUMNS, Digest, Layout, LayoutError, Object, Print, Review};

/// BLAKE3 hashes this many bytes to a leaf, and a proof quotes whole leaves.
const LEAF_LEN: usize = 1024;
const DIGEST_LEN: usize = 32;
/// Enough random bytes for no two small objects to be the same.
const OBJECT_LEN_MIN: u32 = 8;

/// The patch that the scenario describes, and a small one with as many generations.
#[derive(Clone, Debug)]
pub(crate) struct Scale {
    pub(crate) real: Layout,
    pub(crate) small: Layout,
}

impl Scale {
    pub(crate) fn new(patch_bytes: u64, small_block_len: usize) -> Result<Self, LayoutError> {
        let real = Layout::new(patch_bytes, Layout::default_block_len(patch_bytes))?;
        // Rounding up keeps a last generation, however little it holds.
        let size = patch_bytes.div_ceil((real.block_len() / small_block_len) as u64);
        Ok(Self { real, small: Layout::new(size, small_block_len)? })
    }

    /// The same for objects of these real lengths, which make up a game of `patch_bytes` and its hotfixes.
    pub(crate) fn of_objects(
        patch_bytes: u64,
        lens: &[u32],
        small_block_len: usize,
    ) -> Result<Self, LayoutError> {
        let block_len = Layout::default_block_len(patch_bytes);
        let layout = |len: &dyn Fn(u32) -> u32, block_len| {
            let object = |(number, &real): (u32, _)| Object {
                len: len(real),
                hash: Digest::of(&number.to_le_bytes()),
            };
            Layout::of_objects(&Vec::from_iter((0..).zip(lens).map(object)), block_len)
        };
        let shrunk =
            |len: u32| len.div_ceil((block_len / small_block_len) as u32).max(OBJECT_LEN_MIN);
        Ok(Self { real: layout(&|len| len, block_len)?, small: layout(&shrunk, small_block_len)? })
    }

    /// The real bytes that one byte of a block stands for.
    pub(crate) fn factor(&self) -> u64 {
        (self.real.block_len() / self.small.block_len()) as u64
    }

    /// How long the message's frame would be in the real launch. `number` gives the generation behind a name.
    pub(crate) fn frame_len(&self, message: &Message, number: impl Fn(u32) -> u32) -> usize {
        message.encoded_len()
            + match message {
                Message::Block(block) => self.missing_from_block(block, number(block.generation)),
                Message::Suspect(suspect) => {
                    self.missing_from_block(&suspect.block, number(suspect.block.generation))
                }
                Message::Proof(proof) | Message::UrgentProof(proof) => {
                    // A proof that carries its object costs as one of a full object does.
                    self.missing(
                        proof.object.map_or(proof.generation, |_| 0),
                        |layout, generation| {
                            opening_len(layout.block_len_of(generation))
                                + opening_len(layout.file_len(generation))
                        },
                    )
                }
                Message::Excerpt(excerpt) => self
                    .missing(number(excerpt.generation), |layout, generation| {
                        opening_len(layout.block_len_of(generation))
                    }),
                Message::Inquiry { sketch, .. } => {
                    self.missing(number(sketch.generation), prints_len)
                }
                Message::Audit { audit, .. } if audit.chunk().is_some() => {
                    self.missing(number(audit.generation), |layout, generation| {
                        let chunk_len = layout.block_len_of(generation).min(LEAF_LEN);
                        chunk_len * CHUNK_COLUMNS / LEAF_LEN * size_of::<Print>()
                    })
                }
                Message::Review { review, .. } => match &**review {
                    Review::Agrees => 0,
                    // It names no generation, and none has more chunks than the first.
                    Review::Chunks(_) => self.missing(0, prints_len),
                    Review::Column(quote) => self
                        .missing(number(quote.generation), |layout, generation| {
                            opening_len(layout.file_len(generation))
                        }),
                },
                _ => 0,
            }
    }

    /// In proportion, so that an attacker's overlong payload is overlong on the wire too.
    fn missing_from_block(&self, block: &Block, generation: u32) -> usize {
        let (real, small) = match self.small.block_len_of(generation) {
            0 => (self.real.block_len(), self.small.block_len()),
            small => (self.real.block_len_of(generation), small),
        };
        (block.payload.len() * real / small).saturating_sub(block.payload.len())
    }

    /// What is missing from a part of a message that has this `len`.
    fn missing(&self, generation: u32, len: impl Fn(&Layout, u32) -> usize) -> usize {
        len(&self.real, generation).saturating_sub(len(&self.small, generation))
    }
}

/// A print of each chunk of a block.
fn prints_len(layout: &Layout, generation: u32) -> usize {
    layout.block_len_of(generation).div_ceil(LEAF_LEN) * size_of::<Print>()
}

/// One leaf of so many bytes, with its path.
fn opening_len(len: usize) -> usize {
    let depth = len.div_ceil(LEAF_LEN).next_power_of_two().ilog2() as usize;
    len.min(LEAF_LEN) + depth * DIGEST_LEN
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use patchswarm_coding::Coefficients;
    use patchswarm_trust::{Digest, Excerpt, Identity, Manifest, Proof, Sketch, Terms, Ticket};

    use super::*;

    #[test]
    fn the_generations_are_the_real_ones() {
        for patch_bytes in [0, 1, 524_287, 524_288, 524_289, 48 << 20, 40_000_000_001] {
            for block_len in [64, 256] {
                let Scale { real, small } = Scale::new(patch_bytes, block_len).unwrap();
                assert_eq!(real.generations(), small.generations());
            }
        }
    }

    /// A bad block of this generation, and the evidence against it.
    fn bad_block_and_evidence(layout: &Layout, generation: u32) -> [Message; 4] {
        let key = Identity::from_bytes(&Digest::of(b"key").0);
        let terms = Terms::example(key.id());
        let patch = vec![0; layout.size() as usize];
        let manifest = Manifest::publish(&patch[..], layout.clone(), terms, &key).unwrap();
        let payload = vec![1; layout.block_len_of(generation)].into();
        let signer = Identity::from_bytes(&Digest::of(b"signer").0);
        let (block, header) =
            Block::sign(&manifest, &signer, generation, Coefficients::unit(0), payload);
        let header = header.with_ticket(Arc::new(Ticket::issue(&manifest, &signer.id(), &key)));
        let source = &patch[layout.offset(generation) as usize..];
        let conviction = Proof::build(&manifest, &header, &block.payload, source).unwrap();
        let sketch = Box::new(Sketch::new(&header, &block.payload, [0; 8]));
        [
            Message::Inquiry { signer: signer.id(), sketch, hops_left: 16 },
            Message::Excerpt(Box::new(Excerpt::new(&header, &block.payload, 0).unwrap())),
            Message::Block(block),
            Message::Proof(Box::new(conviction.proof().clone())),
        ]
    }

    #[test]
    fn small_messages_cost_what_real_ones_do() {
        let scale = Scale::new(600_000, 64).unwrap();
        for generation in [0, 1] {
            let real = bad_block_and_evidence(&scale.real, generation);
            for (real, small) in real.iter().zip(bad_block_and_evidence(&scale.small, generation)) {
                // Longer lengths take a byte or two more to write down.
                assert!(scale.frame_len(&small, |it| it).abs_diff(real.encoded_len()) <= 2);
            }
        }
    }
}

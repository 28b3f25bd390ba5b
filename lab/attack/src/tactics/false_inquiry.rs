//! A sketch that makes an honest peer's block look wrong, and the excerpt that should bear it out.

use std::sync::Arc;

use patchswarm_protocol::wire::Message;
use patchswarm_trust::{Block, Excerpt, PeerId, SignedHeader, Sketch};
use rand::RngExt;

use super::false_proof;
use crate::stage::{Deed, Stage};

/// The holder must read a generation to answer.
pub(super) fn inquiry(stage: &mut Stage) -> Option<(Deed, Message)> {
    let (signer, block) = false_proof::honest_block(stage)?;
    let (header, mut payload) = (header(stage, signer, &block)?, block.payload.to_vec());
    stage.flip_a_bit(&mut payload);
    let sketch = Box::new(Sketch::new(&header, &payload, stage.rng.random()));
    Some((
        "frame: sketch of an altered block",
        Message::Inquiry { signer, sketch, hops_left: u8::MAX },
    ))
}

pub(super) fn excerpt(stage: &mut Stage, signer: PeerId, chunk: u32) -> Option<(Deed, Message)> {
    let (_, block) = stage.coven.lore().blocks.iter().find(|(by, _)| *by == signer)?.clone();
    let mut excerpt = Excerpt::new(&header(stage, signer, &block)?, &block.payload, chunk)?;
    let deed = if stage.rng.random() {
        let mut quoted = excerpt.payload.chunk.to_vec();
        stage.flip_a_bit(&mut quoted);
        excerpt.payload.chunk = quoted.into();
        "frame: altered excerpt"
    } else {
        "frame: excerpt of a good block"
    };
    Some((deed, Message::Excerpt(Box::new(excerpt))))
}

fn header(stage: &mut Stage, signer: PeerId, block: &Block) -> Option<SignedHeader> {
    let header = block.verify(&stage.manifest, &signer).ok()?;
    Some(header.with_ticket(Arc::new(stage.ticket_of(&signer))))
}

//! Proofs against honest peers. Each is as close to a true one as its method allows.

use patchswarm_trust::{Block, PeerId, Proof};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::stage::{Deed, Stage};

/// Bytes of a payload that one proof speaks of.
const COLUMN_LEN: usize = 32;

#[derive(Clone, Copy, Debug)]
pub(super) enum Method {
    /// A sound proof of a block that we spoiled, under another's name.
    Invented,
    /// A true proof against a colluder, under another's name.
    Replayed,
    /// An honest block, quoted faithfully.
    Innocent,
    AlteredPayload,
    AlteredFile,
    AlteredCoefficients,
    AlteredPlace,
    /// One column of an honest block, against the true file at another.
    SplicedColumns,
    /// One honest block's signature and vector, with another's payload.
    SplicedBlocks,
}

impl Method {
    pub(super) const ALL: [Self; 9] = [
        Self::Invented,
        Self::Replayed,
        Self::Innocent,
        Self::AlteredPayload,
        Self::AlteredFile,
        Self::AlteredCoefficients,
        Self::AlteredPlace,
        Self::SplicedColumns,
        Self::SplicedBlocks,
    ];
}

/// A false proof: against the signer of a block that the coven has, where the method needs one,
/// and else against `accused`. Invents one if the material is lacking.
pub(super) fn make(stage: &mut Stage, method: Method, accused: PeerId) -> Option<(Deed, Proof)> {
    match method {
        Method::Invented => None,
        Method::Replayed => {
            let proof = stage.coven.lore().proofs.choose(&mut stage.rng).cloned();
            proof.map(|proof| ("frame: replayed proof", rename(stage, proof, accused)))
        }
        _ => misquote(stage, method),
    }
    .or_else(|| invent(stage, accused))
}

/// A block that an honest peer signed.
pub(super) fn honest_block(stage: &mut Stage) -> Option<(PeerId, Block)> {
    stage.coven.lore().blocks.choose(&mut stage.rng).cloned()
}

fn invent(stage: &mut Stage, accused: PeerId) -> Option<(Deed, Proof)> {
    let generation = stage.any_generation()?;
    let (vector, mut payload) = stage.any_mix(generation);
    payload[0] ^= 1;
    let block = stage.sign(generation, vector, payload);
    let mut proof = quote(stage, stage.identity.id(), &block, 0)?;
    // Under our own signature the proof would convict us, if anyone thought to try our key.
    stage.flip_a_bit(&mut proof.signature.of_root.0[..32]);
    Some(("frame: invented proof", rename(stage, proof, accused)))
}

fn rename(stage: &Stage, proof: Proof, accused: PeerId) -> Proof {
    Proof { signer: accused, ticket: stage.ticket_of(&accused), ..proof }
}

fn misquote(stage: &mut Stage, method: Method) -> Option<(Deed, Proof)> {
    let (signer, block) = honest_block(stage)?;
    let columns = (block.payload.len() / COLUMN_LEN) as u32;
    let column = stage.rng.random_range(0..columns);
    let other_column = (column + 1) % columns;
    let mut proof = quote(stage, signer, &block, column)?;
    let deed = match method {
        Method::AlteredPayload => {
            let mut chunk = proof.payload.chunk.to_vec();
            chunk[column as usize * COLUMN_LEN % proof.payload.chunk.len()] ^= 1;
            proof.payload.chunk = chunk.into();
            "frame: proof with an altered payload"
        }
        Method::AlteredFile => {
            let mut chunk = proof.file.chunk.to_vec();
            chunk.resize(chunk.len().max(1), 0);
            stage.flip_a_bit(&mut chunk);
            proof.file.chunk = chunk.into();
            "frame: proof with an altered file"
        }
        Method::AlteredCoefficients => {
            stage.flip_a_bit(&mut proof.coefficients.0);
            "frame: proof with an altered vector"
        }
        Method::AlteredPlace => {
            let generation = stage.any_generation()?;
            let own = stage.good_block(generation);
            let file = quote(stage, stage.identity.id(), &own, column).map(|it| it.file);
            // In a game's swarm that is another object, which may be another release's.
            let object = proof.object.and(stage.manifest.object(generation));
            proof = Proof { generation, object, file: file.unwrap_or_default(), ..proof };
            "frame: proof moved to another generation"
        }
        Method::SplicedColumns => {
            proof.file = quote(stage, signer, &block, other_column)?.file;
            proof.column = *[column, other_column].choose(&mut stage.rng)?;
            "frame: proof spliced from two columns"
        }
        Method::SplicedBlocks => {
            let (other_signer, other) = honest_block(stage)?;
            proof.payload = quote(stage, other_signer, &other, column)?.payload;
            "frame: proof spliced from two blocks"
        }
        Method::Innocent | Method::Invented | Method::Replayed => "frame: proof of a good block",
    };
    Some((deed, proof))
}

fn quote(stage: &mut Stage, signer: PeerId, block: &Block, column: u32) -> Option<Proof> {
    let header = stage.header(&signer, block)?;
    let generation = stage.patch.generation(block.generation);
    Proof::at_column(&stage.manifest, &header, &block.payload, generation, column)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Note;
    use crate::fixture::Launch;

    #[test]
    fn no_method_convicts_an_honest_peer() {
        let mut launch = Launch::new(2048);
        let [mut stage, mut honest, colluder] = [(); 3].map(|()| launch.stage());
        for peer in [&honest, &colluder] {
            let id = peer.identity.id();
            stage.coven.share(Note::Ticket(id, peer.ticket_of(&id)));
        }
        for generation in [0, 0, 1, 1] {
            stage.coven.share(Note::Block(honest.identity.id(), honest.good_block(generation)));
        }
        let bad = colluder.sign(0, Default::default(), vec![1; 2048]);
        let proof = quote(&mut stage, colluder.identity.id(), &bad, 0).unwrap();
        assert!(proof.clone().verify(&launch.manifest).is_ok());
        stage.coven.share(Note::Proof(Box::new(proof)));

        let mut deeds = BTreeSet::new();
        for method in Method::ALL.into_iter().cycle().take(450) {
            let (deed, proof) = make(&mut stage, method, honest.identity.id()).unwrap();
            assert_eq!(proof.accused(), honest.identity.id());
            assert_eq!(proof.ticket.verify(&launch.manifest, &proof.signer), Ok(()));
            assert!(proof.verify(&launch.manifest).is_err(), "{deed}");
            deeds.insert(deed);
        }
        assert_eq!(deeds.len(), Method::ALL.len());
    }
}

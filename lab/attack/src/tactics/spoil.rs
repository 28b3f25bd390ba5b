//! Signed blocks that are wrong.

use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, field};
use patchswarm_protocol::LinkId;
use patchswarm_trust::Block;
use rand::{Rng, RngExt};

use crate::stage::{Deed, Stage};

/// One bad block, or two that belong together.
pub(super) struct Spoiled {
    pub(super) deed: Deed,
    pub(super) blocks: Vec<Block>,
}

/// Makes bad blocks of a generation for the victim on a link.
pub(super) type Spoil = fn(&mut Stage, LinkId, u32) -> Spoiled;

/// A wrong payload.
pub(super) fn payload(stage: &mut Stage, id: LinkId, generation: u32) -> Spoiled {
    let layout = stage.manifest.layout();
    if layout.padded_len(generation) > layout.file_len(generation) && stage.rng.random() {
        return padding(stage, generation);
    }
    let (vector, mut payload) = stage.any_mix(generation);
    let deed = match stage.rng.random_range(0..6) {
        0 => return cancelling(stage, generation),
        1 => return redundant(stage, id, generation),
        2 => {
            stage.rng.fill_bytes(&mut payload);
            "corrupt: noise"
        }
        3 => {
            let start = stage.rng.random_range(0..payload.len());
            let end = stage.rng.random_range(start..payload.len());
            payload[start..=end].iter_mut().for_each(|byte| *byte = !*byte);
            "corrupt: a run of bytes"
        }
        _ => {
            stage.flip_a_bit(&mut payload);
            "corrupt: one bit"
        }
    };
    Spoiled { deed, blocks: vec![stage.sign(generation, vector, payload)] }
}

/// A true mix of a generation whose last byte of padding is not zero. The file's hash cannot see it.
fn padding(stage: &mut Stage, generation: u32) -> Spoiled {
    let mut vector = Coefficients::random(&mut stage.rng);
    let weight = stage.rng.random_range(1..=u8::MAX);
    vector.0[GENERATION_BLOCKS - 1] = weight;
    let mut payload = stage.patch.mix(generation, &vector);
    *payload.last_mut().expect("no block is empty") ^= weight;
    Spoiled { deed: "corrupt: padding only", blocks: vec![stage.sign(generation, vector, payload)] }
}

/// Two blocks with the same error, whose sum is right. A check of a batch's sum would pass them.
fn cancelling(stage: &mut Stage, generation: u32) -> Spoiled {
    let mut error = vec![0; stage.manifest.layout().block_len_of(generation)];
    stage.flip_a_bit(&mut error);
    let blocks = [(); 2].map(|()| with_error(stage, generation, &error)).into();
    Spoiled { deed: "corrupt: errors that cancel", blocks }
}

/// A bad block under a vector that adds nothing, which a victim is tempted to drop unjudged.
fn redundant(stage: &mut Stage, id: LinkId, generation: u32) -> Spoiled {
    let sent = stage.links[&id].last_block.filter(|&(sent, _)| sent == generation);
    let vector = sent.map(|(_, vector)| vector).unwrap_or_default();
    let mut payload = stage.patch.mix(generation, &vector);
    stage.flip_a_bit(&mut payload);
    let blocks = vec![stage.sign(generation, vector, payload)];
    Spoiled { deed: "corrupt: in a redundant block", blocks }
}

/// A forgery that passes under the keys disclosed so far.
pub(super) fn stale(stage: &mut Stage, generation: u32) -> Block {
    let block_len = stage.manifest.layout().block_len_of(generation);
    let error = stage.coven.lore().unseen_error(&stage.manifest, block_len, &mut stage.rng);
    with_error(stage, generation, &error)
}

fn with_error(stage: &mut Stage, generation: u32, error: &[u8]) -> Block {
    let (vector, mut payload) = stage.any_mix(generation);
    payload.iter_mut().zip(error).for_each(|(byte, error)| *byte ^= error);
    stage.sign(generation, vector, payload)
}

/// A true payload under a false vector.
pub(super) fn coefficients(stage: &mut Stage, id: LinkId, generation: u32) -> Spoiled {
    let (mut vector, mut true_payload) = stage.any_mix(generation);
    let layout = stage.manifest.layout().clone();
    let other = stage.any_generation().unwrap_or(generation);
    let deed = match stage.rng.random_range(0..6) {
        0 => {
            vector = Coefficients::random(&mut stage.rng);
            "wrong-coefficients: another vector"
        }
        1 => {
            vector.0.rotate_left(1);
            "wrong-coefficients: reordered"
        }
        2 => {
            vector.0 = vector.0.map(|weight| field::mul(2, weight));
            "wrong-coefficients: scaled"
        }
        3 => {
            vector = Coefficients::unit(stage.rng.random_range(0..GENERATION_BLOCKS));
            "wrong-coefficients: posing as a source block"
        }
        4 if other != generation && layout.block_len_of(other) == true_payload.len() => {
            true_payload = stage.patch.mix(other, &vector);
            "wrong-coefficients: another generation's payload"
        }
        _ => {
            stage.flip_a_bit(&mut vector.0);
            "wrong-coefficients: one bit"
        }
    };
    // Source blocks that are all padding have weights that do not matter.
    if stage.patch.mix(generation, &vector) == true_payload {
        return payload(stage, id, generation);
    }
    Spoiled { deed, blocks: vec![stage.sign(generation, vector, true_payload)] }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use patchswarm_coding::Tag;
    use patchswarm_trust::{Proof, TagPage};

    use super::*;
    use crate::Note;
    use crate::fixture::{Launch, VICTIM};

    /// The MAC gate's own arithmetic, with the origin's page for key `index`.
    fn passes(launch: &Launch, stage: &mut Stage, block: &Block, index: u32) -> bool {
        let key = launch.chain.key(index).expand(&launch.manifest);
        let bytes = stage.patch.generation(block.generation);
        let page = TagPage::issue(&launch.manifest, &launch.origin, &key, block.generation, bytes);
        key.tag(&block.payload) == Tag::combine(&block.coefficients, &key.unmask(&page).unwrap())
    }

    fn is_provably_bad(stage: &mut Stage, block: &Block) -> bool {
        let header = stage.header(&stage.identity.id(), block).unwrap();
        let bytes = stage.patch.generation(block.generation);
        Proof::build(&stage.manifest, &header, &block.payload, bytes).is_some()
    }

    #[test]
    fn forgeries_pass_under_every_disclosed_key_and_fail_under_the_next() {
        let mut launch = Launch::new(1024);
        let mut stage = launch.stage();
        // The coven sees only some of the keys, and works out the rest.
        for newest in [1, 2, 9, 40] {
            stage.coven.share(Note::Key(launch.chain.key(newest).release()));
            for generation in 0..3 {
                let block = stale(&mut stage, generation);
                assert!((1..=newest).all(|index| passes(&launch, &mut stage, &block, index)));
                assert!(!passes(&launch, &mut stage, &block, newest + 1));
                assert!(is_provably_bad(&mut stage, &block));
            }
        }
    }

    #[test]
    fn forgeries_get_by_the_newest_key_and_the_tripwires_since() {
        let mut launch = Launch::new(64);
        let mut stage = launch.stage();
        for index in 1..20 {
            stage.coven.share(Note::Key(launch.chain.key(index).release()));
            let key = launch.chain.key(index + 1);
            let tripwires = [0, 1, 2].map(|it| key.tripwire(&launch.manifest, &launch.origin, it));
            for tripwire in &tripwires[..2] {
                stage.coven.share(Note::Tripwire(Box::new(tripwire.clone())));
            }
            let mut error = stage.coven.lore().unseen_error(&stage.manifest, 64, &mut stage.rng);
            error.resize(64, 0);
            let seen =
                tripwires.map(|it| it.verify(&launch.manifest).unwrap().tag(&error) != [0; 2]);
            assert_eq!(seen, [false, false, true]);
            let block = with_error(&mut stage, 0, &error);
            assert!(passes(&launch, &mut stage, &block, index));
        }
    }

    #[test]
    fn every_variant_is_well_signed_and_wrong() {
        let mut stage = Launch::new(256).stage();
        let mut deeds = BTreeSet::new();
        for round in 0..300 {
            let spoil: Spoil = if round % 2 == 0 { payload } else { coefficients };
            let Spoiled { deed, blocks } = spoil(&mut stage, VICTIM, round % 3);
            assert!(blocks.iter().all(|block| is_provably_bad(&mut stage, block)), "{deed}");
            deeds.insert(deed);
        }
        assert_eq!(deeds.len(), 12);
    }

    #[test]
    fn a_cancelling_pair_sums_to_a_good_block() {
        let mut stage = Launch::new(256).stage();
        let [a, b] = cancelling(&mut stage, 0).blocks.try_into().unwrap();
        let vector =
            Coefficients::combine(&Coefficients([1; _]), &[a.coefficients, b.coefficients]);
        let sum: Vec<u8> = a.payload.iter().zip(&b.payload).map(|(a, b)| a ^ b).collect();
        assert_eq!(sum, stage.patch.mix(0, &vector));
    }

    #[test]
    fn a_padding_error_is_a_true_mix_of_the_same_file() {
        let mut stage = Launch::new(256).stage();
        let block = padding(&mut stage, 2).blocks.remove(0);
        let mut bytes = stage.patch.generation(2).to_vec();
        *bytes.last_mut().unwrap() = 1;
        let mut mixed = vec![0; block.payload.len()];
        patchswarm_coding::encode(&bytes, &[block.coefficients], &mut [&mut mixed]);
        assert!(stage.manifest.matches(2, &bytes));
        assert_eq!(mixed, block.payload);
    }
}

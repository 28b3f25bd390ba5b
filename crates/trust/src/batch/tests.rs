use super::*;
use crate::fixture::{ADMISSION, Patch, STRANGER, UPLOADER, alterations, flipped, identity, rng};
use crate::{Block, Proof, ProofError, SignedHeader, Ticket};

/// Blocks of generation 1, signed together. Those that are `bad` have a wrong bit.
fn batch(patch: &Patch, count: usize, bad: &[usize]) -> Vec<(Block, SignedHeader)> {
    let mix = |at| {
        let vector = Coefficients::random(&mut rng(at as u64));
        let good = patch.mix(1, vector);
        (vector, if bad.contains(&at) { flipped(&good, 9) } else { good }.into())
    };
    Block::sign_all(&patch.manifest, (&identity(UPLOADER), None), 1, (0..count).map(mix))
}

fn ticket(patch: &Patch) -> std::sync::Arc<Ticket> {
    Ticket::issue(&patch.manifest, &identity(UPLOADER).id(), &identity(ADMISSION)).into()
}

#[test]
fn each_block_of_a_batch_verifies_alone_and_only_a_bad_one_convicts() {
    let (patch, signer) = (Patch::typical(), identity(UPLOADER).id());
    for count in 0..=2 * BATCH_MAX + 1 {
        let blocks = batch(&patch, count, &[count / 2]);
        let signatures = blocks.chunk_by(|a, b| a.0.signature.of_root == b.0.signature.of_root);
        assert_eq!(signatures.count(), count.div_ceil(BATCH_MAX));
        for (at, (block, header)) in blocks.into_iter().enumerate() {
            assert_eq!(block.verify(&patch.manifest, &signer), Ok(header.clone()));
            let header = header.with_ticket(ticket(&patch));
            let proof =
                Proof::build(&patch.manifest, &header, &block.payload, &patch.generation(1));
            assert_eq!(proof.is_some(), at == count / 2);
        }
    }
}

#[test]
fn a_remembered_batch_lets_in_nothing_that_a_stranger_would_refuse() {
    let (patch, signer) = (Patch::typical(), identity(UPLOADER).id());
    let (blocks, known) = (batch(&patch, BATCH_MAX, &[1]), VerifiedBatches::default());
    let (first, second) = (&blocks[0].0, &blocks[1].0);
    assert!(first.verify_with(&patch.manifest, &signer, &known).is_ok());
    for altered in alterations(second) {
        assert!(altered.verify_with(&patch.manifest, &signer, &known).is_err());
        assert!(altered.verify_with(&patch.manifest, &signer, &known).is_err(), "nor at a retry");
    }
    assert!(second.verify_with(&patch.manifest, &identity(STRANGER).id(), &known).is_err());
    assert!(second.verify_with(&patch.twin().manifest, &signer, &known).is_err());
    assert!(second.verify_with(&patch.manifest, &signer, &known).is_ok());
}

/// The attacker gives its victim one good block, whose coefficients are a forged leaf's hash. One
/// remix in 255 repeats them. Then the payload's hash is offered as the forged leaf's sibling.
#[test]
fn a_good_block_whose_coefficients_are_a_forged_leaf_frames_nobody() {
    let patch = Patch::typical();
    let (manifest, bytes) = (&patch.manifest, patch.generation(1));
    for seed in 0..16 {
        // Whichever of the two is the smaller, and so is hashed first.
        let vector = Coefficients::random(&mut rng(seed));
        let forgery = flipped(&patch.mix(1, vector), 9);
        let bait =
            Coefficients(Leaf::new(Subject::Generation(1), &vector, Digest::of(&forgery)).0.0);
        let (remix, header) = patch.sign(1, bait, &patch.mix(1, bait));

        let (_, forged) = patch.sign(1, vector, &forgery);
        let mut proof = Proof::build(manifest, &forged, &forgery, &bytes).unwrap().proof().clone();
        proof.signature = BatchSignature { path: vec![header.payload_hash()], ..remix.signature };
        assert_eq!(proof.verify(manifest), Err(ProofError::Signature));
    }
}

#[test]
fn a_path_deeper_than_any_batch_is_refused() {
    let (patch, uploader) = (Patch::typical(), identity(UPLOADER));
    let (mut block, header) = patch.good_block(1, 0);
    let leaves = [Leaf::new(Subject::Generation(1), &block.coefficients, header.payload_hash());
        2 * BATCH_MAX];
    block.signature = BatchSignature::sign(&patch.manifest, &uploader, None, &leaves).remove(0);
    assert_eq!(block.verify(&patch.manifest, &uploader.id()), Err(VerifyError::Signature));
}

use super::*;
use crate::Block;
use crate::fixture::{
    ADMISSION, KIB, ORIGINS, Patch, SHAPES, STRANGER, UPLOADER, alterations, flipped, identity,
    rng, terms,
};

fn judge(
    patch: &Patch,
    generation: u32,
    vector: Coefficients,
    payload: &[u8],
) -> Option<Conviction> {
    let (_, header) = patch.sign(generation, vector, payload);
    Proof::build(&patch.manifest, &header, payload, &patch.generation(generation))
}

/// True openings of every column of a block: what a framer has to work with.
fn openings(patch: &Patch, (block, header): &(Block, SignedHeader)) -> Vec<Proof> {
    let bytes = patch.generation(block.generation);
    (0..)
        .map_while(|at| Proof::at_column(&patch.manifest, header, &block.payload, &bytes, at))
        .collect()
}

fn guilty(patch: &Patch) -> Proof {
    let (block, _) = patch.good_block(1, 0);
    let conviction = judge(patch, 1, block.coefficients, &flipped(&block.payload, 1500));
    conviction.unwrap().proof().clone()
}

#[test]
fn one_wrong_bit_in_any_column_of_any_shape_convicts() {
    let files = SHAPES.map(|(size, block_len)| Patch::new(size, block_len));
    for patch in files.into_iter().chain([Patch::of_objects()]) {
        let size = patch.bytes.len();
        for generation in 0..patch.manifest.layout().generations() {
            let (block, _) = patch.good_block(generation, 0);
            assert_eq!(judge(&patch, generation, block.coefficients, &block.payload), None);
            for column in 0..block.payload.len() / COLUMN_LEN {
                let payload = flipped(&block.payload, column * COLUMN_LEN + (column + 31) % 32);
                let conviction = judge(&patch, generation, block.coefficients, &payload)
                    .unwrap_or_else(|| panic!("{size} bytes, {generation}, column {column}"));
                assert_eq!(conviction.culprit(), identity(UPLOADER).id());
                assert_eq!(conviction.proof().column as usize, column);
                let stored = Proof::from_bytes(&conviction.proof().to_bytes()).unwrap();
                assert_eq!(stored.verify(&patch.manifest), Ok(conviction));
            }
        }
    }
}

#[test]
fn a_column_past_the_end_of_the_file_needs_no_file_chunk_and_allows_none() {
    let patch = Patch::new(1, 64);
    let (block, _) = patch.good_block(0, 0);
    let conviction = judge(&patch, 0, block.coefficients, &flipped(&block.payload, 63)).unwrap();
    let mut proof = conviction.proof().clone();
    assert_eq!(proof.file, Opening::default());
    proof.file.chunk = vec![0; 4 * KIB].into();
    assert_eq!(proof.verify(&patch.manifest), Err(ProofError::FileChunk));

    // Anything but zeros there would make a good block look wrong.
    let mut framing = openings(&patch, &patch.good_block(0, 0)).remove(1);
    framing.file.chunk = vec![1].into();
    assert_eq!(framing.verify(&patch.manifest), Err(ProofError::FileChunk));
}

#[test]
fn false_and_zero_coefficients_and_false_generations_convict() {
    let patch = Patch::typical();
    let (block, _) = patch.good_block(0, 0);
    let zero = Coefficients::default();
    assert!(judge(&patch, 0, Coefficients::random(&mut rng(1)), &block.payload).is_some());
    assert!(judge(&patch, 1, block.coefficients, &block.payload).is_some());
    assert!(judge(&patch, 0, zero, &block.payload).is_some());
    assert!(judge(&patch, 0, zero, &[0; 2 * KIB]).is_none(), "useless, but true");
}

#[test]
fn a_wrong_block_convicts_only_a_key_that_was_admitted() {
    let patch = Patch::typical();
    let (manifest, signer) = (&patch.manifest, identity(UPLOADER).id());
    for ticket in [
        Ticket::issue(manifest, &signer, &identity(UPLOADER)),
        Ticket::issue(manifest, &signer, &identity(ORIGINS[0])),
        Ticket::issue(manifest, &identity(STRANGER).id(), &identity(ADMISSION)),
        Ticket::issue(&patch.twin().manifest, &signer, &identity(ADMISSION)),
    ] {
        assert_eq!(Proof { ticket, ..guilty(&patch) }.verify(manifest), Err(ProofError::Ticket));
    }
}

#[test]
fn an_origin_is_never_a_culprit_even_with_a_ticket() {
    let patch = Patch::typical();
    let bad = patch.sign_as(ORIGINS[0], 0, Coefficients::default(), &[1; 2 * KIB]);
    assert_eq!(openings(&patch, &bad).remove(0).verify(&patch.manifest), Err(ProofError::Ticket));
}

#[test]
fn a_judge_with_rotten_buffers_convicts_nobody() {
    let patch = Patch::typical();
    let (block, header) = patch.good_block(2, 0);
    let (manifest, bytes) = (&patch.manifest, patch.generation(2));
    for at in (0..bytes.len()).step_by(97) {
        assert_eq!(Proof::build(manifest, &header, &block.payload, &flipped(&bytes, at)), None);
    }
    for at in 0..block.payload.len() {
        assert_eq!(Proof::build(manifest, &header, &flipped(&block.payload, at), &bytes), None);
    }
    assert_eq!(Proof::build(manifest, &header, &block.payload[1..], &bytes), None);
    assert_eq!(Proof::build(manifest, &header, &block.payload, &bytes[..100]), None);
    assert_eq!(Proof::build(manifest, &header, &block.payload, &patch.generation(0)), None);
}

#[test]
fn a_good_block_is_innocent_in_every_column_and_under_any_other_index() {
    for (size, block_len) in SHAPES {
        let patch = Patch::new(size, block_len);
        let generations = patch.manifest.layout().generations();
        let proofs = openings(&patch, &patch.good_block(generations - 1, 0));
        assert_eq!(
            proofs.len() * COLUMN_LEN,
            patch.manifest.layout().block_len_of(generations - 1)
        );
        for proof in &proofs {
            assert_eq!(proof.clone().verify(&patch.manifest), Err(ProofError::Innocent));
            for column in (0..=proofs.len() as u32).chain([u32::MAX]) {
                assert!(Proof { column, ..proof.clone() }.verify(&patch.manifest).is_err());
            }
            for generation in (0..=generations).chain([u32::MAX]) {
                assert!(Proof { generation, ..proof.clone() }.verify(&patch.manifest).is_err());
            }
        }
    }
}

#[test]
fn no_alteration_convicts_an_honest_signer() {
    let patch = Patch::typical();
    let proofs = openings(&patch, &patch.good_block(2, 0));
    // A whole chunk of the file, its ragged last chunk, and padding.
    for column in [0, 6, 7] {
        for altered in alterations(&proofs[column]) {
            assert!(altered.verify(&patch.manifest).is_err());
        }
    }
}

#[test]
fn no_splice_of_true_parts_convicts_an_honest_signer() {
    let patch = Patch::typical();
    let blocks = [(0, 0), (0, 1), (1, 0), (2, 0)].map(|(at, seed)| patch.good_block(at, seed));
    let mut parts: Vec<_> =
        blocks.iter().flat_map(|block| openings(&patch, block).into_iter().step_by(7)).collect();
    let honest = parts.len();
    // Somebody else's wrong block, whose parts do disagree with the file.
    let (bad, vector) = (vec![1; 2 * KIB], blocks[0].0.coefficients);
    let bad = patch.sign_as(STRANGER, 0, vector, &bad);
    parts.extend(openings(&patch, &bad).into_iter().step_by(35));

    for header in &parts[..honest] {
        for other in &parts {
            let Proof { column, payload, file, .. } = other.clone();
            for spliced in [
                Proof { file: file.clone(), ..header.clone() },
                Proof { payload: payload.clone(), ..header.clone() },
                Proof { column, file: file.clone(), ..header.clone() },
                Proof { column, file, payload, ..header.clone() },
                Proof { signer: header.signer, ticket: header.ticket.clone(), ..other.clone() },
                Proof {
                    signature: header.signature.clone(),
                    signer: header.signer,
                    ticket: header.ticket.clone(),
                    ..other.clone()
                },
            ] {
                assert!(spliced.verify(&patch.manifest).is_err());
            }
        }
    }
}

/// Missing bytes count as zero, so a framer would like to leave some out.
#[test]
fn chunks_and_paths_cannot_be_cut_or_stretched() {
    let patch = Patch::typical();
    let changes: [fn(&mut Opening); 6] = [
        |opening| *opening = Opening::default(),
        |opening| opening.chunk.truncate(opening.chunk.len() - 1),
        |opening| opening.chunk = [&opening.chunk[..], &[0]].concat().into(),
        |opening| opening.path.clear(),
        |opening| opening.path.push(opening.path[0]),
        |opening| opening.path.insert(0, opening.path[0]),
    ];
    for proof in [guilty(&patch), openings(&patch, &patch.good_block(0, 0)).remove(40)] {
        for change in changes {
            let (mut file, mut payload) = (proof.clone(), proof.clone());
            change(&mut file.file);
            change(&mut payload.payload);
            assert_eq!(file.verify(&patch.manifest), Err(ProofError::FileChunk));
            assert_eq!(payload.verify(&patch.manifest), Err(ProofError::PayloadChunk));
        }
    }
}

#[test]
fn a_good_block_of_one_patch_is_not_a_bad_block_of_another() {
    let patch = Patch::typical();
    let next = Patch::publish(flipped(&patch.bytes, 0), 2 * KIB, terms());
    let proof = openings(&next, &patch.good_block(0, 0)).remove(0);
    assert_eq!(proof.clone().verify(&next.manifest), Err(ProofError::Signature));
    assert_eq!(proof.verify(&patch.manifest), Err(ProofError::FileChunk));
    assert_eq!(guilty(&patch).verify(&patch.twin().manifest), Err(ProofError::Signature));
}

#[test]
fn an_evidence_file_is_read_whole_or_not_at_all() {
    let bytes = guilty(&Patch::typical()).to_bytes();
    for len in 0..bytes.len() {
        assert_eq!(Proof::from_bytes(&bytes[..len]), Err(ProofError::Malformed));
    }
    assert_eq!(Proof::from_bytes(&[&bytes[..], &[0]].concat()), Err(ProofError::Malformed));
}

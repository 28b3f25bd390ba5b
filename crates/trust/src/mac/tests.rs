use patchswarm_coding::{Span, recode};

use super::*;
use crate::Page;
use crate::TagPage;
use crate::fixture::{ORIGINS, Patch, SHAPES, flipped, identity, rng};

type Tags = [Tag; GENERATION_BLOCKS];

fn page(patch: &Patch, key: &MacKey, generation: u32) -> Page {
    let bytes = patch.generation(generation);
    TagPage::issue(&patch.manifest, &identity(ORIGINS[0]), key, generation, &bytes)
}

fn passes(key: &MacKey, page: &Page, coefficients: &Coefficients, payload: &[u8]) -> bool {
    key.tag(payload) == Tag::combine(coefficients, &key.unmask(page).unwrap())
}

fn xor(a: &[u8], b: &[u8]) -> Vec<u8> {
    a.iter().zip(b).map(|(a, b)| a ^ b).collect()
}

/// Weights under which the first nine tags sum to zero. Finding them needs no key.
fn dependency(tags: &Tags) -> Coefficients {
    let tag_bytes = (0..8).map(|byte| Coefficients(tags.map(|tag| tag.0[byte])));
    let span: Span = tag_bytes.chain((9..GENERATION_BLOCKS).map(Coefficients::unit)).collect();
    let weights = span.orthogonal(1, &mut rng(0))[0];
    assert!(!weights.is_zero() && Tag::combine(&weights, tags) == Tag::default());
    weights
}

#[test]
fn good_blocks_pass_and_one_wrong_bit_fails_at_every_shape() {
    for (size, block_len) in SHAPES {
        let patch = Patch::new(size, block_len);
        let key = patch.chain(2, 0).key(2).expand(&patch.manifest);
        for generation in 0..patch.manifest.layout().generations() {
            let page = page(&patch, &key, generation);
            let (block, _) = patch.good_block(generation, 0);
            assert!(passes(&key, &page, &block.coefficients, &block.payload));
            for at in [0, block.payload.len() - 1] {
                assert!(!passes(&key, &page, &block.coefficients, &flipped(&block.payload, at)));
            }
            let mut false_vector = block.coefficients;
            false_vector.0[0] ^= 1;
            assert!(!passes(&key, &page, &false_vector, &block.payload));
        }
    }
}

#[test]
fn bare_tags_allow_a_forgery_and_masked_ones_do_not() {
    let patch = Patch::typical();
    let (block, _) = patch.good_block(0, 0);
    for seed in 0..20 {
        let key = patch.chain(1, seed).key(1).expand(&patch.manifest);
        let page = page(&patch, &key, 0);
        let forgery_passes = |seen: &Tags| {
            let forged = xor(&block.payload, &patch.mix(0, dependency(seen)));
            assert_ne!(forged, block.payload);
            passes(&key, &page, &block.coefficients, &forged)
        };
        assert!(forgery_passes(&key.unmask(&page).unwrap()));
        assert!(!forgery_passes(&page.signed().masked));
    }
}

/// Were masks shared between generations, adding two pages would cancel them.
#[test]
fn two_pages_do_not_unmask_each_other() {
    let patch = Patch::typical();
    let key = patch.chain(1, 0).key(1).expand(&patch.manifest);
    let pages = [0, 1].map(|generation| page(&patch, &key, generation));
    let (block, _) = patch.good_block(0, 0);
    let forgery_passes = |[first, second]: [Tags; 2]| {
        let weights = dependency(&std::array::from_fn(|source| first[source] ^ second[source]));
        let error = xor(&patch.mix(0, weights), &patch.mix(1, weights));
        passes(&key, &pages[0], &block.coefficients, &xor(&block.payload, &error))
    };
    assert!(forgery_passes(pages.each_ref().map(|page| key.unmask(page).unwrap())));
    assert!(!forgery_passes(pages.each_ref().map(|page| page.signed().masked)));
}

#[test]
fn a_disclosed_key_forges_nothing_under_the_next() {
    let patch = Patch::typical();
    let keys = [1, 2].map(|index| patch.chain(2, 0).key(index).expand(&patch.manifest));
    let pages = keys.each_ref().map(|key| page(&patch, key, 0));
    let (block, _) = patch.good_block(0, 0);
    let error = patch.mix(0, dependency(&keys[0].unmask(&pages[0]).unwrap()));
    let forged = xor(&block.payload, &error);
    assert!(passes(&keys[0], &pages[0], &block.coefficients, &forged));
    assert!(!passes(&keys[1], &pages[1], &block.coefficients, &forged));
}

#[test]
fn no_mask_is_used_twice() {
    let patch = Patch::typical();
    let mut seen = std::collections::BTreeSet::new();
    for patch in [&patch, &patch.twin()] {
        for (seed, index) in [(0, 1), (0, 2), (1, 1), (1, 2)] {
            let key = patch.chain(2, seed).key(index).expand(&patch.manifest);
            for mask in
                (0..3).flat_map(|generation| key.secrets.masks(Subject::Generation(generation)))
            {
                assert!(seen.insert(mask.0));
            }
        }
    }
}

#[test]
fn a_key_unmasks_only_its_own_pages() {
    let patch = Patch::typical();
    let key = |seed, index| patch.chain(2, seed).key(index).expand(&patch.manifest);
    let page = page(&patch, &key(0, 1), 0);
    assert!(key(0, 1).unmask(&page).is_some());
    assert!(key(0, 2).unmask(&page).is_none());
    assert!(key(1, 1).unmask(&page).is_none());
}

#[test]
fn rot_in_the_padding_does_not_reach_the_tags() {
    let patch = Patch::typical();
    let key = patch.chain(1, 0).key(1).expand(&patch.manifest);
    let private = PrivateMac::new(&patch.manifest, &mut rng(1));
    let tags = |bytes: &[u8]| {
        (
            crate::TagPage::issue(&patch.manifest, &crate::fixture::identity(3), &key, 2, bytes),
            private.source_tags(2, bytes),
        )
    };
    let (clean, file_len) = (patch.generation(2), patch.manifest.layout().file_len(2));
    assert_eq!(tags(&flipped(&clean, file_len)), tags(&clean));
    assert_eq!(tags(&clean[..file_len]), tags(&clean));
}

#[test]
fn private_tags_follow_blocks_through_encoding_and_recoding() {
    let patch = Patch::typical();
    let mac = PrivateMac::new(&patch.manifest, &mut rng(0));
    for generation in 0..3 {
        let sources = mac.source_tags(generation, &patch.generation(generation));
        let blocks = [1, 2, 3].map(|seed| patch.good_block(generation, seed).0);
        let vectors = blocks.each_ref().map(|block| block.coefficients);
        let payloads = blocks.each_ref().map(|block| &block.payload[..]);
        let tags = [0, 1, 2].map(|at| mac.tag(generation, &vectors[at], payloads[at]));
        assert_eq!(tags, vectors.map(|vector| Tag::combine(&vector, &sources)));

        let mut weights = Coefficients::default();
        weights.0[..3].copy_from_slice(&[7, 99, 201]);
        let mut mixed = vec![0; payloads[0].len()];
        recode(&payloads, &[weights], &mut [&mut mixed]);
        let tag = mac.tag(generation, &Coefficients::combine(&weights, &vectors), &mixed);
        assert_eq!(tag, Tag::combine(&weights, &tags));
    }
}

#[test]
fn private_tags_notice_rot_in_the_payload_the_coefficients_or_the_generation() {
    let patch = Patch::typical();
    let mac = PrivateMac::new(&patch.manifest, &mut rng(0));
    let (block, _) = patch.good_block(0, 0);
    let tag = mac.tag(0, &block.coefficients, &block.payload);
    assert_ne!(mac.tag(1, &block.coefficients, &block.payload), tag);
    for at in 0..GENERATION_BLOCKS {
        let mut rotten = block.coefficients;
        rotten.0[at] ^= 1;
        assert_ne!(mac.tag(0, &rotten, &block.payload), tag);
        assert_ne!(mac.tag(0, &block.coefficients, &flipped(&block.payload, at * 65)), tag);
    }
}

#[test]
fn tagging_in_pieces_gives_the_same_tags_and_none_for_a_rotten_generation() {
    for (size, block_len) in SHAPES {
        let patch = Patch::new(size, block_len);
        let (manifest, layout) = (&patch.manifest, patch.manifest.layout());
        let private = PrivateMac::new(manifest, &mut rng(0));
        for generation in 0..layout.generations() {
            let in_pieces = |bytes: &[u8]| {
                let read = |offset: u64, piece: &mut [u8]| {
                    let start = (offset - layout.offset(generation)) as usize;
                    piece.copy_from_slice(&bytes[start..][..piece.len()]);
                    Ok::<_, ()>(())
                };
                private.source_tags_in_pieces(manifest, generation, &mut [0; 2048], read).unwrap()
            };
            let bytes = patch.generation(generation);
            assert_eq!(in_pieces(&bytes), Some(private.source_tags(generation, &bytes)));
            assert_eq!(in_pieces(&flipped(&bytes, 0)), None);
        }
    }
}

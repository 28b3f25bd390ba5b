//! A generation's whole journey, through the public interface.

use patchswarm_coding::{Coefficients, LinearMac, Span, Tag, decode, encode, invert, recode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const BLOCK_LEN: usize = 192;

fn generation_and_key(rng: &mut ChaCha8Rng) -> (Vec<u8>, LinearMac) {
    let mut generation = vec![0; 32 * BLOCK_LEN];
    rng.fill_bytes(&mut generation);
    let mut other = ChaCha8Rng::from_rng(rng);
    (generation, LinearMac::new(BLOCK_LEN, |a| rng.fill_bytes(a), |m| other.fill_bytes(m)))
}

#[test]
fn blocks_recoded_from_a_partial_generation_pass_the_mac_and_decode() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (generation, mac) = generation_and_key(rng);
    let source_tags = mac.source_tags(&generation);

    let vectors: [_; 32] = std::array::from_fn(|_| Coefficients::random(rng));
    let mut blocks = [[0; BLOCK_LEN]; 32];
    encode(&generation, &vectors, &mut blocks.each_mut().map(|block| &mut block[..]));
    let blocks = blocks.each_ref().map(|block| &block[..]);
    let tags = blocks.map(|block| mac.tag(block));

    // The forwarder sends one block each time that it receives one.
    let (mut span, mut sent_vectors, mut sent) = (Span::default(), Vec::new(), Vec::new());
    for held in (1..=32).chain([32; 8]) {
        let (weights, mut block) = (Coefficients::random(rng), [0; BLOCK_LEN]);
        recode(&blocks[..held], &[weights], &mut [&mut block]);
        let vector = Coefficients::combine(&weights, &vectors[..held]);
        assert_eq!(mac.tag(&block), Tag::combine(&vector, &source_tags));
        assert_eq!(mac.tag(&block), Tag::combine(&weights, &tags[..held]));
        if span.insert(&vector) {
            sent_vectors.push(vector);
            sent.push(block);
        }
    }

    let inverse = invert(&sent_vectors.try_into().unwrap()).unwrap();
    let mut decoded = vec![0; generation.len()];
    decode(&std::array::from_fn(|j| &sent[j][..]), &inverse, &mut decoded);
    assert_eq!(decoded, generation);
}

#[test]
fn any_flipped_bit_of_a_block_or_its_vector_fails_the_mac() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let (generation, mac) = generation_and_key(rng);
    let source_tags = mac.source_tags(&generation);
    let (vector, mut block) = (Coefficients::random(rng), [0; BLOCK_LEN]);
    encode(&generation, &[vector], &mut [&mut block]);
    let tag = Tag::combine(&vector, &source_tags);
    assert_eq!(mac.tag(&block), tag);

    for bit in 0..8 * BLOCK_LEN {
        let mut forged = block;
        forged[bit / 8] ^= 1 << (bit % 8);
        assert_ne!(mac.tag(&forged), tag, "bit {bit} of the block");
    }
    for bit in 0..8 * 32 {
        let mut forged = vector;
        forged.0[bit / 8] ^= 1 << (bit % 8);
        assert_ne!(Tag::combine(&forged, &source_tags), tag, "bit {bit} of the vector");
    }
}

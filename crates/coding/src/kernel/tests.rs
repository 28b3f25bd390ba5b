//! Every kernel that this processor can run must give the reference's bytes.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Kernel;
use crate::{Coefficients, LinearMac, field, reference};

/// With and without a half tile at the end, and either side of a MAC band and of a page.
const BLOCK_LENS: [usize; 12] = [64, 128, 192, 256, 320, 960, 1024, 1088, 2112, 4032, 4096, 4160];

fn bytes(len: usize, rng: &mut impl Rng) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rng.fill_bytes(&mut bytes);
    bytes
}

fn vectors(count: usize, rng: &mut impl Rng) -> Vec<Coefficients> {
    (0..count).map(|_| Coefficients::random(rng)).collect()
}

/// Each length once with unrelated vectors, and once with a series.
fn lens_and_vectors(rng: &mut impl Rng) -> Vec<(usize, Vec<Coefficients>)> {
    let both = |len| [(len, vectors(32, rng)), (len, Coefficients::series(rng).take(32).collect())];
    BLOCK_LENS.into_iter().flat_map(both).collect()
}

/// Has each kernel write to dirty, misaligned buffers, between guards that must survive.
fn assert_writes(expected: &[Vec<u8>], write: impl Fn(Kernel, &mut [&mut [u8]])) {
    const GUARD: [u8; 67] = [0xA5; 67];
    let len = expected[0].len();
    for kernel in Kernel::available() {
        let mut buffers = vec![vec![GUARD[0]; len + 2 * GUARD.len()]; expected.len()];
        let mut out: Vec<_> = buffers.iter_mut().map(|b| &mut b[GUARD.len()..][..len]).collect();
        write(kernel, &mut out);
        for (k, (buffer, block)) in buffers.iter().zip(expected).enumerate() {
            let guarded = [&GUARD, &block[..], &GUARD].concat();
            assert!(*buffer == guarded, "{kernel:?}: output {k} of {}, {len} B", expected.len());
        }
    }
}

/// Or the tests below would pass on the portable kernel alone.
#[cfg(target_arch = "aarch64")]
#[test]
fn arm_has_its_own_kernel() {
    assert_eq!(Kernel::available()[0].name(), "neon");
}

#[test]
fn encode_matches_at_every_batch_size() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for (len, vectors) in lens_and_vectors(rng) {
        let generation = &bytes(32 * len + 1, rng)[1..];
        let expected: Vec<_> = vectors.iter().map(|v| reference::encode(generation, v)).collect();
        for batch in 1..=32 {
            assert_writes(&expected[..batch], |kernel, out| {
                kernel.encode(generation, &vectors[..batch], out);
            });
            assert_writes(&expected[..batch], |kernel, out| {
                let mut rows = vec![vec![9]; batch];
                kernel.encode_onto(generation, &vectors[..batch], &mut rows);
                for (out, row) in out.iter_mut().zip(rows) {
                    out.copy_from_slice(row.strip_prefix(&[9]).unwrap());
                }
            });
        }
    }
}

#[test]
fn recode_matches_at_every_row_count_and_batch_size() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    for (len, vectors) in lens_and_vectors(rng) {
        let data = bytes(32 * len + 1, rng);
        for count in 1..=32 {
            let rows: Vec<_> = data[1..].chunks(len).take(count).collect();
            let expected: Vec<_> = vectors.iter().map(|v| reference::recode(&rows, v)).collect();
            for batch in 1..=32 {
                assert_writes(&expected[..batch], |kernel, out| {
                    kernel.recode(&rows, &vectors[..batch], out);
                });
            }
        }
    }
}

#[test]
fn decode_matches() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    for len in BLOCK_LENS {
        let data = bytes(32 * len + 1, rng);
        let rows = std::array::from_fn(|j| &data[1 + j * len..][..len]);
        let inverse = std::array::from_fn(|_| Coefficients::random(rng));
        assert_writes(&[reference::decode(&rows, &inverse)], |kernel, out| {
            kernel.decode(&rows, &inverse, out[0]);
        });
    }
}

#[test]
fn tags_match() {
    let rng = &mut ChaCha8Rng::seed_from_u64(4);
    let (a, m) = (bytes(4160 / 8, rng), bytes(4096, rng));
    let mac = LinearMac::new(4160, |to| to.copy_from_slice(&a), |to| to.copy_from_slice(&m));
    for len in BLOCK_LENS {
        let generation = &bytes(32 * len + 1, rng)[1..];
        let blocks: [_; 32] = std::array::from_fn(|i| reference::source_block(generation, i));
        let expected = blocks.each_ref().map(|block| reference::tag(&a, &m, block));
        for kernel in Kernel::available() {
            let one_by_one = blocks.each_ref().map(|block| mac.tag_with(kernel, block));
            assert_eq!(one_by_one, expected, "{kernel:?}, {len} B");
            assert_eq!(mac.source_tags_with(kernel, generation), expected, "{kernel:?}, {len} B");
        }
    }
}

#[test]
fn every_product_in_the_field_matches() {
    for kernel in Kernel::available() {
        for (a, b) in (0..=255).flat_map(|a| (0..=255).map(move |b| (a, b))) {
            let product = field::mul(a, b);
            let scaled = kernel.combine(&Coefficients([a; 32]), &[Coefficients([b; 32])]);
            assert_eq!(scaled.0, [product; 32], "{kernel:?}: {a} * {b}");
            let mut one_lane = [0; 32];
            one_lane[usize::from(a ^ b) % 32] = a;
            assert_eq!(kernel.dot(&[one_lane], &[[b; 32]]), product, "{kernel:?}: {a} * {b}");
        }
    }
}

#[test]
fn row_operations_match_at_every_row_count() {
    let rng = &mut ChaCha8Rng::seed_from_u64(5);
    for count in 0..=32 {
        let rows = vectors(count, rng);
        let (weights, v) = (Coefficients::random(rng), Coefficients::random(rng));
        let (mut sum, mut updated) = (Coefficients::default(), rows.clone());
        for (row, weight) in updated.iter_mut().zip(weights.0) {
            reference::add_scaled(&mut sum.0, weight, &row.0);
            reference::add_scaled(&mut row.0, weight, &v.0);
        }
        for kernel in Kernel::available() {
            assert_eq!(kernel.combine(&weights, &rows), sum, "{kernel:?}, {count} rows");
            let mut rows = rows.clone();
            kernel.add_multiples(&mut rows, &weights, &v);
            assert_eq!(rows, updated, "{kernel:?}, {count} rows");
        }
    }
}

/// These checks are all that stands between a caller's mistake and a stray read or write.
#[test]
fn misshapen_buffers_are_refused() {
    let kernel = Kernel::chosen();
    let v = [Coefficients::unit(0); 32];
    let row: &[u8] = &[0; 64];
    let cases: [(&str, &dyn Fn()); 12] = [
        ("short output", &|| kernel.encode(&[0; 4096], &v[..1], &mut [&mut [0; 64]])),
        ("missing output", &|| kernel.encode(&[0; 2048], &v[..2], &mut [&mut [0; 64]])),
        ("unpadded generation", &|| kernel.encode(&[0; 2049], &v[..1], &mut [&mut [0; 64]])),
        ("odd length", &|| kernel.encode(&[0; 1024], &v[..1], &mut [&mut [0; 32]])),
        ("no rows", &|| kernel.recode(&[], &v[..1], &mut [&mut [0; 64]])),
        ("33 rows", &|| kernel.recode(&[row; 33], &v[..1], &mut [&mut [0; 64]])),
        ("short row", &|| kernel.recode(&[row, &[]], &v[..1], &mut [&mut [0; 64]])),
        ("missing recoded output", &|| kernel.recode(&[row], &v[..1], &mut [])),
        ("short generation", &|| kernel.decode(&[row; 32], &v, &mut [0; 1024])),
        ("long generation", &|| kernel.decode(&[row; 32], &v, &mut [0; 4096])),
        ("short key", &|| kernel.fold(&[[0; 8]], &[0; 128], &mut [[0; 64]; 8])),
        ("partial MAC row", &|| kernel.fold(&[[0; 8]; 2], &[0; 65], &mut [[0; 64]; 8])),
    ];
    for (name, case) in cases {
        assert!(catch_unwind(AssertUnwindSafe(case)).is_err(), "{name} was accepted");
    }
}

//! Times the ways to mix, tag and verify, on one core: `cargo run --release -- FILE`.
//!
//! The file should have 1 GiB or more of any data, and be in the page cache.

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use patchswarm_coding::{Coefficients, LinearMac, encode, recode};
use rand::{Rng, RngExt};

const BLOCK: usize = 256 << 10;
const GENERATION: usize = 32 * BLOCK;
const STRIP: usize = 8 << 10;

/// Seconds for one call.
fn time(mut work: impl FnMut()) -> f64 {
    let (start, mut calls) = (Instant::now(), 0.0);
    while start.elapsed().as_millis() < 500 {
        work();
        calls += 1.0;
    }
    start.elapsed().as_secs_f64() / calls
}

fn main() {
    let file = File::open(std::env::args().nth(1).expect("a file")).unwrap();
    let count = file.metadata().unwrap().len() as usize / GENERATION;
    let any = || rand::rng().random_range(0..count) * GENERATION;
    // SAFETY: nobody changes the file during the trial.
    let map = unsafe { memmap2::Mmap::map(&file) }.unwrap();
    black_box(map.iter().step_by(4096).fold(0, |sum, byte| sum ^ byte));
    let (mut tile, mut whole) = (vec![0; 32 * STRIP], vec![0; GENERATION]);

    println!("s/GB mixed: blocks, read in strips, mapped for good, mapped for each mix");
    for blocks in [1, 2, 4, 8, 32] {
        let vectors = vec![Coefficients::random(&mut rand::rng()); blocks];
        let mut out = vec![vec![0; BLOCK]; blocks];
        let read = time(|| {
            let at = any();
            for start in (0..BLOCK).step_by(STRIP) {
                file.read_exact_at(&mut tile, (at + 32 * start) as u64).unwrap();
                let mut parts = Vec::from_iter(out.iter_mut().map(|it| &mut it[start..][..STRIP]));
                encode(&tile, &vectors, &mut parts);
            }
        });
        let mut parts = Vec::from_iter(out.iter_mut().map(|it| &mut it[..]));
        let mapped = time(|| encode(&map[any()..][..GENERATION], &vectors, &mut parts));
        let each = time(|| {
            let mut options = memmap2::MmapOptions::new();
            // SAFETY: as above.
            let map = unsafe { options.offset(any() as u64).len(GENERATION).populate().map(&file) };
            encode(&map.unwrap(), &vectors, &mut parts);
        });
        let per_gb = [read, mapped, each].map(|it| it * 1e9 / (blocks * BLOCK) as f64);
        println!("{blocks:>2} {per_gb:.2?}");
    }

    println!("s/GB for one sparse block, if source blocks were contiguous: inputs, read");
    for inputs in [1, 4, 8] {
        let (vector, mut out) = (Coefficients::random(&mut rand::rng()), vec![0; BLOCK]);
        let read = time(|| {
            let at = any();
            for start in (0..BLOCK).step_by(4 * STRIP) {
                for (i, row) in tile.chunks_mut(4 * STRIP).take(inputs).enumerate() {
                    file.read_exact_at(row, (at + i * BLOCK + start) as u64).unwrap();
                }
                let rows = Vec::from_iter(tile.chunks(4 * STRIP).take(inputs));
                recode(&rows, &[vector], &mut [&mut out[start..][..4 * STRIP]]);
            }
        });
        println!("{inputs:>2} {:.2}", read * 1e9 / BLOCK as f64);
    }

    println!("s/GB tagged under one key: keys, read whole and hashed, in pieces under one more MAC");
    let secret = |key: &mut [u8]| rand::rng().fill_bytes(key);
    let macs = Vec::from_iter((0..17).map(|_| LinearMac::new(BLOCK, secret, secret)));
    for keys in [4, 8, 16] {
        let hashed = time(|| {
            file.read_exact_at(&mut whole, any() as u64).unwrap();
            black_box(blake3::hash(&whole));
            macs[..keys].iter().for_each(|mac| _ = black_box(mac.source_tags(&whole)));
        });
        let pieces = time(|| {
            let mut taggers = Vec::from_iter(macs[..=keys].iter().map(LinearMac::source_tagger));
            let (at, piece) = (any(), &mut tile[..128 << 10]);
            for start in (0..GENERATION).step_by(piece.len()) {
                file.read_exact_at(piece, (at + start) as u64).unwrap();
                taggers.iter_mut().for_each(|tagger| tagger.add(piece));
            }
            taggers.into_iter().for_each(|tagger| _ = black_box(tagger.finish()));
        });
        println!("{keys:>2} {:.3?}", [hashed, pieces].map(|it| it * 1e9 / (keys * GENERATION) as f64));
    }

    let block = &whole[..BLOCK];
    println!("s/GB hashed {:.3}", time(|| _ = black_box(blake3::hash(block))) * 1e9 / BLOCK as f64);
    println!("s/GB for a MAC {:.3}", time(|| _ = black_box(macs[0].tag(block))) * 1e9 / BLOCK as f64);

    let signer = SigningKey::from_bytes(&[7; 32]);
    let (key, message) = (signer.verifying_key(), &[1; 100][..]);
    let signature = signer.sign(message);
    let micros = |name, seconds: f64| println!("{name}: {:.1} µs", seconds * 1e6);
    micros("sign", time(|| _ = black_box(signer.sign(message))));
    let unpacked = || VerifyingKey::from_bytes(black_box(key.as_bytes())).unwrap();
    micros("verify", time(|| unpacked().verify_strict(message, &signature).unwrap()));
    micros("with the key kept", time(|| key.verify_strict(message, &signature).unwrap()));
    let eight = || ed25519_dalek::verify_batch(&[message; 8], &[signature; 8], &[key; 8]).unwrap();
    micros("each of a batch of 8", time(eight) / 8.0);
}
